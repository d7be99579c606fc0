"""What the catalog knows about the network: its working nodes, their noise, and its events."""

import functools
import itertools
import math
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog.archive import select_archived_period
from quakemesh.catalog.console.node_health import HealthSurvey
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.catalog.events import Event
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.catalog.roster_archive import apply_unseen_moves, select_roster_version, select_stored_roster
from quakemesh.errors import InputError
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.picking.rearm import NOISE_FLOOR_M_S2
from quakemesh.seismology.types import FloatArray, Observation, Station
from quakemesh.simulation.pick_generator.cases import EVENT_TIME

TRIAL_DURATION_S = 15.0
"""A quake is missed if it has no alert this long after its first P arrival."""

_UNREPORTED_NOISE_M_S2 = 0.003
_NOISE_SEGMENT_S = EVENT_TIME + 2 * TRIAL_DURATION_S
_NOISE_SEGMENT_COUNT = 200
_NOISE_AGE_S_MAX = 7 * 86_400
_EVENT_DURATION_S = 180.0


@dataclass(frozen=True)
class NetworkRecord:
    """`stations` are the nodes that can contribute to a quorum, and `sensor_noise` their RMS in m/s²."""

    survey: HealthSurvey
    stations: list[Station]
    sensor_noise: FloatArray
    noise_segments: list[list[Observation]]
    """Real picks from times without an event. Each segment starts at time 0, and indexes `stations`."""
    events: list[Event]
    start_time: float
    end_time: float
    past_positions: dict[float, FloatArray]
    """By quake time, the latitudes and longitudes of the nodes that were members then."""


def select_network_record(
    connection: sa.Connection,
    survey: HealthSurvey,
    now: float,
    rng: np.random.Generator,
    quake_times: Iterable[float],
) -> NetworkRecord:
    node_indexes: list[int] = np.setdiff1d(survey.sensing_indexes, survey.problems["position"]).tolist()
    if not node_indexes:
        raise InputError("no node is working: start the catalog and the nodes, and check the console")
    reports = [survey.statuses[index].health for index in node_indexes]
    sensor_noise = [(health and health.noise_m_s2) or _UNREPORTED_NOISE_M_S2 for health in reports]
    events = select_events(connection, EventQuery(include_drills=False, descending=False))
    first_times = [item.received_time_ms / 1000 for item in select_picks(connection, PickQuery(limit=1))]
    archive_start_time, archive_end_time = select_archived_period(connection) or (now, 0.0)
    start_time = min(
        [now, archive_start_time, *first_times, *(event.solution.origin_time for event in events)]
    )
    return NetworkRecord(
        survey,
        [survey.roster.get_member(index).station for index in node_indexes],
        np.maximum(sensor_noise, NOISE_FLOOR_M_S2),
        [
            _select_segment(connection, node_indexes, time)
            for time in _draw_quiet_times(
                rng, events, max(start_time, archive_end_time, now - _NOISE_AGE_S_MAX), now
            )
        ],
        events,
        start_time,
        now,
        _select_past_positions(connection, survey, quake_times),
    )


def _select_past_positions(
    connection: sa.Connection, survey: HealthSurvey, times: Iterable[float]
) -> dict[float, FloatArray]:
    @functools.lru_cache(maxsize=1)
    def get_positions(roster: Roster) -> FloatArray:
        node_indexes = np.setdiff1d(roster.sensor_indexes, survey.problems["position"])
        return np.stack([roster.stations.latitude, roster.stations.longitude])[:, node_indexes]

    past_positions: dict[float, FloatArray] = {}
    for version, group in itertools.groupby(
        sorted(times), lambda time: select_roster_version(connection, time)
    ):
        roster = select_stored_roster(connection, version, survey.roster)
        past_positions |= {
            time: get_positions(apply_unseen_moves(connection, roster, time)) for time in group
        }
    return past_positions


def _draw_quiet_times(
    rng: np.random.Generator, events: list[Event], start_time: float, end_time: float
) -> list[float]:
    times = np.arange(start_time, end_time - _NOISE_SEGMENT_S, _NOISE_SEGMENT_S)
    for event in events:
        delays_s = times - event.solution.origin_time
        times = times[(delays_s < -_NOISE_SEGMENT_S) | (delays_s > _EVENT_DURATION_S)]
    return list(map(float, rng.permutation(times)[:_NOISE_SEGMENT_COUNT]))


def _select_segment(
    connection: sa.Connection, node_indexes: list[int], start_time: float
) -> list[Observation]:
    rows = {node_index: row for row, node_index in enumerate(node_indexes)}
    query = PickQuery(
        0, math.ceil(start_time * 1000), round((start_time + _NOISE_SEGMENT_S) * 1000), limit=None
    )
    return [
        replace(
            pick.to_observation(),
            node_index=rows[pick.node_index],
            arrival_time=pick.arrival_time - start_time,
        )
        for pick in (item.pick for item in select_picks(connection, query))
        if pick.node_index in rows
    ]
