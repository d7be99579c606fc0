"""When the ground at each node reaches the intensities by which alarms are judged."""

from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.simulation.checker.history import TrueQuake, TrueShaking
from quakemesh.simulation.checker.strong_shaking import ALARM_INTENSITY, STRONG_INTENSITY
from quakemesh.simulation.recorded_world import RecordedWorld
from quakemesh.simulation.synthetic_world import SyntheticWorld

World = SyntheticWorld | RecordedWorld


def add_true_shaking(world: World, quakes: list[TrueQuake]) -> list[TrueQuake]:
    """`quakes` are those of `world` at other times, once or repeated."""
    shaking = compute_true_shaking(world)
    return [replace(quake, shaking=shaking[index % len(shaking)]) for index, quake in enumerate(quakes)]


@lru_cache(maxsize=1)
def compute_true_shaking(world: World) -> list[TrueShaking]:
    """Return that of each quake by itself, without noise and without the other quakes."""
    quakes = []
    for quake_index, quake in enumerate(world.true_quakes):
        quakes.append(shaking := TrueShaking({}, {}))
        levels = ((ALARM_INTENSITY, shaking.alarm_delays_s), (STRONG_INTENSITY, shaking.strong_delays_s))
        for node_index, p_time in enumerate(quake.p_arrival_times):
            times, horizontal = world.compute_ground_motion(quake_index, node_index)
            intensities = compute_intensity(np.abs(horizontal).max(axis=0))
            for level, delays_s in levels:
                if len(indexes := np.flatnonzero((intensities >= level) & (times >= p_time))):
                    delays_s[node_index] = float(times[indexes[0]]) - p_time
    return quakes
