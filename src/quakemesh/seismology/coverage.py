"""Where the nodes can form a quorum, on a grid of latitude and longitude.

An area is judged by the nodes within half the quorum's distance limit of its center, any two of which are
close enough to each other. Without a quorum there, one further away can still confirm its quakes, later.
"""

import itertools
from typing import Literal

import msgspec
import numpy as np

from quakemesh.seismology.geometry import KM_PER_DEGREE, LocalProjection, compute_distance_km
from quakemesh.seismology.quorum import (
    FOOTPRINT_RADIUS_KM,
    QUORUM_DISTANCE_KM_MAX,
    QUORUM_NODE_COUNT,
    QUORUM_SITE_COUNT,
)
from quakemesh.seismology.types import FloatArray, IndexArray, StationTable

COVERAGE_RADIUS_KM = QUORUM_DISTANCE_KM_MAX / 2
DISTANT_QUORUM_RADIUS_KM = 2 * QUORUM_DISTANCE_KM_MAX
DETAILED_AREA_DEGREES = 0.02
PUBLIC_AREA_DEGREES = 0.05
"""About 5 km: too coarse to identify a member's home."""

CoverageLevel = Literal["full", "reduced", "none"]
"""With "reduced", a quorum exists but fits in one noise footprint, so only strong shaking can confirm."""


class Area(msgspec.Struct, frozen=True, omit_defaults=True):
    """The center of a grid cell."""

    latitude: float
    longitude: float
    coverage: CoverageLevel
    has_distant_quorum: bool = False
    """Set only if `coverage` is "none"."""


class CoverageModel:
    def __init__(self, stations: StationTable, working_indexes: IndexArray) -> None:
        order = working_indexes[np.argsort(stations.latitude[working_indexes])]
        self._latitude, self._longitude = stations.latitude[order], stations.longitude[order]
        self._site_index = stations.site_index[order]
        self._quorum_results: dict[int, bool] = {}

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

    def has_distant_quorum(self, latitude: float, longitude: float) -> bool:
        """Return whether a node within `DISTANT_QUORUM_RADIUS_KM` is part of any quorum."""
        return self.has_quorum_within(latitude, longitude, DISTANT_QUORUM_RADIUS_KM)

    def has_quorum_within(self, latitude: float, longitude: float, radius_km: float) -> bool:
        distances_km = compute_distance_km(latitude, longitude, self._latitude, self._longitude)
        return any(map(self._is_in_quorum, np.flatnonzero(distances_km <= radius_km).tolist()))

    def has_any_quorum(self) -> bool:
        return any(map(self._is_in_quorum, range(len(self._latitude))))

    def _is_in_quorum(self, row: int) -> bool:
        if row not in self._quorum_results:
            self._quorum_results[row] = self._can_complete_quorum([row], np.arange(len(self._latitude)))
        return self._quorum_results[row]

    def _can_complete_quorum(self, rows: list[int], candidates: IndexArray) -> bool:
        """`candidates` are close enough to all of `rows` but the last."""
        sites, latitude, longitude = self._site_index, self._latitude, self._longitude
        if len(rows) - len(set(sites[rows].tolist())) > QUORUM_NODE_COUNT - QUORUM_SITE_COUNT:
            return False
        if len(rows) == QUORUM_NODE_COUNT:
            return True
        row = rows[-1]
        distances_km = compute_distance_km(
            latitude[row], longitude[row], latitude[candidates], longitude[candidates]
        )
        candidates = candidates[(distances_km <= QUORUM_DISTANCE_KM_MAX) & (candidates != row)]
        return len(np.union1d(sites[rows], sites[candidates])) >= QUORUM_SITE_COUNT and any(
            self._can_complete_quorum([*rows, other], candidates[index + 1 :])
            for index, other in enumerate(candidates)
        )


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
    areas = []
    for latitude, longitude in ((cells + 0.5) * area_degrees).round(6).tolist():
        level = model.classify_position(latitude, longitude)
        areas.append(
            Area(
                latitude, longitude, level, level == "none" and model.has_distant_quorum(latitude, longitude)
            )
        )
    return areas


def _may_fit_footprint(east_km: FloatArray, north_km: FloatArray) -> bool:
    """Test the octagon that circumscribes the footprint, which errs toward reduced coverage by at most 8%."""
    axes = (east_km, north_km, (east_km + north_km) / 2**0.5, (east_km - north_km) / 2**0.5)
    return all(np.ptp(offsets_km) <= 2 * FOOTPRINT_RADIUS_KM for offsets_km in axes)
