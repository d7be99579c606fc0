"""Sends digests to the cells and gateways that have not acknowledged a live alert.

On a small side of a partition, a member whose dropout ends would need many random probes to find a peer.
"""

import math
from collections import deque

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.absent_members import DIGEST_INTERVAL_S
from quakemesh.protocol.messages import Role
from quakemesh.protocol.topology import REPLICA_COUNT


class AbsentReceivers(NodePart):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._sent_times: dict[Role, float] = {}
        self._absent_cells: set[int] = set()
        self._absent_gateways: list[int] = []
        self._waiting_members: deque[int] = deque()
        self._review_timer = self._scheduler.create_timer(self._review_receivers)
        self._sweep_timer = self._scheduler.create_timer(self._send_waiting_digests)

    def expect_answers(self, role: Role) -> None:
        """Record that a live version was distributed in `role`, which is a committee's or a district's."""
        self._sent_times[role] = self._clock.monotonic
        position = self._routes.get_own_route(role).get_own_position() % REPLICA_COUNT
        self._review_timer.start(DIGEST_INTERVAL_S * (position + 1) / REPLICA_COUNT)

    def _review_receivers(self) -> None:
        district = self._member.district
        if district is None or not any(
            entry.is_trusted and entry.can_start_warning(self._clock) for entry in self._events
        ):
            self._sent_times.clear()
            return
        self._review_timer.start(DIGEST_INTERVAL_S)
        if Role.COMMITTEE in self._sent_times:
            previous, gateways = self._absent_gateways, self._member.roster.gateway_indexes
            self._absent_gateways = [
                peer for peer in gateways if not self._may_have_alert(peer, Role.COMMITTEE)
            ]
            self._send_digests(sorted({*previous, *self._absent_gateways}))
        if Role.ASSOCIATOR in self._sent_times:
            self._review_cells(district)

    def _review_cells(self, district: int) -> None:
        """A cell that was cut off as a whole has no aggregator that knows of the alert."""
        previous_cells, self._absent_cells = self._absent_cells, set()
        unserved_members: list[int] = []
        for cell in self._member.roster.topology.district_cells[district]:
            route = self._routes.get_cell_route(cell)
            if not any(self._may_have_alert(peer, Role.ASSOCIATOR) for peer in route.default_replicas):
                self._absent_cells.add(cell)
                if not any(self._may_have_alert(peer, Role.ASSOCIATOR) for peer in route.get_replicas()):
                    unserved_members += route.ranking[REPLICA_COUNT:]
            # A cell that has just returned may have answered only a poll.
            if cell in self._absent_cells or cell in previous_cells:
                self._send_digests(list(route.default_replicas))
        associators = self._routes.get_district_route(district).get_replicas()
        if self._member.node_index in associators and not self._waiting_members:
            start = associators.index(self._member.node_index)
            self._waiting_members += (peer for peer in unserved_members if peer % len(associators) == start)
            self._send_waiting_digests()

    def _send_waiting_digests(self) -> None:
        uplink = self._channel.uplink
        if self._detector.connectivity.is_isolated or self._detector.health.is_congested:
            self._waiting_members.clear()
        while self._waiting_members and uplink.is_idle:
            self._send_digests([self._waiting_members.popleft()])
        if self._waiting_members:
            self._sweep_timer.start(uplink.queue_s)

    def _send_digests(self, peers: list[int]) -> None:
        digest = self._member.build_heartbeat(self._events.digest, Role.MEMBER)
        for peer in peers:
            self._channel.send(peer, digest)

    def _may_have_alert(self, peer: int, role: Role) -> bool:
        detector = self._detector
        is_in_time = detector.is_awaited(peer) and not detector.is_overdue(peer)
        return is_in_time or detector.has_answered_since(peer, self._sent_times.get(role, -math.inf))
