"""Whether the solutions of one quake from random fragments of a network are recognized as one quake.

A fragment is what an associator sees after a partition or a failover: some of the nodes, perhaps with wrong
liveness, and perhaps starting late with an incomplete backlog. Every other case has a burst near the P wave.
"""

import math
from itertools import combinations
from typing import NamedTuple

import numpy as np

from benchmarks.detection.common import FIRST_SEED, build_city, map_seeds
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.tracking.events import is_same_quake
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.batch import iterate_picks, merge_batches
from quakemesh.simulation.pick_generator.cases import NOISE_SOURCES, generate_case

NETWORKS = ((30, "citywide"), (80, "citywide"), (200, "citywide"), (400, "citywide"), (400, "district"))
FRAGMENT_COUNT = 6
EVALUATION_INTERVAL_S = 0.2
DURATION_S = 14.0
WARNING_DELAY_S = 3.0


class Outcome(NamedTuple):
    pair_count: int
    split_count: int


def draw_fragment(rng, city, picks, first_p_time):
    """Return the picks that a fragment receives, and the nodes that it believes live."""
    positions = city.east_km + 1j * city.north_km
    keys = rng.choice([rng.random(len(positions)), positions.real, np.abs(positions - rng.choice(positions))])
    keys *= rng.choice([-1, 1])
    is_reachable = keys <= np.quantile(keys, rng.choice([0.1, 0.3, 0.5, 0.7, 1.0, 1.0]))
    start_time = first_p_time + rng.choice([-5.0, rng.uniform(0.0, 8.0)])
    lost_until = rng.choice([first_p_time - 5.0, rng.uniform(first_p_time - 5.0, start_time), start_time])
    picks = picks.select_rows(is_reachable[picks.node_indexes] & (picks.received_times > lost_until))
    backlog_times = start_time + 0.3 * (city.north_km[picks.node_indexes] > rng.choice(city.north_km))
    picks = picks._replace(received_times=np.maximum(picks.received_times, backlog_times))
    return merge_batches([picks]), is_reachable | (rng.random() < 0.25)


def detect_fragment(stations, picks, is_live, known_events, end_time):
    """Return the successive detections of each track."""
    nodes = np.arange(len(is_live))
    detector, tracks = Detector(stations, nodes), {}
    detector.set_live(nodes, is_live)
    detector.set_known_events(known_events)
    pending = list(iterate_picks(picks))[::-1]
    for now in np.arange(
        picks.received_times.min(initial=end_time), end_time, EVALUATION_INTERVAL_S
    ).tolist():
        while pending and pending[-1].received_time <= now:
            detector.add_observation(pending.pop().observation)
        for detection in detector.evaluate(now).detections:
            tracks.setdefault(detection.solution.onset_time, {})[detection.solution] = detection
    return [list(track.values()) for track in tracks.values()]


def collect_solutions(seed):
    """Return the case, and by fragment the first and last solution of each track of mostly its picks."""
    city, rng = build_city(*NETWORKS[seed % len(NETWORKS)], seed), np.random.default_rng(seed)
    stations, case = StationTable.from_stations(city.stations), generate_case("quake", city, seed)
    (quake,), picks = case.quakes, case.picks
    if rng.random() < 0.5:
        picks = merge_batches(
            [picks, NOISE_SOURCES["burst"](rng, city, quake.first_p_time + rng.uniform(-2, 2))]
        )
    quake_picks = merge_batches([quake.p_picks, quake.later_picks])
    keys = set(zip(quake_picks.node_indexes.tolist(), quake_picks.arrival_times.tolist(), strict=True))
    solutions = []
    for index in range(FRAGMENT_COUNT):
        received, is_live = draw_fragment(rng, city, picks, quake.first_p_time)
        # An associator that takes over after the alert has received it.
        is_warned = received.received_times.min(initial=math.inf) > quake.first_p_time + WARNING_DELAY_S
        known_events = [solution for _, solution in solutions[:1] if is_warned]
        for track in detect_fragment(
            stations, received, is_live, known_events, quake.first_p_time + DURATION_S
        ):
            if (
                np.mean([(item.node_index, item.arrival_time) in keys for item in track[0].observations])
                > 0.5
            ):
                solutions += [(index, track[0].solution), (index, track[-1].solution)]
    return case, solutions


def run_seed(seed):
    solutions = {solution for _, solution in collect_solutions(seed)[1]}
    split_count = sum(not is_same_quake(*pair) for pair in combinations(solutions, 2))
    return Outcome(math.comb(len(solutions), 2), split_count)


def main(first_seed: int = FIRST_SEED, seeds: int = 500, workers: int = 2):
    outcomes = map_seeds(run_seed, (), first_seed, seeds, workers)
    pair_count, split_count = np.sum(list(outcomes.values()), axis=0)
    split_seeds = [seed for seed, outcome in outcomes.items() if outcome.split_count]
    print(
        f"{seeds} quakes, {FRAGMENT_COUNT} fragments each: {split_count} of {pair_count} pairs of solutions "
        f"do not match, in {len(split_seeds)} quakes {split_seeds[:10]}"
    )
