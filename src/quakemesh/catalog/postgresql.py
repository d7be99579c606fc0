"""PostgreSQL connections on which every wait has a deadline, and the write lock that all processes share.

Importing this module needs the optional driver.
"""

import logging
import time
from typing import Any, TypeVar

import psycopg
import sqlalchemy as sa
from psycopg.abc import PQGen

WRITE_LOCK_ID = int.from_bytes(b"quakemsh")

_LOCK_ATTEMPT_TIMEOUT_S = 3.0
_HOLDER_SILENCE_S_MAX = 10.0
_CLIENT_OPTIONS = {
    # With several hosts in the URL, libpq connects to the one that is currently the primary.
    "target_session_attrs": "read-write",
    "connect_timeout": 5,
    # The default is the database's encoding, and psycopg returns text as bytes for SQL_ASCII.
    "client_encoding": "utf8",
    "tcp_user_timeout": 15_000,
    "keepalives_idle": 10,
}
_SERVER_TCP_SETTINGS = {"tcp_user_timeout": 15_000, "tcp_keepalives_idle": 10, "tcp_keepalives_interval": 5}
# `idle_in_transaction_session_timeout` would miss a client that stops within a statement or its result.
_TERMINATE_SILENT_HOLDER = sa.text("""
    SELECT pid, pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE locktype = 'advisory' AND granted AND datname = current_database()
    AND (classid::bigint << 32 | objid::bigint) = :lock_id
    AND wait_event_type = 'Client' AND state_change < now() - make_interval(secs => :silence_s)
""")

_ResultT = TypeVar("_ResultT")

logger = logging.getLogger(__name__)


class _DeadlineConnection(psycopg.Connection[Any]):
    """TCP timeouts do not detect a hung server, because its kernel still acknowledges every segment."""

    response_timeout_s: float

    def wait(self, gen: PQGen[_ResultT], *arguments: Any, **options: Any) -> _ResultT:
        result = super().wait(self._enforce_deadline(gen), *arguments, **options)
        # After a switchover, the old primary keeps its connections, and reports this with its next result.
        if self.pgconn.parameter_status(b"default_transaction_read_only") == b"on":
            self.close()
            raise psycopg.OperationalError("the server has become read-only")
        return result

    def _enforce_deadline(self, operation: PQGen[_ResultT]) -> PQGen[_ResultT]:
        """psycopg resumes the generator ten times a second, also if the socket is not ready."""
        deadline = time.monotonic() + self.response_timeout_s
        try:
            awaited_events = next(operation)
            while (ready_events := (yield awaited_events)) or time.monotonic() < deadline:
                awaited_events = operation.send(ready_events)
        except StopIteration as stop:
            result: _ResultT = stop.value
            return result
        # SQLAlchemy takes a closed connection for a lost server, and replaces its whole pool.
        self.close()
        raise psycopg.OperationalError(f"the server did not answer within {self.response_timeout_s:g} s")


def create_postgresql_engine(database_url: str, timeout_s: float) -> sa.Engine:
    """Both the client and the server give up on a statement after `timeout_s`."""
    settings = _SERVER_TCP_SETTINGS | {"statement_timeout": round(timeout_s * 1000)}

    def open_connection(
        _dialect: object, _record: object, arguments: list[Any], options: dict[str, Any]
    ) -> _DeadlineConnection:
        connection = _DeadlineConnection.connect(*arguments, **options)
        connection.response_timeout_s = timeout_s
        connection.execute("; ".join(f"SET {name} = {value}" for name, value in settings.items()))
        connection.commit()
        return connection

    url = sa.make_url(database_url).set(drivername="postgresql+psycopg")
    engine = sa.create_engine(url, connect_args=_CLIENT_OPTIONS, hide_parameters=True)
    sa.event.listen(engine, "do_connect", open_connection)
    return engine


def acquire_write_lock(connection: sa.Connection, timeout_s: float) -> None:
    """Begin a transaction that holds the lock. A holder whose client has gone silent is rolled back."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            connection.exec_driver_sql(
                f"SET LOCAL lock_timeout = {round(_LOCK_ATTEMPT_TIMEOUT_S * 1000)}; "
                f"SELECT pg_advisory_xact_lock({WRITE_LOCK_ID}); SET LOCAL lock_timeout = DEFAULT"
            )
            return
        except sa.exc.OperationalError as error:
            if not isinstance(error.orig, psycopg.errors.LockNotAvailable) or time.monotonic() > deadline:
                raise
        connection.rollback()
        parameters = {"lock_id": WRITE_LOCK_ID, "silence_s": _HOLDER_SILENCE_S_MAX}
        for backend_pid in connection.scalars(_TERMINATE_SILENT_HOLDER, parameters):
            logger.warning("terminated the silent holder of the write lock: backend_pid=%d", backend_pid)
