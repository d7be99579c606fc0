import asyncio
import contextlib
import json
import shutil
import socket
import ssl
import struct
import subprocess
import time
from pathlib import Path

import aiohttp
import msgspec
import pytest
import trustme

from quakemesh.errors import InputError
from quakemesh.gateway import fanout, feed, listener, worker
from quakemesh.gateway.batch import Batch
from quakemesh.gateway.config import TlsConfig
from quakemesh.gateway.subscription import read_events
from quakemesh.member.endpoint import MeshConfig
from quakemesh.protocol.orders import OrderRequest, sign_order
from support.gateway.network import LATITUDE, LONGITUDE, Network, open_stream
from support.waiting import TIMEOUT_S, wait_until
from tests.http.test_malformed_bodies import assert_bodies_are_refused


async def send_request(gateway, *parts):
    reader, writer = await asyncio.open_connection("127.0.0.1", gateway.config.port)
    for part in parts:
        writer.write(part)
        await asyncio.sleep(0.001)
    status_line = await asyncio.wait_for(reader.readline(), TIMEOUT_S)
    writer.close()
    return status_line


@pytest.fixture
def tls(tmp_path):
    """The server's configuration and a client context that trusts it."""
    authority = trustme.CA()
    path = tmp_path / "server.pem"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(path)
    client_context = ssl.create_default_context()
    authority.configure_trust(client_context)
    return TlsConfig(path, path), client_context


async def test_expired_alert_has_its_own_event_type(network, gateway):
    gateway.publish(network.issue_alert("old", age_s=31))
    gateway.publish(network.issue_alert("new"))
    async with open_stream(gateway.url) as read_alert:
        events = [await read_alert(), await read_alert()]
    assert [(name, record["event_id"]) for name, record in events] == [("expired", "old"), ("alert", "new")]


async def test_responses_hold_no_member_position_site_or_address(network, gateway):
    gateway.publish(network.issue_alert())
    async with open_stream(gateway.url) as read_alert:
        content = json.dumps(await read_alert()).encode()
    for path in ("/health", "/v1/keys", "/v1/epochs"):
        async with aiohttp.request("GET", gateway.url + path, raise_for_status=True) as response:
            content += await response.read()
    assert network.members[0].public_key in content
    for secret in (
        b"122.23",
        *(struct.pack(f"{order}d", -122.23456) for order in "<>"),
        b"home-",
        b"node-",
        b"127.9.8.7",
    ):
        assert secret not in content


async def test_stream_reports_when_the_network_cannot_warn(gateway):
    async with aiohttp.request("GET", f"{gateway.url}/v1/alerts") as response:
        events = read_events(response.content)
        assert json.loads((await anext(events))[1])["can_warn"] is True
        gateway.can_warn = False
        assert json.loads((await anext(events))[1])["can_warn"] is False


def test_status_of_a_stalled_source_times_out(monkeypatch):
    monkeypatch.setattr(feed, "STATUS_TIMEOUT_S", 0.01)
    state = feed.FeedState()
    state.apply_update(feed.StatusUpdate(can_warn=True))
    time.sleep(0.02)
    assert not state.can_warn


@pytest.mark.parametrize("use_tls", [False, True])
async def test_stalled_reader_delays_nobody_and_skips_versions(
    network, start_gateway, connect_client, tls, use_tls
):
    server_tls, client_context = tls if use_tls else (None, None)
    gateway = await start_gateway(tls=server_tls)
    client = await connect_client(gateway.url, ssl_context=client_context)

    def open_stalled_stream():
        stream = socket.socket()
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        stream.settimeout(TIMEOUT_S)
        stream.connect(("127.0.0.1", gateway.config.port))
        with client_context.wrap_socket(stream, server_hostname="127.0.0.1") if use_tls else stream as stream:
            stream.sendall(b"GET /v1/alerts HTTP/1.1\r\n\r\n")
            stream.recv(1)
            return stream.makefile("rb")

    def read_versions(lines):
        versions = []
        while network.versions["a"] not in versions:
            if (line := next(lines)).startswith(b'data: {"event_id"'):
                versions.append(json.loads(line.removeprefix(b"data: "))["version"])
        return versions

    version_count = 200
    with await asyncio.to_thread(open_stalled_stream) as stalled_stream:
        for count in range(1, version_count + 1):
            gateway.publish(network.issue_alert())
            await client.wait_for_alerts(count)
        versions = await asyncio.to_thread(read_versions, stalled_stream)
    assert versions == sorted(set(versions))
    assert len(versions) < version_count / 4


