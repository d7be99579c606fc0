"""One member of the mesh, sensor node or gateway: the entry point of the state machines.

Every input takes the current time and returns the effects to execute. After each one, the runtime calls
`run_timers` no later than `get_next_deadline`. Given the same seed and inputs, the effects are the same.
"""

import random
from collections.abc import Iterable, Sequence
from functools import partial

from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock, Instant
from quakemesh.mesh.clock_monitor import ClockMonitor
from quakemesh.mesh.consensus.problems import describe_committee_problem
from quakemesh.mesh.context import NodeContext
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.dissemination.gossip import Gossip
from quakemesh.mesh.effects import EffectQueue, Effects
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.local_health import LAG_S_MIN
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import HEARTBEAT_INTERVAL_S, IDLE_TIMEOUT_S, LocalMember
from quakemesh.mesh.membership.protocol_monitor import ProtocolMonitor
from quakemesh.mesh.membership.roster_exchange import RosterExchange
from quakemesh.mesh.phase import PhaseTracker
from quakemesh.mesh.roles.area_reporter import AreaReporter
from quakemesh.mesh.roles.associator import Associator
from quakemesh.mesh.roles.reporter import Reporter
from quakemesh.mesh.roles.role_table import RoleTable
from quakemesh.mesh.roles.route import Route
from quakemesh.mesh.roles.routing import Routes
from quakemesh.mesh.roles.silent_test import SilentTestForwarder, SilentTestOrigin
from quakemesh.mesh.roles.widening_monitor import WideningMonitor
from quakemesh.mesh.saved_pick import SavedPick
from quakemesh.mesh.timers import Scheduler, Timer
from quakemesh.mesh.transport.links import Links
from quakemesh.protocol import messages, roster_datagrams
from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.certificates import verify_certificate
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.messages import Role
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.roster import Address, Roster
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.warning.state import AlertVersion, WarningState

_GATEWAY_HEARTBEAT_INTERVAL_S = 0.5
_FIRST_HEARTBEAT_DELAY_S_MAX = 2.0
_RESULTS_INTERVAL_S = 0.01
_SUSPECTS_INTERVAL_S = 0.02
_PICK_LIFE_AFTER_STEP_S = 3.0
_LONG_INPUT_DATAGRAM_COUNT = 16
_LAG_TIMER_S = 0.001


