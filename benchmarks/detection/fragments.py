"""The detector alone, with perfect liveness, in small networks and in the fragments that partitions leave.

Each seed is a network whose waveforms go through the picker: one quake, in every third seed with a burst
around it, and bursts without a quake.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from benchmarks.detection.common import (
    FIRST_SEED,
    build_city,
    find_decision_time,
    format_percentiles,
    list_districts,
    map_seeds,
)
from benchmarks.detection.waveform_picks import pick_city, sort_picks
from benchmarks.qualifying_pick import find_qualifying_time, select_p_picks
from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.city import City
from quakemesh.simulation.noise import draw_burst
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import Quake, compute_p_arrival_times, draw_quake

# Node count, layout and district size limit. The count is odd, so each gets both kinds of site delay.
NETWORKS = (
    (12, "citywide", DISTRICT_SIZE_MAX),
    (30, "citywide", DISTRICT_SIZE_MAX),
    (80, "citywide", DISTRICT_SIZE_MAX),
    (200, "citywide", DISTRICT_SIZE_MAX),
    (400, "citywide", 200),
    (120, "district", DISTRICT_SIZE_MAX),
    (400, "district", DISTRICT_SIZE_MAX),
)
FRAGMENT_SHARES = (0.03, 0.1, 0.3, 0.5, 0.7)
LATENCY_LIMITS_S = (1.0, 1.3)
SHAKING_S = 3.2
BURST_COUNT = 3


class Trial(NamedTuple):
    """`noise_picks` has the picks of each burst alone, and of two together."""

    city: City
    district_size_max: int
    quake: Quake
    quake_picks: list
    noise_picks: list[list]


def generate_trial(seed):
    node_count, layout, district_size_max = NETWORKS[seed % len(NETWORKS)]
    rng, city = np.random.default_rng(seed), build_city(node_count, layout, seed)
    quake = draw_quake(city, seed, EVENT_TIME)
    burst_times = compute_p_arrival_times(city, quake).min() + rng.uniform(-6, 3, int(seed % 3 == 0))
    quake_picks = pick_city(
        city, quake, [draw_burst(city, time, seed) for time in burst_times], seed, SHAKING_S
    )
    noise_picks = [
        pick_city(city, None, [draw_burst(city, time, seed)], seed, SHAKING_S)
        for time in EVENT_TIME + rng.uniform(0, 0.3, BURST_COUNT)
    ]
    noise_picks.append(sort_picks(noise_picks[0] + noise_picks[1]))
    return Trial(city, district_size_max, quake, quake_picks, noise_picks)


def draw_fragments(trial, seed):
    """Return the live nodes of the whole network, and on each side of a random, radial and straight cut."""
    rng, city = np.random.default_rng(seed), trial.city
    east_km, north_km = city.projection.to_km(trial.quake.latitude, trial.quake.longitude)
    node_count = len(city.stations)
    fragments = [np.ones(node_count, dtype=bool)]
    for keys in (
        rng.random(node_count),
        np.hypot(city.east_km - east_km, city.north_km - north_km),
        city.east_km,
    ):
        is_inside = keys.argsort().argsort() < rng.choice(FRAGMENT_SHARES) * node_count
        fragments += [is_inside, ~is_inside]
    return fragments


def run_seed(seed):
    """Return the latency in each qualified fragment, and for each fragment which noise alerted."""
    trial, latencies_s, false_alerts = generate_trial(seed), [], []
    stations = StationTable.from_stations(trial.city.stations)
    p_picks = select_p_picks(trial.quake_picks, compute_p_arrival_times(trial.city, trial.quake))
    for is_live in draw_fragments(trial, seed):
        live_picks = (pick for pick in p_picks if is_live[pick.observation.node_index])
        if (qualifying_time := find_qualifying_time(stations, live_picks)) < np.inf:
            districts = list_districts(stations, is_live, trial.district_size_max)
            quake_time, *noise_times = (
                find_decision_time(stations, districts, picks, is_live)
                for picks in (trial.quake_picks, *trial.noise_picks)
            )
            latencies_s.append(quake_time - qualifying_time)
            false_alerts.append(np.isfinite(noise_times))
    return latencies_s, false_alerts


def main(first_seed: int = FIRST_SEED, seeds: int = 700, workers: int = 2):
    groups = defaultdict(list)
    for seed, result in map_seeds(run_seed, (), first_seed, seeds, workers).items():
        groups[NETWORKS[seed % len(NETWORKS)]] += zip(*result, strict=True)
    print(f"network | fragments | p50/p99 s | later than {LATENCY_LIMITS_S} s | never | 1 burst | 2 bursts")
    for (node_count, layout, _), rows in sorted(groups.items()):
        latencies_s, false_alerts = map(np.array, zip(*rows, strict=True))
        print(
            f"{node_count} {layout}",
            len(rows),
            format_percentiles(latencies_s[np.isfinite(latencies_s)]),
            "/".join(str((latencies_s > limit_s).sum()) for limit_s in LATENCY_LIMITS_S),
            np.isinf(latencies_s).sum(),
            f"{false_alerts[:, :-1].sum()} of {BURST_COUNT * len(rows)}",
            f"{false_alerts[:, -1].sum()} of {len(rows)}",
            sep=" | ",
        )
