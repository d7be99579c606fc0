"""`quakemesh catalog` and its maintenance commands."""

import contextlib
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import sqlalchemy as sa
import typer
from packaging.utils import canonicalize_version
from packaging.version import Version

from quakemesh.administration.network import get_login_name
from quakemesh.catalog import operators, rollout
from quakemesh.catalog.archive import archive_picks
from quakemesh.catalog.audit_log import insert_action, select_actions
from quakemesh.catalog.backup import restore_backup, write_backup
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import DATABASE_ERRORS, Database, open_database
from quakemesh.catalog.disk_reserve import release_reserve
from quakemesh.catalog.event_export import select_event_records, write_event_files
from quakemesh.catalog.node_store import select_node_statuses
from quakemesh.catalog.roster_archive import require_same_network, select_newest_roster
from quakemesh.catalog.server import run_catalog
from quakemesh.cli.network.options import IsConfirmed, refuse_existing_file
from quakemesh.errors import InputError, report_file_errors
from quakemesh.formats.atomic_file import stage_replacement
from quakemesh.formats.timestamps import format_time
from quakemesh.formats.toml_file import read_toml
from quakemesh.protocol.release_files import has_release
from quakemesh.protocol.rollout import Release
from quakemesh.protocol.roster import Roster, read_roster
from quakemesh.service import run_service

_ConfigOption = Annotated[
    Path | None, typer.Option("--config", help="The TOML file.", show_default="catalog.toml")
]

_DAY_S = 86_400
# Just after midnight, the review has yet to find the events of yesterday's last picks.
_REVIEW_DELAY_S_MAX = 900

_commands = typer.Typer()


def register_commands(app: typer.Typer) -> None:
    app.add_typer(_commands, name="catalog")


@_commands.callback(invoke_without_command=True)
def start_catalog(context: typer.Context, config_file: _ConfigOption = None) -> None:
    """Run the catalog, which stores every pick and event, or one of its maintenance commands."""
    context.obj = config_file
    if context.invoked_subcommand is None:
        run_service(run_catalog(_read_config(context, config_file)))


@_commands.command()
def add_operator(context: typer.Context, name: str, config_file: _ConfigOption = None) -> None:
    """Create an operator and print its token, which cannot be shown again."""

    def create_token(connection: sa.Connection) -> None:
        # Printed before the commit, so that no interruption leaves an operator whose token nobody has.
        print(operators.add_operator(connection, name), flush=True)

    _commit_command(_read_config(context, config_file), f"add-operator {name}", create_token)


@_commands.command()
def revoke_operator(context: typer.Context, name: str, config_file: _ConfigOption = None) -> None:
    """Invalidate an operator's token, with immediate effect."""
    config = _read_config(context, config_file)
    _commit_command(config, f"revoke-operator {name}", partial(operators.revoke_operator, name=name))


@_commands.command()
def list_operators(context: typer.Context, config_file: _ConfigOption = None) -> None:
    """Print the operators' names."""
    with _open_for_maintenance(_read_config(context, config_file)) as database:
        for name in database.read(operators.select_operator_names):
            print(name)


@_commands.command("history")
def print_history(
    context: typer.Context,
    days: Annotated[int, typer.Option(min=1, help="How many days to show.")] = 30,
    config_file: _ConfigOption = None,
) -> None:
    """Print what each operator has read, and the maintenance commands that were run."""
    with _open_for_maintenance(_read_config(context, config_file)) as database:
        for item in database.read(select_actions, time.time() - days * _DAY_S):
            print(format_time(item.time), item.operator, item.action, sep="\t")


@_commands.command()
def export_event(
    context: typer.Context, event_id: str, output_directory: Path, config_file: _ConfigOption = None
) -> None:
    """Write an event's stations, picks, liveness and settings to a new directory, for `quakemesh replay`."""
    config = _read_config(context, config_file)
    with _open_for_maintenance(config) as database:
        roster = _read_newest_roster(config, database)
        records = database.read(select_event_records, roster, event_id)
        if output_directory.exists():
            raise InputError(f"{output_directory}: File exists; choose a new directory")
        _record_command(database, f"export-event {event_id} {output_directory}")
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    with report_file_errors(output_directory), stage_replacement(output_directory, 0o700) as directory:
        directory.mkdir()
        summary = write_event_files(records, directory)
    print(f"Wrote {output_directory}\n{summary}", end="")


