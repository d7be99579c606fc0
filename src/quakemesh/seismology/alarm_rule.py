"""The two forecasts whose maximum is the alarm area: from the source, and from the observed shaking.

The first half second of any quake looks alike, and most quakes are small, so an alarm for the first estimate
would wake a city for an M3. As the waves rule out a small quake, the source's alarm widens quickly, until it
allows for a rupture that is still growing. It never exceeds what the observed levels support. The forecast
from the shaking needs no source at all. `benchmarks.alarms ablate` compares the values.
"""

import math
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, AlarmArea, build_zone
from quakemesh.seismology.alarm_score import STRONG_AMPLITUDE_M_S2, get_level
from quakemesh.seismology.alarm_source import estimate_nearby_magnitude
from quakemesh.seismology.geometry import compute_distance_km, compute_median
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_intensity, compute_peak_acceleration
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.types import FloatArray, Observation, ShakingPeak, Solution, StationTable

MAGNITUDES = np.linspace(1.0, 10.0, 181)
"""The values that the limit by support can take."""

# Residents with a low threshold still hear of a quake that may be this small.
_SMALL_MAGNITUDE = 3.0
_MARGIN_UNCERTAINTY_MAX = 1.0
# The latest picks are still weak, so the strongest quarter speaks for a passing wave.
_SUPPORTING_SITE_SHARE = 0.25
# A level that growth has raised shows how far a quake reaches, but not that it exceeds intensity VI, or this
# magnitude.
GROWTH_MAGNITUDE_MAX = 6.0
_GROWTH_FORECAST_M_S2_MAX = 1.2
_FORECAST_PER_PEAK_AMPLITUDE = 2.0
# The rounding of a zone's center, and a margin for the step between its distances.
_STRONG_MARGIN_KM = 1.5
_CACHED_PEAK_COUNT = 128
_NODE_COUNTS, _LOWER_SIGMA_COUNTS = (100, 1000, 38_000), (0.35, 0.5, 1.2)


class AlarmRule(NamedTuple):
    """The *lower magnitude* is the estimate minus `lower_sigma_count` standard deviations.

    The source's alarm is for a magnitude that is `gain` times as far from `pivot_magnitude` as the lower
    magnitude is, but never for more than the estimate plus `upper_sigma_count` standard deviations. At the
    supporting sites, it forecasts at most `support_gain` times their level.

    A neighborhood forecasts its level out to `radius_share` of its radius. Beyond that,
    the forecast falls with the distance from a point `depth_km` down, to the power of `decay_exponent`.
    """

    lower_sigma_count: float = 0.35
    pivot_magnitude: float = 3.84
    gain: float = 2.67
    upper_sigma_count: float = 1.94
    support_gain: float = 3.13
    radius_share: float = 0.3
    depth_km: float = 10.68
    decay_exponent: float = 1.37


DEFAULT_RULE = AlarmRule()
# The stored alerts of protocol 1 have no area, and alarmed by this rule.
STORED_RULE = AlarmRule(0.35, 3.96, 2.67, 1.94)


def select_rule(node_count: int) -> AlarmRule:
    """In a large network, the source adds little to the forecast from the shaking, so it waits longer."""
    sigma_count = np.interp(math.log(max(1, node_count)), np.log(_NODE_COUNTS), _LOWER_SIGMA_COUNTS)
    return DEFAULT_RULE._replace(lower_sigma_count=float(sigma_count))


class Support(NamedTuple):
    """A level that several sites have reached, and their distance from the epicenter."""

    level: float
    distance_km: float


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


def measure_support(
    stations: StationTable, solution: Solution, observations: Sequence[Observation]
) -> Support:
    by_site = {
        stations.site_index.item(item.node_index): item for item in sorted(observations, key=get_level)
    }
    count = max(QUORUM_SITE_COUNT, math.ceil(_SUPPORTING_SITE_SHARE * len(by_site)))
    if len(strongest := sorted(by_site.values(), key=get_level)[-count:]) < count:
        return Support(0.0, 0.0)
    nodes = [item.node_index for item in strongest]
    latitudes, longitudes = stations.latitude[nodes], stations.longitude[nodes]
    distances_km = compute_distance_km(solution.latitude, solution.longitude, latitudes, longitudes)
    return Support(get_level(strongest[0]), float(compute_median(distances_km)))


def forecast_source_area(
    solution: Solution, supports: Iterable[Support] | None = None, node_count: int = 0
) -> AlarmArea:
    """Return the zone around the epicenter. The best of `supports`, if given, limits the magnitude."""
    rule = STORED_RULE if supports is None else select_rule(node_count)
    magnitude = float(compute_alarm_magnitude(solution.magnitude, solution.magnitude_uncertainty, rule))
    if supports is not None:
        limits = (_compute_supported_magnitude(support, solution.depth_km) for support in supports)
        magnitude = min(magnitude, max(limits, default=0.0))
    accelerations = compute_peak_acceleration(
        S_HORIZONTAL_SOIL, magnitude, ZONE_DISTANCES_KM, solution.depth_km
    )
    return build_zone(solution.latitude, solution.longitude, compute_intensity(accelerations))


def _compute_supported_magnitude(support: Support, depth_km: float) -> float:
    accelerations = compute_peak_acceleration(S_HORIZONTAL_SOIL, MAGNITUDES, support.distance_km, depth_km)
    # Near a rupture the relation saturates, and then falls slightly.
    is_supported = np.maximum.accumulate(accelerations) <= DEFAULT_RULE.support_gain * support.level
    return float(MAGNITUDES[is_supported].max(initial=0.0))


def compute_level_forecast(
    level: ArrayLike, radius_km: ArrayLike, distance_km: ArrayLike, rule: AlarmRule = DEFAULT_RULE
) -> FloatArray:
    """Return the horizontal peak at `distance_km` from a neighborhood's center. The arguments broadcast."""
    outside_km = np.maximum(np.subtract(distance_km, np.multiply(rule.radius_share, radius_km)), 0.0)
    decay = np.hypot(outside_km / rule.depth_km, 1.0) ** -rule.decay_exponent
    acceleration: FloatArray = np.multiply(level, decay)
    return acceleration


@lru_cache(maxsize=_CACHED_PEAK_COUNT)
def forecast_shaking_area(peak: ShakingPeak) -> AlarmArea:
    """Return the zone around `peak`. Strong shaking always alarms the whole neighborhood."""
    accelerations = np.minimum(
        compute_level_forecast(peak.level, peak.radius_km, ZONE_DISTANCES_KM),
        max(_GROWTH_FORECAST_M_S2_MAX, _FORECAST_PER_PEAK_AMPLITUDE * peak.peak_amplitude),
    )
    magnitude = max(GROWTH_MAGNITUDE_MAX, estimate_nearby_magnitude(peak))
    accelerations = np.minimum(accelerations, _compute_source_accelerations(magnitude))
    if peak.is_strong:
        inner = slice(ZONE_DISTANCES_KM.searchsorted(peak.radius_km + _STRONG_MARGIN_KM) + 1)
        # The margin exceeds the rounding of an intensity.
        measured = max(peak.peak_amplitude, 1.05 * STRONG_AMPLITUDE_M_S2)
        accelerations[inner] = np.maximum(accelerations[inner], measured)
    return build_zone(peak.latitude, peak.longitude, compute_intensity(accelerations))


@lru_cache(maxsize=16)
def _compute_source_accelerations(magnitude: float) -> FloatArray:
    return compute_peak_acceleration(S_HORIZONTAL_SOIL, magnitude, ZONE_DISTANCES_KM)
