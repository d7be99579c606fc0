"""The operators who may read the catalog, and what they have read."""

import time
from functools import partial
from typing import Annotated

import sqlalchemy as sa
import typer

from quakemesh.catalog import operators
from quakemesh.catalog.audit_log import select_actions
from quakemesh.cli.catalog.maintenance import (
    DAY_S,
    ConfigOption,
    commit_command,
    open_for_maintenance,
    read_config,
)
from quakemesh.formats.timestamps import format_time


def add_operator(context: typer.Context, name: str, config_file: ConfigOption = None) -> None:
    """Create an operator and print its token, which cannot be shown again."""

    def create_token(connection: sa.Connection) -> None:
        # Printed before the commit, so that no interruption leaves an operator whose token nobody has.
        print(operators.add_operator(connection, name), flush=True)

    commit_command(read_config(context, config_file), f"add-operator {name}", create_token)


def revoke_operator(context: typer.Context, name: str, config_file: ConfigOption = None) -> None:
    """Invalidate an operator's token, with immediate effect."""
    config = read_config(context, config_file)
    commit_command(config, f"revoke-operator {name}", partial(operators.revoke_operator, name=name))


def list_operators(context: typer.Context, config_file: ConfigOption = None) -> None:
    """Print the operators' names."""
    with open_for_maintenance(read_config(context, config_file)) as database:
        for name in database.read(operators.select_operator_names):
            print(name)


def print_history(
    context: typer.Context,
    days: Annotated[int, typer.Option(min=1, help="How many days to show.")] = 30,
    config_file: ConfigOption = None,
) -> None:
    """Print what each operator has read, and the maintenance commands that were run."""
    with open_for_maintenance(read_config(context, config_file)) as database:
        for item in database.read(select_actions, time.time() - days * DAY_S):
            print(format_time(item.time), item.operator, item.action, sep="\t")
