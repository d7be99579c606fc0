"""Runs a node as a whole process, from its configuration file."""

from pathlib import Path

from quakemesh.formats.toml_file import read_toml
from quakemesh.node.config import NodeConfig
from quakemesh.node.roster_sync import ensure_roster, run_roster_sync
from quakemesh.node.runtime import NodeRuntime, run_node
from quakemesh.node.sensors.factory import open_sensor
from quakemesh.node.status import serve_status
from quakemesh.service import run_service

DEFAULT_CONFIG_FILE = Path("node.toml")


def launch_node(config_file: Path = DEFAULT_CONFIG_FILE) -> None:
    run_service(_run_configured_node(read_toml(config_file, NodeConfig)))


async def _run_configured_node(config: NodeConfig) -> None:
    blocks = None if config.sensor is None else open_sensor(config.sensor)
    if config.catalog_url is not None:
        await ensure_roster(config.mesh, config.catalog_url)
    await run_node(config, blocks, services=[serve_status, _sync_roster])


async def _sync_roster(runtime: NodeRuntime) -> None:
    config, endpoint = runtime.config, runtime.endpoint
    if config.catalog_url is not None:
        await run_roster_sync(config.mesh, config.catalog_url, endpoint.node.roster, endpoint.replace_roster)
