"""How far one station's wrong gain, clock or position moves the last solution.

The station is the first that picks. The reference is the same case without its picks.
"""

import dataclasses
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.detection.common import compute_error_km, format_percentiles, map_seeds
from benchmarks.quakes.cases import draw_network, generate_quake_case
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.geometry import KM_PER_DEGREE

# The gain, the clock error (s) and the position error (km).
FAULTS = {
    "none": (1.0, 0.0, 0.0),
    "gain x 10": (10.0, 0.0, 0.0),
    "gain / 100": (0.01, 0.0, 0.0),
    "clock 1 s early": (1.0, -1.0, 0.0),
    "clock 3 s early": (1.0, -3.0, 0.0),
    "position 10 km off": (1.0, 0.0, 10.0),
    "position 100 km off": (1.0, 0.0, 100.0),
}


def replay_fault(case, node_index, gain, clock_error_s, position_error_km):
    def distort_pick(pick):
        item = pick.observation
        observation = replace(
            item,
            arrival_time=item.arrival_time + clock_error_s,
            peak_amplitude=gain * item.peak_amplitude,
            recent_amplitude=gain * item.recent_amplitude,
        )
        return pick._replace(observation=observation)

    latitude = case.stations.latitude.copy()
    latitude[node_index] += position_error_km / KM_PER_DEGREE
    picks = [distort_pick(pick) if pick.observation.node_index == node_index else pick for pick in case.picks]
    return list(replay_picks(dataclasses.replace(case.stations, latitude=latitude), picks))


def run_seed(split, node_counts, seed):
    """Return for each fault the change of the magnitude, and the shift of the epicenter in km and sigmas."""
    case = generate_quake_case("real", split, seed, draw_network(seed, *node_counts))
    node_index = next((pick.observation.node_index for pick in case.quakes[0].p_picks), 0)
    other_picks = [pick for pick in case.picks if pick.observation.node_index != node_index]
    reference_alerts, changes = list(replay_picks(case.stations, other_picks)), {}
    for name, fault in FAULTS.items():
        if reference_alerts and (alerts := replay_fault(case, node_index, *fault)):
            solution, reference = alerts[-1].solution, reference_alerts[-1].solution
            shift_km = compute_error_km(solution, reference)
            magnitude_change = abs(solution.magnitude - reference.magnitude)
            changes[name] = magnitude_change, shift_km, shift_km / reference.horizontal_uncertainty_km
    return changes


def main(
    split: str = "test",
    nodes: Annotated[tuple[int, int], typer.Option(help="The range of the network size.")] = (12, 100),
    first_seed: int = 0,
    seeds: int = 50,
    workers: int = 2,
):
    outcomes = map_seeds(run_seed, (split, nodes), first_seed, seeds, workers).values()
    for name in FAULTS:
        rows = [changes[name] for changes in outcomes if name in changes]
        magnitudes, shifts_km, sigmas = (
            format_percentiles(column, (50, 90, 100)) for column in np.transpose(rows)
        )
        print(f"{name}, p50/p90/worst of {len(rows)}: magnitude {magnitudes}, {shifts_km} km, {sigmas} sigma")
