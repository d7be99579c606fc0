"""How long before an event's S wave each area's sirens and residents could be alarmed."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import sqlalchemy as sa

from quakemesh.catalog.event_store import select_certificates
from quakemesh.catalog.events import Event
from quakemesh.catalog.node_store import select_receipts
from quakemesh.protocol.alerts import Alert, Vote
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.coverage import Area
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.types import FloatArray, Solution, StationTable
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY


class AreaWarning(msgspec.Struct, frozen=True):
    """Each time runs from an alarm at the default threshold to the S arrival, and is None without one."""

    latitude: float
    longitude: float
    intensity: float
    is_in_alarm_area: bool
    warning_s: float | None
    """At the area's nodes."""
    resident_warning_s: float | None
    """At the first gateway."""


class Receipts(NamedTuple):
    alerts: list[Alert]
    """The versions that could start an alarm."""
    first_receipts: dict[int, tuple[float, str]]
    """By node index, the time and event ID of the member's first alert. The time is infinite for none."""


def select_event_receipts(connection: sa.Connection, event: Event) -> Receipts:
    """A node of release 0.2 reports no alerts, and is included only if it picked or signed for one.

    Each side of a partition issues its own event ID, and a version with links comes after the partition.
    """
    certificates = sorted(select_certificates(connection, event), key=lambda item: item.alert.issued_time)
    first_times: dict[str, float] = {}
    receipts: dict[int, tuple[float, str]] = {}
    for certificate in certificates:
        alert = certificate.alert
        if not receipts or (alert.status == "active" and not alert.linked_event_ids):
            first_time = first_times.setdefault(alert.event_id, alert.issued_time)
            signers: tuple[Pick | Vote, ...] = (*alert.evidence, *certificate.votes)
            for signer in signers:
                receipts.setdefault(signer.node_index, (first_time, alert.event_id))
    if certificates:
        event_ids = (event.event_id, *event.linked_event_ids)
        receipts |= select_receipts(connection, event_ids, event.solution.origin_time)
    alerts = [item.alert for item in certificates if item.alert.is_live(item.alert.issued_time)]
    return Receipts(alerts, receipts)


def compute_warnings(
    solution: Solution,
    stations: StationTable,
    gateway_indexes: Sequence[int],
    receipts: Receipts,
    areas: Sequence[Area],
    area_degrees: float,
) -> list[AreaWarning]:
    """An area has the earliest alarm of its nodes, or else that of the nearest node."""
    members = [index for index in receipts.first_receipts if index < len(stations.latitude)]
    is_gateway = np.isin(members, gateway_indexes)
    receipt_times = np.array([receipts.first_receipts[index][0] for index in members])
    event_ids, id_indexes = np.unique(
        [receipts.first_receipts[index][1] for index in members], return_inverse=True
    )
    positions = (stations.latitude[members], stations.longitude[members])
    area_positions = np.array([(area.latitude, area.longitude) for area in areas]).reshape(-1, 2).T
    sounding_times = {
        alert: np.where(
            compute_area_intensity(alert.get_alarm_area(), *area_positions) >= DEFAULT_ALARM_INTENSITY,
            alert.issued_time,
            math.inf,
        )
        for alert in receipts.alerts
    }
    id_times = [_find_first_times(sounding_times, event_id, len(areas)) for event_id in event_ids]
    warnings = []
    for index, area in enumerate(areas):
        intensity, s_arrival_time = predict_shaking(solution, area.latitude, area.longitude)
        alarm_times = np.maximum(receipt_times, np.array([times[index] for times in id_times])[id_indexes])
        offsets = np.maximum(abs(positions[0] - area.latitude), abs(positions[1] - area.longitude))
        is_selected = (offsets <= area_degrees / 2) & ~is_gateway
        if not (is_selected.any() or is_gateway.all()):
            distances_km = compute_distance_km(area.latitude, area.longitude, *positions)
            is_selected[np.where(is_gateway, math.inf, distances_km).argmin()] = True
        warning_times_s = (
            round(s_arrival_time - time, 2) if math.isfinite(time) else None
            for time in (alarm_times[mask].min(initial=math.inf).item() for mask in (is_selected, is_gateway))
        )
        is_reached = any(math.isfinite(times[index]) for times in sounding_times.values())
        warnings.append(
            AreaWarning(area.latitude, area.longitude, round(intensity, 1), is_reached, *warning_times_s)
        )
    return warnings


def _find_first_times(
    sounding_times: Mapping[Alert, FloatArray], event_id: str, area_count: int
) -> FloatArray:
    """Return when each area was first reached by a version that a receiver of `event_id` gets."""
    rows = [times for alert, times in sounding_times.items() if event_id in alert.related_event_ids]
    first_times: FloatArray = np.reshape(rows, (len(rows), area_count)).min(axis=0, initial=math.inf)
    return first_times
