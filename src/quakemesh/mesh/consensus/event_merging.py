"""Links the event IDs that different sides of a partition gave to one quake."""

from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from quakemesh.protocol.alerts import LINKED_EVENT_COUNT_MAX, Alert
from quakemesh.seismology.tracking.events import (
    ONSET_INTERVAL_S_MAX,
    are_marked_separate,
    are_separate_sources,
    find_same_quake,
    is_same_p_wave,
    is_same_quake,
)
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.seismology.types import Solution

PACED_MERGE_INTERVAL_S = 0.3
PACED_VERSION_COUNT = 2

# A cancelled ID survives, so that a merge cannot undo a cancellation. Otherwise the earliest active one does.
_SURVIVOR_PRIORITIES = {"cancelled": 0, "active": 1, "merged": 2}
_EXPIRY_MARGIN_S = 15.0

# A new version changes one solution, so most pairs have been compared before.
_is_same_quake_cached = lru_cache(maxsize=256)(is_same_quake)


class KnownEvent(NamedTuple):
    """The latest certified version of an event. An untrusted one contributes its ID and nothing else.

    `is_delivered` means that this node delivered a warning for it.
    """

    alert: Alert
    is_emergency: bool = False
    is_trusted: bool = True
    is_delivered: bool = True
    has_reused_time: bool = False

    def is_published(self, is_emergency: bool) -> bool:
        """Return whether the receivers of a regular, or an emergency, epoch accept this version."""
        return self.is_trusted and (is_emergency or not self.is_emergency)


def find_survivor(events: Mapping[str, KnownEvent], event_id: str) -> str:
    """Follow trusted `merged_into` links from `event_id` to their end."""
    for _ in events:
        event = events.get(event_id)
        if event is None or not event.is_trusted or event.alert.merged_into is None:
            break
        event_id = event.alert.merged_into
    return event_id


def match_event(solution: Solution, events: Iterable[KnownEvent]) -> KnownEvent | None:
    """Return the event that is the same quake as `solution`.

    The window of `is_same_quake` grows with a solution's uncertainty. A cancelled or undelivered event
    could hide a real quake in that window, so it matches only the same P wave.
    """
    candidates = (
        (event, event.alert.solution)
        for event in events
        if not (event.alert.drill or event.has_reused_time)
        and (
            (event.is_delivered and event.alert.status != "cancelled")
            or is_same_p_wave(event.alert.solution, solution)
        )
    )
    return find_same_quake(solution, candidates)


def is_long_expired(alert: Alert, now: float) -> bool:
    """Return whether `alert` cannot start a warning even at a receiver whose clock is behind."""
    return now > alert.expiry_time + _EXPIRY_MARGIN_S


def is_expired_merge(alert: Alert) -> bool:
    """Return whether `alert` only links old IDs. Hundreds of those follow a long partition."""
    return bool(alert.linked_event_ids) and is_long_expired(alert, alert.issued_time)


def may_be_forged(group: Sequence[KnownEvent], now: float) -> bool:
    """A group without a trusted event is linked only after it can warn nobody."""
    return not any(event.is_trusted for event in group) and not _has_expired(group, now)


def plan_merges(events: Sequence[KnownEvent], is_emergency: bool, now: float) -> list[Alert]:
    """Return the next alerts, still without version numbers, that link duplicate IDs.

    Expired and oversized groups are paced, so that neither a backlog nor forged IDs delay a warning.
    """
    events = [event for event in events if not event.alert.drill and (event.is_trusted or not is_emergency)]
    last_issued_time = max((event.alert.issued_time for event in events if event.is_trusted), default=0.0)
    alerts: list[Alert] = []
    for group in group_duplicates(_select_possible_duplicates(events)):
        if may_be_forged(group, now):
            continue
        if len(group) <= LINKED_EVENT_COUNT_MAX + 1 and not _has_expired(group, now):
            alerts += merge_group(group, is_emergency)
        elif not alerts and abs(now - last_issued_time) >= PACED_MERGE_INTERVAL_S:
            alerts += merge_group(group, is_emergency)[:PACED_VERSION_COUNT]
    return alerts


def select_connected_events(events: Sequence[KnownEvent], event_id: str) -> list[KnownEvent]:
    """Return the `events` that a chain of links and matches connects with `event_id`."""
    remaining = {event.alert.event_id: event for event in events if not event.alert.drill}
    connected = [remaining.pop(event_id)] if event_id in remaining else []
    for event in connected:
        connected.extend(
            remaining.pop(other_id)
            for other_id, other in list(remaining.items())
            if _are_linked(event, other) or _is_same_quake_cached(event.alert.solution, other.alert.solution)
        )
    return connected


