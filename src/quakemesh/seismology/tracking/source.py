"""The joint estimate of hypocenter and magnitude, from P times, the time from P to S, and amplitudes.

A small network cannot tell a near, small quake from a distant, large one until the S wave arrives. The
uncertainties of both values include that trade-off.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.geometry import compute_median
from quakemesh.seismology.ground_motion import (
    P_VELOCITY_KM_S,
    P_VERTICAL_SOIL,
    S_MINUS_P_S_PER_KM,
    compute_peak_acceleration,
)
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.tracking.location import Hypocenters
from quakemesh.seismology.tracking.magnitude import MAGNITUDES, Records, compute_magnitude_likelihoods
from quakemesh.seismology.types import FloatArray, Observation

# Weaker than Gutenberg-Richter's, and flat up to the corner, since an underestimate is the worse error.
_PRIOR_B_VALUE = 0.5
_PRIOR_CORNER_MAGNITUDE = 4.5
# The prior stands for the part of the rupture that is still to come, so it fades as the records lengthen.
_PRIOR_HALVING_DURATION_S = 5.0
_LOG_PRIORS = -np.log(10) * _PRIOR_B_VALUE * np.maximum(MAGNITUDES, _PRIOR_CORNER_MAGNITUDE)

_VP_VS_RATIOS = (1.6, 1.73, 1.88)
MISFIT_FLOOR_S = 0.05
_MISFIT_RATIO_MAX = 0.7
"""The moveout shows the phase if the line of one has less than this share of the other's misfit."""

_REPEAT_MISFIT_S_MAX = 0.16

# Sediments delay S more than P, and the S wave triggers only once it has outgrown the P coda.
_S_PICK_DELAY_S = 0.5
_S_PICK_TOLERANCE_S = 1.0
_ORIGIN_SIGMA_S = 0.5
_ORIGIN_SIGMA_TRAVEL_SHARE = 0.07
# What was taken for the S wave may be a stronger part of the rupture.
_FALSE_S_LIKELIHOOD = 0.01

# Slow upper layers curve the front like a shallower source in the uniform crust of the model.
_DEPTH_MODEL_SIGMA_SHARE = 0.35

_CENTRAL_QUANTILES = np.array([0.25, 0.75])

_DISTANCE_CLASS_COUNT_MAX = 8
_DISTANCE_CLASS_LOG_WIDTH_MIN = 0.25

# In a picks file, a small peak says little more than that the threshold was crossed. A large one comes from
# an impulsive onset, which is already near its maximum.
_FILE_LOG_PEAKS = (-2.0, -1.0, 0.0)
_FILE_LOG_SHORTFALLS = (0.9, 0.15, 0.0)
_FILE_MAGNITUDE_SIGMA = 0.9


class Source(NamedTuple):
    """A hypocenter in local coordinates and a magnitude. Uncertainties are root mean square errors."""

    east_km: float
    north_km: float
    depth_km: float
    origin_time: float
    magnitude: float
    horizontal_uncertainty_km: float
    depth_uncertainty_km: float
    magnitude_uncertainty: float


class OriginEstimate(NamedTuple):
    """An origin time that does not come from the P times at hand. `sigma_s` excludes the crust's error."""

    time: float
    sigma_s: float = 0.0


def repeats_moveout(p_times: FloatArray, later_times: FloatArray) -> bool:
    """Return whether `later_times` follow `p_times` by a constant, which fits clearly better than an S wave.

    They are then the P wave of another quake at the same hypocenter. Site delays cancel in that comparison.
    """
    _, (p_misfit_s, *s_misfits_s) = fit_phase_lines(p_times - p_times.min(), later_times)
    return bool(p_misfit_s < min(_REPEAT_MISFIT_S_MAX, _MISFIT_RATIO_MAX * min(s_misfits_s)))


