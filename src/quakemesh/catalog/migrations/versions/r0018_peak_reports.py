"""Add the associators' reports of peak accelerations."""

import sqlalchemy as sa
from alembic import op

revision = "0018"
down_revision = "0017"


def upgrade() -> None:
    op.create_table(
        "peak_reports",
        sa.Column("event_id", sa.Text, primary_key=True),
        sa.Column("node_index", sa.BigInteger, primary_key=True),
        sa.Column("report", sa.LargeBinary, nullable=False),
    )
