"""`quakemesh gateway`."""

import asyncio
import os
import signal
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from quakemesh.gateway.config import GatewayConfig, read_gateway_config
from quakemesh.gateway.server import run_gateway
from quakemesh.service import run_service


def register_commands(app: typer.Typer) -> None:
    app.command("gateway")(start_gateway)


def start_gateway(
    config_file: Annotated[Path, typer.Option("--config", help="The TOML file.")] = Path("gateway.toml"),
) -> None:
    """Run a gateway, which delivers alerts to subscribers. SIGUSR1 moves its pages away and stops it."""
    config = read_gateway_config(config_file)
    # Only Linux balances connections over sockets that share a port.
    if config.worker_count is None and sys.platform == "linux":
        config = msgspec.structs.replace(config, worker_count=len(os.sched_getaffinity(0)))
    if (upstream := config.upstream) is not None and upstream.history_file is None:
        # A stored history is not verified again, so each network has its own.
        name = f"{config_file.stem}.{upstream.network_key[:8].lower()}.history.msgpack"
        upstream = msgspec.structs.replace(upstream, history_file=config_file.parent / name)
        config = msgspec.structs.replace(config, upstream=upstream)
    run_service(_run_until_drained(config))


async def _run_until_drained(config: GatewayConfig) -> None:
    must_drain = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, must_drain.set)
    await run_gateway(config, must_drain=must_drain)
