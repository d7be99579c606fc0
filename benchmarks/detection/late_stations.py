"""A network of stations whose picks arrive seconds late, many of which have just picked unrelated noise.

As in the mesh, such a station counts as live only while the detector holds a pick of it.
"""

import math
from collections import defaultdict

import numpy as np

from benchmarks.decision.evaluate import DEADLINE_S
from benchmarks.detection.common import FIRST_SEED, format_percentiles, list_picks, map_seeds
from benchmarks.detection.waveform_picks import sort_picks
from benchmarks.qualifying_pick import find_qualifying_time
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import PICK_AGE_S_MAX, StationTable
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.pick_generator.batch import emit_picks, iterate_picks, merge_batches
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, NOISE_SOURCES
from quakemesh.simulation.pick_generator.noise import HOUSEHOLD, draw_log_uniform
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import draw_quake

DELAY_RANGE_S = (1.5, 8.0)
NOISY_SHARE_RANGE = (0.3, 0.9)
INTERVAL_S = 0.1
DURATION_S = 25.0


def list_detection_times(stations, picks):
    """Return when each detection first appeared."""
    nodes, pending, times = np.arange(len(stations.site_index)), picks[::-1], []
    detector, pick_times = Detector(stations, nodes), np.full(len(nodes), -math.inf)
    detector.set_late(nodes, set(nodes.tolist()))
    for now in np.arange(picks[0].received_time, EVENT_TIME + DURATION_S, INTERVAL_S).tolist():
        while pending and pending[-1].received_time <= now:
            item = pending.pop().observation
            pick_times[item.node_index] = max(pick_times[item.node_index], item.arrival_time)
            detector.add_observation(item)
        detector.set_live(nodes, pick_times > now - PICK_AGE_S_MAX)
        times += [now] * (len(detector.evaluate(now).detections) - len(times))
    return times


def run_seed(seed):
    """Return the false detections of each source, and the quake's latency after its qualifying pick."""
    rng = np.random.default_rng(seed)
    city = generate_city_in_area(rng.integers(12, 61), draw_log_uniform(rng, 50, 1000), seed, 0.1)
    stations, delays_s = (
        StationTable.from_stations(city.stations),
        rng.uniform(*DELAY_RANGE_S, len(city.stations)),
    )

    def delay_picks(picks):
        return sort_picks(
            pick._replace(received_time=pick.received_time + delays_s[pick.observation.node_index])
            for pick in picks
        )

    def detect_source(*batches):
        nodes = np.flatnonzero(rng.random(len(delays_s)) < rng.uniform(*NOISY_SHARE_RANGE))
        noise = emit_picks(rng, city, nodes, EVENT_TIME - rng.uniform(3, 22, len(nodes)), HOUSEHOLD)
        picks = delay_picks(list_picks(merge_batches([noise, *batches]), True, seed))
        return list_detection_times(stations, picks) if picks else []

    false_counts = {
        name: len(detect_source(source(rng, city, EVENT_TIME))) for name, source in NOISE_SOURCES.items()
    }
    truth = generate_quake_picks(rng, city, draw_quake(city, seed, EVENT_TIME), Crust())
    times = [time for time in detect_source(truth.p_picks, truth.later_picks) if time > truth.first_p_time]
    qualifying_time = find_qualifying_time(
        stations, delay_picks(iterate_picks(truth.p_picks)), from_receipt=True
    )
    latency_s = min(times, default=math.inf) - qualifying_time if qualifying_time < math.inf else None
    return false_counts | {"coda": len(times[1:])}, latency_s


def main(first_seed: int = FIRST_SEED, seeds: int = 100, workers: int = 2):
    results, totals = map_seeds(run_seed, (), first_seed, seeds, workers).values(), defaultdict(int)
    for name, count in (item for false_counts, _ in results for item in false_counts.items()):
        totals[name] += count > 0
    latencies_s = np.array([latency_s for _, latency_s in results if latency_s is not None])
    print(f"cases with a false detection, of {seeds} each: {dict(totals)}")
    print(
        f"{len(latencies_s)} quakes: {np.isinf(latencies_s).sum()} missed,",
        f"{(latencies_s > DEADLINE_S).sum()} late or missed,",
        f"p50/p90 {format_percentiles(latencies_s[np.isfinite(latencies_s)], (50, 90))} s",
    )
