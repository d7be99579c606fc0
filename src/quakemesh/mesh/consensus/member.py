"""The committee role of one node: dispatches its messages and runs its timers."""

import math
import random

from quakemesh.mesh.consensus.area_reports import AreaReportTable
from quakemesh.mesh.consensus.driver import Driver
from quakemesh.mesh.consensus.event_merging import KnownEvent
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.mesh.consensus.known_events import build_known_event
from quakemesh.mesh.consensus.monitoring import CommitteeMonitor
from quakemesh.mesh.consensus.proposals import ProposalTable
from quakemesh.mesh.consensus.reconfiguration import EndorsementTable
from quakemesh.mesh.consensus.shaking_reports import ShakingReportTable
from quakemesh.mesh.consensus.witnesses import Witnesses
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.activation import RoleActivation
from quakemesh.mesh.roles.role import RoleMachine
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.messages import (
    Accept,
    Accepted,
    AreaReport,
    CommitteeMessage,
    Endorsement,
    Heartbeat,
    Inventory,
    LeaderRequest,
    LinkRequest,
    LinkVote,
    Promise,
    Proposal,
    ReconfigurationAccepted,
    Reject,
    Resignation,
    Role,
    ShakingReport,
)
from quakemesh.protocol.shadow_mode import began_in_shadow_mode

_HEARTBEAT_INTERVAL_S = 1.0
_BUSY_INTERVAL_S = 0.04


