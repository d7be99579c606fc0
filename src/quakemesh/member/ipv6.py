"""A member's IPv6 socket, and the source addresses of its routes."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Callable

from quakemesh.protocol.frames import is_global_ipv6_host
from quakemesh.protocol.roster import Address

# From RFC 5014 and <linux/in6.h>. A temporary address changes daily, and a firewall would drop an answer
# that does not come from the address in the roster.
_IPV6_ADDR_PREFERENCES, _IPV6_PREFER_SRC_PUBLIC = 72, 2
_READ_COUNT_MAX = 32
_READ_BYTES_MAX = 2048

_logger = logging.getLogger(__name__)


def _create_udp_socket(family: socket.AddressFamily) -> socket.socket:
    udp_socket = socket.socket(family, socket.SOCK_DGRAM)
    if family == socket.AF_INET6:
        udp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
        udp_socket.setsockopt(socket.IPPROTO_IPV6, _IPV6_ADDR_PREFERENCES, _IPV6_PREFER_SRC_PUBLIC)
    return udp_socket


def find_source_host(destination_host: str, family: socket.AddressFamily) -> str | None:
    """Return this machine's address toward a name or address, or None if `family` has no route to it.

    Connecting a UDP socket sends nothing.
    """
    try:
        with _create_udp_socket(family) as udp_socket:
            udp_socket.connect((destination_host, 1))
            host: str = udp_socket.getsockname()[0]
    except (OSError, UnicodeError):
        return None
    return host if family == socket.AF_INET or is_global_ipv6_host(host) else None


class Ipv6Socket:
    """Beside the IPv4 socket, whose addresses would otherwise need a conversion for every datagram."""

    def __init__(self, udp_socket: socket.socket, receive: Callable[[bytes, Address], None]) -> None:
        self.socket = udp_socket
        self._receive = receive
        asyncio.get_running_loop().add_reader(udp_socket, self._read_datagrams)

    def send_datagram(self, payload: bytes, address: Address) -> None:
        # A peer chose `address`. If it is malformed, `sendto` would look it up as a name.
        with contextlib.suppress(OSError):
            socket.inet_pton(socket.AF_INET6, address[0])
            self.socket.sendto(payload, address)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self.socket)
        self.socket.close()

    def _read_datagrams(self) -> None:
        for _ in range(_READ_COUNT_MAX):
            try:
                payload, (host, port, _, scope_id) = self.socket.recvfrom(_READ_BYTES_MAX)
            except OSError:
                return
            if not scope_id:
                self._receive(payload, (host, port))


def open_ipv6_socket(
    port: int, buffer_bytes: int, receive: Callable[[bytes, Address], None]
) -> Ipv6Socket | None:
    """Return None if the kernel has no IPv6 or the port is taken."""
    with contextlib.ExitStack() as stack:
        try:
            udp_socket = stack.enter_context(_create_udp_socket(socket.AF_INET6))
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
            udp_socket.bind(("::", port))
        except OSError as error:
            _logger.info("continuing without IPv6: cannot bind UDP port %d: %s", port, error)
            return None
        stack.pop_all()
    udp_socket.setblocking(False)
    return Ipv6Socket(udp_socket, receive)
