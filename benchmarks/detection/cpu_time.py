"""The CPU time of one district's detector: construction, and `evaluate` before, during and after a quake."""

import time
from collections import defaultdict
from itertools import groupby

import numpy as np

from benchmarks.detection.common import FIRST_SEED, build_city, format_percentiles
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.batch import iterate_picks
from quakemesh.simulation.pick_generator.cases import generate_case

INTERVAL_S = 0.02


def main(nodes: int = 2500, first_seed: int = FIRST_SEED, seeds: int = 10):
    durations_ms = defaultdict(list)
    for seed in range(first_seed, first_seed + seeds):
        city = build_city(nodes, "district", seed)
        stations, (picks, (truth,)) = (
            StationTable.from_stations(city.stations),
            generate_case("quake", city, seed),
        )
        start_s = time.thread_time()
        detector = Detector(stations, np.arange(nodes))
        durations_ms["construction"].append(1000 * (time.thread_time() - start_s))
        phase = "quiet"
        for step, batch in groupby(iterate_picks(picks), lambda pick: pick.received_time // INTERVAL_S):
            now = (step + 1) * INTERVAL_S
            if phase == "quiet" and now > truth.first_p_time:
                phase = "first P to detection"
            for pick in batch:
                detector.add_observation(pick.observation)
            start_s = time.thread_time()
            evaluation = detector.evaluate(now)
            durations_ms[phase].append(1000 * (time.thread_time() - start_s))
            if evaluation.detections:
                phase = "after detection"
    for phase, values in durations_ms.items():
        print(f"{phase}: p50/p99 of {len(values)} calls {format_percentiles(values)} ms")
