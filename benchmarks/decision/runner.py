"""Runs one detector on a case."""

import math

from quakemesh.seismology.detector import Detector
from quakemesh.seismology.settings import DEFAULT_SETTINGS


def iterate_evaluations(case, end_time, interval_s, settings=DEFAULT_SETTINGS):
    """Yield the time and the detections of each evaluation. Those before the start of the case are sparse."""
    detector, pending = Detector(case.stations, case.nodes, settings), case.picks[::-1]
    detector.set_live(case.nodes, case.is_live[case.nodes])
    now = pending[-1].received_time if pending else math.inf
    while now < end_time:
        while pending and pending[-1].received_time <= now:
            detector.add_observation(pending.pop().observation)
        evaluation = detector.evaluate(now)
        yield now, evaluation.detections
        due_time = min(evaluation.next_time or math.inf, pending[-1].received_time if pending else math.inf)
        now = max(
            due_time, now + interval_s, min(now + (0.2 if case.follows_quake else 2.0), case.start_time)
        )
