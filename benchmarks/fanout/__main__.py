"""`local` runs everything on one machine. `origin`, `subscribers` and `report` run it across several.

An alert's event ID is the Unix time of its publication in milliseconds, so hosts need synchronized clocks.
"""

import asyncio
import contextlib
import math
import multiprocessing
import os
import socket
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import numpy as np
import psutil
import trustme
import typer
import uvloop

from benchmarks.fanout.servers import Publish, ServerOptions, start_brokers, start_gateway
from benchmarks.fanout.subscribers import (
    CONNECTIONS_PER_PROCESS,
    TLS_HOST_NAME,
    Load,
    Result,
    run_client_process,
)
from quakemesh.gateway.worker import raise_open_file_limit
from tests.gateway.support import Gateway, Network

_LOCAL_TIMEOUT_S = 900
_SETTLING_S = 4.0

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command("local")
def run_locally(
    server: Literal["quakemesh", "mosquitto", "nats"],
    server_cores: Annotated[str, typer.Option(help="Such as 0-3. Start this command on other cores.")],
    count: int = CONNECTIONS_PER_PROCESS,
    tls: bool = False,
    rounds: int = 7,
    interval_s: float = 2.0,
) -> None:
    """Time one server on loopback."""
    raise_open_file_limit(CONNECTIONS_PER_PROCESS + 2000)
    with tempfile.TemporaryDirectory() as directory:
        tls_files = write_certificates(Path(directory)) if tls else (None, None)
        options = ServerOptions(
            math.ceil(count / CONNECTIONS_PER_PROCESS), server_cores, Path(directory), *tls_files
        )
        _print_results(uvloop.run(_measure_server(server, options, count, rounds, interval_s)))


@app.command("certificates")
def write_certificates(directory: Path) -> tuple[Path, Path]:
    """Write server.pem (certificate and key) for gateways, and authority.pem for subscribers."""
    authority = trustme.CA()
    authority.issue_cert(TLS_HOST_NAME).private_key_and_cert_chain_pem.write_to_path(directory / "server.pem")
    authority.cert_pem.write_to_path(directory / "authority.pem")
    return directory / "server.pem", directory / "authority.pem"


@app.command("origin")
def run_origin(
    start_time: Annotated[float, typer.Option(help="The Unix time of the first alert.")],
    host: str = "127.0.0.1",
    port: int = 8469,
    rounds: int = 7,
    interval_s: float = 10.0,
) -> None:
    """Sign and publish alerts for chained gateways. /health gives the network key."""

    async def serve_alerts() -> None:
        origin = Gateway(Network(), host=host, port=port)
        await origin.start()
        await _publish_alerts(origin.network, origin.publish, start_time, rounds, interval_s)
        await origin.stop()

    uvloop.run(serve_alerts())


@app.command("subscribers")
def run_subscribers(
    gateways: Annotated[list[str], typer.Argument(metavar="HOST:PORT...")],
    count: Annotated[int, typer.Option()],
    end_time: Annotated[float, typer.Option(help="The Unix time at which to stop and write the output.")],
    output: Annotated[Path, typer.Option()],
    streams_per_subscriber: int = 1,
    authority_file: Path | None = None,
) -> None:
    """Hold subscribers, spread evenly over the gateways, and record each one's receipts."""
    addresses = [
        (socket.gethostbyname(host), int(port)) for host, port in (text.split(":") for text in gateways)
    ]
    with _start_clients(
        Load("quakemesh", addresses, streams_per_subscriber, authority_file), count, end_time
    ) as pipes:
        output.write_bytes(msgspec.json.encode([pipe.recv() for pipe in pipes]))


@app.command("report")
def print_report(files: list[Path]) -> None:
    """Combine the outputs of `subscribers`. Exits 1 if any subscriber missed an alert."""
    _print_results(
        [result for path in files for result in msgspec.json.decode(path.read_bytes(), type=list[Result])]
    )


async def _measure_server(
    kind: str, options: ServerOptions, count: int, rounds: int, interval_s: float
) -> list[Result]:
    network = Network()
    servers = start_gateway(network, options) if kind == "quakemesh" else start_brokers(kind, options)
    async with servers as (addresses, publish), contextlib.AsyncExitStack() as stack:
        await asyncio.sleep(_SETTLING_S + options.process_count)
        processes = psutil.Process().children(recursive=True)
        idle_bytes, start_time = _measure_memory_bytes(processes), time.time()
        clients = _start_clients(
            Load(kind, addresses, 1, options.authority_file), count, start_time + _LOCAL_TIMEOUT_S
        )
        pipes = await asyncio.to_thread(stack.enter_context, clients)
        await _publish_alerts(network, publish, time.time() + _SETTLING_S, rounds, interval_s)
        connection_kib = (_measure_memory_bytes(processes) - idle_bytes) / count / 1024
        print(f"{kind}: {connection_kib:.1f} KiB of RSS per subscriber")
        for pipe in pipes:
            pipe.send(None)
        return [pipe.recv() for pipe in pipes]


def _measure_memory_bytes(processes: list[psutil.Process]) -> int:
    return sum(process.memory_info().rss for process in processes)


async def _publish_alerts(
    network: Network, publish: Publish, start_time: float, rounds: int, interval_s: float
) -> None:
    for index in range(rounds):
        await asyncio.sleep(start_time + index * interval_s - time.time())
        publish(network.issue_alert(str(round(time.time() * 1000))))
    await asyncio.sleep(interval_s)


@contextlib.contextmanager
def _start_clients(load: Load, count: int, deadline: float) -> Iterator[list[Connection]]:
    """Yield a pipe to each connected process. It sends its result on any message, or at `deadline`."""
    context = multiprocessing.get_context("spawn")
    process_count = max(
        math.ceil(count * load.streams_per_subscriber / CONNECTIONS_PER_PROCESS), len(os.sched_getaffinity(0))
    )
    pipes = []
    with contextlib.ExitStack() as stack:
        for index in range(process_count):
            pipe, child_pipe = context.Pipe()
            arguments = (load, len(range(index, count, process_count)), index, deadline, child_pipe)
            process = context.Process(target=run_client_process, args=arguments)
            process.start()
            stack.callback(process.kill)
            child_pipe.close()
            pipes.append(pipe)
        start_times, end_times = zip(*(pipe.recv() for pipe in pipes), strict=True)
        duration_s = max(end_times) - min(start_times)
        print(f"connecting took {duration_s:.1f} s: {count / duration_s:,.0f} subscribers/s", flush=True)
        yield pipes


def _print_results(results: list[Result]) -> None:
    subscriber_count = sum(result.subscriber_count for result in results)
    histograms: defaultdict[str, Counter[int]] = defaultdict(Counter)
    for result in results:
        for payload, latency_counts in result.latency_counts.items():
            histograms[payload].update(latency_counts)
    print(
        f"{subscriber_count:,} subscribers; {sum(result.reconnect_count for result in results):,} reconnected"
    )
    print("  received   p50 ms   p99 ms  last ms")
    last_latencies_ms = []
    for _, histogram in sorted(histograms.items()):
        percentiles = np.percentile(list(histogram.elements()), [50, 99, 100])
        print(f"{histogram.total():10,}" + "".join(f"{value:9.0f}" for value in percentiles))
        last_latencies_ms.append(percentiles[-1])
    if not histograms or any(histogram.total() != subscriber_count for histogram in histograms.values()):
        raise SystemExit("at least one subscriber missed an alert or got a different payload")
    print(f"median: {1000 * subscriber_count / statistics.median(last_latencies_ms):,.0f} deliveries/s")


if __name__ == "__main__":
    app()
