"""Links the event IDs that different sides of a partition gave to one quake."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from quakemesh.protocol.alerts import LINKED_EVENT_COUNT_MAX, Alert
from quakemesh.seismology.events import is_same_quake

# A cancelled ID survives, so that a merge cannot undo a cancellation. Otherwise the earliest active one does.
_SURVIVOR_PRIORITIES = {"cancelled": 0, "active": 1, "merged": 2}


class KnownEvent(NamedTuple):
    """The latest certified version of an event. An untrusted one contributes its ID and nothing else."""

    alert: Alert
    is_emergency: bool = False
    is_trusted: bool = True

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


def plan_merges(events: Sequence[KnownEvent], is_emergency: bool) -> list[Alert]:
    """Return the alerts, still without version numbers, that link every group of duplicate IDs."""
    groups: list[list[KnownEvent]] = []
    for event in events:
        if not event.alert.drill and (event.is_trusted or not is_emergency):
            joined = [group for group in groups if any(_is_duplicate(event, other) for other in group)]
            groups = [group for group in groups if group not in joined]
            groups.append([event, *(other for group in joined for other in group)])
    return [alert for group in groups if len(group) > 1 for alert in _merge_group(group, is_emergency)]


def _is_duplicate(first: KnownEvent, second: KnownEvent) -> bool:
    for event, other in ((first, second), (second, first)):
        if event.is_trusted and other.alert.event_id in event.alert.related_event_ids:
            return True
    return is_same_quake(first.alert.solution, second.alert.solution)


def _merge_group(group: list[KnownEvent], is_emergency: bool) -> Iterator[Alert]:
    group.sort(key=lambda event: (_SURVIVOR_PRIORITIES[event.alert.status], event.alert.event_id))
    survivor = group[0].alert
    if survivor.status == "merged" or (survivor.status == "cancelled" and is_emergency):
        return
    best = max(
        group,
        key=lambda event: (event.is_trusted, event.alert.status != "merged", event.alert.solution.site_count),
    ).alert
    event_ids = [event.alert.event_id for event in group]
    for event in group:
        alert = event.alert
        other_ids = dict.fromkeys(
            other for other in (*event_ids, *alert.linked_event_ids) if other != alert.event_id
        )
        links = tuple(sorted(list(other_ids)[:LINKED_EVENT_COUNT_MAX]))
        draft = replace(alert, linked_event_ids=links)
        if alert is not survivor and alert.status != "cancelled":
            draft = replace(draft, status="merged", merged_into=survivor.event_id)
        if draft != alert or not event.is_published(is_emergency):
            yield replace(draft, solution=best.solution, evidence=best.evidence)
