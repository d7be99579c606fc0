"""One confirmed wave as it crosses a district: it claims its picks and keeps its solution current."""

import math
import statistics
from bisect import bisect
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.association.candidate import (
    Candidate,
    associate_picks,
    build_window,
)
from quakemesh.seismology.association.pick_buffer import ONSET_DURATION_S, UNCLAIMED, PickBuffer
from quakemesh.seismology.association.site_map import (
    LATE_DELAY_S_MAX,
    SMALL_SITE_COUNT,
    SiteMap,
    mark_first_occurrences,
)
from quakemesh.seismology.association.wave import Wave, WaveData
from quakemesh.seismology.association.wave_fit import fit_wave
from quakemesh.seismology.association.wave_search import search_wave, select_evenly, thin_data
from quakemesh.seismology.classification.extent import assign_bursts
from quakemesh.seismology.classification.shaking import sample_shaking
from quakemesh.seismology.geometry import compute_median
from quakemesh.seismology.picking.amplitude import UPDATE_DURATIONS_S
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.tracking.claims import build_phase_windows
from quakemesh.seismology.tracking.location import sample_hypocenters
from quakemesh.seismology.tracking.peak_limit import PEAK_LIMIT_AGE_S_MIN, PeakLimit
from quakemesh.seismology.tracking.site_records import (
    RECORD_COUNT_MAX,
    SiteRecords,
    StrongShakingRecords,
    SWaveRecords,
)
from quakemesh.seismology.tracking.solutions import Onset, build_solution, get_onset
from quakemesh.seismology.tracking.source import OriginEstimate, estimate_origin, estimate_source
from quakemesh.seismology.types import (
    PICK_AGE_S_MAX,
    BoolArray,
    Detection,
    FloatArray,
    IndexArray,
    PhaseHint,
    Solution,
)

_UPDATE_INTERVAL_S_MIN = 0.15
_UPDATE_INTERVAL_S_MAX = 4.0
# A decay separates the next quake only if an update has seen it before that onset. Few sites cost little.
_SUSTAINED_UPDATE_INTERVAL_S_MAX = 0.5
_UPDATE_INTERVAL_AGE_SHARE = 0.35
_ONSET_PICK_COUNT = 4
_ONSET_DECIMAL_COUNT = 2
_FIT_MARGIN_S = 1.5
_FIT_PICK_COUNT_MAX = 320
_GLOBAL_SEARCH_PICK_COUNT_MAX = 60
_REFIT_GROWTH_RATIO = 1.18
# From this many picks on, more hardly move the hypocenter, and each fit delays the shaking reports.
_DENSE_PICK_COUNT = 100
_DENSE_REFIT_GROWTH_RATIO = 3.0
_DENSE_REFIT_INTERVAL_S = 1.5
# Only some picks arrive with a signature, so a new detection offers many to select its evidence from.
_EVIDENCE_SITE_COUNT_MAX = 384
_EVIDENCE_DURATION_S = 1.0
_EXPLAINED_RESIDUAL_S_MAX = 0.6
_RELOCATION_ROW_RATIO = 1.5
_RELOCATION_EVIDENCE_RATIO = 1.25
# An onset can be this early, if noise just ahead of the wave was taken for its first picks.
_ONSET_LEAD_S_MAX = 2.5
# Within this time, a P wave has passed several times as many sites as a burst can reach.
_BURST_SPREAD_S = 1.0
_BURST_SITE_COUNT_MIN = 10
_BURST_SHARE_MIN = 0.6
_SLOWEST_P_VELOCITY_KM_S = 5.0
_PICK_DELAY_S = 0.2
_DECISION_S_MAX = 0.75
_BACKLOG_TRANSFER_S = 1.0
# A smaller difference between receipt and arrival is the usual variation of that delay.
_CLOCK_ERROR_S_MIN = 0.8
# Up to a sixth of the picks of an S wave are vertical.
_S_HINTS_PER_P_HINT_MAX = 2
# At tilted sensors, about half of them are.
_P_HINTS_PER_S_HINT_MIN = 1.5
# An S wave triggers only the sites at which it far exceeds the P wave.
_S_PICKING_SHARE_MIN = 0.15
_S_PICK_LEAD_S_MIN = 1.0
_S_TRIGGER_RATIO_MIN = 2.0


