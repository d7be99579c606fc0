"""A small quake and a larger one, from the simulator's waveforms, which every node runs through its picker.

| Family | Network | Quakes |
|---|---|---|
| `towns` | Two, 30 to 70 km apart | M2.8 to M3.6 under one, 2 to 20 s later M4.5 to M6.2 under the other |
| `foreshock` | Any | M2.6 to M3.6, and 2 to 14 s later M3.4 to M6, each anywhere under the network |
| `doublet` | Any | M2.6 to M3.4, and 2.5 to 8 s later one that is up to 1.5 larger and about 1 km away |
"""

from dataclasses import replace

import msgspec
import numpy as np

from benchmarks.quakes.swarms import build_waveform_case
from quakemesh.simulation.accelerograms.cases import build_quake, draw_direction
from quakemesh.simulation.city import generate_city_in_area

FORESHOCK_FAMILIES = ("towns", "foreshock", "doublet")


def generate_foreshock_case(family, seed, city):
    """`towns` uses only the node count of `city`."""
    rng = np.random.default_rng([seed, *family.encode()])
    depths_km = rng.uniform(4.0, 12.0, 2).tolist()
    if family == "towns":
        town = generate_city_in_area(max(len(city.stations), 14), rng.uniform(20.0, 150.0), seed, 0.1)
        offset_km = rng.uniform(30.0, 70.0) * draw_direction(rng)
        positions_km = town.side_km * rng.uniform(-0.5, 0.5, (2, 2)) + [np.zeros(2), offset_km]
        city = _move_odd_sites(town, offset_km)
        magnitudes, delay_s = rng.uniform([2.8, 4.5], [3.6, 6.2]), rng.uniform(2.0, 20.0)
    elif family == "foreshock":
        positions_km = city.side_km * rng.uniform(-0.5, 0.5, (2, 2))
        magnitudes, delay_s = rng.uniform([2.6, 3.4], [3.6, 6.0]), rng.uniform(2.0, 14.0)
    else:
        positions_km = city.side_km * rng.uniform(-0.4, 0.4, 2) + rng.normal(0.0, 0.7, (2, 2))
        magnitudes, delay_s = rng.uniform([2.6, 0.3], [3.4, 1.5]).cumsum(), rng.uniform(2.5, 8.0)
        depths_km[1] = depths_km[0]
    rows = zip(positions_km, depths_km, magnitudes.tolist(), (0.0, delay_s), strict=True)
    return build_waveform_case(family, seed, city, [build_quake(city, *row) for row in rows])


def _move_odd_sites(city, offset_km):
    east_km, north_km = np.array([city.east_km, city.north_km]) + np.outer(offset_km, city.site_index % 2)
    latitudes, longitudes = np.array(city.projection.to_degrees(east_km, north_km)).tolist()
    stations = [
        msgspec.structs.replace(station, latitude=latitude, longitude=longitude)
        for station, latitude, longitude in zip(city.stations, latitudes, longitudes, strict=True)
    ]
    return replace(city, stations=stations, east_km=east_km, north_km=north_km)
