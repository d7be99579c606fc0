"""A synthetic hilly city: where the nodes are, and the properties of each that the network cannot see."""

import math
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from quakemesh.errors import InputError
from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.types import FloatArray, IndexArray, Station
from quakemesh.simulation.random_streams import Stream, create_rng

Layout = Literal["citywide", "district", "towns"]
TOWN_DISTANCE_KM = 50.0
_TOWN_AREA_KM2 = 36.0

CITY_AREA_KM2 = 1400.0
DISTRICT_NODES_PER_KM2 = 27.0
CITY_PROJECTION = LocalProjection(37.9, -122.0)
CLOCK_JITTER_S = 0.030
DISTURBANCES_PER_HOUR = 2.5
SITE_AMPLIFICATION_LOG10_SIGMA = 0.2

# RMS noise per axis in m/s², and share of the nodes: ADXL355, Raspberry Shake 4D, and two cheaper grades.
# An ADXL345 or MPU-6050 is noisier than these; benchmarks/sensor_noise.py measures networks of them.
SENSOR_GRADE_SHARES = {0.0011: 0.45, 0.003: 0.40, 0.014: 0.10, 0.02: 0.05}

_SCHOOL_NODE_SHARE = 0.06
_SCHOOL_NODE_COUNT_MIN = 4
_SCHOOL_NODE_COUNT_MAX = 20
_GARAGE_NODE_SHARE = 0.06
_CLUSTERED_SITE_SHARE = 0.6
_NEIGHBORHOOD_AREA_KM2 = 12.0
_NEIGHBORHOOD_COUNT_MIN = 8
_CORRELATED_VARIANCE_SHARE = 1 / 3
_GEOLOGY_WAVELENGTHS_KM = (1.0, 6.0)
_HILL_WAVELENGTHS_KM = (4.0, 25.0)
_ELEVATION_M_MAX = 600.0
_FIELD_WAVE_COUNT = 24
_DISTURBANCE_RATE_LOG_SIGMA = 0.9


@dataclass(frozen=True, eq=False)
class City:
    """A square of `side_km` centered on `projection`. Each array has one element per station.

    `site_delay_s` is added to the P travel time, `amplification` multiplies ground motion, `sensor_noise` is
    the RMS per axis in m/s², and `clock_offset_s` is the node's clock minus the true clock.
    """

    stations: list[Station]
    projection: LocalProjection
    side_km: float
    east_km: FloatArray
    north_km: FloatArray
    elevation_m: FloatArray
    site_index: IndexArray
    site_delay_s: FloatArray
    amplification: FloatArray
    sensor_noise: FloatArray
    disturbances_per_hour: FloatArray
    clock_offset_s: FloatArray


def generate_city(node_count: int, layout: str, seed: int, site_delay_s: float = 0.0) -> City:
    """Return a city of `node_count` nodes. `site_delay_s` is the standard deviation of its site delays."""
    if layout == "towns":
        return _split_city(generate_city_in_area(node_count, _TOWN_AREA_KM2, seed, site_delay_s))
    areas_km2 = {"citywide": CITY_AREA_KM2, "district": node_count / DISTRICT_NODES_PER_KM2}
    if layout not in areas_km2:
        raise InputError(f"layout must be citywide, district or towns, not {layout!r}")
    return generate_city_in_area(node_count, areas_km2[layout], seed, site_delay_s)


def generate_city_in_area(node_count: int, area_km2: float, seed: int, site_delay_s: float = 0.0) -> City:
    """Return a city like that of `generate_city`, in a square of `area_km2`."""
    if node_count < 1:
        raise InputError(f"node_count must be at least 1, not {node_count}")
    rng = create_rng(seed, Stream.CITY)
    side_km = math.sqrt(area_km2)
    site_index = _assign_sites(rng, node_count)
    sites_km = _draw_site_positions(rng, int(site_index[-1]) + 1, side_km)
    east_km, north_km = sites_km[site_index, 0], sites_km[site_index, 1]
    # The logistic function turns a Gaussian field into wide valleys with separate hills.
    relief = _draw_smooth_field(rng, sites_km, _HILL_WAVELENGTHS_KM)
    elevation_m = np.round(_ELEVATION_M_MAX / (1 + np.exp(1.5 - 1.2 * relief)), 1)[site_index]
    rate_factor = rng.lognormal(
        -(_DISTURBANCE_RATE_LOG_SIGMA**2) / 2, _DISTURBANCE_RATE_LOG_SIGMA, node_count
    )
    return City(
        stations=_build_stations(site_index, east_km, north_km, elevation_m),
        projection=CITY_PROJECTION,
        side_km=side_km,
        east_km=east_km,
        north_km=north_km,
        elevation_m=elevation_m,
        site_index=site_index,
        site_delay_s=site_delay_s * _draw_site_terms(rng, sites_km)[site_index],
        amplification=10 ** (SITE_AMPLIFICATION_LOG10_SIGMA * _draw_site_terms(rng, sites_km)[site_index]),
        sensor_noise=rng.choice(list(SENSOR_GRADE_SHARES), node_count, p=list(SENSOR_GRADE_SHARES.values())),
        disturbances_per_hour=DISTURBANCES_PER_HOUR * rate_factor,
        clock_offset_s=rng.normal(0.0, CLOCK_JITTER_S, node_count),
    )


