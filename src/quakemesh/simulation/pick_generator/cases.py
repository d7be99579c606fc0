"""Named test cases: noise that must not alert, and quakes that must each alert exactly once."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.geometry import LocalProjection
from quakemesh.simulation.city import City
from quakemesh.simulation.noise import draw_burst
from quakemesh.simulation.pick_generator import noise
from quakemesh.simulation.pick_generator.batch import PickBatch, merge_batches
from quakemesh.simulation.pick_generator.quakes import Crust, QuakePicks, draw_crust, generate_quake_picks
from quakemesh.simulation.quake import Quake, draw_quake

EVENT_TIME = 60.0
"""Each case has this many seconds of background before its noise or first origin."""

_DURATION_S = 100.0


class Case(NamedTuple):
    """`picks` has every pick of the case in order of receipt, including those of `quakes`."""

    picks: PickBatch
    quakes: list[QuakePicks]


def _generate_bursts(rng: np.random.Generator, city: City, start_time: float, count: int) -> PickBatch:
    bursts = (
        draw_burst(city, start_time + rng.uniform(0, 0.3), int(rng.integers(2**32))) for _ in range(count)
    )
    return merge_batches(noise.generate_burst_picks(rng, city, burst) for burst in bursts)


NOISE_SOURCES: dict[str, Callable[[np.random.Generator, City, float], PickBatch]] = {
    "burst": lambda rng, city, time: _generate_bursts(rng, city, time, 1),
    "2-bursts": lambda rng, city, time: _generate_bursts(rng, city, time, 2),
    "3-bursts": lambda rng, city, time: _generate_bursts(rng, city, time, 3),
    "8-bursts": lambda rng, city, time: _generate_bursts(rng, city, time, 8),
    "train": noise.generate_train,
    "thunder": noise.generate_thunder,
    "sonic-boom": noise.generate_sonic_boom,
    "power-dip": noise.generate_power_dip,
    "power-return": noise.generate_power_return,
    "sirens": noise.generate_sirens,
}
QUAKE_CASES = (
    *("quake", "shallow", "deep", "edge", "outside", "gradient-crust", "40-percent", "dead-epicenter"),
    *("wrong-clocks", "foreshock", "aftershock", "two-quakes"),
    *(f"quake+{name}" for name in ("3-bursts", "thunder", "sonic-boom", "power-dip", "power-return")),
)


def generate_case(name: str, city: City, seed: int) -> Case:
    """Return the case `name`, which is one of `NOISE_SOURCES` or `QUAKE_CASES`."""
    if name not in (*NOISE_SOURCES, *QUAKE_CASES):
        raise ValueError(f"unknown case {name!r}")
    rng = np.random.default_rng([seed, *name.encode()])
    batches = [noise.generate_background(rng, city, 0.0, _DURATION_S)]
    if name in NOISE_SOURCES:
        return Case(merge_batches([*batches, NOISE_SOURCES[name](rng, city, EVENT_TIME)]), [])
    crust = draw_crust(rng) if name == "gradient-crust" else Crust()
    quakes = [
        generate_quake_picks(rng, city, quake, crust, working_share=0.4 if name == "40-percent" else 1.0)
        for quake in _draw_quakes(rng, name, city, draw_quake(city, seed, EVENT_TIME))
    ]
    if source := NOISE_SOURCES.get(name.removeprefix("quake+")):
        batches.append(source(rng, city, quakes[0].first_p_time + rng.uniform(-6.0, 0.5)))
    picks = merge_batches(
        [*batches, *(batch for item in quakes for batch in (item.p_picks, item.later_picks))]
    )
    if name == "wrong-clocks":
        picks = noise.shift_clocks(rng, city, picks)
    if name == "dead-epicenter":
        east_km, north_km = city.projection.to_km(quakes[0].quake.latitude, quakes[0].quake.longitude)
        distances_km = np.hypot(city.east_km - east_km, city.north_km - north_km)
        picks = picks.select_rows(distances_km[picks.node_indexes] > np.quantile(distances_km, 0.2))
    return Case(picks, quakes)


def move_quake(quake: Quake, center: LocalProjection, east_km: float, north_km: float) -> Quake:
    """Return `quake` with its epicenter at an offset from `center`."""
    latitude, longitude = center.to_degrees(east_km, north_km)
    return replace(quake, latitude=float(latitude), longitude=float(longitude))


def _draw_quakes(rng: np.random.Generator, name: str, city: City, quake: Quake) -> list[Quake]:
    edge_km = city.side_km / 2
    nearby = move_quake(quake, LocalProjection(quake.latitude, quake.longitude), *rng.normal(0.0, 1.5, 2))
    azimuth = rng.uniform(0.0, math.tau)
    direction = np.array([math.cos(azimuth), math.sin(azimuth)])
    to_edge_km = edge_km * direction / np.abs(direction).max()
    match name:
        case "shallow":
            return [replace(quake, depth_km=rng.uniform(1.0, 4.0))]
        case "deep":
            return [replace(quake, depth_km=rng.uniform(18.0, 40.0))]
        case "edge":
            return [move_quake(quake, city.projection, *to_edge_km)]
        case "outside":
            moved = move_quake(quake, city.projection, *(to_edge_km + rng.uniform(10.0, 60.0) * direction))
            return [replace(moved, magnitude=rng.uniform(5.0, 6.5))]
        case "foreshock":
            return [quake, replace(nearby, origin_time=EVENT_TIME + rng.uniform(5.0, 12.0), magnitude=6.0)]
        case "aftershock":
            aftershock = replace(nearby, origin_time=EVENT_TIME + rng.uniform(10.0, 30.0))
            return [replace(quake, magnitude=5.5), aftershock]
        case "two-quakes":
            second = replace(quake, origin_time=EVENT_TIME + rng.uniform(0.0, 20.0))
            return [
                move_quake(quake, city.projection, *0.8 * to_edge_km),
                move_quake(second, city.projection, *-0.8 * to_edge_km),
            ]
        case _:
            return [quake]
