"""Sends certificates down the routes on which picks travel up.

The committee sends to gateways and districts, a district to other districts and its cells, and a cell to
its members. Each step is a ranked route, so the path adapts to failures and partitions.

The three replicas of a role form three separate paths, because a home uplink needs 7 ms for each copy.
"""

from collections.abc import Iterable

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.absent_receivers import AbsentReceivers
from quakemesh.mesh.dissemination.announcements import announce_entry, build_announcement
from quakemesh.mesh.dissemination.cell_distributor import CellDistributor
from quakemesh.mesh.dissemination.district_distributor import DistrictDistributor
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.protocol.messages import Role
from quakemesh.protocol.topology import REPLICA_COUNT

_CELL_BURST_S = 0.24  # 30 certificates at 1 Mbit/s


class Distributor(NodePart):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._absent_receivers = AbsentReceivers(context)
        self._district_distributor = DistrictDistributor(context)
        self.cell_distributor = CellDistributor(context)

    def distribute_entry(self, entry: TableEntry) -> None:
        """Distribute `entry` once in each role in which that was requested."""
        cell, district = self._member.cell, self._member.district
        if cell is None or district is None:
            return
        roles = entry.requested_roles - entry.distributed_roles
        entry.distributed_roles |= roles
        if Role.COMMITTEE in roles:
            self._distribute_from_committee(entry, district)
        if Role.ASSOCIATOR in roles:
            self._distribute_from_district(entry, district)
        if Role.AGGREGATOR in roles:
            self.cell_distributor.distribute_entry(entry)
        if entry.can_start_warning(self._clock):
            for role in roles & {Role.COMMITTEE, Role.ASSOCIATOR}:
                self._absent_receivers.expect_answers(role)
        is_leaf = roles == {Role.MEMBER} and not self._member.active_roles
        if is_leaf and entry.is_trusted and entry.can_start_warning(self._clock):
            # Each aggregator now sends its cell a burst, behind which its acknowledgements wait.
            self._detector.health.expect_queue(_CELL_BURST_S)

    def _distribute_from_committee(self, entry: TableEntry, own_district: int) -> None:
        roster = self._member.roster
        announce_entry(self._channel, roster.gateway_indexes, Role.MEMBER, entry)
        announce_entry(self._channel, entry.certificate.epoch.members, Role.COMMITTEE, entry)
        # The districts of the evidence are shaken first; district 0 is the root of the tree.
        shaken = [roster.topology.get_district(pick.node_index) for pick in entry.alert.evidence]
        districts = [district for district in shaken if district is not None]
        # A city's members would otherwise spend half of their uplinks on five copies for each associator.
        is_shared = not (entry.is_first_delivery or entry.is_emergency or self._member.is_network_small)
        position = (
            self._routes.get_committee_route().get_own_position() % REPLICA_COUNT if is_shared else None
        )
        self._announce_to_districts([*districts, 0, own_district], entry, position)

    def _distribute_from_district(self, entry: TableEntry, district: int) -> None:
        topology = self._member.roster.topology
        # The tree bounds the hop count; the adjacent districts route around a failed branch.
        children = topology.list_child_districts(district)
        position = self._routes.get_district_route(district).get_own_position()
        self._announce_to_districts([*children, *topology.get_adjacent_districts(district)], entry, position)
        self._announce_to_districts([district], entry)
        self._district_distributor.distribute_entry(entry, district)

    def _announce_to_districts(
        self, districts: Iterable[int], entry: TableEntry, position: int | None = None
    ) -> None:
        announcement = build_announcement(Role.ASSOCIATOR, entry)
        for district in dict.fromkeys(districts):
            self._routes.get_district_route(district).publish(
                entry.alert.event_id, announcement, position=position
            )
