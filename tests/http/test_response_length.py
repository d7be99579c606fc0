import asyncio

import pytest

from quakemesh.http.client import send_request


async def fetch_response(headers, body):
    async def send_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n" + headers + b"\r\n\r\n" + body)
        writer.close()

    async with await asyncio.start_server(send_response, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        return await asyncio.to_thread(send_request, url, None, 4)


@pytest.mark.parametrize(
    ("headers", "body"),
    [
        (b"Content-Length: 4", b"12"),
        (b"Content-Length: 5", b"12345"),
        (b"Transfer-Encoding: chunked", b"4\r\n12"),
    ],
)
async def test_truncated_or_oversized_body_is_an_error(headers, body):
    with pytest.raises(OSError, match="response"):
        await fetch_response(headers, body)


async def test_body_at_the_limit_is_returned():
    assert await fetch_response(b"Content-Length: 4", b"1234") == b"1234"
