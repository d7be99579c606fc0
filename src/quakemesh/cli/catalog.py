"""`quakemesh catalog` and its maintenance commands."""

from pathlib import Path
from typing import Annotated

import typer

from quakemesh.catalog import operators
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import open_database
from quakemesh.catalog.server import run_catalog
from quakemesh.formats.toml_file import read_toml
from quakemesh.service import run_service

_ConfigOption = Annotated[
    Path | None, typer.Option("--config", help="The TOML file.", show_default="catalog.toml")
]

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


@_commands.command()
def revoke_operator(context: typer.Context, name: str, config_file: _ConfigOption = None) -> None:
    """Invalidate an operator's token, with immediate effect."""
    with open_database(_read_config(context, config_file)) as database:
        database.write(operators.revoke_operator, name)


@_commands.command()
def list_operators(context: typer.Context, config_file: _ConfigOption = None) -> None:
    """Print the operators' names."""
    with open_database(_read_config(context, config_file)) as database:
        for name in database.read(operators.select_operator_names):
            print(name)


def _read_config(context: typer.Context, config_file: Path | None) -> CatalogConfig:
    """--config is accepted both before and after the name of a maintenance command."""
    return read_toml(config_file or context.obj or Path("catalog.toml"), CatalogConfig)