class CommitteeMember(RoleMachine):
    """Runs on the members of the regular epoch, and on candidates that are addressed in their place."""

    role = Role.COMMITTEE

    def __init__(
        self,
        member: LocalMember,
        channel: Channel,
        detector: FailureDetector,
        probes: ProbeScheduler,
        majority_monitor: MajorityMonitor,
        phase: PhaseTracker,
        events: EventTable,
        rng: random.Random,
        routes: Routes,
        activation: RoleActivation,
    ) -> None:
        super().__init__(activation)
        self._member = member
        self._clock = activation.clock
        self._channel = channel
        self._detector = detector
        self._majority_monitor = majority_monitor
        self._phase = phase
        self._events = events
        self._routes = routes
        self._planner = EventPlanner(member.roster.stations)
        self._planner.began_in_shadow_mode = lambda alert, now: began_in_shadow_mode(
            member.roster, alert, now
        )
        self._planner.get_roster_version = lambda: member.roster.version
        witnesses = Witnesses(member, activation.clock, channel, detector, events)
        self._endorsements = EndorsementTable(member, activation.clock, detector, probes, routes, witnesses)
        self._driver = Driver(
            member,
            rng.getrandbits(53),
            self._planner,
            activation.clock,
            channel,
            detector,
            majority_monitor,
            phase,
            routes,
            events,
            witnesses,
        )
        self._monitor = CommitteeMonitor(member, activation.clock, detector, majority_monitor, phase, routes)
        self._step_timer = activation.create_timer(self._run_step)
        self._proposals = ProposalTable(
            member,
            activation.clock,
            channel,
            detector,
            probes,
            majority_monitor,
            events,
            routes,
            self._planner,
            activation.create_timer,
            self._step_timer.start,
        )
        self._shaking = ShakingReportTable(member, activation.clock, detector, routes, self._planner)
        self._areas = AreaReportTable(
            member, activation.clock, channel, detector, events, routes, self._planner
        )
        self._review_timer = activation.create_timer(self.handle_suspects_changed)
        self._heartbeat_timer = activation.create_timer(self._send_heartbeats)
        self._heartbeat_timer.start()
        self._catch_up_deadline = self._fetch_gateway_events()
        self.handle_events_changed()

    def can_vote(self) -> bool:
        return self._driver.has_leader(is_emergency=False)

    def handle_heartbeat(self, sender: int, heartbeat: Heartbeat) -> None:
        if heartbeat.is_urgent:
            self._monitor.check_members()
        district = self._member.roster.topology.get_district(sender)
        # The heartbeat of another member is no claim to be an associator.
        if district is not None and sender not in self._member.chain.current.members:
            route = self._routes.get_district_route(district)
            if heartbeat.is_urgent:
                route.verify_claim(sender)
            elif not route.is_replica(sender):
                route.check_replicas()

    def handle_message(self, sender: int, message: CommitteeMessage) -> None:
        match message:
            case Proposal():
                self._handle_proposal(sender, message)
                return
            case ShakingReport():
                if not self._shaking.add_report(sender, message):
                    return
                # The first version seldom alarms, so a leader that has failed since then must be replaced
                # too.
                self._majority_monitor.request_results(self._detector.health.timeout_s)
                self._review_timer.start(self._detector.health.timeout_s + _BUSY_INTERVAL_S)
            case AreaReport():
                self._areas.add_report(sender, message)
            case Resignation():
                self._driver.handle_resignation(sender, message)
            case LinkRequest() | LinkVote():
                self._driver.handle_link_message(sender, message)
            case Endorsement():
                if reconfiguration := self._endorsements.add_endorsement(message):
                    self._driver.propose_reconfiguration(reconfiguration)
            case Promise() | ReconfigurationAccepted() | Reject():
                self._driver.handle_reply(sender, message)
            case Accept() | Accepted() if self._detector.health.has_just_resumed:
                pass  # During the pause, the others have probably decided without this member.
            case Accepted():
                self._driver.handle_votes(sender, message)
            case _:
                self._handle_request(sender, message)
        self._step_timer.start()

    def handle_suspects_changed(self) -> None:
        self._proposals.review_proposals()
        self._step_timer.start()

    def handle_events_changed(self) -> None:
        entries = list(self._events)
        events = [build_known_event(entry, self._member.chain.current) for entry in entries]
        for alert in self._member.restored_alerts:
            # A quake that is proposed again after a restart keeps its ID and its area.
            if alert.is_live(self._clock.wall) and not alert.drill:
                events.insert(0, KnownEvent(alert, is_trusted=False, is_delivered=False))
                self._planner.earlier_areas.add_area(alert.event_id, alert.get_alarm_area())
        self._planner.set_events(events)
        # A merge must not be the first version of an ID that any member delivers.
        self._planner.may_merge = not any(entry.is_delivery_pending for entry in entries)
        self._areas.request_reports()
        self._proposals.review_emergency_alerts()
        self._step_timer.start()

    def adopt_roster(self) -> bool:
        self._planner.set_stations(self._member.roster.stations)
        self._proposals.adopt_roster()
        self.activation.route = self._routes.get_committee_route()
        return True

    def discard_picks(self, cutoff_time: float) -> None:
        self._planner.remove_detections()
        self._proposals.discard_proposals(cutoff_time)

    def _fetch_gateway_events(self) -> float:
        """Return the time by which a gateway has answered or counts as unreachable.

        A committee announces an ID to the gateways first, so only they may hold it after its restart.
        """
        member = self._member
        if member.node_index not in member.chain.current.members or not member.roster.gateway_indexes:
            return -math.inf
        inventory = Inventory(member.chain.current.number, self._events.list_inventory(), needs_reply=False)
        self._channel.broadcast(member.roster.gateway_indexes, Inventory, inventory)
        return self._clock.monotonic + self._detector.health.timeout_s

    def _handle_proposal(self, sender: int, proposal: Proposal) -> None:
        is_new_quake = proposal.event_id is None
        if is_new_quake:
            self._monitor.handle_quake_proposal(proposal.solution.onset_time)
        if self._proposals.add_proposal(sender, proposal):
            if is_new_quake:
                self._monitor.check_members()
                # A standby is believed once the replicas have left a probe unanswered for a timeout.
                self._review_timer.start(self._detector.health.timeout_s + _BUSY_INTERVAL_S)
            # A timer would run only after the datagrams that are waiting in the socket.
            self._step_timer.callback()

    def _handle_request(self, sender: int, request: LeaderRequest) -> None:
        self._driver.handle_request(sender, request)
        if not request.epoch.emergency and request.epoch != self._member.chain.current:
            # The epoch number in a heartbeat makes whichever node is behind catch up.
            self._channel.send(sender, self._member.build_heartbeat(self._events.digest, Role.MEMBER))

    def _send_heartbeats(self) -> None:
        route = self._routes.get_committee_route()
        self._heartbeat_timer.start(self.activation.add_jitter(_HEARTBEAT_INTERVAL_S))
        heartbeat = self._member.build_heartbeat(self._events.digest, Role.MEMBER)
        for peer in dict.fromkeys((*self._member.chain.current.members, *route.get_replicas())):
            self._channel.send_reliably(peer, Heartbeat, heartbeat)
        route.check_replicas()
        route.recheck_suspects()
        self._driver.send_lead()
        self._endorsements.record_outages()
        if self._driver.has_leader(is_emergency=False) and (
            endorsement := self._endorsements.build_endorsement()
        ):
            self._channel.send(self._driver.leader_index, endorsement)
        self._step_timer.start()

    def _run_step(self) -> None:
        is_emergency = self._majority_monitor.is_majority_missing()
        is_quake_waiting = self._planner.has_unpublished_quake(self._clock.wall, is_emergency)
        if is_quake_waiting:
            self._monitor.handle_waiting_quake()
        self._driver.run_step(is_quake_waiting)
        is_catching_up = self._clock.monotonic < self._catch_up_deadline
        if is_catching_up or (is_emergency and self._monitor.is_rechecking_majority):
            self._step_timer.start(_BUSY_INTERVAL_S / 4)
        else:
            self._driver.propose_alerts()
        # An emergency ballot that is prepared during the detection saves the alert one round trip.
        needs_leader = (
            is_emergency
            and self._phase.current is Phase.DETECTING
            and not self._driver.has_leader(is_emergency=True)
        )
        is_busy = self._driver.is_busy or self._planner.earlier_areas.is_waiting(self._clock.wall)
        if is_quake_waiting or needs_leader or is_busy:
            self._step_timer.start(_BUSY_INTERVAL_S)
