"""The detector, the bare quorum rule, ObsPy's coincidence trigger and PyOcto on the same picks.

Every method gets one batch: the picks from 2 s before the onset of a quake or a noise source until 1.5 s
after it, which is the time allowed for an alert. The CPU time is that of one decision on that batch.
"""

import time
from functools import partial

import numpy as np
from msgspec.structs import replace

from benchmarks.detection.baselines import (
    PyOcto,
    build_trigger_stream,
    find_coincidence_times,
    find_quorum_times,
)
from benchmarks.detection.common import FIRST_SEED, build_city, map_seeds
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.batch import iterate_picks
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, generate_case

CASES = ("quake", "40-percent", "burst", "3-bursts", "thunder", "power-dip")
WINDOW_S = (-2.0, 1.5)
COINCIDENCE_NODE_COUNTS = (35, 65, 95)
# Every n-th station is kept, and an event needs this many picks: just above one, two or three thinned bursts.
PYOCTO_SETTINGS = ((1, 35), (1, 95), (3, 12), (3, 22), (3, 34), (6, 8), (6, 18))


def run_detector(detector, observations, now):
    for observation in observations:
        detector.add_observation(observation)
    return detector.evaluate(now).detections


def prepare_pyocto(city, observations, stride, pick_count_min):
    stations = StationTable.from_stations(city.stations[::stride])
    associator = PyOcto(stations, 0.5, pick_count_min, pick_match_tolerance=0.6)
    thinned = [
        replace(item, node_index=item.node_index // stride)
        for item in observations
        if item.node_index % stride == 0
    ]
    return partial(associator.find_events, thinned)


def run_case(name, node_count, layout, seed):
    """Return, by method, whether it found an event and its CPU time. Setup is not timed."""
    city = build_city(node_count, layout, seed)
    stations = StationTable.from_stations(city.stations)
    picks, quakes = generate_case(name, city, seed)
    start_time, now = np.add(WINDOW_S, quakes[0].first_p_time if quakes else EVENT_TIME).tolist()
    picks = picks.select_rows((picks.arrival_times > start_time) & (picks.arrival_times < now))
    observations = [pick.observation for pick in iterate_picks(picks)]
    methods = {
        "quakemesh": partial(run_detector, Detector(stations, np.arange(node_count)), observations, now),
        "quorum rule": partial(find_quorum_times, stations, observations),
    }
    for count in COINCIDENCE_NODE_COUNTS:
        methods[f"ObsPy, {count} nodes"] = partial(
            find_coincidence_times, build_trigger_stream(observations, start_time, now, WINDOW_S[1]), count
        )
    for stride, count in PYOCTO_SETTINGS:
        methods[f"PyOcto, 1 station in {stride}, {count} picks"] = prepare_pyocto(
            city, observations, stride, count
        )
    results = {}
    for method, decide in methods.items():
        cpu_start_s = time.process_time()
        results[method] = (bool(decide()), time.process_time() - cpu_start_s)
    return results


def main(
    nodes: int = 1000,
    layout: str = "citywide",
    first_seed: int = FIRST_SEED,
    seeds: int = 40,
    workers: int = 2,
):
    results = {
        name: list(map_seeds(run_case, (name, nodes, layout), first_seed, seeds, workers).values())
        for name in CASES
    }
    print(f"alerts in {seeds} cases |", " | ".join(CASES), "| median CPU ms per quake")
    for method in results["quake"][0]:
        counts = (sum(case[method][0] for case in results[name]) for name in CASES)
        cpu_ms = 1000 * np.median([case[method][1] for case in results["quake"]])
        print(method, *counts, f"{cpu_ms:.1f}", sep=" | ")
