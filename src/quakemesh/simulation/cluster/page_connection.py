"""One connection of a simulated page.

Real pages do not wait for each other's decryption, so a read only notes its time, and is decoded later.
The event loop's TLS transport has 256 KiB of buffers for each connection, so this uses the socket directly.
"""

import asyncio
import contextlib
import re
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from quakemesh.protocol.roster import Address

_FRAME = re.compile(rb"event: (alert|status)\ndata: (.*)")
_DRAIN_FIELD = re.compile(rb'"drain_s":(\d+)')
_READ_BYTES_MAX = 16 * 1024

AlertHandler = Callable[[bytes, float], None]
"""Takes the JSON of a packed alert, and the Unix time of the read that completed it."""

Reads = deque[tuple[float, "PageConnection", bytes]]


class Status(NamedTuple):
    can_warn: bool = True
    drain_s: int | None = None


_READY = Status()


class PageConnection:
    def __init__(self, tls_context: ssl.SSLContext | None, reads: Reads, on_alert: AlertHandler) -> None:
        self._socket = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self._tls_context = tls_context
        self._tls: ssl.SSLObject | None = None
        self._incoming = ssl.MemoryBIO()
        self._reads = reads
        self._on_alert = on_alert
        self._partial_frame = b""
        self._is_reading = False
        self.status = _READY
        self.read_time = time.time()

    async def send_request(self, address: Address, request: bytes) -> bytes:
        """Return the start of the response."""
        loop = asyncio.get_running_loop()
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await loop.sock_connect(self._socket, address)
        if self._tls_context is not None:
            request = await self._perform_handshake(self._tls_context, request)
        await loop.sock_sendall(self._socket, request)
        while not (response := self._decrypt_data(await self._receive_data())):
            pass
        return response

    def start_reading(self, response: bytes, on_closed: Callable[[], object]) -> None:
        def queue_read() -> None:
            try:
                data = self._socket.recv(_READ_BYTES_MAX)
            except BlockingIOError:
                return
            except OSError:
                data = b""
            if data:
                self.read_time = time.time()
                self._reads.append((self.read_time, self, data))
            else:
                self._stop_reading()
                on_closed()

        self.read_time, self._is_reading = time.time(), True
        # Its alerts wait for the earlier reads of the page's other stream, which may have alarmed it.
        self.status, self._partial_frame = parse_status(response), response
        self._reads.append((self.read_time, self, b""))
        asyncio.get_running_loop().add_reader(self._socket.fileno(), queue_read)

    def decode_data(self, data: bytes, read_time: float) -> None:
        self._parse_frames(self._decrypt_data(data), read_time)

    def close(self) -> None:
        self._stop_reading()
        self._socket.close()

    def _stop_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            asyncio.get_running_loop().remove_reader(self._socket.fileno())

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
        for event_type, content in _FRAME.findall(frames):
            if event_type == b"alert":
                self._on_alert(content, read_time)
            else:
                self.status = parse_status(content)


def parse_status(data: bytes) -> Status:
    drain = _DRAIN_FIELD.search(data)
    return Status(b'"can_warn":false' not in data, int(drain[1]) if drain else None)


def create_tls_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    # The client's key share decides the cost of a handshake. This one costs as much as X25519.
    context.set_ecdh_curve("prime256v1")
    return context
