"""Add the times of the backups, which tell the nodes what they may delete."""

import sqlalchemy as sa
from alembic import op

revision = "0020"
down_revision = "0019"


def upgrade() -> None:
    op.create_table("backups", sa.Column("time_ms", sa.BigInteger, primary_key=True, autoincrement=False))
