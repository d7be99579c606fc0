"""The client of a request, as the rate limits count it."""

import contextlib
import ipaddress

from aiohttp import web

_IPV6_PREFIX_LENGTH = 56


def get_client_address(request: web.Request) -> str:
    """A reverse proxy on this host appends its client's address to X-Forwarded-For."""
    assert request.remote is not None
    if ipaddress.ip_address(request.remote.removeprefix("::ffff:")).is_loopback:
        return request.headers.get("X-Forwarded-For", request.remote).rpartition(",")[2].strip()
    return request.remote


def get_client_network(request: web.Request) -> str:
    """One IPv6 customer has a whole prefix."""
    address = get_client_address(request).removeprefix("::ffff:")
    with contextlib.suppress(ValueError):
        return str(ipaddress.IPv6Network((address, _IPV6_PREFIX_LENGTH), strict=False))
    return address
