"""The pick-level generator beside the picker on synthetic waveforms, for the same cities and quakes."""

import numpy as np

from benchmarks.detection.common import FIRST_SEED, build_city, format_percentiles, map_seeds
from benchmarks.detection.waveform_picks import pick_city
from quakemesh.simulation.pick_generator.batch import list_updated_picks, merge_batches
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import compute_p_arrival_times, compute_s_arrival_times, draw_quake

NODE_COUNT = 300
DURATION_S = 10.0
PHASE_WINDOW_S = (-0.15, 0.7)


def measure_delays(seed):
    """Return each pick's delay after the true onset and its amplitude at 0.5 s, by phase and source."""
    city = build_city(NODE_COUNT, "citywide", seed)
    quake = draw_quake(city, seed, EVENT_TIME)
    truth = generate_quake_picks(np.random.default_rng(seed), city, quake, Crust())
    sources = {
        "waveforms": pick_city(city, quake, [], seed, DURATION_S),
        "pick level": list_updated_picks(
            np.random.default_rng(seed), merge_batches([truth.p_picks, truth.later_picks])
        ),
    }
    results = {}
    for source, picks in sources.items():
        triggers = [pick.observation for pick in picks if not pick.observation.duration_s]
        amplitudes = {
            (item.node_index, item.arrival_time): item.recent_amplitude
            for _, _, item in picks
            if item.duration_s == 0.5
        }
        for phase, compute_times in (("P", compute_p_arrival_times), ("S", compute_s_arrival_times)):
            onset_times = compute_times(city, quake) + city.clock_offset_s
            rows = (
                (
                    item.arrival_time - onset_times[item.node_index],
                    amplitudes.get((item.node_index, item.arrival_time), np.nan),
                )
                for item in triggers
            )
            results[phase, source] = [row for row in rows if PHASE_WINDOW_S[0] < row[0] < PHASE_WINDOW_S[1]]
    return results


def main(first_seed: int = FIRST_SEED, seeds: int = 40, workers: int = 2):
    results = list(map_seeds(measure_delays, (), first_seed, seeds, workers).values())
    for key in sorted(results[0]):
        delays_s, amplitudes = np.array([row for result in results for row in result[key]]).T
        print(
            f"{', '.join(key)}: {len(delays_s) / seeds / NODE_COUNT:.0%} of the nodes pick, "
            f"late by p10/p50/p90 {format_percentiles(delays_s, (10, 50, 90))} s, "
            f"amplitude {format_percentiles(100 * amplitudes[np.isfinite(amplitudes)], (10, 50, 90))} cm/s²"
        )
