"""`quakemesh node` and `quakemesh node status`."""

from pathlib import Path
from typing import Annotated

import typer

from quakemesh.formats.toml_file import read_toml
from quakemesh.node.config import NodeConfig
from quakemesh.node.roster_sync import ensure_roster, run_roster_sync
from quakemesh.node.runtime import NodeRuntime, run_node
from quakemesh.node.sensors.factory import open_sensor
from quakemesh.node.status import check_node, serve_status
from quakemesh.service import run_service

_ConfigFile = Annotated[Path, typer.Option("--config", help="The TOML file.")]
_DEFAULT_CONFIG_FILE = Path("node.toml")


def register_commands(app: typer.Typer) -> None:
    node_app = typer.Typer()
    node_app.callback(invoke_without_command=True)(start_node)
    node_app.command("status")(print_status)
    app.add_typer(node_app, name="node")


def start_node(context: typer.Context, config_file: _ConfigFile = _DEFAULT_CONFIG_FILE) -> None:
    """Run a sensor node."""
    context.obj = config_file
    if context.invoked_subcommand is None:
        run_service(_run_configured_node(read_toml(config_file, NodeConfig)))


def print_status(context: typer.Context, config_file: _ConfigFile = _DEFAULT_CONFIG_FILE) -> None:
    """Check the running node's sensor, clock, peers, disk and backlog. Exits 1 if one needs attention."""
    config = read_toml(context.obj if config_file == _DEFAULT_CONFIG_FILE else config_file, NodeConfig)
    checks = check_node(config.data_directory)
    for name, result, advice in checks:
        print(f"{name:8} {'PROBLEM' if advice else 'ok':8} {result}")
        if advice:
            print(f"{'':17} {advice}")
    raise typer.Exit(int(any(check.advice for check in checks)))


async def _run_configured_node(config: NodeConfig) -> None:
    blocks = None if config.sensor is None else open_sensor(config.sensor)
    if config.catalog_url is not None:
        await ensure_roster(config.mesh, config.catalog_url)
    await run_node(config, blocks, services=[serve_status, _sync_roster])


async def _sync_roster(runtime: NodeRuntime) -> None:
    config, endpoint = runtime.config, runtime.endpoint
    if config.catalog_url is not None:
        await run_roster_sync(config.mesh, config.catalog_url, endpoint.node.roster, endpoint.replace_roster)
