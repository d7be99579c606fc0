"""The CPU time that tracking takes in the first 3 s of a quake, at the district that is nearest to it."""

import time
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np

from benchmarks.detection.common import list_districts
from benchmarks.quakes.cases import generate_quake_case
from quakemesh.mesh.roles.detector_warm_up import warm_up_detector
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.tracking.tracker import Tracker
from quakemesh.simulation.city import CITY_AREA_KM2, generate_city_in_area

_METHOD_NAMES = ("update_tracks", "start_track", "list_codas", "list_detections")
_EVALUATION_TIMES_S = np.arange(-1.0, 3.0, 0.05)


def measure_tracking_s(case):
    p_times, durations_s = case.quakes[0].p_times, []
    nodes = min(list_districts(case.stations), key=lambda district: p_times[district].mean())
    detector, pending = Detector(case.stations, nodes), case.picks[::-1]

    def add_timer(method):
        def call_method(*arguments, **options):
            start_s = time.thread_time()
            result = method(*arguments, **options)
            durations_s.append(time.thread_time() - start_s)
            return result

        return call_method

    with ExitStack() as stack:
        for name in _METHOD_NAMES:
            stack.enter_context(patch.object(Tracker, name, add_timer(getattr(Tracker, name))))
        for now in (p_times[nodes].min() + _EVALUATION_TIMES_S).tolist():
            while pending and pending[-1].received_time <= now:
                detector.add_observation(pending.pop().observation)
            detector.evaluate(now)
    return sum(durations_s)


def main(nodes: int = 3000, area_km2: float = CITY_AREA_KM2, seeds: int = 6):
    """With 3,000 nodes, `--area-km2 110` has the density of the full city."""
    warm_up_detector()
    cities = (generate_city_in_area(nodes, area_km2, seed, 0.2) for seed in range(seeds))
    cases = (generate_quake_case("impulsive", "test", seed, city, 8.0) for seed, city in enumerate(cities))
    times_ms = [1000 * measure_tracking_s(case) for case in cases]
    print(f"{seeds} quakes: mean {np.mean(times_ms):.0f} ms, highest {max(times_ms):.0f} ms")
