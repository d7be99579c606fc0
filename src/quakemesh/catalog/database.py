"""Connections, transactions and migrations: everything that differs between SQLite and PostgreSQL."""

import contextlib
import itertools
import sqlite3
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar, TypeVarTuple

import alembic.command
import alembic.config
import alembic.util
import sqlalchemy as sa

from quakemesh.catalog.config import CatalogConfig
from quakemesh.errors import InputError, report_file_errors

DATABASE_FILE_NAME = "catalog.sqlite"
DATABASE_ERRORS = (sa.exc.DBAPIError, sa.exc.TimeoutError)

_LOCK_TIMEOUT_S = 30
_WRITE_LOCK_ID = int.from_bytes(b"quakemsh")
_STATEMENT_ROW_COUNT_MAX = 500
_SQLITE_CACHE_KIB = 32 * 1024

ResultT = TypeVar("ResultT")
ArgumentsT = TypeVarTuple("ArgumentsT")


class Database:
    """Runs `function(connection, *arguments)` in one blocking transaction. Safe to share between threads."""

    def __init__(self, engine: sa.Engine) -> None:
        self.engine = engine
        self.is_sqlite = engine.dialect.name == "sqlite"

    def close(self) -> None:
        self.engine.dispose()

    def read(
        self, function: Callable[[sa.Connection, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        """Every statement of `function` sees the same snapshot."""
        with self.engine.begin() as connection:
            connection.exec_driver_sql(
                "BEGIN" if self.is_sqlite else "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"
            )
            return function(connection, *arguments)

    def write(
        self, function: Callable[[sa.Connection, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        """Writers of all processes run one at a time. The transaction is durable on return."""
        with self.engine.begin() as connection:
            connection.exec_driver_sql(
                "BEGIN IMMEDIATE" if self.is_sqlite else f"SELECT pg_advisory_xact_lock({_WRITE_LOCK_ID})"
            )
            return function(connection, *arguments)


@contextlib.contextmanager
def open_database(config: CatalogConfig) -> Iterator[Database]:
    """Connect to the configured database, and create or upgrade its schema."""
    with contextlib.closing(Database(create_engine(config))) as database:
        try:
            database.write(upgrade_schema, "head")
        except (sa.exc.DBAPIError, alembic.util.CommandError) as error:
            cause = error.orig if isinstance(error, sa.exc.DBAPIError) else f"unknown schema version: {error}"
            raise InputError(f"cannot open the database {database.engine.url}: {cause}") from error
        yield database


def upgrade_schema(connection: sa.Connection, revision: str) -> None:
    config = alembic.config.Config(attributes={"connection": connection})
    config.set_main_option("script_location", "quakemesh.catalog:migrations")
    alembic.command.upgrade(config, revision)


def create_engine(config: CatalogConfig) -> sa.Engine:
    if config.database_url is None:
        return create_sqlite_engine(config.data_directory / DATABASE_FILE_NAME)
    if not config.database_url.startswith(("postgresql://", "postgres://")):
        raise InputError("database_url must start with postgresql://; omit it to use SQLite")
    try:
        url = sa.make_url(config.database_url).set(drivername="postgresql+psycopg")
        # With several hosts in the URL, libpq connects to the one that is currently the primary.
        options = {"target_session_attrs": "read-write", "connect_timeout": 5, "tcp_user_timeout": 15_000}
        return sa.create_engine(url, connect_args=options | {"keepalives_idle": 10}, hide_parameters=True)
    except ValueError as error:
        raise InputError(f"database_url is invalid: {error}") from error
    except ImportError as error:
        raise InputError("database_url needs the PostgreSQL driver: install quakemesh[postgresql]") from error


def create_sqlite_engine(path: Path, journal_mode: str = "WAL") -> sa.Engine:
    def configure_connection(connection: sqlite3.Connection, _record: object) -> None:
        connection.isolation_level = None  # `Database` issues BEGIN itself.
        connection.execute(f"PRAGMA journal_mode = {journal_mode}")
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute(f"PRAGMA cache_size = -{_SQLITE_CACHE_KIB}")

    with report_file_errors(path):
        path.parent.mkdir(parents=True, exist_ok=True)
        if not path.exists():
            path.touch(mode=0o600)
    url = sa.URL.create("sqlite", database=str(path))
    engine = sa.create_engine(url, connect_args={"timeout": _LOCK_TIMEOUT_S}, hide_parameters=True)
    sa.event.listen(engine, "connect", configure_connection)
    return engine


def insert_rows(
    connection: sa.Connection,
    table: sa.Table,
    column_names: Sequence[str],
    rows: Sequence[Sequence[object]],
    *,
    replace: bool = False,
) -> int:
    """Insert `rows` and return the number written. Without `replace`, existing keys are skipped.

    The values go to the driver as they are, because SQLAlchemy's conversion costs more than the insert.
    """
    placeholders = ", ".join(["?" if connection.dialect.name == "sqlite" else "%s"] * len(column_names))
    action = "DO NOTHING"
    if replace:
        key_names = table.primary_key.columns.keys()
        assignments = [f"{name} = excluded.{name}" for name in column_names if name not in key_names]
        action = f"({', '.join(key_names)}) DO UPDATE SET {', '.join(assignments)}"
    row_count = 0
    for start in range(0, len(rows), _STATEMENT_ROW_COUNT_MAX):
        chunk = rows[start : start + _STATEMENT_ROW_COUNT_MAX]
        values = ", ".join([f"({placeholders})"] * len(chunk))
        row_count += connection.exec_driver_sql(
            f"INSERT INTO {table.name} ({', '.join(column_names)}) VALUES {values} ON CONFLICT {action}",
            tuple(itertools.chain.from_iterable(chunk)),
        ).rowcount
    return row_count
