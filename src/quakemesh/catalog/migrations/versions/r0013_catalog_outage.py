"""Add the catalog's latest outage."""

import sqlalchemy as sa
from alembic import op

revision = "0013"
down_revision = "0012"


def upgrade() -> None:
    op.create_table(
        "catalog_outage",
        sa.Column("end_time_ms", sa.BigInteger, primary_key=True, autoincrement=False),
        sa.Column("start_time_ms", sa.BigInteger, nullable=False),
    )
