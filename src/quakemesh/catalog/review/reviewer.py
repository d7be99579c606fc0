"""Replays the picks of queued windows through the mesh's detection code, as if none had been late.

The catalog has no key and no connection to the mesh, so nothing found here can become an alert.
"""

import contextlib
import logging
import math
import time
from collections.abc import Callable, Sequence

import sqlalchemy as sa

from quakemesh.catalog.database import DATABASE_ERRORS, ArgumentsT, Database, ResultT
from quakemesh.catalog.decision_store import insert_event_roster
from quakemesh.catalog.node_store import are_reports_awaited
from quakemesh.catalog.pick_blocks import estimate_pick_count
from quakemesh.catalog.pick_store import replace_event_picks
from quakemesh.catalog.review.association import select_p_picks
from quakemesh.catalog.review.coincidence import SIGNIFICANCE_MIN, measure_significance
from quakemesh.catalog.review.detector_input import iterate_detector_input
from quakemesh.catalog.review.overdue_reports import end_first_wait, is_first_wait_over, mark_overdue_nodes
from quakemesh.catalog.review.reconciliation import explains_solution, reconcile_events
from quakemesh.catalog.review.rejected_clusters import replace_rejected_clusters
from quakemesh.catalog.review.replay_input import ReplayInput, select_replay_input
from quakemesh.catalog.review.station_findings import StationReview
from quakemesh.catalog.review.windows import (
    DEBOUNCE_S,
    REPLAY_PICK_COUNT_MAX,
    WINDOW_S,
    Window,
    claim_window,
    dequeue_window,
    select_due_windows,
)
from quakemesh.catalog.roster_archive import select_roster_version
from quakemesh.protocol.roster import Roster
from quakemesh.replay.engine import Replay
from quakemesh.seismology.detector import Rejection
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT
from quakemesh.seismology.tracking.events import is_same_quake
from quakemesh.seismology.types import Solution, StationTable

_PASS_WINDOW_COUNT_MAX = 15
# Windows that are not settled are reviewed again and again for the console, within this share of a core.
_PREVIEW_CPU_SHARE_MAX = 0.1
_RETRY_DELAY_S = 600.0
# The review uses no alarm area, whose search would otherwise take two thirds of its time in a large quake.
_SHAKING_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


class _StaleReviewError(Exception):
    """Another process has reviewed the window since its picks were read."""


class Reviewer:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._station_review = StationReview(database)
        self._preview_time = self._overdue_check_time = -math.inf
        self._preview_interval_s = 0.0
        self._failure_times: dict[int, float] = {}

    def review_due_windows(self, roster: Roster, now: float) -> int:
        """Review the newest due windows, and return how many were settled. A repetition changes nothing."""
        self._failure_times = {
            index: failure_time
            for index, failure_time in self._failure_times.items()
            if abs(now - failure_time) < _RETRY_DELAY_S
        }
        # No backlog is changing the windows that these queue, so they are due at once.
        if self._database.read(is_first_wait_over, roster, now):
            self._database.write(end_first_wait, now - 2 * DEBOUNCE_S)
        if abs(now - self._overdue_check_time) >= WINDOW_S:
            self._overdue_check_time = now
            self._database.write(mark_overdue_nodes, now - 2 * DEBOUNCE_S)
        windows = self._database.read(
            select_due_windows, now, _PASS_WINDOW_COUNT_MAX, list(self._failure_times)
        )
        if abs(now - self._preview_time) > self._preview_interval_s:
            start_cpu_time = time.thread_time()
            self._review_groups(roster, [window for window in windows if not window.is_settled(now)], now)
            self._preview_time = now
            self._preview_interval_s = (time.thread_time() - start_cpu_time) / _PREVIEW_CPU_SHARE_MAX
        settled_windows = [window for window in windows if window.is_settled(now)]
        if self._database.read(are_reports_awaited, now):
            return 0
        self._review_groups(roster, settled_windows, now)
        self._station_review.refresh_findings(roster, settled_windows)
        return len(settled_windows)

    def _review_groups(self, roster: Roster, descending_windows: Sequence[Window], now: float) -> None:
        for windows in self._database.read(_group_windows, descending_windows):
            self._try_review(roster, windows, now)

    def _try_review(self, roster: Roster, windows: Sequence[Window], now: float) -> None:
        """A window whose review fails stays queued, but neither blocks nor affects any other."""
        try:
            self._review_windows(roster, windows, now)
        except DATABASE_ERRORS:
            raise
        except Exception:
            logger.exception("the review of %s failed and will be retried", windows)
            for window in windows:
                if len(windows) > 1:
                    self._try_review(roster, [window], now)
                else:
                    self._failure_times[window.window_index] = now

    def _review_windows(self, roster: Roster, windows: Sequence[Window], now: float) -> None:
        replay_input = self._database.read(select_replay_input, roster, windows)
        solutions, rejections = _replay_picks(replay_input)
        is_settled = any(window.is_settled(now) for window in windows)
        provisional_solutions = _select_provisional_solutions(replay_input, solutions) if is_settled else []
        for window in windows:
            with contextlib.suppress(_StaleReviewError):
                self._store_results(replay_input, window, solutions, provisional_solutions, rejections, now)

    def _store_results(
        self,
        replay_input: ReplayInput,
        window: Window,
        solutions: Sequence[Solution],
        provisional_solutions: Sequence[Solution],
        rejections: Sequence[Rejection],
        now: float,
    ) -> None:
        """The transactions are separate, so that this process never computes while it holds the lock."""

        def write_if_current(
            function: Callable[[sa.Connection, *ArgumentsT], ResultT], *arguments: *ArgumentsT
        ) -> ResultT:
            def run_function(connection: sa.Connection) -> ResultT:
                if not claim_window(connection, window, replay_input.last_pick_id):
                    raise _StaleReviewError
                return function(connection, *arguments)

            return self._database.write(run_function)

        picks = replay_input.picks
        for event in write_if_current(reconcile_events, window, solutions, now, provisional_solutions):
            associated = select_p_picks(
                replay_input.stations, replay_input.node_indexes, event.solution, picks
            )
            associated += [
                item for item in picks + replay_input.untrusted_picks if item.pick in event.alert.evidence
            ]
            write_if_current(insert_event_roster, event.event_id, replay_input.roster)
            write_if_current(replace_event_picks, event.event_id, {item.pick_id for item in associated})
        write_if_current(replace_rejected_clusters, window, rejections, now)
        if window.is_settled(now):
            self._database.write(dequeue_window, window)


