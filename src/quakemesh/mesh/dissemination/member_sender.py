"""Sends a certificate to members of the cell. Copies for those that seem to have failed take an idle uplink.

Such a member may still receive. But after a disaster they are most of a cell, and their copies would keep
the next version, and every acknowledgement, waiting for half a second.
"""

from collections.abc import Iterable

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.announcements import announce_entry
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.protocol.messages import Role


class MemberSender(NodePart):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        # The entry and `needs_ack`, by event ID, emergency flag and member. A later version keeps the turn.
        self._waiting_copies: dict[tuple[str, bool, int], tuple[TableEntry, bool]] = {}
        self._idle_timer = self._scheduler.create_timer(self._send_waiting_copies)

    def send_entry(self, entry: TableEntry, members: Iterable[int], needs_ack: bool = True) -> None:
        can_wait, answering_members = entry.can_start_warning(self._clock), []
        for member in members:
            key = entry.alert.event_id, entry.is_emergency, member
            if can_wait and (key in self._waiting_copies or self._has_failed(member)):
                _, waiting_needs_ack = self._waiting_copies.get(key, (entry, False))
                self._waiting_copies[key] = entry, needs_ack or waiting_needs_ack
            else:
                answering_members.append(member)
        announce_entry(self._channel, answering_members, Role.MEMBER, entry, needs_ack)
        self._send_waiting_copies()

    def _has_failed(self, member: int) -> bool:
        detector = self._detector
        return detector.is_overdue(member) and detector.get_silence_s(member) >= self._health.timeout_s

    def _send_waiting_copies(self) -> None:
        uplink = self._channel.uplink
        for key in list(self._waiting_copies):
            _, _, member = key
            if uplink.is_idle or not self._has_failed(member):
                entry, needs_ack = self._waiting_copies.pop(key)
                announce_entry(self._channel, [member], Role.MEMBER, entry, needs_ack)
        if self._waiting_copies:
            self._idle_timer.start(uplink.queue_s)
