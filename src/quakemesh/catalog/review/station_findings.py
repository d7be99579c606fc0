"""Keeps what the latest quakes say about each station's position, clock and gain."""

import math
import time
from collections.abc import Sequence

import numpy as np
import sqlalchemy as sa

from quakemesh.catalog.database import Database
from quakemesh.catalog.decision_store import select_event_roster
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.catalog.events import Event
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.catalog.recording_store import select_peaks
from quakemesh.catalog.review.windows import REPLAY_TAIL_S, Window
from quakemesh.catalog.schema import recordings, station_findings
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.residuals.amplitudes import (
    find_wrong_gains,
    measure_log_ratios,
)
from quakemesh.seismology.residuals.arrivals import (
    RESIDUAL_S_MAX,
    QuakeResiduals,
    find_misplaced_stations,
    measure_residuals,
)
from quakemesh.seismology.residuals.comparison import StationFinding
from quakemesh.seismology.tracking.solutions import get_onset

_CPU_SHARE_MAX = 0.05
_LATEST_QUAKES = EventQuery(
    include_cancelled=False, include_drills=False, predicate=lambda event: event.source != "backlog", limit=20
)


class StationReview:
    """Judges the stations again when the latest quakes have gained picks or peaks."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._has_new_picks = False
        self._recording_count: int | None = None
        self._due_time = -math.inf

    def refresh_findings(self, roster: Roster, reviewed_windows: Sequence[Window]) -> None:
        database, start_cpu_time = self._database, time.thread_time()
        events = database.read(select_events, _LATEST_QUAKES)
        self._has_new_picks |= any(
            window.contains_onset(event.solution) for window in reviewed_windows for event in events
        )
        if time.monotonic() < self._due_time:
            return
        recording_count = database.read(_count_recordings)
        if self._has_new_picks or recording_count != self._recording_count:
            quakes = [database.read(_select_residuals, roster, event) for event in events]
            findings = [
                *find_misplaced_stations([residuals for residuals, _ in quakes]),
                *find_wrong_gains([log_ratios for _, log_ratios in quakes]),
            ]
            database.write(_replace_findings, roster, findings)
            self._has_new_picks, self._recording_count = False, recording_count
        self._due_time = time.monotonic() + (time.thread_time() - start_cpu_time) / _CPU_SHARE_MAX


def select_station_findings(connection: sa.Connection, roster: Roster) -> list[StationFinding]:
    """A finding ends when its node is moved."""
    return [
        StationFinding(row.node_index, row.check, row.description)
        for row in connection.execute(sa.select(station_findings).order_by(station_findings.c.node_index))
        if row.node_index < len(roster)
        and not roster.is_revoked(row.node_index)
        and (row.latitude, row.longitude) == _get_position(roster, row.node_index)
    ]


def _count_recordings(connection: sa.Connection) -> int:
    return connection.execute(sa.select(sa.func.count()).select_from(recordings)).scalar_one()


def _select_residuals(
    connection: sa.Connection, roster: Roster, event: Event
) -> tuple[QuakeResiduals, dict[int, float]]:
    """Return those of the arrival times and of the peaks, without nodes that have moved since `event`."""
    event_roster = select_event_roster(connection, event, roster)
    count, earlier, current = min(len(roster), len(event_roster)), event_roster.stations, roster.stations
    is_unmoved = (earlier.latitude[:count] == current.latitude[:count]) & (
        earlier.longitude[:count] == current.longitude[:count]
    )
    node_indexes, onset_time = set(np.flatnonzero(is_unmoved).tolist()), get_onset(event.solution).time
    start_time, end_time = onset_time - 2 * RESIDUAL_S_MAX, onset_time + REPLAY_TAIL_S
    stored_picks = select_picks(
        connection,
        PickQuery(0, round(start_time * 1000), round(end_time * 1000), limit=None, after_revocation=False),
    )
    picks = [item.get_onset() for item in stored_picks if item.pick.node_index in node_indexes]
    peaks = {index: peak for index, peak in select_peaks(connection, event).items() if index in node_indexes}
    return measure_residuals(current, event.solution, picks), measure_log_ratios(
        current, event.solution, peaks
    )


def _replace_findings(connection: sa.Connection, roster: Roster, findings: Sequence[StationFinding]) -> None:
    connection.execute(station_findings.delete())
    for index, check, description in findings:
        connection.execute(
            station_findings.insert().values((index, check, *_get_position(roster, index), description))
        )


def _get_position(roster: Roster, node_index: int) -> tuple[float, float]:
    return roster.stations.latitude.item(node_index), roster.stations.longitude.item(node_index)
