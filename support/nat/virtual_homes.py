"""A virtual-time cluster whose nodes are behind modelled home routers."""

import itertools
import random
from collections import Counter
from functools import partial

from msgspec.structs import replace

from quakemesh.simulation.home_links import UDP_IP_HEADER_BYTES, Router, build_public_host
from quakemesh.simulation.roles import list_highest_roles
from quakemesh.simulation.scenario import LinkSpec, QuakeSpec
from quakemesh.simulation.virtual.host import START_TIME
from support.mesh.harness import ScriptedCluster

_FIRST_NEW_ADDRESS_INDEX = 100_000


class VirtualHomes(ScriptedCluster):
    """Node i is behind a router of `router_kinds[i]`, or, if that is an index, behind that node's router.

    `ipv6_kinds` maps members to "open", "filtered", or "only", which is filtered and has no IPv4.
    """

    def __init__(self, router_kinds, ipv6_kinds=None, **options):
        self._router_kinds, self._ipv6_kinds = router_kinds, ipv6_kinds or {}
        super().__init__(node_count=len(router_kinds), **options)
        self.routers, self.drop_counts = self.network.routers, self.network.drop_counts
        self.byte_counts = Counter()
        self._address_indexes = itertools.count(_FIRST_NEW_ADDRESS_INDEX)
        for member in self.members:
            self.hosts[member].send_hooks.append(partial(self._count_datagram, member))
            self.network.receivers[member] = partial(self._receive_datagram, member)
        roles = list_highest_roles(self.roster)
        self.ordinary_nodes = [node for node in self.nodes if roles[node] == "ordinary"]

    def build_routers(self):
        routers = {}
        for node, kind in enumerate(self._router_kinds):
            routers[node] = routers[kind] if isinstance(kind, int) else Router(kind, build_public_host(node))
        for member, kind in self._ipv6_kinds.items():
            firewall = Router("forwarded" if kind == "open" else "cone", f"2001:2::{member + 1:x}")
            self.network.ipv6_firewalls[member] = firewall
            if kind == "only":
                self.network.ipv6_only_members.add(member)
        return routers

    def build_roster(self, members, version):
        if version == 1:
            for node, kind in enumerate(self._router_kinds):
                members[node] = replace(members[node], is_reachable=kind == "forwarded")
            for member, kind in self._ipv6_kinds.items():
                address = self.network.get_ipv6_address(member)
                if kind == "only":
                    members[member] = replace(members[member], address=address, is_reachable=False)
                elif kind == "open" and members[member].is_reachable:
                    members[member] = replace(members[member], ipv6_address=address)
        return super().build_roster(members, version)

    def stop_members(self, members):
        for member in members:
            self.hosts[member].kill()

    def start_members(self, members):
        for member in members:
            self.hosts[member].start()

    def change_addresses(self, nodes):
        for node in nodes:
            self.routers[node].restart(build_public_host(next(self._address_indexes)))

    def count_during(self, duration_s):
        """Run for `duration_s` and return the increase of the counters of all running members."""
        counters = self.sum_counters()
        self.run_for(duration_s)
        return self.sum_counters() - counters

    def measure_daily_megabytes(self, duration_s):
        """Run for `duration_s` and extrapolate each member's traffic, in both directions with IP headers."""
        self.byte_counts.clear()
        self.run_for(duration_s)
        return {member: self.byte_counts[member] / duration_s * 86_400 / 1e6 for member in self.members}

    def _count_datagram(self, member, datagram):
        self.byte_counts[member] += len(datagram.payload) + UDP_IP_HEADER_BYTES

    def _receive_datagram(self, member, payload, source):
        self.byte_counts[member] += len(payload) + UDP_IP_HEADER_BYTES
        self.hosts[member].receive_datagram(payload, source)


def build_homes(router_kinds, first_p_s, **options):
    """Every node that is not reachable has left the address from which it enrolled."""
    quakes = [QuakeSpec(first_p_s, magnitude=5.5)]
    homes = VirtualHomes(router_kinds, duration_s=first_p_s + 8, quakes=quakes, **options)
    homes.change_addresses([node for node in homes.nodes if homes.routers[node].kind != "forwarded"])
    return homes


def build_slow_homes(
    node_count,
    forwarded_count,
    symmetric_share,
    seed,
    loss=0.02,
    first_p_s=45.0,
    ipv6_share=0.0,
    ipv6_only_share=0.0,
):
    """An M4.5 and, 10 s later, an M6.5, on links with a round trip of 100 ms and uplinks of 1 Mbit/s."""
    rng = random.Random(seed)
    weights = (1 - symmetric_share, symmetric_share)
    kinds = ["forwarded"] * forwarded_count
    kinds += rng.choices(["cone", "symmetric"], weights, k=node_count - forwarded_count)
    rng.shuffle(kinds)
    quakes = [QuakeSpec(first_p_s, magnitude=4.5), QuakeSpec(first_p_s + 10, magnitude=6.5)]
    links = LinkSpec(round_trip_ms=100, loss=loss, dropouts_per_hour=0)
    ipv6_kinds = {node_count: "open", node_count + 1: "open"} if ipv6_share else {}
    for node, kind in enumerate(kinds):
        if (draw := rng.random()) < ipv6_share:
            ipv6_kinds[node] = "only" if draw < ipv6_only_share and kind != "forwarded" else "filtered"
    homes = VirtualHomes(kinds, ipv6_kinds, duration_s=first_p_s + 22, quakes=quakes, seed=seed, links=links)
    homes.schedule_call(first_p_s - 10, homes.limit_uplinks, 1000, homes.nodes)
    return homes


def list_warning_delays_s(homes, quake):
    """Return the sorted times from the first P wave of `quake` to each member's first alert of it."""
    first_p_time, delays_s = START_TIME + quake.first_p_s, {}
    for receipt in homes.history.receipts:
        if -0.2 < min(pick.arrival_time for pick in receipt.alert.quorum) - first_p_time < 9.8:
            delays_s.setdefault(receipt.receiver_id, receipt.received_time - first_p_time)
    return sorted(delays_s.values())
