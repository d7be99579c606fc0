"""Backups of the database, and the archive of old picks."""

import time
from pathlib import Path
from typing import Annotated

import sqlalchemy as sa
import typer

from quakemesh.catalog import operators, rollout
from quakemesh.catalog.archive import archive_picks
from quakemesh.catalog.backup import restore_backup, write_backup
from quakemesh.catalog.roster_archive import require_same_network
from quakemesh.cli.catalog.maintenance import (
    DAY_S,
    ConfigOption,
    insert_command,
    open_for_maintenance,
    read_config,
    read_newest_roster,
    record_command,
)
from quakemesh.protocol.roster import read_roster

# Just after midnight, the review has yet to find the events of yesterday's last picks.
_REVIEW_DELAY_S_MAX = 900


def create_backup(context: typer.Context, output_file: Path, config_file: ConfigOption = None) -> None:
    """Write a snapshot of the database to a new file. The catalog may be running."""
    with open_for_maintenance(read_config(context, config_file)) as database:
        record_command(database, f"backup {output_file}")
        row_counts = write_backup(database, output_file)
    print(f"Wrote {row_counts['picks']} picks and {row_counts['events']} events to {output_file}")


def restore_database(
    context: typer.Context,
    backup_file: Path,
    keeps_operators: Annotated[
        bool,
        typer.Option("--keep-operators", help="Keep the tokens. Only if none was revoked since the backup."),
    ] = False,
    config_file: ConfigOption = None,
) -> None:
    """Fill an empty database from a backup. The nodes then upload what the backup lacks."""
    config = read_config(context, config_file)
    notices = []

    def amend_copy(connection: sa.Connection) -> None:
        if config.roster_file.exists():
            require_same_network(connection, read_roster(config.roster_file, config.network_key))
        insert_command(connection, f"restore {backup_file}")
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


def archive_old_picks(
    context: typer.Context,
    output_directory: Path,
    keep_days: Annotated[int, typer.Option(min=0, help="Whole UTC days to keep, besides today.")] = 30,
    config_file: ConfigOption = None,
) -> None:
    """Move old picks that belong to no event to compressed CSV files. The catalog may be running."""
    config = read_config(context, config_file)
    before_time = time.time() - max(keep_days * DAY_S, _REVIEW_DELAY_S_MAX)
    pick_count = 0
    with open_for_maintenance(config) as database:
        roster = read_newest_roster(config, database)
        record_command(database, f"archive {output_directory} --keep-days {keep_days}")
        for path, file_pick_count in archive_picks(database, roster, output_directory, before_time):
            print(path)
            pick_count += file_pick_count
    print(f"Archived {pick_count} picks")
