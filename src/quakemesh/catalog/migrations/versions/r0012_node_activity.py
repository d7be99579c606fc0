"""Add the warnings that nodes have received, and the archive files that are not yet complete."""

import sqlalchemy as sa
from alembic import op

revision = "0012"
down_revision = "0011"


def upgrade() -> None:
    # Revision 0009 marked a stopped rollout as paused, which would now hold up its rollback.
    op.execute(
        'UPDATE rollout SET is_paused = false WHERE "release" IN (SELECT "release" FROM withdrawn_releases)'
    )
    op.add_column("nodes", sa.Column("warnings_start_time_ms", sa.BigInteger))
    op.create_table(
        "received_warnings",
        sa.Column("event_id", sa.Text, primary_key=True),
        sa.Column("node_index", sa.BigInteger, primary_key=True),
        sa.Column("time_ms", sa.BigInteger, nullable=False),
        sqlite_with_rowid=False,
    )
    op.create_table(
        "pending_archive_files",
        sa.Column("name", sa.Text, primary_key=True),
        sa.Column("directory", sa.LargeBinary, nullable=False),
        sa.Column("is_committed", sa.Boolean, nullable=False),
    )
