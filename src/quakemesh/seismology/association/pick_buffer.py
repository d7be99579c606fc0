"""The recent picks of one detector, merged by site."""

import math
from collections.abc import Iterable
from functools import partial
from itertools import pairwise

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from quakemesh.seismology.association.chatter import ChatterFilter
from quakemesh.seismology.association.site_map import SiteMap, mark_first_occurrences
from quakemesh.seismology.association.trigger_counts import TriggerCounts
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S, UPDATE_DURATIONS_S
from quakemesh.seismology.quorum import QUORUM_DISTANCE_KM_MAX, QUORUM_SITE_COUNT
from quakemesh.seismology.types import PICK_AGE_S_MAX, FloatArray, IndexArray, Observation, PhaseHint

RETENTION_S = PICK_AGE_S_MAX + 5.0
UNCLAIMED = 0
ONSET_DURATION_S = 1.0
DUE_DURATIONS_S = (UPDATE_DURATIONS_S[-1], *DECAY_UPDATE_DURATIONS_S)
"""The updates whose absence shows that a record has ended. The network can reorder or omit earlier ones."""

_QUIET_EXPIRY_INTERVAL_S = 10.0  # Saves CPU time.
_BUSY_EXPIRY_INTERVAL_S = 2.0  # Saves memory.
_SITE_COINCIDENCE_S = 0.85  # A noisy sensor picks a weak onset this much later than a good one.
CLOCK_LEAD_S_MAX = 2.0
_DECAYING_SHARE = 0.7  # Below it, the picker too takes a vertical onset for a new source.
_CHANCE_REPEAT_COUNT_MAX = 3
_REPEAT_COUNT_MAX = 16
_ROWS_PER_SITE = 5
_ROW_COUNT_MIN = 2048
_TIME, _NOISE_RATE, _DELAY, _ONSET_PEAK = range(4)
_SITE, _CLAIM, _PHASE_HINT = range(3)


class _SitePick(Struct, gc=False):
    """The picks of one site's nodes that coincide. `first` is the earliest of them.

    `trigger_amplitude` is the peak of `first` before any update, or 0 if unknown. `repeats` has the node and
    arrival time of the latest picks that an earlier pick of the same node has absorbed.
    """

    row: int
    site: int
    first: Observation
    trigger_amplitude: float
    phase_hint: PhaseHint
    others: tuple[Observation, ...] = ()
    repeats: tuple[tuple[int, float], ...] = ()

    def list_arrival_times(self, node_index: int) -> list[float]:
        keys = (*((item.node_index, item.arrival_time) for item in (self.first, *self.others)), *self.repeats)
        return [time for node, time in keys if node == node_index]


