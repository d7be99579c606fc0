"""One detector per district and one event planner, joined without delay or loss, on a virtual clock."""

import heapq
import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from quakemesh.mesh.consensus.event_merging import KnownEvent
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.mesh.roles.associator import PROPOSAL_OBSERVATION_COUNT
from quakemesh.mesh.roles.shaking_monitor import ShakingMonitor
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.topology import Topology
from quakemesh.replay.rejections import RejectionLog
from quakemesh.seismology.alarm_field import ShakingField
from quakemesh.seismology.detector import Detector, Rejection
from quakemesh.seismology.quorum import select_evidence
from quakemesh.seismology.settings import DEFAULT_SETTINGS, DetectorSettings
from quakemesh.seismology.tracking.joint_solution import sample_observations
from quakemesh.seismology.types import PICK_AGE_S_MAX, Detection, Observation, Solution, StationTable

_EVALUATION_INTERVAL_S = 0.02
_EVALUATION_INTERVAL_AFTER_WARNING_S = 0.08
_REVIEW_INTERVAL_S = 0.05
_EVIDENCE_RETRY_INTERVAL_S = 0.2
_UPDATE_CHECK_INTERVAL_S = 0.1
_EVENT_RETENTION_S = 180.0
_PLANNER = -1


class ReceivedPick(NamedTuple):
    """A pick, or an amplitude update of one, with the time at which the associators receive it."""

    received_time: float
    sequence: int
    observation: Observation


class LivenessChange(NamedTuple):
    time: float
    node_index: int
    is_live: bool


class _Proposal(NamedTuple):
    solution: Solution
    evidence: tuple[Pick, ...]


@dataclass(slots=True)
class _District:
    """`proposals` holds the latest one of each quake, by onset time."""

    detector: Detector
    shaking: ShakingField
    monitor: ShakingMonitor
    evaluated_time: float = -math.inf
    reviewed_time: float = -math.inf
    detections: Sequence[Detection] = ()
    shaking_proposal: _Proposal | None = None
    proposals: dict[float, _Proposal] = field(default_factory=dict)


def replay_picks(stations: StationTable, picks: Iterable[ReceivedPick]) -> Iterator[Alert]:
    """Yield the alerts for `picks`, which must be in order of receipt. Every station counts as live."""
    return Replay(stations).process_picks(picks)


