"""Add the receipts of sirens and of residents."""

import sqlalchemy as sa
from alembic import op

revision = "0017"
down_revision = "0016"


def upgrade() -> None:
    op.create_table(
        "siren_receipts",
        sa.Column("event_id", sa.Text, primary_key=True),
        sa.Column("node_index", sa.BigInteger, primary_key=True),
        sa.Column("outcome", sa.Text, primary_key=True),
        sa.Column("time_ms", sa.BigInteger, nullable=False),
        sqlite_with_rowid=False,
    )
    op.create_table(
        "resident_receipts",
        sa.Column("event_id", sa.Text, primary_key=True),
        sa.Column("receipt_id", sa.Text, primary_key=True),
        sa.Column("receipt", sa.LargeBinary, nullable=False),
        sqlite_with_rowid=False,
    )
