"""Receives, verifies and delivers certificates, and repairs gaps by comparing inventories with peers."""

import heapq
import math
from collections.abc import Callable, Iterable

from cachetools import LRUCache

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock_monitor import ClockMonitor
from quakemesh.mesh.context import Context
from quakemesh.mesh.effects import Delivery
from quakemesh.mesh.event_table import TableEntry, is_superseded
from quakemesh.mesh.relay import Relay
from quakemesh.mesh.routing import Routes
from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.certificates import UnknownEpochError, verify_certificate
from quakemesh.protocol.delivery import DeliveryFilter
from quakemesh.protocol.messages import (
    EPOCH_CHANGE_COUNT_MAX,
    Announcement,
    EpochUpdate,
    GossipMessage,
    Heartbeat,
    Inventory,
    Role,
)
from quakemesh.seismology.types import PICK_AGE_S_MAX

_REPAIR_INTERVAL_S = 0.4
_RECENT_AGE_S_MAX = 120.0
_CACHE_SIZE = 64
_PROBE_AGE_S_MAX = 0.1
_FAILURE_AGE_S_MAX = 1.5


class Gossip:
    def __init__(
        self,
        context: Context,
        routes: Routes,
        clock_monitor: ClockMonitor,
        on_events_changed: Callable[[], None],
        on_epoch_changed: Callable[[], None],
    ) -> None:
        self._context = context
        self._clock_monitor = clock_monitor
        self._relay = Relay(context, routes)
        self._rejected: LRUCache[tuple[Certificate, int], None] = LRUCache(_CACHE_SIZE)
        self._repair_times: LRUCache[int, float] = LRUCache(_CACHE_SIZE)
        self._on_events_changed = on_events_changed
        self._on_epoch_changed = on_epoch_changed
        self._delivery_filter = DeliveryFilter()

    def handle_message(self, sender: int, message: GossipMessage) -> None:
        match message:
            case Announcement():
                self._handle_announcement(sender, message)
            case Inventory():
                self._handle_inventory(sender, message)
            case EpochUpdate():
                if self.add_epoch_changes(message.changes):
                    self.send_inventory(sender)

    def compare_digest(self, sender: int, heartbeat: Heartbeat) -> None:
        context = self._context
        if (heartbeat.epoch_number, heartbeat.event_digest) != (
            context.chain.current.number,
            context.events.digest,
        ):
            self.send_inventory(sender)

    def send_inventory(self, peer: int, needs_reply: bool = True) -> None:
        context = self._context
        if peer != context.node_index:
            inventory = Inventory(context.chain.current.number, context.events.list_inventory(), needs_reply)
            context.peers.send_reliably(peer, Inventory, inventory)

    def add_epoch_changes(self, changes: Iterable[EpochChange]) -> bool:
        """Extend the chain, and return whether it grew."""
        has_grown = False
        for change in changes:
            if self._context.chain.add_change(change):
                has_grown = True
                self._context.effects.epoch_changes.append(change)
                self._on_epoch_changed()
        return has_grown

    def handle_suspects_changed(self) -> None:
        """Trust the stored emergency certificates if the regular majority has just proved unreachable."""
        untrusted = [
            entry for entry in self._context.events if not entry.is_trusted and self._may_trust(entry)
        ]
        if untrusted and self._context.is_majority_missing(_FAILURE_AGE_S_MAX):
            for entry in untrusted:
                self._deliver_entry(entry)
            self._on_events_changed()

    def handle_roster_changed(self) -> None:
        context = self._context
        for entry in context.events:
            try:
                verify_certificate(context.chain, entry.certificate, context.roster.stations)
            except VerificationError:
                entry.is_verifiable = False
                self._on_events_changed()
            if entry.is_verifiable and not entry.is_trusted:
                # The majority that answered may have included a member that is now revoked.
                entry.announced_time = context.clock.monotonic
                self._consult_committee(entry)

    def retry_deliveries(self) -> None:
        """Deliver the alerts that looked expired on a wrong clock."""
        for entry in self._context.events:
            if (
                entry.is_trusted
                and entry.warning_id is None
                and entry.alert.is_live(self._context.clock.wall)
            ):
                self._deliver_again(entry)

    def _deliver_again(self, entry: TableEntry) -> None:
        entry.relayed_roles.clear()
        self._deliver_entry(entry)
        self._on_events_changed()

    def _may_trust(self, entry: TableEntry) -> bool:
        """A certificate that was refused must not start a warning at this node's next dropout."""
        context = self._context
        age_s = context.clock.monotonic - entry.announced_time
        return age_s <= _FAILURE_AGE_S_MAX * context.congestion.slowdown or not entry.alert.is_live(
            context.clock.wall
        )

    def _handle_announcement(self, sender: int, announcement: Announcement) -> None:
        context, certificate = self._context, announcement.certificate
        if is_superseded(certificate, context.events.versions):
            if (entry := context.events.find_entry(certificate)) is not None:
                self._handle_duplicate(entry, announcement)
            return
        if not announcement.is_expired and not context.clock.is_fresh(certificate.alert.issued_time):
            self._clock_monitor.request_samples()
        if not self._verify_certificate(sender, certificate):
            return
        # A later version of an alert is as old as the evidence that they share.
        predates_clock_step = any(
            other.predates_clock_step and set(other.alert.evidence) & set(certificate.alert.evidence)
            for other in context.events
        )
        if (entry := context.events.add_certificate(certificate, context.clock.wall)) is None:
            return
        entry.is_expired, entry.predates_clock_step = announcement.is_expired, predates_clock_step
        entry.received_time = entry.announced_time = context.clock.monotonic
        entry.requested_roles.add(announcement.role)
        if context.clock.is_fresh(certificate.alert.issued_time):
            # However it arrived, those who depend on this node's roles may not have it yet.
            entry.requested_roles |= context.active_roles - {Role.COMMITTEE}
        if entry.is_trusted or context.is_majority_missing(_FAILURE_AGE_S_MAX):
            self._deliver_entry(entry)
        else:
            self._consult_committee(entry)
        self._on_events_changed()

    def _handle_duplicate(self, entry: TableEntry, announcement: Announcement) -> None:
        entry.announced_time = self._context.clock.monotonic
        entry.requested_roles.add(announcement.role)
        if entry.is_expired and not announcement.is_expired:
            # One sender must not be able to suppress a warning by calling it expired.
            entry.is_expired = False
            if entry.is_trusted and entry.warning_id is None:
                self._deliver_again(entry)
        self._relay.relay_entry(entry)

    def _verify_certificate(self, sender: int, certificate: Certificate) -> bool:
        """Raise VerificationError for an invalid certificate, but only the first time.

        An honest peer with another roster version offers it at every heartbeat, and must not be penalized.
        """
        context, alert, epoch = self._context, certificate.alert, certificate.epoch
        key = (certificate, context.roster.version)
        if key in self._rejected:
            context.counters["dropped.invalid"] += 1
            return False
        try:
            verify_certificate(context.chain, certificate, context.roster.stations)
        except UnknownEpochError:
            self.send_inventory(sender)
            return False
        except VerificationError:
            self._rejected[key] = None
            raise
        now = context.clock.wall
        is_retired = not epoch.emergency and epoch.number < context.chain.current.number - 1
        if max(alert.issued_time, alert.expiry_time) > now + 2 * PICK_AGE_S_MAX or (
            is_retired and alert.is_live(now)
        ):
            context.counters["dropped.invalid"] += 1
            return False
        return True

    def _consult_committee(self, entry: TableEntry) -> None:
        """Start the probe that decides whether an emergency certificate is trusted."""
        context, alert = self._context, entry.alert
        if context.cell is None:
            # A gateway may reach both sides of a partition, so it passes the certificate on.
            self._relay.announce_entry(context.chain.current.members, Role.MEMBER, entry)
        elif alert.is_live(context.clock.wall) or any(
            map(self._delivery_filter.get_warning_id, alert.related_event_ids)
        ):
            context.probe_committee(_PROBE_AGE_S_MAX)

    def _deliver_entry(self, entry: TableEntry) -> None:
        context, alert = self._context, entry.alert
        entry.is_trusted = True
        entry.is_first_delivery = self._delivery_filter.get_warning_id(alert.event_id) is None
        is_expired = entry.is_expired or entry.predates_clock_step
        warning_id = self._delivery_filter.admit(alert, math.inf if is_expired else context.clock.wall)
        if warning_id is not None:
            context.effects.deliveries.append(Delivery(entry.certificate, warning_id))
            if entry.is_first_delivery and warning_id == alert.event_id and not alert.drill:
                context.has_warned.set()
        entry.warning_id = self._delivery_filter.get_warning_id(alert.event_id)
        if context.node_index in entry.certificate.epoch.members:
            context.effects.certificates_to_upload.append(entry.certificate)
            entry.requested_roles.add(Role.COMMITTEE)
        self._relay.relay_entry(entry)

    def _handle_inventory(self, sender: int, inventory: Inventory) -> None:
        context = self._context
        if changes := context.chain.get_changes_after(inventory.epoch_number)[:EPOCH_CHANGE_COUNT_MAX]:
            # The sender answers with a new inventory, and can then verify the certificates.
            context.peers.send_reliably(sender, EpochUpdate, EpochUpdate(tuple(changes)))
            return
        if context.clock.monotonic - self._repair_times.get(sender, -math.inf) < _REPAIR_INTERVAL_S:
            return
        versions = {(entry.event_id, entry.is_emergency): entry.version for entry in inventory.entries}
        old_entries = []
        for entry in context.events:
            if not is_superseded(entry.certificate, versions):
                self._repair_times[sender] = context.clock.monotonic
                if context.clock.wall - entry.alert.issued_time < _RECENT_AGE_S_MAX:
                    self._relay.announce_entry([sender], Role.MEMBER, entry)
                else:
                    old_entries.append(entry)
        # An overloaded peer falls behind, and would fall further if its repair traffic grew with the gap.
        for entry in heapq.nlargest(1, old_entries, lambda entry: entry.alert.issued_time):
            self._relay.announce_entry([sender], Role.MEMBER, entry, needs_ack=False)
        if inventory.needs_reply:
            self.send_inventory(sender, needs_reply=False)
