"""The sites that one detector sees: positions, neighborhoods and liveness.

The site is the unit of evidence, because the nodes of one building share their noise.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from quakemesh.seismology.geometry import LocalProjection, compute_median
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, StationTable

LARGE_SITE_COUNT = 500
"""With more live sites, a quake soon outgrows any doubtful pattern, so the detector can wait for that."""

SMALL_SITE_COUNT = 50
"""With up to this many sites, the first S picks can arrive before the P picks suffice for a decision."""

NEIGHBOR_COUNT = 56
LATE_DELAY_S_MAX = 8.0
_BLOCK_SIZE_MAX = 12
_DISTANCE_COUNT_MAX = 16_384  # In memory at once.
_REGION_BLOCK_COUNT = 7
_OUTLIER_SHARE = 0.01
# A node is late from the first of these delays, and faulty from the second.
_LATE_DELAY_RANGE_S = (1.2, LATE_DELAY_S_MAX)
_GOLDEN_RATIO = (1 + 5**0.5) / 2


def _clip_outliers(positions: FloatArray) -> FloatArray:
    """Move the furthest sites, whose positions may be wrong, to the bounding box of the others."""
    order = np.hypot(*(positions - compute_median(positions)[:, None])).argsort()
    inner = positions[:, order[: max(int((1 - _OUTLIER_SHARE) * len(order)), 1)]]
    return positions.clip(inner.min(axis=1, keepdims=True), inner.max(axis=1, keepdims=True))


def _split_blocks(positions: FloatArray) -> tuple[IndexArray, IndexArray]:
    """Return the sites in k-d tree order and the size of each leaf. Each pass splits one whole level."""
    order, sizes = np.arange(positions.shape[1]), np.array([positions.shape[1]])
    extent_km = np.ptp(positions[:2]) + 1
    while sizes.max() > _BLOCK_SIZE_MAX:
        coordinates, starts = positions[:2].take(order, axis=1), sizes.cumsum() - sizes
        spans = np.maximum.reduceat(coordinates, starts, 1) - np.minimum.reduceat(coordinates, starts, 1)
        keys = np.where(np.repeat(spans[0] >= spans[1], sizes), *coordinates)
        order = order[(keys + np.repeat(extent_km * np.arange(len(sizes)), sizes)).argsort(kind="stable")]
        lower_sizes = np.where(sizes > _BLOCK_SIZE_MAX, sizes // 2, 0)
        sizes = np.column_stack([lower_sizes, sizes - lower_sizes]).ravel()
        sizes = sizes[sizes > 0]
    return order, sizes


def _find_nearest(points: FloatArray, targets: FloatArray, count: int) -> tuple[IndexArray, FloatArray]:
    """Return the indexes and distances of the `count` nearest `targets` of each point, nearest first."""
    (east, north), (target_east, target_north) = points[:2].astype(np.float32), targets[:2].astype(np.float32)
    nearest, squares_km2 = np.empty((len(east), count), dtype=np.int64), np.empty((len(east), count))
    chunk_size = _DISTANCE_COUNT_MAX // len(target_east) + 1
    for start in range(0, len(east), chunk_size):
        chunk = slice(start, start + chunk_size)
        squares = (east[chunk, None] - target_east) ** 2 + (north[chunk, None] - target_north) ** 2
        rows = np.arange(len(squares))[:, None]
        columns = np.argpartition(squares, count - 1, axis=1)[:, :count]
        nearest[chunk] = columns[rows, squares[rows, columns].argsort(axis=1)]
        squares_km2[chunk] = squares[rows, nearest[chunk]]
    return nearest, np.sqrt(squares_km2)


def mark_first_occurrences(sites: IndexArray, site_count: int) -> BoolArray:
    indexes = np.arange(len(sites))
    first_indexes = np.full(site_count, len(sites))
    np.minimum.at(first_indexes, sites, indexes)
    is_first: BoolArray = first_indexes[sites] == indexes
    return is_first


class SiteMap:
    """Sites are numbered from 0 in k-d tree order, so an evenly spaced sample also covers the area evenly.

    A block is a leaf of that tree, with 6 to 12 sites. Its region is itself and the nearest blocks.
    """

    def __init__(self, stations: StationTable, node_indexes: IndexArray) -> None:
        _, first_rows, node_sites = np.unique(
            stations.site_index[node_indexes], return_index=True, return_inverse=True
        )
        nodes = node_indexes[first_rows]
        self.projection = LocalProjection.from_positions(stations.latitude[nodes], stations.longitude[nodes])
        positions = self.projection.locate_nodes(stations, nodes)
        self.site_count = len(nodes)
        order, sizes = _split_blocks(positions)
        self.positions: FloatArray = np.ascontiguousarray(positions[:, order])
        self._node_sites = np.argsort(order)[node_sites]
        self._node_rows = {node: row for row, node in enumerate(node_indexes.tolist())}
        self._is_node_live = np.ones(len(node_indexes), dtype=np.bool_)
        self.muted_nodes: set[int] = set()
        self._late_nodes: set[int] = set()
        self._is_node_late = np.zeros(len(node_indexes), dtype=np.bool_)
        self._has_late_node: BoolArray = np.zeros(self.site_count, dtype=np.bool_)
        # Until a late site has picked, it has an assumed delay. Each area gets the whole range of those.
        shares = _GOLDEN_RATIO * np.arange(self.site_count) % 1
        self._delays_s: FloatArray = np.interp(shares, (0, 1), _LATE_DELAY_RANGE_S)
        self.has_late_wave = False
        self.node_counts = np.bincount(self._node_sites)
        self.is_live: BoolArray = np.ones(self.site_count, dtype=np.bool_)
        self.live_site_count = self.site_count
        clipped = _clip_outliers(self.positions[:2])
        self.aperture_km = float(np.hypot(*np.ptp(clipped, axis=1)))

        self.blocks: IndexArray = np.repeat(np.arange(len(sizes)), sizes)
        centers = np.array([np.bincount(self.blocks, axis) for axis in clipped]) / sizes
        self.regions, distances_km = _find_nearest(centers, centers, min(_REGION_BLOCK_COUNT, len(sizes)))
        block_radii_km = np.bincount(self.blocks, np.hypot(*(clipped - centers[:, self.blocks]))) / sizes
        self.region_radii_km: FloatArray = np.maximum(distances_km[:, -1], 2 * block_radii_km)

        shape = (self.site_count, min(NEIGHBOR_COUNT, self.site_count))
        self._neighbors = np.zeros(shape, dtype=np.min_scalar_type(self.site_count))
        self._has_neighbors = np.zeros(self.site_count, dtype=np.bool_)

    def get_site(self, node_index: int) -> int | None:
        """Return None for a node that this detector does not cover."""
        row = self._node_rows.get(node_index)
        return None if row is None else self._node_sites.item(row)

    def set_live(self, node_indexes: IndexArray, is_live: BoolArray) -> bool:
        """Record the liveness of the covered nodes among `node_indexes`. Return whether any changed."""
        has_changed = False
        for node, value in zip(node_indexes.tolist(), is_live.tolist(), strict=True):
            row = self._node_rows.get(node)
            if row is not None and self._is_node_live.item(row) != value:
                self._is_node_live[row] = value
                has_changed = True
        if has_changed:
            self._update_live_sites()
        return has_changed

    def set_late(self, node_indexes: IndexArray, late_nodes: set[int]) -> bool:
        """Record which of the covered `node_indexes` are late. Return whether fewer sites now work."""
        timely_nodes = self._late_nodes.intersection(node_indexes.tolist()) - late_nodes
        # A detector outlives its roster during a quake, so its cells can have nodes that it does not cover.
        changed_nodes = timely_nodes | set(
            filter(self._node_rows.__contains__, late_nodes - self._late_nodes)
        )
        if not changed_nodes:
            return False
        site_count = self.count_working_sites()
        self._late_nodes ^= changed_nodes
        self._is_node_late[[self._node_rows[node] for node in changed_nodes]] ^= True
        self._has_late_node = self._mark_unmuted_sites(self._is_node_late)
        return self.count_working_sites() < site_count

    def count_working_sites(self) -> int:
        """Return the number of sites that would pick a quake, in time or late."""
        return int(np.count_nonzero(self.is_live | self._has_late_node))

    def record_delays(self, sites: IndexArray, delays_s: FloatArray) -> None:
        """Remember how long after their arrival the latest picks of `sites` were received."""
        self._delays_s[sites] = delays_s

    @contextmanager
    def select_observers(
        self, picked_sites: IndexArray, elapsed_s: float, earlier_sites: IndexArray
    ) -> Iterator[None]:
        """Decide which sites count as live against a wave that `picked_sites` picked `elapsed_s` ago.

        If most of those are late, `has_late_wave` is set, and the late sites count whose delay has passed.
        `earlier_sites` were sensing when the wave passed, and count even if they have stopped since.
        """
        previous = self.is_live, self.live_site_count
        if self._late_nodes:
            is_live = self._mark_unmuted_sites(self._is_node_live & ~self._is_node_late)
            self.has_late_wave = 2 * int(np.count_nonzero(is_live[picked_sites])) < len(picked_sites)
            if self.has_late_wave:
                is_live |= self._has_late_node & (self._delays_s < elapsed_s)
            is_live[picked_sites] = self.is_live[picked_sites]
            self.is_live, self.live_site_count = is_live, int(np.count_nonzero(is_live))
        if len(earlier_sites):
            self.is_live = self.is_live.copy()
            self.is_live[earlier_sites] |= self._mark_unmuted_sites(~self._is_node_late)[earlier_sites]
            self.live_site_count = int(np.count_nonzero(self.is_live))
        try:
            yield
        finally:
            self.is_live, self.live_site_count = previous
            self.has_late_wave = False

    def set_muted(self, node_index: int, is_muted: bool) -> None:
        """A muted node counts as not live, whatever `set_live` says."""
        if is_muted != (node_index in self.muted_nodes):
            self.muted_nodes ^= {node_index}
            self._has_late_node = self._mark_unmuted_sites(self._is_node_late)
            self._update_live_sites()

    def find_neighbors(self, sites: IndexArray) -> tuple[IndexArray, FloatArray]:
        """Return the nearest sites of each of `sites`, itself included, and their distances in km."""
        # Rows are computed on demand: all of them would take longer than a failover may.
        missing = sites[~self._has_neighbors[sites]]
        if len(missing):
            self._has_neighbors[missing] = True
            self._neighbors[missing], _ = _find_nearest(
                self.positions[:, missing], self.positions, self._neighbors.shape[1]
            )
        neighbors = self._neighbors[sites].astype(np.int64)
        east, north = (
            axis.take(neighbors) - axis[sites, None] for axis in self.positions[:2].astype(np.float32)
        )
        return neighbors, np.sqrt(east**2 + north**2, dtype=np.float64)

    def _update_live_sites(self) -> None:
        self.is_live = self._mark_unmuted_sites(self._is_node_live)
        self.live_site_count = int(np.count_nonzero(self.is_live))

    def _mark_unmuted_sites(self, is_node_marked: BoolArray) -> BoolArray:
        is_counted = is_node_marked.copy()
        is_counted[[self._node_rows[node] for node in self.muted_nodes]] = False
        return np.bincount(self._node_sites[is_counted], minlength=self.site_count) > 0
