"""Accepts connections, and bounds the time, descriptors and memory that their clients can hold.

This module does not import aiohttp, which would add 10 MiB to a node.
"""

import asyncio
import contextlib
import errno
import os
import resource
import socket
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Coroutine
from functools import partial
from ssl import SSLContext
from typing import cast

from quakemesh.errors import InputError

REQUEST_TIMEOUT_S = 15.0
RESPONSE_TIMEOUT_S = 300.0
PENDING_COUNT_MAX = 4096
PENDING_BYTES_MAX = 64 * 1024 * 1024

HandOver = Callable[[int, bytes], bool]
"""Takes a connection's descriptor and first bytes, and returns whether another process now has a copy."""

_BACKLOG = 65535  # The kernel lowers it to net.core.somaxconn.


class _PendingConnections:
    """The connections that wait for their client, with the bytes that each holds.

    Above a limit the oldest is aborted. Refusing the newest would let idle connections exclude every client.
    """

    def __init__(self) -> None:
        # The other half of the descriptors is left for the process's files and databases.
        self._count_max = min(PENDING_COUNT_MAX, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
        self._byte_counts: OrderedDict[Connection, int] = OrderedDict()
        self._total_byte_count = 0

    def __contains__(self, connection: "Connection") -> bool:
        return connection in self._byte_counts

    def add_bytes(self, connection: "Connection", byte_count: int) -> None:
        self._byte_counts[connection] = self._byte_counts.get(connection, 0) + byte_count
        self._total_byte_count += byte_count
        while len(self._byte_counts) > (1 if self._total_byte_count > PENDING_BYTES_MAX else self._count_max):
            next(iter(self._byte_counts)).abort()

    def remove_connection(self, connection: "Connection") -> None:
        self._total_byte_count -= self._byte_counts.pop(connection, 0)

    def abort_connections(self) -> None:
        for connection in list(self._byte_counts):
            connection.abort()


class Connection(asyncio.Protocol):
    """Applies the limits to one request and its response, and passes every event on to `protocol`."""

    def __init__(self, pending: _PendingConnections, protocol: asyncio.Protocol) -> None:
        self._pending = pending
        self._protocol = protocol

    def suspend_limits(self) -> None:
        """Call this once the request is complete: the time to compute a response is not the client's."""
        self._timer.cancel()
        self._pending.remove_connection(self)

    def limit_response(self, byte_count: int) -> None:
        self.suspend_limits()
        if not self._transport.is_closing():
            self._apply_limits(RESPONSE_TIMEOUT_S, byte_count)

    def abort(self) -> None:
        self.suspend_limits()
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._protocol.connection_made(transport)
        self._apply_limits(REQUEST_TIMEOUT_S, 0)

    def connection_lost(self, exc: Exception | None) -> None:
        self.suspend_limits()
        self._protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self._protocol.data_received(data)
        if self in self._pending:
            self._pending.add_bytes(self, len(data))

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def _apply_limits(self, timeout_s: float, byte_count: int) -> None:
        self._timer = asyncio.get_running_loop().call_later(timeout_s, self.abort)
        self._pending.add_bytes(self, byte_count)


class _TlsConnection(Connection):
    """The event loop's own TLS server would hide a connection from the limits during its handshake."""

    def __init__(self, pending: _PendingConnections, protocol: asyncio.Protocol, context: SSLContext) -> None:
        super().__init__(pending, protocol)
        self._context = context
        self._early_data: list[bytes] | None = []
        """What arrives with the end of the handshake. It is None once `protocol` is connected."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.pause_reading()
        self._apply_limits(REQUEST_TIMEOUT_S, 0)
        self._handshake = asyncio.create_task(self._start_tls())

    def connection_lost(self, exc: Exception | None) -> None:
        self.suspend_limits()
        if self._early_data is None:
            self._protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self._early_data is None:
            super().data_received(data)
        else:
            self._early_data.append(data)

    def eof_received(self) -> None:
        """TLS has no half-closed state."""

    async def _start_tls(self) -> None:
        loop, transport = asyncio.get_running_loop(), None
        with contextlib.suppress(OSError):
            if not self._transport.is_closing():
                # The shutdown begins once the response is buffered, so it lasts as long as the download.
                transport = await loop.start_tls(
                    self._transport,
                    self,
                    self._context,
                    server_side=True,
                    ssl_shutdown_timeout=RESPONSE_TIMEOUT_S,
                )
        if transport is None or self._transport.is_closing():
            self.abort()
            return
        data, self._early_data = b"".join(self._early_data or ()), None
        self._protocol.connection_made(transport)
        self.data_received(data)


class _Dispatcher(asyncio.Protocol):
    """Creates the protocol only if `hand_over` leaves the connection to this process."""

    def __init__(self, create_protocol: Callable[[], asyncio.Protocol], hand_over: HandOver) -> None:
        self._create_protocol = create_protocol
        self._hand_over = hand_over
        self._protocol: asyncio.Protocol | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._protocol is not None:
            self._protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self._protocol is None:
            if self._hand_over(self._transport.get_extra_info("socket").fileno(), data):
                return self._transport.abort()
            self._protocol = self._create_protocol()
            self._protocol.connection_made(self._transport)
        self._protocol.data_received(data)

    def eof_received(self) -> bool | None:
        return None if self._protocol is None else self._protocol.eof_received()

    def pause_writing(self) -> None:
        if self._protocol is not None:
            self._protocol.pause_writing()

    def resume_writing(self) -> None:
        if self._protocol is not None:
            self._protocol.resume_writing()


class _AdoptedConnection(Connection):
    """Another process has read `head`."""

    def __init__(self, pending: _PendingConnections, protocol: asyncio.Protocol, head: bytes) -> None:
        super().__init__(pending, protocol)
        self._head = head

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.data_received(self._head)


def create_socket_server(
    create_protocol: Callable[[], asyncio.Protocol],
) -> Callable[[socket.socket, bytes], Coroutine[None, None, None]]:
    """Return a function that serves a socket which was handed over with its first bytes."""
    pending, loop = _PendingConnections(), asyncio.get_running_loop()

    async def serve_socket(client_socket: socket.socket, head: bytes) -> None:
        try:
            await loop.connect_accepted_socket(
                lambda: _AdoptedConnection(pending, create_protocol(), head), client_socket
            )
        except OSError:
            client_socket.close()

    return serve_socket


def bind_socket(host: str, port: int, reuse_port: bool = False) -> socket.socket:
    """Return a listening TCP socket, or raise InputError."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server(
            (host, port), family=family, backlog=_BACKLOG, reuse_port=reuse_port, dualstack_ipv6=host == "::"
        )
    except OSError as error:
        raise build_bind_error("TCP", host, port, error) from error


