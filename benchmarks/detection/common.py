"""Options and functions shared by the detection benchmarks."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.simulation.city import generate_city

FIRST_SEED = 10_000
"""Smaller seeds were used for tuning."""

SITE_DELAYS_S = (0.0, 0.2)


def get_site_delay_s(seed):
    return SITE_DELAYS_S[seed % 2]


def build_city(node_count, layout, seed):
    return generate_city(node_count, layout, seed, get_site_delay_s(seed))


def map_seeds(function, arguments, first_seed, seed_count, worker_count):
    """Return `function(*arguments, seed)` for each seed, as a dictionary by seed."""
    seeds = range(first_seed, first_seed + seed_count)
    with ProcessPoolExecutor(worker_count) as executor:
        return dict(zip(seeds, executor.map(partial(function, *arguments), seeds), strict=True))


def compute_error_km(solution, quake):
    return float(compute_distance_km(solution.latitude, solution.longitude, quake.latitude, quake.longitude))


def format_percentiles(values, percentiles=(50, 99)):
    return "/".join(f"{value:.2f}" for value in np.percentile(values, percentiles)) if len(values) else "-"
