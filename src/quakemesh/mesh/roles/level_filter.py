"""Tells a node and an aggregator which shaking levels can still widen the alarm, and so must not wait."""

from collections.abc import Iterable

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.shaking_events import get_latest_area, list_open_alerts
from quakemesh.protocol.messages import PickReport
from quakemesh.seismology.alarm_area import AlarmArea
from quakemesh.seismology.alarm_coverage import AlarmCoverage
from quakemesh.seismology.alarm_field import MEASURED_SITE_SHARE, WAVE_DURATION_S
from quakemesh.seismology.alarm_score import PATCH_AMPLITUDE_M_S2, STRONG_AMPLITUDE_M_S2, compute_site_level
from quakemesh.seismology.types import LEVEL_MAX

_FIRST_PICK_COUNT = 6
# A patch can wait for the regular update at 1 s, so the first seconds of a large quake get no further load.
_PATCH_DURATION_S_MIN = 2.0


class LevelFilter:
    def __init__(self, member: LocalMember, clock: Clock, events: EventTable) -> None:
        self._member = member
        self._clock = clock
        self._events = events
        self._cache_key: object = None
        self._area: AlarmArea = b""
        self._urgent_level = STRONG_AMPLITUDE_M_S2

    def is_urgent(self, level: float) -> bool:
        """Return whether `level` at this member's position would widen the area of the latest live alert."""
        return level >= STRONG_AMPLITUDE_M_S2 and level >= self._find_urgent_level()

    def has_urgent_rise(
        self, report: PickReport, previous: PickReport | None, ratio_min: float = 1.0
    ) -> bool:
        """Return whether `report` is urgent, and has risen above an urgent `previous` by `ratio_min`."""
        previous_amplitude = 0.0 if previous is None else previous.peak_amplitude
        if previous_amplitude < PATCH_AMPLITUDE_M_S2 and self._can_complete_patch(report):
            return True
        if not self.is_urgent(level := compute_site_level(report)):
            return False
        previous_level = 0.0 if previous is None else compute_site_level(previous)
        due_level = min(ratio_min * previous_level, LEVEL_MAX)
        return level > previous_level and (level >= due_level or not self.is_urgent(previous_level))

    def is_cell_urgent(self, report: PickReport, latest_reports: Iterable[PickReport]) -> bool:
        """An associator uses the first picks, or many sites, so a few later ones can wait for a batch."""
        if self._member.is_network_small or self._can_complete_patch(report):
            return True
        arrival_time = report.pick.arrival_time
        reports = [item for item in latest_reports if item.pick.arrival_time > arrival_time - WAVE_DURATION_S]
        if sum(item.pick.arrival_time < arrival_time for item in reports) < _FIRST_PICK_COUNT:
            return True
        urgent_level = self._find_urgent_level()
        return sum(compute_site_level(item) >= urgent_level for item in reports) >= MEASURED_SITE_SHARE * len(
            reports
        )

    def _can_complete_patch(self, report: PickReport) -> bool:
        return (
            report.duration_s >= _PATCH_DURATION_S_MIN
            and report.peak_amplitude >= PATCH_AMPLITUDE_M_S2
            and self.is_urgent(PATCH_AMPLITUDE_M_S2)
        )

    def _find_urgent_level(self) -> float:
        now = self._clock.wall
        if (key := (self._events.digest, int(now))) == self._cache_key:
            return self._urgent_level
        alerts = [entry.alert for entry in self._events if entry.warning_id and entry.alert.is_live(now)]
        self._cache_key, area = key, get_latest_area(list_open_alerts(alerts, now))
        if area != self._area:
            self._area, self._urgent_level = area, STRONG_AMPLITUDE_M_S2
            if area:
                stations, node = self._member.roster.stations, self._member.node_index
                position = stations.latitude.item(node), stations.longitude.item(node)
                self._urgent_level = AlarmCoverage(stations).find_urgent_level(area, *position)
        return self._urgent_level
