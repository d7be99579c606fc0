"""Each node's upload cursor, last contact and last health report."""

import math
from collections.abc import Collection, Sequence, Set
from typing import NamedTuple

import msgspec
import sqlalchemy as sa
from msgspec.structs import astuple, replace

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.schema import (
    catalog_outage,
    events,
    nodes,
    received_warnings,
    sensing_gaps,
    sensor_faults,
)
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.health import (
    ACTIVITY_ENTRY_COUNT_MAX,
    ACTIVITY_INTERVAL_S,
    FALSIFYING_FAULTS,
    Activity,
    Health,
)
from quakemesh.protocol.upload import HEALTH_INTERVAL_S, Cursor

_COLUMN_NAMES = (
    "node_index",
    "contact_time_ms",
    "health",
    "fault_time_ms",
    "warnings_start_time_ms",
    "first_boot_time_ms",
    "upload_count",
    "entry_id",
)
_TIME_MS_MAX = 2**62
_FAULT_REPORT_DELAY_MS_MAX = 60_000
_HEALTH_DECODER = msgspec.msgpack.Decoder(Health | None)


class NodeStatus(msgspec.Struct, frozen=True):
    node_index: int
    contact_time_ms: int
    health: Health | None
    cursor: Cursor = Cursor()
    fault_time_ms: int = 0
    """The last contact at which the node was sensing, if it is faulty or its reports have stopped."""
    warnings_start_time_ms: int | None = None
    """The node has reported every warning that it received from then until `contact_time_ms`."""
    first_boot_time_ms: int | None = None
    """The start of the first process that has reported its activity."""

    @property
    def activity(self) -> Activity | None:
        return None if self.health is None else self.health.activity

    @property
    def siren_receipts(self) -> tuple[SirenReceipt, ...]:
        return () if self.health is None else self.health.siren_receipts

    @property
    def is_sensing(self) -> bool:
        return self.health is None or self.health.is_sensing

    @property
    def has_false_peaks(self) -> bool:
        return self.health is not None and not FALSIFYING_FAULTS.isdisjoint(self.health.sensor_faults)

    @property
    def due_time(self) -> float:
        """When the next report is due, in Unix seconds."""
        return self.contact_time_ms / 1000 + HEALTH_INTERVAL_S

    @property
    def sensing_end_time_ms(self) -> int:
        """The node's silence is no evidence after this time, unless a later report shows otherwise."""
        return (
            round(self.due_time * 1000) if self.is_sensing and not self.fault_time_ms else self.fault_time_ms
        )


class SensingGap(NamedTuple):
    node_index: int
    start_time_ms: int
    end_time_ms: int
    is_certain: bool = True
    """False if only the lack of a report or a record suggests the gap. The node may have been sensing."""


class ReceivedWarning(NamedTuple):
    node_index: int
    event_id: str
    time_ms: int


def apply_report(
    status: NodeStatus, health: Health | None, time_ms: int, reachable_time_ms: int
) -> tuple[NodeStatus, list[SensingGap]]:
    """Return the status after a report at `time_ms`, and the gaps that this report ends."""
    updated = replace(status, contact_time_ms=time_ms, health=health, fault_time_ms=0)
    boot_time_ms = (
        0 if health is None or health.uptime_s is None else max(0, time_ms - 1000 * health.uptime_s)
    )
    updated = replace(updated, warnings_start_time_ms=_find_warnings_start(status, updated, boot_time_ms))
    if updated.first_boot_time_ms is None:
        updated = replace(updated, first_boot_time_ms=updated.activity and boot_time_ms)
    outages = []
    if not status.is_sensing:
        start_time_ms = status.fault_time_ms
    elif outages := _list_outages(status, updated.activity or Activity(), boot_time_ms, reachable_time_ms):
        start_time_ms = boot_time_ms
    elif not (status.contact_time_ms or updated.is_sensing):
        start_time_ms = 0
    else:
        start_time_ms = max(status.contact_time_ms, boot_time_ms, time_ms - _FAULT_REPORT_DELAY_MS_MAX)
    if not updated.is_sensing:
        return replace(updated, fault_time_ms=start_time_ms), outages
    end_time_ms = boot_time_ms if status.is_sensing else time_ms
    has_gap = start_time_ms < end_time_ms
    return updated, [SensingGap(status.node_index, start_time_ms, end_time_ms)] if has_gap else outages


