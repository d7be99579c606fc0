"""`local` runs everything on one machine. `origin`, `gateway` and `subscribers` run it across several."""

import asyncio
import contextlib
import math
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path
from typing import Annotated, Literal

import psutil
import typer
import uvloop

from benchmarks.fanout.hosts import run_gateway_host, run_subscriber_host
from benchmarks.fanout.origin import Origin, RunOptions
from benchmarks.fanout.rounds import SETTLING_S, print_report, publish_alerts
from benchmarks.fanout.servers import ServerOptions, start_brokers, start_gateway
from benchmarks.fanout.subscribers import (
    CONNECTIONS_PER_PROCESS,
    Load,
    collect_results,
    create_credentials,
    start_clients,
)
from quakemesh.gateway.worker import raise_open_file_limit
from tests.gateway.support import Network

_TIMEOUT_S = 900.0
_ORIGIN_PORT = 8468

OriginUrl = Annotated[str, typer.Argument(help=f"Such as http://127.0.0.1:{_ORIGIN_PORT}.")]
Cores = Annotated[str, typer.Option(help="Such as 0-3. Start this command on other cores.")]

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command("local")
def run_locally(
    server: Literal["quakemesh", "mosquitto", "nats"],
    server_cores: Cores,
    count: int = CONNECTIONS_PER_PROCESS,
    tls: bool = False,
    rounds: int = 7,
    interval_s: float = 2.0,
) -> None:
    """Time one server on loopback."""
    raise_open_file_limit(CONNECTIONS_PER_PROCESS + 2000)
    process_count = math.ceil(count / CONNECTIONS_PER_PROCESS)
    credentials = create_credentials() if tls else None
    with tempfile.TemporaryDirectory() as directory:
        options = ServerOptions(process_count, server_cores, Path(directory), credentials)
        uvloop.run(_measure_server(server, options, count, rounds, interval_s))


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


async def _measure_server(
    kind: str, options: ServerOptions, count: int, rounds: int, interval_s: float
) -> None:
    network = Network()
    servers = start_gateway(network, options) if kind == "quakemesh" else start_brokers(kind, options)
    async with servers as (addresses, publish), contextlib.AsyncExitStack() as stack:
        await asyncio.sleep(SETTLING_S + options.process_count)
        processes = psutil.Process().children(recursive=True)
        idle_bytes, idle_cpu_s = _measure_usage(processes)
        clients = start_clients(
            Load(kind, addresses, count, 1, options.credentials), time.time() + _TIMEOUT_S
        )
        pipes = await asyncio.to_thread(stack.enter_context, clients)
        accept_rate = count / (_measure_usage(processes)[1] - idle_cpu_s)
        payloads = await publish_alerts(network, publish, time.time() + SETTLING_S, rounds, interval_s)
        connection_kib = (_measure_usage(processes)[0] - idle_bytes) / count / 1024
        print(f"{kind}: {connection_kib:.1f} KiB of RSS each; {accept_rate:,.0f} accepted per CPU second")
        print_report(collect_results(pipes), count, payloads, [0] * rounds)


def _measure_usage(processes: list[psutil.Process]) -> tuple[int, float]:
    """Return the total RSS in bytes and CPU time in seconds."""
    return (
        sum(process.memory_info().rss for process in processes),
        sum(process.cpu_times().user + process.cpu_times().system for process in processes),
    )


if __name__ == "__main__":
    app()
