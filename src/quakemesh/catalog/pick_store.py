"""Stores each pick exactly once, and queries picks."""

import hashlib
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import sqlalchemy as sa

from quakemesh.catalog import schema
from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.pick_blocks import index_picks, select_id_ranges
from quakemesh.catalog.review.windows import NOISE_HISTORY_S, REPLAY_TAIL_S, build_queued_condition
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload_measurements import ROW_BYTES, ROW_COUNT_MAX, Measurements, unpack_rows
from quakemesh.seismology.types import Observation

PICK_PAGE_SIZE_MAX = 10_000

_TIME_MS_MAX = 2**62
_FINGERPRINT_BYTES = 8
_DELETE_ARCHIVED = sa.text("""
    DELETE FROM picks WHERE pick_id > :after AND EXISTS (
        SELECT 1 FROM archived_picks WHERE node_index = picks.node_index AND sequence = picks.sequence
    )
""")
_SELECT_SIGNATURES = sa.text("SELECT signature FROM picks WHERE pick_id > :after")
# The signatures of equal picks differ if the node has changed its index.
_SELECT_DUPLICATE = sa.text("""
    SELECT 1 FROM picks
    WHERE node_index = :node_index AND sequence = :sequence AND arrival_time_ms = :arrival_time_ms
        AND peak_amplitude_um_s2 = :peak_amplitude_um_s2 AND quality_percent = :quality_percent
    UNION ALL
    SELECT 1 FROM archived_picks
    WHERE node_index = :node_index AND sequence = :sequence
        AND fingerprint IN (:fingerprint, :signature_prefix)
""")
_UPDATE_MEASUREMENTS = """
    UPDATE picks SET measurements = ?
    WHERE node_index = ? AND sequence = ? AND arrival_time_ms = ? AND coalesce(length(measurements), 0) < ?
"""


class StoredPick(msgspec.Struct, frozen=True):
    pick_id: int
    pick: Pick
    received_time_ms: int
    measurements: bytes | None = None

    def get_onset(self) -> Observation:
        """Return the pick as it was emitted, with its phase hint if that is stored."""
        return self.list_observations(row_count_max=1)[0][1]

    def list_observations(self, row_count_max: int = ROW_COUNT_MAX) -> list[tuple[float, Observation]]:
        """Return the pick and its amplitude updates, each with the time at which its node measured it."""
        if self.measurements is None:
            return [(self.pick.arrival_time, self.pick.to_observation())]
        return unpack_rows(self.pick, self.measurements[: row_count_max * ROW_BYTES])


@dataclass(frozen=True)
class PickQuery:
    """Picks with `pick_id` above `after` and an arrival time from `start_time_ms` to before `end_time_ms`."""

    after: int = 0
    start_time_ms: int | None = None
    end_time_ms: int | None = None
    node_index: int | None = None
    event_id: str | None = None
    """Any ID of the event with which the picks are associated."""
    limit: int | None = PICK_PAGE_SIZE_MAX
    conflicting: bool = False
    """Select from the picks that reused a sequence number."""
    after_revocation: bool | None = None
    """Select only, or leave out, the picks that a node uploaded when its key was already revoked."""
    unassociated: bool = False
    """Select only picks that belong to no event or its export, and wait for no review."""


@dataclass(frozen=True)
class InsertCounts:
    stored: int = 0
    duplicate: int = 0
    conflicting: int = 0


def insert_picks(connection: sa.Connection, picks: Sequence[Pick], received_time_ms: int) -> InsertCounts:
    """Insert verified `picks`. One whose key belongs to a different pick goes to `conflicting_picks`."""
    if not picks:
        return InsertCounts()
    last_pick_id = select_last_pick_id(connection)
    _insert_new_picks(connection, schema.picks, picks, received_time_ms)
    connection.execute(_DELETE_ARCHIVED, {"after": last_pick_id})
    index_picks(connection, last_pick_id)
    new_signatures = set(connection.scalars(_SELECT_SIGNATURES, {"after": last_pick_id}).all())
    conflicts = [
        pick for pick in picks if pick.signature not in new_signatures and not _is_duplicate(connection, pick)
    ]
    conflict_count = _insert_new_picks(connection, schema.conflicting_picks, conflicts, received_time_ms)
    stored_count = len(new_signatures)
    return InsertCounts(stored_count, len(picks) - stored_count - conflict_count, conflict_count)


