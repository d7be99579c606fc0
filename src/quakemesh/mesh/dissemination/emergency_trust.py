"""Delivers an emergency certificate once this member, or two replicas above it, miss the regular majority."""

from collections.abc import Callable, Iterable

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.announcements import announce_entry
from quakemesh.mesh.dissemination.deliverer import Deliverer
from quakemesh.mesh.dissemination.repair import Repair
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.dissemination.trust_notices import TrustNotices
from quakemesh.protocol.messages import Announcement, Role, TrustNotice

_PROBE_AGE_S_MAX = 0.1
_FAILURE_AGE_S_MAX = 1.5
_EXCHANGE_INTERVAL_S = 0.5
_ANSWER_WAIT_S = 0.9
_OFFER_INTERVAL_S = 1.0
_OFFER_COUNT = 6


class EmergencyTrust(NodePart):
    def __init__(
        self,
        context: NodeContext,
        deliverer: Deliverer,
        repair: Repair,
        on_events_changed: Callable[[], None],
    ) -> None:
        super().__init__(context)
        self._add_jitter = self._scheduler.add_jitter
        self._deliverer = deliverer
        self._repair = repair
        self._on_events_changed = on_events_changed
        self._exchange_count = 0
        self._exchange_timer = self._scheduler.create_timer(self._exchange_with_committee)
        self._review_timer = self._scheduler.create_timer(self._review_distributed_entries)
        self._consult_timer = self._scheduler.create_timer(self._consult_for_unconfirmed_entries)
        self._notices = TrustNotices(context)
        self._offer_timer = self._scheduler.create_timer(self._offer_to_absent_member)
        self._remaining_offer_count = 0
        deliverer.on_trusted = self._handle_trusted_entry

    def handle_notice(self, sender: int, notice: TrustNotice) -> None:
        self._notices.add_notice(sender, notice.event_id)
        self._deliver_vouched_entries()

    def handle_announcement(self, entry: TableEntry, sender: int, announcement: Announcement) -> None:
        """A sender that acts on an emergency certificate misses the majority, and sends no regular one."""
        if self._counts_as_notice(announcement) and not entry.is_trusted:
            self.handle_notice(sender, TrustNotice(entry.alert.event_id))
        if not (entry.is_trusted or announcement.is_untrusted):
            entry.is_from_replica |= self._routes.is_own_replica(sender)
            self._exchange_timer.start(2 * self._detector.health.timeout_s)
            self._review_timer.start(_EXCHANGE_INTERVAL_S)

    def review_entry(self, entry: TableEntry, sender: int, announcement: Announcement) -> None:
        if self._counts_as_notice(announcement):
            self._notices.add_notice(sender, entry.alert.event_id)
        if self._is_vouched(entry) or self._majority_monitor.is_majority_missing(_FAILURE_AGE_S_MAX):
            self._deliverer.deliver_entry(entry)
        elif self._notices.count_senders(entry.alert.event_id) and not self._member.has_upper_role:
            # The second notice is probably on its way, and the probes of a whole city would delay it.
            self._consult_timer.start(self._detector.health.answer_delay_s)
        elif self._member.cell is not None or sender not in self._member.chain.current.members:
            self.consult_committee(entry)

    def handle_results(self) -> None:
        """Distribute once the majority is silent, so that the timeouts of all tiers run in parallel."""
        if not self._majority_monitor.is_majority_silent():
            return
        for entry in self._events:
            if not entry.is_trusted and entry.can_start_warning(self._clock) and self._may_trust(entry):
                self._deliverer.distribute_untrusted_entry(entry)

    def handle_suspects_changed(self) -> None:
        """Trust the stored emergency certificates if the regular majority has just proved unreachable."""
        self._deliver_vouched_entries()
        untrusted = [entry for entry in self._events if not entry.is_trusted and self._may_trust(entry)]
        if untrusted and self._majority_monitor.is_majority_missing(_FAILURE_AGE_S_MAX):
            self._deliver_entries(untrusted)
        elif untrusted:
            self._complete_probe(untrusted)

    def consult_committee(self, entry: TableEntry) -> None:
        """Start the probe that decides whether an emergency certificate is trusted."""
        alert = entry.alert
        if self._member.cell is None:
            # A gateway may reach both sides of a partition, so it passes the certificate on.
            announce_entry(self._channel, self._member.chain.current.members, Role.MEMBER, entry)
        elif alert.is_live(self._clock.wall) or any(
            map(self._deliverer.has_delivered, alert.related_event_ids)
        ):
            self._majority_monitor.request_results(_PROBE_AGE_S_MAX)

    def _handle_trusted_entry(self, entry: TableEntry) -> None:
        self._notices.send_notices(entry)
        if entry.is_first_delivery and entry.can_start_warning(self._clock):
            self._remaining_offer_count = _OFFER_COUNT
            self._offer_timer.start(self._add_jitter(_OFFER_INTERVAL_S * self._detector.health.slowdown))

    def _offer_to_absent_member(self) -> None:
        """A member that has trusted others' word may be the only one that reaches the majority.

        The signers are busy, and have the certificate. Any other member answers the digest with an inventory.
        """
        epochs = [
            entry.certificate.epoch
            for entry in self._events
            if entry.is_emergency and entry.can_start_warning(self._clock)
        ]
        committee = self._member.chain.current
        absent = [peer for peer in committee.members if all(peer not in epoch.members for epoch in epochs)]
        if not epochs or len(absent) < committee.majority or self._majority_monitor.is_majority_missing():
            return
        self._remaining_offer_count -= 1
        if self._remaining_offer_count:
            self._offer_timer.start(self._add_jitter(_OFFER_INTERVAL_S * self._detector.health.slowdown))
        peer = absent[(self._member.node_index + self._remaining_offer_count) % len(absent)]
        self._channel.send(peer, self._member.build_heartbeat(self._events.digest, Role.MEMBER))

    def _is_vouched(self, entry: TableEntry) -> bool:
        """The votes of witnesses replace one notice to a lower tier, but never a timeout."""
        sender_count = self._notices.count_senders(entry.alert.event_id)
        is_lower_tier = not self._member.has_upper_role
        return sender_count > 1 or (
            sender_count == 1 and is_lower_tier and self._is_signed_by_witnesses(entry)
        )

    def _counts_as_notice(self, announcement: Announcement) -> bool:
        """A repair after a partition must not pass that side's trust to the roles of the majority's side."""
        return announcement.is_vouched and (
            announcement.role is not Role.MEMBER or not self._member.active_roles
        )

    def _is_signed_by_witnesses(self, entry: TableEntry) -> bool:
        """Their leader has timed out on the majority. In a small network, too many members are witnesses."""
        member, committee = self._member, self._member.chain.current.members
        if member.is_network_small or member.node_index in committee:
            return False
        witnesses = {*committee, *member.roster.topology.witnesses}
        return all(vote.node_index in witnesses for vote in entry.certificate.votes)

    def _deliver_vouched_entries(self) -> None:
        if entries := [
            entry
            for entry in self._events
            if not entry.is_trusted and entry.has_authority and self._is_vouched(entry)
        ]:
            self._deliver_entries(entries)

    def _consult_for_unconfirmed_entries(self) -> None:
        for entry in self._events:
            if entry.has_authority and not entry.is_trusted:
                self.consult_committee(entry)

    def _exchange_with_committee(self) -> None:
        """Give the majority the certificates that this member has refused, and fetch the regular ones."""
        if not self._events.list_unconfirmed_entries(self._clock):
            return
        self._exchange_timer.start(self._add_jitter(_EXCHANGE_INTERVAL_S * self._detector.health.slowdown))
        members = self._member.chain.current.members
        self._exchange_count += 1
        self._repair.send_inventory(members[(self._member.node_index + self._exchange_count) % len(members)])

    def _review_distributed_entries(self) -> None:
        """This member's own replicas miss the majority, so less evidence of its failure is needed."""
        unconfirmed = self._events.list_unconfirmed_entries(self._clock)
        entries = [entry for entry in unconfirmed if entry.is_from_replica]
        connectivity = self._detector.connectivity
        if entries or (unconfirmed and connectivity.is_isolated):
            self._review_timer.start(_EXCHANGE_INTERVAL_S)
        if unconfirmed and connectivity.is_receive_only:
            # It suspects nobody, but is as cut off from the majority as the side of a partition.
            self._deliver_entries(filter(self._may_trust, unconfirmed))
        elif entries:
            self._check_usable_majority(entries)

    def _check_usable_majority(self, entries: list[TableEntry]) -> None:
        self._majority_monitor.request_results(_PROBE_AGE_S_MAX)
        epoch = self._member.chain.current
        if len(epoch.members) - sum(map(self._is_member_unusable, epoch.members)) < epoch.majority:
            self._deliver_entries(entries)

    def _deliver_entries(self, entries: Iterable[TableEntry]) -> None:
        for entry in entries:
            self._deliverer.deliver_entry(entry)
        self._on_events_changed()

    def _is_member_unusable(self, member: int) -> bool:
        detector, wait_s = self._detector, self._detector.get_wait_s(member)
        # Load stretches a timeout to seconds so that it causes no failover, which a siren does not start.
        is_late = wait_s >= max(_ANSWER_WAIT_S, detector.health.answer_delay_s)
        # Members that answer this one, but not each other, issue no regular certificate. A false report
        # achieves no more than its sender could by withholding the acknowledgement.
        is_divided = (
            self._channel.lacks_majority(member) and detector.get_result_age_s(member) <= _FAILURE_AGE_S_MAX
        )
        return (
            detector.has_failed_within(member, _FAILURE_AGE_S_MAX)
            or is_divided
            or (is_late and not detector.health.has_unread_datagrams)
        )

    def _complete_probe(self, entries: list[TableEntry]) -> None:
        """Probe the members that have no result, since suspicions are dropped after a presumed dropout."""
        if start_times := [entry.received_time for entry in entries if entry.alert.is_live(self._clock.wall)]:
            for member in set(self._member.chain.current.members) - self._detector.suspects:
                if not self._detector.has_answered_since(member, min(start_times) - _PROBE_AGE_S_MAX):
                    self._probes.request_results([member])

    def _may_trust(self, entry: TableEntry) -> bool:
        """A certificate that the majority's answers have refuted must not warn at a later outage.

        That excludes one from this member's own replicas: for them, the majority is already unreliable.
        """
        age_s = self._clock.monotonic - entry.announced_time
        return entry.has_authority and (
            entry.is_from_replica
            or age_s <= _FAILURE_AGE_S_MAX
            or not entry.alert.is_live(self._clock.wall)
            or not self._majority_monitor.has_majority_answered_since(entry.received_time - _PROBE_AGE_S_MAX)
        )
