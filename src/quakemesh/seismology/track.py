"""One confirmed wave as it crosses a district: it claims its picks and keeps its solution current."""

import math

import numpy as np

from quakemesh.seismology.candidate import Candidate, associate_picks, build_window, compute_residual_limit_s
from quakemesh.seismology.magnitude import estimate_magnitude
from quakemesh.seismology.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.site_map import SiteMap
from quakemesh.seismology.solutions import Onset, build_solution
from quakemesh.seismology.types import Detection
from quakemesh.seismology.wave import VP_VS_RATIO
from quakemesh.seismology.wave_fit import estimate_source, fit_wave
from quakemesh.seismology.wave_search import search_wave, select_evenly, thin_data

UPDATE_INTERVAL_S = 0.15

_ONSET_PICK_COUNT = 16
_ONSET_DECIMAL_COUNT = 2
_FIT_MARGIN_S = 1.5
_FIT_PICK_COUNT_MAX = 320
_GLOBAL_SEARCH_PICK_COUNT_MAX = 60
_REFIT_GROWTH_RATIO = 1.08
_MAGNITUDE_SITE_COUNT_MAX = 96
_S_MARGIN_S = 0.5


class Track:
    """A track that is not `is_reported` is a later phase of another quake, and only absorbs picks."""

    def __init__(
        self, number: int, sites: SiteMap, picks: PickBuffer, candidate: Candidate, now: float
    ) -> None:
        self._number = number
        self._sites = sites
        self._picks = picks
        self.wave = candidate.wave
        first_sites = candidate.sites[:_ONSET_PICK_COUNT]
        position = sites.projection.to_degrees(*sites.positions[:2, first_sites].mean(axis=1))
        latitude, longitude = np.round(position, _ONSET_DECIMAL_COUNT).tolist()
        self.onset = Onset(float(candidate.site_arrivals[first_sites].mean()), latitude, longitude)
        self.is_reported = True
        self._source = estimate_source(thin_data(candidate.data), self.wave)
        self.detection = self._build_detection(candidate)
        self._fitted_row_count = len(candidate.rows)
        self._updated_time = now
        self._updated_revision = picks.revision

    @property
    def next_update_time(self) -> float:
        """When `update` next has work to do, which is never until the pick buffer changes."""
        is_current = self._updated_revision == self._picks.revision
        return math.inf if is_current else self._updated_time + UPDATE_INTERVAL_S

    def update(self, now: float) -> None:
        """Fit the wave again if it has gained picks, and rebuild the detection."""
        self._updated_time, self._updated_revision = now, self._picks.revision
        picks, sites = self._picks, self._sites
        arrivals = self.wave.predict_arrivals(sites.positions)
        is_near = np.abs(picks.times - arrivals[picks.sites]) < _FIT_MARGIN_S
        rows = np.flatnonzero(is_near & ((picks.claims == UNCLAIMED) | (picks.claims == self._number)))
        has_grown = len(rows) > _REFIT_GROWTH_RATIO * self._fitted_row_count
        if len(rows) < QUORUM_SITE_COUNT or not (has_grown or self.is_reported):
            return
        window = build_window(sites, picks, rows, picks.noise_rates_hz[rows], now, math.inf)
        wave = self.wave
        if has_grown:
            self._fitted_row_count = len(rows)
            sample = thin_data(window.data, _FIT_PICK_COUNT_MAX)
            fits = [fit_wave(sample, wave)]
            if len(rows) <= _GLOBAL_SEARCH_PICK_COUNT_MAX:
                fits.append(search_wave(sample))
            wave = max(fits, key=lambda fit: fit[1])[0]
        candidate = associate_picks(sites, window, wave)
        if len(candidate.rows) >= QUORUM_SITE_COUNT:
            if has_grown:
                self.wave, self._source = wave, estimate_source(sample, wave)
            self.detection = self._build_detection(candidate)

    def claim_picks(self) -> None:
        """Claim the unclaimed picks from the P arrival until just after the S arrival."""
        picks = self._picks
        rows = np.flatnonzero(picks.claims == UNCLAIMED)
        p_times, s_times = self.wave.predict_phases(self._sites.positions[:, picks.sites[rows]])
        limit_s, times = compute_residual_limit_s(self.wave), picks.times[rows]
        rows = rows[(times > p_times - limit_s) & (times < s_times + VP_VS_RATIO * limit_s + _S_MARGIN_S)]
        picks.claims[rows] = self._number
        picks.discount_triggers(rows)

    def _build_detection(self, candidate: Candidate) -> Detection:
        sample = select_evenly(np.arange(len(candidate.rows)), _MAGNITUDE_SITE_COUNT_MAX)
        magnitude = estimate_magnitude(
            self._source.wave,
            self._sites.positions[:, candidate.sites[sample]],
            self._picks.get_first_observations(candidate.rows[sample]),
        )
        solution = build_solution(
            self._sites.projection, self._source, magnitude, len(candidate.rows), self.onset
        )
        observations = self._picks.get_all_observations(candidate.rows)
        return Detection(solution, tuple(sorted(observations, key=lambda item: item.arrival_time)))
