"""Measures how many of a quake's uploads one catalog process stores in a second.

Every node uploads three picks and a health report once. The requests are prepared in advance, and sent from
one core over `connection_count` concurrent connections. The catalog has the other cores.
"""

import asyncio
import contextlib
import os
import resource
import secrets
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from benchmarks.catalog_storm import start_catalog
from quakemesh.catalog.database import open_database
from quakemesh.catalog.pick_store import select_last_pick_id
from quakemesh.protocol.health import Activity, Health
from quakemesh.protocol.upload import UPLOAD_PATH, UPLOADS, Cursor, Upload
from quakemesh.protocol.upload_encryption import encrypt_request
from quakemesh.simulation.city import generate_city
from support.catalog.network import Network
from support.waiting import wait_until

PICK_COUNT = 3


def encode_request(network, node_index, now):
    picks = [network.build_pick(node_index, now - item, secrets.randbits(52)) for item in range(PICK_COUNT)]
    activity = Activity((), (("38ntuhnavi6392o", round(now * 1000)),))
    health = Health(0.01, "ok", 3, None, 1, True, 0, (1, 2, 3), uptime_s=600, activity=activity)
    upload = Upload(Cursor(), 1, tuple(picks), health=health)
    plaintext = UPLOADS.encode_request(network.keys[node_index], node_index, upload)
    body, _ = encrypt_request(network.roster.catalog_key, plaintext)
    return (
        f"POST {UPLOAD_PATH} HTTP/1.1\r\nHost: catalog\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
    )


async def send_requests(port, requests):
    while requests:
        request, response = requests.pop(), b""
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            writer.write(request)
            response = await reader.read()
        if response[9:12] != b"200":
            requests.append(request)


async def poll_events(network, durations_s):
    while True:
        await asyncio.sleep(0.5)
        start_time = time.monotonic()
        await network.fetch_json("/v1/events")
        durations_s.append(time.monotonic() - start_time)


async def measure_uploads(network, process, requests, connection_count):
    await wait_until(network.is_healthy)
    await asyncio.sleep(3)  # The workers start.
    count, start_time, start_cpu_s = len(requests), time.monotonic(), sum(process.cpu_times()[:2])
    read_durations_s = []
    reader = asyncio.create_task(poll_events(network, read_durations_s))
    await asyncio.gather(*(send_requests(network.config.port, requests) for _ in range(connection_count)))
    reader.cancel()
    print(f"a query: median {statistics.median(read_durations_s):.2f} s, worst {max(read_durations_s):.2f} s")
    duration_s, cpu_s = time.monotonic() - start_time, sum(process.cpu_times()[:2]) - start_cpu_s
    child_s = sum(
        sum(item.cpu_times()[:2]) for item in process.children() if "review" not in item.cmdline()[-1]
    )
    print(
        f"{count / duration_s:.0f} uploads/s, {1000 * cpu_s / count:.2f} ms each in the main process, "
        f"and {1000 * child_s / count:.2f} ms in its children"
    )


def main(node_count: int = 20_000, connection_count: int = 2000, worker_count: int | None = None):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    client_core, *catalog_cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        network = Network(
            Path(directory),
            generate_city(node_count, "citywide", 1).stations,
            upload_worker_count=worker_count,
        )
        requests = [encode_request(network, index, time.time()) for index in range(node_count)]
        os.sched_setaffinity(0, catalog_cores or [client_core])
        process = psutil.Process(start_catalog(stack, network).pid)
        os.sched_setaffinity(0, [client_core])
        uvloop.run(measure_uploads(network, process, requests, connection_count))
        with open_database(network.config) as database:
            assert database.read(select_last_pick_id) == PICK_COUNT * node_count
