"""Add the review queue and the keys of archived picks."""

import sqlalchemy as sa
from alembic import op

revision = "0002"
down_revision = "0001"


def upgrade() -> None:
    op.create_table(
        "review_windows",
        sa.Column("window_index", sa.BigInteger, primary_key=True, autoincrement=False),
        sa.Column("changed_time", sa.Double, nullable=False),
    )
    # Queue the existing picks, in windows of 120,000 ms.
    op.execute("INSERT INTO review_windows SELECT DISTINCT arrival_time_ms / 120000, 0 FROM picks")
    op.create_table(
        "archived_picks",
        sa.Column("node_index", sa.BigInteger, primary_key=True),
        sa.Column("sequence", sa.BigInteger, primary_key=True),
        sa.Column("fingerprint", sa.LargeBinary, nullable=False),
        sqlite_with_rowid=False,
    )
