"""Writes the files with which `quakemesh replay` repeats the decision behind an event.

The associators' snapshots give the detector's own input around the decision: what arrived when, with
amplitude updates, and who was offline. Stored picks and their measurements supply the time before and after.
"""

import json
import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog.decision_store import select_event_roster, select_snapshots
from quakemesh.catalog.event_store import EventQuery, find_event, select_certificates, select_events
from quakemesh.catalog.events import Event, build_version_record
from quakemesh.catalog.node_store import select_sensing_gaps
from quakemesh.catalog.pick_blocks import estimate_pick_count
from quakemesh.catalog.pick_store import PickQuery, StoredPick, select_picks
from quakemesh.catalog.review.windows import (
    NOISE_HISTORY_S,
    REPLAY_LEAD_S,
    REPLAY_PICK_COUNT_MAX,
    REPLAY_TAIL_S,
)
from quakemesh.catalog.roster_archive import list_later_nodes
from quakemesh.errors import InputError
from quakemesh.formats.evaluations_csv import write_evaluation_times
from quakemesh.formats.liveness_csv import LivenessRow, write_liveness
from quakemesh.formats.picks_csv import PickRow, build_pick_row, write_picks_with_updates
from quakemesh.formats.stations_csv import write_stations
from quakemesh.formats.timestamps import format_time
from quakemesh.formats.toml_file import write_toml
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload import LivenessSnapshot
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.seismology.types import PICK_AGE_S_MAX, Observation, Station

REPLAY_COMMAND = (
    "quakemesh replay --stations stations.csv --picks picks.csv --liveness liveness.csv"
    " --settings settings.toml --evaluations evaluations.csv --output replayed.jsonl"
)

_SNAPSHOT_MARGIN_S = 2.0
# A pick from this interval before the decision that no snapshot holds was lost or cut off in the mesh.
_DECISION_INTERVAL_S = 5.0
_LOST_PICK_DELAY_S = 1.0
_MISSED_INPUT_DELAY_S = 0.001


@dataclass(frozen=True)
class EventRecords:
    roster: Roster
    start_time: float
    versions: list[dict[str, Any]]
    picks: list[StoredPick]
    snapshots: list[LivenessSnapshot]
    """The first is that of the associator whose proposal became the first alert, or else the earliest."""
    offline_nodes: set[int]
    other_events: list[Event]
    """The events whose picks are among `picks`, and which the replay therefore repeats too."""
    later_stations: dict[int, Station]
    """The nodes of `picks` that `roster` lacks, by node index."""
    deciding_nodes: set[int]
    """The nodes whose input the first snapshot covers."""


def select_event_records(connection: sa.Connection, current_roster: Roster, event_id: str) -> EventRecords:
    """Raise InputError if `event_id` is unknown or a drill."""
    event = find_event(connection, event_id)
    if event is None or event.alert.drill:
        cause = "is not in the catalog" if event is None else "is a drill, which has no picks"
        raise InputError(f"event_id {event_id!r} {cause}")
    roster = select_event_roster(connection, event, current_roster)
    certificates = sorted(select_certificates(connection, event), key=lambda item: item.alert.issued_time_ms)
    onset_time = get_onset(certificates[0].alert.solution if certificates else event.solution).time
    start_time, end_time = onset_time - NOISE_HISTORY_S, onset_time + REPLAY_TAIL_S
    if estimate_pick_count(connection, start_time, end_time) > REPLAY_PICK_COUNT_MAX:
        start_time = onset_time - REPLAY_LEAD_S
    query = PickQuery(0, round(start_time * 1000), round(end_time * 1000), limit=None)
    picks = select_picks(connection, query)
    snapshots = []
    if certificates:
        picks = [*(StoredPick(0, pick, 0) for pick in certificates[0].alert.evidence), *picks]
        issued_time = certificates[0].alert.issued_time
        snapshots = select_snapshots(
            connection, onset_time - _SNAPSHOT_MARGIN_S, issued_time + _SNAPSHOT_MARGIN_S
        )
        snapshots.sort(key=lambda item: item[1].origin_time != certificates[0].alert.solution.origin_time)
    gaps = select_sensing_gaps(connection, set(roster.sensor_indexes.tolist()), onset_time, onset_time)
    picking_nodes = {item.pick.node_index for item in picks if item.pick.arrival_time >= onset_time}
    offline_nodes = _merge_liveness(roster, snapshots, {gap.node_index for gap in gaps} - picking_nodes)
    versions = [build_version_record(item, current_roster) for item in certificates]
    other_events = _select_other_events(connection, event, start_time, end_time)
    later_indexes = list_later_nodes(roster, current_roster, (item.pick.node_index for item in picks))
    later_stations = {index: current_roster.get_member(index).station for index in later_indexes}
    return EventRecords(
        roster,
        start_time,
        versions,
        picks,
        [item for _, item in snapshots],
        offline_nodes,
        other_events,
        later_stations,
        _get_covered_nodes(roster, snapshots[0][0]) if snapshots else set(),
    )


