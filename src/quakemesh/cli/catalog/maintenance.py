"""What the maintenance commands share: the configuration, the database and its history of commands."""

import contextlib
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated

import sqlalchemy as sa
import typer

from quakemesh.administration.network import get_login_name
from quakemesh.catalog.audit_log import insert_action
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import DATABASE_ERRORS, Database, open_database
from quakemesh.catalog.disk_reserve import release_reserve
from quakemesh.catalog.roster_archive import require_same_network, select_newest_roster
from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.protocol.roster import Roster, read_roster

ConfigOption = Annotated[
    Path | None, typer.Option("--config", help="The TOML file.", show_default="catalog.toml")
]

DAY_S = 86_400


@contextlib.contextmanager
def open_for_maintenance(config: CatalogConfig) -> Iterator[Database]:
    with release_reserve(config), open_database(config) as database:
        try:
            yield database
        except DATABASE_ERRORS as error:
            raise InputError(
                f"the database {database.engine.url} failed: {error.__cause__ or error}"
            ) from error


def commit_command(
    config: CatalogConfig, command: str, apply_change: Callable[[sa.Connection], None]
) -> None:
    """Commit a change together with its entry in the history."""

    def apply_command(connection: sa.Connection) -> None:
        insert_command(connection, command)
        apply_change(connection)

    with open_for_maintenance(config) as database:
        database.write(apply_command)


def record_command(database: Database, command: str) -> None:
    """For a command that copies data out, which must work even if the database is no longer writable."""
    try:
        database.write(insert_command, command)
    except DATABASE_ERRORS as error:
        print(f"quakemesh: `history` will lack this command: {error.__cause__ or error}", file=sys.stderr)


def insert_command(connection: sa.Connection, command: str) -> None:
    insert_action(connection, f"(login {get_login_name()})", command)


def read_newest_roster(config: CatalogConfig, database: Database) -> Roster:
    roster = read_roster(config.roster_file, config.network_key)
    database.read(require_same_network, roster)
    return database.read(select_newest_roster, roster)


def read_config(context: typer.Context, config_file: Path | None) -> CatalogConfig:
    """--config is accepted both before and after the name of a maintenance command."""
    return read_toml(config_file or context.obj or Path("catalog.toml"), CatalogConfig)
