"""Passes the trust in an emergency event down the tiers, so that few receivers probe the committee.

A member believes two replicas of the tier above it, as the tiers do for picks on their way up. An associator
believes those of any one district, which could as well propose a quake to the regular committee.
"""

from collections import defaultdict
from typing import Any

from cachetools import TTLCache

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.roles.route import Route
from quakemesh.protocol.alerts import has_regular_majority
from quakemesh.protocol.messages import Role, TrustNotice
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.seismology.types import PICK_AGE_S_MAX

_SENDER_COUNT_MAX = 64
_EVENT_COUNT_MAX = 4


class TrustNotices(NodePart):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        # Keyed by sender first, so that one sender displaces no notices of the others.
        self._received: TTLCache[int, TTLCache[str, None]] = self._create_table(_SENDER_COUNT_MAX)
        self._sent: TTLCache[tuple[str, Role], None] = self._create_table(2 * _EVENT_COUNT_MAX)

    def add_notice(self, sender: int, event_id: str) -> None:
        if (route := self._find_route(sender)) is not None and not route.is_distant_candidate(sender):
            event_ids = self._received.get(sender) or self._create_table(_EVENT_COUNT_MAX)
            event_ids[event_id], self._received[sender] = None, event_ids

    def count_senders(self, event_id: str) -> int:
        """Return the most replicas of one role that trust `event_id`."""
        route_senders = defaultdict(list)
        for sender, event_ids in self._received.items():
            if event_id in event_ids and (route := self._find_route(sender)):
                route_senders[route].append(sender)
        is_suspected = self._detector.is_suspected
        counts = (
            len(route.select_replicas(senders, is_suspected)) for route, senders in route_senders.items()
        )
        return max(counts, default=0)

    def send_notices(self, entry: TableEntry) -> None:
        """Call this before sending `entry`. All notices leave a home uplink in the time of three copies."""
        member, event_id = self._member, entry.alert.event_id
        if has_regular_majority(entry.certificate, member.chain.current):
            return
        for role in (Role.ASSOCIATOR, Role.AGGREGATOR) if entry.can_start_warning(self._clock) else ():
            if role in member.active_roles and (event_id, role) not in self._sent:
                self._sent[event_id, role] = None
                for peer in dict.fromkeys(self._list_recipients(role)):
                    if peer != member.node_index:
                        self._channel.send(peer, TrustNotice(event_id))

    def _list_recipients(self, role: Role) -> list[int]:
        topology, (cell, district) = self._member.roster.topology, self._member.get_groups()
        if role is Role.AGGREGATOR:
            return list(topology.rank_aggregators(cell)[REPLICA_COUNT:])
        districts = (0, *topology.list_child_districts(district), *topology.get_adjacent_districts(district))
        routes = (
            *map(self._routes.get_district_route, (district, *districts)),
            *map(self._routes.get_cell_route, topology.district_cells[district]),
        )
        return [replica for route in routes for replica in route.get_replicas()]

    def _find_route(self, sender: int) -> Route | None:
        """Return the role in which `sender` may speak to this member, which serves all below its own."""
        member, topology = self._member, self._member.roster.topology
        district, roles = topology.get_district(sender), member.active_roles
        if district is None or member.cell is None or member.node_index in member.chain.current.members:
            return None
        if Role.ASSOCIATOR in roles or (Role.AGGREGATOR in roles and district == member.district):
            return self._routes.get_district_route(district)
        is_own_cell = not roles and topology.get_cell(sender) == member.cell
        return self._routes.get_cell_route(member.cell) if is_own_cell else None

    def _create_table(self, size: int) -> TTLCache[Any, Any]:
        return TTLCache(size, PICK_AGE_S_MAX, lambda: self._clock.monotonic)
