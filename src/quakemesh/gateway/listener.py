"""Accepts connections, keeps the alert streams, and hands every other request to aiohttp.

A stream needs only its request line, and then lives for days. Keeping it out of aiohttp saves a task, a
parser and a request object per subscriber (journal/gateway-fanout.md).
"""

import asyncio
import contextlib
import math
import re
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Container
from http import HTTPStatus
from typing import NamedTuple, cast, get_args
from urllib.parse import parse_qsl

from quakemesh.gateway.api import ALERTS_PATH, Area, StreamFormat
from quakemesh.gateway.batch import Audience, Subscriber
from quakemesh.gateway.bulk_writes import BulkPacer
from quakemesh.gateway.fanout import EncodeFrame, Fanout, Replay
from quakemesh.gateway.priority import round_threshold
from quakemesh.gateway.stream_shares import StreamShares, identify_client
from quakemesh.gateway.tls import TlsBuffers, TlsTransport
from quakemesh.seismology.alarm_area import INTENSITY_MAX, INTENSITY_MIN

REQUEST_HEAD_BYTES_MAX = 16 * 1024
REQUEST_HEAD_TIMEOUT_S = 10.0
REQUEST_TIMEOUT_S = 120.0
"""The lifetime of any connection that is not a stream."""

REQUEST_RESERVE_COUNT = 256
"""Connections above the limit on streams, so that a full worker still answers /health and says it is full."""

_CHAINED_RESERVE_COUNT = 64
"""Of those, the streams of other gateways. Two full partners would otherwise take each other for dead."""
_BACKLOG_CHUNK_BYTES = 4 * 1024

# Small, so that a stalled reader is noticed after a few frames and finds few old versions when it resumes.
_SEND_BUFFER_BYTES = 8 * 1024
_STREAM_REQUEST = re.compile(rb"GET %b(?:\?([!-~]*))? HTTP/1\.[01]\r\n" % re.escape(ALERTS_PATH.encode()))
_COMMON_HEADERS = b"Cache-Control: no-store\r\nAccess-Control-Allow-Origin: *\r\nConnection: close\r\n\r\n"
_STREAM_HEAD = (
    b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nX-Accel-Buffering: no\r\n" + _COMMON_HEADERS
)


class StreamRequest(NamedTuple):
    audience: Audience
    replay: Replay
    is_spare: bool
    """The subscriber has another stream, so a full worker closes no backup for this one."""


def parse_stream_query(query: str, partner_urls: Container[str]) -> StreamRequest:
    """A ValueError's message is for the client."""
    parameters = dict(parse_qsl(query))
    stream_format = parameters.get("format", "json")
    if stream_format not in get_args(StreamFormat):
        raise ValueError(f"format: expected one of {', '.join(get_args(StreamFormat))}")
    area = _parse_area(parameters["area"]) if "area" in parameters else None
    is_backup, is_chained = (
        _parse_flag(name, parameters.get(name, "false")) for name in ("backup", "chained")
    )
    since = parameters.get("since")
    if since is not None and not since.isdecimal():
        raise ValueError("since: expected a Unix time in whole seconds")
    threshold = _parse_intensity(parameters["alarm_intensity"]) if "alarm_intensity" in parameters else None
    audience = Audience(area, cast(StreamFormat, stream_format), is_backup, is_chained, threshold)
    if is_backup and (url := parameters.get("first_url", "")) in partner_urls:
        audience = audience._replace(first_url=url)
    replay = Replay(float(since or math.inf), frozenset(parameters.get("known", "").split(".")))
    is_spare = _parse_flag("spare", parameters["spare"]) if "spare" in parameters else is_backup
    return StreamRequest(audience, replay, is_spare)


def _parse_intensity(text: str) -> float:
    with contextlib.suppress(ValueError):
        if INTENSITY_MIN <= (intensity := float(text)) <= INTENSITY_MAX:
            return round_threshold(intensity)
    raise ValueError("alarm_intensity: expected a number from 1 to 10")


def _parse_area(text: str) -> Area:
    try:
        latitude, longitude = map(float, text.split(","))
        return Area.from_position(latitude, longitude)
    except ValueError:
        raise ValueError("area: expected latitude,longitude in degrees, such as 37.85,-122.25") from None


def _parse_flag(name: str, text: str) -> bool:
    if text not in ("true", "false"):
        raise ValueError(f"{name}: expected true or false")
    return text == "true"


