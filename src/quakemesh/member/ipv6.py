"""A member's IPv6 socket, and the source addresses of its routes."""

import contextlib
import logging
import socket

from quakemesh.protocol.frames import is_global_ipv6_host

# From RFC 5014 and <linux/in6.h>. A temporary address changes daily, and a firewall would drop an answer
# that does not come from the address in the roster.
_IPV6_ADDR_PREFERENCES, _IPV6_PREFER_SRC_PUBLIC = 72, 2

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


def open_ipv6_socket(port: int, buffer_bytes: int) -> socket.socket | None:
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
    return udp_socket
