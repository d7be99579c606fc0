"""Promise 4 at the catalog: it has each event's last status, and any ID of a quake finds the survivor."""

import math

from quakemesh.simulation.checker.ground_truth import GroundTruth, get_latest_versions
from quakemesh.simulation.checker.history import AlertRecord, EventLookup
from quakemesh.simulation.checker.verdict import Verdict

_ORIGIN_ERROR_S_MAX = 3.0


def check_catalog_events(truth: GroundTruth, verdict: Verdict) -> None:
    _check_catalog_only_events(truth, verdict)
    for quake in truth.quakes:
        latest = get_latest_versions(quake.receipts)
        if (statuses := truth.history.catalog_statuses) is not None:
            _check_statuses(latest, statuses, verdict)
        if (lookups := truth.history.catalog_lookups) is not None:
            _check_lookups(latest, lookups, verdict)


def _check_catalog_only_events(truth: GroundTruth, verdict: Verdict) -> None:
    """The catalog may add one event for each quake that had no alert, at that quake's origin time."""
    delivered_ids = {receipt.alert.event_id for receipt in truth.history.receipts}
    origin_times = sorted(quake.quake.origin_time for quake in truth.quakes if not quake.event_ids)
    events = [
        (_get_origin_time((truth.history.catalog_lookups or {}).get(event_id)), event_id)
        for event_id, status in (truth.history.catalog_statuses or {}).items()
        if status == "active" and event_id not in delivered_ids
    ]
    for event_time, event_id in sorted(events):
        if matches := [time for time in origin_times if abs(time - event_time) <= _ORIGIN_ERROR_S_MAX]:
            origin_times.remove(matches[0])
        else:
            message = f"only the catalog has event {event_id}, and no quake without an alert explains it"
            verdict.add_violation("surplus_catalog_event", message)


def _get_origin_time(lookup: EventLookup | None) -> float:
    return lookup.origin_time.timestamp() if lookup and lookup.origin_time else math.inf


def _check_statuses(latest: dict[str, AlertRecord], statuses: dict[str, str], verdict: Verdict) -> None:
    for event_id, alert in latest.items():
        if (status := statuses.get(event_id, "absent")) != alert.status:
            message = f"event {event_id} is {alert.status}, but {status} in the catalog"
            verdict.add_violation("catalog_mismatch", message)


def _check_lookups(latest: dict[str, AlertRecord], lookups: dict[str, EventLookup], verdict: Verdict) -> None:
    for event_id, alert in latest.items():
        lookup = lookups.get(event_id)
        if (
            lookup is None
            or event_id not in (lookup.event_id, *lookup.linked_event_ids)
            or (alert.status == "active" and lookup.event_id != event_id)
            or (
                alert.merged_into is not None and lookup.event_id != _get_found_id(lookups, alert.merged_into)
            )
        ):
            verdict.add_violation("wrong_lookup", f"the {alert.status} event ID {event_id} finds {lookup}")


def _get_found_id(lookups: dict[str, EventLookup], event_id: str) -> str:
    return lookups[event_id].event_id if event_id in lookups else event_id