async def test_new_connection_waits_for_alarms_but_not_for_updates(network, gateway, monkeypatch):
    """The fan-out yields after each write, so an event loop that accepted at once would answer first."""
    write_counts, write_frame = [], Batch.write_frame
    monkeypatch.setattr(fanout, "BATCH_SIZE", 1)
    stream_count = 50
    async with contextlib.AsyncExitStack() as stack:
        readers = [
            await stack.enter_async_context(open_stream(gateway.url, f"?area={LATITUDE},{LONGITUDE}"))
            for _ in range(stream_count)
        ]
        frames, connection_made = [], listener.Connection.connection_made

        def record_frame(batch, frame):
            frames.append(frame)
            write_frame(batch, frame)

        def record_connection(connection, transport):
            write_counts.append(sum(frame.startswith(b"event: alert") for frame in frames))
            connection_made(connection, transport)

        monkeypatch.setattr(Batch, "write_frame", record_frame)
        monkeypatch.setattr(listener.Connection, "connection_made", record_connection)
        for _ in ("alarm", "update"):
            gateway.publish(network.issue_alert())
            stack.enter_context(socket.create_connection(("127.0.0.1", gateway.config.port)))
            for read_alert in readers:
                await read_alert()
    assert stream_count <= write_counts[0] <= write_counts[1] < 2 * stream_count


async def test_renewed_certificate_is_served_without_a_restart(start_gateway, tls, monkeypatch):
    async def is_trusted():
        with contextlib.suppress(aiohttp.ClientConnectorCertificateError):
            async with aiohttp.request("GET", f"{gateway.url}/health", ssl=client_context):
                return True

    monkeypatch.setattr(worker, "CERTIFICATE_RELOAD_INTERVAL_S", 0.1)
    gateway = await start_gateway(tls=tls[0])
    authority, client_context = trustme.CA(), ssl.create_default_context()
    authority.configure_trust(client_context)
    assert not await is_trusted()
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(tls[0].key_file)
    await wait_until(is_trusted)


async def test_malformed_bodies_are_refused(network, start_gateway):
    gateway = await start_gateway(mesh=MeshConfig(network.network_key, Path(), Path()), upstream=None)
    for path in ("/v1/orders", "/v1/explanation"):
        await assert_bodies_are_refused(gateway.url + path)


async def test_tls_port_drops_plain_requests_and_idle_handshakes(start_gateway, tls, monkeypatch):
    monkeypatch.setattr(listener, "REQUEST_HEAD_TIMEOUT_S", 0.1)
    gateway = await start_gateway(tls=tls[0])
    assert b"HTTP" not in await send_request(gateway, b"GET /v1/alerts HTTP/1.1\r\n\r\n")
    assert await send_request(gateway) == b""


@pytest.mark.parametrize(
    "query",
    [
        "area=north",
        "area=1",
        "area=nan,0",
        "area=91,0",
        "format=xml",
        "backup=1",
        "since=-1",
        "alarm_intensity=nan",
        "alarm_intensity=0",
    ],
)
async def test_invalid_stream_query_is_refused_with_the_cause(gateway, query):
    async with aiohttp.request("GET", f"{gateway.url}/v1/alerts?{query}") as response:
        assert response.status == 400
        assert (await response.text()).startswith(query.partition("=")[0] + ": expected")


async def test_request_may_arrive_byte_by_byte(gateway):
    request = b"GET /v1/alerts?area=37.8%2C-122.2 HTTP/1.1\r\nHost: x\r\n\r\n"
    assert b" 200 " in await send_request(gateway, *(bytes([byte]) for byte in request))