@_commands.command("go-live-report")
def write_go_live_report(
    context: typer.Context,
    output_file: Annotated[Path, typer.Argument(help="The HTML file to write.")],
    reference: Annotated[
        Path | None, typer.Option(help="The true quakes, as QuakeML or USGS GeoJSON.")
    ] = None,
    records: Annotated[
        Path | None, typer.Option(help="A directory of real accelerograms to try too.")
    ] = None,
    cells: Annotated[int, typer.Option(min=1, max=30, help="Cells along the map's longer side.")] = 8,
    seed: Annotated[int, typer.Option(min=0, help="Selects other quakes and noise.")] = 0,
    config_file: _ConfigOption = None,
) -> None:
    """Report where and how fast a quake would be caught, the alerts so far, and where a node helps most."""
    # Imported here so that a running catalog does not load the simulator.
    from quakemesh.cli.go_live import build_report

    config = _read_config(context, config_file)
    refuse_existing_file(output_file)
    with stage_replacement(output_file, mode=0o600) as path, _open_for_maintenance(config) as database:
        _record_command(database, f"go-live-report {output_file}")
        page, meets_requirements = build_report(config, database, reference, records, cells, seed)
        path.write_text(page, "utf-8")
    print(f"Wrote {output_file}, which has the maps.")
    if not meets_requirements:
        raise SystemExit("quakemesh: do not go live; see the requirements in the report")


@_commands.command("backup")
def create_backup(context: typer.Context, output_file: Path, config_file: _ConfigOption = None) -> None:
    """Write a snapshot of the database to a new file. The catalog may be running."""
    with _open_for_maintenance(_read_config(context, config_file)) as database:
        _record_command(database, f"backup {output_file}")
        row_counts = write_backup(database, output_file)
    print(f"Wrote {row_counts['picks']} picks and {row_counts['events']} events to {output_file}")


@_commands.command("restore")
def restore_database(
    context: typer.Context,
    backup_file: Path,
    keeps_operators: Annotated[
        bool,
        typer.Option("--keep-operators", help="Keep the tokens. Only if none was revoked since the backup."),
    ] = False,
    config_file: _ConfigOption = None,
) -> None:
    """Fill an empty database from a backup. The nodes then upload what the backup lacks."""
    config = _read_config(context, config_file)
    notices = []

    def amend_copy(connection: sa.Connection) -> None:
        if config.roster_file.exists():
            require_same_network(connection, read_roster(config.roster_file, config.network_key))
        _insert_command(connection, f"restore {backup_file}")
        for name in [] if keeps_operators else operators.select_operator_names(connection):
            operators.revoke_operator(connection, name)
            notices.append(
                f"Operator {name!r} needs a new token from `add-operator`: it may have been revoked since."
            )
        if release := rollout.pause_rollout(connection):
            notices.append(
                f"The rollout of release {release} is paused: it may have been stopped or resumed since. "
                f"Run `start-rollout {release}` or `roll-back`."
            )

    row_counts = restore_backup(config, backup_file, amend_copy)
    for notice in notices:
        print(notice)
    print(f"Restored {row_counts['picks']} picks and {row_counts['events']} events from {backup_file}")


@_commands.command("archive")
def archive_old_picks(
    context: typer.Context,
    output_directory: Path,
    keep_days: Annotated[int, typer.Option(min=0, help="Whole UTC days to keep, besides today.")] = 30,
    config_file: _ConfigOption = None,
) -> None:
    """Move old picks that belong to no event to compressed CSV files. The catalog may be running."""
    config = _read_config(context, config_file)
    before_time = time.time() - max(keep_days * _DAY_S, _REVIEW_DELAY_S_MAX)
    pick_count = 0
    with _open_for_maintenance(config) as database:
        roster = _read_newest_roster(config, database)
        _record_command(database, f"archive {output_directory} --keep-days {keep_days}")
        for path, file_pick_count in archive_picks(database, roster, output_directory, before_time):
            print(path)
            pick_count += file_pick_count
    print(f"Archived {pick_count} picks")


@_commands.command()
def start_rollout(context: typer.Context, release: str, config_file: _ConfigOption = None) -> None:
    """Upgrade the nodes in stages to a release from `quakemesh upgrade sign`."""
    config = _read_config(context, config_file)
    directory = config.data_directory / rollout.RELEASES_DIRECTORY_NAME
    if not has_release(directory, release):
        raise InputError(f"{directory} lacks release {release}; copy the output of `upgrade sign` there")
    start = partial(rollout.start_rollout, release=release, now=time.time())
    _commit_command(config, f"start-rollout {release}", start)
    print_rollout_status(context, config_file)


