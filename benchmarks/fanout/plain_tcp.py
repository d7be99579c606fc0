"""Measures what a network path can carry, with no gateway: one small write to each of many connections.

Start `send` on one host and `receive` on another. Run several pairs, with one start time, to use more cores.
"""

import select
import socket
import struct
import time
from collections import defaultdict
from typing import Annotated

import numpy as np
import typer

from quakemesh.gateway.worker import LISTEN_BACKLOG, raise_open_file_limit

# The write rate and the start time of the round, padded to the size of a compact alert.
_MESSAGE = struct.Struct("<Id458x")
_BURST_SIZE = 32

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command("send")
def send_rounds(
    rates: Annotated[list[int], typer.Argument(help="Writes per second, one value for each round.")],
    start_time: Annotated[float, typer.Option(help="The Unix time of the first round.")],
    host: str = "127.0.0.1",
    port: int = 8468,
    count: int = 8000,
    interval_s: float = 5.0,
) -> None:
    """Accept `count` connections, and write one message to each in every round."""
    raise_open_file_limit(count + 100)
    with socket.create_server((host, port), backlog=LISTEN_BACKLOG) as server:
        server.settimeout(start_time - time.time())
        connections = [server.accept()[0] for _ in range(count)]
    for rate in rates:
        message = _MESSAGE.pack(rate, start_time)
        for offset in range(0, count, _BURST_SIZE):
            if (delay_s := start_time + offset / rate - time.time()) > 0:
                time.sleep(delay_s)
            for connection in connections[offset : offset + _BURST_SIZE]:
                connection.sendall(message)
        print(f"rate {rate:9,}: wrote {count / (time.time() - start_time):,.0f} messages/s", flush=True)
        start_time += interval_s
    time.sleep(max(start_time - time.time(), 0))


@app.command("receive")
def receive_rounds(
    host: str = "127.0.0.1", port: int = 8468, count: int = 8000, timeout_s: float = 30
) -> None:
    """Print the times from the start of each round to its receipts, once the sender has closed."""
    raise_open_file_limit(count + 100)
    epoll, connections = select.epoll(), {}
    for _ in range(count):
        connection = socket.create_connection((host, port))
        connections[connection.fileno()] = connection
        epoll.register(connection, select.EPOLLIN)
    latencies_s = defaultdict(list)
    while connections and (events := epoll.poll(timeout_s)):
        for descriptor, _ in events:
            if message := connections[descriptor].recv(_MESSAGE.size, socket.MSG_WAITALL):
                rate, start_time = _MESSAGE.unpack(message)
                latencies_s[start_time, rate].append(time.time() - start_time)
            else:
                connections.pop(descriptor).close()
        time.sleep(0.001)  # As the benchmark's subscribers do.
    for (_, rate), values in sorted(latencies_s.items()):
        p50, p99, last = 1000 * np.percentile(values, [50, 99, 100])
        print(f"rate {rate:9,}: {len(values):,} received; p50 {p50:.0f}, p99 {p99:.0f}, last {last:.0f} ms")


if __name__ == "__main__":
    app()
