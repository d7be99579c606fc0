"""A virtual host that records its load. Campaigns use the plain one, which is faster."""

import time
from collections import Counter
from dataclasses import dataclass, field
from functools import cached_property

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.effects import Effects
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.protocol.roster import Address
from quakemesh.simulation.virtual.host import NodeInput, VirtualHost


@dataclass
class Load:
    """Traffic in both directions, and CPU time in the state machines, for each second of virtual time."""

    datagram_counts: Counter[int] = field(default_factory=Counter)
    byte_counts: Counter[int] = field(default_factory=Counter)
    cpu_ns: Counter[int] = field(default_factory=Counter)

    def add_datagram(self, now: float, payload: bytes) -> None:
        self.datagram_counts[int(now)] += 1
        self.byte_counts[int(now)] += len(payload)


class MeteredHost(VirtualHost):
    @cached_property
    def load(self) -> Load:
        return Load()

    def receive_datagram(self, payload: bytes, source: Address) -> None:
        self.load.add_datagram(self._network.now, payload)
        super().receive_datagram(payload, source)

    def _run_input(self, node_input: NodeInput, node: MeshNode, now: Instant) -> Effects:
        start_ns = time.perf_counter_ns()
        effects = node_input(node, now)
        self.load.cpu_ns[int(now.monotonic)] += time.perf_counter_ns() - start_ns
        for datagram in effects.datagrams:
            self.load.add_datagram(now.monotonic, datagram.payload)
        return effects
