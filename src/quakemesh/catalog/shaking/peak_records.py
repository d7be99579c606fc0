"""Peaks with the gapless intervals that they cover. What is stored of them only grows by merging."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import Any

import msgspec
import numpy as np
import sqlalchemy as sa
from numpy.typing import NDArray

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.event_store import find_event
from quakemesh.catalog.schema import peak_reports
from quakemesh.protocol.peak_reports import (
    NODE_ROW_COUNT_MAX,
    PEAK_ROW,
    ROW_COUNT_MAX,
    PeakReport,
    PeakState,
    shows_coda,
    shows_stalled_sensor,
)
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S
from quakemesh.seismology.types import Observation

PEAK_RECORD = np.dtype(
    [("node_index", int), ("peak", float), ("start_time", float), ("end_time", float), ("state", int)]
)
PeakRecords = NDArray[Any]
"""An array of `PEAK_RECORD`."""

_ROUNDING_S = 0.1
_OFFSET_S_MAX = 1024.0

_decode_report = msgspec.msgpack.Decoder(PeakReport).decode


def unpack_records(report: PeakReport) -> PeakRecords:
    records = report.unpack_rows().astype(PEAK_RECORD)
    records["start_time"] += report.start_time
    records["end_time"] += report.start_time
    return records


def convert_updates(updates: Iterable[Observation]) -> PeakRecords:
    """Return a record for each of `updates`, which are the last ones of their picks."""
    rows = []
    for item in updates:
        has_ended = shows_coda(item) or item.duration_s >= DECAY_UPDATE_DURATIONS_S[-1]
        end_time = item.arrival_time + (0.0 if shows_stalled_sensor(item) else item.duration_s)
        state = PeakState.ENDED if has_ended else PeakState.ONGOING
        rows.append((item.node_index, item.peak_amplitude, item.arrival_time, end_time, state))
    return np.array(rows, PEAK_RECORD)


def merge_records(parts: Iterable[PeakRecords]) -> PeakRecords:
    """Join each node's overlapping records. The result is sorted by node and time, for any order of input."""
    records = np.frombuffer(b"".join(part.tobytes() for part in parts), PEAK_RECORD)
    if not len(records):
        return records
    # Complex numbers are ordered by their real part first, so the sort and the maximum go node by node.
    records = records.take(np.argsort(records["node_index"] + 1j * records["start_time"], kind="stable"))
    latest = np.maximum.accumulate(records["node_index"] + 1j * records["end_time"])[:-1]
    is_first = np.r_[
        True, latest < records["node_index"][1:] + 1j * (records["start_time"][1:] - _ROUNDING_S)
    ]
    starts = np.flatnonzero(is_first)
    merged: PeakRecords = records.take(starts)
    for name in ("peak", "end_time"):
        merged[name] = np.maximum.reduceat(records[name], starts)
    is_current = records["end_time"] > merged["end_time"][np.cumsum(is_first) - 1] - _ROUNDING_S
    merged["state"] = np.maximum.reduceat(records["state"] * is_current, starts)
    return merged


def combine_reports(reports: Sequence[PeakReport]) -> PeakReport:
    """Return what `reports` of one sender and event say together."""
    records = merge_records(map(unpack_records, reports))
    records = records.take(np.argsort(records["node_index"] - 1j * records["peak"], kind="stable"))
    ranks = np.arange(len(records)) - np.searchsorted(records["node_index"], records["node_index"])
    records = records.compress(ranks < NODE_ROW_COUNT_MAX)[:ROW_COUNT_MAX]
    for name in ("start_time", "end_time"):
        records[name] = np.clip(records[name] - reports[0].start_time, -_OFFSET_S_MAX, _OFFSET_S_MAX)
    time = max(report.time for report in reports)
    return PeakReport(reports[0].event_id, reports[0].start_time, time, records.astype(PEAK_ROW).tobytes())


def store_peak_reports(connection: sa.Connection, reports: Iterable[tuple[int, PeakReport]]) -> None:
    """`reports` are pairs of a sender's node index and its report. Their events may arrive later."""
    groups: defaultdict[tuple[str, int], list[PeakReport]] = defaultdict(list)
    for sender, report in reports:
        groups[report.event_id, sender].append(report)
    for event_id in {event_id for event_id, _ in groups}:
        senders = [sender for key, sender in groups if key == event_id]
        statement = (
            sa.select(peak_reports).filter_by(event_id=event_id).where(peak_reports.c.node_index.in_(senders))
        )
        for row in connection.execute(statement):
            groups[event_id, row.node_index].insert(0, _decode_report(row.report))
    rows = [(*key, msgspec.msgpack.encode(combine_reports(group))) for key, group in groups.items()]
    insert_rows(connection, peak_reports, peak_reports.c.keys(), rows, replace=True)


def insert_peak_reports(connection: sa.Connection, reports: Sequence[tuple[int, PeakReport]]) -> set[str]:
    """Store the reports of known events, and return the IDs of those."""
    known_ids = {key for key in {item.event_id for _, item in reports} if find_event(connection, key)}
    store_peak_reports(connection, (pair for pair in reports if pair[1].event_id in known_ids))
    return known_ids


def select_peak_reports(
    connection: sa.Connection, event_ids: Collection[str]
) -> list[tuple[int, PeakReport]]:
    rows = connection.execute(sa.select(peak_reports).where(peak_reports.c.event_id.in_(event_ids)))
    return [(row.node_index, _decode_report(row.report)) for row in rows]
