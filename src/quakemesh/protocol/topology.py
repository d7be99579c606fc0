"""Cells, districts and the candidate ranking of each role: a pure function of positions and a seed.

Groups come from bisecting a fixed global grid until each part is small enough, so adding a node changes
only its own cell. Rankings use rendezvous hashing, interleaved so that consecutive candidates are at
different sites (aggregators), cells (associators) or districts (committee). Members that accept
unsolicited datagrams come first, one for each site; the others can hold a role through NAT traversal.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from quakemesh.method_cache import cache_method
from quakemesh.seismology.geometry import EARTH_RADIUS_KM
from quakemesh.seismology.quorum import QUORUM_DISTANCE_KM_MAX
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, StationTable

REPLICA_COUNT = 3
"""Active aggregators per cell, and active associators per district."""

CELL_SIZE_MAX = 48
DISTRICT_SIZE_MAX = 1536
COMMITTEE_CANDIDATE_COUNT = 128
WITNESS_COUNT = 30
SMALL_NETWORK_SIZE = 200

_NODES_PER_RESERVED_CANDIDATE = 100
_RESERVED_CANDIDATE_COUNT_MIN = 5

_FRAGMENT_DISTRICT_COUNT_MIN = 6
_FRAGMENT_DISTRICT_COUNT_MAX = 48
_COVERAGE_RATIO = 1.6
_DISTANCE_TOLERANCE = 1e-6  # 6 m, which exceeds the rounding errors of distances on the unit sphere.
_GRID_DEPTH_MAX = 50  # 25 bisections per axis resolve about one meter.

# Each role prefers a different part of the hash range, so a node rarely has two roles, and yet adding or
# removing a node does not reorder the others.
_AGGREGATOR_POINT, _ASSOCIATOR_POINT, _COMMITTEE_POINT = 0.0, 0.5, 1.0

_DISTRICT_TREE_DEGREE = 8

Ranking = tuple[int, ...]


def hash_indexes(indexes: IndexArray, seed: int) -> NDArray[np.uint64]:
    """SplitMix64. The operator assigns indexes, so a member cannot choose its own rank."""
    value = (indexes.astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15) + np.uint64(seed)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


def _count_earlier_occurrences(values: IndexArray) -> IndexArray:
    order = np.argsort(values, kind="stable")
    counts = np.empty_like(order)
    counts[order] = np.arange(len(values)) - np.searchsorted(values[order], values[order])
    return counts


def _bisect_groups(
    grid: IndexArray, members: IndexArray, size_max: int, depth: int = 0
) -> Iterator[tuple[IndexArray, int]]:
    """Yield each group of at most `size_max` of `members`, with the depth at which bisection stopped."""
    # Recursion would keep a copy of a whole city alive at each of the 20 levels above its first split.
    stack = [(members, depth)]
    while stack:
        members, depth = stack.pop()
        if len(members) <= size_max or depth == _GRID_DEPTH_MAX:
            for start in range(0, len(members), size_max):
                yield members[start : start + size_max].copy(), depth
        else:
            is_upper = (grid[depth % 2][members] >> (_GRID_DEPTH_MAX // 2 - 1 - depth // 2)) & 1 == 1
            stack += [(members[is_upper], depth + 1), (members[~is_upper], depth + 1)]


def _select_nearby_cells(
    centers: FloatArray, sizes: IndexArray, cells: range, node_count: float
) -> IndexArray:
    """Return a superset of the cells that are nearest to any of `cells`, and hold `node_count` nodes."""
    distances = np.sqrt(np.maximum(0, 2 - 2 * centers @ centers[cells.start]))
    radius = distances[cells].max() + _DISTANCE_TOLERANCE
    reach = radius
    while sizes[distances <= reach].sum() < node_count and reach < distances.max():
        reach *= 2
    return np.flatnonzero(distances <= reach + radius)


class Topology:
    """Cell and district numbers are local to one roster version and never appear on the wire."""

    def __init__(
        self,
        stations: StationTable,
        sensor_indexes: IndexArray,
        seed: int = 0,
        cell_size_max: int = CELL_SIZE_MAX,
        district_size_max: int = DISTRICT_SIZE_MAX,
        is_reachable: BoolArray | None = None,
    ) -> None:
        self._stations = stations
        self._is_reachable = np.ones(len(stations.latitude), bool) if is_reachable is None else is_reachable
        self._seed = seed
        self._district_size_max = district_size_max
        self.cell_members: list[IndexArray] = []
        self.district_cells: list[range] = []
        self._cell_districts: list[int] = []
        self._node_cells = np.full(len(stations.latitude), -1, dtype=np.int32)
        degrees = np.stack([(stations.longitude + 180) % 360, stations.latitude + 90])
        grid = (degrees / 360 * 2 ** (_GRID_DEPTH_MAX // 2)).astype(np.int64)
        for district, (members, depth) in enumerate(_bisect_groups(grid, sensor_indexes, district_size_max)):
            first_cell = len(self.cell_members)
            for cell_members, _ in _bisect_groups(grid, members, cell_size_max, depth):
                self._node_cells[cell_members] = len(self.cell_members)
                self.cell_members.append(cell_members)
                self._cell_districts.append(district)
            self.district_cells.append(range(first_cell, len(self.cell_members)))
        self.rank_aggregators = cache_method(self._rank_aggregators, 4096)
        self.rank_associators = cache_method(self._rank_associators, 1024)
        # These take a second in a region, and a standby would first need them during a quake.
        self._cell_centers = np.array([self._compute_center(members) for members in self.cell_members])
        self._covered_cells = self._compute_coverage()
        self.committee_ranking = self._rank_committee()
        self._is_large = len(sensor_indexes) > SMALL_NETWORK_SIZE
        count = max(len(sensor_indexes) // _NODES_PER_RESERVED_CANDIDATE, _RESERVED_CANDIDATE_COUNT_MIN)
        self._reserved_candidates = self.witnesses[:count] if self._is_large else ()

    def get_cell(self, node_index: int) -> int | None:
        """Return None for a gateway or a revoked member, or one that a later roster version adds."""
        cell = self._node_cells.item(node_index) if node_index < len(self._node_cells) else -1
        return None if cell < 0 else cell

    def get_district(self, node_index: int) -> int | None:
        cell = self.get_cell(node_index)
        return None if cell is None else self._cell_districts[cell]

    def get_covered_cells(self, district: int) -> list[int]:
        """Return the cells that report to `district`: its own and the surrounding ones."""
        return list(self._covered_cells[district].tolist())

    def get_covered_nodes(self, district: int) -> IndexArray:
        return np.sort(np.concatenate([self.cell_members[cell] for cell in self._covered_cells[district]]))

    def get_covering_districts(self, cell: int) -> list[int]:
        """Return the districts to which the aggregators of `cell` send summaries."""
        return [district for district, cells in enumerate(self._covered_cells) if cell in cells]

    def list_child_districts(self, district: int) -> range:
        """Return the children of `district` in the tree of all districts, whose root is district 0."""
        first_child = district * _DISTRICT_TREE_DEGREE + 1
        return range(len(self.district_cells))[first_child : first_child + _DISTRICT_TREE_DEGREE]

    def get_adjacent_districts(self, district: int) -> list[int]:
        return sorted({self._cell_districts[cell] for cell in self._covered_cells[district]} - {district})

    def find_fragment_districts(self, cell: int) -> list[int]:
        """Return the districts that can share a quorum with `cell`, by the distance to their nearest cell."""
        centers = self._cell_centers
        distances_km = EARTH_RADIUS_KM * np.linalg.norm(centers - centers[cell], axis=1)
        districts: dict[int, None] = {}
        for other in np.argsort(distances_km, kind="stable"):
            is_distant = distances_km[other] > QUORUM_DISTANCE_KM_MAX
            if len(districts) >= (
                _FRAGMENT_DISTRICT_COUNT_MIN if is_distant else _FRAGMENT_DISTRICT_COUNT_MAX
            ):
                break
            districts[self._cell_districts[other]] = None
        return list(districts)

    @property
    def witnesses(self) -> Ranking:
        """The nodes that confirm a committee's epoch, and that are told of its successor at once."""
        return self.committee_ranking[:WITNESS_COUNT]

    def list_reserved_nodes(self, district: int) -> Ranking:
        """Return the nodes that should neither aggregate nor relay in `district`, to keep their uplinks free.

        They are the best committee candidates and its default associators. A small network can spare none.
        """
        associators = self.rank_associators(district)[:REPLICA_COUNT] if self._is_large else ()
        return (*self._reserved_candidates, *associators)

    def _rank_committee(self) -> Ranking:
        members = np.flatnonzero(self._node_cells >= 0)
        cells = self._node_cells[members].astype(np.int64)
        domains = (cells, np.array(self._cell_districts)[cells])
        return self._rank_members(members, _COMMITTEE_POINT, domains, COMMITTEE_CANDIDATE_COUNT)

    def _rank_aggregators(self, cell: int) -> Ranking:
        reserved = self.list_reserved_nodes(self._cell_districts[cell])
        return self._rank_members(self.cell_members[cell], _AGGREGATOR_POINT, [], reserved=reserved)

    def _rank_associators(self, district: int) -> Ranking:
        members = np.concatenate([self.cell_members[cell] for cell in self.district_cells[district]])
        domains = [self._node_cells[members]]
        return self._rank_members(members, _ASSOCIATOR_POINT, domains, reserved=self._reserved_candidates)

    def _rank_members(
        self,
        members: IndexArray,
        role_point: float,
        failure_domains: Sequence[IndexArray],
        count: int | None = None,
        reserved: Ranking = (),
    ) -> Ranking:
        """Order `members` by the distance of their hash from `role_point`, taking one per domain in turn.

        Sites are the smallest domains, and `failure_domains` are the larger ones. The `reserved` nodes
        have another role, and come last.
        """
        is_reserved = np.isin(members, reserved)
        last_members, members = members[is_reserved].tolist(), members[~is_reserved]
        order = np.argsort(np.abs(hash_indexes(members, self._seed) / 2.0**64 - role_point), kind="stable")
        is_deferred = ~self._is_reachable[members]
        order = order[np.argsort(is_deferred[order], kind="stable")]
        site_ranks = _count_earlier_occurrences(self._stations.site_index[members[order]])
        # Several reachable nodes in one building must not hold all replicas of a role.
        is_deferred[order[site_ranks > 0]] = True
        order = order[np.argsort(site_ranks, kind="stable")]
        for domains in failure_domains:
            order = order[np.argsort(_count_earlier_occurrences(domains[order]), kind="stable")]
        order = order[np.argsort(is_deferred[order], kind="stable")]
        return (*members[order[:count]].tolist(), *last_members)

    def _compute_coverage(self) -> list[IndexArray]:
        # Coverage has a minimum size, so that a small district at the edge of a large network is
        # never mistaken for a small network, in which fewer picks confirm a quake.
        sizes = np.array([len(members) for members in self.cell_members])
        centers = self._cell_centers
        coverage = []
        for cells in self.district_cells:
            node_count = max(self._district_size_max, _COVERAGE_RATIO * sizes[cells].sum())
            candidates = _select_nearby_cells(centers, sizes, cells, node_count)
            distances = -(centers[candidates] @ centers[cells].T).max(axis=1)
            distances[(cells.start <= candidates) & (candidates < cells.stop)] = -np.inf
            nearest = candidates[np.argsort(distances, kind="stable")]
            coverage.append(nearest[: np.searchsorted(np.cumsum(sizes[nearest]), node_count) + 1].copy())
        return coverage

    def _compute_center(self, members: IndexArray) -> FloatArray:
        """Return the unit vector from the center of the Earth to the mean position of `members`."""
        latitude = np.radians(self._stations.latitude[members].mean())
        longitude = np.radians(self._stations.longitude[members].mean())
        return np.array(
            [np.cos(latitude) * np.cos(longitude), np.cos(latitude) * np.sin(longitude), np.sin(latitude)]
        )
