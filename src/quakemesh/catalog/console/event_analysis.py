"""The data behind an event's page: the picks around its origin time, and the warning each area had."""

import math
from collections.abc import Mapping, Sequence
from typing import Literal

import msgspec
import numpy as np
import sqlalchemy as sa

from quakemesh.catalog.event_store import select_certificates
from quakemesh.catalog.events import Event
from quakemesh.catalog.node_store import select_receipt_times
from quakemesh.catalog.pick_store import PickQuery, build_event_pick_query, select_picks
from quakemesh.protocol.alerts import Alert, Vote
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.coverage import Area
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import S_VELOCITY_KM_S, predict_shaking
from quakemesh.seismology.types import Solution, StationTable

_WINDOW_START_S, _WINDOW_END_S = -1.0, 60.0
_S_RESIDUAL_S_MIN, _S_RESIDUAL_S_MAX = -0.5, 1.5
_PICK_COUNT_MAX = 100_000

_Role = Literal["evidence", "associated", "s_wave", "other"]


class Arrival(msgspec.Struct, frozen=True):
    """A pick relative to the event. The role "evidence" marks the signed quorum of the first alert."""

    node_index: int
    distance_km: float
    travel_time_s: float
    peak_amplitude: float
    role: _Role


class AreaWarning(msgspec.Struct, frozen=True):
    """`warning_s` runs from the area's first alert to the S arrival. It is None if none is known."""

    latitude: float
    longitude: float
    intensity: float
    warning_s: float | None


def find_first_alert(connection: sa.Connection, event: Event) -> Alert | None:
    alerts = (certificate.alert for certificate in select_certificates(connection, event))
    return min(alerts, key=lambda alert: alert.issued_time_ms, default=None)


def select_arrivals(connection: sa.Connection, stations: StationTable, event: Event) -> list[Arrival]:
    solution = event.solution
    roles = _select_pick_roles(connection, event)
    # Another catalog process may have stored picks under a newer roster.
    picks = [pick for pick in roles if pick.node_index < len(stations.latitude)]
    node_indexes = [pick.node_index for pick in picks]
    positions = (stations.latitude[node_indexes], stations.longitude[node_indexes])
    distances_km = compute_distance_km(solution.latitude, solution.longitude, *positions).round(2).tolist()
    arrivals = []
    for pick, distance_km in zip(picks, distances_km, strict=True):
        role, travel_time_s = roles[pick], round(pick.arrival_time - solution.origin_time, 3)
        s_residual_s = travel_time_s - math.hypot(distance_km, solution.depth_km) / S_VELOCITY_KM_S
        if role == "other" and _S_RESIDUAL_S_MIN <= s_residual_s <= _S_RESIDUAL_S_MAX:
            role = "s_wave"
        arrivals.append(Arrival(pick.node_index, distance_km, travel_time_s, pick.peak_amplitude, role))
    return arrivals


def select_warning_times(connection: sa.Connection, event: Event) -> dict[int, float]:
    """Return when each node had its first alert of `event`, or infinity if it has reported none.

    A node of release 0.2 reports no alerts, and is included only if it picked or signed for one. Each side
    of a partition issues its own event ID, and a version with links comes after the partition.
    """
    first_times: dict[str, float] = {}
    node_times: dict[int, float] = {}
    for certificate in sorted(
        select_certificates(connection, event), key=lambda item: item.alert.issued_time
    ):
        alert = certificate.alert
        if not node_times or (alert.status == "active" and not alert.linked_event_ids):
            first_time = first_times.setdefault(alert.event_id, alert.issued_time)
            signers: tuple[Pick | Vote, ...] = (*alert.evidence, *certificate.votes)
            for signer in signers:
                node_times.setdefault(signer.node_index, first_time)
    if first_times:
        event_ids, issued_time = (event.event_id, *event.linked_event_ids), min(first_times.values())
        receipt_times = select_receipt_times(connection, event_ids, event.solution.origin_time)
        node_times |= {index: max(time, issued_time) for index, time in receipt_times.items()}
    return node_times


def compute_warnings(
    solution: Solution,
    stations: StationTable,
    warning_times: Mapping[int, float],
    areas: Sequence[Area],
    area_degrees: float,
) -> list[AreaWarning]:
    """An area has the earliest of the `warning_times` of its nodes, or else that of the nearest node."""
    node_indexes = [index for index in warning_times if index < len(stations.latitude)]
    positions = (stations.latitude[node_indexes], stations.longitude[node_indexes])
    times = np.array([warning_times[index] for index in node_indexes])
    warnings = []
    for area in areas:
        intensity, s_arrival_time = predict_shaking(solution, area.latitude, area.longitude)
        warning_s = None
        if node_indexes:
            offsets = np.maximum(abs(positions[0] - area.latitude), abs(positions[1] - area.longitude))
            is_selected = offsets <= area_degrees / 2
            if not is_selected.any():
                is_selected[compute_distance_km(area.latitude, area.longitude, *positions).argmin()] = True
            if math.isfinite(warning_time := times[is_selected].min().item()):
                warning_s = round(s_arrival_time - warning_time, 2)
        warnings.append(AreaWarning(area.latitude, area.longitude, round(intensity, 1), warning_s))
    return warnings


def _select_pick_roles(connection: sa.Connection, event: Event) -> dict[Pick, _Role]:
    query = PickQuery(
        start_time_ms=round((event.solution.origin_time + _WINDOW_START_S) * 1000),
        end_time_ms=round((event.solution.origin_time + _WINDOW_END_S) * 1000),
        limit=_PICK_COUNT_MAX,
    )
    associated_ids = set(connection.scalars(build_event_pick_query(event.event_id)))
    roles: dict[Pick, _Role] = {
        stored.pick: "associated" if stored.pick_id in associated_ids else "other"
        for stored in select_picks(connection, query)
    }
    if first_alert := find_first_alert(connection, event):
        roles.update(dict.fromkeys(first_alert.evidence, "evidence"))
    return roles
