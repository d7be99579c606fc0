"""Reads the picks of a review, and the network as it was when they were made."""

import dataclasses
import statistics
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import groupby

import numpy as np
import sqlalchemy as sa

from quakemesh.catalog.decision_store import select_event_roster
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.catalog.events import Event
from quakemesh.catalog.node_store import SensingGap, select_sensing_gaps
from quakemesh.catalog.pick_store import (
    PickQuery,
    StoredPick,
    build_event_pick_query,
    select_last_pick_id,
    select_picks,
)
from quakemesh.catalog.review.association import select_p_picks
from quakemesh.catalog.review.overdue_reports import select_awaited_nodes
from quakemesh.catalog.review.windows import REPLAY_LEAD_S, REPLAY_TAIL_S, Window
from quakemesh.catalog.roster_archive import (
    list_later_nodes,
    merge_stations,
    select_newest_roster,
    select_past_roster,
    select_quarantined_nodes,
    select_roster_version,
)
from quakemesh.protocol.roster import Roster
from quakemesh.replay.engine import LivenessChange
from quakemesh.seismology.types import IndexArray, StationTable

_PICKER_WARM_UP_S = 3.0


@dataclasses.dataclass(frozen=True)
class ReplayInput:
    last_pick_id: int
    roster: Roster
    stations: StationTable
    node_indexes: IndexArray
    """The nodes whose picks and silence are evidence."""
    liveness: list[LivenessChange]
    picks: list[StoredPick]
    untrusted_picks: list[StoredPick]
    """Uploaded with a key that was already revoked. Only a certificate can associate one with an event."""
    p_pick_ids: set[int]
    """The picks on the P wave of a certified event. One without measurements has no phase hint."""
    certified_events: list[Event]
    gaps: list[SensingGap]
    member_indexes: set[int]
    """The nodes that are evidence unless they have a gap."""
    interval: tuple[float, float]

    @property
    def has_unknown_nodes(self) -> bool:
        return not all(gap.is_certain for gap in self.gaps)

    def include_unknown_nodes(self) -> "ReplayInput":
        """Return the input in which every node is an observer unless it is known not to have been sensing."""
        gaps = [gap for gap in self.gaps if gap.is_certain]
        node_indexes, liveness = _select_observers(self.member_indexes, gaps, self.picks, *self.interval)
        return dataclasses.replace(self, node_indexes=node_indexes, liveness=liveness)


def select_replay_input(
    connection: sa.Connection, current_roster: Roster, windows: Sequence[Window]
) -> ReplayInput:
    current_roster = select_newest_roster(connection, current_roster)
    start_time, end_time = windows[0].start_time - REPLAY_LEAD_S, windows[-1].end_time + REPLAY_TAIL_S
    query = PickQuery(0, round(start_time * 1000), round(end_time * 1000), limit=None, after_revocation=False)
    picks = select_picks(connection, query)
    events = select_events(
        connection,
        EventQuery({"origin_time": (start_time, end_time)}, include_drills=False, include_provisional=True),
    )
    if own_events := [
        item for item in events if any(window.contains_onset(item.solution) for window in windows)
    ]:
        roster = select_event_roster(connection, own_events[-1], current_roster)
    else:
        ignored_ids = _select_quarantined_pick_ids(connection, None, current_roster, picks)
        quake_time = _estimate_quake_time(
            windows, [item for item in picks if item.pick_id not in ignored_ids]
        )
        roster = select_past_roster(connection, quake_time, current_roster)
    stations = merge_stations(roster, current_roster)

    # A node with a trusted pick was a member then, even if no stored roster is old enough to show that.
    picking_nodes = {item.pick.node_index for item in picks if item.pick.node_index < len(stations.latitude)}
    nodes = {index for index in picking_nodes if index < len(roster)}
    nodes.update(roster.sensor_indexes.tolist(), list_later_nodes(roster, current_roster, picking_nodes))
    nodes -= {*roster.gateway_indexes, *current_roster.gateway_indexes, *roster.quarantined_indexes.tolist()}
    # A later quarantine keeps a site's backlog from making events, but takes no pick from a known one.
    associated_ids = {
        pick_id for event in events for pick_id in connection.scalars(build_event_pick_query(event.event_id))
    }
    associated_nodes = {item.pick.node_index for item in picks if item.pick_id in associated_ids}
    nodes -= select_quarantined_nodes(roster, current_roster, nodes - associated_nodes)
    quarantined_ids = (
        _select_quarantined_pick_ids(connection, roster.version, current_roster, picks) - associated_ids
    )
    picks = [item for item in picks if item.pick_id not in quarantined_ids]
    nodes -= picking_nodes - {item.pick.node_index for item in picks}
    gaps = select_sensing_gaps(
        connection, nodes - select_awaited_nodes(connection, roster), start_time, end_time
    )
    node_indexes, liveness = _select_observers(nodes, gaps, picks, start_time, end_time)
    untrusted_picks = select_picks(connection, dataclasses.replace(query, after_revocation=True))
    certified_events = [event for event in events if event.source != "backlog"]
    p_pick_ids = {
        item.pick_id
        for event in certified_events
        if event.alert.status == "active"
        for item in select_p_picks(stations, node_indexes, event.alert.solution, picks)
    }
    return ReplayInput(
        select_last_pick_id(connection),
        roster,
        stations,
        node_indexes,
        liveness,
        picks,
        untrusted_picks,
        p_pick_ids,
        certified_events,
        gaps,
        nodes,
        (start_time, end_time),
    )


