"""Magnitude errors over time and their stated uncertainty, from synthetic waveforms through the picker."""

from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.detection.common import FIRST_SEED, build_city, format_percentiles, map_seeds
from benchmarks.detection.waveform_picks import WARM_UP_SAMPLE_COUNT, pick_blocks, sort_picks
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator

ELAPSED_TIMES_S = (0.0, 3.0, 6.0, 30.0)
BLOCK_SAMPLE_COUNT = 10
DURATION_S = 18.0


def pick_quakes(city, quakes, seed):
    """Return the picks and amplitude updates of `DURATION_S` from each node's first P arrival."""
    picks = []
    for node, p_time in enumerate(compute_p_arrival_times(city, quakes[0])):
        generator, first = WaveformGenerator(city, node, quakes, [], seed), int(p_time * SAMPLE_RATE_HZ)
        starts = range(first, first + round(DURATION_S * SAMPLE_RATE_HZ), BLOCK_SAMPLE_COUNT)
        blocks = [generator.generate_block(first - WARM_UP_SAMPLE_COUNT, WARM_UP_SAMPLE_COUNT)]
        blocks += (generator.generate_block(start, BLOCK_SAMPLE_COUNT) for start in starts)
        picks += pick_blocks(node, blocks, city.clock_offset_s.item(node))
    return sort_picks(picks)


def draw_quakes(name, city, seed):
    rng, quake = np.random.default_rng(seed), draw_quake(city, seed, EVENT_TIME)
    main_shock = replace(
        quake, origin_time=EVENT_TIME + rng.uniform(0.5, 7.0), magnitude=rng.uniform(5.5, 6.5)
    )
    return {
        "typical": [quake],
        "large": [replace(quake, magnitude=rng.uniform(5.5, 7.5))],
        "foreshock": [replace(quake, magnitude=rng.uniform(3.0, 4.5)), main_shock],
    }[name]


def run_seed(name, node_count, layout, seed):
    """Return the error and uncertainty of the largest event at each time after the last quake's first P."""
    city = build_city(node_count, layout, seed)
    quakes = draw_quakes(name, city, seed)
    alerts = list(replay_picks(StationTable.from_stations(city.stations), pick_quakes(city, quakes, seed)))
    first_p_time, rows = compute_p_arrival_times(city, quakes[-1]).min(), []
    for elapsed_s in ELAPSED_TIMES_S:
        time = max(first_p_time + elapsed_s, alerts[0].issued_time)
        current = {alert.event_id: alert.solution for alert in alerts if alert.issued_time <= time}
        solution = max(current.values(), key=lambda item: item.magnitude)
        rows.append((solution.magnitude - quakes[-1].magnitude, solution.magnitude_uncertainty))
    return rows


def main(
    names: Annotated[list[str], typer.Argument(help="typical, large or foreshock.")],
    nodes: int = 200,
    layout: str = "citywide",
    first_seed: int = FIRST_SEED,
    seeds: int = 40,
    workers: int = 2,
):
    for name in names:
        rows = np.array(list(map_seeds(run_seed, (name, nodes, layout), first_seed, seeds, workers).values()))
        for elapsed_s, (errors, uncertainties) in zip(ELAPSED_TIMES_S, rows.transpose(1, 2, 0), strict=True):
            print(
                f"{name}, {f'{elapsed_s:g} s' if elapsed_s else 'first version'}: "
                f"error p50/p90 {format_percentiles(abs(errors), (50, 90))}, bias {np.median(errors):+.2f}, "
                f"lowest {errors.min():+.2f}, within 2 sigma {np.mean(abs(errors) < 2 * uncertainties):.0%}",
                flush=True,
            )


if __name__ == "__main__":
    typer.run(main)
