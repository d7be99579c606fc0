"""The time from the first P wave to the first district's decision, with waveforms and the picker."""

import numpy as np

from benchmarks.detection.common import (
    FIRST_SEED,
    find_decision_time,
    format_percentiles,
    list_districts,
    map_seeds,
)
from benchmarks.detection.waveform_picks import pick_city
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake

# Waveforms are expensive, so each duration after the first P is tried only if the previous failed.
DURATIONS_S = (0.35, 0.65, 1.0, 2.5)
PICK_DELAY_S_MIN = 0.08


def measure_latency_s(node_count, layout, site_delay_s, seed):
    city = generate_city(node_count, layout, seed, site_delay_s)
    stations, quake = StationTable.from_stations(city.stations), draw_quake(city, seed, EVENT_TIME)
    first_p_time, districts = compute_p_arrival_times(city, quake).min(), list_districts(stations)
    for end_time in first_p_time + DURATIONS_S:
        picks = pick_city(city, quake, [], seed, end_time - first_p_time, end_time - PICK_DELAY_S_MIN)
        received = [pick for pick in picks if pick.received_time <= end_time]
        if (decision_time := find_decision_time(stations, districts, received, end_time=end_time)) < np.inf:
            return decision_time - first_p_time
    return np.inf


def main(
    nodes: int = 38_000,
    layout: str = "citywide",
    site_delay: float = 0.2,
    first_seed: int = FIRST_SEED,
    seeds: int = 500,
    workers: int = 2,
):
    results = map_seeds(measure_latency_s, (nodes, layout, site_delay), first_seed, seeds, workers)
    latencies_s = list(filter(np.isfinite, results.values()))
    print(
        f"{nodes} nodes, {layout}, site delay {site_delay} s, {seeds} quakes: "
        f"{seeds - len(latencies_s)} undecided after {DURATIONS_S[-1]} s; "
        f"p50/p99/max {format_percentiles(latencies_s, (50, 99, 100))} s; "
        f"slowest seed {max(results, key=results.get)}"
    )
