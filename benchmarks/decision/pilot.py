"""Whether homes within one noise footprint are warned before the S wave of real quakes, by intensity."""

import math
from collections import defaultdict

import numpy as np

from benchmarks.decision.evaluate import FIRST_TEST_SEED
from benchmarks.detection.common import find_decision_time, format_percentiles, map_seeds
from benchmarks.quakes.cases import generate_quake_case
from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.simulation.city import generate_city_in_area


def run_seed(split, seed):
    """Return the median intensity, and the times from the first P to the decision and to the S wave."""
    rng = np.random.default_rng(seed)
    city = generate_city_in_area(rng.integers(8, 41), rng.uniform(0.3, 2.0), seed, rng.uniform(0.03, 0.2))
    case = generate_quake_case("real", split, seed, city, duration_s=25)
    (truth,) = case.quakes
    time = find_decision_time(case.stations, [np.arange(len(city.stations))], case.picks)
    intensity = int(np.median(compute_intensity(truth.peak_accelerations)).clip(2, 5))
    return intensity, time - truth.first_p_time, np.median(truth.s_times) - truth.first_p_time


def main(split: str = "test", first_seed: int = FIRST_TEST_SEED, seeds: int = 1000, workers: int = 2):
    groups = defaultdict(list)
    for intensity, *delays_s in map_seeds(run_seed, (split,), first_seed, seeds, workers).values():
        groups[intensity].append(delays_s)
    print("intensity (2: under 3; 5: at least 5) | cases | before S | never | first P to decision, p50/p90 s")
    for intensity, rows in sorted(groups.items()):
        decision_s, s_wave_s = np.transpose(rows)
        latencies = format_percentiles(decision_s[decision_s < math.inf], (50, 90))
        print(
            intensity,
            len(rows),
            (decision_s < s_wave_s).sum(),
            np.isinf(decision_s).sum(),
            latencies,
            sep=" | ",
        )