def _list_outages(
    status: NodeStatus, activity: Activity, boot_time_ms: int, reachable_time_ms: int
) -> list[SensingGap]:
    """Return the intervals between the last contact and `boot_time_ms` in which the node was not running.

    Only a gap after a recorded run is certain. If `activity` lacks the run of the last contact, that run
    lasts until a report was overdue although the catalog was reachable, as since `reachable_time_ms`.
    """
    time_ms, interval_ms = status.contact_time_ms, round(ACTIVITY_INTERVAL_S * 1000)
    runs = sorted(activity.earlier_runs)
    if time_ms and not any(start - interval_ms <= time_ms <= end + 2 * interval_ms for start, end in runs):
        time_ms = max(time_ms, reachable_time_ms) + round(HEALTH_INTERVAL_S * 1000)
    outages, is_certain = [], False
    for start_time_ms, end_time_ms in (*runs, (boot_time_ms, boot_time_ms)):
        if time_ms < (start_time_ms := min(start_time_ms, boot_time_ms)):
            outages.append(SensingGap(status.node_index, time_ms, start_time_ms, is_certain))
        is_certain |= time_ms <= end_time_ms + 2 * interval_ms
        # A run ends at any time in the interval after its last record.
        time_ms = max(time_ms, start_time_ms, end_time_ms + interval_ms // 2)
    return outages


def _find_warnings_start(status: NodeStatus, updated: NodeStatus, boot_time_ms: int) -> int | None:
    if updated.activity is None:
        return None
    if len(warnings := list_new_warnings(status, updated)) == ACTIVITY_ENTRY_COUNT_MAX:
        return warnings[0].time_ms  # The node may have dropped earlier ones.
    return boot_time_ms if status.warnings_start_time_ms is None else status.warnings_start_time_ms


def list_new_warnings(status: NodeStatus, updated: NodeStatus) -> list[ReceivedWarning]:
    previous, current = ((item.activity or Activity()).warnings for item in (status, updated))
    return [ReceivedWarning(status.node_index, *item) for item in current if item not in previous]


def list_revised_times(status: NodeStatus, gaps: Sequence[SensingGap]) -> list[int]:
    """Return Unix times, a minute apart, for the parts of `gaps` in which `status` counted as sensing."""
    due_time = round(status.due_time)
    return [
        time
        for gap in (gaps if status.is_sensing and status.contact_time_ms else ())
        for time in range(gap.start_time_ms // 1000, min(gap.end_time_ms // 1000 + 1, due_time - 1), 60)
    ]


def record_outage_end(connection: sa.Connection, time_ms: int) -> None:
    """An outage that follows another within one report interval extends it.

    Its start is 0 while a catalog that has started empty awaits the first reports.
    """
    previous = connection.execute(sa.select(catalog_outage)).first()
    if time_ms > (previous.end_time_ms if previous else 0):
        is_extension = previous is not None and (
            time_ms - previous.end_time_ms < 1000 * HEALTH_INTERVAL_S or not previous.start_time_ms
        )
        column = catalog_outage.c.start_time_ms if is_extension else nodes.c.contact_time_ms
        start_time_ms = connection.scalar(sa.select(sa.func.max(column))) or 0
        connection.execute(catalog_outage.delete())
        connection.execute(catalog_outage.insert().values((time_ms, start_time_ms)))


def are_reports_awaited(connection: sa.Connection, now: float) -> bool:
    """Return whether a node that was online before the catalog's outage seems off only because of it."""
    outage, interval_ms = (
        connection.execute(sa.select(catalog_outage)).first(),
        round(HEALTH_INTERVAL_S * 1000),
    )
    if outage is None or abs(now * 1000 - outage.end_time_ms) > interval_ms:
        return False
    is_awaited = nodes.c.contact_time_ms.between(
        outage.start_time_ms - interval_ms, round(now * 1000) - interval_ms
    )
    return bool(connection.scalar(sa.select(sa.exists().where(is_awaited))))


def select_sensing_times(
    connection: sa.Connection, statuses: Collection[NodeStatus], gaps: Sequence[SensingGap], now: float
) -> list[float]:
    """Return the origin times of the backlog events at which a node of `statuses` has ceased to be unknown.

    `statuses` are from before the reports at `now`, which have shown only `gaps`.
    """
    due_times = {item.node_index: item.sensing_end_time_ms / 1000 for item in statuses if item.is_sensing}
    if (start_time := min(due_times.values(), default=now)) >= now:
        return []
    statement = sa.select(events.c.origin_time).where(
        events.c.origin_time > start_time,
        events.c.event_id.startswith("backlog"),
        events.c.status == "active",
    )
    return [
        time
        for time in connection.scalars(statement)
        if {index for index, due_time in due_times.items() if due_time < time}
        - {
            gap.node_index
            for gap in gaps
            if not gap.is_certain and gap.start_time_ms <= 1000 * time < gap.end_time_ms
        }
    ]


def insert_received_warnings(connection: sa.Connection, warnings: Sequence[ReceivedWarning]) -> None:
    insert_rows(connection, received_warnings, ReceivedWarning._fields, warnings)


def select_receipts(
    connection: sa.Connection, event_ids: Collection[str], origin_time: float
) -> dict[int, tuple[float, str]]:
    """Return when each member first received one of `event_ids`, and which.

    The time is infinity if the member would report that, but has not.
    """
    is_reporting = nodes.c.warnings_start_time_ms <= round(origin_time * 1000)
    reporting = connection.scalars(sa.select(nodes.c.node_index).where(is_reporting))
    columns = received_warnings.c
    statement = sa.select(columns.node_index, columns.time_ms, columns.event_id).order_by(
        columns.time_ms.desc()
    )
    rows = connection.execute(statement.where(columns.event_id.in_(event_ids)))
    receipts = {node_index: (time_ms / 1000, event_id) for node_index, time_ms, event_id in rows}
    return dict.fromkeys(reporting, (math.inf, "")) | receipts


def insert_sensing_gaps(connection: sa.Connection, gaps: Sequence[SensingGap]) -> None:
    insert_rows(connection, sensing_gaps, SensingGap._fields, gaps)


def record_sensor_faults(
    connection: sa.Connection, changes: Collection[tuple[NodeStatus, NodeStatus]]
) -> None:
    """`changes` are pairs of a node's status before and after a report."""
    statuses = {new.node_index: new for old, new in changes if old.has_false_peaks or new.has_false_peaks}
    if not statuses:
        return
    columns, rows = sensor_faults.c, []
    statement = sa.select(columns.node_index, columns.start_time_ms).filter_by(end_time_ms=_TIME_MS_MAX)
    start_times_ms = dict(connection.execute(statement.where(columns.node_index.in_(statuses))).all())
    for index, status in statuses.items():
        if index in start_times_ms and not status.has_false_peaks:
            rows.append((index, start_times_ms[index], status.contact_time_ms))
        elif index not in start_times_ms and status.has_false_peaks and (health := status.health):
            age_s = health.uptime_s if health.fault_age_s is None else health.fault_age_s
            rows.append(
                (index, 0 if age_s is None else max(0, status.contact_time_ms - 1000 * age_s), _TIME_MS_MAX)
            )
    insert_rows(connection, sensor_faults, columns.keys(), rows, replace=True)


def select_faulty_nodes(connection: sa.Connection, time: float) -> list[int]:
    """Return the indexes of the nodes whose sensors had a wrong scale, time or noise at `time`."""
    columns, time_ms = sensor_faults.c, round(1000 * time)
    statement = sa.select(columns.node_index).where(
        columns.start_time_ms <= time_ms, columns.end_time_ms > time_ms
    )
    return list(connection.scalars(statement))


def select_online_contacts(connection: sa.Connection, time: float) -> dict[int, int]:
    """Return the last contact, in ms, of each node that was not yet overdue at `time`.

    During an outage of the catalog, or after its backup, no node becomes overdue.
    """
    time_ms, interval_ms = round(1000 * time), round(1000 * HEALTH_INTERVAL_S)
    outage = connection.execute(sa.select(catalog_outage)).first()
    if outage is not None and time_ms < outage.end_time_ms + interval_ms:
        time_ms = min(time_ms, outage.start_time_ms)
    statement = sa.select(nodes.c.node_index, nodes.c.contact_time_ms)
    statement = statement.where(nodes.c.contact_time_ms > max(0, time_ms - interval_ms))
    with connection.execute(statement) as result:
        return dict(result.cursor.fetchall())  # SQLAlchemy's rows would take four times as long.


def select_node_statuses(
    connection: sa.Connection,
    node_indexes: Collection[int] | None = None,
    condition: sa.ColumnElement[bool] | None = None,
) -> list[NodeStatus]:
    """Return the status of every node that has ever uploaded, or of those among `node_indexes`."""
    statement = sa.select(*nodes.c[_COLUMN_NAMES])
    if node_indexes is not None:
        statement = statement.where(nodes.c.node_index.in_(node_indexes))
    if condition is not None:
        statement = statement.where(condition)
    return [
        NodeStatus(node_index, time_ms, _HEALTH_DECODER.decode(health), Cursor(count, entry_id), *times_ms)
        for node_index, time_ms, health, *times_ms, count, entry_id in connection.execute(statement)
    ]


def upsert_node_statuses(connection: sa.Connection, statuses: Collection[NodeStatus]) -> None:
    rows = [
        (
            item.node_index,
            item.contact_time_ms,
            msgspec.msgpack.encode(item.health),
            item.fault_time_ms,
            item.warnings_start_time_ms,
            item.first_boot_time_ms,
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
    open_gaps = {
        item.node_index: SensingGap(
            item.node_index, item.sensing_end_time_ms, _TIME_MS_MAX, not item.is_sensing
        )
        for item in select_node_statuses(connection)
    }
    gaps += [open_gaps.get(index) or SensingGap(index, 0, _TIME_MS_MAX, False) for index in node_indexes]
    return [gap for gap in gaps if gap.node_index in node_indexes and gap.start_time_ms <= end_time_ms]
