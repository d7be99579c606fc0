"""Finds a wrong gain from peak accelerations. A pick's own amplitude mostly reflects its sensor's noise."""

import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.residuals.comparison import StationFinding, group_by_node, group_neighbors
from quakemesh.seismology.types import Solution, StationTable

AMPLITUDE_RATIO_MAX = 6.0
"""Soft ground rarely amplifies more than this."""

# The peak of a weaker quake is lost in the noise of the cheapest sensors.
_GROUP_PEAK_M_S2_MIN = 0.04


def measure_log_ratios(
    stations: StationTable, solution: Solution, peaks: Mapping[int, float]
) -> dict[int, float]:
    """Return the natural log of each node's peak over its neighbors', corrected for distance."""
    node_indexes, peaks_m_s2 = np.fromiter(peaks, np.int64), np.fromiter(peaks.values(), float)
    positions_km = LocalProjection(solution.latitude, solution.longitude).locate_nodes(
        stations, node_indexes
    )[:2]
    distances_km = np.hypot(np.hypot(*positions_km), solution.depth_km)
    residuals = np.log(
        peaks_m_s2
        / compute_peak_acceleration(S_HORIZONTAL_SOIL, solution.magnitude, distances_km, solution.depth_km)
    )
    log_ratios: dict[int, float] = {}
    for group in group_neighbors(positions_km, np.arange(len(peaks))):
        if np.median(peaks_m_s2[group]) >= _GROUP_PEAK_M_S2_MIN:
            values = residuals[group] - np.median(residuals[group])
            log_ratios.update(zip(node_indexes[group].tolist(), values.tolist(), strict=True))
    return log_ratios


def find_wrong_gains(quakes: Sequence[Mapping[int, float]]) -> Iterator[StationFinding]:
    """`quakes` are results of `measure_log_ratios`."""
    log_ratios = np.array([value for quake in quakes for value in quake.values()])
    for node_index, rows in group_by_node(np.array([index for quake in quakes for index in quake])):
        log_ratio = float(np.median(log_ratios[rows]))
        if (ratio := math.exp(abs(log_ratio))) > AMPLITUDE_RATIO_MAX:
            comparison = f"{ratio:.0f} times {'stronger' if log_ratio > 0 else 'weaker'} than its neighbors'"
            yield StationFinding(node_index, "amplitude", f"its peaks in {len(rows)} quakes are {comparison}")