class PickBuffer:
    """A table with one row per site pick. Row numbers are valid until the next `add_observation` or
    `admit_rows`. A row's claim is the number of the track that explains it, or `UNCLAIMED`.
    """

    def __init__(self, sites: SiteMap) -> None:
        self._site_map = sites
        self._capacity = max(_ROW_COUNT_MIN, _ROWS_PER_SITE * sites.site_count)
        self._floats = np.zeros((4, self._capacity))
        self._integers = np.zeros((3, self._capacity), dtype=np.int64)
        self._picks: list[_SitePick] = []
        self._site_picks: list[tuple[_SitePick, ...]] = [()] * sites.site_count
        self._admitted_count = 0
        self._expired_time = -math.inf
        self._counts = TriggerCounts(sites)
        self._rated_count = 0
        self._repeating_node_sites: dict[int, int] = {}
        self._muted_observations: dict[int, Observation] = {}
        self._extended_times: set[float] = set()
        self.chatter = ChatterFilter(sites)
        self.revision = 0
        self.has_amplitude_updates = False

    @property
    def times(self) -> FloatArray:
        return self._floats[_TIME, : self._admitted_count]

    @property
    def noise_rates_hz(self) -> FloatArray:
        """The false-trigger rate of each row's site, as learned before that pick."""
        self._count_triggers()
        return self._floats[_NOISE_RATE, : self._admitted_count]

    @property
    def delays_s(self) -> FloatArray:
        """The time from each arrival until the detector saw the pick."""
        return self._floats[_DELAY, : self._admitted_count]

    @property
    def onset_peaks(self) -> FloatArray:
        """The highest known peak (m/s²) within `ONSET_DURATION_S` of each arrival."""
        return self._floats[_ONSET_PEAK, : self._admitted_count]

    @property
    def sites(self) -> IndexArray:
        return self._integers[_SITE, : self._admitted_count]

    @property
    def claims(self) -> IndexArray:
        return self._integers[_CLAIM, : self._admitted_count]

    @property
    def phase_hints(self) -> IndexArray:
        return self._integers[_PHASE_HINT, : self._admitted_count]

    def get_first_observations(self, rows: IndexArray) -> list[Observation]:
        return [self._picks[row].first for row in rows.tolist()]

    def get_all_observations(self, rows: IndexArray) -> list[Observation]:
        picks = map(self._picks.__getitem__, rows.tolist())
        return [item for pick in picks for item in (pick.first, *pick.others)]

    def get_trigger_amplitudes(self, rows: IndexArray) -> list[float]:
        return [self._picks[row].trigger_amplitude for row in rows.tolist()]

    def join_records(self, row: int, end_time: float) -> list[Observation]:
        """Return the observations of `row`, the first continued by the site's picks until `end_time`.

        A new trigger ends the amplitude updates of the previous one.
        """
        pick = self._picks[row]
        records = [pick.first, *pick.others]
        for later in self._site_picks[pick.site] if self.has_amplitude_updates else ():
            if pick.first.arrival_time < later.first.arrival_time < end_time:
                records[0] = _append_record(records[0], later.first)
        return records

    def split_records(self, row: int, end_time: float) -> list[Observation]:
        """Return the first of `join_records` in parts. Each vertical onset in decaying shaking begins one.

        A record ends where its updates end. Nothing shows that the shaking lasted until a pick after that, so
        such a pick counts only if a confirmed wave has claimed it, and begins a part unless it is horizontal.
        """
        pick = self._picks[row]
        parts = [pick.first]
        for later in self._site_picks[pick.site] if self.has_amplitude_updates else ():
            if not pick.first.arrival_time < later.first.arrival_time < end_time:
                continue
            if later.first.arrival_time < _compute_due_time(parts[-1]):
                is_decaying = 0 < parts[-1].recent_amplitude < _DECAYING_SHARE * parts[-1].peak_amplitude
                begins_part = is_decaying and later.phase_hint is PhaseHint.P
            elif self._is_claimed(later):
                begins_part = later.phase_hint is not PhaseHint.S
            else:
                continue
            if begins_part:
                parts.append(later.first)
            else:
                parts[-1] = _append_record(parts[-1], later.first)
        return parts

    def get_other_observations(self, row: int) -> tuple[Observation, ...]:
        return self._picks[row].others

    def list_earlier_quake_picks(self, row: int) -> list[Observation]:
        """Return the claimed picks that the site of `row` made before that row."""
        pick = self._picks[row]
        return [
            other.first
            for other in self._site_picks[pick.site]
            if other.first.arrival_time < pick.first.arrival_time and self._is_claimed(other)
        ]

    def drop_repeats(self, rows: IndexArray) -> IndexArray:
        """Return only the first of `rows` at each site if repeats are common, since those are S picks."""
        rows = rows[self.times[rows].argsort(kind="stable")]
        first_rows = rows[mark_first_occurrences(self.sites[rows], self._site_map.site_count)]
        return first_rows if len(rows) - len(first_rows) > _CHANCE_REPEAT_COUNT_MAX else rows

    def add_observation(self, observation: Observation) -> None:
        site = self._site_map.get_site(observation.node_index)
        if site is None or not math.isfinite(observation.arrival_time):
            return
        if observation.node_index in self._site_map.muted_nodes:
            # Only `admit_rows` has the time, and so can tell whether the mute has expired.
            self._muted_observations[observation.node_index] = observation
            self._repeating_node_sites[observation.node_index] = site
            return
        if observation.duration_s or observation.frequency_hz:
            # Only a node's picker measures the frequency, and it always follows up with updates.
            self.has_amplitude_updates = True
        for pick in self._site_picks[site]:
            if abs(pick.first.arrival_time - observation.arrival_time) <= _SITE_COINCIDENCE_S:
                self._merge_observation(pick, observation)
                return
        if len(self._picks) == self._capacity:
            self._keep_picks(self._picks[self._capacity // 4 :])
        pick = _SitePick(
            len(self._picks), site, observation, _get_trigger_amplitude(observation), observation.phase_hint
        )
        self._picks.append(pick)
        self._site_picks[site] += (pick,)
        if len(self._site_picks[site]) > 1:
            self._repeating_node_sites[observation.node_index] = site
        self.revision += 1

    def admit_rows(self, now: float) -> range:
        """Drop expired rows, create the rows of the picks added since the last call, and return those."""
        self._counts.start_time = min(self._counts.start_time, now)
        self._remove_expired_mutes(now)
        self._remove_expired_picks(now)
        self._mute_chattering_nodes(now)
        start, stop = self._admitted_count, len(self._picks)
        for pick in self._picks[start:]:
            row, time = pick.row, pick.first.arrival_time
            self._floats[_TIME, row], self._floats[_DELAY, row] = time, now - time
            self._floats[_ONSET_PEAK, row] = _get_onset_peak(pick.first)
            self._integers[:, row] = pick.site, UNCLAIMED, pick.phase_hint
        self._admitted_count = stop
        if start < stop:
            self._site_map.record_delays(self.sites[start:], self.delays_s[start:])
        return range(start, stop)

    def pop_extended_times(self) -> set[float]:
        """Return the times of the rows that were released, or joined by a node, since the last call."""
        times, self._extended_times = self._extended_times, set()
        return times

    def claim_rows(self, rows: IndexArray, track_number: int) -> None:
        """Attribute `rows` to a quake, which also removes them from the long-term false-trigger counts."""
        self.claims[rows] = track_number
        self._count_triggers()
        self._counts.remove_triggers(self.sites[rows])

    def release_rows(self, rows: IndexArray) -> None:
        """Return claimed `rows` to the search for further quakes."""
        self.claims[rows] = UNCLAIMED
        self._extended_times.update(self.times[rows].tolist())

    def _remove_expired_mutes(self, now: float) -> None:
        self.chatter.remove_expired(now)
        observations, self._muted_observations = self._muted_observations, {}
        for node in observations.keys() - self._site_map.muted_nodes:
            self.add_observation(observations[node])

    def _remove_expired_picks(self, now: float) -> None:
        is_busy = len(self._picks) > self._site_map.site_count
        interval_s = _BUSY_EXPIRY_INTERVAL_S if is_busy else _QUIET_EXPIRY_INTERVAL_S

        def is_current(pick: _SitePick) -> bool:
            # A pick from the future proves that its node's clock is wrong.
            return self._expired_time < pick.first.arrival_time <= now + CLOCK_LEAD_S_MAX

        is_due = abs(now - RETENTION_S - self._expired_time) > interval_s
        if is_due or not all(map(is_current, self._picks[self._admitted_count :])):
            self._expired_time = now - RETENTION_S
            self._keep_picks(list(filter(is_current, self._picks)))

    def _mute_chattering_nodes(self, now: float) -> None:
        repeating_node_sites, self._repeating_node_sites = self._repeating_node_sites, {}
        for node, site in repeating_node_sites.items():
            picks = [
                pick
                for pick in self._site_picks[site]
                if not self._is_claimed(pick) and pick.list_arrival_times(node)
            ]
            times = {time for pick in _drop_s_picks(picks) for time in pick.list_arrival_times(node)}
            is_shared = partial(self._is_shared, site)
            if self.chatter.add_pick(node, times, now, not self.has_amplitude_updates, is_shared) and picks:
                self._remove_node(node, picks)

    def _is_shared(self, site: int, time: float) -> bool:
        """Return whether most of the other live sites near `site` have picked the same wave as at `time`."""
        (neighbors,), (distances_km,) = self._site_map.find_neighbors(np.array([site]))
        is_near = (
            (neighbors != site) & (distances_km <= QUORUM_DISTANCE_KM_MAX) & self._site_map.is_live[neighbors]
        )
        intervals_s = _SITE_COINCIDENCE_S + distances_km[is_near] / P_VELOCITY_KM_S
        picked_count = sum(
            any(abs(pick.first.arrival_time - time) <= interval_s for pick in self._site_picks[other])
            for other, interval_s in zip(neighbors[is_near].tolist(), intervals_s.tolist(), strict=True)
        )
        return picked_count >= max(QUORUM_SITE_COUNT - 1, len(intervals_s) / 2)

    def _is_claimed(self, pick: _SitePick) -> bool:
        return pick.row < self._admitted_count and self._integers.item(_CLAIM, pick.row) != UNCLAIMED

    def _remove_node(self, node_index: int, picks: list[_SitePick]) -> None:
        """Replace `picks` by those of the other nodes of their site."""
        rows = {pick.row for pick in picks}
        self._keep_picks([pick for pick in self._picks if pick.row not in rows])
        for pick in picks:
            for item in (pick.first, *pick.others):
                if item.node_index != node_index:
                    self.add_observation(item)

    def _merge_observation(self, pick: _SitePick, observation: Observation) -> None:
        first = pick.first
        if observation.node_index == first.node_index and observation.arrival_time == first.arrival_time:
            pick.trigger_amplitude = max(pick.trigger_amplitude, _get_trigger_amplitude(observation))
            # A signed pick has no hint, and can arrive before the report that has one.
            pick.phase_hint = self._integers[_PHASE_HINT, pick.row] = (
                observation.phase_hint or pick.phase_hint
            )
        for previous in (first, *pick.others):
            if previous.node_index != observation.node_index:
                continue
            if previous.arrival_time != observation.arrival_time:
                repeat = (previous.node_index, max(previous.arrival_time, observation.arrival_time))
                pick.repeats = tuple(dict.fromkeys((*pick.repeats, repeat)))[-_REPEAT_COUNT_MAX:]
                self._repeating_node_sites[previous.node_index] = pick.site
            if _rank_version(observation) <= _rank_version(previous):
                return
        self.revision += 1
        if observation.arrival_time < first.arrival_time:
            pick.trigger_amplitude = _get_trigger_amplitude(observation)
            self._floats[_TIME, pick.row] = observation.arrival_time
        if observation.node_index == first.node_index:
            pick.first = observation
        else:
            pick.first, second = sorted((first, observation), key=lambda item: item.arrival_time)
            others = [item for item in pick.others if item.node_index != observation.node_index]
            if len(others) == len(pick.others):
                self._extended_times.add(pick.first.arrival_time)
            pick.others = (*others, second)
        peak = self._floats.item(_ONSET_PEAK, pick.row)
        self._floats[_ONSET_PEAK, pick.row] = max(peak, _get_onset_peak(pick.first))

    def _count_triggers(self) -> None:
        """Compute the missing noise rates. That is deferred, because a batch costs as much as one row."""
        if self._rated_count < self._admitted_count:
            rows = slice(self._rated_count, self._admitted_count)
            received_times = self.times[rows] + self.delays_s[rows]
            self._floats[_NOISE_RATE, rows] = self._counts.add_triggers(self.sites[rows], received_times)
            self._rated_count = self._admitted_count

    def _keep_picks(self, picks: list[_SitePick]) -> None:
        if len(picks) == len(self._picks):
            return
        self._count_triggers()
        rows = np.array([pick.row for pick in picks if pick.row < self._admitted_count], dtype=np.int64)
        self._floats[:, : len(rows)] = self._floats.take(rows, axis=1)
        self._integers[:, : len(rows)] = self._integers.take(rows, axis=1)
        for pick in self._picks:
            self._site_picks[pick.site] = ()
        self._picks = picks
        self._admitted_count = self._rated_count = len(rows)
        for row, pick in enumerate(picks):
            pick.row = row
            self._site_picks[pick.site] += (pick,)


def _drop_s_picks(picks: Iterable[_SitePick]) -> list[_SitePick]:
    """Leave out each horizontal onset that follows a vertical one, so that one quake counts once."""
    ordered = sorted(picks, key=lambda pick: pick.first.arrival_time)
    return ordered[:1] + [
        pick
        for previous, pick in pairwise(ordered)
        if (previous.phase_hint, pick.phase_hint) != (PhaseHint.P, PhaseHint.S)
    ]


def _get_trigger_amplitude(observation: Observation) -> float:
    return observation.first_amplitude if observation.duration_s else observation.peak_amplitude


def _get_onset_peak(observation: Observation) -> float:
    is_short = observation.duration_s <= ONSET_DURATION_S
    return observation.peak_amplitude if is_short else observation.first_amplitude


def _compute_due_time(record: Observation) -> float:
    """Return the time by which a node that still measured the shaking of `record` has updated it."""
    due_durations_s = (duration_s for duration_s in DUE_DURATIONS_S if duration_s > record.duration_s)
    return record.arrival_time + next(due_durations_s, record.duration_s)


def _append_record(record: Observation, later: Observation) -> Observation:
    peak_amplitude = max(record.peak_amplitude, later.peak_amplitude)
    duration_s = later.arrival_time + later.duration_s - record.arrival_time
    if duration_s < record.duration_s:
        return replace(record, peak_amplitude=peak_amplitude)
    recent_amplitude = later.recent_amplitude or later.peak_amplitude
    return replace(
        record, peak_amplitude=peak_amplitude, duration_s=duration_s, recent_amplitude=recent_amplitude
    )


def _rank_version(observation: Observation) -> tuple[float, float, float]:
    """Order one node's coinciding observations: the earliest onset wins, then its latest update."""
    return -observation.arrival_time, observation.duration_s, observation.peak_amplitude
