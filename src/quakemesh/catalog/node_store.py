"""Each node's upload cursor, last contact and last health report."""

from collections.abc import Collection

import msgspec
import sqlalchemy as sa

from quakemesh.catalog.database import build_upsert
from quakemesh.catalog.schema import nodes
from quakemesh.protocol.upload import Cursor, Health

_HEALTH_DECODER = msgspec.msgpack.Decoder(Health | None)


class NodeStatus(msgspec.Struct, frozen=True):
    node_index: int
    contact_time_ms: int
    health: Health | None
    cursor: Cursor = Cursor()


def select_node_statuses(
    connection: sa.Connection, node_indexes: Collection[int] | None = None
) -> list[NodeStatus]:
    """Return the status of every node that has ever uploaded, or of those among `node_indexes`."""
    statement = sa.select(*nodes.c["node_index", "contact_time_ms", "health", "upload_count", "entry_id"])
    if node_indexes is not None:
        statement = statement.where(nodes.c.node_index.in_(node_indexes))
    return [
        NodeStatus(node_index, time_ms, _HEALTH_DECODER.decode(health), Cursor(upload_count, entry_id))
        for node_index, time_ms, health, upload_count, entry_id in connection.execute(statement)
    ]


def upsert_node_statuses(connection: sa.Connection, statuses: Collection[NodeStatus]) -> None:
    rows = [
        {
            "node_index": status.node_index,
            "contact_time_ms": status.contact_time_ms,
            "health": msgspec.msgpack.encode(status.health),
            **msgspec.structs.asdict(status.cursor),
        }
        for status in statuses
    ]
    if rows:
        connection.execute(build_upsert(connection, nodes), rows)
