"""The recent picks of one detector, merged by site, and the false-trigger rate learned for each site."""

import math
from dataclasses import dataclass

import numpy as np

from quakemesh.seismology.site_map import SiteMap, mark_first_occurrences
from quakemesh.seismology.types import PICK_AGE_S_MAX, FloatArray, IndexArray, Observation

NODE_NOISE_RATE_HZ = 2.5 / 3600
RETENTION_S = PICK_AGE_S_MAX + 5.0
UNCLAIMED = 0

_EXPIRY_INTERVAL_S = 10.0
_SITE_COINCIDENCE_S = 0.4
_CLOCK_LEAD_S_MAX = 2.0
_CHANCE_REPEAT_COUNT_MAX = 3
_ROWS_PER_SITE = 5
_ROW_COUNT_MIN = 2048
_SHORT_MEMORY_S = 60.0
_LONG_MEMORY_S = 3600.0
_SHORT_COUNT_ALLOWANCE = 1.5
_TIME, _NOISE_RATE, _DELAY = range(3)
_SITE, _CLAIM = range(2)


@dataclass(slots=True)
class _SitePick:
    """The picks of one site's nodes that coincide, by node. `first` is the earliest of them."""

    row: int
    first: Observation
    observations: dict[int, Observation]


class PickBuffer:
    """A table with one row per site pick. Row numbers are valid until the next `add_observation` or
    `admit_rows`. A row's claim is the number of the track that explains it, or `UNCLAIMED`.
    """

    def __init__(self, sites: SiteMap) -> None:
        self._site_map = sites
        self._capacity = max(_ROW_COUNT_MIN, _ROWS_PER_SITE * sites.site_count)
        self._floats = np.zeros((3, self._capacity))
        self._integers = np.zeros((2, self._capacity), dtype=np.int64)
        self._picks: list[_SitePick] = []
        self._site_picks: dict[int, list[_SitePick]] = {}
        self._admitted_count = 0
        self._expired_time = -math.inf
        self._start_time = math.inf
        self._short_counts = np.zeros(sites.site_count)
        self._long_counts = np.zeros(sites.site_count)
        self._count_times = np.full(sites.site_count, -math.inf)
        self.revision = 0
        self.has_amplitude_updates = False

    @property
    def times(self) -> FloatArray:
        return self._floats[_TIME, : len(self._picks)]

    @property
    def noise_rates_hz(self) -> FloatArray:
        """The false-trigger rate of each row's site, as learned before that pick."""
        return self._floats[_NOISE_RATE, : len(self._picks)]

    @property
    def delays_s(self) -> FloatArray:
        """The time from each arrival until the detector saw the pick."""
        return self._floats[_DELAY, : len(self._picks)]

    @property
    def sites(self) -> IndexArray:
        return self._integers[_SITE, : len(self._picks)]

    @property
    def claims(self) -> IndexArray:
        return self._integers[_CLAIM, : len(self._picks)]

    def get_first_observations(self, rows: IndexArray) -> list[Observation]:
        return [self._picks[row].first for row in rows.tolist()]

    def get_all_observations(self, rows: IndexArray) -> list[Observation]:
        return [item for row in rows.tolist() for item in self._picks[row].observations.values()]

    def drop_repeats(self, rows: IndexArray) -> IndexArray:
        """Return only the first of `rows` at each site if repeats are common, since those are S picks."""
        rows = rows[self.times[rows].argsort(kind="stable")]
        first_rows = rows[mark_first_occurrences(self.sites[rows], self._site_map.site_count)]
        return first_rows if len(rows) - len(first_rows) > _CHANCE_REPEAT_COUNT_MAX else rows

    def add_observation(self, observation: Observation) -> None:
        site = self._site_map.get_site(observation.node_index)
        if site is None or not self._expired_time < observation.arrival_time < math.inf:
            return
        self.has_amplitude_updates |= observation.duration_s > 0
        for pick in self._site_picks.get(site, ()):
            if abs(pick.first.arrival_time - observation.arrival_time) <= _SITE_COINCIDENCE_S:
                self._merge_observation(pick, observation)
                return
        if len(self._picks) == self._capacity:
            self._keep_rows(np.arange(self._capacity // 4, self._capacity))
        pick = _SitePick(len(self._picks), observation, {observation.node_index: observation})
        self._picks.append(pick)
        self._site_picks.setdefault(site, []).append(pick)
        self._floats[_TIME, pick.row] = observation.arrival_time
        self._integers[_SITE, pick.row] = site
        self._integers[_CLAIM, pick.row] = UNCLAIMED
        self.revision += 1

    def admit_rows(self, now: float) -> range:
        """Drop expired rows, complete the rows added since the last call, and return those."""
        self._start_time = min(self._start_time, now)
        # A pick from the future proves that its node's clock is wrong.
        latest_time = now + _CLOCK_LEAD_S_MAX
        has_future_pick = max(self.times[self._admitted_count :].tolist(), default=now) > latest_time
        if has_future_pick or abs(now - RETENTION_S - self._expired_time) > _EXPIRY_INTERVAL_S:
            self._expired_time = now - RETENTION_S
            self._keep_rows(np.flatnonzero((self.times > self._expired_time) & (self.times <= latest_time)))
        rows = range(self._admitted_count, len(self._picks))
        for row in rows:
            self._floats[_DELAY, row] = now - self._picks[row].first.arrival_time
            self._floats[_NOISE_RATE, row] = self._count_trigger(self._integers.item(_SITE, row), now)
        self._admitted_count = len(self._picks)
        return rows

    def claim_rows(self, rows: IndexArray, track_number: int) -> None:
        """Attribute `rows` to a quake, which also removes them from the long-term false-trigger counts."""
        self.claims[rows] = track_number
        np.subtract.at(self._long_counts, self.sites[rows], 1)
        np.maximum(self._long_counts, 0, out=self._long_counts)

    def _merge_observation(self, pick: _SitePick, observation: Observation) -> None:
        previous = pick.observations.get(observation.node_index)
        if previous is not None and _rank_version(observation) <= _rank_version(previous):
            return
        pick.observations[observation.node_index] = observation
        if previous is pick.first or observation.arrival_time < pick.first.arrival_time:
            pick.first = observation
            self._floats[_TIME, pick.row] = observation.arrival_time
        self.revision += 1

    def _count_trigger(self, site: int, now: float) -> float:
        """Count one trigger of `site`, and return its rate in Hz before that trigger."""
        elapsed_s = max(0.0, now - self._count_times.item(site))
        short_count: float = self._short_counts.item(site) * math.exp(-elapsed_s / _SHORT_MEMORY_S)
        long_count: float = self._long_counts.item(site) * math.exp(-elapsed_s / _LONG_MEMORY_S)
        self._short_counts[site], self._long_counts[site] = short_count + 1, long_count + 1
        self._count_times[site] = now
        # The nodes of one building share some of their false triggers.
        prior_count = math.sqrt(self._site_map.node_counts.item(site))
        exposure_s = 1 / NODE_NOISE_RATE_HZ + min(now - self._start_time, _LONG_MEMORY_S)
        return max(
            prior_count * NODE_NOISE_RATE_HZ,
            (prior_count + long_count) / exposure_s,
            (short_count - _SHORT_COUNT_ALLOWANCE) / _SHORT_MEMORY_S,
        )

    def _keep_rows(self, rows: IndexArray) -> None:
        if len(rows) == len(self._picks):
            return
        self._admitted_count = int(np.searchsorted(rows, self._admitted_count))
        self._floats[:, : len(rows)] = self._floats[:, rows]
        self._integers[:, : len(rows)] = self._integers[:, rows]
        self._picks = [self._picks[row] for row in rows.tolist()]
        self._site_picks = {}
        for row, (pick, site) in enumerate(zip(self._picks, self.sites.tolist(), strict=True)):
            pick.row = row
            self._site_picks.setdefault(site, []).append(pick)


def _rank_version(observation: Observation) -> tuple[float, float, float]:
    """Order one node's coinciding observations: the earliest onset wins, then its latest update."""
    return -observation.arrival_time, observation.duration_s, observation.peak_amplitude
