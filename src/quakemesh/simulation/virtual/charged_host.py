"""A virtual host whose inputs wait in a queue, and take CPU time on a shared core."""

import operator
from collections import deque
from functools import partial

from nacl.signing import SigningKey

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.effects import Effects
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.mesh.transport.inbox import Inbox
from quakemesh.protocol.roster import Address, Roster
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.simulation.checker.history import History
from quakemesh.simulation.virtual.cpu import OPERATION_COSTS_US, CorePool, Operations
from quakemesh.simulation.virtual.host import NodeInput, VirtualHost
from quakemesh.simulation.virtual.network import VirtualNetwork

_TIME_SLICE_S = 0.003
# A real node has long finished with earlier samples, so they delay no output.
_SAMPLED_S_MAX = 1.0
_READ_BATCH_SIZE = 32
"""libuv reads this many datagrams before it runs timers and other callbacks."""


class ChargedHost(VirtualHost):
    """The effects of an input are executed when its CPU time has passed. `cpu_s` is the total so far."""

    def __init__(
        self,
        cores: CorePool,
        slowdown: float,
        network: VirtualNetwork,
        history: History,
        roster: Roster,
        member: int,
        key: SigningKey,
    ):
        super().__init__(network, history, roster, member, key)
        self._cores = cores
        self._slowdown = slowdown
        self._datagrams = Inbox()
        self._callbacks: deque[NodeInput] = deque()
        self._read_count = 0
        self._slice_end_time = 0.0
        self._is_runnable = False
        self._warning_ids: set[str] = set()
        self._output_time = self._unprocessed_s = 0.0
        self.cpu_s = 0.0

    def kill(self) -> None:
        super().kill()
        self._datagrams.clear()
        self._callbacks.clear()

    def receive_datagram(self, payload: bytes, source: Address) -> None:
        if self.node is not None:
            if not self._datagrams.add_datagram(payload, source):
                self.node.counters["dropped.inbox_full"] += 1
            self._request_core()

    def report_picker_output(self, output: Trigger | AmplitudeUpdate) -> None:
        """The next input is also charged for the samples since the previous output."""
        if self.node is not None:
            self._unprocessed_s += min(_SAMPLED_S_MAX, self._network.now - self._output_time)
        self._output_time = self._network.now
        super().report_picker_output(output)

    def apply_input(self, node_input: NodeInput) -> None:
        if self.node is not None:
            self._callbacks.append(node_input)
            self._request_core()

    def _call_timers(self, node: MeshNode, now: Instant) -> Effects:
        return node.run_timers(now, has_unread_datagrams=bool(self._datagrams))

    def _read_datagram(self, node: MeshNode, now: Instant) -> Effects:
        return node.receive_datagram(*self._datagrams.pop_datagram(), now)

    def _has_work(self) -> bool:
        return bool(self._callbacks or self._datagrams) and not self._pause_count

    def _request_core(self) -> None:
        if not self._is_runnable and self._has_work():
            self._is_runnable = True
            self._cores.acquire_core(self._start_time_slice)

    def _start_time_slice(self) -> None:
        self._slice_end_time = self._network.now + _TIME_SLICE_S
        self._start_input()

    def _yield_core(self) -> None:
        self._is_runnable = False
        self._cores.release_core()
        self._request_core()

    def _start_input(self) -> None:
        if (node := self.node) is None or not self._has_work() or self._network.now >= self._slice_end_time:
            self._yield_core()
            return
        is_datagram = bool(self._datagrams) and (not self._callbacks or self._read_count < _READ_BATCH_SIZE)
        self._read_count = self._read_count % _READ_BATCH_SIZE + 1 if is_datagram else _READ_BATCH_SIZE
        node_input = self._read_datagram if is_datagram else self._callbacks.popleft()
        effects, operations = self._count_operations(node_input, node)
        duration_s = sum(map(operator.mul, operations, OPERATION_COSTS_US)) * self._slowdown / 1e6
        self.cpu_s += duration_s
        if is_datagram:
            node.record_datagram_cost(duration_s)
        finish = partial(self._finish_input, node, effects)
        self._network.schedule_call(self._network.now + duration_s, finish)

    def _finish_input(self, node: MeshNode, effects: Effects) -> None:
        if node is self.node and self._pause_count:
            self._callbacks.appendleft(lambda _node, _now: effects)
        elif node is self.node:
            self._execute_effects(node, effects)
        self._start_input()

    def _count_operations(self, node_input: NodeInput, node: MeshNode) -> tuple[Effects, Operations]:
        totals, warning_count = self._read_totals(node), len(self._warning_ids)
        effects = node_input(node, self._read_clock())
        self._warning_ids.update(delivery.warning_id for delivery in effects.deliveries)
        increases = map(operator.sub, self._read_totals(node), totals)
        new_warning_count = len(self._warning_ids) - warning_count
        counts = (1, len(effects.datagrams), *increases, len(effects.deliveries), new_warning_count)
        sampled_s, self._unprocessed_s = self._unprocessed_s, 0.0
        return effects, Operations._make((*counts, sampled_s))

    def _read_totals(self, node: MeshNode) -> tuple[int, ...]:
        """Return the running totals of the fields of `Operations` from `link_key` to `vote`."""
        get_count = node.counters.get
        return (
            get_count("computed.link_key", 0),
            self._pick_count,
            get_count("received.Summary", 0),
            get_count("computed.evaluation", 0),
            get_count("received.Proposal", 0),
            get_count("received.Accepted", 0),
        )
