"""Keeps one client from filling a worker: its streams beyond a share last only while there is room."""

import contextlib
import ipaddress
import re
from collections import Counter

from quakemesh.gateway.client_address import find_client_address, find_client_network

SHARE = 0.05
"""Of a worker's streams. A carrier puts far fewer phones behind one address."""

_FORWARDED_HEADER = re.compile(rb"\r\nX-Forwarded-For:([ -~]*)", re.IGNORECASE)


def identify_client(peer_host: str, head: bytes) -> str | None:
    """Return its network, or None for a private address, which can be a proxy's and stand for everyone."""
    values = _FORWARDED_HEADER.findall(head)
    with contextlib.suppress(ValueError):
        address = find_client_address(peer_host, values[-1].decode() if values else None)
        if not ipaddress.ip_address(address.removeprefix("::ffff:")).is_private:
            return find_client_network(address)
    return None


class StreamShares:
    """Counts only the streams within their client's share."""

    def __init__(self, stream_count_max: int) -> None:
        self._count_max = max(2, round(SHARE * stream_count_max))
        self._counts = Counter[str]()

    def is_exhausted(self, client: str | None) -> bool:
        return client is not None and self._counts[client] >= self._count_max

    def add_stream(self, client: str) -> None:
        self._counts[client] += 1

    def remove_stream(self, client: str) -> None:
        self._counts[client] -= 1
        if not self._counts[client]:
            del self._counts[client]
