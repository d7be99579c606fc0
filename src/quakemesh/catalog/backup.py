"""Backup and restore. A backup is a SQLite file whatever the database, so it also moves a catalog."""

import contextlib
import sqlite3
import time
from collections.abc import Callable
from pathlib import Path

import alembic.util
import sqlalchemy as sa

from quakemesh.catalog import schema
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import (
    BULK_STATEMENT_TIMEOUT_S,
    DATABASE_ERRORS,
    DATABASE_FILE_NAME,
    Database,
    create_engine,
    create_sqlite_engine,
    exclude_restore,
    insert_rows,
    upgrade_schema,
)
from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import stage_replacement

_COPY_ROW_COUNT = 10_000
# A roster can take megabytes, and a row of the other tables here hundreds of kilobytes.
_LARGE_ROW_COUNTS = {
    "rosters": 2,
    "roster_deltas": 2,
    "recordings": 32,
    "liveness_snapshots": 32,
    "unverified_records": 32,
}
_COPY_ERRORS = (sa.exc.DBAPIError, sqlite3.Error, alembic.util.CommandError, OSError)


def write_backup(database: Database, path: Path) -> dict[str, int]:
    """Write one snapshot of `database`, which may be in use, to `path`. Return its pick and event counts."""
    if path.exists():
        raise InputError(f"{path}: the file exists, and a backup never overwrites one")
    time_ms = round(1000 * time.time())
    try:
        row_counts = _copy_to_file(database, path, lambda _: None)
    except _COPY_ERRORS as error:
        raise InputError(f"{path}: no backup was written: {error.__cause__ or error}") from error
    with contextlib.suppress(*DATABASE_ERRORS):  # The nodes then only keep their picks for longer.
        database.write(_record_backup, time_ms)
    return row_counts


def _record_backup(connection: sa.Connection, time_ms: int) -> None:
    connection.execute(schema.backups.delete())
    connection.execute(schema.backups.insert().values(time_ms=time_ms))


def restore_backup(
    config: CatalogConfig, path: Path, amend_copy: Callable[[sa.Connection], None]
) -> dict[str, int]:
    """Copy the backup at `path` into the configured database, which must be empty.

    The copy appears atomically, and only with the changes that `amend_copy` makes to it.
    """
    if not path.is_file():
        raise InputError(f"{path}: no such file")
    url = sa.URL.create("sqlite", database=path.resolve().as_uri(), query={"mode": "ro", "uri": "true"})
    try:
        with (
            contextlib.closing(Database(sa.create_engine(url))) as backup,
            contextlib.closing(Database(create_engine(config, BULK_STATEMENT_TIMEOUT_S))) as database,
            exclude_restore(config),
        ):
            if not database.is_sqlite:
                backup.read(lambda source: database.write(_copy_tables, source, amend_copy))
                return database.read(_count_rows)
            database.read(_require_empty_database)
            database.close()
            return _copy_to_file(backup, config.data_directory / DATABASE_FILE_NAME, amend_copy)
    except _COPY_ERRORS as error:
        raise InputError(f"{path}: nothing was restored: {error.__cause__ or error}") from error


def _require_empty_database(connection: sa.Connection) -> None:
    if sa.inspect(connection).get_table_names():
        raise InputError(
            f"the database {connection.engine.url} is not empty; stop the catalog and move it away"
        )


def _copy_to_file(
    source: Database, path: Path, amend_copy: Callable[[sa.Connection], None]
) -> dict[str, int]:
    with (
        stage_replacement(path, 0o600) as temporary_path,
        contextlib.closing(Database(create_sqlite_engine(temporary_path, "DELETE"))) as target,
    ):
        if source.is_sqlite:
            source.read(_copy_pages, temporary_path)
            target.write(upgrade_schema, "head")
            target.write(amend_copy)
        else:
            source.read(lambda connection: target.write(_copy_tables, connection, amend_copy))
        return target.read(_count_rows)


def _copy_pages(source: sa.Connection, path: Path) -> None:
    """Copy a SQLite catalog page by page. That copies damaged pages too, so the result is checked."""
    _select_revision(source)  # Raises unless `source` is a catalog.
    with contextlib.closing(sqlite3.connect(path)) as target:
        source.connection.backup(target)
        (result,) = target.execute("PRAGMA quick_check(1)").fetchone()
    if result != "ok":
        raise sqlite3.DatabaseError(f"the database is damaged: {result}")


def _copy_tables(
    target: sa.Connection, source: sa.Connection, amend_copy: Callable[[sa.Connection], None]
) -> None:
    """Copy at the schema revision of `source`, and then migrate `target` to the current one."""
    _require_empty_database(target)
    upgrade_schema(target, _select_revision(source))
    metadata = sa.MetaData()
    metadata.reflect(target, only=lambda name, _: name != "alembic_version")
    for table in metadata.sorted_tables:
        # Sorting once is far faster than inserting into an index in random order.
        for index in table.indexes:
            index.drop(target)
        _copy_rows(target, source, table)
        for index in table.indexes:
            index.create(target)
    upgrade_schema(target, "head")
    if target.dialect.name == "postgresql":
        for table in (schema.picks, schema.conflicting_picks):
            sequence = sa.func.pg_get_serial_sequence(table.name, "pick_id")
            target.execute(sa.select(sa.func.setval(sequence, sa.func.max(table.c.pick_id))))
    amend_copy(target)


def _copy_rows(target: sa.Connection, source: sa.Connection, table: sa.Table) -> None:
    row_count = _LARGE_ROW_COUNTS.get(table.name, _COPY_ROW_COUNT)
    result = source.execute(sa.select(table).execution_options(yield_per=row_count))
    for rows in result.partitions():
        insert_rows(target, table, table.c.keys(), rows)


def _select_revision(connection: sa.Connection) -> str:
    return str(connection.exec_driver_sql("SELECT version_num FROM alembic_version").scalar_one())


def _count_rows(connection: sa.Connection) -> dict[str, int]:
    return {
        table.name: connection.execute(sa.select(sa.func.count()).select_from(table)).scalar_one()
        for table in (schema.picks, schema.events)
    }
