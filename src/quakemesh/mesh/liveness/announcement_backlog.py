"""Holds certificates in the process while the uplink is full.

In a router's queue, they would delay every acknowledgement until the peers retransmit, and then overflow it.
Here, a later version takes the turn of the one that it replaces.
"""

from collections.abc import Callable, Hashable

from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.timers import Scheduler
from quakemesh.mesh.transport.uplink import Uplink
from quakemesh.protocol.messages import Announcement, Role

# One version for the cells of a district, or for the members of a cell.
QUEUE_S_MAX = 0.25

_RELEASE_INTERVAL_S = 0.03
_HELD_COUNT_MAX = 1024

# By peer, role, event ID and emergency flag.
_Queue = dict[tuple[int, Role, str, bool], tuple[Hashable | None, Announcement]]


class AnnouncementBacklog:
    """The `key` of an announcement is that of its reliable transmission, or None if it is sent once."""

    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        uplink: Uplink,
        release: Callable[[int, Hashable | None, Announcement], None],
    ) -> None:
        self._uplink = uplink
        self._release = release
        self._member = member
        # The copies for roles and gateways, on which many others wait, overtake those for single members.
        self._queues: tuple[_Queue, _Queue] = ({}, {})
        self._release_timer = scheduler.create_timer(self._release_announcements)

    def try_hold(self, peer: int, key: Hashable | None, announcement: Announcement) -> bool:
        """Return False if the caller must send `announcement` now."""
        if not any(self._queues) and self._uplink.queue_s <= QUEUE_S_MAX:
            return False
        is_for_member = announcement.role is Role.MEMBER and peer not in self._member.roster.gateway_indexes
        if len(queue := self._queues[is_for_member]) >= _HELD_COUNT_MAX:
            return False
        alert = announcement.certificate.alert
        slot = peer, announcement.role, alert.event_id, announcement.certificate.epoch.emergency
        held_key, held = queue.get(slot, (None, announcement))
        latest = held if held.certificate.alert.version > alert.version else announcement
        queue[slot] = held_key if key is None else key, latest
        self.schedule_release()
        return True

    def schedule_release(self) -> None:
        """Also call this when the uplink has proved faster."""
        if any(self._queues):
            self._release_timer.start(self._uplink.queue_s - QUEUE_S_MAX + _RELEASE_INTERVAL_S)

    def _release_announcements(self) -> None:
        for queue in self._queues:
            while queue and self._uplink.queue_s <= QUEUE_S_MAX:
                slot = next(iter(queue))
                self._release(slot[0], *queue.pop(slot))
        self.schedule_release()
