"""Windows of the real picks of Italy and Ridgecrest, with their catalogs as the truth.

Only the training split of `catalogs` is used. The catalogs lack the smallest quakes.
"""

from functools import cache

import numpy as np
from msgspec.structs import replace

from benchmarks.quakes.catalogs import LOADERS, select_picks
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S
from quakemesh.simulation.accelerograms.cases import QuakeCase, TrueQuake
from quakemesh.simulation.pick_generator.noise import draw_log_uniform
from support.real_data import get_data_directory

WINDOW_COUNT = 48
"""A multiple of 4, so that `separation_fit --validate` holds out whole windows."""

_LEAD_S = 60.0
# The amplitudes are not accelerations, and are far below what a cheap sensor can pick.
_GAIN_RANGE = (1.0, 3000.0)


@cache
def load_training_split(name):
    recording = LOADERS[name](get_data_directory(name))
    return recording._replace(picks=select_picks(recording.picks, "train", 1.0))


def generate_real_swarm_case(name, seed):
    """Return window `seed % WINDOW_COUNT`. Later seeds repeat it with another gain and fewer stations."""
    stations, picks, quakes = load_training_split(name)
    limits = np.linspace(picks[0].received_time, picks[-1].received_time, WINDOW_COUNT + 1)
    start_time, end_time = limits[seed % WINDOW_COUNT :][:2]
    gain, is_kept = 1.0, np.ones(len(stations.latitude), dtype=np.bool_)
    if seed >= WINDOW_COUNT:
        rng = np.random.default_rng([seed, *name.encode()])
        gain, is_kept = draw_log_uniform(rng, *_GAIN_RANGE), rng.random(len(is_kept)) < rng.uniform(0.6, 1.0)
    picks = [
        pick._replace(observation=replace(item, peak_amplitude=gain * item.peak_amplitude))
        for pick in picks
        if start_time <= pick.received_time < end_time and is_kept[(item := pick.observation).node_index]
    ]
    truths = [
        _build_truth(name, stations, quake)
        for quake in quakes
        if start_time - _LEAD_S <= quake.origin_time < end_time
    ]
    return QuakeCase(stations, None, picks, truths)


def _build_truth(name, stations, quake):
    distances_km = compute_distance_km(quake.latitude, quake.longitude, stations.latitude, stations.longitude)
    slownesses = 1 / np.array([P_VELOCITY_KM_S, S_VELOCITY_KM_S])
    times = quake.origin_time + np.outer(slownesses, np.hypot(distances_km, quake.depth_km))
    return TrueQuake(name, quake, *times, None, [])