def fit_phase_lines(p_times: FloatArray, times: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Fit `times` as a line of `p_times`, with the slope of P and then with each of `_VP_VS_RATIOS`.

    Return the intercepts, and the mean absolute residuals plus `MISFIT_FLOOR_S`.
    """
    delays_s = times - np.outer([1.0, *_VP_VS_RATIOS], p_times)
    intercepts_s = compute_median(delays_s)
    return intercepts_s, np.abs(delays_s - intercepts_s[:, None]).mean(axis=1) + MISFIT_FLOOR_S


def estimate_origin(p_times: FloatArray, s_times: FloatArray) -> OriginEstimate | None:
    """Return the origin time on which most pairs of a P and a presumed S pick agree (Wadati's method)."""
    if len(p_times) < QUORUM_SITE_COUNT:
        return None
    times = p_times - (s_times - p_times - _S_PICK_DELAY_S) / (S_MINUS_P_S_PER_KM * P_VELOCITY_KM_S)
    median_time = np.sort(times).item(len(times) // 2)
    count = np.count_nonzero(np.abs(times - median_time) < _S_PICK_TOLERANCE_S)
    return OriginEstimate(median_time) if count >= max(QUORUM_SITE_COUNT, len(times) / 2) else None


def estimate_source(
    hypocenters: Hypocenters,
    origin: OriginEstimate | None,
    positions: FloatArray,
    observations: Sequence[Observation],
) -> Source:
    """`positions` has one column per observation."""
    weights = hypocenters.weights
    if origin is not None:
        weights = weights * _compute_origin_likelihoods(hypocenters, origin)
    records = Records.from_observations(positions, observations)
    # Only a node's picker measures frequencies and sends updates.
    if any(item.duration_s or item.frequency_hz for item in observations):
        weights, magnitude, magnitude_sigma = _apply_amplitudes(hypocenters, weights, records)
    else:
        magnitude = _invert_file_peaks(_select_hypocenter(hypocenters, weights), records)
        magnitude_sigma = _FILE_MAGNITUDE_SIGMA
    return _build_source(hypocenters, weights / weights.sum(), magnitude, magnitude_sigma)


def _build_source(
    hypocenters: Hypocenters, weights: FloatArray, magnitude: float, magnitude_sigma: float
) -> Source:
    center = _select_hypocenter(hypocenters, weights)
    east_km, north_km, depth_km = center.tolist()
    east_km2, north_km2, depth_km2 = (hypocenters.positions - center[:, None]) ** 2 @ weights
    path_km = math.dist(center, (*hypocenters.reference, 0.0))
    return Source(
        east_km=east_km,
        north_km=north_km,
        depth_km=depth_km,
        origin_time=float(weights @ hypocenters.arrival_times) - path_km / hypocenters.velocity_km_s,
        magnitude=magnitude,
        horizontal_uncertainty_km=math.sqrt(east_km2 + north_km2 + hypocenters.association_error_km**2),
        depth_uncertainty_km=math.sqrt(depth_km2 + (_DEPTH_MODEL_SIGMA_SHARE * depth_km) ** 2),
        magnitude_uncertainty=magnitude_sigma,
    )


def _select_hypocenter(hypocenters: Hypocenters, weights: FloatArray) -> FloatArray:
    """Return the best fit of the P times, moved only as far as the posterior requires.

    The mean would follow the long tail of distant sources, even for a quake under the network.
    """
    wave = hypocenters.wave
    lower_km, upper_km = hypocenters.find_quantiles(weights, _CENTRAL_QUANTILES)
    position: FloatArray = np.clip([wave.east_km, wave.north_km, wave.depth_km], lower_km, upper_km)
    return position


def _compute_origin_likelihoods(hypocenters: Hypocenters, origin: OriginEstimate) -> FloatArray:
    travel_s = hypocenters.paths_km / hypocenters.velocity_km_s
    sigmas_s = np.hypot(origin.sigma_s, _ORIGIN_SIGMA_S + _ORIGIN_SIGMA_TRAVEL_SHARE * travel_s)
    residuals = (hypocenters.arrival_times - travel_s - origin.time) / sigmas_s
    likelihoods: FloatArray = _FALSE_S_LIKELIHOOD + np.exp(-(residuals**2) / 2)
    return likelihoods


def _apply_amplitudes(
    hypocenters: Hypocenters, weights: FloatArray, records: Records
) -> tuple[FloatArray, float, float]:
    """Return the new `weights`, the magnitude and its sigma. Each class of distances is evaluated once."""
    log_paths = np.log(hypocenters.paths_km / hypocenters.paths_km.min())
    width = max(_DISTANCE_CLASS_LOG_WIDTH_MIN, log_paths.max() / (_DISTANCE_CLASS_COUNT_MAX - 1))
    classes = (log_paths / width).round().astype(np.int64)
    class_weights = weights * (classes == np.flatnonzero(np.bincount(classes))[:, None])
    log_priors = _LOG_PRIORS / (1 + records.durations_s.mean() / _PRIOR_HALVING_DURATION_S)
    log_posterior = log_priors + compute_magnitude_likelihoods(
        hypocenters.find_center(class_weights.T), records, hypocenters.wave.is_s_wave
    )
    likelihoods = np.exp(log_posterior - log_posterior.max())
    posterior = class_weights.sum(axis=1) @ likelihoods
    posterior /= posterior.sum()
    mean = float(posterior @ MAGNITUDES)
    return likelihoods.sum(axis=1) @ class_weights, mean, math.sqrt(posterior @ (MAGNITUDES - mean) ** 2)


def _invert_file_peaks(hypocenter: FloatArray, records: Records) -> float:
    """Return the median site's magnitude. With a prior, errors this wide would never show a large quake."""
    distances_km = np.hypot(*(records.positions[:2] - hypocenter[:2, None]))
    log_peaks = records.log_peaks + np.interp(records.log_peaks, _FILE_LOG_PEAKS, _FILE_LOG_SHORTFALLS)
    predicted = np.log10(
        compute_peak_acceleration(P_VERTICAL_SOIL, MAGNITUDES[:, None], distances_km, hypocenter[2])
    )
    excess = np.sort(predicted - log_peaks)[:, len(log_peaks) // 2]
    return float(np.interp(0.0, excess, MAGNITUDES))
