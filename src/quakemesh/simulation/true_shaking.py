"""When the ground at each node reaches the intensities by which alarms are judged."""

from functools import lru_cache, partial

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.simulation.checker.history import TrueQuake, TrueShaking
from quakemesh.simulation.checker.strong_shaking import ALARM_INTENSITY, STRONG_INTENSITY
from quakemesh.simulation.process_map import map_indexes
from quakemesh.simulation.recorded_world import RecordedWorld
from quakemesh.simulation.synthetic_world import SyntheticWorld

World = SyntheticWorld | RecordedWorld

_LEVELS = ALARM_INTENSITY, STRONG_INTENSITY
_ACCELERATIONS = np.geomspace(1e-3, 10, 1000)
# Just below the first level. The margin covers the rounding of a part's bound.
_ACCELERATION_MIN = 0.99 * _ACCELERATIONS[compute_intensity(_ACCELERATIONS) < ALARM_INTENSITY].max()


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
        measure_delays_s = partial(_measure_delays_s, world, quake_index)
        for node_index, delays_s in enumerate(map_indexes(measure_delays_s, len(quake.p_arrival_times))):
            for table, delay_s in zip(
                (shaking.alarm_delays_s, shaking.strong_delays_s), delays_s, strict=False
            ):
                table[node_index] = delay_s
    return quakes


def _measure_delays_s(world: World, quake_index: int, node_index: int) -> list[float]:
    """Return the time from the P wave to each of `_LEVELS` that the node reaches."""
    p_time, delays_s = world.true_quakes[quake_index].p_arrival_times[node_index], list[float]()
    for times, horizontal in world.iterate_ground_motion(quake_index, node_index, _ACCELERATION_MIN):
        if (magnitudes := np.abs(horizontal)).max() < _ACCELERATION_MIN:
            continue
        intensities = np.where(times >= p_time, compute_intensity(magnitudes.max(axis=0)), 0.0)
        for level in _LEVELS[len(delays_s) :]:
            if intensities[index := (intensities >= level).argmax()] >= level:
                delays_s.append(float(times[index]) - p_time)
        if len(delays_s) == len(_LEVELS):
            break
    return delays_s
