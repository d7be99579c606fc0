"""Networks of any size, density and shape, and the faults that change what their detector sees."""

import math
from dataclasses import fields, replace

import numpy as np

from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT
from quakemesh.seismology.types import Station, StationTable
from quakemesh.simulation.city import (
    CITY_AREA_KM2,
    DISTRICT_NODES_PER_KM2,
    SENSOR_GRADE_SHARES,
    generate_city_in_area,
)
from quakemesh.simulation.pick_generator.noise import draw_log_uniform, draw_offsets_km

_NODE_COUNT_LIMITS = (30, 1200, 38_000)
_DISTRICT_NODE_COUNT_RANGE = (1200, 2500)
_NODES_PER_KM2_RANGE = (0.008, 100.0)
_AREA_KM2_MAX = 30_000.0
# The horizontal and the vertical noise of an ADXL345 at 100 Hz. An MPU-6050 lies between them.
_CHIP_NOISE_RANGE_M_S2 = (0.029, 0.042)


def draw_city(rng):
    """Return a network, or the part that one district sees of a large one."""
    node_count_max = rng.choice(_NODE_COUNT_LIMITS, p=[0.15, 0.4, 0.45])
    node_count = round(draw_log_uniform(rng, QUORUM_NODE_COUNT, node_count_max))
    any_area_km2 = min(node_count / draw_log_uniform(rng, *_NODES_PER_KM2_RANGE), _AREA_KM2_MAX)
    area_km2 = rng.choice(
        [CITY_AREA_KM2, node_count / DISTRICT_NODES_PER_KM2, any_area_km2], p=[0.25, 0.25, 0.5]
    )
    site_delay_s = rng.choice([0.0, 0.2, rng.uniform(0.0, 0.3)])
    city = generate_city_in_area(node_count, area_km2, int(rng.integers(2**32)), site_delay_s)
    return _vary_city(rng, _select_district(rng, city))


def draw_pilot(rng):
    """Return a group of homes that fits in one noise footprint, or barely exceeds it."""
    node_count, area_km2 = round(draw_log_uniform(rng, 5, 80)), draw_log_uniform(rng, 0.2, 5.0)
    return generate_city_in_area(node_count, area_km2, int(rng.integers(2**32)), rng.uniform(0.0, 0.2))


def install_cheap_chips(rng, city):
    """Return `city` with the noise of an ADXL345 at all nodes, or at a random share of them."""
    is_chip = rng.random(len(city.stations)) < rng.choice([1.0, rng.uniform(0.3, 1.0)])
    return replace(
        city, sensor_noise=np.where(is_chip, rng.uniform(*_CHIP_NOISE_RANGE_M_S2), city.sensor_noise)
    )


def draw_live_nodes(rng, city):
    """Return all nodes, most of them, or one side of a random, radial or straight partition."""
    node_count = len(city.stations)
    if rng.random() < 0.8:
        return rng.random(node_count) < rng.choice([1.0, rng.uniform(0.85, 1.0)])
    east_km, north_km = draw_offsets_km(rng, city)
    keys = rng.choice([rng.random(node_count), np.hypot(east_km, north_km), east_km])
    return keys.argsort().argsort() < draw_log_uniform(rng, QUORUM_NODE_COUNT - 1, node_count)


def publish_stations(rng, city):
    """Return the exact or the rounded positions. In every tenth network one of them is wrong."""
    table = StationTable.from_stations(city.stations)
    if rng.random() < 0.1:
        table.longitude[rng.integers(len(city.stations))] += draw_log_uniform(rng, 0.01, 100.0)
    if rng.random() < 0.5:
        return table
    return StationTable(
        table.latitude.round(3), table.longitude.round(3), table.elevation_m.round(-1), table.site_index
    )


def _select_district(rng, city):
    node_count = rng.integers(*_DISTRICT_NODE_COUNT_RANGE)
    if node_count >= len(city.stations):
        return city
    nodes = np.sort(np.abs(draw_offsets_km(rng, city)).max(axis=0).argsort()[:node_count])
    values = {field.name: getattr(city, field.name) for field in fields(city)}
    city = replace(
        city, **{name: value[nodes] for name, value in values.items() if isinstance(value, np.ndarray)}
    )
    east_km, north_km = ((axis.min() + axis.max()) / 2 for axis in (city.east_km, city.north_km))
    return replace(
        city,
        projection=LocalProjection(*map(float, city.projection.to_degrees(east_km, north_km))),
        side_km=math.sqrt(np.ptp(city.east_km) * np.ptp(city.north_km)),
        east_km=city.east_km - east_km,
        north_km=city.north_km - north_km,
    )


def _vary_city(rng, city):
    """Change each of the layout, relief, sensors, clocks and false-trigger rate in some of the cities."""

    def draw_factor(share, minimum, maximum):
        return draw_log_uniform(rng, minimum, maximum) if rng.random() < share else 1.0

    east_km, north_km, sensor_noise = city.east_km, city.north_km, city.sensor_noise
    if rng.random() < 0.25:
        east_km, north_km = (
            city.side_km * rng.uniform(-0.5, 0.5, (2, city.site_index.max() + 1))[:, city.site_index]
        )
    if rng.random() < 0.2:
        sensor_noise = np.full(
            len(east_km), rng.choice(list(SENSOR_GRADE_SHARES), p=list(SENSOR_GRADE_SHARES.values()))
        )
    stretch = draw_factor(0.15, 1.0, 3.0)
    elevation_m = city.elevation_m * draw_factor(0.5, 0.01, 2.0)
    positions, site_index = (
        np.array([east_km * stretch, north_km / stretch, elevation_m]),
        city.site_index.copy(),
    )
    site_delay_s = city.site_delay_s.copy()
    if rng.random() < 0.2:
        # The smallest quorum has two nodes in one building.
        positions[:, 0], site_index[0], site_delay_s[0] = positions[:, 1], site_index[1], site_delay_s[1]
    rows = np.array([*city.projection.to_degrees(*positions[:2]), positions[2]]).T.tolist()
    return replace(
        city,
        stations=[Station(str(node), str(site_index[node]), *row) for node, row in enumerate(rows)],
        east_km=positions[0],
        north_km=positions[1],
        elevation_m=positions[2],
        site_index=site_index,
        site_delay_s=site_delay_s,
        sensor_noise=sensor_noise,
        clock_offset_s=city.clock_offset_s * draw_factor(0.3, 0.1, 2.0),
        disturbances_per_hour=city.disturbances_per_hour * draw_factor(0.25, 0.5, 12.0),
    )
