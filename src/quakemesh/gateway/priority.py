"""Ranks the write of an alert version to an audience by its deadline."""

import math
from collections.abc import Collection
from enum import IntEnum, auto
from typing import NamedTuple

import numpy as np

from quakemesh.gateway.api import AREA_SIZE_DEGREES, Area
from quakemesh.gateway.batch import Audience
from quakemesh.gateway.frames import AlertFrames
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.warning.policy import ALARM_DURATION_S

# The latitude and longitude offsets of 81 points, under 1 km apart, that cover an area and its edges.
_POINT_OFFSETS = np.reshape(np.meshgrid(*2 * [np.linspace(-0.5, 0.5, 9) * AREA_SIZE_DEGREES]), (2, 1, -1))


class Urgency(IntEnum):
    RELAY = auto()
    ALARM = auto()
    """The version can sound an alarm that has not sounded yet."""
    NOTICE = auto()
    """The audience's first version of the event, or a cancellation."""
    UPDATE = auto()


class Priority(NamedTuple):
    """The lowest is written first."""

    urgency: Urgency
    is_drill: bool
    previous_issued_time: float
    """That of the version that the audience has, where repeated writes could starve other audiences."""
    is_backup: bool
    s_arrival_time: float


class _AreaForecast(NamedTuple):
    s_arrival_time: float
    alarmed_points: int
    """A bit mask."""
    intensity_max: float


class Forecast:
    """What one version's signed area means for `areas`. `now` is an uptime."""

    def __init__(
        self, frames: AlertFrames, areas: Collection[Area], alarm_intensity: float, now: float
    ) -> None:
        self.frames = frames
        self._is_live = frames.version.is_live(now)
        threshold = alarm_intensity if self._is_live else math.inf
        self._areas = _forecast_areas(frames, areas, threshold) if areas else {}

    def rank_write(self, audience: Audience, previous: "Forecast | None") -> Priority:
        """`previous` is the last version of the event that `audience` was sent."""
        alert, area = self.frames.alert, self._areas.get(audience.area)
        if audience.is_relay:
            urgency = Urgency.RELAY
        elif self._adds_alarms(audience.area, previous):
            urgency = Urgency.ALARM
        elif previous is None or alert.status == "cancelled":
            urgency = Urgency.NOTICE
        else:
            urgency = Urgency.UPDATE
        has_deadline = urgency is Urgency.ALARM and area is not None
        previous_issued_time = 0.0 if previous is None or has_deadline else previous.frames.alert.issued_time
        s_arrival_time = math.inf if area is None else area.s_arrival_time
        return Priority(urgency, alert.drill, previous_issued_time, audience.is_backup, s_arrival_time)

    def _adds_alarms(self, area: Area | None, previous: "Forecast | None") -> bool:
        if area is None:
            return self._is_live  # The subscribers may be anywhere.
        known = None if previous is None else previous._areas.get(area)
        forecast, alert = self._areas[area], self.frames.alert
        # A second quake under the same ID can sound a finished alarm again.
        is_late = alert.issued_time - alert.get_first_issue().time_s >= ALARM_DURATION_S
        if known is None or (is_late and forecast.intensity_max > known.intensity_max):
            return bool(forecast.alarmed_points)
        return bool(forecast.alarmed_points & ~known.alarmed_points)


def _forecast_areas(
    frames: AlertFrames, areas: Collection[Area], alarm_intensity: float
) -> dict[Area | None, _AreaForecast]:
    solution = frames.alert.solution
    centers = np.transpose([area.center for area in areas])
    distances_km = compute_distance_km(solution.latitude, solution.longitude, *centers)
    profile_distances_km, travel_times_s, _, _ = np.transpose(frames.profile)
    arrival_times = solution.origin_time + np.interp(distances_km, profile_distances_km, travel_times_s)
    points = centers[:, :, np.newaxis] + _POINT_OFFSETS
    intensities = compute_area_intensity(frames.alert.get_alarm_area(), points[0], points[1])
    masks = (int.from_bytes(mask.tobytes()) for mask in np.packbits(intensities >= alarm_intensity, axis=1))
    forecasts = map(_AreaForecast, arrival_times.tolist(), masks, intensities.max(axis=1).tolist())
    return dict(zip(areas, forecasts, strict=True))
