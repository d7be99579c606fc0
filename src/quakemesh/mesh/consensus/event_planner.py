"""Decides which alert versions to issue: new events, updates, merges and cancellations.

The planner knows nothing of the network. Every committee member keeps one, so that it can check the
leader's alerts and take over; `replay` runs one alone and passes each planned alert straight back.
"""

import math
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence

from cachetools import LRUCache
from msgspec.structs import replace

from quakemesh.mesh.consensus.area_planner import AreaPlanner, Shaking
from quakemesh.mesh.consensus.core.records import claims_quake
from quakemesh.mesh.consensus.earlier_areas import EarlierAreas
from quakemesh.mesh.consensus.event_merging import KnownEvent, find_survivor, is_long_expired, plan_merges
from quakemesh.mesh.consensus.event_reports import Report, ReportTable
from quakemesh.mesh.consensus.known_events import KnownEvents
from quakemesh.mesh.roles.shaking_events import list_open_alerts
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.certificates import has_quorum
from quakemesh.protocol.event_ids import build_event_id
from quakemesh.protocol.messages import EventRecord
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.alarm_coverage import Gain
from quakemesh.seismology.tracking.events import is_same_quake, mark_proven_separation
from quakemesh.seismology.tracking.joint_solution import refine_solution, select_best_solution
from quakemesh.seismology.tracking.versions import is_significant_change
from quakemesh.seismology.types import PICK_AGE_S_MAX, Detection, ShakingPeak, Solution, StationTable

_REFINEMENT_REPORT_COUNT_MAX = 24
_MERGE_CHECK_INTERVAL_S = 0.3
_UPDATE_INTERVAL_S_MIN = 1.0
_UPDATE_INTERVAL_S_MAX = 2.0
_UPDATE_INTERVAL_AGE_SHARE = 0.25
_URGENT_UPDATE_INTERVAL_S = 0.1
_WIDENING_INTERVAL_S = 0.3
# A version is urgent if it is the first to alarm anybody, or alarms this share of the network anew.
_URGENT_SHARE = 0.2
# At most two versions of an event can add this share, so they wait for no interval.
_IMMEDIATE_SHARE = 0.4
_REFINED_EVENT_COUNT_MAX = 16


