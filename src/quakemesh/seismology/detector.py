"""The detector of one district: picks and liveness in, detections out. It has no clock and no I/O."""

import math
from bisect import insort
from collections.abc import Iterator, Sequence
from dataclasses import fields, replace
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.association.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.association.quake_search import QuakeSearch, Refusal
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.classification.decision_rule import Verdict
from quakemesh.seismology.classification.shaking import sample_shaking
from quakemesh.seismology.geometry import compute_median
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT, QUORUM_SITE_COUNT, fits_one_footprint
from quakemesh.seismology.settings import DEFAULT_SETTINGS, DetectorSettings
from quakemesh.seismology.tracking.tracker import Tracker
from quakemesh.seismology.types import (
    BoolArray,
    Detection,
    FloatArray,
    IndexArray,
    Observation,
    Solution,
    StationTable,
)

_FOCUS_DURATION_S = 1.0
_FOCUS_DENSITY_SHARE = 0.6
_FOCUS_SPACING_S = 3.0
_LIVENESS_LOOKBACK_S = 6.0
_SEARCH_INTERVAL_AGE_SHARE = 0.04
_RETRY_INTERVAL_S = 0.1
_RETRY_DURATION_S = 1.5
# A live detector runs exactly when a search is due, and an export rounds that time to a microsecond.
_TIME_TOLERANCE_S = 2e-6
_STORM_DURATION_S = 5.0
_GROWTH_DURATION_S_MAX = 15.0


class Rejection(NamedTuple):
    """An unusual set of picks that is no quake: its first arrival time, centroid and RMS radius.

    Successive evaluations repeat it as it grows, and a quake is rejected until it has enough evidence.
    """

    time: float
    latitude: float
    longitude: float
    radius_km: float
    site_count: int
    verdict: Verdict


class Evaluation(NamedTuple):
    """`needs_poll`: silent nodes count against an unusual set of picks, so their liveness should be checked.

    `next_time` is when to call `evaluate` again if no input arrives. `rejection` is set if this call
    searched for a quake and found none.
    """

    detections: list[Detection]
    needs_poll: bool
    next_time: float | None
    rejection: Rejection | None = None


class _Focus(NamedTuple):
    """The arrival time around which a search looks for a wave."""

    time: float
    retry_end_time: float