def _select_observers(
    nodes: set[int],
    gaps: Sequence[SensingGap],
    picks: Sequence[StoredPick],
    start_time: float,
    end_time: float,
) -> tuple[IndexArray, list[LivenessChange]]:
    """Return those of `nodes` that were live at any time of the interval, and their changes of liveness."""
    absent_nodes = {
        gap.node_index
        for gap in gaps
        if gap.start_time_ms <= start_time * 1000 and gap.end_time_ms >= end_time * 1000
    } - {item.pick.node_index for item in picks}
    gaps = [gap for gap in gaps if gap.node_index not in absent_nodes]
    liveness = list(_list_liveness_changes(gaps, picks, start_time, end_time))
    return np.array(sorted(nodes - absent_nodes), np.int64), liveness


def _select_quarantined_pick_ids(
    connection: sa.Connection,
    skipped_version: int | None,
    current_roster: Roster,
    picks: Sequence[StoredPick],
) -> set[int]:
    """Return those of `picks` that were made in a quarantine, except under `skipped_version`.

    With None, the result is empty if one version applies to all `picks`.
    """
    picks_by_second: defaultdict[int, list[StoredPick]] = defaultdict(list)
    for item in picks:
        picks_by_second[item.pick.arrival_time_ms // 1000].append(item)
    seconds, pick_ids = sorted(picks_by_second), set[int]()
    select_version = partial(select_roster_version, connection)
    if len({skipped_version, *map(select_version, (*seconds[:1], *seconds[-1:]))} - {None}) <= 1:
        return pick_ids
    for version, group in groupby(seconds, select_version):
        if version != skipped_version:
            version_seconds = list(group)
            past_roster = select_past_roster(connection, version_seconds[-1], current_roster)
            quarantined_nodes = set(past_roster.quarantined_indexes.tolist())
            pick_ids.update(
                item.pick_id
                for second in version_seconds
                for item in picks_by_second[second]
                if item.pick.node_index in quarantined_nodes
            )
    return pick_ids


def _list_liveness_changes(
    gaps: Sequence[SensingGap], picks: Sequence[StoredPick], start_time: float, end_time: float
) -> Iterator[LivenessChange]:
    """A node is live outside its gaps, and also around each of its picks."""
    bounds: defaultdict[int, list[tuple[float, int, int]]] = defaultdict(list)
    for gap in gaps:
        bounds[gap.node_index] += [(gap.start_time_ms / 1000, 1, 0), (gap.end_time_ms / 1000, -1, 0)]
    for pick in (item.pick for item in picks if item.pick.node_index in bounds):
        bounds[pick.node_index] += [
            (pick.arrival_time - _PICKER_WARM_UP_S, 0, 1),
            (pick.arrival_time + REPLAY_TAIL_S, 0, -1),
        ]
    for node_index, node_bounds in bounds.items():
        gap_count, pick_count, states = 0, 0, {}
        for bound_time, gap_change, pick_change in sorted(node_bounds):
            gap_count, pick_count = gap_count + gap_change, pick_count + pick_change
            states[max(bound_time, start_time)] = gap_count == 0 or pick_count > 0
        yield from (
            LivenessChange(time, node_index, is_live) for time, is_live in states.items() if time < end_time
        )


def _estimate_quake_time(windows: Sequence[Window], picks: Sequence[StoredPick]) -> float:
    """If `windows` hold a quake, most of their picks are near it."""
    start_time, end_time = windows[0].start_time, windows[-1].end_time
    times = [item.pick.arrival_time for item in picks if start_time <= item.pick.arrival_time < end_time]
    return statistics.median(times or [start_time])
