"""Finds *patches*: a few adjacent sites, on soft ground for example, that shake strongly among weaker ones.

A patch is too small to raise a neighborhood's level, and a bus or stolen keys can supply its sites. So it
counts only where the neighborhood feels a quake, and alarms only the smallest zone.
"""

import math

import numpy as np

from quakemesh.seismology.alarm_area import CENTER_STEP_DEGREES, AlarmArea, compute_area_intensity
from quakemesh.seismology.alarm_score import ALARM_INTENSITY, PATCH_AMPLITUDE_M_S2, STRONG_AMPLITUDE_M_S2
from quakemesh.seismology.geometry import LocalProjection, compute_distance_km
from quakemesh.seismology.quorum import FOOTPRINT_RADIUS_KM, QUORUM_DISTANCE_KM_MAX, QUORUM_SITE_COUNT
from quakemesh.seismology.types import BoolArray, IndexArray, Observation, ShakingPeak

# Intensity III.
_FELT_AMPLITUDE_M_S2 = 0.06
# A site is in a patch if half of this many nearest picking sites are strong.
_PATCH_SITE_COUNT = 8
# That many of these remain when 70% of the sites are offline.
_NEIGHBOR_COUNT = 32
# A zone's center is on a grid, within `_RADIUS_KM` of any position. `_LEVEL` alarms to 3 km from it.
_RADIUS_KM, _ALARMED_RADIUS_KM = 1.6, 2.9
_LEVEL = 1.06 * STRONG_AMPLITUDE_M_S2


class PatchFinder:
    """`points` and `neighborhoods` are as in `alarm_neighborhoods`. Site arrays have a last, padding site."""

    def __init__(self, projection: LocalProjection, points: np.ndarray, neighborhoods: IndexArray) -> None:
        self._points, self._neighborhoods = points, neighborhoods
        self._positions = np.array(projection.to_degrees(points.real, points.imag))
        # The arrival time of each site's latest pick that has reached the amplitude.
        self._felt_times, self._strong_times = np.full((2, len(points) + 1), -math.inf)
        self._views = self._felt_times.data, self._strong_times.data
        # A row is filled at its first use, because all rows of a district take 0.1 s.
        self._neighbors = np.full((len(points), _NEIGHBOR_COUNT), -1, np.int32)

    def add_observation(self, site: int, observation: Observation) -> None:
        if observation.peak_amplitude >= _FELT_AMPLITUDE_M_S2:
            felt_times, strong_times = self._views
            arrival_time = observation.arrival_time
            if arrival_time > felt_times[site]:
                felt_times[site] = arrival_time
            if observation.peak_amplitude >= PATCH_AMPLITUDE_M_S2 and arrival_time > strong_times[site]:
                strong_times[site] = arrival_time

    def discard_picks_after(self, time: float) -> None:
        for times in self._felt_times, self._strong_times:
            times[times > time] = -math.inf

    def has_strong_sites(self, start_time: float) -> bool:
        return bool(np.count_nonzero(self._strong_times >= start_time) >= QUORUM_SITE_COUNT)

    def is_felt_around(self, center: complex, start_time: float, is_live: BoolArray) -> bool:
        """Return whether half of the nearest live sites beyond the reach of noise at `center` feel it."""
        distances_km = np.abs(self._points - center)
        is_outside = (distances_km > 2 * FOOTPRINT_RADIUS_KM) & (distances_km <= QUORUM_DISTANCE_KM_MAX)
        sites = np.flatnonzero(is_outside & is_live[:-1])
        sites = sites[distances_km[sites].argsort()[:_NEIGHBOR_COUNT]]
        return 2 * int(np.count_nonzero(self._felt_times[sites] >= start_time)) >= len(sites)

    def find_patches(
        self,
        area: AlarmArea,
        start_time: float,
        has_pick: BoolArray,
        is_live: BoolArray,
        required_counts: IndexArray,
        count_max: int,
        is_lasting: BoolArray | None,
    ) -> list[ShakingPeak]:
        """Return peaks for the patches that `area` does not alarm, from the picks since `start_time`.

        `required_counts` has the number of sites that must feel the quake in each neighborhood. If given,
        `is_lasting` has the only sites that count as strong.
        """
        is_felt = self._felt_times >= start_time
        sites = np.flatnonzero((is_felt | ~is_live)[:-1])
        sites = sites[compute_area_intensity(area, *self._positions[:, sites]) < ALARM_INTENSITY]
        neighbors = self._get_neighbors(sites)
        is_counted = has_pick[neighbors] & (has_pick[neighbors].cumsum(axis=1) <= _PATCH_SITE_COUNT)
        is_strong = is_counted & (self._strong_times[neighbors] >= start_time)
        if is_lasting is not None:
            is_strong &= is_lasting[neighbors]
        is_patch = is_strong.sum(axis=1) >= np.maximum(is_counted.sum(axis=1) / 2, QUORUM_SITE_COUNT)
        times = np.where(is_strong, self._strong_times[neighbors], math.inf).min(axis=1)[is_patch]
        sites, anchors = sites[is_patch], self._points[self._neighborhoods[:, 0]]
        rows = np.abs(self._points[sites, None] - anchors).argmin(axis=1)
        is_supported = is_felt[self._neighborhoods[rows]].sum(axis=1) >= required_counts[rows]
        positions, times = self._positions[:, sites[is_supported]], times[is_supported]
        peaks: list[ShakingPeak] = []
        while len(times) and len(peaks) < count_max:
            centers, counts = np.unique(np.round(positions / CENTER_STEP_DEGREES), axis=1, return_counts=True)
            latitude, longitude = (CENTER_STEP_DEGREES * centers[:, counts.argmax()]).round(2).tolist()
            is_outside = compute_distance_km(latitude, longitude, *positions) > _ALARMED_RADIUS_KM
            arrival_time = float(times[~is_outside].min())
            peaks.append(
                ShakingPeak(latitude, longitude, _RADIUS_KM, _LEVEL, PATCH_AMPLITUDE_M_S2, arrival_time)
            )
            positions, times = positions[:, is_outside], times[is_outside]
        return peaks

    def _get_neighbors(self, sites: IndexArray) -> IndexArray:
        """Return the nearest sites of each of `sites`, in order of distance."""
        count = min(_NEIGHBOR_COUNT, len(self._points))
        for site in sites[self._neighbors[sites, 0] < 0].tolist():
            distances_km = np.abs(self._points - self._points[site])
            nearest = distances_km.argpartition(count - 1)[:count]
            nearest = nearest[distances_km[nearest].argsort()]
            nearest = nearest[distances_km[nearest] <= QUORUM_DISTANCE_KM_MAX]
            self._neighbors[site] = len(self._points)
            self._neighbors[site, : len(nearest)] = nearest
        return self._neighbors[sites].astype(np.int64)