def _find_onset(sites: SiteMap, candidate: Candidate) -> Onset:
    """Average adjacent sites. The earliest picks can form a ring, whose center the wave passed earlier."""
    positions, arrivals = sites.positions[:2, candidate.sites], candidate.site_arrivals[candidate.sites]
    nearest = np.hypot(*(positions - positions[:, arrivals.argmin(), None])).argsort()[:_ONSET_PICK_COUNT]
    position = sites.projection.to_degrees(*positions[:, nearest].mean(axis=1))
    return Onset(float(arrivals[nearest].mean()), *np.round(position, _ONSET_DECIMAL_COUNT).tolist())


def _find_near_picks(picks: PickBuffer, candidate: Candidate) -> BoolArray:
    """Return all picks along the wave, since a quake has claimed the horizontal ones of its S wave."""
    return np.abs(picks.times - candidate.site_arrivals[picks.sites]) < 2 * candidate.wave.sigma_s


def _find_phase_hint(
    picks: PickBuffer, candidate: Candidate, is_near: BoolArray, site_is_upright: BoolArray
) -> PhaseHint:
    unknown_count, p_count, s_count = np.bincount(picks.phase_hints[is_near], minlength=len(PhaseHint))
    if unknown_count >= p_count + s_count:
        return PhaseHint.S if candidate.wave.is_s_wave else PhaseHint.UNKNOWN
    if s_count > _S_HINTS_PER_P_HINT_MAX * p_count:
        return PhaseHint.S
    upright_count = np.count_nonzero(
        is_near & (picks.phase_hints == PhaseHint.P) & site_is_upright[picks.sites]
    )
    is_vertical = upright_count > _P_HINTS_PER_S_HINT_MIN * max(s_count, p_count - upright_count)
    return PhaseHint.P if is_vertical and not candidate.wave.is_s_wave else PhaseHint.UNKNOWN


class ShakingState(NamedTuple):
    """What a track knew at `time`. `is_sustained` means that amplitude updates had shown no decay yet."""

    time: float
    solution: Solution
    is_sustained: bool
    peak_amplitude: float = 0.0
    record_duration_s: float = 0.0
    updated_duration_s: float = 0.0
    """The time from the onset to the latest amplitude update."""
    has_recorded_s_wave: bool = False
    site_peaks: FloatArray | None = None
    recent_share: float = 1.0


