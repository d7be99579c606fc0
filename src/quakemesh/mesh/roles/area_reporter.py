"""Tells the committee of alarm areas that this member has trusted, and that later versions would lack.

A leader cannot trust an emergency version from the other side of a partition, and may never see it.
"""

from cachetools import LRUCache

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.roles.shaking_events import list_open_alerts
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.messages import AreaQuery, AreaReport, Role
from quakemesh.seismology.alarm_area import AlarmArea, covers_area, limit_area, merge_areas

_EVENT_COUNT_MAX = 64
_REPORT_LIFETIME_S = 5.0


class AreaReporter(NodePart):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._areas: LRUCache[str, AlarmArea] = LRUCache(_EVENT_COUNT_MAX)
        self._reviewed_versions: set[tuple[str, int]] = set()

    def handle_events_changed(self) -> None:
        if not self._is_reporter():
            return
        entries = [entry for entry in self._events if entry.is_trusted and entry.has_authority]
        reviewed = self._reviewed_versions
        self._reviewed_versions = {(entry.alert.event_id, entry.alert.version) for entry in entries}
        for entry in entries:
            if not entry.alert.drill and (entry.alert.event_id, entry.alert.version) not in reviewed:
                self._review_version(entry.alert, entry.is_emergency)

    def handle_query(self, sender: int, query: AreaQuery) -> None:
        if sender in self._member.chain.current.members and query.event_id in self._areas:
            report = AreaReport(query.event_id, self._areas[query.event_id])
            self._channel.send_reliably(sender, (AreaReport, query.event_id), report)

    def _is_reporter(self) -> bool:
        member = self._member
        return member.cell is not None and (
            member.is_network_small or not member.active_roles.isdisjoint((Role.ASSOCIATOR, Role.COMMITTEE))
        )

    def _review_version(self, alert: Alert, is_emergency: bool) -> None:
        area = alert.get_alarm_area()
        for event_id in sorted(alert.related_event_ids):
            if (earlier_area := self._areas.get(event_id)) is None or covers_area(area, earlier_area):
                continue
            if event_id == alert.event_id:
                area = limit_area(merge_areas(area, earlier_area))
            if not is_emergency and list_open_alerts([alert], self._clock.wall):
                report = AreaReport(event_id, earlier_area)
                self._routes.get_committee_route().publish((AreaReport, event_id), report, _REPORT_LIFETIME_S)
        self._areas[alert.event_id] = area
