"""Decides whether the mesh or the detector alone made an alert late.

The side's picks are replayed to ideal detectors, which get each pick as it is emitted and know who is
reachable. If any of them confirms the quake in time for an alert to leave, the mesh is at fault.
"""

import math
from collections import deque
from typing import Literal

import numpy as np

from quakemesh.seismology.detector import Detector
from quakemesh.seismology.quorum import select_evidence
from quakemesh.seismology.types import PICK_AGE_S_MAX, Observation, Trigger
from quakemesh.simulation.checker.ground_truth import (
    ALERT_LATENCY_S_MAX,
    GroundTruth,
    QuakeTruth,
    Qualification,
)
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import PickerOutput

LatenessCause = Literal["mesh", "detector"]

_STEP_S = 0.02
# From a node to an aggregator, an associator, the leader, a voter and a gateway.
_HOP_COUNT = 5
_ONSET_LEAD_S_MAX = 3.0

_TimedObservation = tuple[float, Observation]


def find_lateness_cause(cluster: VirtualCluster, truth: GroundTruth) -> LatenessCause | None:
    """Return None if no alert was late or missing, and "detector" if no mesh could have sent any sooner."""
    could_be_timely = [
        _can_confirm_in_time(cluster, truth, quake, qualification)
        for quake in truth.quakes
        for qualification in quake.qualifications
        if quake.expect_alert and _is_late(truth, quake, qualification)
    ]
    if not could_be_timely:
        return None
    return "mesh" if any(could_be_timely) else "detector"


def _is_late(truth: GroundTruth, quake: QuakeTruth, qualification: Qualification) -> bool:
    receipt = truth.find_leaving_receipt(quake, qualification.side)
    return receipt is None or receipt.received_time - qualification.time > ALERT_LATENCY_S_MAX


def _can_confirm_in_time(
    cluster: VirtualCluster, truth: GroundTruth, quake: QuakeTruth, qualification: Qualification
) -> bool:
    """Try the detector of each district, and one of the whole network, as in a fragment."""
    roster, topology = cluster.plan.roster, cluster.plan.roster.topology
    live_nodes = _list_live_nodes(truth, quake, qualification)
    inputs = [item for node in live_nodes for item in convert_outputs(node, cluster.reported_outputs[node])]
    inputs.sort(key=lambda item: item[0])
    transit_s = _HOP_COUNT * cluster.plan.scenario.links.round_trip_ms / 2000
    deadline = qualification.time + ALERT_LATENCY_S_MAX - transit_s
    times = np.arange(quake.first_p_time - 2 * PICK_AGE_S_MAX, deadline, _STEP_S).tolist()
    for nodes in [
        *map(topology.get_covered_nodes, range(len(topology.district_cells))),
        roster.sensor_indexes,
    ]:
        detector = Detector(roster.stations, nodes, roster.detector_settings)
        detector.set_live(nodes, np.isin(nodes, live_nodes))
        pending = deque(item for item in inputs if item[1].node_index in nodes and item[0] >= times[0])
        for now in times:
            while pending and pending[0][0] <= now:
                detector.add_observation(pending.popleft()[1])
            if any(
                detection.solution.onset_time > quake.first_p_time - _ONSET_LEAD_S_MAX
                and select_evidence(roster.stations, detection.observations, now)
                for detection in detector.evaluate(now).detections
            ):
                return True
    return False


def _list_live_nodes(truth: GroundTruth, quake: QuakeTruth, qualification: Qualification) -> list[int]:
    reachability, time = truth.reachability, qualification.time
    return [
        node
        for node, node_id in enumerate(truth.geometry.node_ids)
        if quake.quake.p_arrival_times[node] < math.inf
        and reachability.is_on_side(node_id, qualification.side)
        and not reachability.get_outages(node_id, time, time + ALERT_LATENCY_S_MAX)
    ]


def convert_outputs(node_index: int, outputs: list[PickerOutput]) -> list[_TimedObservation]:
    triggers = {value.arrival_time: value for _, value in outputs if isinstance(value, Trigger)}
    converted = []
    for emitted_s, value in outputs:
        if trigger := triggers.get(value.arrival_time):
            update = (
                (0.0, 0.0, value.frequency_hz, 0.0)
                if isinstance(value, Trigger)
                else (value.duration_s, value.recent_amplitude, value.frequency_hz, trigger.peak_amplitude)
            )
            arrival_time = START_TIME + value.arrival_time
            observation = Observation(
                node_index, arrival_time, value.peak_amplitude, trigger.quality, *update, trigger.phase_hint
            )
            converted.append((START_TIME + emitted_s, observation))
    return converted
