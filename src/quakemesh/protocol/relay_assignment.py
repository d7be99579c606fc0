"""The relays through which each node can be reached: a pure function of the roster.

A node keeps a path open to its relays, and a sender computes the same list, so a first datagram needs no
lookup. The nodes of a cell share their relays, so addressing a whole cell needs few more link keys.
"""

from typing import cast

import numpy as np

from quakemesh.method_cache import cache_method
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.topology import REPLICA_COUNT, hash_indexes
from quakemesh.seismology.types import IndexArray

RELAY_COUNT = 3

_SPARE_COUNT = 6
_CELLS_PER_RELAY = 4
"""The mean number of other cells for which a node is eligible, however few nodes are reachable."""
_GATEWAY_COUNT = 2
_GATEWAY_CLIENT_COUNT_MAX = 1024
"""Up to this size two gateways are each cell's first relays. Either spares the homes' uplinks on its side
of a partition.

In a larger network a gateway is a relay only for cells that would otherwise have one or none.
"""


class RelayAssignment:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.is_needed = roster.has_unreachable_nodes
        self._select_cell_relays = cache_method(self._compute_cell_relays, 1024)
        self._select_spare_relays = cache_method(self._compute_spare_relays, 1)
        self._select_ipv6_relays = cache_method(self._compute_ipv6_relays, 1024)

    def needs_relays(self, node_index: int) -> bool:
        """A reachable node has relays too, because its address can change. That of a gateway is fixed."""
        return self.is_needed and self._roster.topology.get_cell(node_index) is not None

    def select_relays(self, node_index: int) -> tuple[int, ...]:
        """The result may include `node_index`. It is empty unless `needs_relays`."""
        cell = self._roster.topology.get_cell(node_index) if self.is_needed else None
        if cell is None:
            return ()
        is_ipv6_only = self._roster.is_ipv6_only(node_index)
        return self._select_ipv6_relays(cell) if is_ipv6_only else self._select_cell_relays(cell)

    def select_spare_relays(self, node_index: int) -> tuple[int, ...]:
        """Return further homes of the district, through which a cell talks after its relays have failed."""
        if not self.needs_relays(node_index) or self._roster.is_ipv6_only(node_index):
            return ()
        return self._select_spare_relays(self._roster.topology.get_cell(node_index))

    def select_fallback_relays(self, node_index: int) -> tuple[int, ...]:
        """Return at most two gateways, which find a node after all its relays have failed or moved."""
        gateways = self._roster.gateway_indexes if self.needs_relays(node_index) else []
        offsets = range(min(len(gateways), _GATEWAY_COUNT))
        return tuple(gateways[(node_index + offset) % len(gateways)] for offset in offsets)

    def _compute_cell_relays(self, cell: int) -> tuple[int, ...]:
        """One relay in the cell survives a partition with it. The others survive its local power cut."""
        roster, topology = self._roster, self._roster.topology
        members = topology.cell_members[cell]
        # Unlike the number of a cell, its first member rarely changes with the roster version.
        seed = int(members[0])
        cells = self._list_district_cells(seed)
        eligible = self._shuffle_unreserved(np.concatenate(cells), seed, _CELLS_PER_RELAY / len(cells))
        outside = [node for node in eligible if topology.get_cell(node) != cell]
        # Relays are needed most when the aggregators have failed.
        aggregators = topology.rank_aggregators(cell)[:REPLICA_COUNT]
        inside = sorted(self._shuffle_unreserved(members, seed), key=aggregators.__contains__)
        gateways = self._shuffle_reachable(np.array(roster.gateway_indexes, dtype=np.int64), seed)
        is_small = len(roster.sensor_indexes) <= _GATEWAY_CLIENT_COUNT_MAX
        count = RELAY_COUNT - (is_small and bool(gateways))
        # If the cell has no other reachable home, a reserved one is its last relay, which is seldom used.
        reserved = [] if inside else self._shuffle_reachable(members, seed)[:1]
        homes = (inside[:1] + outside + inside[1:])[: count - len(reserved)] + reserved
        if is_small:
            return tuple(gateways[:_GATEWAY_COUNT] + homes)
        return tuple(homes if len(homes) > 1 else homes + gateways[:1])

    def _compute_spare_relays(self, cell: int) -> tuple[int, ...]:
        seed, relays = int(self._roster.topology.cell_members[cell][0]), self._select_cell_relays(cell)
        homes = self._shuffle_unreserved(np.concatenate(self._list_district_cells(seed)), seed)
        return tuple(home for home in homes if home not in relays)[:_SPARE_COUNT]

    def _compute_ipv6_relays(self, cell: int) -> tuple[int, ...]:
        """The homes without IPv4 need relays that are reachable by both protocols."""
        roster, topology = self._roster, self._roster.topology
        seed = int(topology.cell_members[cell][0])
        candidates = np.concatenate(self._list_district_cells(seed)), roster.gateway_indexes
        homes, gateways = (
            list(filter(roster.has_ipv6, self._shuffle_reachable(np.array(members, dtype=np.int64), seed)))
            for members in candidates
        )
        first = gateways[:1] if len(roster.sensor_indexes) <= _GATEWAY_CLIENT_COUNT_MAX else []
        return tuple(dict.fromkeys(first + homes + gateways))[:RELAY_COUNT]

    def _list_district_cells(self, node_index: int) -> list[IndexArray]:
        topology = self._roster.topology
        cells = topology.district_cells[cast(int, topology.get_district(node_index))]
        return topology.cell_members[cells.start : cells.stop]

    def _shuffle_unreserved(self, members: IndexArray, seed: int, share: float = 1.0) -> list[int]:
        """`seed` is a node of the same district. Its reserved nodes relay only if it has too few others."""
        topology = self._roster.topology
        reserved = topology.list_reserved_nodes(cast(int, topology.get_district(seed)))
        district_nodes = np.concatenate(self._list_district_cells(seed))
        if np.count_nonzero(self._roster.is_reachable[np.setdiff1d(district_nodes, reserved)]) >= RELAY_COUNT:
            members = members[~np.isin(members, reserved)]
        return self._shuffle_reachable(members, seed, share)

    def _shuffle_reachable(self, members: IndexArray, seed: int, share: float = 1.0) -> list[int]:
        """Return about `share` of the reachable `members`, ordered by rendezvous hashing."""
        members = members[self._roster.is_reachable[members]]
        points = hash_indexes(members, seed) / 2.0**64
        return list(members[np.argsort(points)[: np.count_nonzero(points <= share)]].tolist())
