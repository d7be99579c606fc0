"""Receives, verifies and stores certificates."""

import contextlib
import math
from collections.abc import Callable, Iterable, Iterator, Sequence

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock_monitor import ClockMonitor
from quakemesh.mesh.consensus.tally import Tally
from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.announcements import announce_entry
from quakemesh.mesh.dissemination.archive_reader import ArchiveReader
from quakemesh.mesh.dissemination.archive_server import POLL_INTERVAL_S, ArchiveServer
from quakemesh.mesh.dissemination.deadlines import Deadlines
from quakemesh.mesh.dissemination.deliverer import Deliverer
from quakemesh.mesh.dissemination.distributor import Distributor
from quakemesh.mesh.dissemination.emergency_trust import EmergencyTrust
from quakemesh.mesh.dissemination.event_table import is_superseded
from quakemesh.mesh.dissemination.fallback_repair import FallbackRepair
from quakemesh.mesh.dissemination.fork_resolver import ForkResolver
from quakemesh.mesh.dissemination.link_receiver import LinkReceiver
from quakemesh.mesh.dissemination.repair import Repair
from quakemesh.mesh.dissemination.retired_epochs import is_current_quake
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.protocol.alerts import Alert, Certificate, Epoch, EpochChange, has_regular_majority
from quakemesh.protocol.certificates import UnknownEpochError, has_authority, verify_certificate
from quakemesh.protocol.epoch_chain import UnknownPredecessorError
from quakemesh.protocol.links import remove_links
from quakemesh.protocol.messages import (
    Accepted,
    Announcement,
    ArchiveNotice,
    ArchivePage,
    ArchiveQuery,
    DeliveryReport,
    EpochUpdate,
    GossipMessage,
    Heartbeat,
    Inventory,
    LinkAnnouncement,
    Role,
    TrustNotice,
    TrustQuery,
)
from quakemesh.seismology.types import PICK_AGE_S_MAX

_RESTORE_DELAY_S = 4.0
_RESTORE_INTERVAL_S = 0.02


