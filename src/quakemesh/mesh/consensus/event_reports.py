"""The detections that the districts have reported to a committee member, and the events they belong to."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from quakemesh.mesh.consensus.event_merging import KnownEvent, find_survivor, match_event
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.tracking.events import are_proven_separate, find_same_quake, is_same_p_wave
from quakemesh.seismology.types import PICK_AGE_S_MAX, Detection, Solution

_RETENTION_S = 2 * PICK_AGE_S_MAX
_REFINEMENT_AGE_S_MAX = 4.0
_REPORT_COUNT_MAX = 256
_REFUTED_SITE_SHARE_MIN = 0.6
_DELIVERY_MARGIN_S = 0.3


@dataclass(slots=True)
class Report:
    """The latest detection of one quake by one district. See `_assign_event` for `event_id`."""

    district: int
    detection: Detection
    evidence: tuple[Pick, ...]
    received_time: float
    event_id: str | None
    is_refined: bool = False

    def can_start_warning(self, now: float) -> bool:
        return all(now - pick.arrival_time < PICK_AGE_S_MAX - _DELIVERY_MARGIN_S for pick in self.evidence)


class ReportTable:
    """Iteration yields the reports that are not refuted. Each `events` argument is keyed by event ID."""

    def __init__(self) -> None:
        self._reports: list[Report] = []

    def __iter__(self) -> Iterator[Report]:
        return (report for report in self._reports if not report.detection.solution.is_refuted)

    def __bool__(self) -> bool:
        return bool(self._reports)

    def add_report(self, report: Report, events: Mapping[str, KnownEvent]) -> None:
        """Add `report`, or replace the one that its district made of the same quake."""
        previous = {
            index: other for index, other in enumerate(self._reports) if other.district == report.district
        }
        index = next((index for index, other in previous.items() if other.evidence == report.evidence), None)
        if index is None:
            solutions = [(index, other.detection.solution) for index, other in previous.items()]
            index = find_same_quake(report.detection.solution, solutions)
        if index is None:
            self._reports = [*self._reports[1 - _REPORT_COUNT_MAX :], report]
        elif previous[index].detection != report.detection:
            report.event_id = previous[index].event_id or report.event_id
            self._reports[index] = report
        _assign_event(report, events)

    def assign_events(self, events: Mapping[str, KnownEvent]) -> None:
        for report in self._reports:
            _assign_event(report, events)

    def remove_expired(self, now: float) -> None:
        self._reports = [report for report in self._reports if abs(now - report.received_time) < _RETENTION_S]
        for report in self._reports:
            # A new leader must not replace a published estimate with one from reports that it got earlier.
            report.is_refined |= now - report.received_time > _REFINEMENT_AGE_S_MAX

    def list_refuted_alerts(self, events: Mapping[str, KnownEvent]) -> list[Alert]:
        """Return the active alerts that every district which detected their wave has refuted."""
        standing_ids = {report.event_id for report in self}
        site_counts: dict[str, int] = {}
        for report in self._reports:
            if report.event_id and report.event_id in events and report.event_id not in standing_ids:
                site_count = report.detection.solution.site_count
                site_counts[report.event_id] = site_counts.get(report.event_id, 0) + site_count
        return [
            alert
            for event_id, site_count in site_counts.items()
            if (alert := events[event_id].alert).status == "active"
            # Otherwise the event has evidence that this member has not seen, and that nobody has refuted.
            and events[event_id].is_published(is_emergency=False)
            and not alert.linked_event_ids
            and site_count >= _REFUTED_SITE_SHARE_MIN * alert.solution.site_count
        ]


def _assign_event(report: Report, events: Mapping[str, KnownEvent]) -> None:
    solution = report.detection.solution
    if report.event_id is not None and _would_hide_quake(events, report.event_id, solution):
        report.event_id = None
    # The first, rough solutions of two simultaneous quakes match each other.
    if (event := events.get(report.event_id or "")) and are_proven_separate(event.alert.solution, solution):
        report.event_id = None
    for is_delivered in (True, False):
        candidates = (
            event
            for event in events.values()
            if event.is_delivered == is_delivered
            and (event.is_trusted or event.alert.status == "active")
            and (is_delivered or event.alert.expiry_time > solution.origin_time)
            and not _would_hide_quake(events, event.alert.event_id, solution)
        )
        if report.event_id is None and (event := match_event(solution, candidates)):
            report.event_id = event.alert.event_id


def _would_hide_quake(events: Mapping[str, KnownEvent], event_id: str, solution: Solution) -> bool:
    """Return whether `event_id` leads to a cancelled event, and `solution` began with another P wave."""
    survivor = events.get(find_survivor(events, event_id))
    if survivor is None or not survivor.is_trusted or survivor.alert.status != "cancelled":
        return False
    return not any(is_same_p_wave(event.alert.solution, solution) for event in (events[event_id], survivor))
