"""The nodes' recordings of quakes, and their peak accelerations."""

from collections.abc import Sequence
from itertools import accumulate

import msgspec
import sqlalchemy as sa

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.event_store import find_event
from quakemesh.catalog.events import Event
from quakemesh.catalog.schema import recordings
from quakemesh.protocol.peak_reports import PeakState
from quakemesh.protocol.waveforms import Recording, Segment

_BYTE_COUNT = sa.func.length(recordings.c.segments).label("byte_count")
_HAS_MEMBER = recordings.c.node_index >= 0  # See `former_members.py`.


def insert_recording(
    connection: sa.Connection, node_index: int, recording: Recording, node_bytes_max: int
) -> bool:
    """Return False if the event is unknown.

    Above `node_bytes_max`, the node's weakest recordings keep only their peak.
    """
    if find_event(connection, recording.event_id) is None:
        return False
    segments = recording.segments
    interval = (min(item.start_time for item in segments), max(item.end_time for item in segments))
    row = (
        node_index,
        recording.event_id,
        *interval,
        recording.peak_acceleration,
        msgspec.msgpack.encode(segments),
        *(msgspec.structs.astuple(recording.interval_peak) if recording.interval_peak else (None,) * 3),
    )
    insert_rows(connection, recordings, recordings.c.keys(), [row])
    statement = sa.select(recordings.c.event_id, recordings.c.peak_acceleration, _BYTE_COUNT).where(
        recordings.c.node_index == node_index, _BYTE_COUNT > 0
    )
    rows = list(connection.execute(statement))
    if sum(row.byte_count for row in rows) <= node_bytes_max:
        return True

    def measure_strength(event_id: str) -> float:
        return Recording(
            event_id, None, tuple(select_segments(connection, node_index, event_id))
        ).measure_strength()

    rows.sort(key=lambda row: row.peak_acceleration or measure_strength(row.event_id), reverse=True)
    for (event_id, *_), total in zip(rows, accumulate(row.byte_count for row in rows), strict=True):
        if total > node_bytes_max:
            connection.execute(
                recordings.update().filter_by(node_index=node_index, event_id=event_id).values(segments=None)
            )
    return True


def select_peaks(connection: sa.Connection, event: Event) -> dict[int, float]:
    """Return the peak acceleration by node index."""
    statement = sa.select(recordings.c.node_index, recordings.c.peak_acceleration).where(
        recordings.c.event_id.in_((event.event_id, *event.linked_event_ids)),
        recordings.c.peak_acceleration > 0,
        _HAS_MEMBER,
    )
    return dict(connection.execute(statement).all())


def select_interval_peaks(
    connection: sa.Connection, event: Event
) -> list[tuple[int, float, float, float, int]]:
    """Return each recording's node index, peak and interval, and `ENDED` if it is complete."""
    columns = recordings.c
    statement = sa.select(
        columns.node_index,
        peak := sa.func.coalesce(columns.peak_acceleration, columns.interval_peak),
        sa.func.coalesce(columns.interval_start_time, columns.start_time),
        sa.func.coalesce(columns.interval_end_time, columns.end_time),
        sa.case((columns.peak_acceleration > 0, PeakState.ENDED.value), else_=PeakState.ONGOING.value),
    ).where(columns.event_id.in_((event.event_id, *event.linked_event_ids)), peak > 0, _HAS_MEMBER)
    return list(map(tuple, connection.execute(statement)))


def select_byte_counts(
    connection: sa.Connection, start_time: float, end_time: float, node_indexes: Sequence[int] | None = None
) -> dict[tuple[int, str], int]:
    """Return the size of each recording that overlaps the interval, by node index and event ID."""
    columns = recordings.c
    statement = sa.select(*recordings.primary_key, _BYTE_COUNT).where(
        columns.end_time > start_time, columns.start_time < end_time, _BYTE_COUNT > 0
    )
    is_listed = columns.node_index.in_(sa.bindparam("indexes", node_indexes, literal_execute=True))
    statement = statement.where(_HAS_MEMBER if node_indexes is None else is_listed)
    return {(row.node_index, row.event_id): row.byte_count for row in connection.execute(statement)}


def select_segments(connection: sa.Connection, node_index: int, event_id: str) -> list[Segment]:
    statement = sa.select(recordings.c.segments).filter_by(node_index=node_index, event_id=event_id)
    return msgspec.msgpack.decode(connection.execute(statement).scalar_one(), type=list[Segment])
