"""The observed shaking of one district: the horizontal peak that each neighborhood's sites forecast.

A neighborhood's level is the higher of two: the forecast from its first picks, and an order statistic of
the measured levels of its sites. Each needs more sites than one bus, one wrong gain or position, or the
threat model's stolen keys can supply. Neither waits for a site whose reports are late or have ended.
"""

import math
from bisect import bisect_left
from collections import OrderedDict
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache
from msgspec.structs import replace

from quakemesh.seismology.alarm_area import AlarmArea, compute_area_intensity
from quakemesh.seismology.alarm_model import (
    FACTOR_MAX,
    WEIGHTS_PATH,
    OnsetInputs,
    SiteValues,
    compute_onset_inputs,
    forecast_onset_levels,
)
from quakemesh.seismology.alarm_neighborhoods import (
    ANCHOR_SPACING_KM,
    group_sites,
    list_neighborhoods,
    sample_sites,
)
from quakemesh.seismology.alarm_patches import PatchFinder
from quakemesh.seismology.alarm_records import SUSTAINED_DURATION_S, SiteRecords
from quakemesh.seismology.alarm_score import (
    ALARM_INTENSITY,
    MEASURED_GAIN,
    STRONG_AMPLITUDE_M_S2,
    compute_onset_level,
    get_level,
)
from quakemesh.seismology.classification.gates import FORGED_NODE_COUNT_MAX
from quakemesh.seismology.classification.model import load_model
from quakemesh.seismology.geometry import LocalProjection, compute_distance_km, compute_median, unite_indexes
from quakemesh.seismology.quorum import QUORUM_DISTANCE_KM_MAX, QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.seismology.types import (
    LEVEL_MAX,
    PICK_AGE_S_MAX,
    BoolArray,
    FloatArray,
    IndexArray,
    Observation,
    PhaseHint,
    ShakingPeak,
    StationTable,
)

PEAK_LEVEL_MIN = 0.12
"""A neighborhood with strong shaking always exceeds this level."""

_NEARBY_RADIUS_KM = 2 * QUORUM_DISTANCE_KM_MAX
_HONEST_SITE_COUNT = FORGED_NODE_COUNT_MAX + 1
# The first picks have the longest records. Taking them in order of receipt leaves out the late nodes.
_FIRST_PICK_COUNT, _FIRST_PICK_SHARE = 2 * _HONEST_SITE_COUNT - 1, 2 / 3
WAVE_DURATION_S = 3.0
# The survivors of an S wave that cuts the power of 70% of the sites still make up this share.
MEASURED_SITE_SHARE = 0.25
# The rounding of a peak's center and radius.
_RADIUS_MARGIN_KM = 0.15
# Thunder can shake a few adjacent homes for seconds at 7 Hz. Soft ground in a distant quake has 2 to 5 Hz.
_PATCH_FREQUENCY_HZ_MAX = 5.5
_EVIDENCE_LEVEL_MIN = 0.04
_EVIDENCE_COUNT_MAX = 256
_CACHED_AREA_COUNT = 4
# A city alarms on the highest of about 1,000 forecasts, and the fit records only 40 of them.
_DENSE_SITE_COUNTS, _DENSE_GAIN = (96, 300), 0.5


class Selection(NamedTuple):
    """For some neighborhoods, rows of `sites`, and how many of those must reach a level."""

    sites: IndexArray
    ranks: IndexArray


