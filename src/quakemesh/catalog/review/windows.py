"""The durable queue of arrival time windows that need a review."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import sqlalchemy as sa

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.schema import review_windows, reviewed_windows
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.seismology.types import PICK_AGE_S_MAX, Solution

WINDOW_S = 120
"""Stored window indexes depend on this value, so changing it needs a migration."""

REPLAY_LEAD_S = 75.0
"""The detector needs to see an earlier quake in order to recognize its coda."""
REPLAY_TAIL_S = PICK_AGE_S_MAX + 5.0
NOISE_HISTORY_S = 600.0
"""An event's export starts this early, because the detector learns each site's false-trigger rate."""
REPLAY_PICK_COUNT_MAX = 300_000
"""Above this, a replay takes the shortest possible interval. It holds about 0.7 kB per pick."""

_SETTLING_S = PICK_AGE_S_MAX + 15.0
DEBOUNCE_S = 2.0


class Window(NamedTuple):
    """A window owns the quakes whose onset is from `start_time` to before `end_time`."""

    window_index: int
    changed_time: float

    @property
    def start_time(self) -> float:
        return self.window_index * WINDOW_S

    @property
    def end_time(self) -> float:
        return self.start_time + WINDOW_S

    def contains_onset(self, solution: Solution) -> bool:
        return self.start_time <= get_onset(solution).time < self.end_time

    def is_settled(self, now: float) -> bool:
        """Return whether any live alert for this window has had time to reach the catalog."""
        return self.end_time + _SETTLING_S <= now


def queue_windows(connection: sa.Connection, arrival_times: Iterable[float], now: float) -> None:
    """Queue every window whose replay includes one of `arrival_times`."""
    offsets_s = (-REPLAY_TAIL_S, 0, REPLAY_LEAD_S)
    indexes = {int((time + offset_s) // WINDOW_S) for time in arrival_times for offset_s in offsets_s}
    rows = [(index, now) for index in indexes]
    insert_rows(connection, review_windows, Window._fields, rows, replace=True)


def requeue_all_windows(connection: sa.Connection, now: float) -> None:
    """Also queued ones are marked as changed, since another process may be reviewing them."""
    statement = sa.union(*(sa.select(table.c.window_index) for table in (review_windows, reviewed_windows)))
    rows = [(index, now) for index in connection.scalars(statement)]
    insert_rows(connection, review_windows, Window._fields, rows, replace=True)


def build_queued_condition(arrival_time_ms: sa.ColumnElement[int]) -> sa.ColumnElement[bool]:
    """Return the condition that the replay of a queued window includes `arrival_time_ms`."""
    first_index, last_index = (
        (arrival_time_ms + round(offset_s * 1000)) // (WINDOW_S * 1000)
        for offset_s in (-REPLAY_TAIL_S, REPLAY_LEAD_S)
    )
    return sa.exists().where(review_windows.c.window_index.between(first_index, last_index))


def select_due_windows(
    connection: sa.Connection, now: float, limit: int, skipped_indexes: Collection[int] = ()
) -> list[Window]:
    """Return, newest first, the windows that have begun, except settled ones that backlog is changing."""
    start_time = review_windows.c.window_index * WINDOW_S
    is_recent = start_time + WINDOW_S > int(now - _SETTLING_S)
    is_quiet = sa.func.abs(review_windows.c.changed_time - now) >= DEBOUNCE_S
    statement = sa.select(review_windows).where(start_time <= int(now), is_recent | is_quiet)
    statement = statement.where(review_windows.c.window_index.not_in(skipped_indexes))
    rows = connection.execute(statement.order_by(review_windows.c.window_index.desc()).limit(limit))
    return [Window(row.window_index, row.changed_time) for row in rows]


def claim_window(connection: sa.Connection, window: Window, last_pick_id: int) -> bool:
    """Let a review of the picks up to `last_pick_id` write its results, unless a newer one has done so.

    Later picks alone are no obstacle: they can arrive more often than a large review completes.
    """
    key = {"window_index": window.window_index}
    changed_time = connection.scalar(sa.select(review_windows.c.changed_time).filter_by(**key))
    reviewed_pick_id = connection.scalar(sa.select(reviewed_windows.c.last_pick_id).filter_by(**key)) or 0
    if changed_time is None or (changed_time != window.changed_time and last_pick_id < reviewed_pick_id):
        return False
    row = (window.window_index, last_pick_id)
    insert_rows(connection, reviewed_windows, reviewed_windows.c.keys(), [row], replace=True)
    return True


def dequeue_window(connection: sa.Connection, window: Window) -> None:
    """Remove `window`, unless it has changed since it was selected."""
    connection.execute(review_windows.delete().filter_by(**window._asdict()))