def insert_measurements(connection: sa.Connection, items: Sequence[tuple[int, Measurements]]) -> None:
    """Add `items`, given with their senders' node indexes, to the stored picks that have fewer rows."""
    if rows := [
        (item.rows, node_index, item.sequence, item.arrival_time_ms, len(item.rows))
        for node_index, item in items
    ]:
        placeholder = "?" if connection.dialect.name == "sqlite" else "%s"
        connection.exec_driver_sql(_UPDATE_MEASUREMENTS.replace("?", placeholder), rows)


def get_fingerprint(pick: Pick) -> bytes:
    """Hash the measurements. The signature would differ after a change of the node's index."""
    content = f"{pick.arrival_time_ms},{pick.peak_amplitude_um_s2},{pick.quality_percent}"
    return hashlib.blake2b(content.encode(), digest_size=_FINGERPRINT_BYTES).digest()


def _is_duplicate(connection: sa.Connection, pick: Pick) -> bool:
    parameters = msgspec.structs.asdict(pick) | {"fingerprint": get_fingerprint(pick)}
    parameters["signature_prefix"] = pick.signature[:_FINGERPRINT_BYTES]  # The fingerprint until release 0.2.
    return bool(connection.scalars(_SELECT_DUPLICATE, parameters).all())


def _insert_new_picks(
    connection: sa.Connection, table: sa.Table, picks: Sequence[Pick], received_time_ms: int
) -> int:
    """Insert the picks whose key is not in `table`, and return their number."""
    rows = [(*msgspec.structs.astuple(pick), received_time_ms) for pick in picks]
    return insert_rows(connection, table, (*Pick.__struct_fields__, "received_time_ms"), rows)


def select_picks(connection: sa.Connection, query: PickQuery) -> list[StoredPick]:
    """Return the matching picks in commit order."""
    table = schema.conflicting_picks if query.conflicting else schema.picks
    statement = sa.select(*table.c[("pick_id", "received_time_ms", "measurements", *Pick.__struct_fields__)])
    id_ranges = [range(2**62)]
    if query.start_time_ms is not None or query.end_time_ms is not None:
        start_time_ms = query.start_time_ms or 0
        end_time_ms = _TIME_MS_MAX if query.end_time_ms is None else query.end_time_ms
        statement = statement.where(table.c.arrival_time_ms.between(start_time_ms, end_time_ms - 1))
        if query.node_index is None and query.event_id is None and not query.conflicting:
            id_ranges = select_id_ranges(connection, start_time_ms, end_time_ms)
    if query.node_index is not None:
        statement = statement.where(table.c.node_index == query.node_index)
    if query.event_id is not None:
        statement = statement.where(table.c.pick_id.in_(build_event_pick_query(query.event_id)))
    if query.after_revocation is not None:
        revocations = schema.revocations.c
        is_late = sa.exists().where(
            revocations.node_index == table.c.node_index, revocations.time_ms <= table.c.received_time_ms
        )
        statement = statement.where(is_late if query.after_revocation else ~is_late)
    if query.unassociated:
        statement = statement.where(build_unassociated_condition())
    picks: list[StoredPick] = []
    for id_range in id_ranges:
        if id_range[-1] > query.after and len(picks) != query.limit:
            is_in_range = table.c.pick_id.between(max(id_range.start, query.after + 1), id_range[-1])
            limit = query.limit and query.limit - len(picks)
            rows = connection.execute(statement.where(is_in_range).order_by(table.c.pick_id).limit(limit))
            picks += [StoredPick(row[0], Pick(*row[3:]), row[1], row[2]) for row in rows.all()]
    return picks


