"""Create the tables of picks, nodes, events and operators."""

from typing import Any

import sqlalchemy as sa
from alembic import op

revision = "0001"
down_revision = None


def _build_columns(column_type: Any, *names: str, primary_key: bool = False) -> list[sa.Column[Any]]:
    return [
        sa.Column(name, column_type, nullable=False, primary_key=primary_key, autoincrement=False)
        for name in names
    ]


def upgrade() -> None:
    _create_pick_tables()
    _create_event_tables()
    op.create_table(
        "nodes",
        *_build_columns(sa.BigInteger, "node_index", primary_key=True),
        *_build_columns(sa.BigInteger, "upload_count", "contact_time_ms"),
        sa.Column("entry_id", sa.BigInteger),
        *_build_columns(sa.LargeBinary, "health"),
    )
    op.create_table(
        "epoch_changes",
        *_build_columns(sa.BigInteger, "number", primary_key=True),
        *_build_columns(sa.LargeBinary, "change"),
    )
    op.create_table(
        "operators",
        *_build_columns(sa.Text, "name", primary_key=True),
        *_build_columns(sa.LargeBinary, "token_digest"),
    )


def _create_pick_tables() -> None:
    key = ["node_index", "sequence"]
    for name in ("picks", "conflicting_picks"):
        op.create_table(
            name,
            sa.Column("pick_id", sa.BigInteger().with_variant(sa.Integer, "sqlite"), primary_key=True),
            *_build_columns(sa.BigInteger, *key, "arrival_time_ms", "received_time_ms"),
            *_build_columns(sa.BigInteger, "peak_amplitude_um_s2", "quality_percent"),
            *_build_columns(sa.LargeBinary, "signature"),
            sqlite_autoincrement=True,
        )
    op.create_index("picks_key", "picks", key, unique=True)
    op.create_index("picks_arrival_time", "picks", ["arrival_time_ms"])
    op.create_index("conflicting_picks_key", "conflicting_picks", [*key, "signature"], unique=True)


def _create_event_tables() -> None:
    op.create_table(
        "certificates",
        *_build_columns(sa.Text, "event_id", primary_key=True),
        *_build_columns(sa.BigInteger, "version", primary_key=True),
        *_build_columns(sa.LargeBinary, "certificate"),
    )
    op.create_table(
        "events",
        *_build_columns(sa.Text, "event_id", primary_key=True),
        *_build_columns(sa.LargeBinary, "state"),
        *_build_columns(sa.Text, "status"),
        *_build_columns(sa.Boolean, "drill"),
        *_build_columns(sa.Double, "origin_time", "updated_time"),
        *_build_columns(sa.Double, "latitude", "longitude", "depth_km", "magnitude"),
    )
    op.create_table(
        "event_ids",
        *_build_columns(sa.Text, "event_id", primary_key=True),
        *_build_columns(sa.Text, "surviving_id"),
    )
    op.create_table(
        "event_picks",
        *_build_columns(sa.BigInteger, "pick_id", primary_key=True),
        *_build_columns(sa.Text, "event_id"),
    )
    op.create_index("events_origin_time", "events", ["origin_time"])
    op.create_index("event_ids_surviving_id", "event_ids", ["surviving_id"])
    op.create_index("event_picks_event_id", "event_picks", ["event_id"])
