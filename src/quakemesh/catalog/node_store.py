"""Each node's upload cursor, last contact and last health report."""

from collections.abc import Collection, Sequence, Set
from typing import NamedTuple

import msgspec
import sqlalchemy as sa
from msgspec.structs import astuple, replace

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.schema import nodes, sensing_gaps
from quakemesh.protocol.health import Health
from quakemesh.protocol.upload import HEALTH_INTERVAL_S, Cursor

_COLUMN_NAMES = ("node_index", "contact_time_ms", "health", "fault_time_ms", "upload_count", "entry_id")
_TIME_MS_MAX = 2**62
_FAULT_REPORT_DELAY_MS_MAX = 60_000
_HEALTH_DECODER = msgspec.msgpack.Decoder(Health | None)


class NodeStatus(msgspec.Struct, frozen=True):
    node_index: int
    contact_time_ms: int
    health: Health | None
    cursor: Cursor = Cursor()
    fault_time_ms: int = 0
    """Unless `is_sensing`: the last contact at which the node was still sensing."""

    @property
    def is_sensing(self) -> bool:
        return self.health is None or self.health.is_sensing


class SensingGap(NamedTuple):
    node_index: int
    start_time_ms: int
    end_time_ms: int


def apply_report(
    status: NodeStatus, health: Health | None, time_ms: int, reachable_time_ms: int
) -> tuple[NodeStatus, list[SensingGap]]:
    """Return the status after a report at `time_ms`, and the gap that this report ends, if any.

    A node does not know when it lost power, and a gap that is too long lets noise pass as a quake. So one
    begins only when a report was overdue although the catalog was reachable, as since `reachable_time_ms`.
    """
    updated = replace(status, contact_time_ms=time_ms, health=health, fault_time_ms=0)
    boot_time_ms = 0 if health is None or health.uptime_s is None else time_ms - 1000 * health.uptime_s
    due_time_ms = max(status.contact_time_ms, reachable_time_ms) + round(HEALTH_INTERVAL_S * 1000)
    if not status.is_sensing or not status.contact_time_ms:
        start_time_ms = status.fault_time_ms
    elif due_time_ms < boot_time_ms:
        start_time_ms = due_time_ms
    else:
        start_time_ms = max(status.contact_time_ms, boot_time_ms, time_ms - _FAULT_REPORT_DELAY_MS_MAX)
    if not updated.is_sensing:
        return replace(updated, fault_time_ms=start_time_ms), []
    end_time_ms = boot_time_ms if status.is_sensing else time_ms
    has_gap = start_time_ms < end_time_ms
    return updated, [SensingGap(status.node_index, start_time_ms, end_time_ms)] if has_gap else []


def insert_sensing_gaps(connection: sa.Connection, gaps: Sequence[SensingGap]) -> None:
    insert_rows(connection, sensing_gaps, SensingGap._fields, gaps)


def select_node_statuses(
    connection: sa.Connection, node_indexes: Collection[int] | None = None
) -> list[NodeStatus]:
    """Return the status of every node that has ever uploaded, or of those among `node_indexes`."""
    statement = sa.select(*nodes.c[_COLUMN_NAMES])
    if node_indexes is not None:
        statement = statement.where(nodes.c.node_index.in_(node_indexes))
    return [
        NodeStatus(node_index, time_ms, _HEALTH_DECODER.decode(health), Cursor(*cursor), fault_time_ms)
        for node_index, time_ms, health, fault_time_ms, *cursor in connection.execute(statement)
    ]


def upsert_node_statuses(connection: sa.Connection, statuses: Collection[NodeStatus]) -> None:
    rows = [
        (
            item.node_index,
            item.contact_time_ms,
            msgspec.msgpack.encode(item.health),
            item.fault_time_ms,
            *astuple(item.cursor),
        )
        for item in statuses
    ]
    insert_rows(connection, nodes, _COLUMN_NAMES, rows, replace=True)


def select_sensing_gaps(
    connection: sa.Connection, node_indexes: Set[int], start_time: float, end_time: float
) -> list[SensingGap]:
    """Return the gaps that overlap the interval. A node's silence during one of its gaps is no evidence."""
    start_time_ms, end_time_ms = round(start_time * 1000), round(end_time * 1000)
    statement = sa.select(*sensing_gaps.c[SensingGap._fields]).where(
        sensing_gaps.c.end_time_ms > start_time_ms
    )
    gaps = [
        SensingGap(*row)
        for row in connection.execute(statement.where(sensing_gaps.c.start_time_ms <= end_time_ms))
    ]
    last_times_ms = {
        item.node_index: item.contact_time_ms + round(HEALTH_INTERVAL_S * 1000)
        if item.is_sensing
        else item.fault_time_ms
        for item in select_node_statuses(connection)
    }
    gaps += [SensingGap(index, last_times_ms.get(index, 0), _TIME_MS_MAX) for index in node_indexes]
    return [gap for gap in gaps if gap.node_index in node_indexes and gap.start_time_ms <= end_time_ms]
