"""Delivers an emergency certificate once this member, or two associators, miss the regular majority."""

import math
from collections.abc import Callable, Iterable, Sequence

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.announcements import announce_entry
from quakemesh.mesh.dissemination.deliverer import Deliverer
from quakemesh.mesh.dissemination.repair import Repair
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.dissemination.trust_notices import TrustNotices
from quakemesh.mesh.timers import Timer
from quakemesh.protocol.messages import Announcement, Role, TrustNotice, TrustQuery
from quakemesh.protocol.topology import REPLICA_COUNT

_PROBE_AGE_S_MAX = 0.1
_FAILURE_AGE_S_MAX = 1.5
_EXCHANGE_INTERVAL_S = 0.5
_ANSWER_WAIT_S = 0.9
_OFFER_INTERVAL_S = 1.0
_OFFER_COUNT = 6
# How many members of a large network's lower tiers ask the committee: at once, and then in each second.
_TURN_BURST = 200
_TURN_RATE_PER_S = 200.0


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
        self._turn_timer = self._scheduler.create_timer(self._probe_in_turn)
        self._forwarding_timer = self._scheduler.create_timer(self.handle_results)
        self.notices = TrustNotices(context)
        self._offer_timer = self._scheduler.create_timer(self._offer_to_absent_member)
        self._remaining_offer_count = 0
        deliverer.on_trusted = self._handle_trusted_entry

    def handle_notice(self, sender: int, notice: TrustNotice, is_repair: bool = False) -> None:
        self.notices.add_notice(sender, notice, is_repair)
        self._deliver_vouched_entries()
        entries = [entry for entry in self._events if entry.alert.event_id == notice.event_id]
        if not (self._member.may_address_committee or (entries and all(item.is_trusted for item in entries))):
            self.notices.check_notice(sender, notice)
            self._check_sparse_district(entries, sender, notice)

    def handle_query(self, sender: int, query: TrustQuery) -> None:
        if self._member.roster.topology.get_district(sender) != self._member.district:
            return
        for entry in self._events:
            is_queried = entry.is_emergency and entry.alert.event_id == query.event_id
            if is_queried and (notice := self.notices.build_notice(entry)):
                self._channel.send(sender, notice)

    def handle_announcement(self, entry: TableEntry, sender: int, announcement: Announcement) -> None:
        """A sender that acts on an emergency certificate misses the majority, and sends no regular one."""
        if entry.is_trusted and entry.is_emergency:
            self.notices.sign_entry(entry)
        if entry.is_trusted or (announcement.is_untrusted and self._member.may_address_committee):
            return
        self._exchange_timer.start(2 * self._detector.health.timeout_s)
        if announcement.role is Role.ASSOCIATOR and not self._member.may_address_committee:
            self.consult_committee(entry)
        if announcement.is_untrusted:
            return
        if announcement.notice is not None and not self._member.may_address_committee:
            self._check_sparse_district([entry], sender, announcement.notice)
        is_from_replica = self._routes.is_own_replica(sender)
        entry.is_from_replica |= is_from_replica
        if is_from_replica and announcement.notice is not None:
            entry.is_vouched_by_replica |= announcement.notice.is_vouched
        self._review_timer.start(_EXCHANGE_INTERVAL_S)
        if announcement.role is Role.AGGREGATOR and not self._member.may_address_committee:
            entry.announcing_associator = sender
            self.notices.check_associator(sender)
            # A second signature is probably on its way, and would wait behind the cell's copies.
            delay_s = self._health.answer_delay_s if self.notices.count_signers(entry.alert) else 0.0
            entry.forwarding_time = min(entry.forwarding_time, self._clock.monotonic + delay_s)
            self.handle_results()

    def review_entry(self, entry: TableEntry, sender: int) -> None:
        if self.notices.is_vouched(entry.alert) or self._majority_monitor.is_majority_missing(
            _FAILURE_AGE_S_MAX
        ):
            self.notices.forward_signatures()
            self._deliverer.deliver_entry(entry)
        elif self.notices.count_signers(entry.alert) and not self._member.has_upper_role:
            # The second signature is probably on its way.
            self._consult_timer.start(self._detector.health.answer_delay_s)
        elif self._member.cell is not None or sender not in self._member.chain.current.members:
            self.consult_committee(entry)

    def handle_results(self) -> None:
        """Distribute once the majority is silent, so that the timeouts of all tiers run in parallel.

        An aggregator that may not probe the majority does so once an associator has.
        """
        self.notices.forward_signatures()
        for entry in self._events:
            if entry.is_trusted or not (entry.can_start_warning(self._clock) and self._may_trust(entry)):
                continue
            associator = entry.announcing_associator
            if associator is not None and entry.forwarding_time > self._clock.monotonic:
                self._forwarding_timer.start(entry.forwarding_time - self._clock.monotonic)
            elif self._majority_monitor.is_majority_silent() or (
                associator is not None and self.notices.is_probable_associator(associator)
            ):
                self._deliverer.distribute_untrusted_entry(entry)

    def handle_suspects_changed(self) -> None:
        """Trust the stored emergency certificates if the regular majority has just proved unreachable."""
        self._deliver_vouched_entries()
        untrusted = [entry for entry in self._events if not entry.is_trusted and self._may_trust(entry)]
        if untrusted and self._majority_monitor.is_majority_missing(_FAILURE_AGE_S_MAX):
            self._deliver_entries(untrusted)
        else:
            self._complete_probe(list(filter(self._may_probe, untrusted)))

    def consult_committee(self, entry: TableEntry) -> None:
        """Start the probe that decides whether an emergency certificate is trusted."""
        if self._member.cell is None:
            # A gateway may reach both sides of a partition, so it passes the certificate on.
            announce_entry(self._channel, self._member.chain.current.members, Role.MEMBER, entry)
        elif self._is_needed(entry) and self._may_probe(entry):
            self._majority_monitor.request_results(_PROBE_AGE_S_MAX)
        elif self._is_needed(entry):
            self._schedule_turn(self._turn_timer, self._detector.health.timeout_s)

    def _handle_trusted_entry(self, entry: TableEntry) -> None:
        self.notices.sign_entry(entry)
        if entry.is_first_delivery and entry.can_start_warning(self._clock):
            self._remaining_offer_count = _OFFER_COUNT
            self._schedule_offer()

    def _schedule_offer(self) -> None:
        self._schedule_turn(
            self._offer_timer, self._add_jitter(_OFFER_INTERVAL_S * self._detector.health.slowdown)
        )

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
            self._schedule_offer()
        peer = absent[(self._member.node_index + self._remaining_offer_count) % len(absent)]
        self._channel.send(peer, self._member.build_heartbeat(self._events.digest, Role.MEMBER))

    def _may_probe(self, entry: TableEntry) -> bool:
        """In a district without picks, a substitute distributes `entry` before its role has started."""
        is_substitute = Role.ASSOCIATOR in entry.requested_roles
        return self._member.may_address_committee or is_substitute or entry.is_district_sparse

    def _check_sparse_district(self, entries: list[TableEntry], sender: int, notice: TrustNotice) -> None:
        for entry in entries:
            if not (entry.is_trusted or entry.is_district_sparse) and self.notices.is_district_sparse(
                sender, notice
            ):
                entry.is_district_sparse = True
                self.consult_committee(entry)

    def _get_turn_interval_s(self) -> float:
        """Return the time over which the other members spread their requests, to share one budget."""
        if self._member.may_address_committee:
            return 0.0
        return max(0, len(self._member.roster) - _TURN_BURST) / _TURN_RATE_PER_S

    def _schedule_turn(self, timer: Timer, delay_s: float) -> None:
        """A running `timer` is left alone, since the earliest of several draws would exceed the budget."""
        if timer.deadline == math.inf:
            interval_s = self._get_turn_interval_s()
            turn_s = self._rng.uniform(0, interval_s) if interval_s else 0.0
            timer.start(max(delay_s + turn_s, timer.last_run_time + interval_s - self._clock.monotonic))

    def _probe_in_turn(self) -> None:
        """Where links are not transitive, the tier above may not know what this member reaches."""
        if any(
            not entry.is_trusted and entry.has_authority and self._is_needed(entry) for entry in self._events
        ):
            self._majority_monitor.request_results(_PROBE_AGE_S_MAX)
        if self._events.list_unconfirmed_entries(self._clock):
            self._send_inventory(self._member.chain.current.members)
            self._schedule_turn(self._turn_timer, _EXCHANGE_INTERVAL_S * self._detector.health.slowdown)

    def _is_needed(self, entry: TableEntry) -> bool:
        alert = entry.alert
        return alert.is_live(self._clock.wall) or any(
            map(self._deliverer.has_delivered, alert.related_event_ids)
        )

    def _deliver_vouched_entries(self) -> None:
        self.notices.forward_signatures()
        if entries := [
            entry
            for entry in self._events
            if not entry.is_trusted and entry.has_authority and self.notices.is_vouched(entry.alert)
        ]:
            self._deliver_entries(entries)

    def _consult_for_unconfirmed_entries(self) -> None:
        for entry in self._events:
            if entry.has_authority and not entry.is_trusted:
                self.consult_committee(entry)

    def _exchange_with_committee(self) -> None:
        """Give the majority the certificates that this member has refused, and fetch the regular ones."""
        if not (entries := self._events.list_unconfirmed_entries(self._clock)):
            return
        self._exchange_timer.start(self._add_jitter(_EXCHANGE_INTERVAL_S * self._detector.health.slowdown))
        if any(map(self._may_probe, entries)):
            self._send_inventory(self._member.chain.current.members)
        else:
            self._ask_tier_above(entries)

    def _ask_tier_above(self, entries: list[TableEntry]) -> None:
        is_aggregator = any(Role.AGGREGATOR in entry.requested_roles for entry in entries)
        route = self._routes.get_own_route(Role.ASSOCIATOR if is_aggregator else Role.AGGREGATOR)
        if replicas := [peer for peer in route.get_replicas() if peer != self._member.node_index]:
            self._send_inventory(replicas)
        has_failed = 2 * sum(map(self._detector.is_overdue, route.default_replicas)) > REPLICA_COUNT
        for entry in entries:
            query = TrustQuery(entry.alert.event_id)
            self._channel.broadcast(replicas, query, query)
            if has_failed and route.role not in entry.escalated_roles:
                # The route finds the substitutes, or this member itself, and makes them act in that role.
                entry.escalated_roles.add(route.role)
                announcement = Announcement(route.role, entry.certificate, age_ms=None, is_untrusted=True)
                route.publish(query, announcement, entry.deadline - self._clock.monotonic)
        self.notices.repeat_probes()

    def _send_inventory(self, peers: Sequence[int]) -> None:
        self._exchange_count += 1
        self._repair.send_inventory(peers[(self._member.node_index + self._exchange_count) % len(peers)])

    def _review_distributed_entries(self) -> None:
        """This member's own replicas miss the majority, so less evidence of its failure is needed."""
        unconfirmed = self._events.list_unconfirmed_entries(self._clock)
        entries = [entry for entry in unconfirmed if entry.is_from_replica]
        connectivity = self._detector.connectivity
        if entries or (unconfirmed and connectivity.is_isolated):
            self._review_timer.start(_EXCHANGE_INTERVAL_S)
        if unconfirmed and connectivity.is_receive_only:
            # It can probe nobody, so it depends on its replicas, or on their first standbys.
            self._deliver_entries(
                entry
                for entry in filter(self._may_trust, unconfirmed)
                if entry.is_vouched_by_replica or self.notices.is_signed_by_best_candidates(entry.alert)
            )
        elif entries:
            self._check_usable_majority(entries)

    def _check_usable_majority(self, entries: list[TableEntry]) -> None:
        if any(map(self._may_probe, entries)):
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
