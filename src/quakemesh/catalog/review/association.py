"""Selects the stored picks that are the P arrivals of a located quake."""

from collections.abc import Sequence

import numpy as np

from quakemesh.catalog.pick_store import StoredPick
from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.tracking.solutions import build_p_wave
from quakemesh.seismology.types import FloatArray, IndexArray, Solution, StationTable

# The limit grows with the travel time, as the velocity error does, but stays under half of S minus P.
_RESIDUAL_PER_TRAVEL_TIME = 0.3
_RESIDUAL_LIMIT_RANGE_S = (0.4, 1.2)
# Beyond the distance at which fewer nodes than this pick, a pick at the predicted time is likely to be noise.
_PICKING_SHARE_MIN = 0.02


def compute_residual_limits_s(travel_times_s: FloatArray) -> FloatArray:
    return (_RESIDUAL_PER_TRAVEL_TIME * travel_times_s).clip(*_RESIDUAL_LIMIT_RANGE_S)


def select_p_picks(
    stations: StationTable, node_indexes: IndexArray, solution: Solution, picks: Sequence[StoredPick]
) -> list[StoredPick]:
    """Return at most one pick for each of `node_indexes`: the one nearest to its predicted arrival."""
    projection = LocalProjection(solution.latitude, solution.longitude)
    positions = projection.locate_nodes(stations, node_indexes)
    arrival_times = build_p_wave(projection, solution).predict_arrivals(positions)
    limits_s = compute_residual_limits_s(arrival_times - solution.origin_time)
    node_rows = {node_index: row for row, node_index in enumerate(node_indexes.tolist())}
    nearest_picks: dict[int, StoredPick] = {}
    for stored in picks:
        if (row := node_rows.get(stored.pick.node_index)) is not None:
            residual_s = abs(stored.pick.arrival_time - arrival_times[row])
            if residual_s < limits_s[row]:
                nearest_picks[row], limits_s[row] = stored, residual_s
    rows = arrival_times.argsort().tolist()
    scores = np.cumsum([0.0, *((row in nearest_picks) - _PICKING_SHARE_MIN for row in rows)])
    return [nearest_picks[row] for row in rows[: scores.argmax()] if row in nearest_picks]
