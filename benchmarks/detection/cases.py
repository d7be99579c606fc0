"""Misses, extra events, latency and epicenter error on the named cases of the pick-level generator."""

from typing import Annotated, NamedTuple

import typer

from benchmarks.detection.common import (
    FIRST_SEED,
    SITE_DELAYS_S,
    build_city,
    compute_error_km,
    format_percentiles,
    get_site_delay_s,
    list_picks,
    map_seeds,
)
from benchmarks.qualifying_pick import find_qualifying_time
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.batch import iterate_picks
from quakemesh.simulation.pick_generator.cases import NOISE_SOURCES, QUAKE_CASES, generate_case
from quakemesh.simulation.pick_generator.scoring import score_alerts

GROUPS = {"noise": tuple(NOISE_SOURCES), "quakes": QUAKE_CASES}


class Outcome(NamedTuple):
    """Each row of `measurements` is a quake: two latencies (s), then the first and last error (km)."""

    missed_count: int
    extra_event_count: int
    measurements: list[tuple[float, float, float, float]]


def run_case(name, node_count, layout, has_updates, seed):
    city = build_city(node_count, layout, seed)
    stations, case = StationTable.from_stations(city.stations), generate_case(name, city, seed)
    score = score_alerts(case, replay_picks(stations, list_picks(case.picks, has_updates, seed)))
    measurements = [
        (
            alerts[0].issued_time - truth.first_p_time,
            alerts[0].issued_time
            - find_qualifying_time(stations, iterate_picks(truth.p_picks), allows_compact=True),
            compute_error_km(alerts[0].solution, truth.quake),
            compute_error_km(alerts[-1].solution, truth.quake),
        )
        for truth, alerts in zip(case.quakes, score.versions, strict=True)
        if alerts
    ]
    return Outcome(score.missed_count, score.extra_event_count, measurements)


def print_outcomes(name, outcomes):
    missed_seeds = [seed for seed, outcome in outcomes.items() if outcome.missed_count]
    extra_seeds = [seed for seed, outcome in outcomes.items() if outcome.extra_event_count]
    print(
        f"{name}: {len(outcomes)} cases, {len(missed_seeds)} with a miss {missed_seeds[:5]}, "
        f"{len(extra_seeds)} with an extra event {extra_seeds[:5]}",
        flush=True,
    )
    for site_delay_s in SITE_DELAYS_S:
        if rows := [
            row
            for seed, outcome in outcomes.items()
            if get_site_delay_s(seed) == site_delay_s
            for row in outcome.measurements
        ]:
            first_p, qualifying, first_km, last_km = map(format_percentiles, zip(*rows, strict=True))
            print(
                f"  site delay {site_delay_s} s, p50/p99 of {len(rows)}: {first_p} s after first P, "
                f"{qualifying} s after qualifying pick, error {first_km} km first, {last_km} km last",
                flush=True,
            )


def main(
    names: Annotated[list[str], typer.Argument(help="Case names, or the groups noise and quakes.")],
    nodes: int = 1000,
    layout: str = "citywide",
    updates: bool = False,
    first_seed: int = FIRST_SEED,
    seeds: int = 100,
    workers: int = 2,
):
    for name in (name for item in names for name in GROUPS.get(item, [item])):
        print_outcomes(name, map_seeds(run_case, (name, nodes, layout, updates), first_seed, seeds, workers))
