"""What a further zone would add to an alarm area, which decides how urgent a report is."""

import math
from enum import IntEnum

import numpy as np
from cachetools import FIFOCache, LRUCache

from quakemesh.seismology.alarm_area import (
    ZONE_DISTANCES_KM,
    AlarmArea,
    compute_area_intensity,
    compute_intensity_bounds,
    list_zones,
)
from quakemesh.seismology.alarm_rule import compute_level_forecast
from quakemesh.seismology.alarm_score import ALARM_INTENSITY, STRONG_AMPLITUDE_M_S2
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import FloatArray, StationTable

_SAMPLE_COUNT = 512
_URGENT_SAMPLE_SHARE = 0.01
_CACHED_AREA_COUNT = 4
_CACHED_GAIN_COUNT = 256
_INTENSITY_RISE_MIN = 0.5
_FELT_INTENSITY = 2.0
_NODE_RADIUS_KM = 3.0


class Gain(IntEnum):
    NONE = 0
    RAISES = 1
    """It raises an intensity, or reaches further outside the network."""
    WIDENS = 2
    """It alarms a further part of the network."""


class AlarmCoverage:
    """Takes a sample of the members' positions for the network's residents."""

    def __init__(self, stations: StationTable) -> None:
        step = math.ceil(len(stations.latitude) / _SAMPLE_COUNT)
        positions = np.array([stations.latitude[::step], stations.longitude[::step]])
        # A gateway has no position.
        self._positions = positions[:, positions.any(axis=0)]
        self._rank = max(1, math.ceil(_URGENT_SAMPLE_SHARE * self._positions.shape[1]))
        self._unalarmed_positions: LRUCache[AlarmArea, FloatArray] = LRUCache(_CACHED_AREA_COUNT)
        self._gains: FIFOCache[tuple[AlarmArea, AlarmArea, float | None], Gain] = FIFOCache(
            _CACHED_GAIN_COUNT
        )

    def measure_gain(self, area: AlarmArea, zone: AlarmArea, radius_km: float | None = None) -> Gain:
        """Return what `zone` adds to `area`. Residents also live within `radius_km` of its center."""
        if (key := (area, zone, radius_km)) not in self._gains:
            self._gains[key] = self._compute_gain(area, zone, radius_km)
        return self._gains[key]

    def find_urgent_level(self, area: AlarmArea, latitude: float, longitude: float) -> float:
        """Return the lowest level with which the neighborhood of a position would widen `area`."""
        is_alarmed = compute_area_intensity(area, latitude, longitude) >= ALARM_INTENSITY
        gap_km = self._measure_gap_km(area, latitude, longitude) if is_alarmed else 0.0
        if gap_km == math.inf:
            return math.inf
        return STRONG_AMPLITUDE_M_S2 / float(compute_level_forecast(1.0, _NODE_RADIUS_KM, gap_km))

    def measure_alarmed_share(self, area: AlarmArea) -> float:
        return 1 - len(self._find_unalarmed_positions(area)[0]) / max(1, len(self._positions[0]))

    def is_network_alarmed(self, area: AlarmArea) -> bool:
        return len(self._find_unalarmed_positions(area)[0]) < self._rank

    def _compute_gain(self, area: AlarmArea, zone: AlarmArea, radius_km: float | None) -> Gain:
        ((latitude, longitude, intensities),) = list_zones(zone)
        bounds = compute_intensity_bounds(area, latitude, longitude)
        if intensities[0] >= ALARM_INTENSITY:
            reach_km = float(np.interp(-ALARM_INTENSITY, -intensities, ZONE_DISTANCES_KM))
            if reach_km > self._measure_gap_km(area, latitude, longitude):
                return Gain.WIDENS
            if radius_km is not None and (
                compute_intensity_bounds(area, latitude, longitude, min(reach_km, radius_km))
                < ALARM_INTENSITY - 1e-6
            ):
                return Gain.WIDENS
        is_raised = intensities >= np.maximum(bounds + _INTENSITY_RISE_MIN, _FELT_INTENSITY)
        return Gain.RAISES if is_raised.any() else Gain.NONE

    def _find_unalarmed_positions(self, area: AlarmArea) -> FloatArray:
        if area not in self._unalarmed_positions:
            is_alarmed = compute_area_intensity(area, *self._positions) >= ALARM_INTENSITY
            self._unalarmed_positions[area] = self._positions[:, ~is_alarmed]
        return self._unalarmed_positions[area]

    def _measure_gap_km(self, area: AlarmArea, latitude: float, longitude: float) -> float:
        """Return the radius around a position that includes a noticeable share of unalarmed residents."""
        if self.is_network_alarmed(area):
            return math.inf
        distances_km = compute_distance_km(latitude, longitude, *self._find_unalarmed_positions(area))
        return float(np.sort(distances_km)[self._rank - 1])
