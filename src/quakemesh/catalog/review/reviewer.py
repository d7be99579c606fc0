"""Replays the picks of queued windows through the mesh's detection code, as if none had been late.

The catalog has no key and no connection to the mesh, so nothing found here can become an alert.
"""

import itertools
import logging
from collections.abc import Iterator, Sequence

import numpy as np
import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog import schema
from quakemesh.catalog.database import DATABASE_ERRORS, Database
from quakemesh.catalog.pick_store import PickQuery, StoredPick, replace_event_picks, select_picks
from quakemesh.catalog.review.association import select_p_picks
from quakemesh.catalog.review.reconciliation import reconcile_events
from quakemesh.catalog.review.windows import Window, dequeue_window, select_due_windows
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload import HEALTH_INTERVAL_S
from quakemesh.replay.engine import ReceivedPick, replay_picks
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT
from quakemesh.seismology.types import PICK_AGE_S_MAX, IndexArray, Solution, StationTable

_PASS_WINDOW_COUNT_MAX = 15
# The detector needs to see an earlier quake in order to recognize its coda.
_LEAD_S = 75.0
_TAIL_S = PICK_AGE_S_MAX + 5.0

logger = logging.getLogger(__name__)


class Reviewer:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._reviewed_windows: set[Window] = set()

    def review_due_windows(self, roster: Roster, now: float) -> int:
        """Review the newest due windows, and return their number. Repeating a review changes nothing."""
        due_windows = self._database.read(select_due_windows, now, _PASS_WINDOW_COUNT_MAX)
        # A window stays queued until it is settled. Before that, it is reviewed only when it has changed.
        windows = [item for item in due_windows if item.is_settled(now) or item not in self._reviewed_windows]
        for consecutive_windows in _split_consecutive(windows):
            try:
                self._review_windows(roster, consecutive_windows, now)
            except DATABASE_ERRORS:
                raise
            except Exception:
                # A retry would fail again, and block the review of all older windows.
                logger.exception("skipping the review of %s", consecutive_windows)
            for window in consecutive_windows:
                if window.is_settled(now):
                    self._database.write(dequeue_window, window)
        self._reviewed_windows = set(due_windows)
        return len(windows)

    def _review_windows(self, roster: Roster, windows: Sequence[Window], now: float) -> None:
        database = self._database
        start_time, end_time = windows[0].start_time - _LEAD_S, windows[-1].end_time + _TAIL_S
        picks = database.read(
            select_picks, PickQuery(0, round(start_time * 1000), round(end_time * 1000), limit=None)
        )
        node_indexes = np.setdiff1d(roster.sensor_indexes, database.read(_select_offline_nodes, start_time))
        solutions = _detect_quakes(roster.stations, node_indexes, picks)
        for window in windows:
            for event in database.write(reconcile_events, window, solutions, now):
                associated = select_p_picks(roster.stations, node_indexes, event.solution, picks)
                associated += [item for item in picks if item.pick in event.alert.evidence]
                database.write(replace_event_picks, event.event_id, {item.pick_id for item in associated})


def _split_consecutive(descending_windows: Sequence[Window]) -> Iterator[list[Window]]:
    for _, group in itertools.groupby(
        enumerate(descending_windows), lambda item: item[0] + item[1].window_index
    ):
        yield sorted(window for _, window in group)


def _select_offline_nodes(connection: sa.Connection, start_time: float) -> list[int]:
    """Return the nodes that have been offline since before `start_time`. Their silence means nothing."""
    latest_time_ms = round((start_time - HEALTH_INTERVAL_S) * 1000)
    columns = schema.nodes.c
    return list(
        connection.scalars(sa.select(columns.node_index).where(columns.contact_time_ms < latest_time_ms))
    )


def _detect_quakes(
    stations: StationTable, node_indexes: IndexArray, picks: Sequence[StoredPick]
) -> list[Solution]:
    """Return the final solution of each quake that a network of `node_indexes` would have alerted."""
    node_rows = {node_index: row for row, node_index in enumerate(node_indexes.tolist())}
    received_picks = [
        ReceivedPick(
            pick.arrival_time,
            pick.sequence,
            replace(pick.to_observation(), node_index=node_rows[pick.node_index]),
        )
        for pick in (item.pick for item in picks)
        if pick.node_index in node_rows
    ]
    if len(received_picks) < QUORUM_NODE_COUNT:
        return []
    received_picks.sort(key=lambda item: (item.received_time, item.observation.node_index))
    columns = {name: column[node_indexes] for name, column in vars(stations).items()}
    alerts = replay_picks(StationTable(**columns), received_picks)
    latest_alerts = {alert.event_id: alert for alert in alerts}
    return [alert.solution for alert in latest_alerts.values() if alert.status == "active"]