class MeshNode:
    """`seed` must be random and differ at every boot. `epoch_changes` are those stored by earlier boots."""

    def __init__(
        self,
        roster: Roster,
        node_index: int,
        key: SigningKey,
        seed: int,
        epoch_changes: Sequence[EpochChange] = (),
    ) -> None:
        self.node_index = node_index
        self.key = key
        self._clock = clock = Clock()
        self._rng = rng = random.Random(seed)
        self._scheduler = scheduler = Scheduler(clock, rng)
        self._member = member = LocalMember(roster, node_index, key, clock)
        self._events = events = EventTable()
        self._effects = effects = EffectQueue()
        phase = PhaseTracker(clock, lambda: member.is_network_small)

        self.counters = member.counters
        self._links = links = Links(roster, node_index, key, clock, rng, member.counters)
        self.paths = links.paths
        self._detector = detector = FailureDetector(node_index, clock)
        self._channel = channel = Channel(member, links, scheduler, detector)
        probes = ProbeScheduler(member, scheduler, channel, detector, phase, rng)
        self._majority_monitor = majority_monitor = MajorityMonitor(member, detector, probes)

        create_route = partial(
            Route, member, scheduler, channel, detector, probes, majority_monitor, phase, events
        )
        self._routes = routes = Routes(member, create_route)
        context = NodeContext(
            member,
            scheduler,
            channel,
            detector,
            probes,
            majority_monitor,
            phase,
            events,
            effects,
            rng,
            routes,
        )
        self._roles = RoleTable(context)
        self._area_reporter = AreaReporter(context)
        self._reporter = Reporter(member, clock, detector.health, phase, events, routes)
        self._widening = WideningMonitor(
            scheduler.create_timer,
            detector,
            probes,
            phase,
            self._reporter.is_level_urgent,
            lambda: [] if member.cell is None else [routes.get_cell_route(member.cell)],
            self._reporter.resend_reports,
        )
        self._reporter.on_urgent_level = self._widening.record_level
        self.silent_test = SilentTestOrigin(member, channel, rng)
        self._test_forwarder = SilentTestForwarder(member, clock, channel, routes, self._roles.can_vote)
        self._roster_exchange = RosterExchange(
            links.table,
            key,
            member.chain,
            scheduler,
            rng,
            lambda blocks: effects.pending.roster_blocks.extend(blocks),
        )
        self._clock_monitor = ClockMonitor(
            member, scheduler, channel, detector, events, rng, self._handle_clock_corrected
        )
        self._gossip = Gossip(
            context,
            self._clock_monitor,
            self._handle_events_changed,
            self._handle_epoch_changed,
        )

        self._results_timer = scheduler.create_timer(self._handle_results)
        self._suspects_timer = scheduler.create_timer(self._handle_suspects_changed)
        self._heartbeat_timer = scheduler.create_timer(self._send_heartbeat)
        self._periodic_timer = scheduler.create_timer(self._send_periodic_heartbeat)
        self._lag_timer = scheduler.create_timer(lambda: None)
        self._discard_timer = scheduler.create_timer(self._discard_old_picks)
        self._path_timer: Timer = scheduler.create_timer(
            lambda: self._path_timer.start(self.paths.run_round())
        )
        detector.on_result = partial(self._results_timer.start_throttled, _RESULTS_INTERVAL_S)
        detector.on_suspects_changed = partial(self._suspects_timer.start_throttled, _SUSPECTS_INTERVAL_S)
        self.protocol_monitor = ProtocolMonitor(links.table)
        links.on_refused = self._handle_refused_datagram
        self._roster_exchange.on_revoked = member.record_revocation_notice
        channel.on_roster_version = self._roster_exchange.handle_peer_version
        self.chain.restore_changes(epoch_changes)

    @property
    def roster(self) -> Roster:
        return self._member.roster

    @property
    def is_revoked(self) -> bool:
        return self._member.is_revoked or self.roster.is_revoked(self.node_index)

    @property
    def chain(self) -> EpochChain:
        return self._member.chain

    @property
    def clock_offset_s(self) -> float | None:
        """The peers' time minus the host's, or None if it is unknown."""
        return self._clock.compute_offset_s(Instant(self._clock.monotonic, self._clock.host_wall))

    @property
    def has_synchronized_events(self) -> bool:
        """Whether this process has caught up with a replica, and has passed on that replica's versions."""
        return self._gossip.is_synchronized

    def compute_clock_offset_s(self, now: Instant) -> float | None:
        """Like `clock_offset_s`, but also right if the host's clock has stepped since the last input."""
        return self._clock.compute_offset_s(now)

    def list_trusted_certificates(self) -> list[Certificate]:
        """Include those that arrived too late to be delivered."""
        return [entry.certificate for entry in self._events if entry.is_trusted]

    def list_untrusted_versions(self) -> list[AlertVersion]:
        """Return the verified emergency certificates that have expired without being trusted."""
        entries = (
            item for item in self._events if not (item.is_trusted or item.can_start_warning(self._clock))
        )
        return [AlertVersion(entry.certificate, entry.deadline) for entry in entries]

    def list_district_records(self) -> list[bytes]:
        """Return the packed observations of each aggregator in the district, if this is an associator."""
        associators = (machine for machine in self._roles if isinstance(machine, Associator))
        return [data for associator in associators for data in associator.list_district_records()]

    def count_reachable_peers(self) -> int:
        return len(self._detector.list_reachable(IDLE_TIMEOUT_S))

    def is_committee_reachable(self) -> bool:
        """Return whether a regular or emergency committee answers, from no later epoch.

        Only a gateway keeps this current.
        """
        start_time = self._clock.monotonic - HEARTBEAT_INTERVAL_S
        replicas = self._routes.get_committee_route().get_replicas()
        answered_count = sum(
            self._detector.is_reachable(replica, start_time)
            and self.chain.has_reached(self._channel.get_peer_epoch(replica))
            for replica in replicas
        )
        return answered_count >= self.chain.current.majority

    def describe_committee_problem(self) -> str | None:
        return describe_committee_problem(self.chain, self._detector)

    def list_upstream_peers(self) -> tuple[int, ...]:
        """Return the replicas that answer this node's heartbeats, at every tier that it addresses."""
        replicas = self._routes.list_upstream_replicas()
        start_time = self._clock.monotonic - IDLE_TIMEOUT_S
        return tuple(peer for peer in replicas if self._detector.is_reachable(peer, start_time))

    def has_regular_majority(self) -> bool | None:
        """Return whether most regular committee members are unsuspected, or None if none is addressed."""
        if not self._member.has_upper_role:
            return None
        return not self._majority_monitor.is_majority_missing()

    def get_next_deadline(self) -> float:
        """Return the monotonic time at which `run_timers` is due."""
        return self._scheduler.get_next_deadline()

    def start(self, now: Instant) -> Effects:
        self._begin_input(now)
        self._gossip.start()
        self._path_timer.start()
        is_gateway = self._member.cell is None
        delay_s = 0 if is_gateway else self._rng.uniform(0, _FIRST_HEARTBEAT_DELAY_S_MAX)
        self._heartbeat_timer.start(delay_s)
        self._clock_monitor.start(delay_s + _FIRST_HEARTBEAT_DELAY_S_MAX)
        self._handle_epoch_changed()
        return self._finish_input()

    def restore_certificates(self, certificates: Sequence[Certificate], now: Instant) -> Effects:
        """Offer the peers the `certificates_to_upload` of earlier boots, which nobody else may have."""
        self._begin_input(now)
        self._gossip.restore_certificates(certificates)
        alerts = (certificate.alert for certificate in certificates)
        self._member.restored_alerts = [alert for alert in alerts if alert.is_live(self._clock.wall)]
        self._handle_events_changed()
        return self._finish_input()

    def restore_warnings(self, states: Iterable[WarningState], now: Instant) -> Effects:
        """Deliver no version below those of `states`, which an earlier boot's siren has stored."""
        self._begin_input(now)
        self._gossip.restore_versions(version.certificate for state in states for version in state.versions)
        return self._finish_input()

    def restore_picks(self, saved_picks: Sequence[SavedPick], now: Instant) -> Effects:
        """Report an earlier process's fresh picks again, since their aggregators may have restarted too."""
        self._begin_input(now)
        for saved in saved_picks:
            if saved.has_known_age(now) and saved.pick.node_index == self.node_index:
                self._reporter.report_pick(saved.pick, saved.trigger, saved.emitted.monotonic, saved.update)
        return self._finish_input()

    def run_timers(self, now: Instant, has_unread_datagrams: bool = False) -> Effects:
        """`has_unread_datagrams` means that answers may be waiting in the socket."""
        self._begin_input(now)
        self._detector.health.has_unread_datagrams = has_unread_datagrams
        while True:
            try:
                self._drain_loopback()
                if not self._scheduler.run_next_timer():
                    return self._finish_input()
            except VerificationError:
                # A deferred message proved invalid.
                self.counters["dropped.invalid"] += 1
            except Exception:
                # The next call returns the effects of the timers that have run.
                self._lag_timer.start()
                raise

    def receive_datagram(self, payload: bytes, source: Address, now: Instant) -> Effects:
        self._begin_input(now)
        if payload.startswith(roster_datagrams.DATAGRAM_TYPE):
            self._roster_exchange.receive_datagram(payload, source)
        elif (received := self._channel.receive_datagram(payload, source)) is not None:
            self._handle_message(*received)
        return self._finish_input()

    def record_datagram_cost(self, duration_s: float) -> None:
        """Report how long one datagram took to handle, from which a slow board predicts its backlog."""
        self._detector.health.add_datagram_cost(duration_s)

    def report_trigger(
        self, trigger: Trigger, sequence: int, now: Instant, is_host_time: bool = True
    ) -> tuple[Pick, Effects]:
        """Sign a pick for the caller to log, and send it to the mesh unless it is too old.

        `is_host_time` means that the host's clock stamped the samples, so that its correction applies.
        """
        self._begin_input(now)
        return self._reporter.report_trigger(trigger, sequence, is_host_time), self._finish_input()

    def report_amplitude(self, update: AmplitudeUpdate, now: Instant) -> Effects:
        self._begin_input(now)
        self._reporter.report_amplitude(update)
        return self._finish_input()

    def set_sensing(self, is_sensing: bool, now: Instant, is_late: bool = False) -> Effects:
        """Report whether the sensor works. Without one, silence is no evidence against a quake."""
        self._begin_input(now)
        if (is_sensing, is_late) != (self._member.is_sensing, self._member.is_late):
            self._member.is_sensing, self._member.is_late = is_sensing, is_late
            self._heartbeat_timer.start_throttled(1.0)
        return self._finish_input()

    def set_alarm_intensity(self, alarm_intensity: float) -> None:
        """Call it before the first heartbeat, which passes the siren's threshold to the aggregators."""
        self._member.alarm_intensity = alarm_intensity

    def set_revoked(self, is_revoked: bool) -> None:
        """Revoked nodes keep their last roster, so their picks would otherwise form a quorum of their own."""
        self._member.is_revoked_by_catalog = is_revoked

    def submit_order(self, certificate: Certificate, now: Instant) -> Effects:
        """Deliver and spread a drill or cancellation. Raises VerificationError if it is invalid."""
        self._begin_input(now)
        verify_certificate(self.chain, certificate)
        self._channel.send(self.node_index, messages.Announcement(Role.MEMBER, certificate))
        self._drain_loopback()  # The announcement gets its age from the table.
        # Whichever candidates answer distribute it, as they would their own certificate.
        announcement = messages.Announcement(Role.COMMITTEE, certificate)
        self._routes.get_committee_route().publish(certificate.alert.event_id, announcement)
        return self._finish_input()

    def send_silent_test(self, test_id: int, now: Instant) -> Effects:
        """Start or repeat a gateway's silent test. `silent_test` then shows how far it has come."""
        self._begin_input(now)
        self.silent_test.send_test(test_id)
        return self._finish_input()

    def send_sensor_probes(self, nodes: list[int], now: Instant) -> Effects:
        """Ask `nodes` whether their sensors work. `silent_test.probed_nodes` collects the answers."""
        self._begin_input(now)
        self.silent_test.send_probes(nodes)
        return self._finish_input()

    def replace_roster(self, roster: Roster, now: Instant) -> Effects:
        """Switch to a later roster version. Recent picks and committee state are kept."""
        self._begin_input(now)
        if roster.version > self.roster.version:
            self._member.replace_roster(roster)
            self._links.replace_roster(roster)
            self._path_timer.start()
            with self._gossip.track_chain():
                self.chain.replace_keys(roster)
                self._routes.handle_roster_changed()
                self._roles.handle_roster_changed()
            self._reporter.resend_reports()
            self._gossip.handle_roster_changed()
            self._roster_exchange.handle_roster_changed(
                self._member.has_upper_role or self._member.cell is None
            )
            self._handle_epoch_changed()
            self._heartbeat_timer.start()
        return self._finish_input()

    def _begin_input(self, now: Instant) -> None:
        idle_s = now.monotonic - self._clock.monotonic
        lag_s = (
            min(idle_s, now.monotonic - self._scheduler.get_next_deadline()) if idle_s >= LAG_S_MIN else 0.0
        )
        if self._clock.advance(now):
            self._discard_old_picks()
            self._discard_timer.cancel()
            self._discard_timer.start(_PICK_LIFE_AFTER_STEP_S)
        if lag_s >= LAG_S_MIN and self._detector.health.add_lag(lag_s, idle_s):
            self._detector.discard_suspicions()

    def _discard_old_picks(self) -> None:
        """If the peers' clocks stepped back with this one, they would take old picks for fresh ones."""
        cutoff_time = self._clock.monotonic - _PICK_LIFE_AFTER_STEP_S
        self._routes.discard_publications(cutoff_time)
        self._reporter.discard_picks(cutoff_time)
        for role in self._roles:
            role.discard_picks(cutoff_time)

    def _finish_input(self) -> Effects:
        if self._channel.loopback:
            self._drain_loopback()
        self._gossip.update_synchronization()
        effects, table = self._effects.take_effects(), self._links.table
        if table.outbox:
            effects.datagrams, table.outbox = table.outbox, effects.datagrams
            if len(effects.datagrams) >= _LONG_INPUT_DATAGRAM_COUNT:
                # The clock stands still during one input. This timer's lag shows how late the datagrams left.
                self._lag_timer.start(_LAG_TIMER_S)
        return effects

    def _drain_loopback(self) -> None:
        loopback = self._channel.loopback
        while loopback:
            self._handle_message(self.node_index, loopback.popleft())

    def _handle_message(self, sender: int, message: messages.Message) -> None:
        try:
            match message:
                # The most frequent messages come first.
                case messages.Summary():
                    self._roles.handle_message(sender, message)
                case messages.PickReport():
                    self._roles.handle_message(sender, message)
                    if sender != self.node_index and message.pick.node_index == sender:
                        self._effects.pending.peer_picks.append(message.pick)
                case messages.Announcement() | messages.Inventory() | messages.EpochUpdate():
                    self._gossip.handle_message(sender, message)
                case messages.DeliveryReport():
                    self._gossip.handle_message(sender, message)
                case messages.ArchiveNotice() | messages.ArchiveQuery() | messages.ArchivePage():
                    self._gossip.handle_message(sender, message)
                case messages.TrustNotice() | messages.TrustQuery() | messages.LinkAnnouncement():
                    self._gossip.handle_message(sender, message)
                case messages.Accepted() if self._member.cell is None:
                    self._gossip.handle_votes(sender, message)
                case messages.Heartbeat():
                    if sender != self.node_index:
                        self._gossip.compare_digest(sender, message)
                    self._roles.handle_message(sender, message)
                case messages.AreaQuery():
                    self._area_reporter.handle_query(sender, message)
                case messages.SilentTest():
                    self._test_forwarder.handle_test(message)
                case messages.SilentTestReply():
                    self.silent_test.handle_reply(sender, message)
                case messages.Ping() | messages.Ack():
                    pass
                case _:
                    self._roles.handle_message(sender, message)
        except VerificationError:
            self._channel.penalize_peer(sender)

    def _send_periodic_heartbeat(self) -> None:
        cell = self._member.cell
        if cell is not None and (delay_s := self._routes.get_cell_route(cell).get_heartbeat_delay_s()):
            self._periodic_timer.start(delay_s)
        else:
            self._send_heartbeat()

    def _send_heartbeat(self) -> None:
        # The periodic heartbeats count as runs of the throttled timer.
        self._heartbeat_timer.last_run_time = self._clock.monotonic
        self._periodic_timer.cancel()
        self._gossip.archive_old_events()
        if self._member.cell is None:
            self._periodic_timer.start(self._scheduler.add_jitter(_GATEWAY_HEARTBEAT_INTERVAL_S))
            self._routes.get_committee_route().send_heartbeat()
        else:
            self._periodic_timer.start(self._scheduler.add_jitter(HEARTBEAT_INTERVAL_S))
            self._routes.get_cell_route(self._member.cell).send_heartbeat()
            self._routes.recheck_associators()
        self._roles.request_regular_membership()
        self._roles.stop_idle_roles()

    def _handle_refused_datagram(self, payload: bytes, source: Address) -> None:
        self._roster_exchange.notify_revoked_sender(payload, source)
        self.protocol_monitor.inspect_datagram(payload, source)

    def _handle_results(self) -> None:
        self._routes.handle_results()
        self._widening.handle_results()
        self._roles.handle_results()
        self._gossip.handle_results()

    def _handle_suspects_changed(self) -> None:
        self._routes.handle_suspects_changed()
        self._gossip.handle_suspects_changed()
        self._roster_exchange.send_introductions(self._detector.suspects | self._detector.late_peers)
        for role in self._roles:
            role.handle_suspects_changed()

    def _handle_clock_corrected(self) -> None:
        self._gossip.handle_clock_corrected()
        # The digest in a heartbeat fetches the certificates that seemed to come from the future.
        self._heartbeat_timer.start()

    def _handle_events_changed(self) -> None:
        self._area_reporter.handle_events_changed()
        for role in self._roles:
            role.handle_events_changed()

    def _handle_epoch_changed(self) -> None:
        self._routes.handle_epoch_changed()
        self._gossip.handle_epoch_changed()
        self._roles.request_regular_membership()
        self._suspects_timer.start()
