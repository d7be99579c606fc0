"""A second quake soon after another, from the pick-level generator, whose nodes pick both in any coda.

This tests association and identity alone. The `pair` family of `accuracy` includes what the picker misses.
"""

import math

import numpy as np
from msgspec.structs import replace

from benchmarks.detection.common import (
    FIRST_SEED,
    build_city,
    compute_error_km,
    format_percentiles,
    list_picks,
    map_seeds,
)
from benchmarks.qualifying_pick import find_qualifying_time
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.batch import iterate_picks, merge_batches
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, Case, move_quake
from quakemesh.simulation.pick_generator.noise import generate_background
from quakemesh.simulation.pick_generator.quakes import draw_crust, generate_quake_picks
from quakemesh.simulation.pick_generator.scoring import score_alerts
from quakemesh.simulation.quake import draw_quake


def generate_pair(city, delay_s, distance_km, seed):
    rng = np.random.default_rng(seed)
    azimuth, crust = rng.uniform(0.0, math.tau), draw_crust(rng)
    offset_km = distance_km / 2 * np.array([math.sin(azimuth), math.cos(azimuth)])
    center_km = rng.uniform(-0.5, 0.5, 2) * max(city.side_km - distance_km, 0.0)
    quakes = []
    for time, position_km in (
        (EVENT_TIME, center_km - offset_km),
        (EVENT_TIME + delay_s, center_km + offset_km),
    ):
        quake = replace(draw_quake(city, seed, time), magnitude=rng.uniform(4.0, 6.0))
        quakes.append(
            generate_quake_picks(rng, city, move_quake(quake, city.projection, *position_km), crust)
        )
    batches = [batch for item in quakes for batch in (item.p_picks, item.later_picks)]
    picks = merge_batches([generate_background(rng, city, 0.0, 2 * EVENT_TIME), *batches])
    return Case(picks.select_rows(picks.received_times < quakes[1].first_p_time + 10.0), quakes)


def run_seed(node_count, layout, delay_s, distance_km, has_updates, seed):
    """Return the time from the second quake's qualifying pick to its own ID, the number of extra IDs, and
    whether each quake ends with an active alert near its epicenter.
    """
    city = build_city(node_count, layout, seed)
    stations, case = (
        StationTable.from_stations(city.stations),
        generate_pair(city, delay_s, distance_km, seed),
    )
    alerts = list(replay_picks(stations, list_picks(case.picks, has_updates, seed)))
    score, last_versions = score_alerts(case, alerts), {alert.event_id: alert for alert in alerts}.values()
    solutions = [alert.solution for alert in last_versions if alert.status == "active"]
    are_located = all(
        any(compute_error_km(solution, item.quake) < distance_km / 3 for solution in solutions)
        for item in case.quakes
    )
    issued_time = score.versions[1][0].issued_time if score.versions[1] else math.inf
    latency_s = issued_time - find_qualifying_time(
        stations, iterate_picks(case.quakes[1].p_picks), allows_compact=True
    )
    return latency_s, score.extra_event_count, are_located


def main(
    nodes: int = 1000,
    layout: str = "citywide",
    delay: float = 3.0,
    distance: float = 15.0,
    updates: bool = False,
    first_seed: int = FIRST_SEED,
    seeds: int = 60,
    workers: int = 2,
):
    outcomes = map_seeds(run_seed, (nodes, layout, delay, distance, updates), first_seed, seeds, workers)
    latencies_s = np.array([latency_s for latency_s, *_ in outcomes.values() if latency_s < math.inf])
    print(
        f"{seeds} second quakes: {len(latencies_s)} got an ID, {np.sum(latencies_s <= 1.5)} within 1.5 s, "
        f"p50/p90 {format_percentiles(latencies_s, (50, 90))} s; "
        f"missed {[seed for seed, item in outcomes.items() if item[0] == math.inf]}; "
        f"extra IDs {[seed for seed, item in outcomes.items() if item[1]]}; "
        f"not both located {[seed for seed, item in outcomes.items() if not item[2]]}"
    )
