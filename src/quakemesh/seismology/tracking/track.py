"""One confirmed wave as it crosses a district: it claims its picks and keeps its solution current."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.association.candidate import (
    Candidate,
    associate_picks,
    build_window,
    compute_residual_limit_s,
)
from quakemesh.seismology.association.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.wave import Wave, WaveData
from quakemesh.seismology.association.wave_fit import fit_wave
from quakemesh.seismology.association.wave_search import search_wave, select_evenly, thin_data
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.tracking.claims import build_phase_windows
from quakemesh.seismology.tracking.location import sample_hypocenters
from quakemesh.seismology.tracking.site_records import RECORD_COUNT_MAX, SiteRecords
from quakemesh.seismology.tracking.solutions import Onset, build_solution
from quakemesh.seismology.tracking.source import OriginEstimate, estimate_origin, estimate_source
from quakemesh.seismology.types import BoolArray, Detection, Solution

_UPDATE_INTERVAL_S_MIN = 0.15
_UPDATE_INTERVAL_S_MAX = 4.0
_UPDATE_INTERVAL_AGE_SHARE = 0.35
_ONSET_PICK_COUNT = 4
_ONSET_DECIMAL_COUNT = 2
_FIT_MARGIN_S = 1.5
_FIT_PICK_COUNT_MAX = 320
_GLOBAL_SEARCH_PICK_COUNT_MAX = 60
_REFIT_GROWTH_RATIO = 1.18
# Only some picks arrive with a signature, so a new detection offers many to select its evidence from.
_EVIDENCE_SITE_COUNT_MAX = 384
_EVIDENCE_DURATION_S = 1.0
_EXPLAINED_SHARE_MIN = 0.7
_DIFFUSE_SIGMA_S = 0.33
_POOR_PICK_PROBABILITY = 0.65
_RELOCATION_EVIDENCE_RATIO = 1.25
_BACKLOG_DELAY_S = 2.0


def _find_onset(sites: SiteMap, candidate: Candidate) -> Onset:
    """Average adjacent sites. The earliest picks can form a ring, whose center the wave passed earlier."""
    positions, arrivals = sites.positions[:2, candidate.sites], candidate.site_arrivals[candidate.sites]
    nearest = np.hypot(*(positions - positions[:, arrivals.argmin(), None])).argsort()[:_ONSET_PICK_COUNT]
    position = sites.projection.to_degrees(*positions[:, nearest].mean(axis=1))
    return Onset(float(arrivals[nearest].mean()), *np.round(position, _ONSET_DECIMAL_COUNT).tolist())


class Track:
    """A track that is not `is_reported` is a later phase of another quake, and only absorbs picks.

    `site_arrivals` are the predicted times at every site, and `site_times` the picked ones, or infinity.
    `origin` is known once the S wave has been picked.
    `sustained_s` is how long the shaking has lasted, or 0 once it has decayed.
    Updates slow down from `last_wave_time` on, when a P wave that can raise the magnitude last began.
    """

    def __init__(
        self, number: int, sites: SiteMap, picks: PickBuffer, candidate: Candidate, now: float
    ) -> None:
        self._number = number
        self._sites = sites
        self._picks = picks
        self.onset = _find_onset(sites, candidate)
        self.is_reported = self.is_in_coda = self.has_wrong_clocks = self._is_fit_poor = False
        self.origin: OriginEstimate | None = None
        self.sustained_s, self._has_decayed = 0.0, False
        self.is_from_backlog = bool(
            picks.delays_s[candidate.rows[:_ONSET_PICK_COUNT]].min() > _BACKLOG_DELAY_S
        )
        self._magnitude_max = -math.inf
        self._set_wave(candidate.wave, thin_data(candidate.data))
        self._set_picks(candidate, (), _EVIDENCE_SITE_COUNT_MAX)
        self.solution = self._build_solution()
        self._fitted_row_count = self._updated_row_count = len(candidate.rows)
        self.start_time = self.updated_time = self.last_wave_time = now
        self._updated_revision = picks.revision

    @property
    def detection(self) -> Detection:
        return Detection(self.solution, self._observations)

    @property
    def is_later_phase(self) -> bool:
        return self.is_in_coda and self.wave.is_s_wave

    @property
    def is_diffuse(self) -> bool:
        """Whether the picks scatter so widely that they may be coda, or parts of different waves."""
        return self.wave.sigma_s > _DIFFUSE_SIGMA_S

    @property
    def next_update_time(self) -> float:
        """When `update` next has work to do, which is never until the pick buffer changes."""
        if self._updated_revision == self._picks.revision or self.solution.is_refuted:
            return math.inf
        interval_s = _UPDATE_INTERVAL_AGE_SHARE * (self.updated_time - self.last_wave_time)
        return self.updated_time + min(max(interval_s, _UPDATE_INTERVAL_S_MIN), _UPDATE_INTERVAL_S_MAX)

    def is_negligible(self, magnitude_min: float) -> bool:
        """Whether the amplitudes show a quake too small to be felt. Peaks at the trigger alone cannot."""
        # Most aftershocks are tiny, and their first estimate is mostly the prior.
        margin = self._source.magnitude_uncertainty / 2 if self.is_in_coda else 0.0
        return self._picks.has_amplitude_updates and self._magnitude_max < magnitude_min + margin

    def update(self, now: float, other_quakes: Sequence["Track"]) -> None:
        """Fit the wave again if it has gained picks, and rebuild the detection."""
        picks, sites = self._picks, self._sites
        self.updated_time, self._updated_revision = now, picks.revision
        is_usable = self._find_usable_picks(other_quakes)
        if self._is_fit_poor and self.is_reported:
            self._search_first_arrivals(is_usable, now)
        is_near = np.abs(picks.times - self.site_arrivals[picks.sites]) < _FIT_MARGIN_S
        rows = picks.drop_repeats(np.flatnonzero(is_near & is_usable))
        has_grown = len(rows) > _REFIT_GROWTH_RATIO * self._fitted_row_count
        has_changed = (
            picks.has_amplitude_updates or self.origin is None or len(rows) > self._updated_row_count
        )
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
            self._is_fit_poor = self.is_diffuse and self.wave.pick_probability < _POOR_PICK_PROBABILITY
        candidate = associate_picks(sites, window, self.wave)
        if len(candidate.rows) >= QUORUM_SITE_COUNT:
            needs_evidence = self.is_reported and now - self.start_time < _EVIDENCE_DURATION_S
            self._set_picks(
                candidate,
                other_quakes,
                _EVIDENCE_SITE_COUNT_MAX if needs_evidence else RECORD_COUNT_MAX,
            )
            self.solution = replace(self._build_solution(), separation_ms=self.solution.separation_ms)

    def try_wave(self, wave: Wave, now: float) -> None:
        """Continue from `wave` if its P and S arrivals explain most picks of this track."""
        phases = np.array(wave.predict_phases(self._sites.positions[:, self.site_has_pick]))
        is_explained = np.abs(self.site_times[self.site_has_pick] - phases) < compute_residual_limit_s(wave)
        if (
            is_explained.any(axis=0).mean() > _EXPLAINED_SHARE_MIN
            and is_explained[0].sum() > _ONSET_PICK_COUNT
        ):
            self.wave, self.site_arrivals = wave, wave.predict_arrivals(self._sites.positions)
            self._fitted_row_count = 0
            self.update(now, ())

    def inherit_identity(self, other: "Track") -> None:
        self.onset = other.onset
        self.solution = replace(self._build_solution(), separation_ms=other.solution.separation_ms)

    def claim_picks(self) -> None:
        if not self.solution.is_refuted and len(rows := self._windows.find_unclaimed_rows(self._picks)):
            self._picks.claim_rows(rows, self._number)

    def _set_wave(self, wave: Wave, data: WaveData) -> None:
        self.wave, self._hypocenters = wave, sample_hypocenters(data, wave)
        self.site_arrivals = wave.predict_arrivals(self._sites.positions)

    def _find_usable_picks(self, other_quakes: Sequence["Track"]) -> BoolArray:
        """A reported track may also use the picks of those that only absorb."""
        claims = self._picks.claims
        is_usable: BoolArray = (claims == UNCLAIMED) | (claims == self._number) | self.is_reported
        for other in other_quakes:
            is_usable &= claims != other._number
        return is_usable

    def _search_first_arrivals(self, is_usable: BoolArray, now: float) -> None:
        """Leave a local optimum: a track that began with noise follows only one band of the next quake."""
        picks, self._is_fit_poor = self._picks, False
        rows = picks.drop_repeats(np.flatnonzero(is_usable & (picks.times > self.onset.time - _FIT_MARGIN_S)))
        if len(rows) < _RELOCATION_EVIDENCE_RATIO * self.solution.site_count:
            return
        sample = thin_data(
            build_window(self._sites, picks, rows, picks.noise_rates_hz[rows], now, math.inf).data
        )
        wave, evidence = search_wave(sample)
        if not wave.is_s_wave and evidence > _RELOCATION_EVIDENCE_RATIO * max(
            fit_wave(sample, self.wave)[1], 0
        ):
            self._set_wave(wave, sample)
            self._fitted_row_count = 0

    def _set_picks(self, candidate: Candidate, other_quakes: Sequence["Track"], count_max: int) -> None:
        """Take the picks of `candidate`, and the records of up to `count_max` of its sites."""
        self.site_has_pick, self.site_times = candidate.site_has_pick, np.full(self._sites.site_count, np.inf)
        self.site_times[candidate.sites] = candidate.times
        self._windows = build_phase_windows(self.wave, self._sites.positions, self.site_times, self._picks)
        other_arrivals = (other.site_arrivals for other in other_quakes)
        shaking = SiteRecords(self._picks, select_evenly(candidate.rows, count_max), other_arrivals)
        self._observations = shaking.observations
        if len(shaking.records) >= QUORUM_SITE_COUNT or not other_quakes:
            self._update_source(shaking)

    def _update_source(self, shaking: SiteRecords) -> None:
        self.origin = None if self.wave.is_s_wave else estimate_origin(*shaking.find_s_picks(self._picks))
        positions = self._sites.positions[:, shaking.sites]
        self._source = estimate_source(self._hypocenters, self.origin, positions, shaking.records)
        self._magnitude_max = max(self._magnitude_max, self._source.magnitude)
        self._has_decayed |= shaking.has_decayed
        self.sustained_s = 0.0 if self._has_decayed else shaking.duration_s

    def _build_solution(self) -> Solution:
        site_count = int(np.count_nonzero(self.site_has_pick))
        return build_solution(self._sites.projection, self._source, site_count, self.onset)
