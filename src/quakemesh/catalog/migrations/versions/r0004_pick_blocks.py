"""Replace the index of picks by arrival time with a table of blocks."""

import sqlalchemy as sa
from alembic import op

revision = "0004"
down_revision = "0003"


def upgrade() -> None:
    op.create_table(
        "pick_blocks",
        sa.Column("interval_index", sa.BigInteger, primary_key=True),
        sa.Column("block_index", sa.BigInteger, primary_key=True),
        sqlite_with_rowid=False,
    )
    op.execute("INSERT INTO pick_blocks SELECT DISTINCT arrival_time_ms / 120000, pick_id / 4096 FROM picks")
    op.drop_index("picks_arrival_time")
