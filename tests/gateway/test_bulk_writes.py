"""History and key downloads yield to alarms, and a full worker keeps room for those who need it."""

import asyncio
import socket

import aiohttp
import pytest
from msgspec.structs import replace

from quakemesh.gateway import bulk_writes, listener
from quakemesh.gateway.api import compute_version_key
from quakemesh.gateway.bulk_writes import WINDOW_BYTES, BulkPacer
from quakemesh.gateway.fanout import Fanout
from quakemesh.gateway.sources import build_keys_update
from support.gateway.network import open_stream
from support.gateway.separate_quakes import SeparateQuakes
from support.waiting import TIMEOUT_S, wait_until


@pytest.fixture
def network():
    return SeparateQuakes()


@pytest.fixture
def has_alarm_writes(monkeypatch):
    """An event that, while it is set, makes a later gateway's bulk writes see queued alarms."""
    event = asyncio.Event()
    monkeypatch.setattr(Fanout, "has_alarm_writes", lambda _fanout: event.is_set(), raising=False)
    return event


def publish_history(network, gateway, count):
    network.clock_offset_s = -100
    alerts = []
    for index in range(count):
        gateway.publish(delivery := replace(network.issue_alert(f"old{index}"), deadline=0.0))
        alerts.append(delivery.certificate.alert)
    network.clock_offset_s = 0
    return alerts


async def test_recent_expired_version_that_is_known_is_not_replayed(network, gateway):
    known, _ = publish_history(network, gateway, 2)
    async with open_stream(gateway.url, f"?known={compute_version_key('old0', known.version)}") as read_alert:
        assert (await read_alert())[1]["event_id"] == "old1"


async def test_history_follows_alarms_and_has_no_replaced_version(network, has_alarm_writes, start_gateway):
    publish_history(network, gateway := await start_gateway(), 100)
    gateway.publish(network.issue_alert("live"))
    has_alarm_writes.set()
    async with open_stream(gateway.url) as read_alert:
        assert (await read_alert())[1]["event_id"] == "live"
        gateway.publish(network.issue_alert("old0", status="cancelled"))
        assert (await read_alert())[1]["status"] == "cancelled"
        has_alarm_writes.clear()
        assert [(await read_alert())[1]["event_id"] for _ in range(99)] == [f"old{n}" for n in range(1, 100)]


async def test_slow_reader_gets_its_whole_history_once(network, gateway):
    publish_history(network, gateway, 120)
    with socket.socket() as stream:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        stream.connect(("127.0.0.1", gateway.config.port))
        reader, writer = await asyncio.open_connection(sock=stream, limit=4096)
        writer.write(b"GET /v1/alerts HTTP/1.1\r\n\r\n")
        await asyncio.sleep(0.2)
        gateway.publish(network.issue_alert("live", age_s=-600))
        event_ids = []
        async with asyncio.timeout(TIMEOUT_S):
            while len(event_ids) < 121:
                if (line := await reader.readline()).startswith(b'data: {"event_id"'):
                    event_ids.append(line.split(b'"')[3].decode())
        writer.close()
        await writer.wait_closed()
    assert sorted(event_ids) == sorted(["live", *(f"old{n}" for n in range(120))])
    assert event_ids[-1] != "live"


async def test_key_download_waits_for_alarms(network, has_alarm_writes, start_gateway):
    gateway, directory = await start_gateway(), bytes(3 * WINDOW_BYTES)
    gateway.publish(replace(build_keys_update(network.roster), signed_directory=directory))
    has_alarm_writes.set()
    async with aiohttp.request("GET", f"{gateway.url}/v1/keys") as response:
        download = asyncio.create_task(response.read())
        assert not (await asyncio.wait([download], timeout=0.5))[0]
        has_alarm_writes.clear()
        assert await download == directory


async def test_window_bounds_the_unacknowledged_bytes_and_serves_the_oldest_transfer(monkeypatch):
    monkeypatch.setattr(bulk_writes, "is_acknowledged", lambda descriptor: descriptor in acknowledged)
    monkeypatch.setattr(bulk_writes, "_ACKNOWLEDGEMENT_TIMEOUT_S", 2 * TIMEOUT_S)
    pacer, acknowledged, written = BulkPacer(lambda: False), set(), []
    for descriptor, start_time in enumerate((0, 0, 9, 2, 1)):
        pacer.submit_write(
            descriptor, lambda n=descriptor: written.append(n) or WINDOW_BYTES // 2, start_time
        )
    await asyncio.sleep(0.05)
    assert written == [0, 1]
    acknowledged.add(1)
    await wait_until(lambda: len(written) > 2)
    assert written == [0, 1, 4, 3]


@pytest.fixture
def request_stream(exit_stack):
    async def request(gateway, query="", address=None):
        headers = {"X-Forwarded-For": address} if address else {}
        url = f"{gateway.url}/v1/alerts{query}"
        return await exit_stack.enter_async_context(aiohttp.request("GET", url, headers=headers))

    return request


async def test_full_worker_admits_a_bounded_number_of_gateways(start_gateway, request_stream, monkeypatch):
    monkeypatch.setattr(listener, "_CHAINED_RESERVE_COUNT", 2, raising=False)
    gateway = await start_gateway(worker_connection_count_max=1)
    queries = ["", "", *3 * ["?chained=true"], ""]
    statuses = [(await request_stream(gateway, query)).status for query in queries]
    assert statuses == [200, 503, 200, 200, 503, 503]


@pytest.mark.parametrize("address_format", ["100.64.0.1", "2a00:0:0:{}::1"])
async def test_one_client_neither_keeps_a_worker_full_nor_evicts_backups(
    start_gateway, request_stream, address_format
):
    gateway = await start_gateway(worker_connection_count_max=10)
    backup = await request_stream(gateway, "?backup=true", "100.64.1.1")
    flood = [await request_stream(gateway, address=address_format.format(index)) for index in range(12)]
    assert [response.status for response in flood] == 9 * [200] + 3 * [503]
    for index in range(7):
        query = "?backup=true" * (index % 2)
        assert (await request_stream(gateway, query, f"100.64.2.{index}")).status == 200
    assert not backup.content.at_eof() and backup.content.exception() is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="many addresses look like many residents")
async def test_client_with_many_addresses_keeps_no_resident_out(start_gateway, request_stream):
    gateway = await start_gateway(worker_connection_count_max=10)
    for index in range(10):
        await request_stream(gateway, address=f"100.64.0.{index}")
    assert (await request_stream(gateway, address="100.64.1.1")).status == 200