def _split_city(city: City) -> City:
    """Move every other site to a second town, `TOWN_DISTANCE_KM` to the east."""
    east_km = city.east_km + TOWN_DISTANCE_KM * (city.site_index % 2)
    stations = _build_stations(city.site_index, east_km, city.north_km, city.elevation_m)
    return replace(city, stations=stations, east_km=east_km)


def _assign_sites(rng: np.random.Generator, node_count: int) -> IndexArray:
    """Return each node's site index, ascending. A site is a school, a home with a garage, or a home."""
    sizes: list[int] = []
    remaining_count = int(node_count * _SCHOOL_NODE_SHARE)
    while remaining_count >= _SCHOOL_NODE_COUNT_MIN:
        size_max = min(remaining_count, _SCHOOL_NODE_COUNT_MAX)
        sizes.append(int(rng.integers(_SCHOOL_NODE_COUNT_MIN, size_max, endpoint=True)))
        remaining_count -= sizes[-1]
    sizes += [2] * int(node_count * _GARAGE_NODE_SHARE)
    sizes += [1] * (node_count - sum(sizes))
    return np.repeat(np.arange(len(sizes), dtype=np.int64), rng.permutation(sizes))


def _draw_site_positions(rng: np.random.Generator, site_count: int, side_km: float) -> FloatArray:
    """Return rows of (east, north) in km: Gaussian neighborhoods of uneven size on a uniform background."""
    neighborhood_count = max(_NEIGHBORHOOD_COUNT_MIN, round(side_km**2 / _NEIGHBORHOOD_AREA_KM2))
    centers_km = rng.uniform(-side_km / 2, side_km / 2, (neighborhood_count, 2))
    radii_km = rng.uniform(0.15, 0.4, (neighborhood_count, 1)) * side_km / math.sqrt(neighborhood_count)
    weights = rng.lognormal(0.0, 0.6, neighborhood_count)
    neighborhood = rng.choice(neighborhood_count, site_count, p=weights / weights.sum())
    clustered_km = centers_km[neighborhood] + radii_km[neighborhood] * rng.standard_normal((site_count, 2))
    is_inside = np.abs(clustered_km).max(axis=1) < side_km / 2
    is_clustered = is_inside & (rng.random(site_count) < _CLUSTERED_SITE_SHARE)
    uniform_km = rng.uniform(-side_km / 2, side_km / 2, (site_count, 2))
    return np.where(is_clustered[:, np.newaxis], clustered_km, uniform_km)


def _draw_smooth_field(
    rng: np.random.Generator, positions_km: FloatArray, wavelengths_km: tuple[float, float]
) -> FloatArray:
    """Return a sum of random plane waves with unit variance, evaluated at `positions_km`."""
    field = np.zeros(len(positions_km))
    for _ in range(_FIELD_WAVE_COUNT):
        azimuth, phase = rng.uniform(0.0, math.tau, 2)
        offset_km = positions_km[:, 0] * math.sin(azimuth) + positions_km[:, 1] * math.cos(azimuth)
        field += np.sin(math.tau * offset_km / rng.uniform(*wavelengths_km) + phase)
    return field * math.sqrt(2 / _FIELD_WAVE_COUNT)


def _draw_site_terms(rng: np.random.Generator, sites_km: FloatArray) -> FloatArray:
    """Return a standard normal value per site, partly shared with nearby sites on the same geology."""
    shared = _draw_smooth_field(rng, sites_km, _GEOLOGY_WAVELENGTHS_KM)
    local = rng.standard_normal(len(sites_km))
    return math.sqrt(_CORRELATED_VARIANCE_SHARE) * shared + math.sqrt(1 - _CORRELATED_VARIANCE_SHARE) * local


def _build_stations(
    site_index: IndexArray, east_km: FloatArray, north_km: FloatArray, elevation_m: FloatArray
) -> list[Station]:
    latitudes, longitudes = np.round(CITY_PROJECTION.to_degrees(east_km, north_km), 6).tolist()
    rows = zip(site_index.tolist(), latitudes, longitudes, elevation_m.tolist(), strict=True)
    return [
        Station(f"node-{node_index:06d}", f"site-{site:06d}", latitude, longitude, elevation)
        for node_index, (site, latitude, longitude, elevation) in enumerate(rows)
    ]
