"""The load generator: the same epoll clients for every server. Linux only."""

import contextlib
import gc
import heapq
import itertools
import math
import multiprocessing
import os
import random
import re
import select
import socket
import ssl
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import NamedTuple

import msgspec
import trustme

from benchmarks.fanout.path import enter_namespace
from quakemesh.gateway.worker import raise_open_file_limit
from support.gateway.network import LATITUDE, LONGITUDE

CONNECTIONS_PER_PROCESS = 18_000
TLS_HOST_NAME = "fanout.test"
MQTT_CONNECT = b"\x10\x0c\x00\x04MQTT\x04\x02\x00\x00\x00\x00"
NATS_CONNECT = b'CONNECT {"verbose":false}\r\n'

_HANDSHAKE_COUNT_MAX = 100
_RETRY_DELAY_S = (0.05, 0.5)
# Longer than a real client's first delay: retrying a dead server loads only the load generator.
_SAME_SERVER_RETRY_DELAY_S = (2.0, 8.0)
_ALERT_PATTERN = re.compile(rb'\{"event_id":"\d+",[^{}]*\}')
_SUBSCRIBED_MARKERS = {
    "quakemesh": b"event: status",
    "kernel": b"event: status",
    "mosquitto": b"\x90\x03\x00\x01\x00",
    "nats": b"PONG",
}

Address = tuple[str, int]


def reset_lifetime(payload: bytes) -> bytes:
    """`lifetime_s` is the only field that differs between two writes of one version."""
    return re.sub(rb'"lifetime_s":[0-9.]+', b'"lifetime_s":30.0', payload)


class Result(msgspec.Struct):
    """`latency_counts` maps the text of each distinct payload to a histogram of first receipts, in ms."""

    lost_stream_count: int
    latency_counts: dict[str, dict[int, int]]


class Credentials(msgspec.Struct):
    """A throwaway certificate authority, and the servers' certificate with its key."""

    authority_pem: str
    server_pem: str

    def create_client_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cadata=self.authority_pem)
        # The client's key share decides the cost of a handshake. This one costs as much as X25519.
        context.set_ecdh_curve("prime256v1")
        return context


def create_credentials() -> Credentials:
    authority = trustme.CA()
    server_pem = authority.issue_cert(TLS_HOST_NAME).private_key_and_cert_chain_pem
    return Credentials(authority.cert_pem.bytes().decode(), server_pem.bytes().decode())


class Load(msgspec.Struct):
    server_kind: str
    addresses: list[Address]
    subscriber_count: int
    streams_per_subscriber: int
    credentials: Credentials | None
    namespace: str | None = None


class _Target(NamedTuple):
    subscriber_index: int
    address: Address
    is_backup: bool


@dataclass(slots=True)
class _Stream:
    target: _Target
    socket: socket.socket
    has_sent_request: bool = False
    is_subscribed: bool = False


