"""Ranks the write of an alert version to an audience by its deadline."""

import functools
import math
from collections.abc import Iterable
from enum import IntEnum, auto
from typing import NamedTuple

import numpy as np

from quakemesh.gateway.api import AREA_SIZE_DEGREES, Area
from quakemesh.gateway.batch import Audience
from quakemesh.gateway.frames import AlertFrames
from quakemesh.seismology.alarm_area import ZONE_BYTES, ZONE_DISTANCES_KM, AlarmArea, list_zones
from quakemesh.seismology.geometry import KM_PER_DEGREE, compute_distance_km
from quakemesh.seismology.types import BoolArray, FloatArray
from quakemesh.warning.policy import REPEAT_INTENSITY_RISE

THRESHOLD_STEP = 0.5
# An area is divided into 4 by 4 tiles, each of which lies within this radius of its center.
_TILE_OFFSETS = np.reshape(np.meshgrid(*2 * [(np.arange(4) - 1.5) * AREA_SIZE_DEGREES / 4]), (2, 1, -1))
_TILE_RADIUS_KM = 1.01 * math.sqrt(2) * AREA_SIZE_DEGREES / 8 * KM_PER_DEGREE


class Urgency(IntEnum):
    CHAINED = auto()
    ALARM = auto()
    """The version can sound an alarm that has not sounded yet."""
    NOTICE = auto()
    """The audience's first version of the event, or a cancellation."""
    UPDATE = auto()
    DEFERRED = auto()
    """The version cannot change the audience's alarm, and waits for its next heartbeat."""


class Priority(NamedTuple):
    """The lowest is written first."""

    urgency: Urgency
    is_drill: bool = False
    previous_issued_time: float = 0.0
    """That of the version that the audience has, where repeated writes could starve other audiences."""
    is_backup: bool = False
    s_arrival_time: float = 0.0


_DEFERRED = Priority(Urgency.DEFERRED)


class _Change(NamedTuple):
    """By area and tile: the highest intensity of the new zones, and the lowest of those sent before."""

    upper: FloatArray
    sounded: FloatArray
    may_repeat: BoolArray


def round_threshold(alarm_intensity: float) -> float:
    """Return a multiple of `THRESHOLD_STEP` unchanged, and otherwise the middle between two.

    Each distinct threshold costs a comparison of all areas for every version.
    """
    steps = alarm_intensity / THRESHOLD_STEP
    return (math.floor(steps) + math.ceil(steps)) * THRESHOLD_STEP / 2


