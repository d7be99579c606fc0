"""Small networks with exact positions and arrival times, independent of the simulation package."""

import numpy as np

from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.types import Observation, StationTable

PROJECTION = LocalProjection(40.0, 10.0)
ORIGIN_TIME = 1.8e9


def build_stations(positions_km, site_indexes=None):
    east_km, north_km = np.array(positions_km, dtype=float).T
    sites = np.arange(len(east_km)) if site_indexes is None else np.array(site_indexes)
    return StationTable(*PROJECTION.to_degrees(east_km, north_km), np.zeros(len(east_km)), sites)


def draw_stations(node_count, side_km):
    return build_stations(np.random.default_rng(0).uniform(-side_km / 2, side_km / 2, (node_count, 2)))


def observe_wave(stations, source_km=(2.0, -3.0, 8.0), velocity_km_s=6.0, amplitude=0.05):
    """Return one pick per node, with 30 ms of jitter, in order of arrival."""
    positions = PROJECTION.locate_nodes(stations, np.arange(len(stations.latitude)))
    travel_s = np.linalg.norm(positions.T - source_km, axis=1) / velocity_km_s
    times = ORIGIN_TIME + np.random.default_rng(1).normal(travel_s, 0.03)
    return [Observation(node, times.item(node), amplitude, 0.8) for node in times.argsort().tolist()]


def stream_observations(detector, observations):
    """Deliver each observation when it is complete, and return the detections 2 s after the last one."""
    pending = sorted(observations, key=lambda item: -item.arrival_time - item.duration_s)
    start_time, end_time = (item.arrival_time + item.duration_s for item in (pending[-1], pending[0]))
    for now in np.arange(start_time, end_time + 2, 0.1).tolist():
        while pending and pending[-1].arrival_time + pending[-1].duration_s <= now:
            detector.add_observation(pending.pop())
        evaluation = detector.evaluate(now)
    return evaluation.detections