def _has_expired(group: Sequence[KnownEvent], now: float) -> bool:
    """The extra second is for the voters' clocks."""
    return all(is_long_expired(event.alert, now - 1.0) for event in group)


def _select_possible_duplicates(events: Sequence[KnownEvent]) -> list[KnownEvent]:
    """Return the `events` that are linked to another, or that may be the same quake as another."""
    event_ids: set[str] = set()
    alerts = [event.alert for event in events]
    for alert in alerts:
        if alert.linked_event_ids or alert.merged_into:
            event_ids |= alert.related_event_ids
    alerts.sort(key=lambda alert: get_onset(alert.solution).time)
    for index, alert in enumerate(alerts):
        for later in alerts[index + 1 :]:
            # Distant pairs would displace the others from the cache.
            if get_onset(later.solution).time - get_onset(alert.solution).time > ONSET_INTERVAL_S_MAX:
                break
            if _is_same_quake_cached(alert.solution, later.solution):
                event_ids |= {alert.event_id, later.event_id}
    return [event for event in events if event.alert.event_id in event_ids]


def group_duplicates(events: Sequence[KnownEvent]) -> list[list[KnownEvent]]:
    """Return the events of each quake that has more than one ID."""
    groups: list[list[KnownEvent]] = []
    for event in sorted(
        events,
        key=lambda event: (not event.is_delivered, not event.is_trusted, event.alert.solution.onset_time),
    ):
        linked = [group for group in groups if any(_are_linked(event, other) for other in group)]
        groups = [group for group in groups if group not in linked]
        # Joining only the best match keeps one rough or forged solution from bridging two quakes.
        candidates = (
            (group, other.alert.solution)
            for group in groups
            if group[0].alert.clock_step_count == event.alert.clock_step_count
            and _can_join_group(event, group)
            for other in group
            if (
                "cancelled" not in (event.alert.status, other.alert.status)
                or is_same_p_wave(other.alert.solution, event.alert.solution)
            )
        )
        if (event.is_delivered or not linked) and (
            match := find_same_quake(event.alert.solution, candidates)
        ):
            groups.remove(match)
            linked.append(match)
        groups.append([event, *(other for group in linked for other in group)])
    return [group for group in groups if len(group) > 1]


def _can_join_group(event: KnownEvent, group: list[KnownEvent]) -> bool:
    """A later phase must match every trusted member, since a rough one also matches the next quake."""
    solution = event.alert.solution
    trusted = [other.alert.solution for other in group if other.is_trusted]
    return not any(are_marked_separate(solution, other) for other in trusted) and (
        all(
            _is_same_quake_cached(solution, other) and not are_separate_sources(solution, other)
            for other in trusted
        )
        or any(is_same_p_wave(other, solution) for other in trusted)
    )


def _are_linked(first: KnownEvent, second: KnownEvent) -> bool:
    return any(
        event.is_trusted and other.alert.event_id in event.alert.related_event_ids
        for event, other in ((first, second), (second, first))
    )


def merge_group(group: list[KnownEvent], is_emergency: bool) -> list[Alert]:
    """Return the drafts that are still needed to link `group`, that of the survivor first."""
    group.sort(key=lambda event: (_SURVIVOR_PRIORITIES[event.alert.status], event.alert.event_id))
    survivor = group[0].alert
    if survivor.status == "merged" or (survivor.status == "cancelled" and is_emergency):
        return []
    event_ids = {event.alert.event_id for event in group}
    if any(event.is_trusted and event.alert.merged_into not in (None, *event_ids) for event in group):
        return []  # The survivor is not in `group`, and another must not be chosen.
    best = max(
        group,
        key=lambda event: (
            event.is_delivered,
            event.is_trusted,
            event.alert.status != "merged",
            event.alert.solution.separation_ms > 0,
            event.alert.solution.site_count,
        ),
    ).alert
    drafts = []
    for event in group:
        alert = event.alert
        # If the links do not all fit, `merged_into` still leads from every ID to the survivor. The choice
        # does not depend on which IDs are in `group`, so a leader that knows only some changes nothing.
        other_ids = sorted(event_ids.union(alert.linked_event_ids) - {alert.event_id})
        other_ids.sort(key=survivor.event_id.__ne__)
        links = tuple(sorted(other_ids[:LINKED_EVENT_COUNT_MAX]))
        draft = replace(alert, linked_event_ids=links)
        if alert is not survivor and alert.status != "cancelled":
            draft = replace(draft, status="merged", merged_into=survivor.event_id)
        if draft != alert or not event.is_published(is_emergency):
            drafts.append(
                replace(draft, solution=best.solution, evidence=best.evidence, alarm_area=best.alarm_area)
            )
    return drafts