class Ranking:
    """What the version of `frames` means for `areas` at the uptime `now`.

    `baseline` is the event's last version that is too early to repeat an alarm. `alarm_intensity` is assumed
    for audiences that have given none.
    """

    def __init__(
        self,
        frames: AlertFrames,
        baseline: AlertFrames | None,
        areas: Iterable[Area | None],
        alarm_intensity: float,
        now: float,
    ) -> None:
        self._frames, self._baseline, self._alarm_intensity, self._now = (
            frames,
            baseline,
            alarm_intensity,
            now,
        )
        self._is_live = frames.version.is_live(now)
        self._areas = tuple(sorted(set(filter(None, areas))))
        self._rows = {area: row for row, area in enumerate((*self._areas, None))}
        self._arrival_times = [*_compute_arrival_times(frames, self._areas), math.inf]
        self._changes: dict[AlertFrames | None, _Change] = {}
        self._alarmed_rows: dict[tuple[AlertFrames | None, float], list[bool]] = {}

    def rank_write(self, audience: Audience, previous: AlertFrames | None, is_backup: bool) -> Priority:
        """`previous` is the last version of the event that `audience` was sent."""
        alert = self._frames.alert
        if audience.is_chained:
            urgency = Urgency.CHAINED
        elif self._is_live and self._adds_alarms(audience, previous):
            urgency = Urgency.ALARM
        elif audience.alarm_intensity is not None and not self._frames.changes_relations(previous):
            return _DEFERRED
        elif previous is None or alert.status == "cancelled":
            urgency = Urgency.NOTICE
        else:
            urgency = Urgency.UPDATE
        has_deadline = urgency is Urgency.ALARM and audience.area is not None
        previous_issued_time = 0.0 if previous is None or has_deadline else previous.alert.issued_time
        s_arrival_time = self._arrival_times[self._rows[audience.area]]
        if is_backup and audience.first_url is not None:
            # The partner is alive, so a backup can only gain where that one is slow: at the end of its order.
            s_arrival_time = -s_arrival_time
        return Priority(urgency, alert.drill, previous_issued_time, is_backup, s_arrival_time)

    def _adds_alarms(self, audience: Audience, previous: AlertFrames | None) -> bool:
        if audience.area is None and audience.alarm_intensity is None:
            return True  # The subscribers may be anywhere.
        key = previous, audience.alarm_intensity or self._alarm_intensity
        if key not in self._alarmed_rows:
            self._alarmed_rows[key] = self._find_alarmed_rows(*key)
        return self._alarmed_rows[key][self._rows[audience.area]]

    def _find_alarmed_rows(self, previous: AlertFrames | None, threshold: float) -> list[bool]:
        """Return whether the version may sound in each area. It is never false where that would happen."""
        if previous not in self._changes:
            self._changes[previous] = self._compare_versions(previous)
        upper, sounded, may_repeat = self._changes[previous]
        # `threshold` stands for all up to the next step, unless it is one.
        low, high = (
            function(threshold / THRESHOLD_STEP) * THRESHOLD_STEP for function in (math.floor, math.ceil)
        )
        adds_alarms = (upper >= low) & ((sounded < high) | may_repeat)
        return [bool(count) for count in np.count_nonzero(adds_alarms, axis=1).tolist()]

    def _compare_versions(self, previous: AlertFrames | None) -> _Change:
        # A subscriber may have been sent `previous` only after its expiry.
        is_live = previous is not None and previous.version.is_live(self._now)
        sounded = _split_zones(previous.alarm_area if previous and is_live else b"")
        upper = self._bound_intensities(_split_zones(self._frames.alarm_area) - sounded)[0]
        may_repeat = np.zeros(upper.shape, np.bool_)
        if self._frames.may_repeat_alarm:
            baseline = _split_zones(self._baseline.alarm_area if self._baseline else b"")
            may_repeat = upper >= self._bound_intensities(baseline)[1] + REPEAT_INTENSITY_RISE
        return _Change(upper, self._bound_intensities(sounded)[1], may_repeat)

    def _bound_intensities(self, zones: Iterable[AlarmArea]) -> FloatArray:
        bounds = np.zeros((2, len(self._rows), _TILE_OFFSETS.shape[-1]))
        for zone in zones:
            np.maximum(bounds, _bound_zone(zone, self._areas), out=bounds)
        return bounds


def _split_zones(area: AlarmArea) -> set[AlarmArea]:
    return {area[start : start + ZONE_BYTES] for start in range(0, len(area), ZONE_BYTES)}


@functools.lru_cache(maxsize=1)
def _list_centers(areas: tuple[Area, ...]) -> FloatArray:
    centers: FloatArray = np.reshape(areas, (-1, 2)).T * AREA_SIZE_DEGREES
    return centers


@functools.lru_cache(maxsize=48)
def _bound_zone(zone: AlarmArea, areas: tuple[Area, ...]) -> FloatArray:
    """Return the highest and the lowest intensity in each tile of each area.

    A last row is for subscribers without a position, who assume the worst.
    """
    ((latitude, longitude, intensities),) = list_zones(zone)
    distances_km = compute_distance_km(
        latitude, longitude, *(_list_centers(areas)[..., None] + _TILE_OFFSETS)
    )
    distances_km = np.vstack([distances_km, np.full(_TILE_OFFSETS.shape[-1], -_TILE_RADIUS_KM)])
    extremes_km = np.stack([distances_km - _TILE_RADIUS_KM, distances_km + _TILE_RADIUS_KM])
    bounds: FloatArray = np.interp(extremes_km, ZONE_DISTANCES_KM, intensities, right=0.0)
    return bounds


def _compute_arrival_times(frames: AlertFrames, areas: tuple[Area, ...]) -> list[float]:
    if not areas:
        return []
    solution = frames.alert.solution
    distances_km = compute_distance_km(solution.latitude, solution.longitude, *_list_centers(areas))
    profile_distances_km, travel_times_s, _, _ = np.transpose(frames.profile)
    times: list[float] = (
        solution.origin_time + np.interp(distances_km, profile_distances_km, travel_times_s)
    ).tolist()
    return times
