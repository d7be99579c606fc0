"""A home's router and uplink, as both simulators model them."""

import math
import random
from ipaddress import IPv4Address
from typing import Literal

from quakemesh.protocol.roster import Address
from quakemesh.simulation.scenario import LinkSpec

UDP_IP_HEADER_BYTES = 28
MAPPING_TIMEOUT_S = 30.0

RouterKind = Literal["forwarded", "cone", "symmetric"]

_FIRST_HOST = IPv4Address("127.0.0.1")
_MAPPED_PORTS = range(40_000, 65_536)
_QUEUE_S_MAX = 1.0


def build_public_host(member: int) -> str:
    return str(_FIRST_HOST + member)


def draw_router_kinds(links: LinkSpec, node_count: int, seed: int) -> list[RouterKind]:
    """Return the router of each node, or an empty list if `links` has no NAT."""
    if not links.nat_share:
        return []
    nat_count = round(node_count * links.nat_share)
    symmetric_count = round(nat_count * links.symmetric_share)
    counts = [node_count - nat_count, nat_count - symmetric_count, symmetric_count]
    kinds: list[RouterKind] = ["forwarded", "cone", "symmetric"]
    return random.Random(f"routers {seed}").sample(kinds, node_count, counts=counts)


class Router:
    """Filters by remote address and port, refreshes a mapping only on outbound traffic, and does not hairpin.

    A `cone` router preserves the port, and a `symmetric` one takes a new port for each destination.
    """

    def __init__(self, kind: RouterKind, host: str) -> None:
        self.kind = kind
        self._mapping_count = 0
        self.restart(host)

    def restart(self, host: str) -> None:
        self.host = host
        self._public_ports: dict[tuple[int, Address], int] = {}
        self._mappings: dict[tuple[int, Address], tuple[int, float]] = {}

    def translate_outbound(self, port: int, destination: Address, now: float) -> Address:
        public_port = port
        if self.kind == "symmetric":
            public_port = self._public_ports.get((port, destination), 0)
            if self.translate_inbound(destination, (self.host, public_port), now) is None:
                self._mappings.pop((public_port, destination), None)
                public_port = _MAPPED_PORTS[self._mapping_count % len(_MAPPED_PORTS)]
                self._public_ports[port, destination] = public_port
                self._mapping_count += 1
        self._mappings[public_port, destination] = port, now + MAPPING_TIMEOUT_S
        return self.host, public_port

    def translate_inbound(self, source: Address, destination: Address, now: float) -> int | None:
        """Return the LAN port that receives the datagram, or None."""
        host, public_port = destination
        if host != self.host:
            return None
        if self.kind == "forwarded":
            return public_port
        port, expiry_time = self._mappings.get((public_port, source), (0, -math.inf))
        return port if now < expiry_time else None


class UplinkQueue:
    """A tail-drop queue that holds one second of traffic."""

    def __init__(self, kbit_s: float) -> None:
        self._byte_s = 8 / 1000 / kbit_s
        self._idle_time = -math.inf

    def add_datagram(self, payload: bytes, now: float, ready_in_s: float = 0.0) -> float | None:
        """Return the seconds until `payload` has left, or None if the queue is full."""
        if self._idle_time - now > _QUEUE_S_MAX:
            return None
        duration_s = (len(payload) + UDP_IP_HEADER_BYTES) * self._byte_s
        self._idle_time = max(self._idle_time, now + ready_in_s) + duration_s
        return self._idle_time - now


def build_uplink(links: LinkSpec, is_gateway: bool) -> UplinkQueue | None:
    kbit_s = (is_gateway and links.gateway_uplink_kbit_s) or links.uplink_kbit_s
    return None if kbit_s is None else UplinkQueue(kbit_s)
