"""The event queue and the datagram network of a virtual-time run. Times are seconds from its start."""

import heapq
import itertools
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Literal

from quakemesh.mesh.effects import Datagram
from quakemesh.protocol.frames import is_ipv6
from quakemesh.protocol.roster import Address
from quakemesh.protocol.wire import DATAGRAM_BYTES_MAX
from quakemesh.simulation.home_links import Router, UplinkQueue, build_public_host
from quakemesh.simulation.scenario import LinkSpec

_PORT = 7460
_IPV6_EXTRA_HEADER = bytes(20)


def build_address(member: int) -> Address:
    return build_public_host(member), _PORT


def build_lan_address(member: int) -> Address:
    return f"192.168.0.{2 + member % 250}", 10_000 + member


@dataclass(frozen=True)
class Impairment:
    """A fault of the links of one member. A `lossy_pairs` member loses one direction to some peers."""

    member: int
    kind: Literal["no_outbound", "no_inbound", "flapping", "lossy_pairs"]
    start_s: float
    end_s: float
    period_s: float = 1.0

    def blocks_datagram(self, sender: int, receiver: int, now: float) -> bool:
        if not self.start_s <= now < self.end_s:
            return False
        match self.kind:
            case "no_outbound":
                return sender == self.member
            case "no_inbound":
                return receiver == self.member
            case "flapping":
                return (now - self.start_s) % self.period_s < self.period_s / 2
            case "lossy_pairs":
                return hash((sender, receiver, self.start_s)) % 3 == 0

    def list_outages_s(self) -> list[tuple[float, float]]:
        """Return the intervals in which `member` can complete a round trip with no peer."""
        if self.kind == "flapping":
            period_count = math.ceil((self.end_s - self.start_s) / self.period_s)
            starts_s = (self.start_s + index * self.period_s for index in range(period_count))
            return [(start_s, min(self.end_s, start_s + self.period_s / 2)) for start_s in starts_s]
        return [] if self.kind == "lossy_pairs" else [(self.start_s, self.end_s)]


@dataclass(frozen=True)
class LinkFailure:
    """The members of each of `pairs` cannot reach each other directly."""

    pairs: frozenset[tuple[int, int]]
    start_s: float

    def blocks_datagram(self, sender: int, receiver: int, now: float) -> bool:
        return now >= self.start_s and ((sender, receiver) in self.pairs or (receiver, sender) in self.pairs)

    def list_components(self, members: Iterable[int]) -> list[list[int]]:
        """Split `members` into the groups between which no path is left, however many hops it takes."""
        remaining, components = set(members), []
        while remaining:
            component = [min(remaining)]
            remaining.remove(component[0])
            for member in component:
                peers = {peer for peer in remaining if not self.blocks_datagram(member, peer, math.inf)}
                remaining -= peers
                component += sorted(peers)
            components.append(component)
        return components


@dataclass(frozen=True)
class Anomalies:
    """The network faults that a scenario file cannot express. A delayed datagram is reordered."""

    duplicate_share: float = 0.0
    delayed_share: float = 0.0
    delay_s_max: float = 1.0
    impairments: tuple[Impairment, ...] = ()
    link_failure: LinkFailure | None = None


