"""Holds certificates in the process while the uplink is full.

In a router's queue, they would delay every acknowledgement until the peers retransmit, and then overflow it.
Here, a later version takes the turn of the one that it replaces.
"""

from collections.abc import Callable, Hashable

from quakemesh.mesh.timers import Scheduler
from quakemesh.mesh.transport.uplink import Uplink
from quakemesh.protocol.messages import Announcement, Role

# One version for the cells of a district, or for the members of a cell.
QUEUE_S_MAX = 0.25

_RELEASE_INTERVAL_S = 0.03
_HELD_COUNT_MAX = 1024


class AnnouncementBacklog:
    """The `key` of an announcement is that of its reliable transmission, or None if it is sent once."""

    def __init__(
        self,
        scheduler: Scheduler,
        uplink: Uplink,
        release: Callable[[int, Hashable | None, Announcement], None],
    ) -> None:
        self._uplink = uplink
        self._release = release
        # By peer, role, event ID and emergency flag.
        self._held: dict[tuple[int, Role, str, bool], tuple[Hashable | None, Announcement]] = {}
        self._release_timer = scheduler.create_timer(self._release_announcements)

    def try_hold(self, peer: int, key: Hashable | None, announcement: Announcement) -> bool:
        """Return False if the caller must send `announcement` now."""
        has_room = not self._held and self._uplink.queue_s <= QUEUE_S_MAX
        if has_room or len(self._held) >= _HELD_COUNT_MAX:
            return False
        alert = announcement.certificate.alert
        slot = peer, announcement.role, alert.event_id, announcement.certificate.epoch.emergency
        held_key, held = self._held.get(slot, (None, announcement))
        latest = held if held.certificate.alert.version > alert.version else announcement
        self._held[slot] = held_key if key is None else key, latest
        self.schedule_release()
        return True

    def schedule_release(self) -> None:
        """Also call this when the uplink has proved faster."""
        if self._held:
            self._release_timer.start(self._uplink.queue_s - QUEUE_S_MAX + _RELEASE_INTERVAL_S)

    def _release_announcements(self) -> None:
        while self._held and self._uplink.queue_s <= QUEUE_S_MAX:
            slot = next(iter(self._held))
            self._release(slot[0], *self._held.pop(slot))
        self.schedule_release()