async def test_oversized_request_is_refused(gateway):
    assert b" 431 " in await send_request(gateway, b"GET /" + b"a" * listener.REQUEST_HEAD_BYTES_MAX)


async def test_incomplete_request_times_out(gateway, monkeypatch):
    monkeypatch.setattr(listener, "REQUEST_HEAD_TIMEOUT_S", 0.1)
    assert await send_request(gateway, b"GET /v1/al") == b""


@pytest.mark.parametrize("path", ["/health", "/missing"])
async def test_stream_can_follow_another_request_of_one_session(gateway, path):
    async with aiohttp.ClientSession(gateway.url) as session:
        await (await session.get(path)).read()
        async with session.get("/v1/alerts") as response:
            assert response.content_type == "text/event-stream"


async def test_full_worker_refuses_streams_and_answers_health_checks(start_gateway):
    gateway = await start_gateway(worker_connection_count_max=1)
    async with open_stream(gateway.url):
        assert b" 503 " in await send_request(gateway, b"GET /v1/alerts HTTP/1.1\r\n\r\n")
        async with aiohttp.request("GET", f"{gateway.url}/health") as response:
            assert (await response.json())["stream_count"] == 1


async def test_idle_connections_do_not_lock_subscribers_out(start_gateway, monkeypatch):
    monkeypatch.setattr(listener, "REQUEST_RESERVE_COUNT", 2)
    monkeypatch.setattr(listener, "REQUEST_HEAD_TIMEOUT_S", 2 * TIMEOUT_S)
    gateway = await start_gateway(worker_connection_count_max=1)
    idle_connections = [await asyncio.open_connection("127.0.0.1", gateway.config.port) for _ in range(3)]
    assert b" 200 " in await send_request(gateway, b"GET /v1/alerts HTTP/1.1\r\n\r\n")
    assert await asyncio.wait_for(idle_connections[0][0].read(), TIMEOUT_S) == b""
    for _, writer in idle_connections:
        writer.close()


@pytest.mark.parametrize("worker_count", [1, 2])
async def test_backlog_for_a_reconnect_storm_holds_about_a_second_of_handshakes(start_gateway, worker_count):
    if shutil.which("ss") is None:
        pytest.skip("ss is not installed")
    gateway = await start_gateway(worker_count=worker_count)
    rows = subprocess.check_output(["ss", "-Hltn", f"sport = {gateway.config.port}"]).splitlines()
    backlog = min(1024, int(Path("/proc/sys/net/core/somaxconn").read_text()))
    assert [int(row.split()[2]) for row in rows] == [backlog] * worker_count


async def test_port_in_use_and_missing_certificate_are_input_errors(gateway, start_gateway, tmp_path):
    with pytest.raises(InputError, match="cannot bind TCP"):
        await start_gateway(port=gateway.config.port, worker_count=2)
    with pytest.raises(InputError, match=r"absent\.pem"):
        await start_gateway(tls=TlsConfig(tmp_path / "absent.pem", tmp_path / "absent.key"))


@pytest.mark.parametrize("worker_count", [1, 2])
async def test_only_orders_signed_with_the_network_key_reach_the_mesh(network, start_gateway, worker_count):
    mesh = MeshConfig(network.network_key, Path(), Path())
    gateway = await start_gateway(mesh=mesh, upstream=None, worker_count=worker_count)
    cancellation = OrderRequest("a", round(time.time() * 1000), network.issue_alert().certificate)
    order = sign_order(network.signing_key, cancellation)
    foreign_order = sign_order(Network().signing_key, cancellation)
    for body, expected_status in [(foreign_order, 400), ("text", 400), (bytes(5000), 413), (order, 202)]:
        async with aiohttp.request(
            "POST", f"{gateway.url}/v1/orders", data=msgspec.msgpack.encode(body)
        ) as response:
            assert response.status == expected_status
    await wait_until(lambda: gateway.orders)
    assert gateway.orders == [order]