def _iterate_group_centers(sorted_times: FloatArray) -> Iterator[float]:
    while len(sorted_times):
        counts = sorted_times.searchsorted(sorted_times + _FOCUS_DURATION_S) - np.arange(len(sorted_times))
        # The first dense group is the P wave, even if the S wave has more picks.
        first = (counts > _FOCUS_DENSITY_SHARE * counts.max()).argmax()
        center_time = sorted_times.item(first + counts[first] // 2)
        yield center_time
        sorted_times = sorted_times[sorted_times > center_time + _FOCUS_SPACING_S]


def _describe_refusal(sites: SiteMap, picks: PickBuffer, refusal: Refusal) -> Rejection:
    positions = sites.positions[:2, picks.sites[refusal.rows]]
    latitude, longitude = map(float, sites.projection.to_degrees(*positions.mean(axis=1)))
    first_time, radius_km = picks.times[refusal.rows].min().item(), math.sqrt(positions.var(axis=1).sum())
    return Rejection(first_time, latitude, longitude, radius_km, len(refusal.rows), refusal.verdict)


class Detector:
    """Detects quakes among `node_indexes`, which are rows of `stations`. Every node is live at first.

    The liveness that it is given says nothing about the time before `boot_time`, when its process started.
    """

    def __init__(
        self,
        stations: StationTable,
        node_indexes: IndexArray,
        settings: DetectorSettings = DEFAULT_SETTINGS,
        boot_time: float = -math.inf,
    ) -> None:
        self.node_indexes = node_indexes
        self._sites = SiteMap(stations, node_indexes)
        self._picks = PickBuffer(self._sites)
        self._tracker = Tracker(self._sites, self._picks, settings)
        self._search = QuakeSearch(stations, self._sites, self._picks, self._tracker, settings, boot_time)
        self._foci: list[_Focus] = []
        self._refused_time = -math.inf
        self._search_interval_s = 0.0
        self._has_liveness_changed = False
        self._has_late_site_failed = False
        self._refusal: Refusal | None = None
        self._shaken_sites: set[int] = set()
        self._reviewed_time = -math.inf

    def adopt_stations(self, stations: StationTable, node_indexes: IndexArray) -> bool:
        """Return whether a detector for these arguments would have the same nodes, positions and sites.

        If so, switch to `stations`, because the earlier table keeps all of its roster in memory.
        """
        is_same = np.array_equal(node_indexes, self.node_indexes) and all(
            np.array_equal(
                *(getattr(table, field.name)[node_indexes] for table in (stations, self._search.stations))
            )
            for field in fields(StationTable)
        )
        if is_same:
            self._search = replace(self._search, stations=stations)
        return is_same

    def set_settings(self, settings: DetectorSettings) -> None:
        self._search, self._tracker.settings = replace(self._search, settings=settings), settings

    def add_observation(self, observation: Observation) -> None:
        """Add a pick, or update its amplitudes. Order and repetition do not matter."""
        if not observation.has_onset:
            return
        self._picks.add_observation(observation)
        is_strong = (
            observation.duration_s > 0
            and observation.peak_amplitude >= self._search.settings.strong_shaking_m_s2
        )
        if is_strong and (site := self._sites.get_site(observation.node_index)) is not None:
            self._shaken_sites.add(site)

    def set_live(self, node_indexes: IndexArray, is_live: BoolArray) -> None:
        self._has_liveness_changed |= self._sites.set_live(node_indexes, is_live)

    def set_late(self, node_indexes: IndexArray, late_nodes: set[int]) -> None:
        """Record which of `node_indexes` work, but pick too late for their silence to count."""
        self._has_late_site_failed |= self._sites.set_late(node_indexes, late_nodes)

    def set_known_events(self, solutions: Sequence[Solution], cancelled: Sequence[Solution] = ()) -> None:
        """Replace the certified events, whose S waves and coda must not be taken for new quakes.

        `cancelled` are those of `solutions` that no longer warn, and so must absorb no later P wave.
        """
        self._tracker.known_events, self._tracker.cancelled_events = solutions, cancelled

    def evaluate(self, now: float) -> Evaluation:
        """Process the input since the last call, and return every quake of the last 30 s."""
        rejection = None
        new_rows = self._picks.admit_rows(now)
        if self._tracker.has_tracks or self._tracker.known_events:
            self._tracker.update_tracks(now, has_new_rows=bool(new_rows))
        review_time = self._review_shaken_sites(now)
        self._move_focus(new_rows, now)
        next_time = self._refused_time + self._search_interval_s
        if not self._refused_time <= now < next_time - _TIME_TOLERANCE_S:
            next_time = now + _RETRY_INTERVAL_S
            self._refusal = self._search_foci(now)
            self._refused_time = now if self._refusal else -math.inf
            if self._refusal and len(self._refusal.rows) >= QUORUM_SITE_COUNT:
                rejection = _describe_refusal(self._sites, self._picks, self._refusal)
            age_s = now - rejection.time if rejection else _FOCUS_DURATION_S
            self._search_interval_s = min(_SEARCH_INTERVAL_AGE_SHARE * age_s, _RETRY_INTERVAL_S)
        refusal = self._refusal
        detections, update_time = self._tracker.list_detections(now)
        next_time = min(next_time if self._foci else math.inf, update_time, review_time)
        # The storm of a confirmed quake needs no poll, nor does its coda, but a second quake may.
        needs_poll = refusal is not None and all(
            refusal.verdict is not Verdict.BACKGROUND and now - item.solution.onset_time > _STORM_DURATION_S
            for item in detections
        )
        needs_poll = (
            needs_poll or self._tracker.needs_poll or (not detections and self._has_strong_quorum(now))
        )
        return Evaluation(detections, needs_poll, None if next_time == math.inf else next_time, rejection)

    def _has_strong_quorum(self, now: float) -> bool:
        """Return whether a quorum of sites shakes strongly, however few of the supposedly live ones that is.

        After the failure of most cells, the picks of the others are too few for any search to refuse them.
        """
        picks, amplitude_min = self._picks, self._search.settings.strong_shaking_m_s2
        is_strong = (picks.onset_peaks >= amplitude_min) & (picks.times > now - _FOCUS_SPACING_S)
        rows = np.flatnonzero(is_strong & (picks.claims == UNCLAIMED))
        return (
            len(rows) >= QUORUM_NODE_COUNT
            and sample_shaking(picks, rows, now).compute_sustained_amplitude() >= amplitude_min
            and not fits_one_footprint(*self._sites.positions[:2, picks.sites[rows]])
        )

    def _review_shaken_sites(self, now: float) -> float:
        """Search again at the onset of shaking that has become strong, and return when that is next due.

        The P wave of a large quake grows for seconds, by which time the focus has moved on.
        """
        if not self._shaken_sites:
            return math.inf
        if 0 <= now - self._reviewed_time < _RETRY_INTERVAL_S:
            return now + _RETRY_INTERVAL_S
        picks, onset_times = self._picks, np.full(self._sites.site_count, math.inf)
        is_open = (picks.claims == UNCLAIMED) & (picks.times > now - _GROWTH_DURATION_S_MAX)
        np.minimum.at(onset_times, picks.sites[is_open], picks.times[is_open])
        onset_time = compute_median(onset_times[list(self._shaken_sites)]).item()
        self._shaken_sites, self._reviewed_time = set(), now
        if now - onset_time > _RETRY_DURATION_S:
            self._search.search_quake(onset_time, now)
        return math.inf

    def _move_focus(self, new_rows: range, now: float) -> None:
        """Center the searches on the new unclaimed picks. After a failover they can span several quakes."""
        picks = self._picks
        times = picks.times[new_rows.start :][picks.claims[new_rows.start :] == UNCLAIMED]
        if self._has_liveness_changed:
            self._has_liveness_changed = False
            self._search.backoff.clear()
            is_recent = picks.times + picks.delays_s > now - _LIVENESS_LOOKBACK_S
            times = picks.times[is_recent & (picks.claims == UNCLAIMED)]
        if self._has_late_site_failed:
            # The failure of a late feed takes longer to notice than that of a node.
            self._has_late_site_failed = False
            times = picks.times[picks.claims == UNCLAIMED]
        for time in _iterate_group_centers(np.sort(times)):
            self._foci = [focus for focus in self._foci if abs(focus.time - time) > _FOCUS_SPACING_S]
            insort(self._foci, _Focus(time, now + _RETRY_DURATION_S))
        # The second node of a site adds no row, but can complete a quorum after the search has ended.
        if extended_times := picks.pop_extended_times():
            for time in sorted(extended_times.intersection(picks.times[picks.claims == UNCLAIMED].tolist())):
                if all(abs(focus.time - time) > _FOCUS_SPACING_S for focus in self._foci):
                    insort(self._foci, _Focus(time, now + _RETRY_DURATION_S))

    def _search_foci(self, now: float) -> Refusal | None:
        """Search in order of time, keep the foci that deserve a retry, and return the latest refusal."""
        foci, self._foci, latest_refusal = self._foci, [], None
        for focus in foci:
            refusal = self._search.search_quake(focus.time, now)
            if refusal and now < focus.retry_end_time:
                self._foci.append(focus)
            latest_refusal = refusal or latest_refusal
        return latest_refusal
