"""Times one alert to many real connections.

`local` and `sequence` run on one machine. `origin`, `gateway` and `subscribers` run across several.
"""

import asyncio
import math
import tempfile
import time
from collections.abc import Awaitable
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer
import uvloop

from benchmarks.fanout.comparison import compare_servers
from benchmarks.fanout.hosts import run_gateway_host, run_subscriber_host
from benchmarks.fanout.origin import Origin, RunOptions
from benchmarks.fanout.path import create_path
from benchmarks.fanout.recording import record_versions
from benchmarks.fanout.sequence import SequenceOptions, measure_alarms
from benchmarks.fanout.servers import ServerOptions
from benchmarks.fanout.subscribers import (
    CONNECTIONS_PER_PROCESS,
    create_credentials,
)
from quakemesh.gateway.worker import raise_open_file_limit
from quakemesh.simulation.cluster.page_streams import PAGE_QUERY

_TIMEOUT_S = 900.0
_ORIGIN_PORT = 8468

ServerKind = StrEnum("ServerKind", ["quakemesh", "nats", "mosquitto", "kernel"])
Stage = StrEnum("Stage", ["nats", "lossless", "bottleneck", "lossy", "paused", "killed"])
OriginUrl = Annotated[str, typer.Argument(help=f"Such as http://127.0.0.1:{_ORIGIN_PORT}.")]
Cores = Annotated[str, typer.Option(help="Such as 0-3. Start this command on other cores.")]

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command("local")
def run_locally(
    servers: list[ServerKind],
    server_cores: Cores,
    count: int = CONNECTIONS_PER_PROCESS,
    tls: bool = False,
    rounds: int = 7,
    interval_s: float = 2.0,
) -> None:
    """Time servers on loopback. `kernel` only writes as many bytes as the gateway, and never encrypts."""
    raise_open_file_limit(CONNECTIONS_PER_PROCESS + 2000)
    process_count = math.ceil(count / CONNECTIONS_PER_PROCESS)
    credentials = create_credentials() if tls else None
    with tempfile.TemporaryDirectory() as directory:
        options = ServerOptions(process_count, server_cores, Path(directory), credentials)
        uvloop.run(compare_servers([kind.value for kind in servers], options, count, rounds, interval_s))


@app.command("record")
def record_sequence(versions_file: Path, magnitude: float = 6.5, seed: int = 1) -> None:
    """Write the versions that the detector issues for a generated quake."""
    versions_file.write_bytes(msgspec.json.encode(record_versions(magnitude, seed)))


@app.command("sequence")
def run_sequence(
    versions_files: list[Path],
    server_core: Annotated[int, typer.Option(help="Start this command on three or more other cores.")],
    stage: Annotated[list[Stage], typer.Option(help="Can be repeated. `killed` must be the last.")],
    count: int = 32_800,
    bottleneck_mbit_s: float = 150.0,
    loss_percent: float = 1.0,
    query: Annotated[str, typer.Option(help="The streams' format and threshold.")] = PAGE_QUERY,
    domains: Annotated[bool, typer.Option(help="Without them, no backup is promoted.")] = True,
    writes_per_s_max: Annotated[float, typer.Option(help="For each of the four gateways.")] = math.inf,
    namespace_prefix: str = "quakemesh-fanout",
) -> None:
    """Time the alarms of recorded quakes for one core's share of the city. It needs root.

    `lossy`, `paused` and `killed` play only the first quake. The last two stop one of four gateways.
    """
    options = SequenceOptions(versions_files, stage, count, bottleneck_mbit_s, loss_percent, query, domains)
    with tempfile.TemporaryDirectory() as directory, create_path(namespace_prefix, [server_core]) as path:
        servers = ServerOptions(1, str(server_core), Path(directory), create_credentials(), writes_per_s_max)
        uvloop.run(measure_alarms(options, servers, path))


@app.command("origin")
def run_origin(
    count: Annotated[int, typer.Option(min=1, help="Subscribers on all hosts together.")],
    gateway_count: Annotated[int, typer.Option(min=1)],
    subscriber_host_count: Annotated[int, typer.Option(min=1)],
    group_count: Annotated[
        int, typer.Option(min=1, help="A subscriber host uses one group of gateways.")
    ] = 1,
    streams_per_subscriber: Annotated[int, typer.Option(min=1, max=2, help="The second is a backup.")] = 2,
    tls: bool = False,
    rounds: Annotated[int, typer.Option(help="Alerts with every gateway alive.")] = 5,
    kill: Annotated[
        list[int] | None, typer.Option(help="Adds an alert that kills this many gateways. Can be repeated.")
    ] = None,
    interval_s: float = 6.0,
    host: str = "127.0.0.1",
    port: int = _ORIGIN_PORT,
    timeout_s: float = _TIMEOUT_S,
) -> None:
    """Wait for all hosts, publish the alerts and print the result. Exits 1 if any subscriber missed one."""
    kill_counts = [0] * rounds + (kill or [])
    if gateway_count < max(sum(kill_counts) + 1, streams_per_subscriber):
        raise typer.BadParameter("--gateway-count is too low for --kill or --streams-per-subscriber")
    if gateway_count % group_count or subscriber_host_count % group_count:
        raise typer.BadParameter("--group-count must divide --gateway-count and --subscriber-host-count")
    options = RunOptions(
        count,
        streams_per_subscriber,
        gateway_count,
        subscriber_host_count,
        group_count,
        kill_counts,
        interval_s,
        tls,
    )

    async def serve_hosts() -> None:
        await Origin(options, host, port).run()

    _run_with_timeout(serve_hosts(), timeout_s)


@app.command("gateway")
def run_gateway(
    origin_url: OriginUrl,
    server_cores: Cores,
    host: str = "127.0.0.1",
    port: int = 8470,
    writes_per_s_max: float = math.inf,
    timeout_s: float = _TIMEOUT_S,
) -> None:
    """Run one gateway, chained to the origin."""
    _run_with_timeout(run_gateway_host(origin_url, host, port, server_cores, writes_per_s_max), timeout_s)


@app.command("subscribers")
def run_subscribers(origin_url: OriginUrl, timeout_s: float = _TIMEOUT_S) -> None:
    """Hold one host's share of the subscribers, and send each one's receipts to the origin."""
    _run_with_timeout(run_subscriber_host(origin_url, time.time() + timeout_s), timeout_s)


def _run_with_timeout(job: Awaitable[None], timeout_s: float) -> None:
    try:
        uvloop.run(asyncio.wait_for(job, timeout_s))
    except TimeoutError:
        raise SystemExit(f"the run did not finish within --timeout-s {timeout_s:g}") from None
