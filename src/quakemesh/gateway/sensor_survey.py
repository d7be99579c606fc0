"""Finds out which areas have working sensors, by probing a quorum of each. No I/O and no clock."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

import numpy as np

from quakemesh.gateway.api import AREA_SIZE_DEGREES, Area
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT, QUORUM_SITE_COUNT

PROBE_INTERVAL_S = 5.0
MISS_COUNT_MAX = 3
"""A sensor that has missed more consecutive probes no longer counts."""

_CANDIDATE_COUNT = 12


def group_sensors(roster: Roster) -> dict[Area, list[int]]:
    """Return the node indexes of the sensors whose picks are evidence."""
    indexes = np.setdiff1d(roster.sensor_indexes, roster.quarantined_indexes)
    positions = np.array([roster.stations.latitude[indexes], roster.stations.longitude[indexes]])
    rows, columns = np.round(positions / AREA_SIZE_DEGREES).astype(int).tolist()
    groups = defaultdict[tuple[int, int], list[int]](list)
    for index, row, column in zip(indexes.tolist(), rows, columns, strict=True):
        groups[row, column].append(index)
    return {Area(*cell): nodes for cell, nodes in groups.items()}


class SensorSurvey:
    """Each area keeps the sensors that answer. While they are no quorum, it also tries others, in turn."""

    def __init__(self) -> None:
        self._site_indexes: list[int] = []
        self._candidates: dict[Area, itertools.cycle[int]] = {}
        self._miss_counts: dict[Area, dict[int, int]] = {}
        self._areas: dict[int, Area] = {}

    def set_roster(self, roster: Roster, seed: int) -> None:
        """Gateways with different values of `seed` probe different sensors."""
        known_nodes, rng = list(itertools.chain(*self._miss_counts.values())), np.random.default_rng(seed)
        sensors, self._site_indexes = group_sensors(roster), roster.stations.site_index.tolist()
        self._areas = {node: area for area, nodes in sensors.items() for node in nodes}
        self._candidates = {
            area: itertools.cycle(rng.permutation(nodes).tolist()) for area, nodes in sensors.items()
        }
        self._miss_counts = {area: {} for area in sensors}
        self.record_replies(known_nodes)

    def record_replies(self, nodes: Collection[int]) -> None:
        for node in filter(self._areas.__contains__, nodes):
            self._miss_counts[self._areas[node]][node] = 0

    def start_round(self) -> list[int]:
        """Return the sensors to probe now. Call this every `PROBE_INTERVAL_S`."""
        targets: list[int] = []
        for area, miss_counts in self._miss_counts.items():
            kept = self._select_quorum(miss_counts)
            answering = [node for node in kept if not miss_counts[node]]
            site_count = len({self._site_indexes[node] for node in answering})
            has_quorum = len(answering) >= QUORUM_NODE_COUNT and site_count >= QUORUM_SITE_COUNT
            candidates = itertools.islice(self._candidates[area], 0 if has_quorum else _CANDIDATE_COUNT)
            targets += dict.fromkeys([*kept, *candidates])
            self._miss_counts[area] = {node: miss_counts[node] + 1 for node in kept}
        return targets

    def get_working_sensors(self) -> dict[Area, list[int]]:
        """Return at most a quorum for each area. Call this at the end of a round."""
        quorums = {area: sorted(self._select_quorum(counts)) for area, counts in self._miss_counts.items()}
        return {area: nodes for area, nodes in quorums.items() if nodes}

    def _select_quorum(self, miss_counts: Mapping[int, int]) -> list[int]:
        """Prefer the first sensor of each site, and then those that answered last."""
        site_counts, ranks = Counter[int](), {}
        working = (node for node, count in miss_counts.items() if count <= MISS_COUNT_MAX)
        for node in sorted(working, key=miss_counts.__getitem__):
            ranks[node] = site_counts[self._site_indexes[node]] > 0
            site_counts[self._site_indexes[node]] += 1
        return sorted(ranks, key=ranks.__getitem__)[:QUORUM_NODE_COUNT]
