"""A deterministic model of CPU time: the cost of each operation, and the cores that hosts share."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from quakemesh.simulation.virtual.network import VirtualNetwork


class Operations(NamedTuple):
    """One number for each kind of work that an input can cause."""

    input: float
    sent_datagram: float
    link_key: float
    pick: float
    summary: float
    evaluation: float
    proposal: float
    vote: float
    certificate: float
    warning: float
    sampled_second: float
    """Of the shaking that precedes a picker output."""


OPERATION_COSTS_US = Operations(89, 29, 129, 640, 37, 1830, 166, 278, 483, 660, 680)
"""The highest fits of `benchmarks/cpu_costs.py`, on a shared 2.8 GHz Xeon core with warm caches."""


@dataclass(frozen=True)
class Hardware:
    """Every operation takes `slowdown` times its cost. With one node per core, no host waits for another."""

    nodes_per_core: float = 1.0
    slowdown: float = 1.0


class CorePool:
    """Grants cores in the order of the requests."""

    def __init__(self, network: VirtualNetwork, core_count: int) -> None:
        self._network = network
        self._idle_count = core_count
        self._requests: deque[Callable[[], None]] = deque()

    def acquire_core(self, on_acquired: Callable[[], None]) -> None:
        if self._idle_count:
            self._idle_count -= 1
            on_acquired()
        else:
            self._requests.append(on_acquired)

    def release_core(self) -> None:
        if self._requests:
            self._network.schedule_call(self._network.now, self._requests.popleft())
        else:
            self._idle_count += 1
