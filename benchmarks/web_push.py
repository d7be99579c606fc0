"""Times one push sender. Needs Debian's nginx and libnginx-mod-http-echo.

The catalog, in its own process, has the whole city's list, and the sender takes one core's share of it. The
push service is nginx on loopback, with TLS, HTTP/2 and a delay, so no vendor's own time is included. It logs
each request, and the log is checked against the RFCs and decrypted after the timing.
"""

import asyncio
import gc
import multiprocessing
import os
import random
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import psutil
import uvloop

from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import insert_rows, open_database
from quakemesh.catalog.schema import push_subscriptions
from quakemesh.catalog.server import run_catalog
from quakemesh.gateway.config import DomainConfig, GatewayConfig, PageConfig, PushConfig, UpstreamConfig
from quakemesh.gateway.feed import PartnersUpdate
from quakemesh.gateway.push import connection
from quakemesh.gateway.push.assignment import RANGE_COUNT, RangeRoles, assign_ranges, plan_senders
from quakemesh.gateway.push.sender import PushSender
from quakemesh.gateway.push.subscriptions import compute_subscription_id, find_shard_index
from quakemesh.service import run_service
from support.gateway.https_proxy import run_nginx
from support.gateway.network import LATITUDE, LONGITUDE, Network, build_state
from support.gateway.push_devices import Device, create_push_setup
from support.waiting import cancel_task, wait_until

_DOMAIN_COUNT = 4
_LOAD_TIMEOUT_S = 600
_IDLE_CPU_SHARE = 0.02
_HEADER_NAMES = ("Authorization", "Content-Encoding", "TTL", "Urgency", "Topic")


def _build_service_directives(response_delay_s: float) -> dict[str, str]:
    header_variables = "\t".join(f"$http_{name.lower().replace('-', '_')}" for name in _HEADER_NAMES)
    return {
        "main_directives": "load_module /usr/lib/nginx/modules/ngx_http_echo_module.so; worker_processes 2;",
        "http_directives": f"log_format push '$msec\t$uri\t$request_body\t{header_variables}';",
        "location_directives": f"""
            access_log requests.log push if=$request_body;
            echo_read_request_body; echo_sleep {response_delay_s}; echo_status 201; echo -n "";
        """,
    }


async def _wait_until_idle() -> float:
    """Return this process's total CPU time."""
    previous_cpu_s = -1.0
    while (cpu_s := time.process_time()) - previous_cpu_s > _IDLE_CPU_SHARE:
        previous_cpu_s = cpu_s
        await asyncio.sleep(1)
    return cpu_s


def _plan_sender(push: PushConfig, gateway_count: int, worker_count: int) -> tuple[PushConfig, RangeRoles]:
    """Return the plan of the first gateway's first sender. No URL is contacted."""
    urls = [f"https://gateway-{index}.example.org" for index in range(gateway_count)]
    domains = tuple(DomainConfig(f"d{n}", tuple(urls[n::_DOMAIN_COUNT])) for n in range(_DOMAIN_COUNT))
    config = GatewayConfig(
        upstream=UpstreamConfig((), ""),
        worker_count=worker_count,
        page=PageConfig(domain=domains, gateway_url=urls[0]),
        push=msgspec.structs.replace(push, is_shared=True),
    )
    return plan_senders(config)[0], assign_ranges(config)


def _store_subscriptions(catalog: CatalogConfig, push: PushConfig, url: str, count: int) -> dict[str, Device]:
    """Return the sender's devices by path. The other senders' rows have the same size, but no own keys."""
    devices, rows, ranges, template = {}, [], set(push.shard_indexes or ()), Device("").subscription
    for _ in range(count):
        path = f"/{os.urandom(76).hex()}"
        key, subscription = compute_subscription_id(url + path), template | {"endpoint": url + path}
        if find_shard_index(key, RANGE_COUNT) in ranges:
            subscription = devices.setdefault(path, Device(url + path)).subscription
            subscription["area"] = [
                round(x + 0.05 * round(random.gauss(0, 2)), 2) for x in (LATITUDE, LONGITUDE)
            ]
        rows.append((key, msgspec.json.encode(subscription).decode()))
    rows.sort()
    with open_database(catalog) as database:
        database.write(insert_rows, push_subscriptions, ("id", "data"), rows)
    return devices


def _serve_catalog(config: CatalogConfig) -> None:
    run_service(run_catalog(config))


def _verify_requests(log_lines: Iterable[str], devices: dict[str, Device]) -> dict[str, dict[str, float]]:
    """Return the Unix time of each response, by message and path. Exit if a device got a message twice."""
    times: dict[str, dict[str, float]] = {}
    for line in log_lines:
        response_time, path, escaped_body, *header_values = line.rstrip("\n").split("\t")
        request = SimpleNamespace(
            headers=dict(zip(_HEADER_NAMES, header_values, strict=True)),
            body=escaped_body.encode().decode("unicode_escape").encode("latin-1"),
        )
        message_times = times.setdefault(devices[path].receive_request(request)["event_id"], {})
        if path in message_times:
            raise SystemExit("a device got a repeat")
        message_times[path] = float(response_time)
    return times


