"""The magnitude for which residents are alarmed, given an uncertain estimate of a rupture that may grow.

The first half second of any quake looks alike, and most quakes are small, so an alarm for the first estimate
would wake a city for an M3. As the waves rule out a small quake, the alarm widens quickly, until it allows
for a rupture that is still growing. `benchmarks.alarms fit` gives the values.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, AlarmArea, build_zone
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_intensity, compute_peak_acceleration
from quakemesh.seismology.types import FloatArray, Solution

# Residents with a low threshold still hear of a quake that may be this small.
_SMALL_MAGNITUDE = 3.0
_MARGIN_UNCERTAINTY_MAX = 1.0


class AlarmRule(NamedTuple):
    """The *lower magnitude* is the estimate minus `lower_sigma_count` standard deviations.

    The alarm is for a magnitude that is `gain` times as far from `pivot_magnitude` as the lower magnitude is,
    but never for more than the estimate plus `upper_sigma_count` standard deviations.
    """

    lower_sigma_count: float = 0.35
    pivot_magnitude: float = 3.96
    gain: float = 2.67
    upper_sigma_count: float = 1.94


DEFAULT_RULE = AlarmRule()


def compute_alarm_magnitude(
    magnitude: ArrayLike, uncertainty: ArrayLike, rule: AlarmRule = DEFAULT_RULE
) -> FloatArray:
    """The result can be below or above `magnitude`. The arguments broadcast."""
    sigma = np.maximum(uncertainty, 0.0)
    lower = np.subtract(magnitude, rule.lower_sigma_count * sigma)
    upper = np.add(magnitude, rule.upper_sigma_count * np.minimum(sigma, _MARGIN_UNCERTAINTY_MAX))
    amplified = rule.pivot_magnitude + rule.gain * (lower - rule.pivot_magnitude)
    alarm_magnitude: FloatArray = np.minimum(np.maximum(amplified, _SMALL_MAGNITUDE), upper)
    return alarm_magnitude


def forecast_source_area(solution: Solution) -> AlarmArea:
    """Return the zone around the epicenter, with the intensities of the alarm magnitude on soil."""
    magnitude = compute_alarm_magnitude(solution.magnitude, solution.magnitude_uncertainty)
    peak_accelerations = compute_peak_acceleration(S_HORIZONTAL_SOIL, magnitude, ZONE_DISTANCES_KM)
    return build_zone(solution.latitude, solution.longitude, compute_intensity(peak_accelerations))
