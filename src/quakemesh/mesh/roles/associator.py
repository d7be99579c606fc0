"""The second tier: runs the detector on the summaries of one district, and proposes quakes."""

import math
import random
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from quakemesh.mesh.consensus.event_merging import KnownEvent, match_event
from quakemesh.mesh.consensus.proposals import is_evidence_valid
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.effects import EffectQueue
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.activation import RoleActivation
from quakemesh.mesh.roles.detector_warm_up import warm_up_detector
from quakemesh.mesh.roles.district_view import DistrictView
from quakemesh.mesh.roles.evaluation_pacer import EvaluationPacer
from quakemesh.mesh.roles.poller import Poller
from quakemesh.mesh.roles.role import RoleMachine
from quakemesh.mesh.roles.routing import Routes
from quakemesh.mesh.roles.shaking_monitor import ShakingMonitor
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.messages import Proposal, Role, ShakingReport, Summary
from quakemesh.protocol.observations import pack_observation
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.seismology.quorum import select_evidence
from quakemesh.seismology.tracking.events import find_same_quake
from quakemesh.seismology.tracking.joint_solution import sample_observations
from quakemesh.seismology.types import PICK_AGE_S_MAX, Detection, Observation, Solution

PROPOSAL_OBSERVATION_COUNT = 34

_PROPOSAL_INTERVAL_S = 0.2
_SHAKING_LIFETIME_S = 1.0
_COMMITTEE_HEARTBEAT_INTERVAL_S_MIN = 2.0
# The interval grows with the number of districts, so that the committee's load does not.
_COMMITTEE_HEARTBEAT_INTERVAL_S_PER_DISTRICT = 0.2
_REFINING_DISTRICT_COUNT = 16
# If a quake started the role, its warning has left by then.
_WARM_UP_DELAY_S = 3.0


@dataclass(slots=True)
class _Track:
    """One quake across successive evaluations."""

    track_id: int
    detection: Detection
    detected_time: float
    event_id: str | None = None
    evidence: tuple[Pick, ...] = ()
    proposed_solution: Solution | None = None
    proposed_time: float = -math.inf


