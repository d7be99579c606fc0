"""Holds roster datagrams until the uplink is idle, so that no vote or alert waits behind them."""

from collections.abc import Callable, Hashable

from quakemesh.mesh.timers import Scheduler
from quakemesh.mesh.transport.uplink import IDLE_QUEUE_S_MAX, Uplink

# The offers of one roster, and the fragments that its budgets allow at once.
_DATAGRAM_COUNT_MAX = 512


class PacedSender:
    def __init__(self, uplink: Uplink, scheduler: Scheduler) -> None:
        self._uplink = uplink
        self._urgent: dict[Hashable, Callable[[], None]] = {}
        self._ordinary: dict[Hashable, Callable[[], None]] = {}
        self._timer = scheduler.create_timer(self._send_datagrams)

    def __contains__(self, key: Hashable) -> bool:
        return key in self._urgent or key in self._ordinary

    def add_datagram(self, key: Hashable, send: Callable[[], None], is_urgent: bool = False) -> None:
        if len(queue := self._urgent if is_urgent else self._ordinary) < _DATAGRAM_COUNT_MAX:
            queue[key] = send
        self._send_datagrams()

    def clear(self) -> None:
        self._urgent.clear()
        self._ordinary.clear()

    def _send_datagrams(self) -> None:
        while queue := self._urgent or self._ordinary:
            if (queue_s := self._uplink.queue_s) > IDLE_QUEUE_S_MAX:
                self._timer.start(queue_s - IDLE_QUEUE_S_MAX / 2)
                return
            queue.pop(next(iter(queue)))()
