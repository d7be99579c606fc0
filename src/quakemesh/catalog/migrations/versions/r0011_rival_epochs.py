"""Allow several changes for one epoch number, so that every branch of a forked chain is stored."""

import sqlalchemy as sa
from alembic import op

revision = "0011"
down_revision = "0010"


def upgrade() -> None:
    rows = op.get_bind().execute(sa.text("SELECT number, change FROM epoch_changes")).mappings().all()
    op.drop_table("epoch_changes")
    table = op.create_table(
        "epoch_changes",
        sa.Column("number", sa.BigInteger, primary_key=True, autoincrement=False),
        sa.Column("change", sa.LargeBinary, primary_key=True),
    )
    op.bulk_insert(table, [dict(row) for row in rows])
