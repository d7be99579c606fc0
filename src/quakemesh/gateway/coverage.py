"""The region in which the network detects nearby quakes, coarse enough to publish."""

import math
from itertools import groupby, product

import numpy as np

from quakemesh.gateway.api import AREA_SIZE_DEGREES, Area, Coverage
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.geometry import KM_PER_DEGREE, compute_distance_km
from quakemesh.seismology.quorum import QUORUM_DISTANCE_KM_MAX, QUORUM_NODE_COUNT
from quakemesh.seismology.types import FloatArray

_MARGIN_KM = 10
_RADIUS_STEP_KM = 10
_AREA_DISTANCE_KM_MAX = 14
"""Between the centers of a covered area and of one with a sensor."""


def compute_coverage(roster: Roster) -> Coverage | None:
    """Return the areas near the sensors, and a circle rounded to 0.1° and 10 km. Neither locates a home.

    Outlying sensors that are too few for a quorum do not extend them.
    """
    indexes = np.setdiff1d(roster.sensor_indexes, roster.quarantined_indexes)
    if len(indexes) < QUORUM_NODE_COUNT:
        return None
    positions = (roster.stations.latitude[indexes], roster.stations.longitude[indexes])
    latitude, longitude = (round(float(np.quantile(values, 0.5, method="lower")), 1) for values in positions)
    radius_km = np.sort(compute_distance_km(latitude, longitude, *positions))[-QUORUM_NODE_COUNT] + _MARGIN_KM
    rows = _encode_rows(_find_covered_areas(*positions), Area.from_position(latitude, longitude))
    return Coverage(latitude, longitude, _RADIUS_STEP_KM * math.ceil(radius_km / _RADIUS_STEP_KM), rows)


def _find_covered_areas(latitudes: FloatArray, longitudes: FloatArray) -> set[Area]:
    sensor_cells = np.round(np.column_stack([latitudes, longitudes]) / AREA_SIZE_DEGREES).astype(int)
    cells, sensor_counts = np.unique(sensor_cells, axis=0, return_counts=True)
    area_km, areas = AREA_SIZE_DEGREES * KM_PER_DEGREE, set[Area]()
    for cell in cells:
        latitude, longitude = cell * AREA_SIZE_DEGREES
        distances_km = compute_distance_km(latitude, longitude, *(cells * AREA_SIZE_DEGREES).T)
        if sensor_counts[distances_km <= QUORUM_DISTANCE_KM_MAX + area_km].sum() >= QUORUM_NODE_COUNT:
            reach = math.ceil(_AREA_DISTANCE_KM_MAX / area_km / max(math.cos(math.radians(latitude)), 0.1))
            nearby = cell + np.array(list(product(range(-reach, reach + 1), repeat=2)))
            distances_km = compute_distance_km(latitude, longitude, *(nearby * AREA_SIZE_DEGREES).T)
            areas.update(map(Area._make, nearby[distances_km <= _AREA_DISTANCE_KM_MAX].tolist()))
    return areas


def _encode_rows(areas: set[Area], center: Area) -> tuple[tuple[int, int, int], ...]:
    offsets = sorted((row - center.latitude_index, column - center.longitude_index) for row, column in areas)
    rows = []
    for (row, _), run in groupby(enumerate(offsets), lambda item: (item[1][0], item[1][1] - item[0])):
        columns = [column for _, (_, column) in run]
        rows.append((row, columns[0], columns[-1]))
    return tuple(rows)
