"""Connections, transactions and migrations: everything that differs between SQLite and PostgreSQL."""

import contextlib
import itertools
import sqlite3
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar, TypeVarTuple

import alembic.command
import alembic.config
import alembic.migration
import alembic.script
import alembic.util
import sqlalchemy as sa

from quakemesh.catalog.config import CatalogConfig
from quakemesh.errors import InputError, report_file_errors
from quakemesh.formats.atomic_file import lock_directory

DATABASE_FILE_NAME = "catalog.sqlite"
DATABASE_ERRORS = (sa.exc.DBAPIError, sa.exc.TimeoutError)
BULK_STATEMENT_TIMEOUT_S = 3600.0
"""For a migration or a restore, in which one statement can index every pick."""

_STATEMENT_TIMEOUT_S = 30.0
_LOCK_TIMEOUT_S = 30
_STATEMENT_ROW_COUNT_MAX = 500
_SQLITE_PAGE_BYTES = 4096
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
        with self.engine.connect() as connection:
            if self.is_sqlite:
                connection.exec_driver_sql("BEGIN IMMEDIATE")
            else:
                from quakemesh.catalog.postgresql import acquire_write_lock

                acquire_write_lock(connection, _LOCK_TIMEOUT_S)
            result = function(connection, *arguments)
            connection.commit()
            return result

    def checkpoint_log(self) -> None:
        """Let the next SQLite transaction reuse the space of the write-ahead log, if that is possible now."""
        if self.is_sqlite:
            with contextlib.suppress(*DATABASE_ERRORS), self.engine.connect() as connection:
                connection.exec_driver_sql("PRAGMA wal_checkpoint(PASSIVE)").close()


@contextlib.contextmanager
def open_database(config: CatalogConfig) -> Iterator[Database]:
    """Connect to the configured database, and create or upgrade its schema."""
    with contextlib.closing(Database(create_engine(config))) as database:
        try:
            with exclude_restore(config):
                if not database.read(_has_current_schema):
                    with contextlib.closing(
                        Database(create_engine(config, BULK_STATEMENT_TIMEOUT_S))
                    ) as bulk:
                        bulk.write(upgrade_schema, "head")
        except (sa.exc.DBAPIError, alembic.util.CommandError) as error:
            cause = error.orig if isinstance(error, sa.exc.DBAPIError) else f"unknown schema version: {error}"
            raise InputError(f"cannot open the database {database.engine.url}: {cause}") from error
        yield database


def exclude_restore(config: CatalogConfig) -> contextlib.AbstractContextManager[None]:
    """A restore replaces an empty SQLite file, which no process may begin to use meanwhile."""
    if (
        config.database_url
        or (config.data_directory / DATABASE_FILE_NAME).stat().st_size > _SQLITE_PAGE_BYTES
    ):
        return contextlib.nullcontext()
    return lock_directory(config.data_directory)


def upgrade_schema(connection: sa.Connection, revision: str) -> None:
    alembic.command.upgrade(_build_alembic_config(connection), revision)


def _has_current_schema(connection: sa.Connection) -> bool:
    head = alembic.script.ScriptDirectory.from_config(_build_alembic_config(connection)).get_current_head()
    return alembic.migration.MigrationContext.configure(connection).get_current_revision() == head


def _build_alembic_config(connection: sa.Connection) -> alembic.config.Config:
    config = alembic.config.Config(attributes={"connection": connection})
    config.set_main_option("script_location", "quakemesh.catalog:migrations")
    return config


def is_disk_full(error: Exception) -> bool:
    """Return whether `error` means that SQLite could not grow one of its files."""
    return getattr(error.__cause__, "sqlite_errorcode", None) == sqlite3.SQLITE_FULL


def create_engine(config: CatalogConfig, statement_timeout_s: float | None = None) -> sa.Engine:
    if config.database_url is None:
        return create_sqlite_engine(config.data_directory / DATABASE_FILE_NAME)
    if not config.database_url.startswith(("postgresql://", "postgres://")):
        raise InputError("database_url must start with postgresql://; omit it to use SQLite")
    try:
        from quakemesh.catalog.postgresql import create_postgresql_engine

        return create_postgresql_engine(config.database_url, statement_timeout_s or _STATEMENT_TIMEOUT_S)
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
    quote = connection.dialect.identifier_preparer.quote
    column_names = list(map(quote, column_names))
    action = "DO NOTHING"
    if replace:
        key_names = list(map(quote, table.primary_key.columns.keys()))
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
