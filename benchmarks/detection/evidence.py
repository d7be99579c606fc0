"""How many true picks an alert cites when a burst begins just ahead of the P wave, near the epicenter.

Each seed is one network and quake of `fragments`, with several bursts in turn, through the picker.
"""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from benchmarks.detection.common import FIRST_SEED, build_city, map_seeds
from benchmarks.detection.fragments import NETWORKS, Trial, draw_fragments
from benchmarks.detection.sequences import pick_sequence
from benchmarks.detection.waveform_picks import sort_picks
from quakemesh.replay.engine import LivenessChange, Replay
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.noise import draw_burst
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake

BURST_DRAW_COUNT = 60
BURST_COUNT_MAX = 6
BURST_LEAD_RANGE_S = (0.5, 2.5)
P_DELAY_S_MAX = 3.0
SHAKING_S = 2.2
FALSE_PICK_LEAD_S = 0.5


def draw_bursts_ahead(city, p_times, seed):
    """Return bursts of several nodes, which the P wave reaches within `P_DELAY_S_MAX` of its first node."""
    rng, bursts = np.random.default_rng(seed), []
    for index in range(BURST_DRAW_COUNT):
        burst = draw_burst(city, index, seed)
        p_time = np.median(p_times[list(burst.node_indexes)])
        if len(burst.node_indexes) > 1 and p_time < p_times.min() + P_DELAY_S_MAX:
            bursts.append(replace(burst, start_time=p_time - rng.uniform(*BURST_LEAD_RANGE_S)))
    return bursts[:BURST_COUNT_MAX]


def list_alerts(stations, picks, is_live):
    liveness = [LivenessChange(0.0, node, False) for node in np.flatnonzero(~is_live).tolist()]
    live_picks = [pick for pick in picks if is_live[pick.observation.node_index]]
    return list(Replay(stations).process_picks(live_picks, liveness))


def run_seed(seed):
    """Return for each burst and fragment the true and false picks of the first alert, and the event IDs."""
    node_count, layout, district_size_max = NETWORKS[seed % len(NETWORKS)]
    city, counts = build_city(node_count, layout, seed), []
    stations, quake = StationTable.from_stations(city.stations), draw_quake(city, seed, EVENT_TIME)
    p_times = compute_p_arrival_times(city, quake)
    bursts = draw_bursts_ahead(city, p_times, seed)
    trial = Trial(city, district_size_max, quake, pick_sequence(city, [quake], seed, SHAKING_S), [])
    earliest_times = p_times + city.clock_offset_s - FALSE_PICK_LEAD_S
    for index, burst in enumerate(bursts):
        picks = [pick for pick in trial.quake_picks if pick.observation.node_index not in burst.node_indexes]
        picks = sort_picks(picks + pick_sequence(city, [quake], seed, SHAKING_S, burst))
        for is_live in draw_fragments(trial, (seed, index)):
            if alerts := list_alerts(stations, picks, is_live):
                alert, id_count = alerts[0], len({item.event_id for item in alerts})
                true_count = sum(
                    pick.arrival_time > earliest_times[pick.node_index] for pick in alert.evidence
                )
                counts.append((int(true_count), int(len(alert.evidence) - true_count), id_count))
    return counts


def main(first_seed: int = FIRST_SEED, seeds: int = 700, workers: int = 2):
    results = map_seeds(run_seed, (), first_seed, seeds, workers).values()
    rows = [row for counts in results for row in counts]
    print(f"{len(rows)} alerts")
    for name, counts in zip(("true picks", "false picks", "event IDs"), zip(*rows, strict=True), strict=True):
        print(f"alerts by their count of {name}: {dict(sorted(Counter(counts).items()))}")