class ShakingField:
    """Keeps the latest pick of each site of `node_indexes`."""

    def __init__(self, stations: StationTable, node_indexes: IndexArray) -> None:
        self._stations = stations
        self._model = load_model(WEIGHTS_PATH)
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
        self._values = np.zeros((len(SiteValues._fields), len(site_nodes) + 1))
        self._sites = SiteValues(*self._values)
        self._records = SiteRecords(len(site_nodes) + 1)
        self._pick_numbers = np.zeros(len(site_nodes) + 1, np.int64)
        self._pick_count = 0
        self.has_updates = False
        """Without them, as in a plain picks file, nothing shows how long shaking lasts."""
        rows = list_neighborhoods(self._points)
        self._neighborhoods, self._blocks = sample_sites(rows, self._points), group_sites(rows, self._points)
        points = np.append(self._points, np.nan)[self._neighborhoods]
        self._centers = np.nanmean(points, axis=1)
        self._radii_km = np.nanmax(np.abs(points - self._centers[:, None]), axis=1)
        self._forecast_gains = np.interp([len(row) for row in rows], _DENSE_SITE_COUNTS, (1.0, _DENSE_GAIN))
        self._anchors = self._points[self._neighborhoods[:, 0]]
        self._patches = PatchFinder(self._projection, self._points, self._neighborhoods)
        self._unalarmed_anchors: LRUCache[AlarmArea, BoolArray] = LRUCache(_CACHED_AREA_COUNT)
        self._observations: OrderedDict[tuple[int, float], Observation] = OrderedDict()
        # An associator adds thousands of records a second, and a view accesses one element 3 times as fast.
        arrays = self._nodes, self._node_sites, self._arrival_times, *self._values
        self._views: list[memoryview[Any]] = [array.data for array in arrays]

    def add_observation(self, observation: Observation) -> int | None:
        """Return the index of the site whose latest pick `observation` belongs to, if any."""
        (
            nodes,
            node_sites,
            arrival_times,
            onset_levels,
            measured_levels,
            levels,
            amplitudes,
            _,
            recent_peaks,
            frequencies_hz,
            durations_s,
            _,
        ) = self._views
        node, arrival_time = observation.node_index, observation.arrival_time
        if (row := bisect_left(nodes, node)) == len(nodes) or nodes[row] != node:
            return None
        site: int = node_sites[row]
        if observation.duration_s or observation.frequency_hz:
            self.has_updates = True
        if (level := get_level(observation)) >= _EVIDENCE_LEVEL_MIN:
            self._add_evidence(observation)
        self._patches.add_observation(site, observation)
        interval_s = arrival_time - arrival_times[site]
        if interval_s > SUSTAINED_DURATION_S:
            self._start_pick(site, observation)
        if (
            observation.peak_amplitude >= STRONG_AMPLITUDE_M_S2
            or observation.duration_s >= SUSTAINED_DURATION_S
        ):
            self._records.add_amplitudes(site, observation, self.has_updates)
        if not interval_s >= -SUSTAINED_DURATION_S:
            return None
        if (duration_s := observation.duration_s) >= durations_s[site]:
            durations_s[site], frequencies_hz[site] = duration_s, observation.frequency_hz
            recent_peaks[site] = observation.recent_amplitude
        measured_level = level if level < observation.peak_amplitude else observation.peak_amplitude
        if (onset_level := compute_onset_level(observation, level)) > onset_levels[site]:
            onset_levels[site] = onset_level
        if measured_level > measured_levels[site]:
            measured_levels[site] = measured_level
        if level > levels[site]:
            levels[site] = level
        if observation.peak_amplitude > amplitudes[site]:
            amplitudes[site] = observation.peak_amplitude
        return site

    def set_live(self, node_indexes: IndexArray, is_live: BoolArray) -> None:
        self._is_node_live[self._nodes.searchsorted(node_indexes)] = is_live

    def set_late(self, node_indexes: IndexArray, late_nodes: set[int]) -> None:
        """Record which of `node_indexes` work but pick late. They count toward the size of a majority."""
        if late_nodes or self._is_node_late.any():
            is_late = [node in late_nodes for node in node_indexes.tolist()]
            self._is_node_late[self._nodes.searchsorted(node_indexes)] = is_late

    def find_peaks(
        self, now: float, level_min: float, count_max: int = 16, areas: Sequence[AlarmArea] = ()
    ) -> list[ShakingPeak]:
        """Return neighborhoods of at least `level_min` that hardly overlap, the highest first.

        Of the others, those that the fewest of `areas` alarm come first.
        """
        ages_s = now - self._arrival_times
        # A time in the future remains from before a step of the clocks, and would block the site's next
        # picks.
        self._arrival_times[ages_s < -WAVE_DURATION_S] = -math.inf
        has_pick = (ages_s >= -WAVE_DURATION_S) & (ages_s < PICK_AGE_S_MAX)
        base_levels = np.maximum(self._sites.onset_level, self._sites.peak)
        is_high = has_pick & (
            base_levels >= np.where(ages_s < WAVE_DURATION_S, level_min / FACTOR_MAX, level_min)
        )
        if np.count_nonzero(is_high) < QUORUM_SITE_COUNT:
            return []
        is_live = self.find_live_sites()
        live_counts = is_live[self._neighborhoods].sum(axis=1)
        high_counts = np.count_nonzero(is_high[self._blocks].reshape(len(live_counts), -1), axis=1)
        rows = np.flatnonzero(high_counts >= _count_required_sites(live_counts))
        if not len(rows):
            return []
        site_levels = base_levels, has_pick * self._sites.measured_level
        selections = self.select_first_picks(rows, is_live, now), self.select_strongest(rows, is_live, now)
        inputs, measured_levels = self.reduce_selections(rows, *selections, now)
        levels = np.array(
            [self._forecast_gains[rows] * forecast_onset_levels(inputs, self._model), measured_levels]
        )
        best_indexes, best_levels, anchors = levels.argmax(axis=0), levels.max(axis=0), self._anchors[rows]
        priorities = best_levels.clip(max=LEVEL_MAX) * (best_levels >= level_min)
        is_highest, is_candidate = np.arange(len(rows)) == best_levels.argmax(), priorities > 0
        for area in areas if is_candidate.any() else ():
            priorities += LEVEL_MAX * (is_candidate & (is_highest | self._find_unalarmed(area)[rows]))
        peaks: list[ShakingPeak] = []
        while len(peaks) < count_max and priorities[index := priorities.argmax()]:
            best, level = best_indexes[index], best_levels.item(index)
            sites, selected = self._neighborhoods[rows[index]], selections[best].sites[index]
            selected_levels = site_levels[best][selected]
            deciding_sites = selected[
                selected_levels >= np.sort(selected_levels)[-selections[best].ranks[index]]
            ]
            peak, center = self._build_peak(sites, deciding_sites, min(level, LEVEL_MAX), is_live, now)
            peaks.append(peak)
            priorities[np.abs(anchors - center) <= peak.radius_km + ANCHOR_SPACING_KM / 2] = 0.0
            priorities[index] = 0.0
        return peaks

    def has_patch_sites(self, start_time: float) -> bool:
        return self._patches.has_strong_sites(start_time)

    def find_patches(
        self,
        now: float,
        start_time: float,
        area: AlarmArea,
        count_max: int = 16,
        is_lasting: BoolArray | None = None,
    ) -> list[ShakingPeak]:
        """Return peaks for the patches that `area` does not alarm, from the picks since `start_time`."""
        self._patches.discard_picks_after(now + WAVE_DURATION_S)
        if not self._patches.has_strong_sites(start_time):
            return []
        is_live, has_pick = self.find_live_sites(), self._arrival_times >= start_time
        required_counts = _count_shaken_sites((is_live | has_pick)[self._neighborhoods].sum(axis=1))
        return self._patches.find_patches(
            area, start_time, has_pick, is_live, required_counts, count_max, is_lasting
        )

    def find_lasting_patches(self, now: float, area: AlarmArea, count_max: int = 16) -> list[ShakingPeak]:
        """Return the patches whose shaking is so long and slow that it counts as strong without an event."""
        is_lasting = self._records.find_lasting_sites(_PATCH_FREQUENCY_HZ_MAX)
        is_lasting &= now - self._arrival_times < PICK_AGE_S_MAX
        if np.count_nonzero(is_lasting) < QUORUM_SITE_COUNT:
            return []
        sites, peaks = np.flatnonzero(is_lasting), []
        for peak in self.find_patches(now, now - PICK_AGE_S_MAX, area, count_max, is_lasting):
            nearest = sites[self._compute_distances_km(peak)[sites].argsort()[:QUORUM_SITE_COUNT]]
            if self._is_felt_around(nearest, now):
                peaks.append(self._mark_strong(peak, nearest))
        return peaks

    def has_lasting_shaking(self, peak: ShakingPeak, now: float) -> bool:
        """Return whether half of the picking sites of `peak` have lasting shaking of intensity 4.5."""
        sites = np.flatnonzero(self._compute_distances_km(peak) <= peak.radius_km + _RADIUS_MARGIN_KM)
        sites = sites[now - self._arrival_times[sites] < PICK_AGE_S_MAX]
        lasting_sites = sites[self._records.find_lasting_sites()[sites]]
        return len(lasting_sites) >= max(QUORUM_SITE_COUNT, len(sites) / 2) and self._is_felt_around(
            lasting_sites, now
        )

    def find_live_sites(self) -> BoolArray:
        is_working = self._is_node_live | self._is_node_late
        return np.bincount(self._node_sites, is_working, len(self._arrival_times)) > 0

    def select_first_picks(self, rows: IndexArray, is_live: BoolArray, now: float) -> Selection:
        """Return the first picks of the latest wave in the neighborhoods `rows`, padded with no site."""
        sites, is_recent = self._neighborhoods[rows], np.abs(now - self._arrival_times) < WAVE_DURATION_S
        # One integer holds a pick's number and its site, so the minimum and the sort keep them together.
        numbers, site_count = np.where(is_recent, self._pick_numbers, self._pick_count + 1), len(is_live)
        keys = (numbers * site_count + np.arange(site_count))[self._blocks[rows]].min(axis=1)
        first_sites = np.sort(keys)[:, :_FIRST_PICK_COUNT] % site_count
        is_counted = is_recent[first_sites]
        live_counts = (is_live | is_recent)[sites].sum(axis=1)
        # Where a wave would give many picks, the few of one bus must not be all that count.
        counts = np.maximum(is_counted.sum(axis=1), np.minimum(live_counts // 3, _FIRST_PICK_COUNT))
        ranks = np.maximum(
            _count_required_sites(live_counts), np.ceil(_FIRST_PICK_SHARE * counts).astype(int)
        )
        return Selection(np.where(is_counted, first_sites, len(self._points)), ranks)

    def select_strongest(self, rows: IndexArray, is_live: BoolArray, now: float) -> Selection:
        """Return the sites of the neighborhoods `rows`, highest first.

        An offline site counts only for its own level.
        """
        levels = self._sites.measured_level * (now - self._arrival_times < PICK_AGE_S_MAX)
        sites = self._neighborhoods[rows]
        sites = np.take_along_axis(sites, (-levels[sites]).argsort(), axis=1)
        is_offline = ~is_live[sites]
        counts = (~is_offline).sum(axis=1, keepdims=True) + is_offline.cumsum(axis=1)
        is_enough = np.arange(1, sites.shape[1] + 1) >= _count_shaken_sites(counts)
        return Selection(sites, is_enough.argmax(axis=1) + 1)

    def reduce_selections(
        self, rows: IndexArray, first_picks: Selection, strongest: Selection, now: float
    ) -> tuple[OnsetInputs, FloatArray]:
        """Return the inputs of the forecast for the neighborhoods `rows`, and their measured levels."""
        site_levels = self._sites.measured_level * (now - self._arrival_times < PICK_AGE_S_MAX)
        levels = site_levels[strongest.sites[np.arange(len(rows)), strongest.ranks - 1]]
        picks, has_pick = (
            SiteValues(*self._values[:, first_picks.sites]),
            first_picks.sites < len(self._points),
        )
        inputs = compute_onset_inputs(picks, has_pick, first_picks.ranks, levels, self._radii_km[rows])
        # Thunder and sonic booms reach such levels too, so only lasting shaking is expected to grow.
        is_lasting = self._records.is_strong[strongest.sites].sum(axis=1) >= strongest.ranks
        return inputs, np.where(is_lasting, MEASURED_GAIN * levels, levels)

    def list_observations(self, peak: ShakingPeak, start_time: float) -> list[Observation]:
        """Return the picks since `start_time` that show shaking near `peak`, in order of arrival."""
        observations = [item for item in self._observations.values() if item.arrival_time >= start_time]
        nodes = [item.node_index for item in observations]
        latitudes, longitudes = self._stations.latitude[nodes], self._stations.longitude[nodes]
        distances_km = compute_distance_km(peak.latitude, peak.longitude, latitudes, longitudes)
        nearby = [observations[index] for index in np.flatnonzero(distances_km <= QUORUM_DISTANCE_KM_MAX)]
        return sorted(nearby, key=lambda item: item.arrival_time)

    def _compute_distances_km(self, peak: ShakingPeak) -> FloatArray:
        east_km, north_km = self._projection.to_km(peak.latitude, peak.longitude)
        distances_km: FloatArray = np.abs(self._points - complex(float(east_km), float(north_km)))
        return distances_km

    def _is_felt_around(self, sites: IndexArray, now: float) -> bool:
        """A machine can shake `sites` as long and as slowly as a quake does, but no others."""
        center = complex(
            *(float(compute_median(axis)) for axis in (self._points[sites].real, self._points[sites].imag))
        )
        # A distant quake's P wave may be the only onset on firm ground.
        return self._patches.is_felt_around(center, now - 2 * PICK_AGE_S_MAX, self.find_live_sites())

    def _start_pick(self, site: int, observation: Observation) -> None:
        self._arrival_times[site] = observation.arrival_time
        self._records.add_pick(site, observation)
        self._pick_count += 1
        self._pick_numbers[site], self._values[:, site] = self._pick_count, 0.0
        self._sites.first_peak[site] = observation.first_amplitude or observation.peak_amplitude
        self._sites.is_s_wave[site] = observation.phase_hint is PhaseHint.S

    def _add_evidence(self, observation: Observation) -> None:
        key = observation.node_index, observation.arrival_time
        self._observations[key] = observation
        self._observations.move_to_end(key)
        if len(self._observations) > _EVIDENCE_COUNT_MAX:
            self._observations.popitem(last=False)

    def _find_unalarmed(self, area: AlarmArea) -> BoolArray:
        if area not in self._unalarmed_anchors:
            positions = self._projection.to_degrees(self._anchors.real, self._anchors.imag)
            self._unalarmed_anchors[area] = compute_area_intensity(area, *positions) < ALARM_INTENSITY
        return self._unalarmed_anchors[area]

    def _build_peak(
        self, sites: IndexArray, deciding_sites: IndexArray, level: float, is_live: BoolArray, now: float
    ) -> tuple[ShakingPeak, complex]:
        """Return the peak and its center. The picks of an earlier wave than the deciding ones are ignored."""
        records, arrival_time = self._records, float(compute_median(self._arrival_times[deciding_sites]))
        in_wave = self._arrival_times[sites] >= records.start_times[deciding_sites].min()
        points = self._points[unite_indexes(sites[in_wave | is_live[sites]], deciding_sites)]
        center = complex(points.mean())
        latitude, longitude = map(float, self._projection.to_degrees(center.real, center.imag))
        wave_sites = unite_indexes(sites[in_wave], deciding_sites)
        rank = max(min(len(deciding_sites), _HONEST_SITE_COUNT), math.ceil(len(wave_sites) / 2))
        peak = ShakingPeak(
            round(latitude, 3),
            round(longitude, 3),
            round(float(np.abs(points - center).max()), 1),
            level,
            np.sort(np.maximum(self._sites.peak[wave_sites], records.peaks[wave_sites])).item(-rank),
            arrival_time,
        )
        if self._has_strong_shaking(sites, sites[in_wave], center, is_live, now):
            peak = self._mark_strong(peak, wave_sites[records.is_strong[wave_sites]])
        return peak, center

    def _mark_strong(self, peak: ShakingPeak, sites: IndexArray) -> ShakingPeak:
        start_s, strong_s = (
            float(compute_median(times[sites])) - peak.arrival_time
            for times in (self._records.start_times, self._records.strong_times)
        )
        return replace(peak, is_strong=True, lead_s=max(0.0, -start_s), strong_delay_s=strong_s)

    def _has_strong_shaking(
        self, sites: IndexArray, wave_sites: IndexArray, center: complex, is_live: BoolArray, now: float
    ) -> bool:
        is_strong = self._records.is_strong
        if (strong_count := np.count_nonzero(is_strong[wave_sites])) < QUORUM_SITE_COUNT:
            return False
        ages_s = now - self._arrival_times
        is_counted = is_live | (is_strong & (ages_s < PICK_AGE_S_MAX))
        is_ready = is_counted & (is_strong | (ages_s >= SUSTAINED_DURATION_S))
        ready_count = np.count_nonzero(is_ready[wave_sites])
        if 2 * strong_count < ready_count or strong_count < _count_shaken_sites(is_counted[sites].sum()):
            return False
        # Stolen keys can be most of one sparse neighborhood, but not of all the sites that a quake shakes.
        is_nearby = np.append(np.abs(self._points - center) <= _NEARBY_RADIUS_KM, False)
        is_shaken = (ages_s < PICK_AGE_S_MAX) & (self._sites.level >= _EVIDENCE_LEVEL_MIN)
        is_small = (
            np.count_nonzero(is_nearby & (is_live | is_shaken)) < FORGED_NODE_COUNT_MAX + QUORUM_NODE_COUNT
        )
        return bool(is_small or np.count_nonzero(is_nearby & is_shaken) >= _HONEST_SITE_COUNT)


def _count_shaken_sites(live_counts: IndexArray) -> IndexArray:
    share_counts = np.ceil(MEASURED_SITE_SHARE * live_counts).astype(int)
    counts: IndexArray = np.maximum(_count_required_sites(live_counts), share_counts)
    return counts


def _count_required_sites(live_counts: IndexArray) -> IndexArray:
    """Return a majority, up to a count that stolen keys cannot reach."""
    counts: IndexArray = np.clip(live_counts // 2 + 1, QUORUM_SITE_COUNT, _HONEST_SITE_COUNT)
    return counts
