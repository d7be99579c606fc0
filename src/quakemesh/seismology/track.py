"""One confirmed wave as it crosses a district: it claims its picks and keeps its solution current."""

import math
from collections.abc import Sequence

import numpy as np

from quakemesh.seismology.candidate import (
    Candidate,
    associate_picks,
    build_window,
    compute_residual_limit_s,
)
from quakemesh.seismology.events import is_same_quake
from quakemesh.seismology.magnitude import estimate_magnitude
from quakemesh.seismology.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.site_map import SiteMap
from quakemesh.seismology.solutions import Onset, build_solution
from quakemesh.seismology.types import Detection, IndexArray
from quakemesh.seismology.wave import VP_VS_RATIO, Wave, WaveData
from quakemesh.seismology.wave_fit import estimate_source, fit_wave
from quakemesh.seismology.wave_search import search_wave, select_evenly, thin_data

_UPDATE_INTERVAL_S_MIN = 0.15
_UPDATE_INTERVAL_S_MAX = 1.0
_UPDATE_INTERVAL_AGE_SHARE = 0.25
_ONSET_PICK_COUNT = 4
_ONSET_DECIMAL_COUNT = 2
_FIT_MARGIN_S = 1.5
_FIT_PICK_COUNT_MAX = 320
_GLOBAL_SEARCH_PICK_COUNT_MAX = 60
_REFIT_GROWTH_RATIO = 1.1
_MAGNITUDE_SITE_COUNT_MAX = 96
_REPORTED_SITE_COUNT_MAX = 384
_S_WAVE_MAGNITUDE_EXCESS_MAX = 1.3
_PHASE_MARGIN_S = 0.5
_S_PICK_SHARE_MIN = 0.25
_RESOLVED_DEPTH_UNCERTAINTY_SHARE = 0.15
_UNRESOLVED_S_MINUS_P_S_MAX = 8.0


def _find_onset(sites: SiteMap, candidate: Candidate) -> Onset:
    """Average adjacent sites. The earliest picks can form a ring, whose center the wave passed earlier."""
    positions, arrivals = sites.positions[:2, candidate.sites], candidate.site_arrivals[candidate.sites]
    nearest = np.hypot(*(positions - positions[:, arrivals.argmin(), None])).argsort()[:_ONSET_PICK_COUNT]
    position = sites.projection.to_degrees(*positions[:, nearest].mean(axis=1))
    return Onset(float(arrivals[nearest].mean()), *np.round(position, _ONSET_DECIMAL_COUNT).tolist())


