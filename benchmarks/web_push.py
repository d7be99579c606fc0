"""Times one push sender: `python -m benchmarks.web_push`. Needs Debian's nginx and libnginx-mod-http-echo.

The push service is nginx on loopback, with TLS, HTTP/2 and a delay, so no vendor's own time is included.
It logs each request, and the log is checked against the RFCs and decrypted after the timing.
"""

import asyncio
import os
import random
import statistics
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from types import SimpleNamespace

import msgspec
import typer
import uvloop

from quakemesh.gateway.push import connection
from quakemesh.gateway.push.sender import PushSender
from quakemesh.gateway.push.subscriptions import PushSubscription, SubscriptionStore
from quakemesh.warning.state import AlertVersion, WarningState
from support.gateway.https_proxy import run_nginx
from support.gateway.network import LATITUDE, Network
from support.gateway.push_devices import Device, create_push_setup
from support.waiting import cancel_task, wait_until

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


def _verify_requests(log_lines: Iterable[str], devices: dict[str, Device], event_id: str) -> float:
    """Exit unless each device got the alarm once. Return the Unix time of the last response."""
    messages, end_time = [], 0.0
    for line in log_lines:
        response_time, path, escaped_body, *header_values = line.rstrip("\n").split("\t")
        request = SimpleNamespace(
            headers=dict(zip(_HEADER_NAMES, header_values, strict=True)),
            body=escaped_body.encode().decode("unicode_escape").encode("latin-1"),
        )
        messages.append((path, devices[path].receive_request(request)["event_id"]))
        end_time = max(end_time, float(response_time))
    if sorted(messages) != sorted((path, event_id) for path in devices):
        raise SystemExit("a device got no message, a wrong one or a repeat")
    return end_time


async def _measure_alarms(sender: PushSender, log_file: Path, devices: dict[str, Device]) -> None:
    """The time ends with the last response, and so excludes the renewal of the key agreements."""
    network, rates = Network(), []
    with log_file.open() as log_lines:
        for event_id in ("first", "second"):
            delivery = network.issue_alert(event_id, magnitude=7.0)
            start_cpu_s, start_time = await _wait_until_idle(), time.time()
            sender.publish_update(
                WarningState(event_id, (AlertVersion(delivery.certificate, delivery.deadline),))
            )
            cpu_samples: list[tuple[float, float]] = []
            while len(cpu_samples) < 100 or cpu_samples[-1][1] - cpu_samples[-100][1] > _IDLE_CPU_SHARE:
                await asyncio.sleep(0.01)
                cpu_samples.append((time.time(), time.process_time()))
            end_time = _verify_requests(log_lines, devices, event_id)
            end_cpu_s = next(cpu_s for sample_time, cpu_s in cpu_samples if sample_time >= end_time)
            rates.append(len(devices) / (end_cpu_s - start_cpu_s))
            print(
                f"{len(devices):,} messages in {end_time - start_time:.2f} s, {rates[-1]:,.0f} per CPU second"
            )
    print(f"mean: {statistics.harmonic_mean(rates):.0f} messages per CPU second")


async def measure_push(directory: Path, count: int, response_delay_s: float) -> None:
    async with run_nginx(directory, **_build_service_directives(response_delay_s)) as (url, authority_file):
        connection.CERTIFICATE_FILE = authority_file
        catalog, config = create_push_setup(directory, url)
        paths = [f"/{os.urandom(76).hex()}" for _ in range(count)]
        devices = {path: Device(url + path, LATITUDE + 0.05 * round(random.gauss(0, 2))) for path in paths}
        config = msgspec.structs.replace(config, refresh_interval_s=3600)
        sender = PushSender(config, 0, directory / "shard.sqlite")
        async with catalog.serve_catalog():
            for device in devices.values():
                subscription = msgspec.convert(device.subscription, PushSubscription)
                await SubscriptionStore(config).save_subscription(subscription)
            start_cpu_s, task = time.process_time(), asyncio.create_task(sender.run(lambda: None))
            print(f"loading and preparing: {await _wait_until_idle() - start_cpu_s:.1f} CPU seconds")
        await cancel_task(task)
        sender, start_time = PushSender(config, 0, directory / "shard.sqlite"), time.monotonic()
        task = asyncio.create_task(sender.run(lambda: None))
        await wait_until(lambda: sender.build_status().is_ready)
        print(f"restart without the catalog: ready after {time.monotonic() - start_time:.2f} s")
        await _measure_alarms(sender, directory / "requests.log", devices)
        await cancel_task(task)


def main(count: int = 10_000, response_delay_s: float = 0.03) -> None:
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure_push(Path(directory), count, response_delay_s))


if __name__ == "__main__":
    typer.run(main)
