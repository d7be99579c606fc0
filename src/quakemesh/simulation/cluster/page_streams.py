"""Holds thousands of alert streams in one process, as the open pages of residents do.

The event loop's TLS transport has 256 KiB of buffers for each connection, so this uses the sockets directly.
"""

import asyncio
import contextlib
import random
import re
import socket
import ssl
from collections.abc import Callable

from quakemesh.gateway.api import ALERTS_PATH, Area
from quakemesh.protocol.roster import Address

_ALERT_FRAME = re.compile(rb"event: alert\ndata: (.*)")
_CONCURRENT_CONNECT_COUNT = 50
_RECORD_BYTES_MAX = 16 * 1024
# Longer than the page's first delay: here, retries would take the processor from the streams that are open.
_RETRY_DELAY_RANGE_S = (2.0, 8.0)


class PageStreams:
    """`open_count` is the number of streams to which a gateway has responded. No certificate is verified."""

    def __init__(self, uses_tls: bool) -> None:
        self.open_count = 0
        self._tls_context = _create_tls_context() if uses_tls else None
        self._connect_limit = asyncio.Semaphore(_CONCURRENT_CONNECT_COUNT)

    async def follow_gateway(
        self, address: Address, area: Area, is_backup: bool, on_alert: Callable[[bytes], None]
    ) -> None:
        """Call `on_alert` with the JSON of each compact alert from `address`. Reconnects until cancelled."""
        query = "format=compact&area={},{}&backup={}".format(*area.center, str(is_backup).lower())
        request = f"GET {ALERTS_PATH}?{query} HTTP/1.1\r\nHost: {address[0]}\r\n\r\n".encode()
        while True:
            with contextlib.closing(_Connection(on_alert)) as connection:
                with contextlib.suppress(OSError):
                    await self._read_stream(connection, address, request)
                await asyncio.sleep(random.uniform(*_RETRY_DELAY_RANGE_S))

    async def _read_stream(self, connection: "_Connection", address: Address, request: bytes) -> None:
        async with self._connect_limit:
            await connection.open_stream(address, self._tls_context, request)
        self.open_count += 1
        try:
            await connection.read_until_closed()
        finally:
            self.open_count -= 1


class _Connection:
    def __init__(self, on_alert: Callable[[bytes], None]) -> None:
        self._socket = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self._on_alert = on_alert
        self._partial_frame = b""

    async def open_stream(self, address: Address, tls_context: ssl.SSLContext | None, request: bytes) -> None:
        """Return when the response has begun."""
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.get_running_loop().sock_connect(self._socket, address)
        if tls_context is not None:
            self._socket = tls_context.wrap_socket(self._socket, do_handshake_on_connect=False)
        # The first write performs the handshake.
        await self._poll_until(lambda: self._socket.send(request) > 0)
        await self._poll_until(lambda: self._read_frames() >= 0)

    async def read_until_closed(self) -> None:
        await self._poll_until(lambda: self._read_frames() == 0)

    def close(self) -> None:
        self._socket.close()

    def _read_frames(self) -> int:
        """Return the number of bytes read."""
        data = self._socket.recv(_RECORD_BYTES_MAX)
        frames, _, self._partial_frame = (self._partial_frame + data).rpartition(b"\n\n")
        for alert in _ALERT_FRAME.findall(frames):
            self._on_alert(alert)
        return len(data)

    async def _poll_until(self, operation: Callable[[], bool]) -> None:
        """Call `operation` now and whenever the socket is readable, until it returns True or fails."""
        loop = asyncio.get_running_loop()
        completion: asyncio.Future[None] = loop.create_future()

        def attempt_operation() -> None:
            try:
                if not completion.done() and operation():
                    completion.set_result(None)
            except (BlockingIOError, ssl.SSLWantReadError):
                pass
            except OSError as error:
                completion.set_exception(error)

        loop.add_reader(self._socket.fileno(), attempt_operation)
        try:
            attempt_operation()
            await completion
        finally:
            loop.remove_reader(self._socket.fileno())


def _create_tls_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    # The client's key share decides the cost of a handshake. This one costs as much as X25519.
    context.set_ecdh_curve("prime256v1")
    return context
