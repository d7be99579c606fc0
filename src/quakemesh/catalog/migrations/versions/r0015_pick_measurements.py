"""Store each pick's polarization, frequency and amplitude updates. Earlier picks have none."""

import sqlalchemy as sa
from alembic import op

revision = "0015"
down_revision = "0014"


def upgrade() -> None:
    for name in ("picks", "conflicting_picks"):
        op.add_column(name, sa.Column("measurements", sa.LargeBinary))
