"""How often ten adjacent nodes that report a strong wave convince the detector among silent nodes."""

import numpy as np

from benchmarks.detection.common import FIRST_SEED, find_decision_time, map_seeds
from benchmarks.detection.waveform_picks import sort_picks
from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.classification.gates import FORGED_NODE_COUNT_MAX
from quakemesh.seismology.types import Observation, StationTable
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake

NODE_COUNTS = (20, 40, 100, 200, 400, 1000)
AMPLITUDES_BY_DURATION_S = {0.0: 0.05, 0.25: 0.3, 0.5: 0.6, 1.0: 1.0}
DELAY_S = 0.12


def is_forgery_confirmed(node_count, layout, seed):
    city = generate_city(node_count, layout, seed)
    times = compute_p_arrival_times(city, draw_quake(city, seed, EVENT_TIME)).tolist()
    picks = sort_picks(
        ReceivedPick(
            times[node] + duration_s + DELAY_S,
            0,
            Observation(node, times[node], peak, 0.9, duration_s, peak, 8.0),
        )
        for node in np.argsort(times)[:FORGED_NODE_COUNT_MAX].tolist()
        for duration_s, peak in AMPLITUDES_BY_DURATION_S.items()
    )
    return np.isfinite(
        find_decision_time(StationTable.from_stations(city.stations), [np.arange(node_count)], picks)
    )


def main(first_seed: int = FIRST_SEED, seeds: int = 100, workers: int = 2):
    print(f"confirmed of {seeds}, by node count", *NODE_COUNTS, sep=" | ")
    for layout in ("citywide", "district"):
        results = (
            map_seeds(is_forgery_confirmed, (count, layout), first_seed, seeds, workers)
            for count in NODE_COUNTS
        )
        print(layout, *(sum(result.values()) for result in results), sep=" | ")