def _group_windows(connection: sa.Connection, descending_windows: Sequence[Window]) -> list[list[Window]]:
    """Return groups of consecutive windows that can share one replay, each in ascending order."""
    groups: list[list[Window]] = []
    for window in descending_windows:
        if (
            groups
            and groups[-1][0].start_time == window.end_time
            and select_roster_version(connection, window.start_time)
            == select_roster_version(connection, groups[-1][-1].end_time)
            and estimate_pick_count(connection, window.start_time, groups[-1][-1].end_time)
            <= REPLAY_PICK_COUNT_MAX
        ):
            groups[-1].insert(0, window)
        else:
            groups.append([window])
    return groups


def _select_provisional_solutions(replay_input: ReplayInput, solutions: Sequence[Solution]) -> list[Solution]:
    """Return the uncertified `solutions` that the silence of nodes in an unknown state would refute."""
    candidates = [
        solution
        for solution in solutions
        if not any(explains_solution(event, solution) for event in replay_input.certified_events)
    ]
    if not (candidates and replay_input.has_unknown_nodes):
        return []
    confirmed_solutions, _ = _replay_picks(replay_input.include_unknown_nodes())
    return [
        item for item in candidates if not any(is_same_quake(item, other) for other in confirmed_solutions)
    ]


def _replay_picks(replay_input: ReplayInput) -> tuple[list[Solution], list[Rejection]]:
    """Return the final solution of each quake that `node_indexes` would have alerted, and the rejections."""
    node_indexes, picks = replay_input.node_indexes, replay_input.picks
    node_rows = {node_index: row for row, node_index in enumerate(node_indexes.tolist())}
    if sum(item.pick.node_index in node_rows for item in picks) < QUORUM_NODE_COUNT:
        return [], []
    received_picks = iterate_detector_input(picks, node_rows, replay_input.p_pick_ids)
    columns = {name: column[node_indexes] for name, column in vars(replay_input.stations).items()}
    replay = Replay(StationTable(**columns), replay_input.roster.detector_settings, _SHAKING_INTERVAL_S)
    liveness = [item._replace(node_index=node_rows[item.node_index]) for item in replay_input.liveness]
    latest_alerts = {alert.event_id: alert for alert in replay.process_picks(received_picks, liveness)}
    solutions = [alert.solution for alert in latest_alerts.values() if alert.status == "active"]
    significant_solutions = [
        solution
        for solution in solutions
        if any(explains_solution(event, solution) for event in replay_input.certified_events)
        or measure_significance(replay_input.stations, node_indexes, solution, solutions, picks)
        >= SIGNIFICANCE_MIN
    ]
    return significant_solutions, replay.list_rejections()
