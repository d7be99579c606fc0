"""A node's silence is presumed until its next report is due. Ending that presumption repeats the reviews."""

import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog.node_store import select_node_statuses, upsert_node_statuses
from quakemesh.catalog.review.windows import queue_windows, requeue_all_windows
from quakemesh.catalog.schema import archived_batches, catalog_outage, nodes
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload import HEALTH_INTERVAL_S

# One report interval, an outage of the catalog that is too short to be recorded, and a node's retry.
_OVERDUE_MS = round(1000 * (2 * HEALTH_INTERVAL_S + 30))


def mark_overdue_nodes(connection: sa.Connection, now: float) -> None:
    """A node that has stopped reporting may have been off since its last contact, or hold undelivered picks.

    Only the time in which the catalog has received other nodes' reports counts.
    """
    latest_time_ms = connection.scalar(sa.select(sa.func.max(nodes.c.contact_time_ms))) or 0
    cutoff_ms = min(latest_time_ms, round(now * 1000)) - _OVERDUE_MS
    if (connection.scalar(sa.select(catalog_outage.c.end_time_ms)) or 0) > cutoff_ms:
        return
    is_overdue = (nodes.c.contact_time_ms < cutoff_ms) & (nodes.c.fault_time_ms == 0)
    statuses = [
        replace(status, fault_time_ms=status.contact_time_ms)
        for status in select_node_statuses(connection, condition=is_overdue)
        if status.is_sensing
    ]
    upsert_node_statuses(connection, statuses)
    # A review of archived picks would have less input than the one that it replaces.
    archived_time_ms = connection.scalar(sa.select(sa.func.max(archived_batches.c.received_time_ms))) or 0
    times = {
        time
        for status in statuses
        if status.contact_time_ms > archived_time_ms + 86_400_000
        for time in range(status.contact_time_ms // 1000, round(status.due_time) + 1, 60)
    }
    queue_windows(connection, times, now)


def select_awaited_nodes(connection: sa.Connection, roster: Roster) -> set[int]:
    """Return the nodes whose first report a catalog that has started empty is still waiting for."""
    if connection.scalar(sa.select(catalog_outage.c.start_time_ms)) != 0:
        return set()
    return set(roster.sensor_indexes.tolist()) - set(connection.scalars(sa.select(nodes.c.node_index)))


def is_first_wait_over(connection: sa.Connection, roster: Roster, now: float) -> bool:
    end_time_ms = connection.scalar(sa.select(catalog_outage.c.end_time_ms).filter_by(start_time_ms=0))
    return end_time_ms is not None and (
        abs(now - end_time_ms / 1000) > HEALTH_INTERVAL_S or not select_awaited_nodes(connection, roster)
    )


def end_first_wait(connection: sa.Connection, now: float) -> None:
    """The outage still covers all earlier time, but its start is no longer the mark 0."""
    statement = catalog_outage.update().filter_by(start_time_ms=0)
    if connection.execute(statement.values(start_time_ms=1)).rowcount:
        requeue_all_windows(connection, now)