@_commands.command("roll-back")
def start_rollback(
    context: typer.Context,
    release: Annotated[str | None, typer.Argument(show_default="that of the current rollout")] = None,
    is_confirmed: IsConfirmed = False,
    config_file: _ConfigOption = None,
) -> None:
    """Withdraw a release: stop its rollout, and return the nodes that run it to their previous release."""
    try:
        msgspec.convert(release, Release | None)
    except msgspec.ValidationError as error:
        raise InputError(f"release {release!r} is not a version such as 0.3.0") from error
    config = _read_config(context, config_file)
    if release is not None and not is_confirmed:
        _confirm_older_release(config, release)
    command = "roll-back" if release is None else f"roll-back {release}"
    _commit_command(config, command, partial(rollout.start_rollback, release=release))
    print_rollout_status(context, config_file)


def _confirm_older_release(config: CatalogConfig, release: str) -> None:
    """The operator may mean the release to return to."""
    with _open_for_maintenance(config) as database:
        current = database.read(rollout.find_rollout)
    if current is not None and Version(release) < Version(current.release):
        typer.confirm(
            f"This does not return to {release}, but withdraws it. To withdraw {current.release}, "
            f"run `roll-back` without a release. Withdraw {release}?",
            abort=True,
        )


@_commands.command("rollout-status")
def print_rollout_status(context: typer.Context, config_file: _ConfigOption = None) -> None:
    """Print the progress of the rollout, and why it failed on any node."""
    config = _read_config(context, config_file)
    with _open_for_maintenance(config) as database:
        roster = _read_newest_roster(config, database)
        withdrawn_releases = database.read(rollout.select_withdrawn_releases)
        if (current := database.read(rollout.find_rollout)) is not None:
            print(f"Release {current.release}: {_describe_rollout(config, database, current)}")
        elif not withdrawn_releases:
            raise InputError("no rollout has been started")
        for state, count in sorted(database.read(rollout.count_states).items()):
            print(f"{state}: {count} of {len(roster.sensor_indexes)} nodes")
        release_counts = Counter(
            canonicalize_version(status.health.release or "")
            for status in database.read(select_node_statuses)
            if status.health and not roster.is_revoked(status.node_index)
        )
        for release in sorted(withdrawn_releases):
            count = release_counts[canonicalize_version(release)]
            if count or current is None or Version(release) > Version(current.release):
                print(f"Withdrawn release {release}: in the latest report of {count} members")
        for node_index, failure in database.read(rollout.select_failures).items():
            print(f"{roster.get_node_id(node_index)} failed: {failure}")


def _describe_rollout(config: CatalogConfig, database: Database, current: rollout.Rollout) -> str:
    if current.is_paused:
        return "paused by a restore; run `start-rollout` or `roll-back`"
    if current.is_rolled_back:
        return "stopped"
    directory = config.data_directory / rollout.RELEASES_DIRECTORY_NAME
    if not has_release(directory, current.release):
        return f"waiting, because {directory} lacks it or its signature has expired"
    if database.read(rollout.is_waiting_for_retry):
        return "waiting until the failed nodes have tried again; repeat `start-rollout` to go on without them"
    return "rolling out"


@contextlib.contextmanager
def _open_for_maintenance(config: CatalogConfig) -> Iterator[Database]:
    with release_reserve(config), open_database(config) as database:
        try:
            yield database
        except DATABASE_ERRORS as error:
            raise InputError(
                f"the database {database.engine.url} failed: {error.__cause__ or error}"
            ) from error


def _commit_command(
    config: CatalogConfig, command: str, apply_change: Callable[[sa.Connection], None]
) -> None:
    """Commit a change together with its entry in the history."""

    def apply_command(connection: sa.Connection) -> None:
        _insert_command(connection, command)
        apply_change(connection)

    with _open_for_maintenance(config) as database:
        database.write(apply_command)


def _record_command(database: Database, command: str) -> None:
    """For a command that copies data out, which must work even if the database is no longer writable."""
    try:
        database.write(_insert_command, command)
    except DATABASE_ERRORS as error:
        print(f"quakemesh: `history` will lack this command: {error.__cause__ or error}", file=sys.stderr)


def _insert_command(connection: sa.Connection, command: str) -> None:
    insert_action(connection, f"(login {get_login_name()})", command)


def _read_newest_roster(config: CatalogConfig, database: Database) -> Roster:
    roster = read_roster(config.roster_file, config.network_key)
    database.read(require_same_network, roster)
    return database.read(select_newest_roster, roster)


def _read_config(context: typer.Context, config_file: Path | None) -> CatalogConfig:
    """--config is accepted both before and after the name of a maintenance command."""
    return read_toml(config_file or context.obj or Path("catalog.toml"), CatalogConfig)
