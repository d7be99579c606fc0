"""The load generator: the same epoll clients for every server. Linux only."""

import gc
import heapq
import itertools
import random
import re
import select
import socket
import ssl
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec

from quakemesh.gateway.worker import raise_open_file_limit
from tests.gateway.support import LATITUDE, LONGITUDE

CONNECTIONS_PER_PROCESS = 18_000
TLS_HOST_NAME = "fanout.test"
MQTT_CONNECT = b"\x10\x0c\x00\x04MQTT\x04\x02\x00\x00\x00\x00"
NATS_CONNECT = b'CONNECT {"verbose":false}\r\n'

_HANDSHAKE_COUNT_MAX = 100
_RETRY_DELAY_S = (0.05, 0.5)
# Longer than a real client's first delay: retrying a dead server loads only the load generator.
_SAME_SERVER_RETRY_DELAY_S = (2.0, 8.0)
_ALERT_PATTERN = re.compile(rb'\{"event_id":"\d+",[^{}]*\}')
_SUBSCRIBED_MARKERS = {"quakemesh": b"event: status", "mosquitto": b"\x90\x03\x00\x01\x00", "nats": b"PONG"}

Address = tuple[str, int]


class Result(msgspec.Struct):
    """`latency_counts` maps the text of each distinct payload to a histogram of first receipts, in ms."""

    subscriber_count: int
    reconnect_count: int
    latency_counts: dict[str, dict[int, int]]


@dataclass(frozen=True)
class Load:
    server_kind: str
    addresses: list[Address]
    streams_per_subscriber: int = 1
    authority_file: Path | None = None


@dataclass(slots=True)
class _Stream:
    subscriber_index: int
    address: Address
    socket: socket.socket
    has_sent_request: bool = False
    is_subscribed: bool = False