class Gossip(NodePart):
    def __init__(
        self,
        context: NodeContext,
        clock_monitor: ClockMonitor,
        on_events_changed: Callable[[], None],
        on_epoch_changed: Callable[[], None],
    ) -> None:
        super().__init__(context)
        self._distributor = Distributor(context)
        self._deliverer = Deliverer(context, self._distributor, on_events_changed)
        self._repair = Repair(context)
        self._fallback_repair = FallbackRepair(context, self._repair)
        self._deadlines = Deadlines(context, self._repair, clock_monitor, on_events_changed)
        self._emergency_trust = EmergencyTrust(context, self._deliverer, self._repair, on_events_changed)
        self._channel.stamp_announcement = lambda announcement: self._emergency_trust.notices.attach_notice(
            self._deadlines.stamp_announcement(announcement)
        )
        self._archive_server = ArchiveServer(self._member, self._scheduler, self._channel, self._events)
        self._archive_reader = ArchiveReader(
            self._member, self._scheduler, self._channel, self._health, self._events
        )
        self._links = LinkReceiver(
            self._member, self._clock, self._events, self._deliverer, self._repair, self._archive_reader
        )
        self._archive_timer = self._scheduler.create_timer(self._synchronize_archive)
        self._events.archive.on_added = self._handle_record_archived
        self._fork_resolver = ForkResolver(context, self._repair, self._follow_branch)
        self._channel.on_peer_epoch = self._fork_resolver.handle_peer_epoch
        self._gateway_tally = Tally(self._member, self._clock, self._channel, self._detector, self._events)
        self._start_time = -math.inf
        self._on_events_changed = on_events_changed
        self._on_epoch_changed = on_epoch_changed

    @property
    def is_synchronized(self) -> bool:
        return self._repair.is_synchronized

    def update_synchronization(self) -> None:
        self._repair.update_synchronization()

    def start(self) -> None:
        self._start_time = self._clock.monotonic

    def handle_message(self, sender: int, message: GossipMessage) -> None:
        match message:
            case Announcement():
                self._handle_announcement(sender, message)
            case DeliveryReport():
                self._distributor.cell_distributor.shared_delivery.handle_report(sender, message)
            case TrustNotice():
                self._emergency_trust.handle_notice(sender, message)
            case TrustQuery():
                self._emergency_trust.handle_query(sender, message)
            case ArchiveQuery():
                self._archive_server.handle_query(sender, message)
                # A node without an archive must still fetch what its descendants need.
                self._archive_timer.start_throttled(POLL_INTERVAL_S)
            case ArchiveNotice() | ArchivePage():
                self._archive_reader.handle_message(sender, message)
            case LinkAnnouncement():
                self._links.handle_certificate(sender, message.certificate)
            case Inventory():
                self._repair.handle_inventory(sender, message)
            case EpochUpdate():
                self._add_epoch_changes(sender, message.changes)

    def handle_votes(self, sender: int, accepted: Accepted) -> None:
        """Assemble a certificate at a gateway, one hop sooner than a committee member can send it."""
        request = accepted.request
        if sender not in request.epoch.members or request.epoch.emergency:
            raise VerificationError(f"node {sender} cannot send a gateway the votes of {request.epoch}")
        if request.epoch == self._member.chain.current and not is_superseded(request, self._events.versions):
            self._gateway_tally.add_votes(request, accepted.votes)

    def archive_old_events(self) -> None:
        self._events.remove_old_entries(self._clock.wall)

    def compare_digest(self, sender: int, heartbeat: Heartbeat) -> None:
        if not self._distributor.cell_distributor.handle_heartbeat(sender, heartbeat):
            self._repair.compare_digest(sender, heartbeat)

    def restore_versions(self, certificates: Iterable[Certificate]) -> None:
        for certificate in certificates:
            self._deliverer.restore_version(certificate)

    def restore_certificates(self, certificates: Sequence[Certificate]) -> None:
        """Add the certificates of an earlier boot, so that an ID outlives a crash of all its holders.

        They start no warning, since the clock may have stopped. So peers first get time to supply a live one.
        One that a slow clock dates in the future waits until that is corrected.
        """
        self.restore_versions(certificates)
        pending = list(map(remove_links, certificates))

        def announce_certificate() -> None:
            if certificate := next((item for item in pending if not self._is_in_future(item.alert)), None):
                pending.remove(certificate)
                announcement = Announcement(Role.MEMBER, certificate, age_ms=None)
                self._channel.send(self._member.node_index, announcement)
                timer.start(_RESTORE_INTERVAL_S)
            elif pending:
                timer.start(_RESTORE_DELAY_S)

        timer = self._scheduler.create_timer(announce_certificate)
        timer.start(_RESTORE_DELAY_S)

    @contextlib.contextmanager
    def track_chain(self) -> Iterator[None]:
        """Store and apply the changes that the chain begins to follow within this context."""
        with self._member.chain.record_changes() as changes:
            yield
        if changes:
            self._effects.pending.epoch_changes += changes
            self._on_epoch_changed()
            self._distributor.cell_distributor.distribute_epoch_changes(changes)

    def handle_roster_changed(self) -> None:
        for entry in self._events:
            if not has_authority(self._member.roster, entry.certificate):
                entry.has_authority = False
                if not entry.is_trusted:
                    # Its version must not supersede a valid one. The next heartbeat fetches that.
                    self._events.archive_entry(entry)
                self._on_events_changed()
            if entry.has_authority and not entry.is_trusted:
                # The majority that answered may have included a member that is now revoked.
                entry.announced_time = self._clock.monotonic
                self._emergency_trust.consult_committee(entry)
        self._deliverer.release_shadow_alerts()

    def handle_epoch_changed(self) -> None:
        """Members that lack a live alert now refuse it from a retired epoch, so it must be issued again."""
        for entry in self._events:
            if entry.alert.is_live(self._clock.wall) and self._member.chain.is_retired(
                entry.certificate.epoch
            ):
                entry.has_authority = False
                self._on_events_changed()

    def handle_results(self) -> None:
        self._emergency_trust.handle_results()

    def handle_suspects_changed(self) -> None:
        self._distributor.cell_distributor.absent_members.handle_suspects_changed()
        self._emergency_trust.handle_suspects_changed()

    def handle_clock_corrected(self) -> None:
        self._deadlines.review_entries()

    def _handle_record_archived(self) -> None:
        self._archive_server.handle_record_added()
        self._archive_timer.start_throttled(POLL_INTERVAL_S)

    def _synchronize_archive(self) -> None:
        if self._events.archive.last_sequence:
            self._archive_timer.start(POLL_INTERVAL_S)
        self._archive_server.notify_committee()
        self._archive_reader.poll_sources()

    def _add_epoch_changes(self, sender: int, changes: Sequence[EpochChange]) -> None:
        """Extend the chain, and ask `sender` for the changes that precede or follow `changes`."""
        chain, has_grown = self._member.chain, False
        for change in changes:
            try:
                with self.track_chain():
                    has_grown |= chain.add_change(change)
            except UnknownPredecessorError:
                if change is changes[0]:
                    self._repair.request_predecessors(sender, change.successor)
                raise
        if has_grown and chain.is_rival(last_epoch := changes[-1].successor):
            self._repair.request_epochs(sender, last_epoch.number)
            self._fork_resolver.review_epoch(last_epoch)
        elif has_grown:
            self._repair.send_inventory(sender)

    def _follow_branch(self, peer: int, epoch: Epoch) -> None:
        with self.track_chain():
            self._member.chain.follow_branch(epoch)
        # The live certificates of that branch have been refused so far.
        self._repair.send_inventory(peer)

    def _handle_announcement(self, sender: int, announcement: Announcement) -> None:
        certificate = announcement.certificate
        if announcement.notice is not None:
            self._emergency_trust.handle_notice(sender, announcement.notice, announcement.role is Role.MEMBER)
        if is_superseded(certificate, self._events.versions):
            if (entry := self._events.find_entry(certificate)) is not None:
                self._handle_duplicate(entry, sender, announcement)
            return
        if self._verify_certificate(sender, announcement):
            self._store_certificate(sender, announcement)

    def _store_certificate(self, sender: int, announcement: Announcement) -> None:
        certificate = announcement.certificate
        deadline = self._deadlines.compute_deadline(sender, certificate.alert, announcement.age_ms)
        roster, chain = self._member.roster, self._member.chain
        is_authorized = has_authority(roster, certificate) and chain.has_authority(certificate.epoch)
        is_trusted = any(vote.node_index == self._member.node_index for vote in certificate.votes) or (
            is_authorized and has_regular_majority(certificate, chain.current)
        )
        is_recent = (
            is_authorized
            and (is_trusted or not announcement.is_archived)
            and not self._events.is_too_old(certificate.alert, certificate.epoch.emergency, self._clock.wall)
        )
        entry = self._events.archive.find_superseding_entry(certificate, is_trusted or is_recent)
        if entry is not None:
            if entry.is_trusted and entry.alert.version > certificate.alert.version:
                announce_entry(self._channel, [sender], Role.MEMBER, entry, needs_ack=False)
        elif is_recent:
            self._add_recent_certificate(sender, announcement, is_trusted, deadline)
        else:
            entry = TableEntry(certificate, is_trusted, has_authority=is_authorized, deadline=deadline)
            alert = certificate.alert
            is_needed = alert.linked_event_ids or self._deliverer.has_delivered(alert.event_id)
            if is_trusted and is_authorized and is_needed:
                self._deliverer.emit_delivery(entry)
            self._events.archive.add_entry(entry)
            self._links.deliver_links(alert.event_id)

    def _add_recent_certificate(
        self, sender: int, announcement: Announcement, is_trusted: bool, deadline: float
    ) -> None:
        certificate = announcement.certificate
        can_replace = is_trusted and certificate.alert.status == "active"
        for other in self._events:
            is_due = other.is_delivery_pending and not (other.awaits_catch_up and can_replace)
            if is_due and other.alert.event_id == certificate.alert.event_id:
                self._deliverer.emit_delivery(other)
        entry = self._events.add_certificate(certificate, self._clock.wall)
        entry.deadline = deadline
        entry.received_time = entry.announced_time = self._clock.monotonic
        entry.requested_roles.add(announcement.role)
        if entry.can_start_warning(self._clock) or self._clock.is_fresh(certificate.alert.issued_time):
            # However it arrived, those who depend on this node's roles may not have it yet.
            entry.requested_roles |= self._member.active_roles - {Role.COMMITTEE}
        if is_trusted:
            if self._may_be_outdated(entry):
                entry.awaits_catch_up = True
                self._repair.send_inventory(sender)
            self._deliverer.deliver_entry(entry)
        else:
            self._emergency_trust.review_entry(entry, sender)
            self._emergency_trust.handle_announcement(entry, sender, announcement)
        if self._events.find_entry(certificate) is None:
            # The table evicted `entry` at once, so its archived record lacks the trust that it has gained.
            self._events.archive.add_entry(entry)
        self._deadlines.review_entries()
        self._on_events_changed()

    def _may_be_outdated(self, entry: TableEntry) -> bool:
        """Return whether an earlier process of this member can have delivered a later version of `entry`."""
        issued_time = entry.deadline - (entry.alert.expiry_time - entry.alert.issued_time)
        return (
            issued_time < self._start_time
            and entry.can_start_warning(self._clock)
            and not self._deliverer.has_delivered(entry.alert.event_id)
        )

    def _handle_duplicate(self, entry: TableEntry, sender: int, announcement: Announcement) -> None:
        entry.announced_time = self._clock.monotonic
        entry.requested_roles.add(announcement.role)
        was_live = entry.can_start_warning(self._clock)
        entry.deadline = self._deadlines.compute_deadline(sender, entry.alert, announcement.age_ms)
        if entry.is_trusted and entry.can_start_warning(self._clock) and not was_live:
            entry.has_reused_time = False
            self._deliverer.deliver_again(entry)
        self._emergency_trust.handle_announcement(entry, sender, announcement)
        if entry.is_trusted or entry.distributed_roles:
            self._distributor.distribute_entry(entry)

    def _verify_certificate(self, sender: int, announcement: Announcement) -> bool:
        """Raise VerificationError for an invalid certificate. Return False if it may be valid later."""
        certificate = announcement.certificate
        alert, epoch = certificate.alert, certificate.epoch
        try:
            verify_certificate(self._member.chain, certificate)
        except UnknownEpochError:
            is_missing = not epoch.emergency and epoch not in self._member.chain
            self._repair.request_epochs(sender, epoch.number - is_missing)
            return False
        self._deadlines.compare_clock(alert, announcement.age_ms)
        now = self._clock.wall
        if alert.is_live(now):
            self._fork_resolver.review_epoch(epoch)
        chain = self._member.chain
        is_retired = any(map(chain.is_retired, certificate.epochs))
        if self._is_in_future(alert) or (is_retired and is_current_quake(alert, chain, self._events, now)):
            self._member.counters["dropped.invalid"] += 1
            return False
        return True

    def _is_in_future(self, alert: Alert) -> bool:
        now = self._clock.wall
        # The evidence of a cancelled event may have been dated by clocks that were corrected since.
        expiry_time = now if alert.status == "cancelled" else alert.expiry_time
        return self._clock.is_synchronized and max(alert.issued_time, expiry_time) > now + 2 * PICK_AGE_S_MAX
