"""Holds thousands of alert streams in one process, as the open pages of residents do.

Real pages do not wait for each other's decryption, so a read only notes its time, and is decoded later.
The event loop's TLS transport has 256 KiB of buffers for each connection, so this uses the sockets directly.
"""

import asyncio
import contextlib
import random
import re
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence

from quakemesh.gateway.api import ALERTS_PATH, Area
from quakemesh.protocol.roster import Address
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

_ALERT_FRAME = re.compile(rb"event: alert\ndata: (.*)")
_CONCURRENT_CONNECT_COUNT = 50
_READ_BYTES_MAX = 16 * 1024
# These are the values of the page's `stream.js`.
_CONNECT_TIMEOUT_S = 15.0
_RETRY_DELAY_S_MIN = 0.5
_RETRY_DELAY_S_MAX = 8.0
_RETRY_JITTER_RANGE = (0.1, 1.0)

AlertHandler = Callable[[bytes, float], None]
"""Takes the JSON of a packed alert, and the Unix time of the read that completed it."""

_Reads = deque[tuple[float, "_Connection", bytes]]


class PageStreams:
    """`open_count` is the number of streams to which a gateway has responded. No certificate is verified."""

    def __init__(self, uses_tls: bool) -> None:
        self.open_count = 0
        self._tls_context = _create_tls_context() if uses_tls else None
        # Retries of a dead gateway's first streams must not hold up the backup streams.
        self._connect_limits = [asyncio.Semaphore(_CONCURRENT_CONNECT_COUNT) for _ in range(2)]
        self._reads: _Reads = deque()

    async def follow_gateways(
        self,
        addresses: Sequence[Address],
        area: Area,
        is_backup: bool,
        create_handler: Callable[[], AlertHandler],
    ) -> None:
        """Hold a random one of `addresses`, and another after each failure, until cancelled.

        `create_handler` is called for each connection.
        """
        query = f"format=packed&alarm_intensity={DEFAULT_ALARM_INTENSITY}"
        query += "&area={},{}&backup={}".format(*area.center, str(is_backup).lower())
        index, retry_delay_s = random.randrange(len(addresses)), _RETRY_DELAY_S_MIN
        while True:
            request = f"GET {ALERTS_PATH}?{query} HTTP/1.1\r\nHost: {addresses[index][0]}\r\n\r\n".encode()
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                async with self._connect_limits[is_backup], asyncio.timeout(_CONNECT_TIMEOUT_S):
                    connection = _Connection(self._tls_context, self._reads, create_handler())
                    stack.callback(connection.close)
                    await connection.open_stream(addresses[index], request)
                retry_delay_s = _RETRY_DELAY_S_MIN
                await self._read_stream(connection)
            index = (index + 1 + int(random.random() * (len(addresses) - 1))) % len(addresses)
            await asyncio.sleep(retry_delay_s * random.uniform(*_RETRY_JITTER_RANGE))
            retry_delay_s = min(2 * retry_delay_s, _RETRY_DELAY_S_MAX)

    def decode_next_read(self, end_time: float) -> bool:
        """Pass the alerts of the oldest read to their handler. Return False if none precedes `end_time`."""
        if not self._reads or self._reads[0][0] >= end_time:
            return False
        read_time, connection, data = self._reads.popleft()
        connection.decode_data(data, read_time)
        return True

    async def _read_stream(self, connection: "_Connection") -> None:
        self.open_count += 1
        try:
            await connection.read_until_closed()
        finally:
            self.open_count -= 1


class _Connection:
    def __init__(self, tls_context: ssl.SSLContext | None, reads: _Reads, on_alert: AlertHandler) -> None:
        self._socket = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self._tls_context = tls_context
        self._tls: ssl.SSLObject | None = None
        self._incoming = ssl.MemoryBIO()
        self._reads = reads
        self._on_alert = on_alert
        self._partial_frame = b""

    async def open_stream(self, address: Address, request: bytes) -> None:
        """Return when the response has begun."""
        loop = asyncio.get_running_loop()
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await loop.sock_connect(self._socket, address)
        if self._tls_context is not None:
            request = await self._perform_handshake(self._tls_context, request)
        await loop.sock_sendall(self._socket, request)
        while not (response := self._decrypt_data(await self._receive_data())):
            pass
        self._parse_frames(response, time.time())

    async def read_until_closed(self) -> None:
        loop, is_closed = asyncio.get_running_loop(), asyncio.Event()

        def queue_read() -> None:
            try:
                data = self._socket.recv(_READ_BYTES_MAX)
            except BlockingIOError:
                return
            except OSError:
                data = b""
            if data:
                self._reads.append((time.time(), self, data))
            else:
                is_closed.set()

        loop.add_reader(self._socket.fileno(), queue_read)
        try:
            await is_closed.wait()
        finally:
            loop.remove_reader(self._socket.fileno())

    def decode_data(self, data: bytes, read_time: float) -> None:
        self._parse_frames(self._decrypt_data(data), read_time)

    def close(self) -> None:
        self._socket.close()

    async def _perform_handshake(self, context: ssl.SSLContext, request: bytes) -> bytes:
        """Return the last records of the handshake, and those of `request`."""
        outgoing = ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, outgoing)
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                self._tls.write(request)
                return outgoing.read()
            await asyncio.get_running_loop().sock_sendall(self._socket, outgoing.read())
            self._incoming.write(await self._receive_data())

    async def _receive_data(self) -> bytes:
        if data := await asyncio.get_running_loop().sock_recv(self._socket, _READ_BYTES_MAX):
            return data
        raise ConnectionResetError("the gateway closed the connection before its response")

    def _decrypt_data(self, data: bytes) -> bytes:
        if self._tls is None:
            return data
        self._incoming.write(data)
        plaintext = b""
        with contextlib.suppress(ssl.SSLWantReadError):
            while self._incoming.pending and (record := self._tls.read(_READ_BYTES_MAX)):
                plaintext += record
        return plaintext

    def _parse_frames(self, data: bytes, read_time: float) -> None:
        frames, _, self._partial_frame = (self._partial_frame + data).rpartition(b"\n\n")
        for alert in _ALERT_FRAME.findall(frames):
            self._on_alert(alert, read_time)


def _create_tls_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    # The client's key share decides the cost of a handshake. This one costs as much as X25519.
    context.set_ecdh_curve("prime256v1")
    return context
