"""Finds a wrong position or clock from the arrival times of each station's first pick and its S pick."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_MINUS_P_S_PER_KM
from quakemesh.seismology.residuals.comparison import StationFinding, group_by_node, group_neighbors
from quakemesh.seismology.types import FloatArray, IndexArray, Observation, PhaseHint, Solution, StationTable

RESIDUAL_S_MAX = 4.0

_SCATTER_S_MIN, _SCATTER_S_MAX = 0.15, 0.6
_SIGMA_PER_MEDIAN_DEVIATION = 1.48
_EVIDENCE_MIN = 6.0
"""The natural log of the likelihood ratio at which a fault is reported. See journal/station-checks.md."""

# The share of first picks that are on the P wave, for an ordinary and for an insensitive sensor.
_P_SHARE, _INSENSITIVE_P_SHARE = 0.85, 0.15
_OUTLIER_SHARE = 0.02
_LATE_PICK_DELAY_S = 1.0
_S_RATIO = 1 + S_MINUS_P_S_PER_KM * P_VELOCITY_KM_S
_S_SHARE = 0.85
_S_SCATTER_S_MIN, _S_SCATTER_S_MAX = 0.25, 1.0
_SITE_DELAYS_S = np.linspace(-0.6, 0.6, 9)
_CLOCK_ERRORS_S = np.linspace(-RESIDUAL_S_MAX, RESIDUAL_S_MAX, 41)
_DISPLACEMENTS_KM = np.outer([3, 4.5, 6, 8, 10, 13, 16, 20], np.exp(2j * np.pi * np.arange(24) / 24)).ravel()
_COMPASS_POINTS = ("east", "northeast", "north", "northwest", "west", "southwest", "south", "southeast")


class QuakeResiduals(NamedTuple):
    """One element for each station's first pick. The offsets are from the hypocenter."""

    node_indexes: IndexArray
    time_residuals_s: FloatArray
    scatter_s: FloatArray
    east_km: FloatArray
    north_km: FloatArray
    up_km: FloatArray
    s_residuals_s: FloatArray
    """Those of a later, horizontal pick against the S wave, or NaN."""
    s_scatter_s: FloatArray


def measure_residuals(
    stations: StationTable, solution: Solution, picks: Sequence[Observation]
) -> QuakeResiduals:
    """Return the residuals of the stations among whose neighbors the P wave of `solution` is clear."""
    picks = sorted(picks, key=lambda pick: pick.arrival_time)
    node_indexes = np.array([pick.node_index for pick in picks], dtype=np.int64)
    offsets_km = LocalProjection(solution.latitude, solution.longitude).locate_nodes(stations, node_indexes)
    offsets_km[2] += solution.depth_km
    p_times = solution.origin_time + np.linalg.norm(offsets_km, axis=0) / P_VELOCITY_KM_S
    residuals_s = np.array([pick.arrival_time for pick in picks]) - p_times
    rows = np.flatnonzero(np.abs(residuals_s) <= RESIDUAL_S_MAX)
    rows = rows[np.unique(node_indexes[rows], return_index=True)[1]]
    hints = np.array([pick.phase_hint for pick in picks], dtype=np.int64)
    s_residuals_s = residuals_s - S_MINUS_P_S_PER_KM * np.linalg.norm(offsets_km, axis=0)
    is_s_pick = (hints == PhaseHint.S) & (np.abs(s_residuals_s) <= _S_RATIO * RESIDUAL_S_MAX)
    is_s_pick[rows] = False
    s_rows = np.flatnonzero(is_s_pick)
    s_rows = s_rows[np.unique(node_indexes[s_rows], return_index=True)[1]]
    scatter_s = _subtract_group_medians(residuals_s, offsets_km, rows)
    s_scatter_s = _subtract_group_medians(s_residuals_s, offsets_km, s_rows)
    rows, s_rows = (
        np.flatnonzero(scatter_s <= _SCATTER_S_MAX),
        np.flatnonzero(s_scatter_s <= _S_SCATTER_S_MAX),
    )
    s_columns = np.full((2, len(stations.latitude)), math.nan)
    s_columns[:, node_indexes[s_rows]] = (
        s_residuals_s[s_rows],
        np.maximum(s_scatter_s[s_rows], _S_SCATTER_S_MIN),
    )
    columns = (node_indexes, residuals_s, np.maximum(scatter_s, _SCATTER_S_MIN), *offsets_km)
    return QuakeResiduals._make((*(column[rows] for column in columns), *s_columns[:, node_indexes[rows]]))


