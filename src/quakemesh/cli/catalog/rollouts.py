"""Staged upgrades of the nodes, and their withdrawal."""

import time
from collections import Counter
from functools import partial
from typing import Annotated

import msgspec
import typer
from packaging.utils import canonicalize_version
from packaging.version import Version

from quakemesh.catalog import rollout
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import Database
from quakemesh.catalog.node_store import select_node_statuses
from quakemesh.cli.catalog.maintenance import (
    ConfigOption,
    commit_command,
    open_for_maintenance,
    read_config,
    read_newest_roster,
)
from quakemesh.cli.network.options import IsConfirmed
from quakemesh.errors import InputError
from quakemesh.protocol.release_files import has_release
from quakemesh.protocol.rollout import Release


def start_rollout(context: typer.Context, release: str, config_file: ConfigOption = None) -> None:
    """Upgrade the nodes in stages to a release from `quakemesh upgrade sign`."""
    config = read_config(context, config_file)
    directory = config.data_directory / rollout.RELEASES_DIRECTORY_NAME
    if not has_release(directory, release):
        raise InputError(f"{directory} lacks release {release}; copy the output of `upgrade sign` there")
    start = partial(rollout.start_rollout, release=release, now=time.time())
    commit_command(config, f"start-rollout {release}", start)
    print_rollout_status(context, config_file)


def start_rollback(
    context: typer.Context,
    release: Annotated[str | None, typer.Argument(show_default="that of the current rollout")] = None,
    is_confirmed: IsConfirmed = False,
    config_file: ConfigOption = None,
) -> None:
    """Withdraw a release: stop its rollout, and return the nodes that run it to their previous release."""
    try:
        msgspec.convert(release, Release | None)
    except msgspec.ValidationError as error:
        raise InputError(f"release {release!r} is not a version such as 0.3.0") from error
    config = read_config(context, config_file)
    if release is not None and not is_confirmed:
        _confirm_older_release(config, release)
    command = "roll-back" if release is None else f"roll-back {release}"
    commit_command(config, command, partial(rollout.start_rollback, release=release))
    print_rollout_status(context, config_file)


def _confirm_older_release(config: CatalogConfig, release: str) -> None:
    """The operator may mean the release to return to."""
    with open_for_maintenance(config) as database:
        current = database.read(rollout.find_rollout)
    if current is not None and Version(release) < Version(current.release):
        typer.confirm(
            f"This does not return to {release}, but withdraws it. To withdraw {current.release}, "
            f"run `roll-back` without a release. Withdraw {release}?",
            abort=True,
        )


def print_rollout_status(context: typer.Context, config_file: ConfigOption = None) -> None:
    """Print the progress of the rollout, and why it failed on any node."""
    config = read_config(context, config_file)
    with open_for_maintenance(config) as database:
        roster = read_newest_roster(config, database)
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
