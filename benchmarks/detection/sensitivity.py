"""The detection curve: how often a quake alerts, by magnitude and by distance outside the network."""

import numpy as np
from msgspec.structs import replace

from benchmarks.detection.common import FIRST_SEED, build_city, map_seeds
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.batch import iterate_picks, merge_batches
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, move_quake
from quakemesh.simulation.pick_generator.noise import generate_background
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import draw_quake

MAGNITUDES = (2.0, 2.5, 3.0, 3.5, 4.0, 4.5)
OUTSIDE_DISTANCES_KM = (0, 20, 50, 100)


def count_events(node_count, magnitude, outside_km, seed):
    rng, city = np.random.default_rng(seed), build_city(node_count, "citywide", seed)
    quake = replace(draw_quake(city, seed, EVENT_TIME), magnitude=magnitude)
    if outside_km:
        quake = move_quake(
            quake, city.projection, city.side_km / 2 + outside_km, city.side_km * rng.uniform(-0.5, 0.5)
        )
    truth = generate_quake_picks(rng, city, quake, Crust())
    picks = merge_batches(
        [generate_background(rng, city, 0.0, 2 * EVENT_TIME), truth.p_picks, truth.later_picks]
    )
    alerts = replay_picks(StationTable.from_stations(city.stations), iterate_picks(picks))
    return len({alert.event_id for alert in alerts})


def main(nodes: int = 1000, first_seed: int = FIRST_SEED, seeds: int = 20, workers: int = 2):
    for outside_km in OUTSIDE_DISTANCES_KM:
        for magnitude in MAGNITUDES:
            counts = map_seeds(count_events, (nodes, magnitude, outside_km), first_seed, seeds, workers)
            detected_count = sum(map(bool, counts.values()))
            split_seeds = [seed for seed, count in counts.items() if count > 1]
            print(
                f"{outside_km} km outside, M{magnitude}: {detected_count}/{seeds} detected, "
                f"split {split_seeds}",
                flush=True,
            )