class Track:
    """A track that is not `is_reported` is a later phase of another quake, and only absorbs picks.

    `site_arrivals` are the predicted times at every site, and `site_times` the picked ones, or infinity.
    The `onset` identifies the quake, and never changes from `reported_time` on.
    `clock_error_s` is how far the nodes' clocks are ahead, unless the picks are a backlog.
    Updates slow down from `last_wave_time` on, when a P wave that can raise the magnitude last began.
    """

    def __init__(
        self,
        number: int,
        sites: SiteMap,
        picks: PickBuffer,
        candidate: Candidate,
        now: float,
        site_is_upright: BoolArray,
    ) -> None:
        """The polarization of a pick counts only where `site_is_upright`."""
        self._site_is_upright = site_is_upright
        self._number = number
        self._sites = sites
        self._picks = picks
        self.reported_time = math.inf
        self._origin: OriginEstimate | None = None
        error_s = _PICK_DELAY_S - compute_median(picks.delays_s[candidate.rows[:_ONSET_PICK_COUNT]]).item()
        self.clock_error_s = error_s if abs(error_s) > _CLOCK_ERROR_S_MIN else 0.0
        # A late station sends all its updates, whatever its delay.
        self._is_backlog = _PICK_DELAY_S - error_s > UPDATE_DURATIONS_S[-1] + (
            LATE_DELAY_S_MAX if sites.has_late_wave else 0.0
        )
        self._magnitude_max = -math.inf
        self._path_km_max = math.inf
        self._site_peaks = np.zeros(sites.site_count)
        self._other_arrivals: list[FloatArray] = []
        self._has_decayed = False
        self._backlog_end_time = -math.inf
        self._other_quake_count = 0
        self._s_wave_records = SWaveRecords()
        self._strong_records = StrongShakingRecords()
        self.phase_hint = PhaseHint.UNKNOWN
        self._set_wave(candidate.wave, thin_data(candidate.data))
        self._set_picks(candidate, (), _EVIDENCE_SITE_COUNT_MAX)
        self.solution = self._build_solution()
        self._fitted_row_count = self._updated_row_count = self._searched_row_count = len(candidate.rows)
        self._history = [self._build_state(now)]
        self.start_time = self.updated_time = self.last_wave_time = self._fitted_time = now
        self._updated_revision = picks.revision

    @property
    def detection(self) -> Detection:
        return Detection(self.solution, self._source_observations, self._is_backlog)

    @property
    def peak_amplitude(self) -> float:
        """The median peak (m/s²) of the records, or 0 without amplitude updates."""
        peaks = [item.peak_amplitude for item in self._observations if item.duration_s]
        return statistics.median_low(peaks) if len(peaks) >= QUORUM_SITE_COUNT else 0.0

    @property
    def is_reported(self) -> bool:
        return self.reported_time < math.inf

    @property
    def next_update_time(self) -> float:
        """When `update` next has work to do, which is never until the pick buffer changes."""
        if self._updated_revision == self._picks.revision or self.solution.is_refuted:
            return math.inf
        interval_s = _UPDATE_INTERVAL_AGE_SHARE * (self.updated_time - self.last_wave_time)
        if (
            self.is_reported
            and self._history[-1].is_sustained
            and self._sites.live_site_count <= SMALL_SITE_COUNT
        ):
            interval_s = min(interval_s, _SUSTAINED_UPDATE_INTERVAL_S_MAX)
        return self.updated_time + min(max(interval_s, _UPDATE_INTERVAL_S_MIN), _UPDATE_INTERVAL_S_MAX)

    def has_expired_p_wave(self) -> bool:
        """Whether this is the S wave in a backlog that is too old to hold its P wave.

        Its shaking has passed, and the alert that its P wave raised has expired, so nobody may know of that.
        """
        is_backlog = self.start_time - self.onset.time > UPDATE_DURATIONS_S[-1]
        is_old = self.start_time - self.solution.origin_time > PICK_AGE_S_MAX
        return is_backlog and is_old and self.phase_hint is PhaseHint.S

    def is_negligible(self, magnitude_min: float) -> bool:
        """Whether the amplitudes show a quake too small to be felt. Peaks at the trigger alone cannot."""
        return self._picks.has_amplitude_updates and self._magnitude_max < magnitude_min

    def add_certified_state(self, event: Solution) -> None:
        """Use `event` for the time before this track, whose first state may include a later quake.

        A backlog arrives in parts, so `event` also replaces the states until that is complete.
        """
        self._history.insert(0, ShakingState(-math.inf, event, is_sustained=False))
        if self.start_time - self.onset.time > UPDATE_DURATIONS_S[-1]:
            self._backlog_end_time = self.start_time + _BACKLOG_TRANSFER_S

    def adopt_identity(self, event: Solution) -> None:
        self.onset = get_onset(event)
        self.solution = replace(self._build_solution(), separation_ms=event.separation_ms)

    def get_state_before(self, time: float) -> ShakingState:
        if time < self._backlog_end_time:
            return self._history[0]
        return self._history[max(bisect(self._history, time, key=attrgetter("time")) - 1, 0)]

    def count_live_sites(self) -> int:
        """Return how many of the sites that have picked this wave can still pick another."""
        return int(np.count_nonzero(self.site_has_pick & self._sites.is_live))

    def has_lost_first_sites(self) -> bool:
        """Return whether none of the sites with the earliest picks of this wave is live."""
        return not self._sites.is_live[self.site_times.argsort()[:QUORUM_SITE_COUNT]].any()

    def may_begin_with_burst(self) -> bool:
        """Return whether one large burst can have caused most of the picks that follow the onset."""
        sites = np.flatnonzero(self.site_times < self.onset.time + _BURST_SPREAD_S)
        if not _BURST_SITE_COUNT_MIN <= len(sites) < self._sites.site_count / 2:
            return False
        return bool(np.mean(assign_bursts(self._sites, sites) == 0) >= _BURST_SHARE_MIN)

    def measure_s_delay_s(self, later_arrivals: FloatArray) -> float:
        """Return the median time from P to S, or infinity if no S wave was picked before `later_arrivals`."""
        picks, rows = self._picks, self._find_s_wave_rows(later_arrivals - _S_PICK_LEAD_S_MIN)
        delays_s = picks.times[rows] - self.site_times[picks.sites[rows]]
        return compute_median(delays_s).item() if len(rows) else math.inf

    def has_own_s_wave(self) -> bool:
        """Return whether a stronger wave has followed at the time of S, which shows that this one is P."""
        rows = select_evenly(self._find_s_wave_rows(self._windows.s_end), RECORD_COUNT_MAX)
        if self.wave.is_s_wave or not len(rows):
            return False
        amplitude_min = _S_TRIGGER_RATIO_MIN * compute_median(self.onset_shaking.trigger_amplitudes).item()
        return 0 < amplitude_min < statistics.median(self._picks.get_trigger_amplitudes(rows))

    def update(
        self, now: float, other_quakes: Sequence["Track"], untracked_arrivals: Sequence[FloatArray]
    ) -> None:
        """Fit the wave again if it has gained or lost picks, and rebuild the detection.

        The shaking counts until one of `other_quakes` arrives, or one with `untracked_arrivals` at the sites.
        """
        picks, sites = self._picks, self._sites
        self.updated_time, self._updated_revision = now, picks.revision
        self._other_arrivals = [*(other.site_arrivals for other in other_quakes), *untracked_arrivals]
        end_time = math.inf
        if (
            self.is_reported
            and picks.has_amplitude_updates
            and now - self.onset.time > UPDATE_DURATIONS_S[-1]
        ):
            # A further pick adds little by now, so it can wait until its onset shows which source caused it.
            end_time = now - ONSET_DURATION_S - _PICK_DELAY_S
        is_usable = self._find_usable_picks(other_quakes) & (picks.times < end_time)
        if self.is_reported:
            self._search_first_arrivals(is_usable, now, end_time)
        is_near = np.abs(picks.times - self.site_arrivals[picks.sites]) < _FIT_MARGIN_S
        rows = picks.drop_repeats(np.flatnonzero(is_near & is_usable & ~self._find_s_picks()))
        fewer, more = sorted((len(rows), self._fitted_row_count))
        has_recent_fit = fewer >= _DENSE_PICK_COUNT and now - self._fitted_time < _DENSE_REFIT_INTERVAL_S
        needs_fit = more > (_DENSE_REFIT_GROWTH_RATIO if has_recent_fit else _REFIT_GROWTH_RATIO) * fewer
        has_changed = (
            picks.has_amplitude_updates or self._origin is None or len(rows) > self._updated_row_count
        )
        # What was taken for the S wave may since have become another quake.
        has_changed |= len(other_quakes) != self._other_quake_count
        if len(rows) < QUORUM_SITE_COUNT or not (needs_fit or has_changed):
            return
        self._updated_row_count, self._other_quake_count = len(rows), len(other_quakes)
        window = build_window(sites, picks, rows, picks.noise_rates_hz[rows], now, end_time)
        if needs_fit:
            self._fitted_row_count, self._fitted_time = len(rows), now
            sample = thin_data(window.data, _FIT_PICK_COUNT_MAX)
            fits = [fit_wave(sample, self.wave)]
            if len(rows) <= _GLOBAL_SEARCH_PICK_COUNT_MAX:
                fits.append(search_wave(sample))
            self._set_wave(max(fits, key=lambda fit: fit[1])[0], sample)
        candidate = associate_picks(sites, window, self.wave)
        if len(candidate.rows) >= QUORUM_SITE_COUNT:
            needs_evidence = now - self.reported_time < _EVIDENCE_DURATION_S
            self._set_picks(
                candidate,
                [*self._other_arrivals, *self._list_undecided_arrivals(now)],
                _EVIDENCE_SITE_COUNT_MAX if needs_evidence else RECORD_COUNT_MAX,
            )
            self.solution = replace(self._build_solution(), separation_ms=self.solution.separation_ms)
            self._history.append(self._build_state(now))

    def claim_picks(self) -> None:
        includes_p = self.is_reported or self.phase_hint is not PhaseHint.S
        rows = self._windows.find_unclaimed_rows(self._picks, includes_p)
        if len(rows) and not self.solution.is_refuted:
            self._picks.claim_rows(rows[~self.find_excessive_picks()[rows]], self._number)

    def release_picks(self) -> None:
        """Give up the picks whose updates have shown that this source cannot have caused them."""
        if (is_excessive := self.find_excessive_picks()).any():
            self._picks.release_rows(np.flatnonzero(is_excessive & (self._picks.claims == self._number)))

    def find_excessive_picks(self) -> BoolArray:
        """Return the rows that are too strong for this quake. A later phase has no such limit of its own."""
        if self.is_reported and self.updated_time - self.onset.time > PEAK_LIMIT_AGE_S_MIN:
            return self._peak_limit.find_excessive_picks()
        return np.zeros(len(self._picks.times), dtype=np.bool_)

    def find_rows(self) -> IndexArray:
        """Return the present rows of this wave's picks."""
        return np.flatnonzero(self._picks.times == self.site_times[self._picks.sites])

    def _set_wave(self, wave: Wave, data: WaveData) -> None:
        self.wave, self._hypocenters = wave, sample_hypocenters(data, wave)
        self.site_arrivals = wave.predict_arrivals(self._sites.positions)

    def _find_usable_picks(self, other_quakes: Sequence["Track"]) -> BoolArray:
        """Return the picks that a wave through the onset can have caused, so that no track changes its quake.

        A reported track may also use the picks of those that only absorb.
        """
        picks, sites = self._picks, self._sites
        onset_km = np.array(sites.projection.to_km(self.onset.latitude, self.onset.longitude))
        distances_km = np.hypot(*(sites.positions[:2] - onset_km[:, None]))
        limits_s = _ONSET_LEAD_S_MAX + distances_km / min(self.wave.velocity_km_s, _SLOWEST_P_VELOCITY_KM_S)
        is_usable: BoolArray = np.abs(picks.times - self.onset.time) < limits_s[picks.sites]
        is_usable &= (picks.claims == UNCLAIMED) | (picks.claims == self._number) | self.is_reported
        for other in other_quakes:
            is_usable &= picks.claims != other._number
        return is_usable & ~self.find_excessive_picks()

    def _find_s_picks(self) -> BoolArray:
        """Return the horizontal picks that are nearer in time to the S wave than to this P wave.

        Near the epicenter they are within `_FIT_MARGIN_S`, and would make the wave seem diffuse.
        """
        picks, (p_times, s_times) = self._picks, self.wave.predict_phases(self._sites.positions)
        is_late = picks.times > ((p_times + s_times) / 2)[picks.sites]
        is_s_pick: BoolArray = is_late & (picks.phase_hints == PhaseHint.S) & (self.phase_hint is PhaseHint.P)
        return is_s_pick

    def _find_s_wave_rows(self, end_times: FloatArray) -> IndexArray:
        """Return each site's last S pick before its `end_times`, or no rows if too few sites have one.

        A site whose P pick was horizontal does not count, since its sensor may be on its side.
        """
        picks, is_counted = self._picks, self.site_has_pick & ~self.site_is_horizontal
        is_s_pick = (picks.phase_hints == PhaseHint.S) & (picks.claims != UNCLAIMED)
        is_s_pick |= (picks.phase_hints == PhaseHint.UNKNOWN) & (picks.claims == self._number)
        is_s_pick &= (self.site_times[picks.sites] < picks.times) & (picks.times < end_times[picks.sites])
        rows = np.flatnonzero(is_s_pick & is_counted[picks.sites])
        rows = rows[(-picks.times[rows]).argsort()]
        rows = rows[mark_first_occurrences(picks.sites[rows], self._sites.site_count)]
        live_count = np.count_nonzero(is_counted & self._sites.is_live)
        return rows if len(rows) >= max(QUORUM_SITE_COUNT, _S_PICKING_SHARE_MIN * live_count) else rows[:0]

    def _list_undecided_arrivals(self, now: float) -> list[FloatArray]:
        """Return the site times of renewed shaking, if any, that may yet be confirmed as another quake."""
        picks, times = self._picks, np.full(self._sites.site_count, np.inf)
        is_undecided = (picks.claims != self._number) & (picks.times > now - _DECISION_S_MAX)
        np.minimum.at(times, picks.sites[is_undecided], picks.times[is_undecided])
        # While a node shakes, each update at most doubles the duration of its record.
        has_ended = self._has_decayed or all(
            item.arrival_time + 2 * item.duration_s < now - _DECISION_S_MAX for item in self._observations
        )
        return [times] if has_ended and picks.has_amplitude_updates and is_undecided.any() else []

    def _search_first_arrivals(self, is_usable: BoolArray, now: float, end_time: float) -> None:
        """Leave a local optimum: a track that began with noise follows only one band of its quake."""
        picks = self._picks
        rows = picks.drop_repeats(np.flatnonzero(is_usable & (picks.phase_hints != PhaseHint.S)))
        residuals_s = picks.times[rows] - self.site_arrivals[picks.sites[rows]]
        explained_count = int(np.count_nonzero(np.abs(residuals_s) < _EXPLAINED_RESIDUAL_S_MAX))
        if len(rows) < _RELOCATION_ROW_RATIO * max(explained_count, self._searched_row_count):
            return
        self._searched_row_count = len(rows)
        sample = thin_data(
            build_window(self._sites, picks, rows, picks.noise_rates_hz[rows], now, end_time).data
        )
        wave, evidence = search_wave(sample)
        if not wave.is_s_wave and evidence > _RELOCATION_EVIDENCE_RATIO * max(
            fit_wave(sample, self.wave)[1], 0
        ):
            self._set_wave(wave, sample)
            self._fitted_row_count = 0

    def _set_picks(self, candidate: Candidate, other_arrivals: Sequence[FloatArray], count_max: int) -> None:
        """Take the picks of `candidate`, and the records of up to `count_max` of its sites."""
        if not self.is_reported:
            self.onset = _find_onset(self._sites, candidate)
            self.horizon_time, is_near = candidate.horizon_time, _find_near_picks(self._picks, candidate)
            self.hint_counts = np.bincount(self._picks.phase_hints[is_near], minlength=len(PhaseHint))
            hint = _find_phase_hint(self._picks, candidate, is_near, self._site_is_upright)
            # A few vertical picks do not release a horizontal wave from the quake that has absorbed it.
            if (self.phase_hint, hint) != (
                PhaseHint.S,
                PhaseHint.UNKNOWN,
            ) or not self._picks.phase_hints.any():
                self.phase_hint = hint
            self.onset_shaking = sample_shaking(self._picks, candidate.rows, candidate.horizon_time)
        self.site_has_pick, self.site_times = candidate.site_has_pick, np.full(self._sites.site_count, np.inf)
        self.site_times[candidate.sites] = candidate.times
        self.site_is_horizontal = np.zeros_like(self.site_has_pick)
        self.site_is_horizontal[candidate.sites] = self._picks.phase_hints[candidate.rows] == PhaseHint.S
        self._windows = build_phase_windows(self.wave, self._sites.positions, self.site_times, self._picks)
        shaking = SiteRecords(self._picks, select_evenly(candidate.rows, count_max), other_arrivals)
        self._observations, self._last_update_time = shaking.observations, shaking.last_update_time
        self._recent_share = shaking.recent_share
        peaks = [item.peak_amplitude for item in shaking.strongest_records]
        self._site_peaks[shaking.sites] = np.maximum(self._site_peaks[shaking.sites], peaks)
        self._s_wave_records.add_records(shaking.current_records)
        self._strong_records.add_records(shaking.observations)
        self._source_observations = tuple(self._strong_records.remove_codas(shaking.observations))
        if len(shaking.records) >= QUORUM_SITE_COUNT or not other_arrivals:
            self._update_source(shaking)
        self._peak_limit = PeakLimit(self._picks, candidate, self._path_km_max, self._other_arrivals)

    def _update_source(self, shaking: SiteRecords) -> None:
        if self.wave.is_s_wave:
            self._origin = None
        elif self._origin is None or not self._has_decayed:
            # Once an S wave has decayed, a stronger wave is another quake, and does not show the distance.
            self._origin = estimate_origin(*shaking.find_s_picks(self._picks))
        positions = self._sites.positions[:, shaking.sites]
        records = self._strong_records.remove_codas(shaking.strongest_records)
        self._source = estimate_source(self._hypocenters, self._origin, positions, records)
        source, onset_km = self._source, self._sites.projection.to_km(*self.onset[1:])
        path_km = math.dist(source[:3], (*onset_km, 0.0))
        path_km += math.hypot(source.horizontal_uncertainty_km, source.depth_uncertainty_km)
        # The picks of another quake make a source seem distant, so the limit never rises.
        self._path_km_max = min(self._path_km_max, path_km)
        # Most quakes are tiny, and their first estimate is mostly the prior.
        shown_magnitude = self._source.magnitude - self._source.magnitude_uncertainty / 2
        self._magnitude_max = max(self._magnitude_max, shown_magnitude)
        self._has_decayed |= shaking.has_decayed

    def _build_state(self, now: float) -> ShakingState:
        is_sustained = self._picks.has_amplitude_updates and not self._has_decayed
        duration_s = max(item.duration_s for item in self._observations)
        updated_s = max(self._last_update_time - self.onset.time, 0.0)
        return ShakingState(
            now,
            self.solution,
            is_sustained,
            self.peak_amplitude,
            duration_s,
            updated_s,
            self._s_wave_records.has_s_wave,
            self._site_peaks.copy(),
            self._recent_share,
        )

    def _build_solution(self) -> Solution:
        site_count = int(np.count_nonzero(self.site_has_pick))
        return build_solution(self._sites.projection, self._source, site_count, self.onset)
