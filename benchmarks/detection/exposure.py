"""False alerts and replay speed in a noisy city without quakes. Each seed is one hour in a new city."""

import time

import numpy as np

from benchmarks.detection.common import FIRST_SEED, build_city, list_picks, map_seeds
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.household import HOUR_S
from quakemesh.simulation.noise import draw_bursts
from quakemesh.simulation.pick_generator.batch import merge_batches
from quakemesh.simulation.pick_generator.cases import NOISE_SOURCES
from quakemesh.simulation.pick_generator.noise import generate_background, generate_burst_picks

DAILY_SOURCES = ("train", "thunder", "sonic-boom", "power-dip", "power-return", "sirens")
HOURS_PER_DAY = 24


def generate_noise(city, seed, duration_s, has_bursts=True):
    """Return background and bursts. Consecutive seeds have each of `DAILY_SOURCES` once in 24."""
    rng = np.random.default_rng(seed)
    batches = [generate_background(rng, city, 0.0, duration_s)]
    if has_bursts:
        batches += (generate_burst_picks(rng, city, burst) for burst in draw_bursts(city, duration_s, seed))
        for name in DAILY_SOURCES[seed % HOURS_PER_DAY :][:1]:
            batches.append(NOISE_SOURCES[name](rng, city, rng.uniform(0, duration_s)))
    return merge_batches(batches)


def run_hour(node_count, layout, has_bursts, has_updates, seed):
    city = build_city(node_count, layout, seed)
    picks = list_picks(generate_noise(city, seed, HOUR_S, has_bursts), has_updates, seed)
    start_time = time.process_time()
    alerts = list(replay_picks(StationTable.from_stations(city.stations), picks))
    return (
        len({alert.event_id for alert in alerts}),
        sum(not pick.observation.duration_s for pick in picks),
        time.process_time() - start_time,
    )


def main(
    nodes: int = 1000,
    layout: str = "citywide",
    bursts: bool = True,
    updates: bool = False,
    first_seed: int = FIRST_SEED,
    seeds: int = 720,
    workers: int = 2,
):
    results = map_seeds(run_hour, (nodes, layout, bursts, updates), first_seed, seeds, workers)
    event_count, pick_count, cpu_s = map(sum, zip(*results.values(), strict=True))
    failed_seeds = [seed for seed, (count, _, _) in results.items() if count]
    print(
        f"{nodes} nodes, {layout}, {seeds} h, {pick_count} picks: {event_count} false alerts {failed_seeds}, "
        f"{seeds * HOUR_S / cpu_s:.0f} times real time per core"
    )