class Listener:
    """The state shared by one worker's connections."""

    def __init__(
        self,
        fanout: Fanout,
        encode_heartbeat: EncodeFrame,
        encode_explanations: EncodeFrame,
        stream_count_max: int,
        tls_context: ssl.SSLContext | None,
        partner_urls: Container[str],
    ) -> None:
        self.fanout = fanout
        self.bulk_pacer = BulkPacer(fanout.has_alarm_writes)
        self.encode_heartbeat = encode_heartbeat
        self.encode_explanations = encode_explanations
        self.stream_count_max = stream_count_max
        self.tls_context = tls_context
        self.tls_buffers = TlsBuffers()
        self.partner_urls = partner_urls
        self.streams: set[Connection] = set()
        self.backups: defaultdict[str | None, set[Connection]] = defaultdict(set)
        """By `Audience.first_url`."""
        self.request_deadlines: dict[Connection, float] = {}
        self.shares = StreamShares(stream_count_max)
        self.surplus: dict[Connection, None] = {}
        """The streams beyond their client's share."""
        self.reserved: set[Connection] = set()
        """The streams of other gateways that began while the worker was full."""

    def admit_stream(self, connection: "Connection", request: StreamRequest, is_surplus: bool) -> bool:
        """Return whether there is room for it, after closing a less important stream if needed."""
        if len(self.streams) - len(self.reserved) < self.stream_count_max:
            return True
        if is_surplus:
            return False
        if self.surplus:
            self.surplus.popitem()[0].evict_stream()
            return True
        if not request.is_spare and self.evict_backup():
            return True
        if request.audience.is_chained and len(self.reserved) < _CHAINED_RESERVE_COUNT:
            self.reserved.add(connection)
        return connection in self.reserved

    def evict_backup(self) -> bool:
        """Close a backup, and return whether there was one.

        That of a partner that is up is chosen first. That of one that is down is its page's only stream.
        """
        urls = [url for url, items in self.backups.items() if items and url not in self.fanout.down_urls]
        if not urls:
            return False
        connection = self.backups[max(urls, key=lambda url: (url is not None, len(self.backups[url])))].pop()
        connection.evict_stream()
        return True

    def abort_overdue_requests(self) -> None:
        now = time.monotonic()
        for connection in [key for key, deadline in self.request_deadlines.items() if deadline < now]:
            connection.transport.abort()

    def abort_connections(self) -> None:
        for connection in [*self.streams, *self.request_deadlines]:
            connection.transport.abort()


