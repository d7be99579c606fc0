"""The client of a request, as the rate limits count it."""

import contextlib
import ipaddress

from aiohttp import web

_IPV6_PREFIX_LENGTH = 56


def get_client_address(request: web.Request) -> str:
    assert request.remote is not None
    return find_client_address(request.remote, request.headers.get("X-Forwarded-For"))


def find_client_address(peer_host: str, forwarded_for: str | None) -> str:
    """A reverse proxy on this host appends its client's address to X-Forwarded-For."""
    if forwarded_for is not None and ipaddress.ip_address(peer_host.removeprefix("::ffff:")).is_loopback:
        return forwarded_for.rpartition(",")[2].strip()
    return peer_host


def get_client_network(request: web.Request) -> str:
    return find_client_network(get_client_address(request))


def find_client_network(address: str) -> str:
    """One IPv6 customer has a whole prefix."""
    address = address.removeprefix("::ffff:")
    with contextlib.suppress(ValueError):
        return str(ipaddress.IPv6Network((address, _IPV6_PREFIX_LENGTH), strict=False))
    return address
