"""Add the interval that each peak covers, the sensors' faults, and each node's first boot."""

import struct

import msgspec
import sqlalchemy as sa
from alembic import op

revision = "0019"
down_revision = "0018"

_OLD_ROW = struct.Struct("6s3s")  # The node index and the peak; the end and the state.
_START_OF_REPORT = bytes(2)


def upgrade() -> None:
    for name in ("interval_peak", "interval_start_time", "interval_end_time"):
        op.add_column("recordings", sa.Column(name, sa.Double))
    op.add_column("nodes", sa.Column("first_boot_time_ms", sa.BigInteger))
    op.execute("UPDATE nodes SET first_boot_time_ms = warnings_start_time_ms")
    op.create_table(
        "sensor_faults",
        sa.Column("node_index", sa.BigInteger, primary_key=True),
        sa.Column("start_time_ms", sa.BigInteger, primary_key=True),
        sa.Column("end_time_ms", sa.BigInteger, nullable=False),
    )
    table = sa.table(
        "peak_reports", sa.column("event_id"), sa.column("node_index"), sa.column("report", sa.LargeBinary)
    )
    connection = op.get_bind()
    for event_id, node_index, content in connection.execute(sa.select(table)).all():
        report = msgspec.msgpack.decode(content)
        report["rows"] = b"".join(map(_START_OF_REPORT.join, _OLD_ROW.iter_unpack(report["rows"])))
        statement = table.update().filter_by(event_id=event_id, node_index=node_index)
        connection.execute(statement.values(report=msgspec.msgpack.encode(report)))