class Track:
    """A track that is not `is_reported` is a later phase of another quake, and only absorbs picks."""

    def __init__(
        self, number: int, sites: SiteMap, picks: PickBuffer, candidate: Candidate, now: float
    ) -> None:
        self._number = number
        self._sites = sites
        self._picks = picks
        self.onset = _find_onset(sites, candidate)
        self.is_reported = self.is_in_coda = self.has_wrong_clocks = False
        self._magnitude_max = self.later_magnitude = -math.inf
        self.site_has_pick = candidate.site_has_pick
        self._set_wave(candidate.wave, thin_data(candidate.data))
        self.detection = self._build_detection(candidate)
        self._fitted_row_count = self._updated_row_count = len(candidate.rows)
        self._start_time = self._updated_time = now
        self._updated_revision = picks.revision

    @property
    def next_update_time(self) -> float:
        """When `update` next has work to do, which is never until the pick buffer changes."""
        if self._updated_revision == self._picks.revision:
            return math.inf
        interval_s = _UPDATE_INTERVAL_AGE_SHARE * (self._updated_time - self._start_time)
        return self._updated_time + min(max(interval_s, _UPDATE_INTERVAL_S_MIN), _UPDATE_INTERVAL_S_MAX)

    def is_negligible(self, magnitude_min: float) -> bool:
        """Whether the amplitudes show a quake too small to be felt. Peaks at the trigger alone cannot."""
        return self._picks.has_amplitude_updates and self._magnitude_max < magnitude_min

    def update(self, now: float) -> None:
        """Fit the wave again if it has gained picks, and rebuild the detection."""
        picks, sites = self._picks, self._sites
        self._updated_time, self._updated_revision = now, picks.revision
        rows = self._find_nearby_rows()
        has_grown = len(rows) > _REFIT_GROWTH_RATIO * self._fitted_row_count
        has_changed = picks.has_amplitude_updates or len(rows) > self._updated_row_count
        if len(rows) < QUORUM_SITE_COUNT or not (has_grown or has_changed):
            return
        self._updated_row_count = len(rows)
        window = build_window(sites, picks, rows, picks.noise_rates_hz[rows], now, math.inf)
        if has_grown:
            self._fitted_row_count = len(rows)
            sample = thin_data(window.data, _FIT_PICK_COUNT_MAX)
            fits = [fit_wave(sample, self.wave)]
            if len(rows) <= _GLOBAL_SEARCH_PICK_COUNT_MAX:
                fits.append(search_wave(sample))
            self._set_wave(max(fits, key=lambda fit: fit[1])[0], sample)
        candidate = associate_picks(sites, window, self.wave)
        if len(candidate.rows) >= QUORUM_SITE_COUNT:
            self.detection, self.site_has_pick = self._build_detection(candidate), candidate.site_has_pick

    def claim_picks(self) -> None:
        """Claim the unclaimed picks around the P arrival and the S arrival."""
        picks = self._picks
        rows = (picks.claims == UNCLAIMED).nonzero()[0]
        sites, times = picks.sites[rows], picks.times[rows]
        p_start, p_end, s_start, s_end = self._claim_times[:, sites]
        rows = rows[(times > p_start) & (times < s_end) & ((times < p_end) | (times > s_start))]
        if len(rows):
            picks.claim_rows(rows, self._number)

    def review_identity(self, tracks: Sequence["Track"]) -> None:
        """Report this wave from now on if none of `tracks` explains it, which a better location can show."""
        if not (self.is_reported or self.has_wrong_clocks or (self.is_in_coda and self.wave.is_s_wave)):
            cause = next(
                (track for track in tracks if track.is_reported and track.explains_track(self)), None
            )
            self.is_reported = cause is None
            if cause is not None and self._picks.has_amplitude_updates:
                cause.later_magnitude = self.detection.solution.magnitude

    def explains_track(self, later: "Track") -> bool:
        """Return whether `later` is this quake again: its S wave, or its P wave on clocks that are wrong."""
        solution = self.detection.solution
        if is_same_quake(solution, later.detection.solution):
            return True
        # Nodes with a wrong clock were silent when their neighbors picked.
        share = self.site_has_pick[self._sites.is_live | self.site_has_pick].mean()
        if share > 0.5 and self.site_has_pick[later.site_has_pick].mean() < share / 3:
            return True
        # A small network cannot tell the depth, so its next wave is taken for the S wave if that is missing.
        claimed_count = np.count_nonzero(self._picks.claims == self._number)
        return bool(
            solution.depth_uncertainty_km > _RESOLVED_DEPTH_UNCERTAINTY_SHARE * solution.depth_km
            and claimed_count < (1 + _S_PICK_SHARE_MIN) * solution.site_count
            and 0 < later.onset.time - self.onset.time < _UNRESOLVED_S_MINUS_P_S_MAX
        )

    def _set_wave(self, wave: Wave, data: WaveData) -> None:
        self.wave, self._source = wave, estimate_source(data, wave)
        p_times, s_times = wave.predict_phases(self._sites.positions)
        limit_s = compute_residual_limit_s(wave)
        s_limit_s = VP_VS_RATIO * limit_s + _PHASE_MARGIN_S
        # A second quake can start between P and S. In a city, the districts behind the S wave detect it.
        p_end_times = s_times if self._sites.has_other_districts else p_times + limit_s + _PHASE_MARGIN_S
        self._claim_times = np.array(
            [p_times - limit_s, p_end_times, s_times - s_limit_s, s_times + s_limit_s]
        )

    def _find_nearby_rows(self) -> IndexArray:
        picks = self._picks
        arrivals = self.wave.predict_arrivals(self._sites.positions)
        is_near = np.abs(picks.times - arrivals[picks.sites]) < _FIT_MARGIN_S
        rows = np.flatnonzero(is_near & ((picks.claims == UNCLAIMED) | (picks.claims == self._number)))
        return picks.drop_repeats(rows)

    def _build_detection(self, candidate: Candidate) -> Detection:
        sample = select_evenly(np.arange(len(candidate.rows)), _MAGNITUDE_SITE_COUNT_MAX)
        magnitude = estimate_magnitude(
            self._source.wave,
            self._sites.positions[:, candidate.sites[sample]],
            self._picks.get_first_observations(candidate.rows[sample]),
        )
        if self.later_magnitude > magnitude[0] + _S_WAVE_MAGNITUDE_EXCESS_MAX:
            # A main shock that cannot be separated from its foreshock must at least raise the alert.
            magnitude = (self.later_magnitude, magnitude[1])
        self._magnitude_max = max(self._magnitude_max, magnitude[0])
        solution = build_solution(
            self._sites.projection, self._source, magnitude, len(candidate.rows), self.onset
        )
        observations = self._picks.get_all_observations(
            select_evenly(candidate.rows, _REPORTED_SITE_COUNT_MAX)
        )
        return Detection(solution, tuple(sorted(observations, key=lambda item: item.arrival_time)))
