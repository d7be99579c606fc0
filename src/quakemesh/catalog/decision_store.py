"""What a replay of an event needs besides the picks: its roster and the associators' liveness snapshots."""

from collections.abc import Sequence

import msgspec
import sqlalchemy as sa

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.events import Event
from quakemesh.catalog.roster_archive import apply_unseen_moves, select_past_roster
from quakemesh.catalog.schema import event_rosters, liveness_snapshots, rosters
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload import LivenessSnapshot

_SELECTED_SNAPSHOT_COUNT_MAX = 256


def insert_snapshots(
    connection: sa.Connection, node_index: int, snapshots: Sequence[LivenessSnapshot]
) -> int:
    """Return the number of `snapshots` that were new."""
    rows = [(item.time_ms, node_index, msgspec.msgpack.encode(item)) for item in snapshots]
    return insert_rows(connection, liveness_snapshots, ("time_ms", "node_index", "snapshot"), rows)


def select_snapshots(
    connection: sa.Connection, start_time: float, end_time: float
) -> list[tuple[int, LivenessSnapshot]]:
    """Return the snapshots between the two times, earliest first, each with its associator's node index."""
    table = liveness_snapshots
    statement = (
        sa.select(table.c.node_index, table.c.snapshot)
        .where(table.c.time_ms.between(round(start_time * 1000), round(end_time * 1000)))
        .order_by(*table.primary_key)
        .limit(_SELECTED_SNAPSHOT_COUNT_MAX)
    )
    return [
        (node_index, msgspec.msgpack.decode(data, type=LivenessSnapshot))
        for node_index, data in connection.execute(statement)
    ]


def insert_event_roster(connection: sa.Connection, event_id: str, roster: Roster) -> None:
    """Keep `roster` as that of `event_id`, unless it has one. Later versions must not alter its replay."""
    if insert_rows(connection, event_rosters, ("event_id", "version"), [(event_id, roster.version)]):
        is_stored = connection.scalar(sa.select(sa.exists().where(rosters.c.version == roster.version)))
        if not is_stored:
            connection.execute(rosters.insert().values(version=roster.version, data=bytes(roster.data)))


def has_event_roster(connection: sa.Connection, event_id: str) -> bool:
    return bool(connection.scalar(sa.select(sa.exists().where(event_rosters.c.event_id == event_id))))


def select_event_roster(connection: sa.Connection, event: Event, current_roster: Roster) -> Roster:
    """Return the earliest roster that is kept for any ID of `event`, or else that of its origin time."""
    event_ids = (event.event_id, *event.linked_event_ids)
    version = connection.scalar(
        sa.select(sa.func.min(event_rosters.c.version)).where(event_rosters.c.event_id.in_(event_ids))
    )
    if version is None:
        return select_past_roster(connection, event.solution.origin_time, current_roster)
    roster = current_roster
    if version != current_roster.version:
        data = connection.execute(sa.select(rosters.c.data).filter_by(version=version)).scalar_one()
        roster = Roster(data, current_roster.network_key)
    return apply_unseen_moves(connection, roster, event.solution.origin_time)
