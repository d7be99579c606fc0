"""Ranks the positions at which further nodes add the most warning time for residents.

A quake is equally likely under every point near residents. Its alarm sounds `ALARM_DELAY_S` after the P wave
has reached a quorum within one circle of `COVERAGE_RADIUS_KM`. A resident's warning time lasts from then
until the S wave, and is 0 without an alarm.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from quakemesh.seismology.coverage import COVERAGE_RADIUS_KM
from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, StationTable

DEPTH_KM = 10.0
ALARM_DELAY_S = 2.0
SHAKING_RADIUS_KM = 30.0
"""An M6 causes intensity V up to this distance. Only the residents within it count for a quake."""

REACH_KM = 50.0
"""Residents who live further from every node belong to another region."""

GAIN_S_MIN = 0.001
RESIDENTS_PER_HOST = 50
"""A cell needs this many residents for each suggested node, or as many as the most populous cell has."""

_CELL_SIZE_KM_MIN = 1.0
_CELL_COUNT_MAX = 1000
_EPICENTER_COUNT_MAX = 800
_DISTANCE_STEP_KM = 0.05
_DISTANCE_COUNT = math.ceil(SHAKING_RADIUS_KM * P_VELOCITY_KM_S / S_VELOCITY_KM_S / _DISTANCE_STEP_KM) + 1

_Points = NDArray[np.complex128]
"""Kilometers east as the real part, and north as the imaginary part."""


@dataclass(frozen=True, eq=False)
class Population:
    latitude: FloatArray
    longitude: FloatArray
    resident_count: FloatArray

    def select_points(self, selection: BoolArray | IndexArray) -> Self:
        return type(self)(self.latitude[selection], self.longitude[selection], self.resident_count[selection])


class Suggestion(NamedTuple):
    latitude: float
    longitude: float
    node_count: int
    """More than 1 where fewer would not complete a quorum. Each needs a building of its own."""
    gain_s: float
    """The rise of the mean warning time, once the earlier suggestions have their nodes."""


def select_nearby_population(stations: StationTable, population: Population) -> Population:
    """Return the points within about `REACH_KM` of a node."""
    projection = LocalProjection.from_positions(stations.latitude, stations.longitude)
    nodes, points = _project(projection, stations), _project(projection, population)
    nodes = nodes[_group_points(nodes, REACH_KM / 10)[0]]
    first_indexes, cell_indexes = _group_points(points, REACH_KM / 10)
    is_near = np.zeros(len(first_indexes), dtype=bool)
    for node in nodes:
        is_near |= np.abs(points[first_indexes] - node) <= REACH_KM
    return population.select_points(is_near[cell_indexes] & (population.resident_count > 0))


class SitingModel:
    """`cells` is `population` on a grid. Each cell is at its most populous point, where a host can live."""

    def __init__(self, stations: StationTable, population: Population) -> None:
        projection = LocalProjection.from_positions(stations.latitude, stations.longitude)
        population = population.select_points(np.argsort(-population.resident_count, kind="stable"))
        points, nodes = _project(projection, population), _project(projection, stations)
        self.cell_size_km, first_indexes, cell_indexes = _fit_grid(points, _CELL_COUNT_MAX)
        counts = np.bincount(cell_indexes, population.resident_count).astype(np.float64)
        self.cells = Population(
            population.latitude[first_indexes], population.longitude[first_indexes], counts
        )
        self._candidates = points[first_indexes]
        self._epicenters = _place_epicenters(self._candidates)
        # The mean position, because the most populous one would shift residents toward the town centers.
        moments = points * population.resident_count
        homes = (
            np.bincount(cell_indexes, moments.real) + 1j * np.bincount(cell_indexes, moments.imag)
        ) / counts
        self._warning_times_s = _tabulate_warning_times(np.abs(self._epicenters[:, None] - homes), counts)

        node_cells = _fit_grid(nodes, _CELL_COUNT_MAX)[1]
        centers = np.concatenate([self._candidates, nodes[node_cells]])
        self._is_in_circle = np.abs(self._candidates[:, None] - centers) <= COVERAGE_RADIUS_KM
        self._distances_km = _rank_node_distances(nodes, stations.site_index, centers, self._epicenters)
        """By circle and epicenter, the distances of the nearest nodes that count toward a quorum."""

    def compute_warning_time_s(self) -> float:
        """Return the mean over all quakes and the residents whom they shake."""
        return float(self._sum_warning_times(self._distances_km[..., -1].min(axis=0)))

    def add_best_positions(self, suggestion_count_max: int) -> list[Suggestion]:
        """Add nodes, one position at a time, where each node gains the most."""
        candidate_km = np.abs(self._candidates[:, None] - self._epicenters).astype(np.float32)
        partners_km = np.empty((*candidate_km.shape, QUORUM_NODE_COUNT), dtype=np.float32)
        is_outdated: BoolArray = np.ones(len(self._candidates), dtype=bool)
        node_counts = np.arange(1, QUORUM_NODE_COUNT + 1)
        resident_counts = self.cells.resident_count
        has_hosts = (
            resident_counts >= np.minimum(RESIDENTS_PER_HOST * node_counts, resident_counts.max())[:, None]
        )
        suggestions: list[Suggestion] = []
        while len(suggestions) < suggestion_count_max:
            for index in np.flatnonzero(is_outdated):
                partners_km[index] = self._distances_km[self._is_in_circle[index]].min(axis=0)
            # With k new nodes, a quorum needs only the nearest QUORUM_NODE_COUNT - k of the old ones.
            new_km = [np.maximum(candidate_km, partners_km[..., -1 - count]) for count in node_counts[:-1]]
            quorum_km = np.minimum([*new_km, candidate_km], self._distances_km[..., -1].min(axis=0))
            gains_s = (self._sum_warning_times(quorum_km) - self.compute_warning_time_s()) * has_hosts
            row, index = np.unravel_index((gains_s / node_counts[:, None]).argmax(), gains_s.shape)
            node_count, gain_s = int(node_counts[row]), float(gains_s[row, index])
            if gain_s < GAIN_S_MIN:
                break
            position = (float(self.cells.latitude[index]), float(self.cells.longitude[index]))
            suggestions.append(Suggestion(*position, node_count, gain_s))
            circles = np.flatnonzero(self._is_in_circle[index])
            added_km = np.tile(candidate_km[index, :, None], (len(circles), 1, node_count))
            merged_km = np.sort(np.concatenate([self._distances_km[circles], added_km], axis=-1))
            self._distances_km[circles] = merged_km[..., :QUORUM_NODE_COUNT]
            is_outdated = np.asarray(self._is_in_circle[:, circles].any(axis=1))
        return suggestions

    def _sum_warning_times(self, quorum_km: NDArray[np.float32]) -> FloatArray:
        """The last axis of `quorum_km` has each epicenter's distance from the last node of its quorum."""
        columns = np.minimum(quorum_km / _DISTANCE_STEP_KM + 0.5, _DISTANCE_COUNT - 1).astype(np.int64)
        times_s: FloatArray = self._warning_times_s[np.arange(len(self._epicenters)), columns].sum(axis=-1)
        return times_s


