"""Add what a replay of an event needs, the operators' log and rejected clusters."""

import sqlalchemy as sa
from alembic import op

revision = "0005"
down_revision = "0004"


def upgrade() -> None:
    op.create_table(
        "rosters",
        sa.Column("version", sa.BigInteger, primary_key=True, autoincrement=False),
        sa.Column("data", sa.LargeBinary, nullable=False),
    )
    op.create_table(
        "event_rosters",
        sa.Column("event_id", sa.Text, primary_key=True),
        sa.Column("version", sa.BigInteger, nullable=False),
    )
    op.create_table(
        "liveness_snapshots",
        sa.Column("time_ms", sa.BigInteger, primary_key=True),
        sa.Column("node_index", sa.BigInteger, primary_key=True),
        sa.Column("snapshot", sa.LargeBinary, nullable=False),
    )
    op.create_table(
        "operator_actions",
        sa.Column("time", sa.Double, nullable=False),
        sa.Column("operator", sa.Text, nullable=False),
        sa.Column("action", sa.Text, nullable=False),
        sa.Index("operator_actions_time", "time"),
    )
    op.create_table(
        "rejected_clusters",
        *(
            sa.Column(name, sa.Double, nullable=False)
            for name in ("time", "latitude", "longitude", "radius_km")
        ),
        sa.Column("site_count", sa.BigInteger, nullable=False),
        sa.Column("reason", sa.Text, nullable=False),
        sa.Index("rejected_clusters_time", "time"),
    )