def select_last_updates(
    connection: sa.Connection, start_time: float, end_time: float, node_indexes: Sequence[int]
) -> list[Observation]:
    """Return the last stored measurement of each pick of `node_indexes` between the two times."""
    columns, interval_ms = schema.picks.c, (round(1000 * start_time), round(1000 * end_time))
    # Bound parameters could exceed the database's limit. The sum keeps the planner off the nodes' index.
    is_listed = (columns.node_index + 0).in_(sa.bindparam("indexes", node_indexes, literal_execute=True))
    statement = sa.select(columns.measurements, *columns[Pick.__struct_fields__]).where(
        columns.arrival_time_ms.between(*interval_ms), columns.measurements.is_not(None), is_listed
    )
    if not (id_ranges := select_id_ranges(connection, *interval_ms)):
        return []
    is_in_range = sa.or_(*(columns.pick_id.between(item.start, item[-1]) for item in id_ranges))
    rows = connection.execute(statement.where(is_in_range))
    return [unpack_rows(Pick(*row[1:]), row[0][-ROW_BYTES:])[0][1] for row in rows]


def build_unassociated_condition() -> sa.ColumnElement[bool]:
    columns = schema.picks.c
    is_associated = sa.exists().where(schema.event_picks.c.pick_id == columns.pick_id)
    # An export ends `REPLAY_TAIL_S` after the onset, which can follow the origin by a P wave's travel time.
    arrival_time, events = columns.arrival_time_ms / 1000.0, schema.events.c
    is_exported = sa.exists().where(
        events.origin_time.between(arrival_time - 2 * REPLAY_TAIL_S, arrival_time + NOISE_HISTORY_S),
        ~events.drill,
    )
    return ~is_associated & ~is_exported & ~build_queued_condition(columns.arrival_time_ms)


def build_event_pick_query(event_id: str) -> sa.Select[int]:
    """Return a query for the `pick_id` of each pick associated with `event_id` or an ID linked to it."""
    requested, linked = schema.event_ids.alias(), schema.event_ids.alias()
    return (
        sa.select(schema.event_picks.c.pick_id)
        .join(linked, linked.c.event_id == schema.event_picks.c.event_id)
        .join(requested, requested.c.surviving_id == linked.c.surviving_id)
        .where(requested.c.event_id == event_id)
    )


def replace_event_picks(connection: sa.Connection, event_id: str, pick_ids: set[int]) -> None:
    """Associate `pick_ids`, and no others, with `event_id`. A pick of another quake stays with that one."""
    table, query = schema.event_picks, build_event_pick_query(event_id)
    current_ids = set(connection.scalars(query))
    if removed := [{"id": pick_id} for pick_id in current_ids - pick_ids]:
        connection.execute(table.delete().where(table.c.pick_id == sa.bindparam("id")), removed)
    added_rows = [(pick_id, event_id) for pick_id in pick_ids - current_ids]
    insert_rows(connection, table, ("pick_id", "event_id"), added_rows)
    is_archived = ~sa.exists().where(schema.picks.c.pick_id == table.c.pick_id)
    connection.execute(table.delete().where(table.c.event_id == event_id, is_archived))


def count_event_picks(connection: sa.Connection, event_id: str) -> int:
    statement = sa.select(sa.func.count()).select_from(build_event_pick_query(event_id).subquery())
    return connection.execute(statement).scalar_one()


def count_picks_by_node(connection: sa.Connection, start_time_ms: int) -> dict[int, int]:
    """Return each node's number of picks with an arrival time from `start_time_ms` on."""
    columns = schema.picks.c
    statement = sa.select(columns.node_index, sa.func.count()).where(columns.arrival_time_ms >= start_time_ms)
    counts: Counter[int] = Counter()
    for id_range in select_id_ranges(connection, start_time_ms, _TIME_MS_MAX):
        is_in_range = columns.pick_id.between(id_range.start, id_range[-1])
        counts.update(
            dict(connection.execute(statement.where(is_in_range).group_by(columns.node_index)).all())
        )
    return counts


def select_last_pick_id(connection: sa.Connection) -> int:
    return connection.scalar(sa.select(sa.func.max(schema.picks.c.pick_id))) or 0
