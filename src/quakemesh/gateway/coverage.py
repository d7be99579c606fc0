"""The region in which the network detects nearby quakes, coarse enough to publish."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import chain, groupby, product

import numpy as np

from quakemesh.gateway.api import AREA_SIZE_DEGREES, Area, Coverage
from quakemesh.gateway.sensor_survey import group_sensors
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.geometry import KM_PER_DEGREE, compute_distance_km
from quakemesh.seismology.quorum import QUORUM_DISTANCE_KM_MAX, QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.seismology.types import FloatArray

_MARGIN_KM = 10
_RADIUS_STEP_KM = 10
_AREA_KM = AREA_SIZE_DEGREES * KM_PER_DEGREE
_AREA_DISTANCE_KM_MAX = 14
"""Between the centers of a covered area and of one with a sensor."""
_QUORUM_RETREAT_KM_MAX = 8
"""An adjacent area can stand in for failed sensors. From further away, the P wave is over 1.3 s later."""
_BLOCK_SIZE = 256

_Sensors = Mapping[Area, Sequence[int]]


class CoverageMap:
    """The areas near the sensors of `roster`, and a circle rounded to 0.1° and 10 km. Neither locates a home.

    Outlying sensors that are too few for a quorum do not extend them.
    """

    def __init__(self, roster: Roster) -> None:
        self._site_indexes, sensors = roster.stations.site_index, group_sensors(roster)
        self._circle = _fit_circle(roster, list(chain(*sensors.values())))
        self._areas = sorted(
            {item for area in self._find_quorum_areas(sensors) for item in _list_nearby(area)}
        )
        self._best_distances_km = self._compute_quorum_distances_km(sensors)

    def compute_coverage(self, working_sensors: _Sensors) -> Coverage | None:
        """Return None if the roster has no quorum. Each area needs to list only a quorum of its sensors."""
        if self._circle is None:
            return None
        nearest_km = self._compute_ranked_distances_km(self._find_quorum_areas(working_sensors), 1)
        is_covered = (nearest_km <= _AREA_DISTANCE_KM_MAX) & (
            self._compute_quorum_distances_km(working_sensors)
            <= self._best_distances_km + _QUORUM_RETREAT_KM_MAX
        )
        center = Area.from_position(*self._circle[:2])
        rows, lost_rows = (
            _encode_rows([self._areas[index] for index in np.flatnonzero(mask)], center)
            for mask in (is_covered, ~is_covered)
        )
        return Coverage(*self._circle, rows, lost_rows)

    def has_quorum(self, working_sensors: _Sensors) -> bool:
        return bool(self._find_quorum_areas(working_sensors))

    def _find_quorum_areas(self, sensors: _Sensors) -> list[Area]:
        """Return the areas of `sensors` that have a quorum nearby."""
        is_near = _compute_distances_km(list(sensors), list(sensors)) <= QUORUM_DISTANCE_KM_MAX + _AREA_KM
        node_counts = is_near @ np.array([len(nodes) for nodes in sensors.values()], int)
        # A site on the border of two areas counts in one.
        site_areas = {self._site_indexes[node]: area for area, nodes in sensors.items() for node in nodes}
        area_site_counts = Counter(site_areas.values())
        site_counts = is_near @ np.array([area_site_counts[area] for area in sensors], int)
        has_quorum = (node_counts >= QUORUM_NODE_COUNT) & (site_counts >= QUORUM_SITE_COUNT)
        return [area for area, is_included in zip(sensors, has_quorum, strict=True) if is_included]

    def _compute_quorum_distances_km(self, sensors: _Sensors) -> FloatArray:
        """Return the distance from each area to the sensor that completes a quorum."""
        sensor_areas = [area for area, nodes in sensors.items() for _ in nodes[:QUORUM_NODE_COUNT]]
        return self._compute_ranked_distances_km(sensor_areas, QUORUM_NODE_COUNT)

    def _compute_ranked_distances_km(self, targets: Sequence[Area], rank: int) -> FloatArray:
        """Return the distance from each area to the nearest of `targets` for a `rank` of 1, and so on."""
        distances_km = np.full(len(self._areas), math.inf)
        for start in range(0, len(self._areas) if len(targets) >= rank else 0, _BLOCK_SIZE):
            block = slice(start, start + _BLOCK_SIZE)
            distances_km[block] = np.sort(_compute_distances_km(self._areas[block], targets))[:, rank - 1]
        return distances_km


def _fit_circle(roster: Roster, node_indexes: list[int]) -> tuple[float, float, int] | None:
    if len(node_indexes) < QUORUM_NODE_COUNT:
        return None
    positions = (roster.stations.latitude[node_indexes], roster.stations.longitude[node_indexes])
    latitude, longitude = (round(float(np.quantile(values, 0.5, method="lower")), 1) for values in positions)
    radius_km = np.sort(compute_distance_km(latitude, longitude, *positions))[-QUORUM_NODE_COUNT] + _MARGIN_KM
    return latitude, longitude, _RADIUS_STEP_KM * math.ceil(radius_km / _RADIUS_STEP_KM)


def _compute_distances_km(row_areas: Sequence[Area], column_areas: Sequence[Area]) -> FloatArray:
    rows, columns = (np.reshape(areas, (-1, 2)).T * AREA_SIZE_DEGREES for areas in (row_areas, column_areas))
    return compute_distance_km(rows[0, :, None], rows[1, :, None], columns[0], columns[1])


def _list_nearby(area: Area) -> list[Area]:
    reach = math.ceil(_AREA_DISTANCE_KM_MAX / _AREA_KM / max(math.cos(math.radians(area.center[0])), 0.1))
    areas = list(map(Area._make, product(*(range(index - reach, index + reach + 1) for index in area))))
    is_near = _compute_distances_km([area], areas)[0] <= _AREA_DISTANCE_KM_MAX
    return [areas[index] for index in np.flatnonzero(is_near)]


def _encode_rows(areas: Sequence[Area], center: Area) -> tuple[tuple[int, int, int], ...]:
    offsets = sorted((row - center.latitude_index, column - center.longitude_index) for row, column in areas)
    rows = []
    for (row, _), run in groupby(enumerate(offsets), lambda item: (item[1][0], item[1][1] - item[0])):
        columns = [column for _, (_, column) in run]
        rows.append((row, columns[0], columns[-1]))
    return tuple(rows)
