"""The data behind an event's page: the picks around its origin time."""

import math
from typing import Literal

import msgspec
import sqlalchemy as sa

from quakemesh.catalog.event_store import select_certificates
from quakemesh.catalog.events import Event
from quakemesh.catalog.pick_store import PickQuery, build_event_pick_query, select_picks
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import S_VELOCITY_KM_S
from quakemesh.seismology.types import StationTable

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