def _project(projection: LocalProjection, table: StationTable | Population) -> _Points:
    east_km, north_km = projection.to_km(table.latitude, table.longitude)
    return east_km + 1j * north_km


def _group_points(points: _Points, cell_size_km: float) -> tuple[IndexArray, IndexArray]:
    """Return the index of each occupied cell's first point, and the index of each point's cell."""
    columns, rows = (np.floor(part / cell_size_km).astype(np.int64) for part in (points.real, points.imag))
    _, first_indexes, cell_indexes = np.unique(columns * 2**32 + rows, return_index=True, return_inverse=True)
    return first_indexes, cell_indexes


def _fit_grid(points: _Points, cell_count_max: int) -> tuple[float, IndexArray, IndexArray]:
    """Return a cell size at which `points` occupy at most `cell_count_max` cells, and their grouping."""
    cell_size_km = _CELL_SIZE_KM_MIN
    while len((groups := _group_points(points, cell_size_km))[0]) > cell_count_max:
        cell_size_km *= max(1.1, math.sqrt(len(groups[0]) / cell_count_max))
    return cell_size_km, *groups


def _place_epicenters(homes: _Points) -> _Points:
    """Return a regular grid of the epicenters whose quakes shake any of `homes`."""
    spacing_km = SHAKING_RADIUS_KM * math.sqrt(math.pi / _EPICENTER_COUNT_MAX)
    while True:
        steps = np.arange(-(step_count := math.ceil(SHAKING_RADIUS_KM / spacing_km)), step_count + 1)
        points = (np.round(homes / spacing_km)[:, None] + (steps[:, None] + 1j * steps).ravel()) * spacing_km
        epicenters: _Points = np.unique(points[np.abs(points - homes[:, None]) <= SHAKING_RADIUS_KM])
        if len(epicenters) <= _EPICENTER_COUNT_MAX or spacing_km > SHAKING_RADIUS_KM:
            return epicenters
        spacing_km *= 1.15


