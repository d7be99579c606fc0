"""A virtual-time cluster whose nodes are behind modelled home routers."""

import itertools
import math
import random
from collections import Counter
from functools import partial

from msgspec.structs import replace

from quakemesh.simulation.cluster.links import UDP_IP_HEADER_BYTES
from quakemesh.simulation.roles import list_highest_roles
from quakemesh.simulation.scenario import LinkSpec, QuakeSpec
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.network import build_address
from support.mesh.harness import ScriptedCluster

MAPPING_TIMEOUT_S = 30.0

_FIRST_NEW_ADDRESS_INDEX = 100_000
_QUEUE_DELAY_S_MAX = 1.0


class Router:
    """Filters by remote address and port, refreshes a mapping only on outbound traffic, and does not hairpin.

    `kind` is "cone" (preserves the port), "symmetric" (a new port for each destination) or "forwarded".
    """

    def __init__(self, kind, host):
        self.kind = kind
        self._ports = itertools.count(40_000)
        self.restart(host)

    def restart(self, host):
        self.host = host
        self._public_ports = {}
        self._mappings = {}

    def translate_outbound(self, port, destination, now):
        public_port = port
        if self.kind == "symmetric":
            public_port = self._public_ports.get((port, destination))
            if self.translate_inbound(destination, (self.host, public_port), now) is None:
                public_port = self._public_ports[port, destination] = next(self._ports)
        self._mappings[public_port, destination] = port, now + MAPPING_TIMEOUT_S
        return self.host, public_port

    def translate_inbound(self, source, destination, now):
        """Return the LAN port that receives the datagram, or None."""
        host, public_port = destination
        if host != self.host:
            return None
        if self.kind == "forwarded":
            return public_port
        port, expiry_time = self._mappings.get((public_port, source), (None, -math.inf))
        return port if now < expiry_time else None


def build_lan_address(member):
    return f"192.168.0.{2 + member % 250}", 10_000 + member


class VirtualHomes(ScriptedCluster):
    """Node i is behind a router of `router_kinds[i]`, or, if that is an index, behind that node's router."""

    def __init__(self, router_kinds, **options):
        self.routers = {}
        for node, kind in enumerate(router_kinds):
            is_shared = isinstance(kind, int)
            self.routers[node] = self.routers[kind] if is_shared else Router(kind, build_address(node)[0])
        self._router_kinds = router_kinds
        super().__init__(node_count=len(router_kinds), **options)
        roles = list_highest_roles(self.roster)
        self.ordinary_nodes = [node for node in self.nodes if roles[node] == "ordinary"]
        self.byte_counts = Counter()
        self.drop_counts = Counter()
        self.stored_addresses = {}
        self._address_indexes = itertools.count(_FIRST_NEW_ADDRESS_INDEX)
        self.network.transmit_datagram = partial(self._transmit_datagram, self.network.transmit_datagram)
        for member in self.members:
            self.network.receivers[member] = partial(self._receive_datagram, member)
            self.schedule_call(0, self._configure_member, member)

    def build_roster(self, members, version):
        if version == 1:
            for node, kind in enumerate(self._router_kinds):
                address = self.routers[node].host, build_lan_address(node)[1]
                members[node] = replace(members[node], address=address, is_reachable=kind == "forwarded")
        return super().build_roster(members, version)

    def stop_members(self, members):
        for member in members:
            self.stored_addresses[member] = self.get_node(member).paths.export_addresses()
            self.hosts[member].kill()

    def start_members(self, members):
        for member in members:
            self.hosts[member].start()
            self._configure_member(member)

    def change_addresses(self, nodes):
        for node in nodes:
            self.routers[node].restart(build_address(next(self._address_indexes))[0])

    def limit_uplinks(self, bytes_per_s):
        """Queue each home's datagrams from now on. `drop_counts` has those that a full queue drops."""
        network, transmit_datagram, idle_times = self.network, self.network.transmit_datagram, Counter()

        def queue_datagram(sender, source, datagram):
            if sender in self.gateways:
                transmit_datagram(sender, source, datagram)
            elif idle_times[sender] - network.now > _QUEUE_DELAY_S_MAX:
                self.drop_counts[sender] += 1
            else:
                duration_s = (len(datagram.payload) + UDP_IP_HEADER_BYTES) / bytes_per_s
                idle_times[sender] = max(idle_times[sender], network.now) + duration_s
                self.schedule_call(idle_times[sender], transmit_datagram, sender, source, datagram)

        network.transmit_datagram = queue_datagram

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

    def _configure_member(self, member):
        paths = self.get_node(member).paths
        paths.set_local_address(
            build_lan_address(member) if member in self.routers else build_address(member)
        )
        paths.restore_addresses(self.stored_addresses.get(member, {}))

    def _transmit_datagram(self, transmit_datagram, sender, source, datagram):
        self.byte_counts[sender] += len(datagram.payload) + UDP_IP_HEADER_BYTES
        if router := self.routers.get(sender):
            source = build_lan_address(sender)
            if datagram.address != build_lan_address(datagram.peer):
                source = router.translate_outbound(source[1], datagram.address, self.network.now)
        # The network passes its `source` argument on unchanged, and the receiver's router needs both ends.
        transmit_datagram(sender, (router, source, datagram.address), datagram)

    def _receive_datagram(self, member, payload, route):
        source_router, source, destination = route
        router, lan_address = self.routers.get(member), build_lan_address(member)
        if router is None:
            is_delivered = destination == build_address(member)
        elif router is source_router:
            is_delivered = destination == lan_address
        else:
            is_delivered = router.translate_inbound(source, destination, self.network.now) == lan_address[1]
        if is_delivered:
            self.byte_counts[member] += len(payload) + UDP_IP_HEADER_BYTES
            self.hosts[member].receive_datagram(payload, source)


def build_homes(router_kinds, first_p_s, **options):
    """Every node that is not reachable has left the address from which it enrolled."""
    quakes = [QuakeSpec(first_p_s, magnitude=5.5)]
    homes = VirtualHomes(router_kinds, duration_s=first_p_s + 8, quakes=quakes, **options)
    homes.change_addresses([node for node in homes.nodes if homes.routers[node].kind != "forwarded"])
    return homes


def build_slow_homes(node_count, forwarded_count, symmetric_share, seed, loss=0.02, first_p_s=45.0):
    """An M4.5 and, 10 s later, an M6.5, on links with a round trip of 100 ms and uplinks of 1 Mbit/s."""
    rng = random.Random(seed)
    weights = (1 - symmetric_share, symmetric_share)
    kinds = ["forwarded"] * forwarded_count
    kinds += rng.choices(["cone", "symmetric"], weights, k=node_count - forwarded_count)
    rng.shuffle(kinds)
    quakes = [QuakeSpec(first_p_s, magnitude=4.5), QuakeSpec(first_p_s + 10, magnitude=6.5)]
    links = LinkSpec(round_trip_ms=100, loss=loss, dropouts_per_hour=0)
    homes = VirtualHomes(kinds, duration_s=first_p_s + 22, quakes=quakes, seed=seed, links=links)
    homes.schedule_call(first_p_s - 10, homes.limit_uplinks, 125_000)
    return homes


def list_warning_delays_s(homes, quake):
    """Return the sorted times from the first P wave of `quake` to each member's first alert of it."""
    first_p_time, delays_s = START_TIME + quake.first_p_s, {}
    for receipt in homes.history.receipts:
        if -0.2 < min(pick.arrival_time for pick in receipt.alert.quorum) - first_p_time < 9.8:
            delays_s.setdefault(receipt.receiver_id, receipt.received_time - first_p_time)
    return sorted(delays_s.values())
