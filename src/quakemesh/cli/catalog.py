"""`quakemesh catalog` and its maintenance commands."""

import time
from pathlib import Path
from typing import Annotated

import typer

from quakemesh.administration.network import get_login_name
from quakemesh.catalog import operators, rollout
from quakemesh.catalog.archive import archive_picks
from quakemesh.catalog.audit_log import insert_action, select_actions
from quakemesh.catalog.backup import restore_backup, write_backup
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import Database, open_database
from quakemesh.catalog.event_export import select_event_records, write_event_files
from quakemesh.catalog.server import run_catalog
from quakemesh.cli.network.options import refuse_existing_file
from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import stage_replacement
from quakemesh.formats.timestamps import format_time
from quakemesh.formats.toml_file import read_toml
from quakemesh.protocol.roster import read_roster
from quakemesh.service import run_service
from quakemesh.upgrade.repository import has_release

_ConfigOption = Annotated[
    Path | None, typer.Option("--config", help="The TOML file.", show_default="catalog.toml")
]

_DAY_S = 86_400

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
    with open_database(_read_config(context, config_file)) as database:
        print(database.write(operators.add_operator, name))
        _record_command(database, f"add-operator {name}")


@_commands.command()
def revoke_operator(context: typer.Context, name: str, config_file: _ConfigOption = None) -> None:
    """Invalidate an operator's token, with immediate effect."""
    with open_database(_read_config(context, config_file)) as database:
        database.write(operators.revoke_operator, name)
        _record_command(database, f"revoke-operator {name}")


@_commands.command()
def list_operators(context: typer.Context, config_file: _ConfigOption = None) -> None:
    """Print the operators' names."""
    with open_database(_read_config(context, config_file)) as database:
        for name in database.read(operators.select_operator_names):
            print(name)


@_commands.command("history")
def print_history(
    context: typer.Context,
    days: Annotated[int, typer.Option(min=1, help="How many days to show.")] = 30,
    config_file: _ConfigOption = None,
) -> None:
    """Print what each operator has read, and the maintenance commands that were run."""
    with open_database(_read_config(context, config_file)) as database:
        for item in database.read(select_actions, time.time() - days * _DAY_S):
            print(format_time(item.time), item.operator, item.action, sep="\t")


@_commands.command()
def export_event(
    context: typer.Context, event_id: str, output_directory: Path, config_file: _ConfigOption = None
) -> None:
    """Write an event's stations, picks, liveness and settings to a new directory, for `quakemesh replay`."""
    config = _read_config(context, config_file)
    roster = read_roster(config.roster_file, config.network_key)
    with open_database(config) as database:
        records = database.read(select_event_records, roster, event_id)
        output_directory.mkdir(mode=0o700, parents=True)
        summary = write_event_files(records, output_directory)
        _record_command(database, f"export-event {event_id} {output_directory}")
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
    with stage_replacement(output_file, mode=0o600) as path, open_database(config) as database:
        path.write_text(build_report(config, database, reference, records, cells, seed), "utf-8")
        _record_command(database, f"go-live-report {output_file}")
    print(f"Wrote {output_file}, which has the maps.")


@_commands.command("backup")
def create_backup(context: typer.Context, output_file: Path, config_file: _ConfigOption = None) -> None:
    """Write a snapshot of the database to a new file. The catalog may be running."""
    with open_database(_read_config(context, config_file)) as database:
        row_counts = write_backup(database, output_file)
        _record_command(database, f"backup {output_file}")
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
    row_counts = restore_backup(config, backup_file)
    with open_database(config) as database:
        _record_command(database, f"restore {backup_file}")
        for name in [] if keeps_operators else database.read(operators.select_operator_names):
            database.write(operators.revoke_operator, name)
            print(f"Operator {name!r} needs a new token from `add-operator`: it may have been revoked since.")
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
    roster = read_roster(config.roster_file, config.network_key)
    before_time = time.time() - keep_days * _DAY_S
    pick_count = 0
    with open_database(config) as database:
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
    with open_database(config) as database:
        database.write(rollout.start_rollout, release, time.time())
        _record_command(database, f"start-rollout {release}")
    print_rollout_status(context, config_file)


@_commands.command("roll-back")
def start_rollback(context: typer.Context, config_file: _ConfigOption = None) -> None:
    """Stop the rollout, and return the upgraded nodes to their previous release."""
    with open_database(_read_config(context, config_file)) as database:
        database.write(rollout.start_rollback)
        _record_command(database, "roll-back")
    print_rollout_status(context, config_file)


@_commands.command("rollout-status")
def print_rollout_status(context: typer.Context, config_file: _ConfigOption = None) -> None:
    """Print the progress of the rollout, and why it failed on any node."""
    config = _read_config(context, config_file)
    roster = read_roster(config.roster_file, config.network_key)
    with open_database(config) as database:
        if (current := database.read(rollout.find_rollout)) is None:
            raise InputError("no rollout has been started")
        print(f"Release {current.release}: {'stopped' if current.is_rolled_back else 'rolling out'}")
        for state, count in sorted(database.read(rollout.count_states).items()):
            print(f"{state}: {count} of {len(roster.sensor_indexes)} nodes")
        for node_index, failure in database.read(rollout.select_failures).items():
            print(f"{roster.get_node_id(node_index)} failed: {failure}")


def _record_command(database: Database, command: str) -> None:
    database.write(insert_action, f"(login {get_login_name()})", command)


def _read_config(context: typer.Context, config_file: Path | None) -> CatalogConfig:
    """--config is accepted both before and after the name of a maintenance command."""
    return read_toml(config_file or context.obj or Path("catalog.toml"), CatalogConfig)
