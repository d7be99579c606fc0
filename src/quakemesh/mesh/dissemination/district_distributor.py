"""The hop of a certificate from an associator to its cells, which takes a home uplink 0.3 s.

A router's queue has no priorities. A refinement, or a cell's third copy, therefore leaves only while the
uplink is idle, so that proposals, shaking reports and urgent versions never wait behind one.
"""

from itertools import compress

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.announcements import build_announcement
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.dissemination.urgency import UrgencyFilter
from quakemesh.protocol.messages import Role
from quakemesh.protocol.topology import REPLICA_COUNT

_WAITING_COUNT_MAX = 512
_SENDER_SILENCE_S_MAX = 3.0


class DistrictDistributor(NodePart):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._urgency = UrgencyFilter(self._member, self._clock)
        # By event ID, emergency flag and cell. A later version takes the turn of the one that it replaces.
        self._waiting_entries: dict[tuple[str, bool, int], TableEntry] = {}
        self._refinement_timer = self._scheduler.create_timer(self._send_refinements)

    def distribute_entry(self, entry: TableEntry, district: int) -> None:
        topology, event_id = self._member.roster.topology, entry.alert.event_id
        cells = topology.district_cells[district]
        members = [node for cell in cells for node in topology.cell_members[cell].tolist()]
        urgent_members = set(compress(members, self._urgency.mark_members(entry, members).tolist()))
        can_wait = entry.can_start_warning(self._clock)
        position = self._routes.get_district_route(district).get_own_position()
        is_shared = not (entry.is_emergency or self._member.is_network_small)
        # Each associator begins with another third of the cells. Two aggregators reach all of a cell.
        for turn, cell in sorted(((cell - position) % REPLICA_COUNT, cell) for cell in cells):
            is_third_copy = is_shared and turn == REPLICA_COUNT - 1
            is_urgent = not (is_third_copy or urgent_members.isdisjoint(topology.cell_members[cell].tolist()))
            if can_wait and not is_urgent and len(self._waiting_entries) < _WAITING_COUNT_MAX:
                self._waiting_entries[event_id, entry.is_emergency, cell] = entry
            else:
                self._waiting_entries.pop((event_id, entry.is_emergency, cell), None)
                self._announce_to_cell(entry, cell, position)
        self._send_refinements()

    def _send_refinements(self) -> None:
        uplink, district = self._channel.uplink, self._member.district
        if district is None:
            return
        cells = self._member.roster.topology.district_cells[district]
        position = self._routes.get_district_route(district).get_own_position()
        while self._waiting_entries and uplink.is_idle:
            key = _, _, cell = next(iter(self._waiting_entries))
            entry = self._waiting_entries.pop(key)
            # A new roster may have renumbered the cells.
            if cell in cells:
                self._announce_to_cell(entry, cell, position)
        if self._waiting_entries:
            self._refinement_timer.start(uplink.queue_s)

    def _announce_to_cell(self, entry: TableEntry, cell: int, position: int) -> None:
        route, announcement = self._routes.get_cell_route(cell), build_announcement(Role.AGGREGATOR, entry)
        route.publish(entry.alert.event_id, announcement, position=position)
        if entry.is_first_delivery:
            # A standby that sends summaries already works, so the sirens need not wait for a timeout.
            senders = route.list_best_senders(_SENDER_SILENCE_S_MAX)[position : position + 1]
            for standby in filter(
                self._health.is_active_sender, set(senders).difference(route.get_replicas())
            ):
                self._channel.send(standby, announcement)