async def _measure_stalls(stalls_s: list[float]) -> None:
    """An alarm that arrives during a stall of the event loop waits for its end."""
    while True:
        start_time = time.monotonic()
        await asyncio.sleep(0.01)
        stalls_s.append(time.monotonic() - start_time - 0.01)


async def _start_sender(label: str, sender: PushSender, catalog: psutil.Process) -> asyncio.Task[None]:
    stalls_s: list[float] = []
    monitor = asyncio.create_task(_measure_stalls(stalls_s))
    start_time, start_cpu_s, catalog_cpu_s = (
        time.monotonic(),
        time.process_time(),
        sum(catalog.cpu_times()[:2]),
    )
    task = asyncio.create_task(sender.run(lambda: None))
    await wait_until(lambda: sender.build_status().is_ready, _LOAD_TIMEOUT_S)
    ready_s, cpu_s = time.monotonic() - start_time, await _wait_until_idle() - start_cpu_s
    await cancel_task(monitor)
    print(
        f"{label}: ready after {ready_s:.1f} s; CPU until idle {cpu_s:.1f} s, and the catalog's "
        f"{sum(catalog.cpu_times()[:2]) - catalog_cpu_s:.1f} s; longest stall {max(stalls_s):.2f} s"
    )
    return task


async def _measure_alarms(
    sender: PushSender, first_ranges: set[int], log_file: Path, devices: dict[str, Device], interval_s: float
) -> None:
    network, start_times, start_cpu_s = Network(), {}, time.process_time()
    for event_id in ("first", "second", "third"):
        await asyncio.sleep(interval_s * bool(start_times))
        state = build_state(network.issue_alert(event_id, magnitude=7.5))
        start_times[event_id] = time.time()
        sender.publish_update(state)
    cpu_s = await _wait_until_idle() - start_cpu_s
    print(f"{3 * len(devices) / cpu_s:,.0f} messages per CPU second")
    with log_file.open() as log_lines:
        times = _verify_requests(log_lines, devices)
    first_paths = [
        path
        for path, device in devices.items()
        if find_shard_index(compute_subscription_id(device.subscription["endpoint"]), RANGE_COUNT)
        in first_ranges
    ]
    for event_id, start_time in start_times.items():
        if missing_count := len(devices.keys() - times.get(event_id, {}).keys()):
            raise SystemExit(f"{missing_count} devices did not get the {event_id} alarm")
        results = []
        for label, paths in (("as first sender", first_paths), ("all", list(devices))):
            p50, p99 = np.percentile([times[event_id][path] - start_time for path in paths], (50, 99))
            results.append(f"{label} ({len(paths):,}) p50 {p50:.2f} s, p99 {p99:.2f} s")
        print(f"{event_id} alarm: {'; '.join(results)}")


async def measure_push(
    directory: Path,
    count: int,
    gateway_count: int,
    worker_count: int,
    response_delay_s: float,
    interval_s: float,
    down_urls: frozenset[str],
) -> None:
    async with run_nginx(directory, **_build_service_directives(response_delay_s)) as (url, authority_file):
        connection.CERTIFICATE_FILE = authority_file
        catalog, config = create_push_setup(directory, url)
        # The renewal of used key agreements would otherwise count toward the messages' CPU time.
        config, roles = _plan_sender(
            msgspec.structs.replace(config, refresh_interval_s=3600), gateway_count, worker_count
        )
        devices, shard_file = (
            _store_subscriptions(catalog.config, config, url, count),
            directory / "shard.sqlite",
        )
        gc.freeze()  # The devices are not the sender's objects.
        print(f"{len(devices):,} of {count:,} subscriptions")
        process = multiprocessing.get_context("spawn").Process(target=_serve_catalog, args=[catalog.config])
        process.start()
        try:
            await wait_until(catalog.is_healthy)
            senders = [PushSender(config, 0, shard_file, roles=roles) for _ in range(2)]
            await cancel_task(await _start_sender("first start", senders.pop(), psutil.Process(process.pid)))
            task = await _start_sender("restart", sender := senders.pop(), psutil.Process(process.pid))
            sender.publish_update(PartnersUpdate(down_urls))
            first_ranges = {index for index, urls in roles.items() if not urls or urls & down_urls}
            await _measure_alarms(sender, first_ranges, directory / "requests.log", devices, interval_s)
            await cancel_task(task)
        finally:
            process.terminate()
            process.join()


def main(
    count: int = 2_100_000,
    gateway_count: int = 8,
    worker_count: int = 8,
    response_delay_s: float = 0.03,
    interval_s: float = 6.0,
    has_down_domain: bool = False,
) -> None:
    down_urls = frozenset(["https://gateway-1.example.org"] * has_down_domain)
    with tempfile.TemporaryDirectory() as name:
        uvloop.run(
            measure_push(
                Path(name), count, gateway_count, worker_count, response_delay_s, interval_s, down_urls
            )
        )