class EventPlanner:
    """All times are Unix seconds."""

    def __init__(self, stations: StationTable) -> None:
        self._stations = stations
        self._areas = AreaPlanner(stations)
        self.earlier_areas = EarlierAreas()
        self.may_merge = True
        self.began_in_shadow_mode: Callable[[Alert, float], bool] = lambda _alert, _now: False
        self.get_roster_version: Callable[[], int] = lambda: 0
        self._events = KnownEvents()
        self._reports = ReportTable()
        self._refined_times: LRUCache[str, float] = LRUCache(_REFINED_EVENT_COUNT_MAX)
        self._created_count = 0
        self._merge_check_time = -math.inf

    def set_stations(self, stations: StationTable) -> None:
        self._stations, self._areas = stations, AreaPlanner(stations)

    def set_events(self, events: Iterable[KnownEvent]) -> None:
        self._events = KnownEvents(events)
        self._merge_check_time = -math.inf
        self._reports.assign_events(self._events)

    def add_detection(
        self,
        district: int,
        detection: Detection,
        evidence: tuple[Pick, ...],
        now: float,
        event_id: str | None = None,
    ) -> None:
        """Record the latest `detection` of `district`. `event_id` is the event it matched there, if any."""
        self._reports.add_report(Report(district, detection, evidence, now, event_id), self._events)

    def add_shaking(
        self, district: int, peaks: Sequence[ShakingPeak], evidence: tuple[Pick, ...], now: float
    ) -> None:
        """Record the latest `peaks` of `district`. `evidence` is empty, or a quorum of recent picks there."""
        self._areas.add_shaking(district, peaks, evidence, now)

    def remove_detections(self) -> None:
        self._reports, self._areas = ReportTable(), AreaPlanner(self._stations)

    def is_idle(self, now: float) -> bool:
        self._remove_expired(now)
        return not self._reports

    def has_unpublished_quake(self, now: float, is_emergency: bool) -> bool:
        return any(
            report.can_start_warning(now) and not self.is_published(report.event_id, is_emergency)
            for report in self._reports
        )

    def has_uncertified_quake(self) -> bool:
        return any(report.event_id is None for report in self._reports)

    def is_published(self, event_id: str | None, is_emergency: bool) -> bool:
        event = None if event_id is None else self._events.get(find_survivor(self._events, event_id))
        return event is not None and event.is_published(is_emergency)

    def list_released_ids(self) -> list[str]:
        """Return the trusted IDs that are linked to others or cancelled, or whose time is reused."""
        return [
            event_id
            for event_id, event in self._events.items()
            if event.is_trusted and (event.has_reused_time or not claims_quake(event.alert))
        ]

    def is_justified(self, alert: Alert, now: float) -> bool:
        """Return whether this member has its own reason to sign `alert`, apart from the leader's word."""
        self._remove_expired(now)
        if alert.is_shadow and alert.is_live(now) and not self.began_in_shadow_mode(alert, now):
            return False  # A leader with an outdated roster must not silence a warning.
        known = self._events.get(alert.event_id)
        if alert.drill or alert.status == "cancelled":
            drafts = [
                *self._plan_refutations(),
                *([known.alert] if known and known.alert.status == "cancelled" else []),
            ]
            return any(
                (draft.event_id, draft.status, draft.drill) == (alert.event_id, alert.status, alert.drill)
                for draft in drafts
            )
        if known is not None and is_long_expired(alert, now):
            return True
        if any(event.is_trusted and _continues_alert(alert, event.alert) for event in self._events.values()):
            return True
        if now <= alert.expiry_time and alert.event_id in self._group_shaking(now):
            return has_quorum(self._stations, alert.evidence)
        return now <= alert.expiry_time and any(
            report.evidence == alert.evidence
            or (
                is_same_quake(report.detection.solution, alert.solution)
                and has_quorum(self._stations, alert.evidence)
            )
            for report in self._reports
        )

    def plan_alerts(
        self,
        now: float,
        issuer_id: int = 0,
        is_emergency: bool = False,
        records: Sequence[EventRecord] = (),
        busy_event_ids: Collection[str] = (),
    ) -> list[Alert]:
        """Return the versions to issue now, at most one per event. Call again while `has_pending_updates`.

        `records` are IDs that may have been published, highest ballot first: a matching quake reuses the
        first of them. `busy_event_ids` have a version awaiting votes, and get no other.
        """
        self._remove_expired(now)
        drafts = [] if is_emergency else list(self._plan_refutations())
        if self.may_merge and abs(now - self._merge_check_time) >= _MERGE_CHECK_INTERVAL_S:
            merges = plan_merges(self._events.list_merge_candidates(), is_emergency, now)
            drafts += [draft for draft in merges if not self.earlier_areas.must_wait(draft, now)]
            self._merge_check_time = -math.inf if merges else now
        excluded_ids = {*busy_event_ids, *(draft.event_id for draft in drafts)}
        groups, shaking = self._group_reports(now, issuer_id, records), self._group_shaking(now)
        for event_id in groups | shaking:
            reports = groups.get(event_id, [])
            if event_id not in excluded_ids:
                if self.is_published(event_id, is_emergency):
                    alert = self._events[event_id].alert
                    drafts += self._plan_update(alert, reports, shaking.get(event_id, []), now)
                else:
                    drafts += self._plan_first_version(event_id, reports, now)
        alerts: dict[str, Alert] = {}
        for draft in (*drafts, *self._list_incomplete_alerts(now, is_emergency)):
            if draft.event_id not in busy_event_ids and draft.event_id not in alerts:
                if not is_emergency and self.earlier_areas.must_wait(draft, now):
                    continue
                draft = replace(draft, alarm_area=self.earlier_areas.merge_areas(draft))
                is_shadow = self.began_in_shadow_mode(draft, now)
                roster_version = self.get_roster_version() if is_shadow else 0
                draft = replace(draft, is_shadow=is_shadow, shadow_roster_version=roster_version)
                alerts[draft.event_id] = self._events.assign_version(draft, now, issuer_id, records)
        return list(alerts.values())

    def has_pending_updates(self) -> bool:
        return self._areas.has_shaking or any(
            report.event_id is not None and not report.is_refined for report in self._reports
        )

    def _remove_expired(self, now: float) -> None:
        self._reports.remove_expired(now)
        self._areas.remove_expired(now)

    def _list_incomplete_alerts(self, now: float, is_emergency: bool) -> list[Alert]:
        alerts = (event.alert for event in self._events.values() if event.is_published(is_emergency))
        return list(filter(self.earlier_areas.is_incomplete, list_open_alerts(alerts, now)))

    def _group_reports(
        self, now: float, issuer_id: int, records: Sequence[EventRecord]
    ) -> dict[str, list[Report]]:
        trusted_ids = {event_id for event_id, event in self._events.items() if event.is_trusted}
        records = [record for record in records if record.event_id not in trusted_ids]
        reserved = [(record.event_id, record.solution) for record in records]
        binding = [(record.event_id, record.solution) for record in records if not record.is_advisory]
        groups: dict[str, list[Report]] = {}
        for report in self._reports:
            solution, event_id = report.detection.solution, report.event_id
            if event_id is None:
                event_id = _find_reserved_id(reserved, solution)
            elif event_id not in trusted_ids:
                event_id = _find_reserved_id(binding, solution) or event_id
            if event_id is None:
                self._created_count += 1
                event_id = build_event_id(now, issuer_id + self._created_count)
                reserved.append((event_id, solution))
            groups.setdefault(find_survivor(self._events, event_id), []).append(report)
        return groups

    def _plan_first_version(self, event_id: str, reports: list[Report], now: float) -> Iterator[Alert]:
        fresh_reports = [report for report in reports if report.can_start_warning(now)]
        if fresh_reports:
            first = fresh_reports[0]
            solution = self._mark_separation(first.detection.solution)
            if len(reports) > 1:
                solution = self._refine_solution(solution, reports)
            area = self._areas.forecast_source(solution, [report.detection for report in reports])
            alert = Alert(event_id, 0, "active", 0, solution, first.evidence, alarm_area=area)
            shaking = self._group_shaking(now, alert).get(event_id, [])
            yield self._areas.widen_alert(alert, shaking, now)[0]

    def _plan_update(
        self, alert: Alert, reports: list[Report], shaking: list[Shaking], now: float
    ) -> Iterator[Alert]:
        """Every version costs every node a verification, so only one that widens the alarm is urgent."""
        elapsed_s = abs(now - alert.issued_time)
        if elapsed_s < _URGENT_UPDATE_INTERVAL_S and not shaking:
            return
        draft, gain = self._areas.widen_alert(alert, shaking, now)
        is_due = gain is not Gain.NONE and elapsed_s >= self._compute_interval_s(alert, draft, gain, now)
        refined_s = abs(now - self._refined_times.get(alert.event_id, 0.0))
        # Once the whole network is alarmed, no source can widen the alarm.
        is_settled = not is_due and self._areas.is_network_alarmed(draft)
        interval_s = _UPDATE_INTERVAL_S_MIN if is_settled else _URGENT_UPDATE_INTERVAL_S
        may_refine = min(elapsed_s, refined_s) >= interval_s
        if may_refine and not all(report.is_refined for report in reports):
            detections = [report.detection for report in reports]
            trial, gain = self._areas.add_source(draft, select_best_solution(detections), detections, now)
            if min(elapsed_s, refined_s) >= self._compute_interval_s(alert, trial, gain, now) or (
                is_due and refined_s >= _WIDENING_INTERVAL_S
            ):
                self._refined_times[alert.event_id] = now
                solution = self._refine_solution(draft.solution, reports)
                draft, gain = self._areas.add_source(draft, solution, detections, now)
                draft = replace(draft, solution=solution)
                is_due = is_due or gain is not Gain.NONE or is_significant_change(alert.solution, solution)
        if is_due and alert.status == "active":
            yield draft

    def _compute_interval_s(self, alert: Alert, draft: Alert, gain: Gain, now: float) -> float:
        if gain is Gain.WIDENS:
            share, draft_share = map(self._areas.measure_alarmed_share, (alert, draft))
            if draft_share >= share + _IMMEDIATE_SHARE:
                return 0.0
            is_urgent = not share or draft_share >= min(1.0, share + _URGENT_SHARE)
            return _URGENT_UPDATE_INTERVAL_S if is_urgent else _WIDENING_INTERVAL_S
        age_s = now - (alert.expiry_time - PICK_AGE_S_MAX) if gain is Gain.NONE else 0.0
        return min(_UPDATE_INTERVAL_S_MAX, max(_UPDATE_INTERVAL_S_MIN, _UPDATE_INTERVAL_AGE_SHARE * age_s))

    def _group_shaking(self, now: float, *drafts: Alert) -> dict[str, list[Shaking]]:
        alerts = {
            key: event.alert
            for key, event in self._events.items()
            if event.is_trusted and not event.has_reused_time
        }
        return self._areas.group_shaking((alerts | {item.event_id: item for item in drafts}).values(), now)

    def _refine_solution(self, previous: Solution, reports: list[Report]) -> Solution:
        for report in reports:
            report.is_refined = True
        detections = [report.detection for report in reports[:_REFINEMENT_REPORT_COUNT_MAX]]
        return self._mark_separation(refine_solution(self._stations, previous, detections))

    def _mark_separation(self, solution: Solution) -> Solution:
        others = (event.alert for event in self._events.values() if event.is_trusted)
        return mark_proven_separation(solution, (item.solution for item in others if item.status == "active"))

    def _plan_refutations(self) -> Iterator[Alert]:
        for alert in self._reports.list_refuted_alerts(self._events):
            yield replace(alert, status="cancelled", solution=replace(alert.solution, is_refuted=True))


def _find_reserved_id(reserved: Iterable[tuple[str, Solution]], solution: Solution) -> str | None:
    return next((event_id for event_id, other in reserved if is_same_quake(other, solution)), None)


def _continues_alert(alert: Alert, known: Alert) -> bool:
    return known.evidence == alert.evidence or (
        known.event_id in alert.related_event_ids
        and is_same_quake(known.solution, alert.solution)
        and abs(known.expiry_time - alert.expiry_time) < PICK_AGE_S_MAX
    )
