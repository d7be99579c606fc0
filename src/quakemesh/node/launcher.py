"""Runs a node as a whole process, from its configuration file."""

import contextlib
from functools import partial
from pathlib import Path

from quakemesh.formats.toml_file import read_toml
from quakemesh.member.endpoint import RevokedKeyError
from quakemesh.member.environment import Environment
from quakemesh.member.memory import configure_allocator, configure_collector
from quakemesh.member.roster_sync import ensure_roster, run_roster_sync, supply_roster
from quakemesh.node.config import NodeConfig
from quakemesh.node.revoked_backlog import upload_backlog
from quakemesh.node.runtime import NodeRuntime, NodeService, run_node
from quakemesh.node.sensors.factory import open_sensor
from quakemesh.node.status import StatusCollector, serve_status
from quakemesh.service import run_service
from quakemesh.side_jobs import run_with_restart

DEFAULT_CONFIG_FILE = Path("node.toml")


def launch_node(config_file: Path = DEFAULT_CONFIG_FILE) -> None:
    configure_allocator()
    configure_collector()
    run_service(run_configured_node(read_toml(config_file, NodeConfig)))


async def run_configured_node(config: NodeConfig) -> None:
    collector = StatusCollector(has_sensor=config.sensor is not None)
    blocks = None if config.sensor is None else open_sensor(config.sensor)
    async with serve_status(config.data_directory, collector), contextlib.AsyncExitStack() as stack:
        if config.monitoring is not None:
            # Imported here so that only nodes with this table load the HTTP server and the Prometheus client.
            from quakemesh.node.monitoring import serve_monitoring

            await stack.enter_async_context(serve_monitoring(config.monitoring, collector))
        unsaved_roster = None
        if config.catalog_url is not None:
            unsaved_roster = await ensure_roster(
                config.mesh, config.catalog_url, collector.record_roster_poll, partial(upload_backlog, config)
            )
        sync_roster = partial(_sync_roster, collector, unsaved_roster is None)
        services: list[NodeService] = [collector.attach_runtime, sync_roster]
        try:
            await run_node(
                config, blocks, supply_roster(Environment(observer=collector), unsaved_roster), services
            )
        except RevokedKeyError as error:
            await upload_backlog(config, (error.node_index, error.catalog_key))
            raise


async def _sync_roster(collector: StatusCollector, is_roster_saved: bool, runtime: NodeRuntime) -> None:
    config, record_poll = runtime.config, collector.record_roster_poll
    await run_with_restart(
        partial(
            run_roster_sync, config.mesh, config.catalog_url, runtime.endpoint, record_poll, is_roster_saved
        )
    )
