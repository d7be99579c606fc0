"""Backup and restore. A backup is a SQLite file whatever the database, so it also moves a catalog."""

import contextlib
from pathlib import Path

import alembic.util
import sqlalchemy as sa

from quakemesh.catalog import schema
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import Database, create_engine, create_sqlite_engine, upgrade_schema
from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import stage_replacement

_COPY_ROW_COUNT = 10_000


def write_backup(database: Database, path: Path) -> dict[str, int]:
    """Write one snapshot of `database`, which may be in use, to `path`. Return the row count by table."""
    if path.exists():
        raise InputError(f"{path}: the file exists, and a backup never overwrites one")
    try:
        with (
            stage_replacement(path, 0o600) as temporary_path,
            contextlib.closing(Database(create_sqlite_engine(temporary_path, "DELETE"))) as backup,
        ):
            return database.read(lambda source: backup.write(_copy_tables, source))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except sa.exc.DBAPIError as error:
        raise InputError(f"{path}: no backup was written: {error.orig}") from error


def restore_backup(config: CatalogConfig, path: Path) -> dict[str, int]:
    """Copy the backup at `path` into the configured database, which must be empty, in one transaction."""
    if not path.is_file():
        raise InputError(f"{path}: no such file")
    url = sa.URL.create("sqlite", database=path.resolve().as_uri(), query={"mode": "ro", "uri": "true"})
    with (
        contextlib.closing(Database(sa.create_engine(url))) as backup,
        contextlib.closing(Database(create_engine(config))) as database,
    ):
        try:
            return backup.read(lambda source: database.write(_copy_tables, source))
        except (sa.exc.DBAPIError, alembic.util.CommandError) as error:
            raise InputError(f"{path}: nothing was restored: {error.__cause__ or error}") from error


def _copy_tables(target: sa.Connection, source: sa.Connection) -> dict[str, int]:
    """Copy at the schema revision of `source`, and then migrate `target` to the current one."""
    if sa.inspect(target).get_table_names():
        raise InputError(f"the database {target.engine.url} is not empty; stop the catalog and move it away")
    upgrade_schema(target, source.exec_driver_sql("SELECT version_num FROM alembic_version").scalar_one())
    metadata = sa.MetaData()
    metadata.reflect(target, only=lambda name, _: name != "alembic_version")
    row_counts = dict.fromkeys(metadata.tables, 0)
    for table in metadata.sorted_tables:
        result = source.execute(sa.select(table).execution_options(yield_per=_COPY_ROW_COUNT))
        for rows in result.mappings().partitions():
            target.execute(table.insert(), [dict(row) for row in rows])
            row_counts[table.name] += len(rows)
    upgrade_schema(target, "head")
    if target.dialect.name == "postgresql":
        for table in (schema.picks, schema.conflicting_picks):
            sequence = sa.func.pg_get_serial_sequence(table.name, "pick_id")
            target.execute(sa.select(sa.func.setval(sequence, sa.func.max(table.c.pick_id))))
    return row_counts
