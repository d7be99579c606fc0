"""The earliest time at which the detection rule confirms a quake, if every pick reaches it at once."""

import math
from collections import defaultdict

import numpy as np

from quakemesh.seismology.detector import Detector

STEP_S = 0.01
# A detector searches at most every 35 ms, so this many take turns to cover every step.
_PHASE_COUNT = 4


def find_confirmation_time(roster, timed_observations, offline_nodes, end_time):
    """Return the first confirmation before `end_time` in any district, or infinity.

    `timed_observations` pairs each observation with the time from which it is known. The detectors know
    `offline_nodes` without polling, and remember no earlier quake.
    """
    topology = roster.topology
    cell_inputs = defaultdict(list)
    for item in timed_observations:
        cell_inputs[topology.get_cell(item[1].node_index)].append(item)
    district_inputs = {
        district: [item for cell in topology.get_covered_cells(district) for item in cell_inputs[cell]]
        for district in range(len(topology.district_cells))
    }
    best_time = math.inf
    for district, inputs in sorted(district_inputs.items(), key=lambda item: -len(item[1])):
        inputs.sort(key=lambda item: item[0])
        for phase in range(_PHASE_COUNT):
            if inputs and inputs[0][0] < (limit := min(best_time, end_time)):
                detector = Detector(roster.stations, topology.get_covered_nodes(district))
                detector.set_live(offline_nodes, np.zeros(len(offline_nodes), dtype=bool))
                times = np.arange(inputs[0][0] + phase * STEP_S, limit, _PHASE_COUNT * STEP_S)
                best_time = min(best_time, _replay_inputs(detector, inputs, times.tolist()))
    return best_time


def _replay_inputs(detector, inputs, evaluation_times):
    pending = inputs[::-1]
    for now in evaluation_times:
        while pending and pending[-1][0] <= now:
            detector.add_observation(pending.pop()[1])
        if detector.evaluate(now).detections:
            return now
    return math.inf
