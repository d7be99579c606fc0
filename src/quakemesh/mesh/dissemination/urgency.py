"""Decides for which members a version is *urgent*: it is their first live one, or can start their alarm."""

from dataclasses import dataclass

import numpy as np
from cachetools import FIFOCache

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.local_member import LocalMember
from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.types import BoolArray, FloatArray
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

EVENT_COUNT_MAX = 8


@dataclass(slots=True)
class _Forecast:
    first_alert: Alert
    roster_version: int
    intensities: FloatArray


class UrgencyFilter:
    """Compares each version with the previous one of its event, for one group of members.

    The default threshold counts for every member, since reaching it ends that member's urgent reports.
    """

    def __init__(self, member: LocalMember, clock: Clock) -> None:
        self._member = member
        self._clock = clock
        self._forecasts: FIFOCache[tuple[str, bool], _Forecast] = FIFOCache(EVENT_COUNT_MAX)

    def mark_members(
        self, entry: TableEntry, members: list[int], thresholds: FloatArray | float = DEFAULT_ALARM_INTENSITY
    ) -> BoolArray:
        """Return a mask of `members`. Where a threshold is NaN, any rise of the intensity is urgent."""
        alert, roster = entry.alert, self._member.roster
        # A member may have refused the emergency versions of an ID.
        key = alert.event_id, entry.is_emergency
        if not entry.can_start_warning(self._clock):
            self._forecasts.pop(key, None)
            return np.zeros(len(members), np.bool_)
        forecast = self._forecasts.get(key)
        if is_first := forecast is None or forecast.roster_version != roster.version:
            forecast = self._forecasts[key] = _Forecast(alert, roster.version, np.zeros(len(members)))
        assert forecast is not None
        first, previous = forecast.first_alert, forecast.intensities
        if (alert.expiry_time, alert.is_shadow) != (first.expiry_time, first.is_shadow):
            # With later evidence, a version can repeat an alarm, or be the first that is live at a member.
            previous = np.zeros(len(members))
        elif (previous >= np.maximum(thresholds, DEFAULT_ALARM_INTENSITY)).all():
            return np.zeros(len(members), np.bool_)
        positions = roster.stations.latitude[members], roster.stations.longitude[members]
        forecast.intensities = intensities = compute_area_intensity(alert.get_alarm_area(), *positions)
        is_urgent: BoolArray = np.full(len(members), is_first)
        for limits in (DEFAULT_ALARM_INTENSITY, np.where(np.isnan(thresholds), intensities, thresholds)):
            is_urgent |= (previous < limits) & (limits <= intensities)
        return is_urgent