class Connection(asyncio.Protocol):
    __slots__ = (
        "_client",
        "_create_http_protocol",
        "_explanations_hash",
        "_head",
        "_http_protocol",
        "_listener",
        "_start_time",
        "_subscriber",
        "transport",
    )

    def __init__(self, listener: Listener, create_http_protocol: Callable[[], asyncio.Protocol]) -> None:
        self._create_http_protocol = create_http_protocol
        self._listener = listener
        self._head = b""
        self._client: str | None = None
        """The one whose share has this stream."""
        self._start_time = time.monotonic()
        self._explanations_hash = 0
        self._subscriber: Subscriber | None = None
        self._http_protocol: asyncio.Protocol | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(high=0)
        listener = self._listener
        deadlines = listener.request_deadlines
        if len(listener.streams) + len(deadlines) >= listener.stream_count_max + REQUEST_RESERVE_COUNT:
            # Evict the oldest, or idle connections could lock every new subscriber out.
            oldest = next(iter(deadlines))
            del deadlines[oldest]
            oldest.transport.abort()
        deadlines[self] = time.monotonic() + REQUEST_HEAD_TIMEOUT_S
        if listener.tls_context is not None:
            self.transport = TlsTransport(self.transport, listener.tls_context, listener.tls_buffers)

    def connection_lost(self, exc: Exception | None) -> None:
        self._listener.request_deadlines.pop(self, None)
        if self._subscriber is not None:
            self._release_stream(self._subscriber)
            self._listener.bulk_pacer.withdraw_write(self._write_backlog)
            self._listener.fanout.remove_subscriber(self._subscriber)
            self._subscriber = None
        elif self._http_protocol is not None:
            self._http_protocol.connection_lost(exc)

    def evict_stream(self) -> None:
        assert self._subscriber is not None
        self._release_stream(self._subscriber)
        self.transport.abort()

    def _release_stream(self, subscriber: Subscriber) -> None:
        listener = self._listener
        for connections in (
            listener.streams,
            listener.reserved,
            listener.backups[subscriber.audience.first_url],
        ):
            connections.discard(self)
        listener.surplus.pop(self, None)
        if self._client is not None:
            listener.shares.remove_stream(self._client)
            self._client = None

    def pause_writing(self) -> None:
        if self._subscriber is not None:
            self._listener.fanout.remove_subscriber(self._subscriber)
        elif self._http_protocol is not None:
            self._http_protocol.pause_writing()

    def resume_writing(self) -> None:
        if self._subscriber is not None:
            if frames := self._listener.fanout.add_subscriber(self._subscriber):
                self._subscriber.write_frames(frames)
            self._submit_backlog(self._subscriber)
        elif self._http_protocol is not None:
            self._http_protocol.resume_writing()

    def data_received(self, data: bytes) -> None:
        # A client sends nothing more after a stream request, or while it leaves a response unread.
        if self._subscriber is not None or self.transport.get_write_buffer_size():
            self.transport.abort()
        elif isinstance(self.transport, TlsTransport):
            data = self.transport.decrypt_data(data)
        if not data or self.transport.is_closing():
            return
        if self._http_protocol is not None:
            self._http_protocol.data_received(data)
            return
        self._head += data
        if self._head.find(b"\r\n\r\n", 0, REQUEST_HEAD_BYTES_MAX) >= 0:
            self._route_request()
        elif len(self._head) >= REQUEST_HEAD_BYTES_MAX:
            message = f"the request head exceeds {REQUEST_HEAD_BYTES_MAX} bytes"
            self._reject_request(HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE, message)

    def _route_request(self) -> None:
        head, self._head = self._head, b""
        if match := _STREAM_REQUEST.match(head):
            self._start_stream((match[1] or b"").decode(), head)
            return
        self._listener.request_deadlines[self] = time.monotonic() + REQUEST_TIMEOUT_S
        self._http_protocol = self._create_http_protocol()
        self._http_protocol.connection_made(self.transport)
        self._http_protocol.data_received(head)

    def _start_stream(self, query: str, head: bytes) -> None:
        listener = self._listener
        try:
            audience, replay, _ = request = parse_stream_query(query, listener.partner_urls)
        except ValueError as error:
            self._reject_request(HTTPStatus.BAD_REQUEST, str(error))
            return
        client = identify_client((self.transport.get_extra_info("peername") or ("",))[0], head)
        if not listener.admit_stream(self, request, is_surplus := listener.shares.is_exhausted(client)):
            self._reject_request(HTTPStatus.SERVICE_UNAVAILABLE, "the gateway is at its connection limit")
            return
        del listener.request_deadlines[self]
        listener.streams.add(self)
        if is_surplus:
            listener.surplus[self] = None
        elif client is not None:
            listener.shares.add_stream(client)
            self._client = client
        if audience.is_backup and self not in listener.reserved:
            listener.backups[audience.first_url].add(self)
        stream_socket = self.transport.get_extra_info("socket")
        stream_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
        # The event loop closes the socket only after `connection_lost`, so the descriptor cannot be reused.
        self._subscriber = Subscriber(audience, stream_socket.fileno(), self._write)
        if isinstance(self.transport, TlsTransport):
            self._subscriber.tls = self.transport
            self.transport = self.transport.tcp_transport
        alert_frames = listener.fanout.add_subscriber(self._subscriber, replay)
        self._subscriber.write_frames(_STREAM_HEAD + listener.encode_heartbeat() + alert_frames)
        self._submit_backlog(self._subscriber)

    def _submit_backlog(self, subscriber: Subscriber) -> None:
        self._listener.bulk_pacer.submit_write(subscriber.descriptor, self._write_backlog, self._start_time)

    def _write_backlog(self) -> int:
        """A stream whose socket is full continues when it resumes."""
        if (subscriber := self._subscriber) is None or subscriber.batch is None:
            return 0
        frames = self._listener.fanout.take_backlog(subscriber, _BACKLOG_CHUNK_BYTES)
        if subscriber.backlog:
            self._submit_backlog(subscriber)
        else:
            frames += self._take_explanations()
        if frames:
            subscriber.write_frames(frames)
        return len(frames)

    def _take_explanations(self) -> bytes:
        """Return all of them if any has changed since the last call. A full socket may have missed it."""
        frames = self._listener.encode_explanations()
        previous_hash, self._explanations_hash = self._explanations_hash, hash(frames)
        return b"" if previous_hash == self._explanations_hash else frames

    def _write(self, data: bytes) -> None:
        # uvloop raises on a write between the close of a transport and its `connection_lost`.
        if not self.transport.is_closing():
            self.transport.write(data)

    def _reject_request(self, status: HTTPStatus, message: str) -> None:
        head = f"HTTP/1.1 {status} {status.phrase}\r\nContent-Type: text/plain\r\n"
        self._write(head.encode() + _COMMON_HEADERS + f"{message}\n".encode())
        self.transport.close()