def _tabulate_warning_times(home_distances_km: FloatArray, resident_counts: FloatArray) -> FloatArray:
    """Return each epicenter's share of the mean warning time, by the distance of its quorum."""
    weights = resident_counts * (home_distances_km <= SHAKING_RADIUS_KM)
    s_times_s = np.hypot(home_distances_km, DEPTH_KM) / S_VELOCITY_KM_S
    distances_km = np.arange(_DISTANCE_COUNT) * _DISTANCE_STEP_KM
    alarm_times_s = np.hypot(distances_km, DEPTH_KM) / P_VELOCITY_KM_S + ALARM_DELAY_S
    rows = [
        row_weights[row_weights > 0] @ np.maximum(times_s[row_weights > 0, None] - alarm_times_s, 0)
        for row_weights, times_s in zip(weights, s_times_s, strict=True)
    ]
    table: FloatArray = np.array(rows) / weights.sum()
    return table


def _rank_node_distances(
    nodes: _Points, site_indexes: IndexArray, centers: _Points, epicenters: _Points
) -> NDArray[np.float32]:
    """Of a dense network, only one quorum's nodes in each square kilometer are used."""
    is_further: BoolArray = np.ones(len(nodes), dtype=bool)
    is_further[np.unique(site_indexes, return_index=True)[1]] = False
    cell_indexes = _group_points(nodes, _CELL_SIZE_KM_MIN)[1]
    order = np.lexsort((is_further, cell_indexes))
    ranks = np.arange(len(nodes)) - np.searchsorted(cell_indexes[order], cell_indexes[order])
    used_indexes = order[ranks < QUORUM_NODE_COUNT]
    nodes, is_further = nodes[used_indexes], is_further[used_indexes]
    distances_km = np.abs(nodes.astype(np.complex64)[:, None] - epicenters.astype(np.complex64))
    ranked_km = np.empty((len(centers), len(epicenters), QUORUM_NODE_COUNT), dtype=np.float32)
    padding_km = np.full((QUORUM_NODE_COUNT, len(epicenters)), np.inf, dtype=np.float32)
    for index, center in enumerate(centers):
        is_inside = np.abs(nodes - center) <= COVERAGE_RADIUS_KM
        further_km = np.sort(distances_km[is_inside & is_further], axis=0)
        rows = [distances_km[is_inside & ~is_further], further_km[: QUORUM_NODE_COUNT - QUORUM_SITE_COUNT]]
        ranked_km[index] = np.sort(np.concatenate([*rows, padding_km]).T.copy())[:, :QUORUM_NODE_COUNT]
    return ranked_km
