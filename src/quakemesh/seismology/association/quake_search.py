"""One search for a quake among the unclaimed picks around a given time."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.association.candidate import associate_picks, build_window
from quakemesh.seismology.association.noise_rates import (
    compute_coda_rates,
    compute_precursor_rates,
    find_masked_sites,
)
from quakemesh.seismology.association.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.association.search_backoff import SearchBackoff
from quakemesh.seismology.association.site_map import LARGE_SITE_COUNT, SMALL_SITE_COUNT, SiteMap
from quakemesh.seismology.association.trigger_counts import NODE_NOISE_RATE_HZ
from quakemesh.seismology.association.wave_search import WaveCache
from quakemesh.seismology.classification.decision_rule import Verdict, judge_candidate
from quakemesh.seismology.classification.extent import find_neighborhoods
from quakemesh.seismology.classification.features import CandidateContext
from quakemesh.seismology.classification.gates import FORGED_NODE_COUNT_MAX
from quakemesh.seismology.classification.shaking import read_shaking
from quakemesh.seismology.classification.timing import S_DELAY_S_MIN
from quakemesh.seismology.geometry import compute_median
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.quorum import FOOTPRINT_RADIUS_KM, QUORUM_SITE_COUNT, select_quorum
from quakemesh.seismology.settings import DetectorSettings
from quakemesh.seismology.tracking.tracker import Tracker
from quakemesh.seismology.types import BoolArray, IndexArray, PhaseHint, StationTable

_SPACINGS_KM = (0.0, 6.33)
_HALF_WINDOWS_S = (1.2, 5.0)
_UNUSUAL_SIGMA_COUNT = 4.0
_STEADY_CODA_SITE_COUNT = 500
# Among fewer sites, the further picks that end a backoff take too long.
_BACKOFF_SITE_COUNT = 150
_STRAY_PICKS_PER_EXPECTED = 3.0
# Among more picks than this, bursts no longer distort the fit.
_DISTORTED_PICK_COUNT_MAX = 160
_EXCLUDED_BURST_COUNT_MAX = 3
_BURST_HALF_DURATION_S = 0.75
_BURST_LEAD_S_MIN = 0.5
# From an arrival until its pick has been sent and saved.
_PICK_DELAY_S = 0.3


class Refusal(NamedTuple):
    """Why the picks in `rows` of the pick buffer are no quake. `is_clear` is as in a `Judgment`."""

    verdict: Verdict
    rows: IndexArray
    is_clear: bool = False


def _merge_refusals(refusal: Refusal, other: Refusal | None) -> Refusal | None:
    """Return `refusal`, unless the `other` test of its picks has found a quake."""
    return other and refusal._replace(is_clear=refusal.is_clear and other.is_clear)


@dataclass(frozen=True)
class QuakeSearch:
    stations: StationTable
    sites: SiteMap
    picks: PickBuffer
    tracker: Tracker
    settings: DetectorSettings
    boot_time: float = -math.inf
    waves: WaveCache = field(default_factory=WaveCache)
    backoff: SearchBackoff = field(default_factory=SearchBackoff)

    def search_quake(self, focus_time: float, now: float) -> Refusal | None:
        """Start a track if there is a quake. Return None then, and if the picks are too few to be unusual."""
        is_near = np.abs(self.picks.times - focus_time) <= max(_HALF_WINDOWS_S)
        rows = np.flatnonzero(is_near & (self.picks.claims == UNCLAIMED))
        earlier_sites = self._find_earlier_observers(rows, focus_time)
        with self.sites.select_observers(self.picks.sites[rows], now - focus_time, earlier_sites):
            return self._search_live_sites(focus_time, now)

    def _find_earlier_observers(self, rows: IndexArray, focus_time: float) -> IndexArray:
        """Return the sites that were still sensing when a wave with the picks `rows` would have reached them.

        After a common restart, nodes that are not sensing yet were most likely running as long as those
        whose saved picks still got updates. A pick of theirs would have been saved too.
        """
        sites, sensed_time = self.sites, -math.inf
        if focus_time < self.boot_time and len(rows):
            observations = self.picks.get_first_observations(rows)
            end_times = np.array([item.arrival_time + item.duration_s for item in observations])
            if compute_median(end_times) < self.boot_time:
                sensed_time = end_times[end_times < self.boot_time].max()
        if sensed_time < focus_time or not len(rows):
            return rows[:0]
        center = compute_median(sites.positions[:2, self.picks.sites[rows]])
        travel_s = np.hypot(*(sites.positions[:2] - center[:, None])) / P_VELOCITY_KM_S
        return np.flatnonzero(focus_time + travel_s + _PICK_DELAY_S < sensed_time)

    def _search_live_sites(self, focus_time: float, now: float) -> Refusal | None:
        sites, picks = self.sites, self.picks
        spacing_km = sites.aperture_km / math.sqrt(max(sites.live_site_count, 1))
        half_window_s = float(np.interp(spacing_km, _SPACINGS_KM, _HALF_WINDOWS_S))
        is_inside = np.abs(picks.times - focus_time) <= half_window_s
        rows = (is_inside & (picks.claims == UNCLAIMED)).nonzero()[0]
        # Picks from before a partition cannot be judged, since their silent neighbors no longer count.
        live_rows = rows[sites.is_live[picks.sites[rows]]]
        if 2 * len(live_rows) < len(rows):
            rows = live_rows
        expected_count = sites.live_site_count * NODE_NOISE_RATE_HZ * half_window_s
        usual_count = expected_count + self._count_coda_picks(focus_time - half_window_s, half_window_s)
        count_min = max(QUORUM_SITE_COUNT, usual_count + _UNUSUAL_SIGMA_COUNT * math.sqrt(usual_count) + 1)
        if len(rows) < count_min:
            return None
        positions = sites.positions[:2, picks.sites[rows]]
        central_rows = rows[np.hypot(*(positions - compute_median(positions)[:, None])) < FOOTPRINT_RADIUS_KM]
        is_one_burst = len(rows) - len(central_rows) <= _STRAY_PICKS_PER_EXPECTED * expected_count
        if is_one_burst and 2 * len(rows) <= sites.count_working_sites():
            # Most searches end here, before the cost of a fit.
            return Refusal(Verdict.LOCAL_SOURCES, central_rows) if len(central_rows) >= count_min else None
        if verdict := self.backoff.find_verdict(picks.times[rows], now):
            return Refusal(verdict, rows)
        refusal = self._test_window(rows, count_min, focus_time + half_window_s, now)
        if (
            refusal
            and refusal.is_clear
            and self.tracker.has_tracks
            and sites.live_site_count > _BACKOFF_SITE_COUNT
        ):
            self.backoff.add_refusal(picks.times[rows], refusal.verdict, now)
        return refusal

    def _count_coda_picks(self, end_time: float, duration_s: float) -> float:
        """Return the unclaimed picks of an interval in a coda. Among few sites, they predict little."""
        if not self.tracker.has_tracks:
            return 0.0
        lead_s = end_time - self.picks.times[self.picks.claims == UNCLAIMED]
        weight = min(self.sites.live_site_count / _STEADY_CODA_SITE_COUNT, 1) ** 2
        return weight * int(np.count_nonzero((lead_s > 0) & (lead_s < duration_s)))

    def _test_window(self, rows: IndexArray, count_min: float, end_time: float, now: float) -> Refusal | None:
        """Test `rows` without the bursts that could hide a quake, then all, the P picks and a quorum."""
        is_burst = self._find_separate_bursts(rows, now)
        has_remainder = count_min <= np.count_nonzero(~is_burst) < len(rows)
        remainder_refusal = self._test_rows(rows, is_burst, end_time, now) if has_remainder else None
        if has_remainder and remainder_refusal is None:
            return None
        refusal = self._test_rows(rows, np.zeros_like(is_burst), end_time, now)
        if refusal and remainder_refusal:
            refusal = _merge_refusals(refusal, remainder_refusal)
        if refusal and (is_s_pick := self._find_later_s_picks(rows, is_burst)).any():
            refusal = _merge_refusals(refusal, self._test_rows(rows, is_burst | is_s_pick, end_time, now))
        if len(rows) > FORGED_NODE_COUNT_MAX:
            # A backlog has the S picks too, which the same search of live picks has not received yet.
            may_be_p = self.picks.phase_hints[rows] != PhaseHint.S
            rows, is_burst = rows[may_be_p], is_burst[may_be_p]
        if refusal and refusal.verdict is Verdict.NO_QUORUM and len(rows) <= FORGED_NODE_COUNT_MAX:
            # Among a few picks, the best wave may take in a distant false trigger and leave out a true pick.
            quorum = select_quorum(self.stations, self.picks.get_all_observations(rows[~is_burst]))
            if quorum is not None:
                quorum_sites = np.array([self.sites.get_site(item.node_index) for item in quorum])
                return self._test_rows(
                    rows, ~np.isin(self.picks.sites[rows], quorum_sites, kind="table"), end_time, now
                )
        return refusal

    def _find_later_s_picks(self, rows: IndexArray, is_burst: BoolArray) -> BoolArray:
        """Return which of `rows` are horizontal picks that follow the first vertical one, in a small network.

        A site that misses a weak P wave still picks its S wave, and one fit to both phases is diffuse.
        """
        hints, times = self.picks.phase_hints[rows], self.picks.times[rows]
        is_vertical = (hints == PhaseHint.P) & ~is_burst
        if self.sites.site_count > SMALL_SITE_COUNT or is_vertical.sum() < QUORUM_SITE_COUNT:
            return np.zeros_like(is_burst)
        is_s_pick: BoolArray = (hints == PhaseHint.S) & (times > times[is_vertical].min() + S_DELAY_S_MIN)
        return is_s_pick

    def _find_separate_bursts(self, rows: IndexArray, now: float) -> BoolArray:
        """Return which of `rows` form bursts that are earlier, or less like a rupture, than the others."""
        is_burst = is_tried = np.zeros(len(rows), dtype=np.bool_)
        if len(rows) > _DISTORTED_PICK_COUNT_MAX:
            return is_burst
        times, sites = self.picks.times[rows], self.picks.sites[rows]
        _, growth, _, frequency = read_shaking(self.picks, rows, now).compute_measures()
        scores_s = times - times[0] + growth - frequency
        bursts = find_neighborhoods(self.sites, sites, sites)
        bursts &= np.abs(times - times[:, None]) < _BURST_HALF_DURATION_S
        for _ in range(_EXCLUDED_BURST_COUNT_MAX):
            leads_s = (scores_s[~is_tried].mean() - scores_s + _BURST_LEAD_S_MIN) * ~is_tried
            is_member = bursts[(bursts @ leads_s).argmax()] & ~is_tried
            is_tried = is_tried | is_member
            if is_member.sum() < 2 or (~is_tried).sum() < QUORUM_SITE_COUNT:
                break
            if scores_s[~is_tried].mean() - scores_s[is_member].mean() >= _BURST_LEAD_S_MIN:
                is_burst = is_tried
        return is_burst

    def _test_rows(
        self, rows: IndexArray, is_excluded: BoolArray, end_time: float, now: float
    ) -> Refusal | None:
        """Fit and judge a wave. The sites of the excluded rows count neither as picked nor as silent."""
        sites, picks = self.sites, self.picks
        rows, excluded_sites = picks.drop_repeats(rows[~is_excluded]), picks.sites[rows[is_excluded]]
        coda_rates_hz = compute_coda_rates(self.tracker.list_codas(now), sites, picks, rows)
        rates_hz = picks.noise_rates_hz[rows] + compute_precursor_rates(sites, picks, rows) + coda_rates_hz
        coda_rate_hz = np.sort(coda_rates_hz).item((len(rows) - 1) // 2)

        def test_wave(ignored_sites: IndexArray) -> Refusal | None:
            window = build_window(sites, picks, rows, rates_hz, now, end_time, ignored_sites)
            candidate = associate_picks(
                sites, window, self.waves.search_wave(window.data, window.horizon_time)
            )
            context = CandidateContext(
                self.stations, sites, picks, self.settings, candidate, now, coda_rate_hz
            )
            verdict, is_clear = judge_candidate(context)
            if verdict is not Verdict.QUAKE and not self.tracker.is_certified_backlog(candidate, now):
                return Refusal(verdict, candidate.rows, is_clear)
            self.tracker.start_track(candidate, now)
            return None

        refusal = test_wave(excluded_sites)
        if refusal is None or sites.site_count > LARGE_SITE_COUNT:
            # In a large district, enough unmasked sites pick, and the coda alone can line up.
            return refusal
        # The model was fitted with the silence of masked sites, so that is ignored only after a refusal.
        masked_sites = find_masked_sites(picks, rows)
        if not len(masked_sites):
            return refusal
        return _merge_refusals(refusal, test_wave(np.concatenate([excluded_sites, masked_sites])))
