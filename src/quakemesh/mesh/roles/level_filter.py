"""Tells a node and an aggregator which shaking levels can still widen the alarm, and so must not wait."""

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.shaking_events import get_latest_area, list_open_alerts
from quakemesh.seismology.alarm_area import AlarmArea
from quakemesh.seismology.alarm_coverage import AlarmCoverage
from quakemesh.seismology.alarm_field import STRONG_AMPLITUDE_M_S2
from quakemesh.seismology.alarm_rule import DEFAULT_RULE

_ALARMING_LEVEL = STRONG_AMPLITUDE_M_S2 / DEFAULT_RULE.level_gain


class LevelFilter:
    def __init__(self, member: LocalMember, clock: Clock, events: EventTable) -> None:
        self._member = member
        self._clock = clock
        self._events = events
        self._area: AlarmArea = b""
        self._urgent_level = _ALARMING_LEVEL

    def is_urgent(self, level: float) -> bool:
        """Return whether `level` at this member's position would widen the area of the latest live alert."""
        if level < _ALARMING_LEVEL:
            return False
        now = self._clock.wall
        alerts = [entry.alert for entry in self._events if entry.warning_id and entry.alert.is_live(now)]
        if not (area := get_latest_area(list_open_alerts(alerts, now))):
            return True
        if area != self._area:
            self._area = area
            stations, node = self._member.roster.stations, self._member.node_index
            position = stations.latitude.item(node), stations.longitude.item(node)
            self._urgent_level = AlarmCoverage(stations).find_urgent_level(self._area, *position)
        return level >= self._urgent_level
