"""Draws sequences of quakes in which an error of identity or magnitude can leave strong shaking unalarmed."""

import math
import random
from collections.abc import Callable
from typing import NamedTuple

from quakemesh.simulation.city import CITY_PROJECTION, TOWN_DISTANCE_KM, Layout
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import FaultSpec, KillFault, LinkSpec, QuakeSpec, Scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster

_FIRST_P_S = 12.0
_NODE_COUNTS = {"towns": (16, 30, 60), "citywide": (30, 50, 100), "district": (300, 600, 1200)}


class _Sequence(NamedTuple):
    quakes: list[QuakeSpec]
    tail_s: float = 30.0
    """The duration of the scenario after its last quake's first P arrival."""
    layout: Layout = "citywide"
    faults: tuple[FaultSpec, ...] = ()


def _draw_quake(
    rng: random.Random,
    delay_s: float,
    magnitudes: tuple[float, float],
    distances_km: tuple[float, float] = (0.0, 15.0),
    east_km: float = 0.0,
) -> QuakeSpec:
    """The distance is from the point `east_km` east of the city's center."""
    distance_km, azimuth = rng.uniform(*distances_km), rng.uniform(0, math.tau)
    offsets_km = (east_km + distance_km * math.sin(azimuth), distance_km * math.cos(azimuth))
    latitude, longitude = map(float, CITY_PROJECTION.to_degrees(*offsets_km))
    magnitude = rng.uniform(*magnitudes)
    is_finite = magnitude >= 7 or rng.random() < 0.5
    return QuakeSpec(_FIRST_P_S + delay_s, magnitude, latitude, longitude, finite_rupture=is_finite)


def _draw_pair(rng: random.Random) -> _Sequence:
    return _Sequence([_draw_quake(rng, 0, (3.0, 5.5)), _draw_quake(rng, rng.uniform(1, 45), (5.0, 6.8))])


def _draw_swarm(rng: random.Random) -> _Sequence:
    magnitudes = rng.sample([(2.8, 4.2)] * 4 + [(5.0, 6.5)] * 2, 6)
    delays_s = [0.0, *sorted(rng.uniform(2, 90) for _ in magnitudes[1:])]
    return _Sequence([_draw_quake(rng, *item, (0, 5)) for item in zip(delays_s, magnitudes, strict=True)])


def _draw_two_towns(rng: random.Random) -> _Sequence:
    first_km, second_km = rng.sample([0.0, TOWN_DISTANCE_KM], 2)
    first = _draw_quake(rng, 0, (3.0, 4.5), (0, 3), first_km)
    return _Sequence(
        [first, _draw_quake(rng, rng.uniform(2, 25), (5.0, 6.3), (0, 5), second_km)], 30, "towns"
    )


def _draw_slow_rupture(rng: random.Random) -> _Sequence:
    """Return one finite rupture, or a distant shock and then growing subevents that approach the city."""
    if rng.random() < 0.5:
        return _Sequence([_draw_quake(rng, 0, (7.5, 8.3), (30, 120))], tail_s=100)
    pause_s, magnitude_max = rng.uniform(10, 35), rng.uniform(6.3, 6.9)
    quakes = [_draw_quake(rng, 0, (5.8, 6.3), (0, 10), 250)]
    # The P arrivals span less than the 30 s that one alarm serves.
    for index in range(8):
        magnitude = min(magnitude_max, 5.5 + 0.3 * index)
        quakes.append(_draw_quake(rng, pause_s + 3 * index, (magnitude, magnitude), (0, 3), 178 - 24 * index))
    return _Sequence(quakes)


def _draw_damage(rng: random.Random) -> _Sequence:
    """The main shock cuts the power of the nearest nodes as its S wave passes."""
    quakes = [_draw_quake(rng, 0, (6.2, 6.9)), _draw_quake(rng, rng.uniform(32, 70), (4.9, 6.0))]
    fault = KillFault(at_s=_FIRST_P_S + rng.uniform(1.5, 5), order="nearest", share=rng.uniform(0.3, 0.7))
    return _Sequence(quakes, faults=(fault,))


def _draw_soft_ground(rng: random.Random) -> _Sequence:
    """A small quake at the city's density shakes only its softest sites strongly."""
    return _Sequence([_draw_quake(rng, 0, (2.5, 4.5), (0, 15))], 14, "district")


FAMILIES: dict[str, Callable[[random.Random], _Sequence]] = {
    "pair": _draw_pair,
    "swarm": _draw_swarm,
    "two-towns": _draw_two_towns,
    "slow-rupture": _draw_slow_rupture,
    "damage": _draw_damage,
    "soft-ground": _draw_soft_ground,
}


def build_shaking_cluster(family: str, seed: int, node_count: int | None = None) -> VirtualCluster:
    """Without `node_count`, the network has 16 to 100 nodes, or up to 1,200 in a district."""
    rng = random.Random(f"shaking {family} {seed}")
    sequence = FAMILIES[family](rng)
    drawn_count = rng.choice(_NODE_COUNTS[sequence.layout])
    duration_s = sequence.quakes[-1].first_p_s + sequence.tail_s
    scenario = Scenario(duration_s, LinkSpec(loss=0.01), tuple(sequence.quakes), faults=sequence.faults)
    site_delay_s = rng.choice([0.0, 0.2])
    settings = RunSettings(scenario, node_count or drawn_count, sequence.layout, seed, site_delay_s, 0)
    return VirtualCluster(Plan(settings))
