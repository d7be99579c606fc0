"""The certified versions from which a leader plans the next ones."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from quakemesh.mesh.consensus.event_merging import KnownEvent
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.protocol.alerts import Alert, Epoch, has_regular_majority
from quakemesh.protocol.issues import add_earlier_issues
from quakemesh.protocol.messages import EventRecord
from quakemesh.protocol.versions import compute_next_version, get_version_status
from quakemesh.seismology.alarm_area import limit_area, merge_areas
from quakemesh.seismology.tracking.events import is_same_quake


def build_known_event(entry: TableEntry, regular_epoch: Epoch) -> KnownEvent:
    return KnownEvent(
        entry.alert,
        is_emergency=not has_regular_majority(entry.certificate, regular_epoch),
        is_trusted=entry.is_trusted and entry.has_authority,
        is_delivered=entry.warning_id is not None or entry.is_delivery_pending,
        has_reused_time=entry.has_reused_time,
    )


class KnownEvents(dict[str, KnownEvent]):
    """Keyed by event ID. For each ID, trust counts first and then the version."""

    def __init__(self, events: Iterable[KnownEvent] = ()) -> None:
        ordered = sorted(events, key=lambda event: (event.is_trusted, event.alert.version))
        super().__init__((event.alert.event_id, event) for event in ordered)
        self._versions = [(event.alert.event_id, event.alert.version) for event in ordered]

    def list_merge_candidates(self) -> list[KnownEvent]:
        """Count an event as unpublished if some receivers hold a higher emergency version of it."""
        return [
            event._replace(is_emergency=True)
            if _find_highest_version(self._versions, event.alert) > event.alert.version
            else event
            for event in self.values()
        ]

    def assign_version(
        self, draft: Alert, now: float, issuer_id: int, records: Sequence[EventRecord]
    ) -> Alert:
        """Return `draft` with a version above the certified ones and those in `records`.

        Its area covers those of the trusted versions of all its IDs. It is a shadow alert only if they are.
        """
        known = self.get(draft.event_id)
        adds_links = known is not None and draft.linked_event_ids != known.alert.linked_event_ids
        versions = self._versions + [(record.event_id, record.version) for record in records]
        version = compute_next_version(
            _find_highest_version(versions, draft), draft.status, issuer_id, adds_links
        )
        related = [self[event_id] for event_id in draft.related_event_ids if event_id in self]
        areas = [event.alert.get_alarm_area() for event in related if event.is_trusted]
        alarm_area = limit_area(merge_areas(draft.get_alarm_area(), *areas))
        is_shadow = draft.is_shadow and all(
            event.alert.is_shadow or event.alert.alarm_area is None for event in related if event.is_trusted
        )
        draft = replace(draft, is_shadow=is_shadow)
        if known is None:
            draft = replace(draft, clock_step_count=self._count_clock_steps(draft))
        alert = replace(draft, version=version, issued_time_ms=round(now * 1000), alarm_area=alarm_area)
        return add_earlier_issues(alert, known.alert if known is not None and known.is_trusted else None)

    def _count_clock_steps(self, draft: Alert) -> int:
        """A quake with the time and place of one before a step back must not be taken for its duplicate."""
        return max(
            (
                event.alert.clock_step_count + 1
                for event in self.values()
                if event.has_reused_time
                and event.is_trusted
                and is_same_quake(event.alert.solution, draft.solution)
            ),
            default=draft.clock_step_count,
        )


def _find_highest_version(versions: Iterable[tuple[str, int]], alert: Alert) -> int:
    """Return the highest of `versions` that has the event ID and status of `alert`, or 0."""
    key = (alert.event_id, alert.status)
    return max(
        (version for event_id, version in versions if (event_id, get_version_status(version)) == key),
        default=0,
    )
