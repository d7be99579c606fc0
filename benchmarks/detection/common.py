"""Options and functions shared by the detection benchmarks."""

import math
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from quakemesh.protocol.topology import DISTRICT_SIZE_MAX, Topology
from quakemesh.replay.engine import LivenessChange, Replay
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.pick_generator.batch import iterate_picks, list_updated_picks
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

FIRST_SEED = 10_000
"""Smaller seeds were used for tuning."""

SITE_DELAYS_S = (0.0, 0.2)
EVALUATION_INTERVAL_S = 0.02
FRAGMENT_NODE_COUNT_MAX = 16
"""With so few live nodes, an associator also uses the cells of the nearby districts."""


def get_site_delay_s(seed):
    return SITE_DELAYS_S[seed % 2]


def build_city(node_count, layout, seed):
    return generate_city(node_count, layout, seed, get_site_delay_s(seed))


def map_seeds(function, arguments, first_seed, seed_count, worker_count):
    """Return `function(*arguments, seed)` for each seed, as a dictionary by seed."""
    seeds = range(first_seed, first_seed + seed_count)
    with ProcessPoolExecutor(worker_count) as executor:
        return dict(zip(seeds, executor.map(partial(function, *arguments), seeds), strict=True))


def list_picks(batch, has_updates, seed):
    """Return `batch` as a live network reports it, with amplitude updates, or else as a picks file."""
    return (
        list_updated_picks(np.random.default_rng(seed), batch) if has_updates else list(iterate_picks(batch))
    )


def list_districts(stations, is_live=None, district_size_max=DISTRICT_SIZE_MAX):
    """Return the nodes that each district with a live member covers."""
    nodes = np.arange(len(stations.site_index))
    topology = Topology(stations, nodes, district_size_max=district_size_max)
    districts = set(map(topology.get_district, nodes if is_live is None else nodes[is_live]))
    covered = list(map(topology.get_covered_nodes, sorted(districts)))
    if (
        is_live is not None
        and len(covered) > 1
        and any(is_live[item].sum() <= FRAGMENT_NODE_COUNT_MAX for item in covered)
    ):
        return [nodes, *(item for item in covered if is_live[item].sum() > FRAGMENT_NODE_COUNT_MAX)]
    return covered


def find_decision_time(
    stations, districts, picks, is_live=None, end_time=math.inf, interval_s=EVALUATION_INTERVAL_S
):
    """Return when the first detector of `districts` (arrays of nodes) confirms a quake, or infinity."""
    decision_time = math.inf
    for nodes in districts:
        live_nodes = set((nodes if is_live is None else nodes[is_live[nodes]]).tolist())
        pending = [pick for pick in reversed(picks) if pick.observation.node_index in live_nodes]
        if len({pick.observation.node_index for pick in pending}) < QUORUM_NODE_COUNT:
            continue
        detector = Detector(stations, nodes)
        if is_live is not None:
            detector.set_live(nodes, is_live[nodes])
        now = pending[-1].received_time
        while now < min(decision_time, end_time):
            while pending and pending[-1].received_time <= now:
                detector.add_observation(pending.pop().observation)
            evaluation = detector.evaluate(now)
            if evaluation.detections:
                decision_time = now
            due_time = min(
                evaluation.next_time or math.inf, pending[-1].received_time if pending else math.inf
            )
            now = max(due_time, now + interval_s)
    return decision_time


def measure_alarmed_share(stations, picks, is_live=None):
    """Return the share of all nodes that the alerts for `picks` alarm at the default threshold."""
    offline_nodes = [] if is_live is None else np.flatnonzero(~is_live).tolist()
    liveness = [LivenessChange(0.0, node, False) for node in offline_nodes]
    return compute_alarmed_share(stations, Replay(stations).process_picks(picks, liveness))


def compute_alarmed_share(stations, alerts):
    intensities = np.zeros(len(stations.latitude))
    for alert in alerts:
        if alert.is_live(alert.issued_time):
            forecast = compute_area_intensity(alert.get_alarm_area(), stations.latitude, stations.longitude)
            intensities = np.maximum(intensities, forecast)
    return float(np.mean(intensities >= DEFAULT_ALARM_INTENSITY))


def compute_error_km(solution, quake):
    return float(compute_distance_km(solution.latitude, solution.longitude, quake.latitude, quake.longitude))


def format_percentiles(values, percentiles=(50, 99)):
    return "/".join(f"{value:.2f}" for value in np.percentile(values, percentiles)) if len(values) else "-"
