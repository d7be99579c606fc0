"""Asks the registrar to send datagrams to this machine. See `quakemesh.protocol.reachability`."""

import contextlib
import secrets
import socket
from collections.abc import Callable, Sequence
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec

from quakemesh.http.client import send_request
from quakemesh.member.ipv6 import find_source_host
from quakemesh.protocol.reachability import (
    PORT_PROBE_PATH,
    PROBE_TOKEN_BYTES,
    PortProbeRequest,
    PortProbeResponse,
)

PROBE_TIMEOUT_S = 0.5

_ATTEMPT_COUNT = 3
_PROBE_BYTES_MAX = 64
_HTTP_PORT = 80

ReceiveProbe = Callable[[], bytes | None]
"""Blocks for at most `PROBE_TIMEOUT_S`, and returns a datagram that has arrived at the tested socket."""


class ProbeResult(NamedTuple):
    """`host` is this machine's public address, and `open_port` the public port that leads to the socket."""

    host: str | None
    open_port: int | None


def find_source_hosts(registrar_url: str) -> tuple[str | None, str | None]:
    """Return this machine's IPv4 and IPv6 addresses toward the registrar. Blocks."""
    host = urlsplit(registrar_url).hostname or ""
    return find_source_host(host, socket.AF_INET), find_source_host(host, socket.AF_INET6)


def probe_ports(
    registrar_url: str, ports: Sequence[int], receive_probe: ReceiveProbe, source_host: str = "0.0.0.0"
) -> ProbeResult:
    """Block until a probe arrives or all attempts have failed. Raises OSError without a valid response."""
    request = PortProbeRequest(secrets.token_bytes(PROBE_TOKEN_BYTES), tuple(dict.fromkeys(ports)))
    ports_by_probe = {request.encode_probe(port): port for port in request.ports}
    for _ in range(_ATTEMPT_COUNT):
        body = send_request(
            registrar_url.rstrip("/") + PORT_PROBE_PATH,
            msgspec.msgpack.encode(request),
            source_host=source_host,
        )
        try:
            host = msgspec.msgpack.decode(body, type=PortProbeResponse).host
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise OSError(f"malformed port probe response: {error}") from error
        if open_port := ports_by_probe.get(receive_probe() or b""):
            break
    return ProbeResult(host, open_port)


def is_unused_port_open(registrar_url: str, port: int) -> bool:
    """Return whether unsolicited UDP reaches `port`. It is False if another process has bound the port."""
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        try:
            udp_socket.bind(("", port))
        except OSError:
            return False
        return _is_socket_reached(registrar_url, udp_socket)


def is_opened_by_outbound_traffic(registrar_url: str) -> bool:
    """Return whether the router admits any port of the registrar's host once a socket has sent to that host.

    A gateway often shares that host, so a probe that reaches a running node then proves nothing.
    """
    url = urlsplit(registrar_url)
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.sendto(b"", (url.hostname, url.port or _HTTP_PORT))
        return _is_socket_reached(registrar_url, udp_socket)


def _is_socket_reached(registrar_url: str, udp_socket: socket.socket) -> bool:
    def receive_probe() -> bytes | None:
        with contextlib.suppress(TimeoutError):
            return udp_socket.recv(_PROBE_BYTES_MAX)
        return None

    udp_socket.settimeout(PROBE_TIMEOUT_S)
    return probe_ports(registrar_url, [udp_socket.getsockname()[1]], receive_probe).open_port is not None