def build_bind_error(protocol_name: str, host: str, port: int, error: OSError) -> InputError:
    cause = error.strerror
    if error.errno == errno.EADDRINUSE:
        cause = f"{os.strerror(error.errno)}; stop the program that uses this port, or configure another port"
    return InputError(f"cannot bind {protocol_name} {host}:{port}: {cause}")


@contextlib.asynccontextmanager
async def serve_connections(
    create_protocol: Callable[[], asyncio.Protocol],
    host: str,
    port: int,
    tls: tuple[int, SSLContext] | None = None,
    hand_over: HandOver | None = None,
) -> AsyncIterator[None]:
    """`tls` is a further port, and its context. The limits apply to both ports together.

    `hand_over` is offered each connection to `port`.
    """
    create_plain = create_protocol if hand_over is None else partial(_Dispatcher, create_protocol, hand_over)
    pending, loop = _PendingConnections(), asyncio.get_running_loop()
    factories: list[tuple[int, Callable[[], Connection]]] = [
        (port, lambda: Connection(pending, create_plain()))
    ]
    if tls is not None:
        factories.append((tls[0], lambda: _TlsConnection(pending, create_protocol(), tls[1])))
    with contextlib.ExitStack() as stack:
        stack.callback(pending.abort_connections)
        for number, factory in factories:
            server = await loop.create_server(factory, sock=bind_socket(host, number), backlog=_BACKLOG)
            stack.callback(server.close)
        yield
