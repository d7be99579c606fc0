"""Add past roster versions, sensing gaps, reviews and archive runs, and mark the events of shadow mode."""

import msgspec
import sqlalchemy as sa
from alembic import op

revision = "0010"
down_revision = "0009"

_ROSTER_PREFIX_BYTES = 12


def upgrade() -> None:
    op.create_table(
        "roster_deltas",
        sa.Column("version", sa.BigInteger, primary_key=True, autoincrement=False),
        sa.Column("start_time", sa.Double, nullable=False),
        sa.Column("delta", sa.LargeBinary, nullable=False),
    )
    op.create_table(
        "sensing_gaps",
        sa.Column("end_time_ms", sa.BigInteger, primary_key=True),
        sa.Column("node_index", sa.BigInteger, primary_key=True),
        sa.Column("start_time_ms", sa.BigInteger, nullable=False),
    )
    op.create_table(
        "reviewed_windows",
        sa.Column("window_index", sa.BigInteger, primary_key=True, autoincrement=False),
        sa.Column("last_pick_id", sa.BigInteger, nullable=False),
    )
    op.create_table(
        "archived_batches",
        sa.Column("received_time_ms", sa.BigInteger, primary_key=True, autoincrement=False),
    )
    op.add_column("nodes", sa.Column("fault_time_ms", sa.BigInteger, nullable=False, server_default="0"))
    _mark_shadow_events(op.get_bind())


def _mark_shadow_events(connection: sa.Connection) -> None:
    for version in connection.scalars(sa.text("SELECT version FROM rosters")).all():
        key = {"version": version}
        data = connection.execute(
            sa.text("SELECT data FROM rosters WHERE version = :version"), key
        ).scalar_one()
        header_bytes = int.from_bytes(data[8:_ROSTER_PREFIX_BYTES], "little")
        if not msgspec.msgpack.decode(data[_ROSTER_PREFIX_BYTES:][:header_bytes]).get("is_shadow_mode"):
            continue
        query = "SELECT event_id, state FROM events JOIN event_rosters USING (event_id)"
        rows = connection.execute(sa.text(f"{query} WHERE version = :version AND NOT drill"), key).all()
        for event_id, state in rows:
            marked_state = msgspec.msgpack.encode(msgspec.msgpack.decode(state) | {"is_shadow_mode": True})
            connection.execute(
                sa.text("UPDATE events SET state = :state WHERE event_id = :event_id"),
                {"state": marked_state, "event_id": event_id},
            )
