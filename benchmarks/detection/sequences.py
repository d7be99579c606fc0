"""A second quake of M4 or more after a main shock, beside the same quake alone: waveforms, picker, replay."""

import math
from itertools import product
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.detection.common import FIRST_SEED, format_percentiles, map_seeds
from benchmarks.detection.waveform_picks import (
    BLOCK_SAMPLE_COUNT,
    WARM_UP_SAMPLE_COUNT,
    pick_blocks,
    sort_picks,
)
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.cluster.sensor import split_at_outputs
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator

SEQUENCES = list(product((4.0, 5.0, 6.0, 7.0), (12.0, 20.0, 40.0)))
"""The magnitude of the main shock, and the interval (s) between the first P arrivals. Seeds take turns."""

DURATION_S = 6.0


class Outcome(NamedTuple):
    """`latency_s` is infinite if the last quake got no event."""

    latency_s: float
    magnitude_error: float
    extra_event_count: int


def draw_sequence(city, seed):
    """In every other round of `SEQUENCES`, the two quakes share their epicenter."""
    round_index, index = divmod(seed, len(SEQUENCES))
    magnitude, interval_s = SEQUENCES[index]
    first = replace(draw_quake(city, seed, EVENT_TIME), magnitude=magnitude)
    second = draw_quake(city, seed, EVENT_TIME + interval_s)
    if round_index % 2:
        second = replace(second, latitude=first.latitude, longitude=first.longitude)
    first_p_time, second_p_time = (
        compute_p_arrival_times(city, quake).min().item() for quake in (first, second)
    )
    return [
        first,
        replace(second, origin_time=second.origin_time + first_p_time + interval_s - second_p_time),
    ]


def pick_sequence(city, quakes, seed, duration_s=DURATION_S, burst=None):
    """Return the picks until `duration_s` after each node's last P arrival, in order of receipt.

    With a `burst`, return only those of its nodes.
    """
    p_times, picks = np.array([compute_p_arrival_times(city, quake) for quake in quakes]), []
    for node_index in burst.node_indexes if burst else range(len(city.stations)):
        times = np.append(p_times[:, node_index], burst.start_time if burst else [])
        start = int(times.min() * SAMPLE_RATE_HZ) - WARM_UP_SAMPLE_COUNT - node_index % BLOCK_SAMPLE_COUNT
        record = WaveformGenerator(city, node_index, quakes, [burst] if burst else [], seed).generate_block(
            start, round((times.max() + duration_s) * SAMPLE_RATE_HZ) - start
        )
        blocks = split_at_outputs(iter([record]), BLOCK_SAMPLE_COUNT / SAMPLE_RATE_HZ)
        picks += pick_blocks(node_index, blocks, city.clock_offset_s.item(node_index))
    return sort_picks(picks)


def score_sequence(city, quakes, alerts):
    """The event of the last quake is the first whose evidence is mostly picks within 1 s of its P wave."""
    p_times, events = compute_p_arrival_times(city, quakes[-1]), {}
    for alert in alerts:
        events.setdefault(alert.event_id, []).append(alert)
    for versions in events.values():
        if (
            np.median([abs(pick.arrival_time - p_times[pick.node_index]) for pick in versions[0].evidence])
            < 1
        ):
            magnitude_error = versions[-1].solution.magnitude - quakes[-1].magnitude
            return Outcome(
                versions[0].issued_time - p_times.min(), magnitude_error, len(events) - len(quakes)
            )
    return Outcome(math.inf, math.nan, len(events) - len(quakes) + 1)


def run_seed(node_count, layout, site_delay_s, seed):
    """Return the outcome of the second quake after the main shock, and alone."""
    city = generate_city(node_count, layout, seed, site_delay_s)
    stations, sequence = StationTable.from_stations(city.stations), draw_sequence(city, seed)
    return [
        score_sequence(city, quakes, replay_picks(stations, pick_sequence(city, quakes, seed)))
        for quakes in (sequence, sequence[1:])
    ]


def print_outcomes(outcomes):
    print(
        "| Main shock | Interval, s | Alerted | First P to decision, p50/worst, s | Alone "
        "| Magnitude error, p50/worst | Extra events |"
    )
    print("|---|--:|--:|---|---|---|--:|")
    for index, (magnitude, interval_s) in enumerate(SEQUENCES):
        pairs = [pair for seed, pair in outcomes.items() if seed % len(SEQUENCES) == index]
        alerted = [pair for pair in pairs if pair[0].latency_s < math.inf]
        columns = (
            [second.latency_s for second, _ in alerted],
            [alone.latency_s for _, alone in alerted],
            [abs(second.magnitude_error) for second, _ in alerted],
        )
        print(
            f"| M{magnitude:g} | {interval_s:g} | {len(alerted)} of {len(pairs)} |",
            *(f"{format_percentiles(column, (50, 100))} |" for column in columns),
            f"{sum(second.extra_event_count for second, _ in pairs)} |",
        )


def main(
    nodes: int = 1000,
    layout: str = "citywide",
    site_delay: float = 0.2,
    first_seed: int = FIRST_SEED,
    seeds: int = 48,
    workers: int = 2,
):
    print_outcomes(map_seeds(run_seed, (nodes, layout, site_delay), first_seed, seeds, workers))
