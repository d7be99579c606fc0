"""Distinguish the gaps in which a node was off from those in which nothing is known of it."""

import sqlalchemy as sa
from alembic import op

revision = "0014"
down_revision = "0013"


def upgrade() -> None:
    op.add_column(
        "sensing_gaps", sa.Column("is_certain", sa.Boolean, nullable=False, server_default=sa.true())
    )
    gaps = sa.table("sensing_gaps", sa.column("start_time_ms"), sa.column("is_certain", sa.Boolean))
    op.execute(gaps.update().where(gaps.c.start_time_ms == 0).values(is_certain=False))
