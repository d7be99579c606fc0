"""Peak ground acceleration from magnitude, distance and depth, and intensity from acceleration.

The amplitudes are the envelope relations of Cua & Heaton (2007), which describe crustal quakes by distance
along the surface. A greater depth adds distance, and the depth term of Zhao et al. (2006), since deep quakes
radiate more. The intensity is the conversion of Worden et al. (2012). Accelerations are m/s².
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import FloatArray, Solution

P_VELOCITY_KM_S = 6.0
S_VELOCITY_KM_S = 3.5
S_MINUS_P_S_PER_KM = 1 / S_VELOCITY_KM_S - 1 / P_VELOCITY_KM_S
GRAVITY_M_S2 = 9.80665

CRUSTAL_DEPTH_KM_MAX = 15.0

_DEPTH_TERM_KM_MAX = 125.0
_DEPTH_TERM_LOG10_PER_KM = 0.01412 / math.log(10)
_CM_PER_M = 100.0
_INTENSITY_BREAK_LOG_CM_S2 = 1.57


class AttenuationRelation(NamedTuple):
    """The coefficients of one phase, component and ground type, named as published. `sigma` is in log10."""

    a: float
    b: float
    c1: float
    c2: float
    d: float
    e: float
    sigma: float


P_VERTICAL_SOIL = AttenuationRelation(0.74, 5.17e-7, 2.03, 0.97, 1.20, -0.77, 0.31)
P_HORIZONTAL_SOIL = AttenuationRelation(0.74, 3.3e-3, 2.41, 0.95, 1.26, -1.05, 0.29)
S_HORIZONTAL_SOIL = AttenuationRelation(0.709, 2.3878e-3, 1.722, 0.956, 1.4386, -0.024525, 0.326)


class Shaking(NamedTuple):
    """A forecast for one position: the Modified Mercalli intensity and the Unix time of the S arrival."""

    intensity: float
    s_arrival_time: float


def compute_peak_acceleration(
    relation: AttenuationRelation, magnitude: ArrayLike, distance_km: ArrayLike, depth_km: ArrayLike = 0.0
) -> FloatArray:
    """Return the median peak acceleration at the epicentral `distance_km`. The arguments broadcast.

    A `depth_km` up to `CRUSTAL_DEPTH_KM_MAX` has no effect.
    """
    excess = np.subtract(magnitude, 5.0)
    saturation_km = relation.c1 * np.exp(relation.c2 * excess) * (np.arctan(excess) + 1.4)
    extra_depth_km = np.maximum(np.subtract(depth_km, CRUSTAL_DEPTH_KM_MAX), 0.0)
    effective_km = np.hypot(distance_km, np.hypot(extra_depth_km, 3.0)) + saturation_km
    decay = relation.b * effective_km + relation.d * np.log10(effective_km)
    decay -= _DEPTH_TERM_LOG10_PER_KM * np.minimum(extra_depth_km, _DEPTH_TERM_KM_MAX - CRUSTAL_DEPTH_KM_MAX)
    acceleration: FloatArray = 10 ** (np.multiply(relation.a, magnitude) - decay + relation.e) / _CM_PER_M
    return acceleration


def compute_intensity(peak_acceleration: ArrayLike) -> FloatArray:
    """Return the Modified Mercalli intensity, from 1 to 10, of a horizontal `peak_acceleration`."""
    log_cm_s2 = np.log10(np.maximum(peak_acceleration, 1e-9) * _CM_PER_M)
    is_weak = log_cm_s2 <= _INTENSITY_BREAK_LOG_CM_S2
    return np.clip(np.where(is_weak, 1.78 + 1.55 * log_cm_s2, -1.60 + 3.70 * log_cm_s2), 1.0, 10.0)


def predict_shaking(solution: Solution, latitude: float, longitude: float) -> Shaking:
    """Return the median shaking on soil that `solution` predicts at a position."""
    distance_km = float(compute_distance_km(solution.latitude, solution.longitude, latitude, longitude))
    peak_acceleration = compute_peak_acceleration(
        S_HORIZONTAL_SOIL, solution.magnitude, distance_km, solution.depth_km
    )
    travel_time_s = math.hypot(distance_km, solution.depth_km) / S_VELOCITY_KM_S
    return Shaking(float(compute_intensity(peak_acceleration)), solution.origin_time + travel_time_s)
