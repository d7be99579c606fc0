"""Which CAP message each alert version is, and which earlier ones it replaces."""

import math
from typing import NamedTuple

import msgspec
from cachetools import FIFOCache

from quakemesh.protocol.alerts import Alert, Issue
from quakemesh.protocol.issues import list_earlier_issues
from quakemesh.seismology.alarm_area import merge_areas
from quakemesh.warning.state import AlertVersion, WarningState

_ENTRY_COUNT_MAX = 1024


class CapEntry(NamedTuple):
    """`shown` has the message's estimate, and is None for a cancellation.

    An entry that is not `is_listed` says nothing new. It is only referenced, since another gateway may have
    posted it. If it `is_stored`, an earlier process may have.
    """

    alert: Alert
    shown: Alert | None
    event_ids: frozenset[str]
    references: tuple[tuple[str, Issue], ...]
    is_listed: bool
    is_stored: bool


class CapHistory(msgspec.Struct, frozen=True):
    """The `entries` of an earlier process."""

    entries: tuple[CapEntry, ...] = ()


class CapLog:
    def __init__(self) -> None:
        self.entries: FIFOCache[str, CapEntry] = FIFOCache(_ENTRY_COUNT_MAX)
        """By identifier."""

    def export_history(self) -> CapHistory:
        return CapHistory(tuple(self.entries.values()))

    def add_history(self, history: CapHistory) -> None:
        """Its entries precede those that this process has added."""
        entries = [*history.entries, *self.entries.values()]
        self.entries.clear()
        self.entries.update(
            {format_identifier(item.alert.event_id, item.alert.version): item for item in entries}
        )

    def add_state(self, state: WarningState, now: float) -> None:
        """`now` is an uptime."""
        for version in sorted(state.versions, key=lambda item: item.alert.issued_time_ms):
            identifier = format_identifier(version.alert.event_id, version.alert.version)
            if identifier not in self.entries:
                self.entries[identifier] = self._build_entry(state, version, now)

    def get_entry(self, state: WarningState, version: AlertVersion, now: float) -> CapEntry:
        """`version` is in `state`. Its entry may have been evicted."""
        identifier = format_identifier(version.alert.event_id, version.alert.version)
        return self.entries.get(identifier) or self._build_entry(state, version, now)

    def _build_entry(self, state: WarningState, version: AlertVersion, now: float) -> CapEntry:
        alert, event_ids = version.alert, state.event_ids
        earlier = [entry for entry in self.entries.values() if entry.alert.event_id in event_ids]
        logged_ids = {alert.event_id, *(entry.alert.event_id for entry in earlier)}
        # Each version names its predecessors, so a gateway that missed them references them too.
        alerts = [item.alert for item in earlier]
        alerts += [item.alert for item in state.versions if item.alert.event_id in logged_ids]
        issues = {(item.event_id, issue) for item in alerts for issue in list_earlier_issues(item)}
        issues.update((item.alert.event_id, item.alert.get_issue()) for item in earlier)
        references = (item for item in issues if item[0] != alert.event_id or item[1].version < alert.version)
        entry = CapEntry(
            alert,
            None if state.is_cancelled else _build_shown_alert(state, version, now),
            event_ids,
            tuple(sorted(references, key=lambda item: (item[1].time_s, item[0], item[1].version))),
            is_listed=True,
            is_stored=version.deadline == -math.inf,
        )
        listed = [item for item in earlier if item.is_listed]
        # Without its log, a gateway knows only each ID's newest version, so the current message must be one.
        current_ids = {item.alert.event_id for item in earlier if item.is_stored or item in listed[-1:]}
        is_listed = (
            not listed or alert.event_id in current_ids or _is_news(entry, listed, version.is_live(now))
        )
        return entry._replace(is_listed=is_listed)


def format_identifier(event_id: str, version: int) -> str:
    return f"{event_id}-{version}"


def _build_shown_alert(state: WarningState, version: AlertVersion, now: float) -> Alert:
    """A message replaces those of all the warning's IDs, so it must withdraw no live area of another."""
    versions = state.list_open_versions()
    shown = version if version.alert.status == "active" and version in versions else state.latest
    if not shown.is_live(now):
        shown = next((item for item in versions if item.is_live(now)), shown)
    if len(versions) == 1:
        return shown.alert
    area = merge_areas(*(item.alert.get_alarm_area() for item in versions))
    return msgspec.structs.replace(shown.alert, alarm_area=area)


def _is_news(entry: CapEntry, listed: list[CapEntry], is_live: bool) -> bool:
    """A merge brings a version of each ID, and perhaps the other side's last. The first link is news."""
    alert, last = entry.alert, listed[-1]
    event_ids = alert.related_event_ids
    if entry.shown is None or last.shown is None or alert.status == "cancelled":
        return True
    if len(event_ids) > 1 and not any(item.alert.related_event_ids >= event_ids for item in listed):
        return True
    has_new_estimate = _get_estimate(alert) != _get_estimate(last.shown)
    return alert.status == "active" and has_new_estimate and (is_live or len(event_ids) > 1)


def _get_estimate(alert: Alert) -> tuple[float, ...]:
    solution = alert.solution
    return solution.magnitude, solution.latitude, solution.longitude, solution.depth_km