class Replay:
    def __init__(
        self,
        stations: StationTable,
        settings: DetectorSettings = DEFAULT_SETTINGS,
        shaking_interval_s: float = _REVIEW_INTERVAL_S,
    ) -> None:
        """A longer `shaking_interval_s` saves CPU time, and delays the growth of the alarm areas."""
        self._shaking_interval_s = shaking_interval_s
        self._stations = stations
        topology = Topology(stations, np.arange(len(stations.site_index)))
        self._districts: list[_District] = []
        self._node_districts: list[list[int]] = [[] for _ in stations.site_index]
        for index in range(len(topology.district_cells)):
            nodes = topology.get_covered_nodes(index)
            detector, shaking = Detector(stations, nodes, settings), ShakingField(stations, nodes)
            self._districts.append(_District(detector, shaking, ShakingMonitor(stations)))
            for node in nodes.tolist():
                self._node_districts[node].append(index)
        self._planner = EventPlanner(stations)
        self._events: dict[str, Alert] = {}
        self._warned_until = -math.inf
        self._timers: list[tuple[float, int]] = []
        self._due_times = dict.fromkeys(range(_PLANNER, 2 * len(self._districts)), math.inf)
        """The timers of the planner, of each district's detector, and of each district's shaking."""
        self._picks: dict[tuple[int, float], ReceivedPick] = {}
        self._pruned_time = -math.inf
        self._rejections = RejectionLog()
        self._has_input_ended = False
        self._recorded_interval = (math.inf, math.inf)

    def process_picks(
        self,
        picks: Iterable[ReceivedPick],
        liveness: Iterable[LivenessChange] = (),
        evaluation_times: Iterable[float] = (),
    ) -> Iterator[Alert]:
        """Yield each alert when it is issued, until no timer is left after the last pick.

        `picks` must be in order of receipt. A node is live until `liveness`, in any order, says otherwise.
        From the first to the last of `evaluation_times`, the detectors run at those times only.
        """
        inputs: Iterable[LivenessChange | ReceivedPick | tuple[float]] = picks
        if changes := sorted(liveness, key=itemgetter(0)):
            inputs = heapq.merge(changes, inputs, key=itemgetter(0))
        if times := sorted(evaluation_times):
            self._recorded_interval = (times[0], times[-1])
            # The inputs of an evaluation have its time, rounded to the millisecond.
            inputs = heapq.merge(inputs, zip(times), key=lambda item: round(item[0] * 1000))
        for item in inputs:
            while self._timers and self._timers[0][0] < item[0]:
                yield from self._run_next_timer()
            if isinstance(item, LivenessChange):
                self._set_live(*item)
            elif isinstance(item, ReceivedPick):
                self._add_pick(*item)
            else:
                for index in range(len(self._districts)):
                    self._evaluate_district(index, item[0])
        self._has_input_ended = True
        while self._timers:
            yield from self._run_next_timer()

    def list_rejections(self) -> list[Rejection]:
        """Return one rejection for each cluster of picks so far that belongs to no event."""
        return self._rejections.list_rejections()

    def _set_live(self, now: float, node_index: int, is_live: bool) -> None:
        for index in self._node_districts[node_index]:
            self._districts[index].detector.set_live(np.array([node_index]), np.array([is_live]))
            self._districts[index].shaking.set_live(np.array([node_index]), np.array([is_live]))
            self._schedule_evaluation(index, now)

    def _schedule_evaluation(self, index: int, now: float) -> None:
        due_time = self._districts[index].evaluated_time + self._get_evaluation_interval_s(now)
        self._start_timer(index, max(now, due_time))

    def _add_pick(self, now: float, sequence: int, observation: Observation) -> None:
        if abs(now - observation.arrival_time) > PICK_AGE_S_MAX:
            return
        if now - self._pruned_time > PICK_AGE_S_MAX:
            self._pruned_time = now
            self._picks = {key: pick for key, pick in self._picks.items() if now - key[1] <= PICK_AGE_S_MAX}
        previous = self._picks.get(key := (observation.node_index, observation.arrival_time))
        self._picks[key] = ReceivedPick(now, previous.sequence if previous else sequence, observation)
        is_level_only = (
            previous is not None
            and observation.peak_amplitude == previous.observation.peak_amplitude
            and observation.duration_s == previous.observation.duration_s > 0
        )
        for index in self._node_districts[observation.node_index]:
            self._districts[index].shaking.add_observation(observation)
            self._schedule_review(index, now)
            self._districts[index].detector.add_observation(observation)
            if not is_level_only:
                self._schedule_evaluation(index, now)

    def _schedule_review(self, index: int, now: float) -> None:
        due_time = self._districts[index].reviewed_time + self._shaking_interval_s
        self._start_timer(len(self._districts) + index, max(now, due_time))

    def _get_evaluation_interval_s(self, now: float) -> float:
        return _EVALUATION_INTERVAL_AFTER_WARNING_S if now < self._warned_until else _EVALUATION_INTERVAL_S

    def _start_timer(self, index: int, due_time: float) -> None:
        if due_time < self._due_times[index]:
            self._due_times[index] = due_time
            heapq.heappush(self._timers, (due_time, index))

    def _run_next_timer(self) -> list[Alert]:
        now, index = heapq.heappop(self._timers)
        if self._due_times[index] == now:
            self._due_times[index] = math.inf
            if index == _PLANNER:
                return self._issue_alerts(now)
            if index >= len(self._districts):
                self._review_shaking(index - len(self._districts), now)
            elif not self._recorded_interval[0] <= now <= self._recorded_interval[1]:
                self._evaluate_district(index, now)
        return []

    def _evaluate_district(self, index: int, now: float) -> None:
        district = self._districts[index]
        district.evaluated_time = now
        detections, _, next_time, rejection = district.detector.evaluate(now)
        if rejection is not None:
            self._rejections.add_rejection(rejection, now)
        if next_time is not None:
            self._start_timer(index, max(next_time, now + self._get_evaluation_interval_s(now)))
        if len(detections) > len(district.detections):
            # The first version should already have the area of the shaking.
            district.detections = detections
            self._review_shaking(index, now)
        district.detections = detections
        if detections or district.proposals:
            district.proposals = {
                item.solution.onset_time: self._propose_detection(
                    index, item, district.proposals.get(item.solution.onset_time), now
                )
                for item in detections
            }

    def _review_shaking(self, index: int, now: float) -> None:
        district, alerts = self._districts[index], list(self._events.values())
        district.reviewed_time = now
        review = district.monitor.review_field(district.shaking, alerts, district.detections, now)
        if review.peaks:
            evidence = self._select_evidence(review.renewing_observations, now)
            self._planner.add_shaking(index, review.peaks, evidence, now)
            self._start_timer(_PLANNER, now)
        previous, district.shaking_proposal = district.shaking_proposal, None
        if review.detection is not None:
            district.shaking_proposal = self._propose_detection(index, review.detection, previous, now)
        self._schedule_review(index, review.next_time)

    def _propose_detection(
        self, index: int, detection: Detection, previous: _Proposal | None, now: float
    ) -> _Proposal:
        # The silence after the end of a recording refutes nothing.
        if (
            previous is not None
            and previous.evidence
            and (
                previous.solution == detection.solution
                or (detection.solution.is_refuted and self._has_input_ended)
            )
        ):
            return previous
        is_new = previous is None or not previous.evidence
        evidence = (
            previous.evidence
            if previous and not is_new
            else self._select_evidence(detection.observations, now)
        )
        if evidence:
            sample = sample_observations(self._stations, detection, PROPOSAL_OBSERVATION_COUNT)
            self._planner.add_detection(index, replace(detection, observations=sample), evidence, now)
            self._start_timer(_PLANNER, now if is_new else now + _UPDATE_CHECK_INTERVAL_S)
        else:
            self._start_timer(index, now + _EVIDENCE_RETRY_INTERVAL_S)
        return _Proposal(detection.solution, evidence)

    def _select_evidence(self, observations: Sequence[Observation], now: float) -> tuple[Pick, ...]:
        """Return the evidence as unsigned picks with the fields that an alert record shows."""
        fresh = [item for item in observations if now - item.arrival_time < PICK_AGE_S_MAX]
        if not fresh:
            return ()
        return tuple(
            Pick(
                item.node_index,
                self._picks[item.node_index, item.arrival_time].sequence,
                round(item.arrival_time * 1000),
                0,
                0,
                b"",
            )
            for item in select_evidence(self._stations, fresh, now) or ()
        )

    def _issue_alerts(self, now: float) -> list[Alert]:
        alerts = self._planner.plan_alerts(now)
        for alert in alerts:
            if alert.event_id not in self._events:
                self._rejections.add_event(alert.solution)
        if alerts:
            self._events = {
                key: alert
                for key, alert in self._events.items()
                if now - alert.issued_time < _EVENT_RETENTION_S
            }
            self._events.update((alert.event_id, alert) for alert in alerts)
            self._warned_until = max(alert.expiry_time for alert in self._events.values())
            self._planner.set_events(map(KnownEvent, self._events.values()))
            solutions = [alert.solution for alert in self._events.values() if alert.status == "active"]
            for district in self._districts:
                district.detector.set_known_events(solutions)
        if alerts or self._planner.has_pending_updates():
            self._start_timer(_PLANNER, now + _UPDATE_CHECK_INTERVAL_S)
        return alerts
