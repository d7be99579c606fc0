"""The observed shaking of one district: the level that most sites of each neighborhood have reached.

A neighborhood is the nearest sites around a point, or in a dense network a sample of all sites within a few
kilometers. Its level is a low quantile over the sites that have picked, and must be reached by a minimum
number of them. One bus, one wrong gain or position, or the threat model's stolen keys therefore cannot raise
it.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from cachetools import FIFOCache

from quakemesh.seismology.alarm_area import AlarmArea, compute_area_intensity
from quakemesh.seismology.classification.gates import FORGED_NODE_COUNT_MAX
from quakemesh.seismology.geometry import LocalProjection, compute_distance_km, compute_median
from quakemesh.seismology.quorum import QUORUM_DISTANCE_KM_MAX, QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.seismology.types import (
    LEVEL_MAX,
    PICK_AGE_S_MAX,
    BoolArray,
    IndexArray,
    Observation,
    PhaseHint,
    ShakingPeak,
    StationTable,
)

ALARM_INTENSITY, STRONG_AMPLITUDE_M_S2 = 4.0, 0.27
"""The default threshold of an alarm, and the horizontal peak that it stands for."""

PEAK_LEVEL_MIN = 0.09
"""Most sites of a neighborhood exceed this level when their median reaches `STRONG_AMPLITUDE_M_S2`."""

_ANCHOR_SPACING_KM = 2.0
_ANCHOR_COUNT_MAX = 256
_SITE_COUNT_MAX = 96
_RADIUS_KM_MIN, _RADIUS_KM_MAX = 2.5, 10.0
_NEARBY_RADIUS_KM = 2 * QUORUM_DISTANCE_KM_MAX
_HONEST_SITE_COUNT = FORGED_NODE_COUNT_MAX + 1
# The picks of a new wave are judged apart, so that the weak ones of a foreshock do not dilute them.
_WAVE_DURATION_S = 3.0
# Thunder, a sonic boom and an electrical glitch can all be strong, but not for this long.
_SUSTAINED_DURATION_S = 1.0
_SUSTAINED_AMPLITUDE_M_S2 = STRONG_AMPLITUDE_M_S2 / 2
_EVIDENCE_LEVEL_MIN = 0.04
_EVIDENCE_COUNT_MAX = 256


class FieldRule(NamedTuple):
    """A level needs `site_share` of the sites whose pick is `ready_s` old, among the `site_count` nearest."""

    site_count: int = 24
    site_share: float = 0.7
    ready_s: float = 0.5


DEFAULT_FIELD_RULE = FieldRule()


def get_level(observation: Observation) -> float:
    """Without a reported level, as in a plain picks file, the peak stands in for it."""
    is_horizontal = observation.level > 0 or observation.phase_hint is PhaseHint.S
    return min(max(observation.level, observation.peak_amplitude / (2 if is_horizontal else 1)), LEVEL_MAX)


class ShakingField:
    """Keeps the latest pick of each site of `node_indexes`."""

    def __init__(
        self, stations: StationTable, node_indexes: IndexArray, rule: FieldRule = DEFAULT_FIELD_RULE
    ) -> None:
        self._stations = stations
        self._rule = rule
        self._nodes = np.sort(node_indexes)
        _, first_rows, self._node_sites = np.unique(
            stations.site_index[self._nodes], return_index=True, return_inverse=True
        )
        site_nodes = self._nodes[first_rows]
        self._projection = LocalProjection.from_positions(
            stations.latitude[site_nodes], stations.longitude[site_nodes]
        )
        east_km, north_km, _ = self._projection.locate_nodes(stations, site_nodes)
        self._points: np.ndarray = east_km + 1j * north_km
        self._is_node_live = np.ones(len(self._nodes), np.bool_)
        self._is_node_late = ~self._is_node_live
        # The last element of each site array pads the neighborhoods, and never picks.
        self._arrival_times = np.full(len(site_nodes) + 1, -math.inf)
        self._levels, self._amplitudes, self._sustained_amplitudes = np.zeros((3, len(site_nodes) + 1))
        self._has_onset = np.zeros(len(site_nodes) + 1, np.bool_)
        self.has_updates = False
        """Without them, as in a plain picks file, nothing shows how long shaking lasts."""
        self._neighborhoods = _build_neighborhoods(self._points, rule.site_count)
        self._observations: FIFOCache[tuple[int, float], Observation] = FIFOCache(_EVIDENCE_COUNT_MAX)

    def add_observation(self, observation: Observation) -> None:
        row = self._nodes.searchsorted(observation.node_index)
        if row == len(self._nodes) or self._nodes[row] != observation.node_index:
            return
        site, level = self._node_sites[row], get_level(observation)
        self.has_updates |= bool(observation.duration_s or observation.frequency_hz)
        if level >= _EVIDENCE_LEVEL_MIN:
            self._observations[observation.node_index, observation.arrival_time] = observation
        interval_s = observation.arrival_time - self._arrival_times[site]
        if interval_s > _SUSTAINED_DURATION_S:
            self._arrival_times[site], self._has_onset[site] = observation.arrival_time, observation.has_onset
            self._levels[site] = self._amplitudes[site] = self._sustained_amplitudes[site] = 0.0
        elif not interval_s >= -_SUSTAINED_DURATION_S:
            return
        self._levels[site] = max(self._levels[site], level)
        self._amplitudes[site] = max(self._amplitudes[site], observation.peak_amplitude)
        if observation.duration_s >= _SUSTAINED_DURATION_S and (
            observation.recent_amplitude >= _SUSTAINED_AMPLITUDE_M_S2
        ):
            self._sustained_amplitudes[site] = self._amplitudes[site]

    def set_live(self, node_indexes: IndexArray, is_live: BoolArray) -> None:
        self._is_node_live[self._nodes.searchsorted(node_indexes)] = is_live

    def set_late(self, node_indexes: IndexArray, late_nodes: set[int]) -> None:
        """Record which of `node_indexes` work but pick late. They count toward the size of a majority."""
        if late_nodes or self._is_node_late.any():
            self._is_node_late[self._nodes.searchsorted(node_indexes)] = np.isin(node_indexes, [*late_nodes])

    def find_peaks(
        self, now: float, level_min: float, count_max: int = 16, areas: Sequence[AlarmArea] = ()
    ) -> list[ShakingPeak]:
        """Return neighborhoods of at least `level_min` that hardly overlap, the highest first.

        Of the others, those that the fewest of `areas` alarm come first.
        """
        ages_s = now - self._arrival_times
        # A time in the future remains from before a step of the clocks, and would block the site's next
        # picks.
        self._arrival_times[ages_s < -_WAVE_DURATION_S] = -math.inf
        is_ready = (ages_s >= self._rule.ready_s) & (ages_s < PICK_AGE_S_MAX)
        if np.count_nonzero(is_ready & (self._levels >= level_min)) < QUORUM_SITE_COUNT:
            return []
        is_live = is_ready | (
            np.bincount(self._node_sites, self._is_node_live | self._is_node_late, len(is_ready)) > 0
        )
        ranks_min = _count_required_sites(is_live[self._neighborhoods].sum(axis=1))
        windows = np.array([is_ready, is_ready & (ages_s < _WAVE_DURATION_S)])
        is_counted = windows[:, self._neighborhoods]
        ranks = np.maximum(ranks_min, np.ceil(self._rule.site_share * is_counted.sum(axis=2)).astype(int))
        ordered = np.sort(is_counted * self._levels[self._neighborhoods])
        levels = np.take_along_axis(ordered, -ranks[..., None], axis=2)[..., 0]
        best_windows, best_levels = levels.argmax(axis=0), levels.max(axis=0)
        anchors, priorities = (
            self._points[self._neighborhoods[:, 0]],
            best_levels * (best_levels >= level_min),
        )
        is_highest, is_candidate = np.arange(len(anchors)) == priorities.argmax(), priorities > 0
        for area in areas if is_candidate.any() else ():
            intensities = compute_area_intensity(
                area, *self._projection.to_degrees(anchors.real, anchors.imag)
            )
            priorities += LEVEL_MAX * (is_candidate & (is_highest | (intensities < ALARM_INTENSITY)))
        peaks: list[ShakingPeak] = []
        while len(peaks) < count_max and priorities[row := priorities.argmax()]:
            window, sites = best_windows[row], self._neighborhoods[row]
            live_sites, counted_sites = sites[is_live[sites]], sites[is_counted[window, row]]
            level, rank = best_levels.item(row), ranks.item(window, row)
            peaks.append(self._build_peak(live_sites, counted_sites, level, rank, is_live, is_ready))
            offsets_km = np.abs(anchors - self._points[live_sites].mean())
            priorities[offsets_km <= peaks[-1].radius_km + _ANCHOR_SPACING_KM / 2] = priorities[row] = 0.0
        return peaks

    def find_ready_time(self, now: float, level_min: float) -> float:
        """Return when the latest picks of at least `level_min` begin to count, unless updates follow."""
        ready_time = (
            self._arrival_times[self._levels >= level_min].max(initial=-math.inf) + self._rule.ready_s
        )
        return float(ready_time) + 0.001 if ready_time > now and not self.has_updates else math.inf

    def list_observations(self, peak: ShakingPeak, start_time: float) -> list[Observation]:
        """Return the picks since `start_time` that show shaking near `peak`, in order of arrival."""
        observations = [item for item in self._observations.values() if item.arrival_time >= start_time]
        nodes = [item.node_index for item in observations]
        latitudes, longitudes = self._stations.latitude[nodes], self._stations.longitude[nodes]
        distances_km = compute_distance_km(peak.latitude, peak.longitude, latitudes, longitudes)
        nearby = [observations[index] for index in np.flatnonzero(distances_km <= QUORUM_DISTANCE_KM_MAX)]
        return sorted(nearby, key=lambda item: item.arrival_time)

    def _build_peak(
        self,
        live_sites: IndexArray,
        counted_sites: IndexArray,
        level: float,
        rank: int,
        is_live: BoolArray,
        is_ready: BoolArray,
    ) -> ShakingPeak:
        center = self._points[live_sites].mean()
        latitude, longitude = map(float, self._projection.to_degrees(center.real, center.imag))
        amplitude = float(np.sort(self._amplitudes[counted_sites])[-rank])
        amplitudes = self._sustained_amplitudes if self.has_updates else self._amplitudes
        is_strong = False
        if compute_median(amplitudes[counted_sites]) >= STRONG_AMPLITUDE_M_S2:
            # Stolen keys can be most of one sparse neighborhood, but not of all the sites that a quake
            # shakes.
            is_nearby = np.append(np.abs(self._points - center) <= _NEARBY_RADIUS_KM, False)
            shaken_count = np.count_nonzero(is_nearby & is_ready & (self._levels >= _EVIDENCE_LEVEL_MIN))
            is_small = np.count_nonzero(is_nearby & is_live) < FORGED_NODE_COUNT_MAX + QUORUM_NODE_COUNT
            is_strong = bool(is_small or shaken_count >= _HONEST_SITE_COUNT)
        return ShakingPeak(
            round(latitude, 3),
            round(longitude, 3),
            round(float(np.abs(self._points[live_sites] - center).max()), 1),
            level,
            amplitude,
            float(compute_median(self._arrival_times[counted_sites[self._levels[counted_sites] >= level]])),
            is_strong,
            bool(self._has_onset[counted_sites].mean() >= self._rule.site_share),
        )


def _count_required_sites(live_counts: IndexArray) -> IndexArray:
    """Return a majority, up to a count that stolen keys cannot reach."""
    counts: IndexArray = np.clip(live_counts // 2 + 1, QUORUM_SITE_COUNT, _HONEST_SITE_COUNT)
    return counts


def _build_neighborhoods(points: np.ndarray, site_count: int) -> IndexArray:
    """Return rows of sites, nearest first, padded with `len(points)`. `points` are complex km."""
    spacing_km = _ANCHOR_SPACING_KM
    while len(anchors := np.unique(np.round(points / spacing_km), return_index=True)[1]) > _ANCHOR_COUNT_MAX:
        spacing_km *= 1.25
    rows = np.full((len(anchors), _SITE_COUNT_MAX), len(points))
    for row, anchor in zip(rows, anchors, strict=True):
        distances_km = np.abs(points - points[anchor])
        order = distances_km.argsort(kind="stable")
        dense_count, count_max, quorum_count = distances_km[order].searchsorted(
            [_RADIUS_KM_MIN, _RADIUS_KM_MAX, QUORUM_DISTANCE_KM_MAX], side="right"
        )
        count = max(dense_count, min(site_count, count_max), min(QUORUM_NODE_COUNT + 1, quorum_count))
        sites = order[np.linspace(0, count - 1, min(count, _SITE_COUNT_MAX)).round().astype(int)]
        row[: len(sites)] = sites
    return rows[:, : max(QUORUM_SITE_COUNT, (rows < len(points)).sum(axis=1).max())]
