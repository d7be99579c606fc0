"""The geometry of promise 2. It deliberately shares no code with the detector that it judges."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import product

import numpy as np
from numpy.typing import ArrayLike

from quakemesh.seismology.types import FloatArray, Station

QUORUM_NODE_COUNT = 4
QUORUM_SITE_COUNT = 3
QUORUM_DISTANCE_KM_MAX = 15.0
NOISE_FOOTPRINT_RADIUS_KM = 1.0

_EARTH_RADIUS_KM = 6371.0
_ENCLOSING_CIRCLE_ITERATION_COUNT = 300
_P_VELOCITY_KM_S = 6.0
# Real arrivals scatter by up to 0.5 s either way about a uniform crust.
_ARRIVAL_DIFFERENCE_TOLERANCE_S = 1.0
_GRID_OFFSETS_KM = np.sinh(np.linspace(-7, 7, 21))
_SOURCE_GRID_KM = np.array(list(product(_GRID_OFFSETS_KM, repeat=3)))
_SEARCH_START_COUNT = 32
_SEARCH_STEPS = np.array(list(product(np.linspace(-1, 1, 5), repeat=3)))
_SEARCH_STEP_SCALES = np.geomspace(0.5, 0.001, 30)

ArrivalTimes = Mapping[int, float] | None
"""The times, by node, that must fit one wave. With None, only nodes, sites and distances count."""


def compute_positions_km(latitude: ArrayLike, longitude: ArrayLike) -> FloatArray:
    """Return Earth-centered coordinates. Over 100 km, a chord is within 2 m of the great circle."""
    phi, theta = np.radians(latitude), np.radians(longitude)
    axes = [np.cos(phi) * np.cos(theta), np.cos(phi) * np.sin(theta), np.sin(phi)]
    return np.asarray(_EARTH_RADIUS_KM * np.stack(axes, axis=-1), dtype=np.float64)


def compute_distances_km(positions_km: FloatArray, other_km: FloatArray) -> FloatArray:
    return np.asarray(np.linalg.norm(positions_km - other_km, axis=-1))


class Geometry:
    """Answers questions about sets of nodes, which are given as indexes into `stations`."""

    def __init__(self, stations: Sequence[Station]) -> None:
        self.node_ids = [station.node_id for station in stations]
        self.node_indexes = {node_id: index for index, node_id in enumerate(self.node_ids)}
        self.positions_km = compute_positions_km(
            [station.latitude for station in stations], [station.longitude for station in stations]
        )
        self._site_ids = [station.site_id for station in stations]

    def get_distance_km(self, node: int, other: int) -> float:
        return float(compute_distances_km(self.positions_km[node], self.positions_km[other]))

    def select_neighbors(
        self, node: int, candidates: Sequence[int], arrival_times: ArrivalTimes = None
    ) -> list[int]:
        """Return the other `candidates` that can be in one quorum with `node`."""
        indexes = np.array(candidates, dtype=np.int64)
        distances_km = compute_distances_km(self.positions_km[indexes], self.positions_km[node])
        is_neighbor = (distances_km <= QUORUM_DISTANCE_KM_MAX) & (indexes != node)
        if arrival_times is not None:
            intervals_s = np.abs([arrival_times[other] - arrival_times[node] for other in candidates])
            is_neighbor &= intervals_s <= distances_km / _P_VELOCITY_KM_S + _ARRIVAL_DIFFERENCE_TOLERANCE_S
        return list(indexes[is_neighbor].tolist())

    def find_quorum(
        self, node: int, candidates: Sequence[int], arrival_times: ArrivalTimes = None
    ) -> list[int] | None:
        """Return `node` and three `candidates` that meet promise 2."""
        neighbors = self.select_neighbors(node, candidates, arrival_times)
        return self._extend_quorum([node], neighbors, arrival_times)

    def completes_quorum(
        self, node: int, arrived: Sequence[int], arrival_times: ArrivalTimes, neighbors: Iterable[int] | None
    ) -> bool:
        """Return whether `node` forms a quorum with three of `arrived`, as a qualifying pick must.

        Unless `neighbors` is None, the quorum must exceed a noise footprint together with them.
        """
        quorum = self.find_quorum(node, arrived, arrival_times)
        return quorum is not None and (
            neighbors is None or self.exceeds_noise_footprint(quorum, list(neighbors))
        )

    def has_quorum(self, nodes: Sequence[int], arrival_times: ArrivalTimes = None) -> bool:
        return any(self.find_quorum(node, nodes[:count], arrival_times) for count, node in enumerate(nodes))

    def has_common_source(self, arrival_times: Mapping[int, float]) -> bool:
        """Return whether one source explains all `arrival_times`, which each pair alone does not show."""
        positions_km = self.positions_km[list(arrival_times)]
        times = np.array(list(arrival_times.values()))
        center_km = positions_km.mean(axis=0)

        def measure_spread_s(sources_km: FloatArray) -> FloatArray:
            distances_km = compute_distances_km(center_km + sources_km[..., None, :], positions_km)
            return np.asarray(np.ptp(times - times[0] - distances_km / _P_VELOCITY_KM_S, axis=-1))

        # Search around each of the best sources of a coarse grid, in ever smaller steps.
        sources_km = _SOURCE_GRID_KM[measure_spread_s(_SOURCE_GRID_KM).argsort()[:_SEARCH_START_COUNT]]
        for scale in _SEARCH_STEP_SCALES:
            if measure_spread_s(sources_km).min() <= _ARRIVAL_DIFFERENCE_TOLERANCE_S:
                return True
            steps_km = scale * (1 + np.linalg.norm(sources_km, axis=-1))[:, None, None] * _SEARCH_STEPS
            neighbors_km = sources_km[:, None] + steps_km
            sources_km = neighbors_km[
                np.arange(len(sources_km)), measure_spread_s(neighbors_km).argmin(axis=1)
            ]
        return False

    def exceeds_noise_footprint(self, quorum: Sequence[int], candidates: Sequence[int]) -> bool:
        """Return whether `quorum` and the `candidates` that could join it fit in no noise footprint."""
        for node in quorum:
            candidates = self.select_neighbors(node, candidates)
        points = self.positions_km[[*quorum, *candidates]]
        if compute_distances_km(points, points[0]).max() > 2 * NOISE_FOOTPRINT_RADIUS_KM:
            return True
        # Badoiu-Clarkson: stepping toward the farthest point converges on the smallest enclosing circle.
        center = points.mean(axis=0)
        for step in range(2, _ENCLOSING_CIRCLE_ITERATION_COUNT):
            distances_km = compute_distances_km(points, center)
            if distances_km.max() <= NOISE_FOOTPRINT_RADIUS_KM:
                return False
            center += (points[distances_km.argmax()] - center) / step
        return True

    def _extend_quorum(
        self, chosen: list[int], candidates: list[int], arrival_times: ArrivalTimes
    ) -> list[int] | None:
        site_ids = {self._site_ids[node] for node in chosen}
        new_site_ids = {self._site_ids[node] for node in candidates} - site_ids
        if len(site_ids) + min(len(new_site_ids), QUORUM_NODE_COUNT - len(chosen)) < QUORUM_SITE_COUNT:
            return None
        if len(chosen) == QUORUM_NODE_COUNT:
            return chosen
        for index, node in enumerate(candidates):
            neighbors = self.select_neighbors(node, candidates[index + 1 :], arrival_times)
            if quorum := self._extend_quorum([*chosen, node], neighbors, arrival_times):
                return quorum
        return None
