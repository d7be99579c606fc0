"""The last hop of a certificate, from an aggregator to its cell. Most announcements take this hop.

An update that is not urgent for a member is a *refinement*, which each aggregator sends to one third of the
members. The thirds rotate, so a failed aggregator costs a member one refinement in three.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import compress

import numpy as np
from cachetools import FIFOCache

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.absent_members import AbsentMembers
from quakemesh.mesh.dissemination.member_sender import MemberSender
from quakemesh.mesh.dissemination.shared_delivery import SharedDelivery
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.dissemination.urgency import EVENT_COUNT_MAX, UrgencyFilter
from quakemesh.protocol.alerts import EpochChange
from quakemesh.protocol.messages import EPOCH_CHANGE_COUNT_MAX, EpochUpdate, Heartbeat, Role
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.protocol.versions import get_revision
from quakemesh.seismology.alarm_coverage import AlarmCoverage
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

# In a large network, a refinement waits for this multiple of the time since the event's first version.
_HOLD_AGE_RATIO = 3.0
_HOLD_S_MIN, _HOLD_S_MAX = 3.0, 12.0
_HELD_DIGEST_COUNT_MAX = 32


@dataclass(slots=True)
class _Event:
    entry: TableEntry
    first_time: float
    has_alarmed_network: bool = False
    outdated_members: set[int] = field(default_factory=set)
    """Those for which `entry` is a refinement that has not been sent."""


class CellDistributor(NodePart):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._distributed_events: FIFOCache[str, _Event] = FIFOCache(EVENT_COUNT_MAX)
        self._urgency = UrgencyFilter(self._member, self._clock)
        self._thresholds: dict[int, float] = {}
        self._sender = MemberSender(context)
        self.absent_members = AbsentMembers(context, self._sender, self._list_live_entries)
        self.shared_delivery = SharedDelivery(context, self._sender, self.absent_members)
        self._distributed_digest = 0
        # A member with one of these digests lacks only refinements that are still to be sent.
        self._held_digests: deque[int] = deque(maxlen=_HELD_DIGEST_COUNT_MAX)
        self._refinement_timer = self._scheduler.create_timer(self._send_refinements)

    def distribute_entry(self, entry: TableEntry) -> None:
        alert, now = entry.alert, self._clock.monotonic
        event = self._distributed_events.setdefault(alert.event_id, _Event(entry, now))
        is_update = event.entry is not entry and _is_update(event.entry, entry)
        urgent_members = self._select_urgent_members(entry)
        event.entry = entry
        other_members = set(self._member.cell_members).difference(urgent_members)
        if urgent_members:
            self._send_urgent_entry(entry, urgent_members)
        if is_update and not urgent_members:
            self._held_digests.append(self._distributed_digest)
        else:
            self._held_digests.clear()
        self._distributed_digest = self._events.digest
        event.outdated_members = other_members if is_update else set()
        is_last_widening = self._has_just_alarmed_network(event)
        if not is_update:
            self._sender.send_entry(entry, sorted(other_members), needs_ack=False)
        elif is_last_widening:
            # Members that were alarmed earlier send urgent levels until they have such a version.
            self._send_refinements(can_wait=False)
        elif self._member.is_network_small:
            self._send_refinements()
        elif other_members:
            hold_s = _HOLD_AGE_RATIO * (now - event.first_time)
            self._refinement_timer.start(min(max(hold_s, _HOLD_S_MIN), _HOLD_S_MAX))

    def distribute_epoch_changes(self, changes: Sequence[EpochChange]) -> None:
        """A member cannot verify a certificate of an unknown epoch, and its request may be late or lost."""
        update = EpochUpdate(tuple(changes[-EPOCH_CHANGE_COUNT_MAX:]))
        for peer in {*self._routes.list_cell_share(rotation=0), *self._routes.list_cell_share(rotation=1)}:
            if peer != self._member.node_index:
                self._channel.send(peer, update)

    def handle_heartbeat(self, sender: int, heartbeat: Heartbeat) -> bool:
        """Return whether `sender` lacks only refinements, and so needs no repair."""
        if heartbeat.role is not Role.AGGREGATOR:
            return False
        if self._thresholds.get(sender) != heartbeat.alarm_intensity:
            known = self._thresholds | {sender: heartbeat.alarm_intensity}
            self._thresholds = {peer: known[peer] for peer in known.keys() & self._member.cell_members}
        is_same_epoch = heartbeat.epoch_number == self._member.chain.current.number
        is_table_distributed = self._events.digest == self._distributed_digest
        return is_same_epoch and is_table_distributed and heartbeat.event_digest in self._held_digests

    def _list_live_entries(self) -> list[TableEntry]:
        return [
            event.entry
            for event in self._distributed_events.values()
            if event.entry.can_start_warning(self._clock)
        ]

    def _has_just_alarmed_network(self, event: _Event) -> bool:
        if event.has_alarmed_network:
            return False
        coverage = AlarmCoverage(self._member.roster.stations)
        event.has_alarmed_network = coverage.is_network_alarmed(event.entry.alert.get_alarm_area())
        return event.has_alarmed_network

    def _select_urgent_members(self, entry: TableEntry) -> list[int]:
        members = self._member.cell_members
        # A member that has been offline all along must not make every version urgent.
        known = dict.fromkeys(self._detector.suspects.intersection(members), DEFAULT_ALARM_INTENSITY)
        known |= self._thresholds | {self._member.node_index: self._member.alarm_intensity}
        thresholds = np.array([known.get(peer, np.nan) for peer in members])
        return list(compress(members, self._urgency.mark_members(entry, members, thresholds).tolist()))

    def _send_urgent_entry(self, entry: TableEntry, members: list[int]) -> None:
        if not (entry.is_emergency or self._member.is_network_small):
            self.shared_delivery.send_entry(entry, set(members))
            return
        # Each aggregator begins with another third of the members.
        position = self._routes.get_own_route(Role.AGGREGATOR).get_own_position()
        start = position * len(members) // REPLICA_COUNT
        self.absent_members.expect_answers(members)
        self._sender.send_entry(entry, members[start:] + members[:start])

    def _send_refinements(self, can_wait: bool = True) -> None:
        is_network_small, is_congested = self._member.is_network_small, self._detector.health.is_congested
        uplink = self._channel.uplink
        if can_wait and (is_congested or not uplink.is_idle) and self._list_live_entries():
            self._refinement_timer.start(_HOLD_S_MIN if is_congested else uplink.queue_s)
            return
        self._held_digests.clear()
        for event in self._distributed_events.values():
            if event.outdated_members:
                share = self._routes.list_cell_share(rotation=get_revision(event.entry.alert.version))
                members = [peer for peer in share if peer in event.outdated_members]
                event.outdated_members = set()
                if (
                    needs_ack := is_network_small
                    and not is_congested
                    and event.entry.can_start_warning(self._clock)
                ):
                    self.absent_members.expect_answers(members)
                self._sender.send_entry(event.entry, members, needs_ack)


def _is_update(previous: TableEntry, entry: TableEntry) -> bool:
    """Return whether `entry` changes only the estimate. A merge or a cancellation goes to every member."""
    is_active = previous.alert.status == entry.alert.status == "active"
    has_same_links = previous.alert.linked_event_ids == entry.alert.linked_event_ids
    return is_active and has_same_links and previous.is_emergency == entry.is_emergency
