"""How often the committee joins the solutions of two detectors that know nothing of each other.

One detector has the first quake's P wave. The other starts just before its S wave, or before the P wave of
the next quake, as on the other side of a partition. Each has a part of the nodes.
"""

import math
from collections import Counter

import numpy as np

from benchmarks.detection.common import FIRST_SEED, map_seeds
from benchmarks.quakes.identity import generate_case
from benchmarks.quakes.separation_extract import find_phase
from benchmarks.quakes.separation_views import find_nearest_nodes
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.tracking.events import are_separate_sources, is_same_quake

_EVALUATION_INTERVAL_S = 0.15


def detect_first_wave(rng, case, start_time):
    """Return the true quake, the phase and an early solution of the first wave after `start_time`."""
    node_count = max(6, round(len(case.stations.site_index) * rng.uniform(0.2, 0.8)))
    detector = Detector(case.stations, find_nearest_nodes(rng, case.stations, node_count))
    pending = [pick for pick in reversed(case.picks) if pick.observation.arrival_time > start_time]
    now, end_time, duration_s, detections = -math.inf, math.inf, rng.choice([0.0, 1.0, 3.0]), []
    while pending and now < end_time:
        now = max(now + _EVALUATION_INTERVAL_S, pending[-1].received_time)
        while pending and pending[-1].received_time <= now:
            detector.add_observation(pending.pop().observation)
        detections += detector.evaluate(now).detections[:1]
        if detections:
            end_time = min(end_time, now + duration_s)
    return (*find_phase(case, detections[0]), detections[-1].solution) if detections else None


def list_pairs(case, seed):
    """Return whether they are one quake, and the two solutions, for each pair."""
    rng, pairs = np.random.default_rng([seed, *b"merges"]), []
    if not (first := detect_first_wave(rng, case, -math.inf)) or first[0] < 0:
        return pairs
    for time in (
        np.quantile(case.quakes[0].s_times, 0.1),
        *(item.p_times.min() for item in case.quakes[1:2]),
    ):
        if later := detect_first_wave(rng, case, time - 1.0):
            index, phase, solution = later
            if index == first[0] or (index >= 0 and phase == "P"):
                pairs.append((index == first[0], first[2], solution))
    return pairs


def run_seed(family, node_counts, seed):
    return Counter(
        (is_one_quake, is_same_quake(first, later) and not are_separate_sources(first, later))
        for is_one_quake, first, later in list_pairs(generate_case(family, node_counts, seed), seed)
    )


def main(
    families: list[str],
    nodes: tuple[int, int] = (10, 100),
    first_seed: int = FIRST_SEED,
    seeds: int = 100,
    workers: int = 2,
):
    print("| Family | One quake: joined | Apart | Two quakes: joined | Apart |\n|---|--:|--:|--:|--:|")
    for family in families:
        counts = sum(map_seeds(run_seed, (family, nodes), first_seed, seeds, workers).values(), Counter())
        cells = (
            counts[is_one_quake, is_joined] for is_one_quake in (True, False) for is_joined in (True, False)
        )
        print(f"| `{family}` |", *(f"{cell} |" for cell in cells), flush=True)