class Subscribers:
    """One process's subscribers. One that loses its only stream moves to another server."""

    def __init__(self, load: Load, subscriber_count: int, process_index: int) -> None:
        raise_open_file_limit(CONNECTIONS_PER_PROCESS + 1000)
        self._load = load
        self._subscriber_count = subscriber_count
        # connect() takes milliseconds once half of a source address's ports are in use.
        self._loopback_hosts = itertools.cycle(f"127.1.{process_index}.{index}" for index in range(1, 9))
        self._tls_context = load.authority_file and ssl.create_default_context(cafile=load.authority_file)
        self._epoll = select.epoll()
        self._streams: dict[int, _Stream] = {}
        self._chunks: list[tuple[int, bytes, float]] = []
        self._retries: list[tuple[float, int, Address]] = []
        self._subscribed_count = self._reconnect_count = 0

    def connect(self, deadline: float) -> None:
        addresses = self._load.addresses
        waiting = [
            (index, addresses[(index + copy) % len(addresses)])
            for index in range(self._subscriber_count)
            for copy in range(self._load.streams_per_subscriber)
        ]
        stream_count = len(waiting)
        while self._subscribed_count < stream_count and time.time() < deadline:
            while waiting and stream_count - len(waiting) - self._subscribed_count < _HANDSHAKE_COUNT_MAX:
                self._open_stream(*waiting.pop())
            self._poll_streams()

    def receive_until(self, is_finished: Callable[[], bool]) -> Result:
        while not is_finished():
            self._poll_streams()
        return self._build_result()

    def _poll_streams(self) -> None:
        # Sleeping here and not in epoll spares the server the cost of waking a client on its own machine.
        time.sleep(0.001)
        while self._retries and self._retries[0][0] < time.time():
            self._open_stream(*heapq.heappop(self._retries)[1:])
        for descriptor, _ in self._epoll.poll(0, CONNECTIONS_PER_PROCESS):
            stream = self._streams[descriptor]
            try:
                if stream.has_sent_request:
                    self._read_stream(stream)
                else:
                    self._continue_handshake(stream)
            except (BlockingIOError, ssl.SSLWantReadError):
                pass
            except OSError:
                self._schedule_reconnect(self._streams.pop(descriptor))

    def _open_stream(self, subscriber_index: int, address: Address) -> None:
        client = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if address[0].startswith("127."):
            client.setsockopt(socket.IPPROTO_IP, socket.IP_BIND_ADDRESS_NO_PORT, 1)
            client.bind((next(self._loopback_hosts), 0))
        client.connect_ex(address)
        self._streams[client.fileno()] = _Stream(subscriber_index, address, client)
        self._epoll.register(client, select.EPOLLOUT)

    def _continue_handshake(self, stream: _Stream) -> None:
        self._epoll.modify(stream.socket, select.EPOLLIN)
        if self._tls_context:
            if not isinstance(stream.socket, ssl.SSLSocket):
                if self._load.server_kind == "nats":
                    stream.socket.recv(4096)  # Its greeting precedes TLS.
                stream.socket = self._tls_context.wrap_socket(
                    stream.socket, server_hostname=TLS_HOST_NAME, do_handshake_on_connect=False
                )
            stream.socket.do_handshake()
        stream.socket.send(_build_request(self._load.server_kind))
        stream.has_sent_request = True

    def _read_stream(self, stream: _Stream) -> None:
        if not (data := stream.socket.recv(16384)):
            raise ConnectionResetError
        self._chunks.append((stream.subscriber_index, data, time.time()))
        if self._load.server_kind == "nats" and b"PING" in data:
            stream.socket.send(b"PONG\r\n")
        if not stream.is_subscribed and _SUBSCRIBED_MARKERS[self._load.server_kind] in data:
            stream.is_subscribed = True
            self._subscribed_count += 1

    def _schedule_reconnect(self, stream: _Stream) -> None:
        stream.socket.close()
        self._subscribed_count -= stream.is_subscribed
        self._reconnect_count += stream.is_subscribed
        others = [address for address in self._load.addresses if address != stream.address]
        if others and self._load.streams_per_subscriber == 1:
            address, delay_s = random.choice(others), random.uniform(*_RETRY_DELAY_S)
        else:
            address, delay_s = stream.address, random.uniform(*_SAME_SERVER_RETRY_DELAY_S)
        heapq.heappush(self._retries, (time.time() + delay_s, stream.subscriber_index, address))

    def _build_result(self) -> Result:
        """Parse only after the run, so that parsing does not count as latency."""
        remainders: defaultdict[int, bytes] = defaultdict(bytes)
        receipt_times: defaultdict[bytes, dict[int, float]] = defaultdict(dict)
        for subscriber_index, data, received_time in self._chunks:
            data = remainders[subscriber_index] = remainders[subscriber_index] + data
            for match in _ALERT_PATTERN.finditer(data):
                receipt_times[match[0]].setdefault(subscriber_index, received_time)
                remainders[subscriber_index] = data[match.end() :]
        latency_counts = {}
        for payload, times in receipt_times.items():
            published_ms = int(msgspec.json.decode(payload)["event_id"])
            latency_counts[payload.decode()] = dict(
                Counter(round(value * 1000) - published_ms for value in times.values())
            )
        return Result(self._subscriber_count, self._reconnect_count, latency_counts)


def run_client_process(load: Load, count: int, process_index: int, deadline: float, pipe: Connection) -> None:
    gc.disable()  # A collection in a client would count as the server's latency.
    subscribers, start_time = Subscribers(load, count, process_index), time.time()
    subscribers.connect(deadline)
    pipe.send((start_time, time.time()))
    pipe.send(subscribers.receive_until(lambda: pipe.poll() or time.time() > deadline))


def _build_request(server_kind: str) -> bytes:
    if server_kind == "mosquitto":
        return MQTT_CONNECT + b"\x82\x0b\x00\x01\x00\x06alerts\x00"
    if server_kind == "nats":
        return NATS_CONNECT + b"SUB alerts 1\r\nPING\r\n"
    area = f"{random.gauss(LATITUDE, 0.08):.2f},{random.gauss(LONGITUDE, 0.1):.2f}"
    return f"GET /v1/alerts?format=compact&area={area} HTTP/1.1\r\nHost: {TLS_HOST_NAME}\r\n\r\n".encode()
