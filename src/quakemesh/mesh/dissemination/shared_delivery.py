"""Divides the acknowledged delivery of an urgent version among the aggregators of a cell.

Each sends it reliably to one third of the members, and once to the next third. It reports the
acknowledgements to the other aggregators, which then serve every member that nobody has reported.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass, field

from cachetools import FIFOCache

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.absent_members import AbsentMembers
from quakemesh.mesh.dissemination.member_sender import MemberSender
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.dissemination.urgency import EVENT_COUNT_MAX
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.messages import DeliveryReport, Role
from quakemesh.protocol.topology import REPLICA_COUNT

# An acknowledgement and its report take a round trip and a half.
_TAKEOVER_TIMEOUT_SHARE = 0.5
_REPORT_TIMEOUT_SHARE = 0.125
_TIME_TOLERANCE_S = 0.01


@dataclass(slots=True)
class _Delivery:
    """The dictionaries hold versions by member."""

    entry: TableEntry
    departure_time: float = math.inf
    """When the first copies for the `delegated` members have left this aggregator's uplink."""
    delegated: dict[int, int] = field(default_factory=dict)
    awaited: dict[int, int] = field(default_factory=dict)
    unreported: dict[int, int] = field(default_factory=dict)


class SharedDelivery(NodePart):
    def __init__(self, context: NodeContext, sender: MemberSender, absent_members: AbsentMembers) -> None:
        super().__init__(context)
        self._sender = sender
        self._absent_members = absent_members
        self._deliveries: FIFOCache[str, _Delivery] = FIFOCache(EVENT_COUNT_MAX)
        # A report can arrive before the version does.
        self._reported_versions: FIFOCache[str, dict[int, int]] = FIFOCache(EVENT_COUNT_MAX)
        self._report_timer = self._scheduler.create_timer(self._send_reports)
        self._takeover_timer = self._scheduler.create_timer(self._serve_unreported_members)

    def send_entry(self, entry: TableEntry, members: Collection[int]) -> None:
        """No report suppresses the first two copies, so one aggregator cannot silence a member."""
        event_id, version = entry.alert.event_id, entry.alert.version
        position = self._routes.get_own_route(Role.AGGREGATOR).get_own_position()
        own, following, last = (
            [peer for peer in self._member.cell_members[start::REPLICA_COUNT] if peer in members]
            for start in ((position + offset) % REPLICA_COUNT for offset in range(REPLICA_COUNT))
        )
        delivery = self._deliveries.setdefault(event_id, _Delivery(entry))
        delivery.entry = entry
        delivery.awaited |= dict.fromkeys(own, version)
        delivery.delegated |= dict.fromkeys(following + last, version)
        for table in (delivery.awaited, delivery.delegated):
            table.pop(self._member.node_index, None)
        # Another aggregator's own path from the associators may be slower.
        self._sender.send_entry(entry, set(self._list_siblings()) - set(own), False)
        self._send_reliably(entry, own)
        self._sender.send_entry(entry, set(following) - set(self._list_siblings()), False)
        delivery.departure_time = min(delivery.departure_time, self._channel.get_departure_time())
        self._takeover_timer.start(self._get_takeover_delay_s(delivery))

    def handle_acknowledgement(self, peer: int, alert: Alert) -> None:
        delivery = self._deliveries.get(alert.event_id)
        if delivery is None or delivery.awaited.get(peer, math.inf) > alert.version:
            return
        delivery.unreported[peer] = delivery.awaited.pop(peer)
        if delivery.awaited:
            self._report_timer.start(_REPORT_TIMEOUT_SHARE * self._health.timeout_s)
        else:
            self._send_reports()

    def handle_report(self, sender: int, report: DeliveryReport) -> None:
        if sender in self._list_siblings():
            known = self._reported_versions.get(report.event_id, {})
            reported = {*report.members, sender}
            self._reported_versions[report.event_id] = {
                peer: max(known.get(peer, 0), report.version if peer in reported else 0)
                for peer in self._member.cell_members
            }

    def _list_siblings(self) -> list[int]:
        return [peer for peer in self._routes.list_own_aggregators() if peer != self._member.node_index]

    def _send_reliably(self, entry: TableEntry, members: list[int]) -> None:
        self._absent_members.expect_answers(members)
        self._sender.send_entry(entry, members)

    def _send_reports(self) -> None:
        self._report_timer.cancel()
        for event_id, delivery in self._deliveries.items():
            for version in sorted(set(delivery.unreported.values())):
                members = tuple(peer for peer, value in delivery.unreported.items() if value == version)
                for sibling in self._list_siblings():
                    self._channel.send(sibling, DeliveryReport(event_id, version, members))
            delivery.unreported.clear()

    def _get_takeover_delay_s(self, delivery: _Delivery) -> float:
        end_time = delivery.departure_time + _TAKEOVER_TIMEOUT_SHARE * self._health.timeout_s
        return end_time - self._clock.monotonic

    def _serve_unreported_members(self) -> None:
        for event_id, delivery in self._deliveries.items():
            if (delay_s := self._get_takeover_delay_s(delivery)) > _TIME_TOLERANCE_S:
                self._takeover_timer.start(delay_s)
                continue
            reported = self._reported_versions.get(event_id, {})
            members = [
                peer for peer, version in delivery.delegated.items() if reported.get(peer, 0) < version
            ]
            delivery.delegated, delivery.departure_time = {}, math.inf
            if members:
                self._send_reliably(delivery.entry, members)
