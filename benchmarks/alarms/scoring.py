"""Applies alarm rules to replayed cases, and measures late and needless alarms."""

import numpy as np

from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_intensity, compute_peak_acceleration
from quakemesh.simulation.cluster.alarms import STRONG_INTENSITY_MIN, WEAK_INTENSITY_MAX
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

_DISTANCES_KM = np.geomspace(0.01, 1000.0, 500)


def _list_required_magnitudes():
    """Return the least magnitude that alarms at each of `_DISTANCES_KM`, or 99 if none does."""
    magnitudes = np.arange(2.0, 10.0, 0.002)
    peaks = compute_peak_acceleration(S_HORIZONTAL_SOIL, magnitudes, _DISTANCES_KM[:, None])
    return np.where(compute_intensity(peaks) >= DEFAULT_ALARM_INTENSITY, magnitudes, 99.0).min(axis=1)


class VersionTable:
    """One row for each version of each case. `field_name` is `versions` or `estimates`."""

    def __init__(self, cases, field_name="versions"):
        rows = [
            (
                index,
                [time],
                [solution.magnitude],
                [solution.magnitude_uncertainty],
                compute_distance_km(solution.latitude, solution.longitude, case.latitudes, case.longitudes),
            )
            for index, case in enumerate(cases)
            for time, solution in getattr(case, field_name)
        ]
        indexes, self._times, *self._inputs, distances_km = map(np.array, zip(*rows, strict=True))
        self._case_indexes, self._starts = np.unique(indexes, return_index=True)
        self._required_magnitudes = np.interp(distances_km, _DISTANCES_KM, _list_required_magnitudes())
        self._shape = (len(cases), len(cases[0].latitudes))

    def find_alarm_times(self, compute_magnitude):
        """Return the alarm times of each case, for `compute_magnitude(magnitude, sigma)`."""
        is_alarmed = compute_magnitude(*self._inputs) >= self._required_magnitudes
        times = np.full(self._shape, np.inf)
        times[self._case_indexes] = np.minimum.reduceat(
            np.where(is_alarmed, self._times, np.inf), self._starts
        )
        return times


class Residents:
    """The true shaking, one row per case. Each method judges `alarm_times` in the cases of `families`."""

    def __init__(self, cases):
        self._families = np.array([[case.family] for case in cases])
        self._intensities = np.array([case.intensities for case in cases])
        self._s_times = np.array([case.s_times for case in cases])

    def select_strong(self, alarm_times, *families):
        """Return the alarm times and the S times of the strongly shaken residents."""
        is_selected = np.isin(self._families, families) & (self._intensities >= STRONG_INTENSITY_MIN)
        return alarm_times[is_selected], self._s_times[is_selected]

    def compute_late_share(self, alarm_times, *families):
        return np.mean(np.greater(*self.select_strong(alarm_times, *families)))

    def compute_needless_share(self, alarm_times, *families):
        is_needless = np.isfinite(alarm_times) & (self._intensities < WEAK_INTENSITY_MAX)
        return is_needless.mean(where=np.isin(self._families, families))