class Subscribers:
    """One process's subscribers. One that loses its only stream moves to another server."""

    def __init__(self, load: Load, process_index: int) -> None:
        raise_open_file_limit(CONNECTIONS_PER_PROCESS + 1000)
        self._load = load
        # connect() takes milliseconds once half of a source address's ports are in use.
        self._loopback_hosts = itertools.cycle(f"127.1.{process_index}.{index}" for index in range(1, 9))
        self._tls_context = load.credentials and load.credentials.create_client_context()
        self._positions = [
            (random.gauss(LATITUDE, 0.08), random.gauss(LONGITUDE, 0.1)) for _ in range(load.subscriber_count)
        ]
        self._epoll = select.epoll()
        self._streams: dict[int, _Stream] = {}
        self._chunks: list[tuple[int, bytes, float]] = []
        self._retries: list[tuple[float, _Target]] = []
        self._subscribed_count = self._lost_stream_count = 0

    def connect(self, deadline: float) -> None:
        addresses = self._load.addresses
        waiting = []
        for index in range(self._load.subscriber_count):
            address = addresses[index % len(addresses)]
            waiting.append(_Target(index, address, is_backup=False))
            if self._load.streams_per_subscriber > 1:
                waiting.append(_Target(index, self._choose_other_address(address), is_backup=True))
        stream_count = len(waiting)
        while self._subscribed_count < stream_count and time.time() < deadline:
            while waiting and stream_count - len(waiting) - self._subscribed_count < _HANDSHAKE_COUNT_MAX:
                self._open_stream(waiting.pop())
            self.poll_streams()

    def poll_streams(self) -> None:
        # Sleeping here and not in epoll spares the server the cost of waking a client on its own machine.
        time.sleep(0.001)
        while self._retries and self._retries[0][0] < time.time():
            self._open_stream(heapq.heappop(self._retries)[1])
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

    def _choose_other_address(self, address: Address) -> Address:
        return random.choice([other for other in self._load.addresses if other != address])

    def _open_stream(self, target: _Target) -> None:
        client = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if target.address[0].startswith("127."):
            client.setsockopt(socket.IPPROTO_IP, socket.IP_BIND_ADDRESS_NO_PORT, 1)
            client.bind((next(self._loopback_hosts), 0))
        client.connect_ex(target.address)
        self._streams[client.fileno()] = _Stream(target, client)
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
        area = "{:.4f},{:.4f}".format(*self._positions[stream.target.subscriber_index])
        stream.socket.send(_build_request(self._load.server_kind, area, stream.target.is_backup))
        stream.has_sent_request = True

    def _read_stream(self, stream: _Stream) -> None:
        if not (data := stream.socket.recv(16384)):
            raise ConnectionResetError
        self._chunks.append((stream.target.subscriber_index, data, time.time()))
        if self._load.server_kind == "nats" and b"PING" in data:
            stream.socket.send(b"PONG\r\n")
        if not stream.is_subscribed and _SUBSCRIBED_MARKERS[self._load.server_kind] in data:
            stream.is_subscribed = True
            self._subscribed_count += 1

    def _schedule_reconnect(self, stream: _Stream) -> None:
        stream.socket.close()
        self._subscribed_count -= stream.is_subscribed
        self._lost_stream_count += stream.is_subscribed
        target, delay_range_s = stream.target, _SAME_SERVER_RETRY_DELAY_S
        if len(self._load.addresses) > 1 and self._load.streams_per_subscriber == 1:
            target = target._replace(address=self._choose_other_address(target.address))
            delay_range_s = _RETRY_DELAY_S
        heapq.heappush(self._retries, (time.time() + random.uniform(*delay_range_s), target))

    def build_result(self, clock_offset_s: float) -> Result:
        """Parse only after the run, so that parsing does not count as latency."""
        remainders: defaultdict[int, bytes] = defaultdict(bytes)
        receipt_times: defaultdict[bytes, dict[int, float]] = defaultdict(dict)
        for subscriber_index, data, received_time in self._chunks:
            data = remainders[subscriber_index] = remainders[subscriber_index] + data
            for match in _ALERT_PATTERN.finditer(data):
                receipt_times[reset_lifetime(match[0])].setdefault(subscriber_index, received_time)
                remainders[subscriber_index] = data[match.end() :]
        latency_counts = {}
        for payload, times in receipt_times.items():
            published_ms = int(msgspec.json.decode(payload)["event_id"])
            latency_counts[payload.decode()] = dict(
                Counter(round((value + clock_offset_s) * 1000) - published_ms for value in times.values())
            )
        return Result(self._lost_stream_count, latency_counts)


@contextlib.contextmanager
def start_clients(load: Load, deadline: float) -> Iterator[list[Connection]]:
    """Yield a pipe to each client process, once all are connected. They stop by themselves at `deadline`."""
    context = multiprocessing.get_context("spawn")
    count = load.subscriber_count
    process_count = max(
        math.ceil(count * load.streams_per_subscriber / CONNECTIONS_PER_PROCESS), len(os.sched_getaffinity(0))
    )
    pipes = []
    with contextlib.ExitStack() as stack:
        for index in range(process_count):
            pipe, child_pipe = context.Pipe()
            share = msgspec.structs.replace(load, subscriber_count=len(range(index, count, process_count)))
            process = context.Process(target=_run_client_process, args=(share, index, deadline, child_pipe))
            process.start()
            stack.callback(process.kill)
            child_pipe.close()
            pipes.append(pipe)
        start_times, end_times = zip(*(pipe.recv() for pipe in pipes), strict=True)
        duration_s = max(end_times) - min(start_times)
        print(f"connecting took {duration_s:.1f} s: {count / duration_s:,.0f} subscribers/s", flush=True)
        yield pipes


def collect_results(pipes: list[Connection], clock_offset_s: float = 0.0) -> list[Result]:
    """Stop the clients. `clock_offset_s` is the publisher's time minus this host's."""
    for pipe in pipes:
        pipe.send(clock_offset_s)
    return [pipe.recv() for pipe in pipes]


def _run_client_process(load: Load, process_index: int, deadline: float, pipe: Connection) -> None:
    if load.namespace is not None:
        enter_namespace(load.namespace)
    gc.disable()  # A collection in a client would count as the server's latency.
    subscribers, start_time = Subscribers(load, process_index), time.time()
    subscribers.connect(deadline)
    pipe.send((start_time, time.time()))
    while not pipe.poll():
        if time.time() > deadline:
            return
        subscribers.poll_streams()
    pipe.send(subscribers.build_result(pipe.recv()))


def _build_request(server_kind: str, area: str, is_backup: bool) -> bytes:
    if server_kind == "mosquitto":
        return MQTT_CONNECT + b"\x82\x0b\x00\x01\x00\x06alerts\x00"
    if server_kind == "nats":
        return NATS_CONNECT + b"SUB alerts 1\r\nPING\r\n"
    query = f"format=compact&area={area}&backup={str(is_backup).lower()}"
    return f"GET /v1/alerts?{query} HTTP/1.1\r\nHost: {TLS_HOST_NAME}\r\n\r\n".encode()
