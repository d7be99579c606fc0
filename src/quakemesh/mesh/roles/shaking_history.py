"""Remembers when each event alarmed each position, because a receiver sounds only once for one event."""

import math
from collections.abc import Sequence

from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.alarm_area import AlarmArea, compute_area_intensity
from quakemesh.seismology.alarm_score import ALARM_INTENSITY
from quakemesh.seismology.types import PICK_AGE_S_MAX, ShakingPeak
from quakemesh.warning.policy import ALARM_DURATION_S


class AlarmHistory:
    def __init__(self) -> None:
        # By event ID, and by the whole second of issue. An area can grow only a finite number of times.
        self._areas: dict[str, dict[int, AlarmArea]] = {}

    def set_alerts(self, open_alerts: Sequence[Alert]) -> None:
        """The first version that is seen may not be the first issued, so it is dated by its evidence."""
        self._areas = {alert.event_id: self._areas.get(alert.event_id, {}) for alert in open_alerts}
        for alert in open_alerts:
            areas, area = self._areas[alert.event_id], alert.get_alarm_area()
            if area not in areas.values():
                areas[math.floor(alert.issued_time if areas else alert.expiry_time - PICK_AGE_S_MAX)] = area

    def find_finished_event_id(self, peak: ShakingPeak) -> str:
        """Return the latest event whose alarm around `peak` ended before it became strong, or ""."""
        end_time = peak.strong_time - ALARM_DURATION_S
        for event_id, areas in sorted(self._areas.items(), reverse=True):
            area = areas.get(max((time for time in areas if time < end_time), default=0), b"")
            if compute_area_intensity(area, peak.latitude, peak.longitude, peak.radius_km) >= ALARM_INTENSITY:
                return event_id
        return ""
