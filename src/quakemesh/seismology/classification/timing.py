"""When the sites picked: with the moveout of a seismic wave, more slowly, or regardless of position."""

import math

import numpy as np

from quakemesh.seismology.association.candidate import Candidate, compute_residual_limit_s
from quakemesh.seismology.association.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.association.site_map import SiteMap, mark_first_occurrences
from quakemesh.seismology.association.wave_search import select_evenly
from quakemesh.seismology.quorum import FOOTPRINT_RADIUS_KM
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, PhaseHint

S_DELAY_S_MIN = 0.5
"""A horizontal pick that follows a P wave sooner can be that P wave."""

_FITTED_DEGREE_COUNT = 3
_JITTER_VARIANCE_S2 = 1e-3
_NEIGHBOR_PAIR_COUNT_MAX = 96
_CROSSING_S = 3.0  # Sound travels 1 km in this time.
_VERTICAL_SHARE_MIN = 0.75
# An S wave triggers only once it has outgrown the P coda.
_S_LEAD_S_MAX = 0.5
_S_LAG_S_MAX = 0.9


def measure_timing(
    sites: SiteMap, picks: PickBuffer, candidate: Candidate, is_outside_bursts: BoolArray
) -> dict[str, float]:
    positions, arrivals = sites.positions[:2, candidate.sites], candidate.site_arrivals[candidate.sites]
    residuals_s = candidate.times - arrivals
    return {
        "predicted_spread": math.log(arrivals.var() + _JITTER_VARIANCE_S2),
        "residual_spread": math.log(residuals_s.var() + _JITTER_VARIANCE_S2),
        "order": math.asinh(_compute_order_evidence(arrivals)),
        "order_outside_bursts": math.asinh(_compute_order_evidence(arrivals[is_outside_bursts])),
        "order_in_blocks": math.asinh(_compute_block_order(sites.blocks[candidate.sites]) / 2),
        "residual_correlation": _compute_residual_correlation(positions, residuals_s),
        **_measure_surroundings(sites, picks, candidate),
    }


def _compute_order_evidence(arrivals: FloatArray) -> float:
    """Return half the chi-square of the rank correlation of `arrivals` with their index.

    Under a common cause every order is equally likely, whatever its time course.
    """
    if (count := len(arrivals)) <= _FITTED_DEGREE_COUNT:
        return 0.0
    ranks = np.arange(count) - (count - 1) / 2
    correlation = max(float(ranks[arrivals.argsort()] @ ranks / (ranks @ ranks)), 0)
    return (_FITTED_DEGREE_COUNT - count) / 2 * math.log(max(1 - correlation**2, 1 / count))


def _compute_block_order(blocks: IndexArray) -> float:
    """Return the standardized Kruskal-Wallis statistic: whether the sites of a block pick close in time."""
    count, sizes = len(blocks), np.bincount(blocks)
    squares = np.bincount(blocks, np.arange(count) - (count - 1) / 2) ** 2 / np.maximum(sizes, 1)
    degree_count = np.count_nonzero(sizes) - 1
    return float(12 * squares.sum() / (count * (count + 1)) - degree_count) / math.sqrt(2 * degree_count + 1)


def _measure_surroundings(sites: SiteMap, picks: PickBuffer, candidate: Candidate) -> dict[str, float]:
    """Describe the picks around the wave, which may be just one band of a slow front or of a long cause."""
    residuals_s = picks.times - candidate.site_arrivals[picks.sites]
    is_counted = (picks.claims == UNCLAIMED) & candidate.site_is_observed[picks.sites]
    rows = np.flatnonzero(is_counted & (np.abs(residuals_s) < _CROSSING_S))
    rows = rows[np.abs(residuals_s[rows]).argsort()]
    rows = rows[mark_first_occurrences(picks.sites[rows], sites.site_count)]
    positions, residuals_s = sites.positions[:2, picks.sites[rows]], residuals_s[rows]
    center = sites.positions[:2, candidate.sites].mean(axis=1, keepdims=True)
    is_near = np.hypot(*(positions - center)) < 1.5 * candidate.radius_km + FOOTPRINT_RADIUS_KM
    residuals_s, limit_s = residuals_s[is_near], compute_residual_limit_s(candidate.wave)
    return {
        "slow_front": _compute_surface_gain(positions[:, is_near], residuals_s),
        "early_count": math.log1p(np.count_nonzero(residuals_s < -limit_s)),
        "late_count": math.log1p(np.count_nonzero(residuals_s > limit_s)),
    }


def _compute_surface_gain(positions: FloatArray, residuals_s: FloatArray) -> float:
    """Return the log factor by which a smooth surface lowers the variance of `residuals_s`.

    The fit has already used every seismic speed, so a high gain means a slower front, such as sound. The
    surface is a plane, a circular front or any quadratic, as far as the number of picks allows.
    """
    east, north = positions - positions[:, :1]
    all_terms = np.ones(len(east)), east, north, east**2 + north**2, east**2 - north**2, east * north
    terms = np.array(all_terms[: (len(east) + 2) // 2])
    coefficients = np.linalg.lstsq(terms.T, residuals_s)[0]
    variance = ((residuals_s - coefficients @ terms) ** 2).sum() / max(len(east) - len(terms), 1)
    return math.log((residuals_s.var() + _JITTER_VARIANCE_S2) / (variance + _JITTER_VARIANCE_S2))


def _compute_residual_correlation(positions: FloatArray, residuals_s: FloatArray) -> float:
    """Return the share of the residual variance that a pick has in common with the nearest other pick.

    A slow front of any shape makes it high, whereas site delays differ between adjacent buildings.
    """
    east, north = positions.astype(np.float32)
    sample = select_evenly(np.arange(len(east)), _NEIGHBOR_PAIR_COUNT_MAX)
    squares_km2 = (east[sample, None] - east) ** 2 + (north[sample, None] - north) ** 2
    squares_km2[np.arange(len(sample)), sample] = np.inf
    semivariance = ((residuals_s[sample] - residuals_s[squares_km2.argmin(axis=1)]) ** 2).mean() / 2
    return float(1 - (semivariance + _JITTER_VARIANCE_S2) / (residuals_s.var() + _JITTER_VARIANCE_S2))


def count_s_wave_sites(sites: SiteMap, picks: PickBuffer, candidate: Candidate) -> int:
    """Return the number of sites with a horizontal pick at the S arrival of a vertical `candidate`."""
    vertical_share = np.mean(picks.phase_hints[candidate.rows] == PhaseHint.P)
    if candidate.wave.is_s_wave or vertical_share < _VERTICAL_SHARE_MIN:
        return 0
    p_times, s_times = candidate.wave.predict_phases(sites.positions[:, picks.sites])
    is_s_pick = (picks.phase_hints == PhaseHint.S) & (picks.claims == UNCLAIMED)
    is_s_pick &= picks.times > np.maximum(p_times + S_DELAY_S_MIN, s_times - _S_LEAD_S_MAX)
    is_s_pick &= picks.times < s_times + _S_LAG_S_MAX
    is_s_pick[candidate.rows] = False
    return len(set(picks.sites[is_s_pick].tolist()))
