import asyncio
import contextlib
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web

from quakemesh.errors import InputError
from quakemesh.http import listener
from quakemesh.http.server import serve_application
from support.ports import find_free_port
from support.waiting import TIMEOUT_S

BODY_BYTES_MAX = 10_000
LARGE_RESPONSE_BYTES = 32 * 1024 * 1024
UNFINISHED_POST = b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9000\r\n\r\n" + bytes(4000)


class Server:
    def __init__(self, stack):
        self.port = find_free_port()
        self.may_respond = asyncio.Event()
        self.may_respond.set()
        self._stack = stack

    async def echo_url(self, request):
        await self.may_respond.wait()
        return web.Response(text=str(request.url.with_path("/other")))

    async def get_large_response(self, _request):
        return web.Response(body=bytes(LARGE_RESPONSE_BYTES))

    async def raise_error(self, _request):
        raise RuntimeError

    async def send_bytes(self, data):
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        self._stack.callback(writer.close)
        writer.write(data)
        return reader

    async def fetch_status(self):
        async with aiohttp.request("GET", f"http://127.0.0.1:{self.port}/") as response:
            return response.status


async def read_until_closed(reader):
    with contextlib.suppress(ConnectionError):
        return await asyncio.wait_for(reader.read(), TIMEOUT_S)
    return b""


@pytest.fixture
async def server(monkeypatch):
    monkeypatch.setattr(listener, "PENDING_COUNT_MAX", 8)
    monkeypatch.setattr(listener, "REQUEST_TIMEOUT_S", 10 * TIMEOUT_S)
    with contextlib.ExitStack() as stack:
        server, application = Server(stack), web.Application(client_max_size=BODY_BYTES_MAX)
        application.add_routes(
            [
                web.route("*", "/", server.echo_url),
                web.get("/large", server.get_large_response),
                web.get("/error", server.raise_error),
                web.static("/files", Path(__file__).parent),
            ]
        )
        async with serve_application(application, "127.0.0.1", server.port):
            yield server


@pytest.mark.parametrize(
    "data", [b"", b"GET / HTTP/1.1\r\nHost:", UNFINISHED_POST], ids=["idle", "head", "body"]
)
async def test_unfinished_request_is_closed_at_its_deadline(server, monkeypatch, data):
    monkeypatch.setattr(listener, "REQUEST_TIMEOUT_S", 0.05)
    assert await read_until_closed(await server.send_bytes(data)) == b""


async def test_oldest_unfinished_requests_are_evicted_and_complete_ones_are_not(server):
    server.may_respond.clear()
    complete = await server.send_bytes(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
    readers = [await server.send_bytes(b"GET /") for _ in range(20)]
    for reader in readers[:12]:
        assert await read_until_closed(reader) == b""
    server.may_respond.set()
    assert b" 200 " in await read_until_closed(complete)
    assert await server.fetch_status() == 200
    assert not readers[-1].at_eof()


async def test_unfinished_bodies_are_evicted_above_the_memory_limit(server, monkeypatch):
    monkeypatch.setattr(listener, "PENDING_BYTES_MAX", 10_000)
    readers = [await server.send_bytes(UNFINISHED_POST) for _ in range(3)]
    assert await read_until_closed(readers[0]) == b""
    assert await server.fetch_status() == 200
    assert not readers[-1].at_eof()


async def test_unread_response_is_evicted_above_the_memory_limit(server, monkeypatch):
    monkeypatch.setattr(listener, "PENDING_BYTES_MAX", LARGE_RESPONSE_BYTES // 2)
    request = b"GET /large HTTP/1.1\r\nHost: a\r\n\r\n"
    stalled = await server.send_bytes(request)
    await stalled.readline()
    assert len(await read_until_closed(await server.send_bytes(request))) > LARGE_RESPONSE_BYTES
    assert len(await read_until_closed(stalled)) < LARGE_RESPONSE_BYTES


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        (b"Host: example.org:8480", 200),
        (b"Host: [::1]:8480", 200),
        *((b"Host: " + host, 400) for host in (b"[", b"a:b", b"a:99999", b"\xff", b"a:-1", b"")),
        (b"Host: a\r\nContent-Encoding: gzip", 415),
        (b"Host: a\r\nConnection: close\r\nExpect: \xe9", 417),
        pytest.param(b"Host: a\r\nCookie: " + b"a" * 9000, 200, id="large cookie"),
    ],
)
async def test_header_validation(server, headers, expected_status):
    reader = await server.send_bytes(b"POST / HTTP/1.1\r\nContent-Length: 2\r\n%b\r\n\r\nxx" % headers)
    assert int((await read_until_closed(reader)).split()[1]) == expected_status


async def test_oversized_body_is_refused_before_it_is_sent(server):
    reader = await server.send_bytes(b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 10001\r\n\r\n")
    assert b" 413 " in await reader.readline()


async def test_port_in_use_is_reported_with_its_cause(server):
    with pytest.raises(InputError, match=rf"127\.0\.0\.1:{server.port}: Address already in use; stop"):
        listener.bind_socket("127.0.0.1", server.port)


@pytest.mark.parametrize(
    ("target", "expected_status"),
    [(b"/a b", 400), (b"/files/" + b"a" * 300, 404), (b"/error", 500)],
    ids=["malformed", "long name", "error"],
)
async def test_only_a_server_error_is_logged_and_without_the_clients_address(
    server, caplog, target, expected_status
):
    reader = await server.send_bytes(b"GET %b HTTP/1.1\r\nHost: a\r\n\r\n" % target)
    assert int((await read_until_closed(reader)).split()[1]) == expected_status
    assert len(caplog.records) == (expected_status == 500)
    assert "127.0.0.1" not in caplog.text
