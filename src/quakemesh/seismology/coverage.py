"""Where the nodes can form a quorum, on a grid of latitude and longitude.

An area is judged by the nodes within half the quorum's distance limit of its center, any two of which are
close enough to each other. That is conservative: nodes further away may still confirm its quakes, later.
"""

import itertools
from typing import Literal

import msgspec
import numpy as np

from quakemesh.seismology.geometry import KM_PER_DEGREE, LocalProjection
from quakemesh.seismology.quorum import (
    FOOTPRINT_RADIUS_KM,
    QUORUM_DISTANCE_KM_MAX,
    QUORUM_NODE_COUNT,
    QUORUM_SITE_COUNT,
)
from quakemesh.seismology.types import FloatArray, IndexArray, StationTable

COVERAGE_RADIUS_KM = QUORUM_DISTANCE_KM_MAX / 2
DETAILED_AREA_DEGREES = 0.02
PUBLIC_AREA_DEGREES = 0.05
"""About 5 km: too coarse to identify a member's home."""

CoverageLevel = Literal["full", "reduced", "none"]
"""With "reduced", a quorum exists but fits in one noise footprint, so only strong shaking can confirm."""


class Area(msgspec.Struct, frozen=True):
    """The center of a grid cell."""

    latitude: float
    longitude: float
    coverage: CoverageLevel


class CoverageModel:
    def __init__(self, stations: StationTable, working_indexes: IndexArray) -> None:
        order = working_indexes[np.argsort(stations.latitude[working_indexes])]
        self._latitude, self._longitude = stations.latitude[order], stations.longitude[order]
        self._site_index = stations.site_index[order]

    def classify_position(self, latitude: float, longitude: float) -> CoverageLevel:
        margin = COVERAGE_RADIUS_KM / KM_PER_DEGREE
        band = slice(*np.searchsorted(self._latitude, (latitude - margin, latitude + margin)))
        east_km, north_km = LocalProjection(latitude, longitude).to_km(
            self._latitude[band], self._longitude[band]
        )
        is_near = east_km**2 + north_km**2 <= COVERAGE_RADIUS_KM**2
        sites = self._site_index[band][is_near]
        if len(sites) < QUORUM_NODE_COUNT or len(set(sites.tolist())) < QUORUM_SITE_COUNT:
            return "none"
        return "reduced" if _may_fit_footprint(east_km[is_near], north_km[is_near]) else "full"


def compute_coverage(
    stations: StationTable, node_indexes: IndexArray, working_indexes: IndexArray, area_degrees: float
) -> list[Area]:
    """Return the areas near `node_indexes`, within the bounding box of the areas that contain them."""
    positions = np.column_stack([stations.latitude[node_indexes], stations.longitude[node_indexes]])
    occupied_cells = np.unique(np.floor(positions / area_degrees), axis=0)
    reach = round(COVERAGE_RADIUS_KM / KM_PER_DEGREE / area_degrees)
    offsets = np.array(list(itertools.product(range(-reach, reach + 1), repeat=2)))
    nearby_cells = (occupied_cells[:, None] + offsets).reshape(-1, 2)
    cells = np.unique(nearby_cells.clip(occupied_cells.min(axis=0), occupied_cells.max(axis=0)), axis=0)
    model = CoverageModel(stations, working_indexes)
    return [
        Area(latitude, longitude, model.classify_position(latitude, longitude))
        for latitude, longitude in ((cells + 0.5) * area_degrees).round(6).tolist()
    ]


def _may_fit_footprint(east_km: FloatArray, north_km: FloatArray) -> bool:
    """Test the octagon that circumscribes the footprint, which errs toward reduced coverage by at most 8%."""
    axes = (east_km, north_km, (east_km + north_km) / 2**0.5, (east_km - north_km) / 2**0.5)
    return all(np.ptp(offsets_km) <= 2 * FOOTPRINT_RADIUS_KM for offsets_km in axes)
