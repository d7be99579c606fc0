"""Tests whether the false triggers around a quake explain its P picks by chance.

A detector learns the false-trigger rates from earlier picks only, so it underrates them when a replay or the
noise begins. The review also has the later picks. See journal/bugs/dense-backlog-becomes-events.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from quakemesh.catalog.pick_store import StoredPick
from quakemesh.catalog.review.association import compute_residual_limits_s, select_p_picks
from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.tracking.solutions import build_p_wave
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, Solution, StationTable

SIGNIFICANCE_MIN = 11.0
"""The negative natural log of the highest accepted probability of a coincidence."""

_RATE_INTERVAL_S = 60.0
_WAVE_HALF_WIDTH_S = 1.0


def measure_significance(
    stations: StationTable,
    node_indexes: IndexArray,
    solution: Solution,
    all_solutions: Sequence[Solution],
    picks: Sequence[StoredPick],
) -> float:
    """Return the negative log of a bound on the probability that noise gives `solution` so many P picks.

    The noise rate is that of the picks on no wave of `all_solutions`: the higher of before and after.
    """
    picks = [
        item for item in picks if abs(item.pick.arrival_time - solution.origin_time) < 2 * _RATE_INTERVAL_S
    ]
    if not (p_picks := select_p_picks(stations, node_indexes, solution, picks)):
        return 0.0
    # Only the nodes within the reach of the P picks are trials.
    p_times, _ = _predict_phases(stations, node_indexes, solution)
    is_reached = p_times <= p_times[node_indexes.searchsorted(p_picks[-1].pick.node_index)]
    nodes, p_times = node_indexes[is_reached], p_times[is_reached]
    wave_times = np.concatenate(
        [
            _predict_phases(stations, nodes, item)
            for item in all_solutions
            if abs(item.origin_time - solution.origin_time) < 2 * _RATE_INTERVAL_S
        ]
    )
    pick_nodes = np.array([item.pick.node_index for item in picks])
    is_counted = np.isin(pick_nodes, nodes)
    rows, times = (
        nodes.searchsorted(pick_nodes[is_counted]),
        np.array([item.pick.arrival_time for item in picks])[is_counted],
    )
    is_noise = (np.abs(times - wave_times[:, rows]) > _WAVE_HALF_WIDTH_S).all(axis=0)
    rates_hz = []
    for sign in (-1, 1):
        count = np.count_nonzero(is_noise & _is_in_interval(sign * (times - p_times[rows])))
        wave_s = 2 * _WAVE_HALF_WIDTH_S * np.count_nonzero(_is_in_interval(sign * (wave_times - p_times)))
        total_s = _RATE_INTERVAL_S * len(nodes)
        # The windows of the waves overlap, at random.
        rates_hz.append(count / (total_s * math.exp(-wave_s / total_s)))
    limits_s = compute_residual_limits_s(p_times - solution.origin_time)
    chance = float(np.mean(-np.expm1(-2 * limits_s * max(rates_hz))))
    return _compute_chernoff_exponent(len(p_picks), len(nodes), chance)


def _predict_phases(stations: StationTable, nodes: IndexArray, solution: Solution) -> FloatArray:
    """Return a row of P arrival times and one of S arrival times."""
    projection = LocalProjection(solution.latitude, solution.longitude)
    return np.array(
        build_p_wave(projection, solution).predict_phases(projection.locate_nodes(stations, nodes))
    )


def _is_in_interval(delays_s: FloatArray) -> BoolArray:
    return (delays_s > 0) & (delays_s < _RATE_INTERVAL_S)


def _compute_chernoff_exponent(success_count: int, trial_count: int, probability: float) -> float:
    if not probability:
        return math.inf
    share = success_count / trial_count
    if share <= probability:
        return 0.0
    failure_term = (1 - share) * math.log((1 - share) / (1 - probability)) if share < 1 else 0.0
    return trial_count * (share * math.log(share / probability) + failure_term)
