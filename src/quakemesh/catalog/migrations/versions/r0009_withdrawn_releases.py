"""Keep withdrawn releases apart from the current rollout, and let a restore pause that rollout."""

import sqlalchemy as sa
from alembic import op

revision = "0009"
down_revision = "0008"


def upgrade() -> None:
    op.create_table("withdrawn_releases", sa.Column("release", sa.Text, primary_key=True))
    op.execute('INSERT INTO withdrawn_releases SELECT "release" FROM rollout WHERE is_rolled_back')
    op.alter_column("rollout", "is_rolled_back", new_column_name="is_paused")