def write_event_files(records: EventRecords, output_directory: Path) -> str:
    """Return the text of README.txt, which says how complete the export is and how to replay it."""
    roster = records.roster
    node_indexes = np.setdiff1d(roster.sensor_indexes, roster.quarantined_indexes).tolist()
    stations = {node_index: roster.get_member(node_index).station for node_index in node_indexes}
    stations |= records.later_stations
    node_ids = {node_index: station.node_id for node_index, station in stations.items()}
    pick_rows = _build_pick_rows(records, node_ids)
    offline_ids = [node_id for node_index, node_id in node_ids.items() if node_index in records.offline_nodes]
    # A member that was recovered after a restore has two indexes.
    first_indexes = {node_id: index for index, node_id in reversed(node_ids.items())}
    write_stations(
        output_directory / "stations.csv", [stations[index] for index in sorted(first_indexes.values())]
    )
    write_picks_with_updates(output_directory / "picks.csv", pick_rows)
    write_liveness(output_directory / "liveness.csv", _build_liveness_rows(records, node_ids))
    times = [
        time_us / 1e6
        for item in records.snapshots[:1]
        for time_us in item.evaluation_times_us
        if _precedes_decision(item, time_us // 1000)
    ]
    write_evaluation_times(output_directory / "evaluations.csv", times)
    write_toml(output_directory / "settings.toml", roster.detector_settings)
    (output_directory / "issued.jsonl").write_text(
        "".join(f"{json.dumps(item)}\n" for item in records.versions)
    )
    summary = (
        f"Nodes: {len(stations)}, of which offline: {len(offline_ids)}. Picks and amplitude updates: "
        f"{len(pick_rows)}. Associator snapshots: {len(records.snapshots)}.\n"
    )
    if not records.snapshots:
        summary += "Without a snapshot, liveness is estimated and the replay may decide differently.\n"
    for event in records.other_events:
        summary += (
            f"The replay can also alert for event {event.event_id}, M{event.solution.magnitude:.1f} at "
            f"{format_time(event.solution.origin_time)}, whose picks are included.\n"
        )
    summary += (
        "These files hold the members' positions: do not publish them.\n"
        f"To repeat the decision, run in their directory:\n\n  {REPLAY_COMMAND}\n\n"
        "Compare replayed.jsonl with issued.jsonl. Edit settings.toml to try other settings.\n"
    )
    (output_directory / "README.txt").write_text(summary)
    return summary


def _select_other_events(
    connection: sa.Connection, event: Event, start_time: float, end_time: float
) -> list[Event]:
    query = EventQuery(
        {"origin_time": (start_time - PICK_AGE_S_MAX, end_time)},
        include_drills=False,
        include_provisional=True,
        predicate=lambda other: other.surviving_id != event.surviving_id,
        descending=False,
    )
    return select_events(connection, query)


def _merge_liveness(
    roster: Roster, snapshots: Sequence[tuple[int, LivenessSnapshot]], absent_nodes: set[int]
) -> set[int]:
    """Return the offline nodes, each according to the first snapshot that covers it, if any does."""
    offline_nodes = absent_nodes
    for associator_index, snapshot in reversed(snapshots):
        covered_nodes = _get_covered_nodes(roster, associator_index)
        offline_nodes = offline_nodes - covered_nodes | covered_nodes.intersection(snapshot.offline_nodes)
    return offline_nodes


def _get_covered_nodes(roster: Roster, associator_index: int) -> set[int]:
    district = roster.topology.get_district(associator_index) if associator_index < len(roster) else None
    return set() if district is None else set(roster.topology.get_covered_nodes(district).tolist())


def _precedes_decision(snapshot: LivenessSnapshot, time_ms: int) -> bool:
    return 0 <= snapshot.time_ms - time_ms < 1000 * PICK_AGE_S_MAX


def _build_liveness_rows(records: EventRecords, node_ids: dict[int, str]) -> list[LivenessRow]:
    """Go back from the decision, and undo each change to find the state at the start."""
    offline_nodes, changes = set(records.offline_nodes), []
    for snapshot in records.snapshots[:1]:
        for time_ms, node_index in reversed(snapshot.liveness_changes):
            if _precedes_decision(snapshot, time_ms):
                changes.append((node_index, time_ms / 1000, node_index not in offline_nodes))
                offline_nodes ^= {node_index}
    changes = [(node_index, records.start_time, False) for node_index in sorted(offline_nodes)] + changes[
        ::-1
    ]
    return [
        LivenessRow(node_ids[index], time, is_live) for index, time, is_live in changes if index in node_ids
    ]


def _get_progress(observation: Observation) -> tuple[float, float]:
    """A later update of the same pick has a greater result."""
    return observation.duration_s, observation.level


def _build_pick_rows(records: EventRecords, node_ids: dict[int, str]) -> list[PickRow]:
    picks = {(item.pick.node_index, item.pick.arrival_time): item for item in records.picks}
    received_times: dict[Observation, float] = {}
    decision_time = records.snapshots[0].time_ms / 1000 if records.snapshots else math.inf
    for snapshot in records.snapshots:
        for received_time, item in snapshot.unpack_inputs():
            is_missed = snapshot is not records.snapshots[0] and item.node_index in records.deciding_nodes
            if is_missed and 0 <= decision_time - received_time < _DECISION_INTERVAL_S:
                received_time = decision_time + _MISSED_INPUT_DELAY_S
            if abs(received_time - snapshot.time_ms / 1000) < REPLAY_TAIL_S:
                received_times.setdefault(item, received_time)
    recorded_progress = {
        (item.node_index, item.arrival_time): _get_progress(item)
        for item in sorted(received_times, key=_get_progress)
    }
    delays_s = [time - item.arrival_time for item, time in received_times.items() if not item.duration_s]
    delay_s = statistics.median(delays_s or [0.0])
    for key in sorted(picks):
        for measured_time, item in picks[key].list_observations():
            if key not in recorded_progress or _get_progress(item) > recorded_progress[key]:
                received_time = measured_time + delay_s
                if 0 <= decision_time - received_time < _DECISION_INTERVAL_S:
                    received_time = decision_time + _LOST_PICK_DELAY_S
                received_times.setdefault(item, received_time)
    rows = []
    for item, received_time in received_times.items():
        if item.node_index in node_ids:
            # A snapshot has no sequence numbers, so a pick that is not uploaded yet is named by its time.
            stored = picks.get((item.node_index, item.arrival_time))
            sequence = round(item.arrival_time * 1000) if stored is None else stored.pick.sequence
            rows.append(build_pick_row(node_ids[item.node_index], sequence, received_time, item))
    # The sort is stable, so the inputs of one millisecond keep the order of their snapshot.
    rows.sort(key=lambda row: row.received_time)
    return [replace(row, input_index=index) for index, row in enumerate(rows)]
