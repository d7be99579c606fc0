"""`quakemesh gateway` as a process with two workers, chained to another gateway."""

import asyncio
import contextlib
import json
import signal
import subprocess
import sys
import time

import aiohttp
import psutil
import pytest

from quakemesh.gateway import worker_pool
from quakemesh.gateway.subscription import read_events
from quakemesh.protocol.redaction import redact_certificate
from support.gateway.network import WEBHOOK_SECRET, open_stream
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, wait_until

COMMAND = (sys.executable, "-m", "quakemesh", "gateway", "--config")


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


async def read_current_versions(url):
    """Connect often enough to reach both workers."""
    versions = set()
    for _ in range(20):
        async with open_stream(url) as read_alert:
            versions.add((await read_alert())[1]["version"])
    return versions


@pytest.fixture
async def chained_gateway(network, gateway, tmp_path):
    port = find_free_port()
    config_file = tmp_path / "gateway.toml"
    config_file.write_text(
        f"port = {port}\nworker_count = 2\n"
        f'[upstream]\nurls = ["{gateway.url}"]\nnetwork_key = "{network.network_key}"\n'
    )
    process = await asyncio.create_subprocess_exec(*COMMAND, str(config_file))
    yield f"http://127.0.0.1:{port}", psutil.Process(process.pid)
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
    await process.wait()


async def test_chained_gateway_replaces_a_killed_worker_and_leaves_none_behind(
    network, gateway, chained_gateway, connect_client
):
    url, process = chained_gateway
    client = await connect_client(url)
    gateway.publish(delivery := network.issue_alert())
    assert await client.wait_for_alerts(1) == [redact_certificate(delivery.certificate)]

    killed_worker, _ = process.children()
    killed_worker.kill()
    await wait_until(lambda: has_exited(killed_worker))
    assert await read_current_versions(url) == {network.versions["a"]}

    workers = process.children()
    assert len(workers) == 2
    process.kill()
    await wait_until(lambda: all(map(has_exited, workers)))


async def test_restarted_chained_gateway_references_a_cap_message_that_no_upstream_replays(
    network, gateway, start_receiver, tmp_path
):
    receiver, config_file = await start_receiver(), tmp_path / "gateway.toml"
    config_file.write_text(
        f"port = {find_free_port()}\nworker_count = 1\n"
        f'[upstream]\nurls = ["{gateway.url}"]\nnetwork_key = "{network.network_key}"\n'
        f'[[webhook]]\nurl = "{receiver.url}"\nsecret = "{WEBHOOK_SECRET}"\nformat = "cap"\n'
    )
    for request_count, status in enumerate(("active", "cancelled"), start=1):
        gateway.publish(network.issue_alert(status=status, age_s=-TIMEOUT_S))
        process = await asyncio.create_subprocess_exec(*COMMAND, str(config_file))
        try:
            await receiver.wait_for_requests(request_count)
        finally:
            process.terminate()
            await process.wait()
        await gateway.stop()
        await gateway.start()
    alert, cancellation = receiver.requests
    assert f",{alert.headers['Webhook-Id']},".encode() in cancellation.body


async def test_stalled_worker_is_replaced(network, start_gateway, monkeypatch):
    monkeypatch.setattr(worker_pool, "STALL_TIMEOUT_S", 2.0)
    other_children = set(psutil.Process().children())
    gateway = await start_gateway(worker_count=2)
    stalled_worker, _ = set(psutil.Process().children()) - other_children
    stalled_worker.suspend()
    gateway.publish(network.issue_alert())
    assert await read_current_versions(gateway.url) == {network.versions["a"]}
    assert has_exited(stalled_worker)


async def test_pause_of_the_whole_gateway_replaces_no_worker(network, start_gateway, monkeypatch):
    monkeypatch.setattr(worker_pool, "STALL_TIMEOUT_S", 6.0)
    other_children = set(psutil.Process().children())
    gateway = await start_gateway(worker_count=2)
    workers = set(psutil.Process().children()) - other_children
    for worker in workers:
        worker.suspend()
    await asyncio.sleep(0.1)
    time.sleep(6.5)
    await asyncio.sleep(0.1)
    assert not any(map(has_exited, workers))
    for worker in workers:
        worker.resume()
    gateway.publish(network.issue_alert())
    assert await read_current_versions(gateway.url) == {network.versions["a"]}
    assert not any(map(has_exited, workers))


async def test_worker_that_stalls_while_it_starts_is_replaced(start_gateway, monkeypatch):
    monkeypatch.setattr(worker_pool, "STALL_TIMEOUT_S", 5.0)
    other_children = set(psutil.Process().children())
    start = asyncio.create_task(start_gateway(worker_count=2))
    stalled_worker, *_ = await wait_until(lambda: set(psutil.Process().children()) - other_children)
    stalled_worker.suspend()
    await asyncio.wait_for(start, TIMEOUT_S)
    assert has_exited(stalled_worker)


async def test_metrics_count_the_streams_of_all_workers(start_gateway, exit_stack):
    gateway = await start_gateway(worker_count=2)
    for _ in range(20):
        await exit_stack.enter_async_context(open_stream(gateway.url))
    metrics = ""
    async with asyncio.timeout(TIMEOUT_S):
        while "quakemesh_gateway_streams 20.0" not in metrics:
            await asyncio.sleep(0.1)
            async with aiohttp.request("GET", f"{gateway.url}/metrics") as response:
                metrics = await response.text()
    assert "quakemesh_gateway_can_warn 1.0" in metrics


def test_configuration_without_a_source_exits_2(tmp_path):
    config_file = tmp_path / "gateway.toml"
    config_file.write_text(f"port = {find_free_port()}\n")
    result = subprocess.run([*COMMAND, config_file], capture_output=True, text=True)
    assert result.returncode == 2
    assert f"{config_file}: expected exactly one of the tables [mesh] and [upstream]" in result.stderr


async def test_signal_drains_and_then_stops_the_gateway(chained_gateway, connect_client):
    async def is_draining():
        async with aiohttp.request("GET", f"{url}/v1/alerts") as response:
            return json.loads((await anext(read_events(response.content)))[1])["drain_s"] is not None

    url, process = chained_gateway
    await connect_client(url)
    assert not await is_draining()
    process.send_signal(signal.SIGUSR1)
    await wait_until(is_draining)
    await wait_until(lambda: has_exited(process))
