"""The areas that receivers have trusted in versions which the leader does not trust, or has not seen."""

from cachetools import LRUCache

from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.alarm_area import AlarmArea, covers_area, limit_area, merge_areas

_EVENT_COUNT_MAX = 64
_WAIT_S_MAX = 1.0


class EarlierAreas:
    """All times are Unix seconds."""

    def __init__(self) -> None:
        self._areas: LRUCache[str, AlarmArea] = LRUCache(_EVENT_COUNT_MAX)
        self._awaited: dict[str, tuple[AlarmArea, float]] = {}

    def add_area(self, event_id: str, area: AlarmArea) -> None:
        if not covers_area(known_area := self._areas.get(event_id, b""), area):
            self._areas[event_id] = limit_area(merge_areas(known_area, area))

    def await_area(self, alert: Alert, end_time: float) -> None:
        """Let the versions that would replace the untrusted `alert` wait for its area until `end_time`."""
        self._awaited[alert.event_id] = alert.get_alarm_area(), end_time

    def is_waiting(self, now: float) -> bool:
        # The clock can also have stepped back.
        self._awaited = {key: item for key, item in self._awaited.items() if 0 < item[1] - now <= _WAIT_S_MAX}
        return bool(self._awaited)

    def must_wait(self, draft: Alert, now: float) -> bool:
        return self.is_waiting(now) and any(
            not covers_area(self.merge_areas(draft), self._awaited[event_id][0])
            for event_id in draft.related_event_ids & self._awaited.keys()
        )

    def is_incomplete(self, alert: Alert) -> bool:
        return not all(covers_area(alert.get_alarm_area(), area) for area in self._list_areas(alert))

    def merge_areas(self, draft: Alert) -> AlarmArea:
        """Return the area of `draft` with those of all its IDs."""
        return merge_areas(draft.get_alarm_area(), *self._list_areas(draft))

    def _list_areas(self, alert: Alert) -> list[AlarmArea]:
        return [self._areas[event_id] for event_id in alert.related_event_ids if event_id in self._areas]