def _subtract_group_medians(residuals_s: FloatArray, offsets_km: FloatArray, rows: IndexArray) -> FloatArray:
    """Center `rows` of `residuals_s` in place, and return the scatter of each row's group, or infinity."""
    scatter_s = np.full(len(residuals_s), math.inf)
    for group in group_neighbors(offsets_km[:2], rows):
        residuals_s[group] -= np.median(residuals_s[group])
        scatter_s[group] = _SIGMA_PER_MEDIAN_DEVIATION * np.median(np.abs(residuals_s[group]))
    return scatter_s


def find_misplaced_stations(quakes: Sequence[QuakeResiduals]) -> Iterator[StationFinding]:
    columns = [np.concatenate(column) for column in zip(*quakes, strict=True)]
    for node_index, rows in group_by_node(columns[0]) if quakes else ():
        if description := _explain_arrivals(QuakeResiduals(*(column[rows] for column in columns))):
            yield StationFinding(node_index, "position", description)


def _explain_arrivals(station: QuakeResiduals) -> str | None:
    """Compare a wrong position and a wrong clock with the best account of a station that has neither."""
    residuals_s = station.time_residuals_s
    if (np.abs(residuals_s) <= _SITE_DELAYS_S[-1]).all():
        return None
    epicentral_km = station.east_km + 1j * station.north_km
    distances_km = np.hypot(np.abs(epicentral_km), station.up_km)
    displaced_km = np.hypot(np.abs(epicentral_km + _DISPLACEMENTS_KM[:, None]), station.up_km)

    def score_shifts(shifts_s: FloatArray, p_share: float, s_ratio: float = _S_RATIO) -> FloatArray:
        score = _compute_log_likelihood(residuals_s - shifts_s, station.scatter_s, distances_km, p_share)
        s_density = _compute_normal_density(station.s_residuals_s - s_ratio * shifts_s, station.s_scatter_s)
        s_density = _S_SHARE * s_density + (1 - _S_SHARE) / (2 * _S_RATIO * RESIDUAL_S_MAX)
        total: FloatArray = score + np.nansum(np.log(s_density), axis=1)
        return total

    healthy_score = max(
        score_shifts(_SITE_DELAYS_S[:, None], share).max() for share in (_P_SHARE, _INSENSITIVE_P_SHARE)
    )
    position_scores = score_shifts((displaced_km - distances_km) / P_VELOCITY_KM_S, _P_SHARE)
    clock_scores = score_shifts(_CLOCK_ERRORS_S[:, None], _P_SHARE, s_ratio=1.0)
    if max(position_scores.max(), clock_scores.max()) - healthy_score < _EVIDENCE_MIN:
        return None
    subject = f"its picks of {len(residuals_s)} quakes"
    if clock_scores.max() > position_scores.max():
        error_s = _CLOCK_ERRORS_S[clock_scores.argmax()]
        return f"{subject} are {abs(error_s):.1f} s {'late' if error_s > 0 else 'early'}"
    displacement_km = _DISPLACEMENTS_KM[position_scores.argmax()]
    direction = _COMPASS_POINTS[round(np.angle(displacement_km) / math.tau * len(_COMPASS_POINTS))]
    return f"{subject} fit a position about {abs(displacement_km):.0f} km further {direction}"


def _compute_log_likelihood(
    residuals_s: FloatArray, scatter_s: FloatArray, distances_km: FloatArray, p_share: float
) -> FloatArray:
    """Sum over each row. A first pick is on P, late in an emergent P wave, on S, or unrelated."""
    s_delays_s = S_MINUS_P_S_PER_KM * distances_km
    late_density = (residuals_s > 0) * np.exp(-residuals_s / _LATE_PICK_DELAY_S) / _LATE_PICK_DELAY_S
    s_density = _compute_normal_density(residuals_s - s_delays_s, scatter_s + 0.15 * s_delays_s)
    density = (
        p_share * _compute_normal_density(residuals_s, scatter_s)
        + (1 - p_share) * (late_density + s_density) / 2
    )
    log_likelihood: FloatArray = np.log(density + _OUTLIER_SHARE / (2 * RESIDUAL_S_MAX)).sum(axis=1)
    return log_likelihood


def _compute_normal_density(values: FloatArray, sigma: FloatArray) -> FloatArray:
    return np.exp(-((values / sigma) ** 2) / 2) / (sigma * math.sqrt(math.tau))