class VirtualNetwork:
    def __init__(self, links: LinkSpec, anomalies: Anomalies, seed: int) -> None:
        self.now = 0.0
        self.rng = random.Random(seed)
        self.receivers: dict[int, Callable[[bytes, Address], None]] = {}
        self.offline_counts: Counter[int] = Counter()
        self.sent_counts: Counter[int] = Counter()
        """The datagrams of each second, lost ones included."""
        self.routers: dict[int, Router] = {}
        self.ipv6_firewalls: dict[int, Router] = {}
        """One for each member that has IPv6. It filters like a router, and its `host` is the member's own."""
        self.ipv6_only_members: set[int] = set()
        self.uplinks: dict[int, UplinkQueue] = {}
        self.drop_counts: Counter[int] = Counter()
        """The datagrams of each sender that found its uplink's queue full."""
        # Each partition maps members to a group; the unlisted members form one more group.
        self.partitions: list[dict[int, int]] = []
        self._links = links
        self._anomalies = anomalies
        self._impairments = {impairment.member: impairment for impairment in anomalies.impairments}
        self._queue: list[tuple[float, int, Callable[[], object]]] = []
        self._tie_breakers = itertools.count()

    def schedule_call(self, time: float, callback: Callable[[], object]) -> None:
        heapq.heappush(self._queue, (max(time, self.now), next(self._tie_breakers), callback))

    def run_until(self, end_time: float) -> None:
        queue = self._queue
        while queue and queue[0][0] <= end_time:
            self.now, _, callback = heapq.heappop(queue)
            callback()
        self.now = end_time

    def get_local_address(self, member: int) -> Address:
        return build_lan_address(member) if member in self.routers else build_address(member)

    def get_public_address(self, member: int) -> Address:
        host, port = self.get_local_address(member)
        return self.routers[member].host if member in self.routers else host, port

    def get_ipv6_address(self, member: int) -> Address | None:
        firewall = self.ipv6_firewalls.get(member)
        return None if firewall is None else (firewall.host, self.get_local_address(member)[1])

    def transmit_datagram(self, sender: int, source: Address, datagram: Datagram) -> None:
        if len(datagram.payload) > DATAGRAM_BYTES_MAX:
            raise ValueError(f"{datagram.message_type} has {len(datagram.payload)} bytes")
        self.sent_counts[int(self.now)] += 1
        payload = datagram.payload
        if is_ipv6(datagram.address):
            if (firewall := self.ipv6_firewalls.get(sender)) is None:
                return
            source = firewall.translate_outbound(
                self.get_local_address(sender)[1], datagram.address, self.now
            )
            payload += _IPV6_EXTRA_HEADER
        elif sender in self.ipv6_only_members:
            return
        elif router := self.routers.get(sender):
            source = build_lan_address(sender)
            if datagram.address != build_lan_address(datagram.peer):
                source = router.translate_outbound(source[1], datagram.address, self.now)
        if (uplink := self.uplinks.get(sender)) is None:
            self._propagate_datagram(sender, source, datagram)
        elif (queue_s := uplink.add_datagram(payload, self.now)) is None:
            self.drop_counts[sender] += 1
        else:
            self.schedule_call(
                self.now + queue_s, partial(self._propagate_datagram, sender, source, datagram)
            )

    def _propagate_datagram(self, sender: int, source: Address, datagram: Datagram) -> None:
        rng, anomalies = self.rng, self._anomalies
        if rng.random() < self._links.loss or not self._is_connected(sender, datagram.peer):
            return
        for _ in range(2 if rng.random() < anomalies.duplicate_share else 1):
            delay_s = self._links.draw_delay_s(rng)
            if rng.random() < anomalies.delayed_share:
                delay_s += rng.uniform(0, anomalies.delay_s_max)
            self.schedule_call(
                self.now + delay_s,
                partial(self._route_datagram, sender, source, datagram)
                if self.routers
                else partial(self.receivers[datagram.peer], datagram.payload, source),
            )

    def _route_datagram(self, sender: int, source: Address, datagram: Datagram) -> None:
        router, address = self.routers.get(datagram.peer), self.get_local_address(datagram.peer)
        if is_ipv6(source) or datagram.peer in self.ipv6_only_members:
            firewall = self.ipv6_firewalls.get(datagram.peer)
            is_delivered = (
                firewall is not None
                and firewall.translate_inbound(source, datagram.address, self.now) == address[1]
            )
        elif router is None or router is self.routers.get(sender):
            is_delivered = datagram.address == address
        else:
            is_delivered = router.translate_inbound(source, datagram.address, self.now) == address[1]
        if is_delivered:
            self.receivers[datagram.peer](datagram.payload, source)

    def _is_connected(self, sender: int, receiver: int) -> bool:
        for groups in self.partitions:
            if groups.get(sender) != groups.get(receiver):
                return False
        for member in (sender, receiver):
            impairment = self._impairments.get(member)
            if self.offline_counts.get(member) or (
                impairment and impairment.blocks_datagram(sender, receiver, self.now)
            ):
                return False
        failure = self._anomalies.link_failure
        return not (failure and failure.blocks_datagram(sender, receiver, self.now))