class Associator(RoleMachine):
    role = Role.ASSOCIATOR

    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        detector: FailureDetector,
        probes: ProbeScheduler,
        majority_monitor: MajorityMonitor,
        phase: PhaseTracker,
        events: EventTable,
        effects: EffectQueue,
        rng: random.Random,
        routes: Routes,
        activation: RoleActivation,
    ) -> None:
        super().__init__(activation)
        self._member = member
        self._clock = activation.clock
        self._detector = detector
        self._phase = phase
        self._events = events
        self._rng = rng
        self._routes = routes
        topology, (_, district) = member.roster.topology, member.get_groups()
        self._district_count = len(topology.district_cells)
        self._is_refining = district % math.ceil(self._district_count / _REFINING_DISTRICT_COUNT) == 0
        self._view = DistrictView(member, scheduler, detector, phase, effects, routes, district)
        detector.health.sender_count = REPLICA_COUNT * len(topology.get_covered_cells(district))
        self._poller = Poller(
            activation, self._view, member, detector, probes, majority_monitor, phase, events, routes
        )
        self._tracks: list[_Track] = []
        self._known_events: list[KnownEvent] = []
        self._shaking = ShakingMonitor(member.roster.stations)
        self._pacer = EvaluationPacer(scheduler, phase, activation.create_timer, self._evaluate)
        self._heartbeat_timer = activation.create_timer(self._send_heartbeat)
        self._heartbeat_timer.start()
        activation.create_timer(self._warm_up_detector).start(_WARM_UP_DELAY_S)
        self.handle_events_changed()

    def stop(self) -> None:
        super().stop()
        self._detector.health.sender_count = 0

    def list_district_records(self) -> list[bytes]:
        _, district = self._member.get_groups()
        return self._view.list_records(self._member.roster.topology.district_cells[district])

    def handle_summary(self, sender: int, summary: Summary) -> None:
        self._detector.health.add_active_sender(sender)
        self._view.add_summary(sender, summary)
        self._pacer.handle_input()

    def handle_results(self) -> None:
        self._poller.handle_results()

    def handle_suspects_changed(self) -> None:
        self._view.handle_suspects_changed()
        self._pacer.handle_input()

    def handle_events_changed(self) -> None:
        self._poller.handle_events_changed()
        reused_ids = {entry.alert.event_id for entry in self._events if entry.has_reused_time}
        if any(track.event_id in reused_ids for track in self._tracks):
            # Its picks are dated in the future, so they would not expire.
            self._tracks = [track for track in self._tracks if track.event_id not in reused_ids]
            self._view.discard_detector()
        entries = [
            entry
            for entry in self._events
            if entry.warning_id and not (entry.alert.drill or entry.has_reused_time)
        ]
        entries.sort(key=lambda entry: entry.alert.version)
        alerts = {entry.alert.event_id: entry.alert for entry in entries}
        known_events = [KnownEvent(alert) for alert in alerts.values() if alert.status != "merged"]
        if known_events != self._known_events:
            self._known_events = known_events
            cancelled = {key: alert.solution for key, alert in alerts.items() if alert.status == "cancelled"}
            self._view.set_known_events(
                [event.alert.solution for event in known_events], [*cancelled.values()]
            )
            for track in self._tracks:
                if track.event_id in cancelled:
                    # It matches again only if it has the P wave of that event.
                    track.event_id = None
            self._pacer.handle_input()

    def discard_picks(self, cutoff_time: float) -> None:
        # Without signed picks nothing is proposed, and a poll returns only those that are still current.
        self._view.discard_signed_picks()
        for track in self._tracks:
            if track.event_id is None:
                track.evidence = ()

    def inherit_state(self, previous: Self) -> None:
        self._view.inherit_state(previous._view)
        self._tracks, self._shaking.history = previous._tracks, previous._shaking.history
        for track in self._tracks:
            # The proposals were discarded with their route, and their evidence may no longer be valid.
            track.proposed_solution, track.proposed_time = None, -math.inf
            if not is_evidence_valid(self._member.roster, track.evidence):
                track.evidence = ()
        self._pacer.handle_input()

    def _warm_up_detector(self) -> None:
        if not self._tracks and self.activation.route.is_replica(self._member.node_index):
            warm_up_detector()

    def _send_heartbeat(self) -> None:
        interval_s = max(
            _COMMITTEE_HEARTBEAT_INTERVAL_S_MIN,
            _COMMITTEE_HEARTBEAT_INTERVAL_S_PER_DISTRICT * self._district_count,
        )
        self._heartbeat_timer.start(self.activation.add_jitter(interval_s))
        self._routes.get_committee_route().send_heartbeat()

    def _evaluate(self) -> None:
        clock = self._clock
        self._member.counters["computed.evaluation"] += 1
        self._tracks = [
            track for track in self._tracks if clock.monotonic - track.detected_time < PICK_AGE_S_MAX
        ]
        try:
            evaluation = self._view.evaluate(is_tracking=bool(self._tracks))
        finally:
            if self._view.needs_retry:
                self._pacer.schedule_evaluation(0.0)
        unmatched_tracks = list(self._tracks)
        for detection in (*evaluation.detections, *self._report_shaking(evaluation.detections)):
            self._propose_track(self._update_track(detection, unmatched_tracks))
        self._poller.handle_evaluation(evaluation.needs_poll)
        if evaluation.next_time is not None:
            self._pacer.schedule_evaluation(evaluation.next_time - clock.wall)

    def _report_shaking(self, detections: Sequence[Detection]) -> list[Detection]:
        """Send the shaking that no alarm area covers. Return the quake, if only that shaking proves one."""
        clock, alerts = self._clock, [event.alert for event in self._known_events]
        review = self._shaking.review_field(self._view.field, alerts, detections, clock.wall)
        if review.peaks:
            evidence = (
                self._select_evidence(review.renewing_observations) if review.renewing_observations else ()
            )
            if review.renewing_observations and not evidence:
                self._poller.request_summaries()
            report = ShakingReport(clock.wall_ms, review.peaks, evidence)
            self._routes.get_committee_route().publish(ShakingReport, report, _SHAKING_LIFETIME_S)
        if review.next_time < math.inf:
            self._pacer.schedule_evaluation(review.next_time - clock.wall)
        return [] if review.detection is None else [review.detection]

    def _update_track(self, detection: Detection, unmatched_tracks: list[_Track]) -> _Track:
        now, solution = self._clock.monotonic, detection.solution
        track = find_same_quake(solution, [(track, track.detection.solution) for track in unmatched_tracks])
        if track is None:
            track = _Track(self._rng.getrandbits(32), detection, now)
            self._tracks.append(track)
        else:
            unmatched_tracks.remove(track)
            track.detection, track.detected_time = detection, now
        if track.event_id is None and (event := match_event(solution, self._known_events)):
            track.event_id = event.alert.event_id
        return track

    def _propose_track(self, track: _Track) -> None:
        detection = track.detection
        if detection.solution == track.proposed_solution:
            return
        if track.event_id is not None and track.proposed_solution is None and not self._is_refining:
            return
        delay_s = track.proposed_time + _PROPOSAL_INTERVAL_S - self._clock.monotonic
        if delay_s > 0:
            self._pacer.schedule_evaluation(delay_s)
            return
        track.evidence = track.evidence or self._select_evidence(detection.observations)
        if not track.evidence:
            if track.event_id is None and self._phase.current is not Phase.QUIET:
                self._poller.request_summaries()
            return
        sample = sample_observations(self._member.roster.stations, detection, PROPOSAL_OBSERVATION_COUNT)
        records = b"".join(map(pack_observation, sample))
        content = (detection.solution, records, track.evidence, track.event_id, detection.is_backlog)
        proposal = Proposal(track.track_id, self._clock.wall_ms, *content)
        if track.event_id is None and track.proposed_solution is None:
            self._view.start_snapshot(detection.solution.origin_time)
        track.proposed_solution, track.proposed_time = detection.solution, self._clock.monotonic
        lifetime_s = max(
            _PROPOSAL_INTERVAL_S, self._clock.get_remaining_life_s(track.evidence[0].arrival_time)
        )
        self._routes.get_committee_route().publish(track.track_id, proposal, lifetime_s)
        self._routes.get_committee_route().start_monitoring()

    def _select_evidence(self, observations: Sequence[Observation]) -> tuple[Pick, ...]:
        """Return verified picks of `observations` that prove a quorum, or nothing if too few have arrived."""
        candidates = {
            observation: picks
            for observation, picks in self._view.find_signed_picks(observations).items()
            if self._clock.is_fresh(observation.arrival_time)
        }
        established = {
            observation: picks
            for observation, picks in candidates.items()
            if not self._member.is_new_member(observation.node_index)
        }
        # A committee member that lacks a new member's key would first have to fetch the roster.
        return self._verify_quorum(established) or (
            self._verify_quorum(candidates) if len(candidates) > len(established) else ()
        )

    def _verify_quorum(self, candidates: dict[Observation, list[Pick]]) -> tuple[Pick, ...]:
        stations, now = self._member.roster.stations, self._clock.wall
        while selected := select_evidence(stations, list(candidates), now):
            evidence = []
            for observation in selected:
                if (pick := next(filter(self._member.is_pick_valid, candidates[observation]), None)) is None:
                    del candidates[observation]
                else:
                    evidence.append(pick)
            if len(evidence) == len(selected):
                return tuple(evidence)
        return ()
