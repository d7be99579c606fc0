"""The source that strong shaking implies where the detector has no estimate: a shallow one nearby."""

from collections.abc import Sequence

import numpy as np

from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.seismology.types import SEPARATION_MS_MAX, Observation, ShakingPeak, Solution

PICK_SPREAD_S = 5.0
"""The picks of one wave in a neighborhood are within this time of their median."""

_DISTANCE_KM = 15.0
_DEPTH_KM = 10.0
_MAGNITUDE_UNCERTAINTY = 1.0
# Beyond these, the peak near a rupture no longer grows with the magnitude.
_MAGNITUDES = np.linspace(3.0, 7.0, 41)
_ACCELERATIONS = compute_peak_acceleration(S_HORIZONTAL_SOIL, _MAGNITUDES, _DISTANCE_KM)


def estimate_nearby_magnitude(peak: ShakingPeak) -> float:
    """Return the magnitude of a quake at `_DISTANCE_KM` that shakes as strongly. A further one is larger."""
    return round(float(np.interp(peak.peak_amplitude, _ACCELERATIONS, _MAGNITUDES)), 1)


def estimate_nearby_source(
    peak: ShakingPeak, observations: Sequence[Observation], earlier: Sequence[Solution]
) -> Solution:
    """`observations` are the picks around `peak`, in order of arrival. `earlier` are other quakes.

    The result is marked as separate from those, so that none of them absorbs it.
    """
    latitude, longitude = round(peak.latitude, 2), round(peak.longitude, 2)
    onset_times = [time for item in earlier if (time := get_onset(item).time) < peak.last_time]
    onset_time = max(
        observations[0].arrival_time,
        peak.arrival_time - PICK_SPREAD_S,
        min(max(onset_times, default=0.0) + PICK_SPREAD_S, peak.last_time),
    )
    interval_s = min((onset_time - time for time in onset_times), default=0.0)
    return Solution(
        onset_time - _DEPTH_KM / P_VELOCITY_KM_S,
        latitude,
        longitude,
        _DEPTH_KM,
        estimate_nearby_magnitude(peak),
        _DISTANCE_KM + peak.radius_km,
        _DEPTH_KM,
        _MAGNITUDE_UNCERTAINTY,
        len({item.node_index for item in observations}),
        onset_time,
        latitude,
        longitude,
        min(max(0, round(1000 * interval_s)), SEPARATION_MS_MAX),
    )
