"""The rate below which delay alone may not slow a worker.

Other traffic, or a new route, lengthens round trips just as a bottleneck's queue does. Only loss shows that
the path cannot carry more, but it shows 200 ms late, and subscribers without power look the same.
"""

import math
from pathlib import Path
from typing import NamedTuple

PASS_DURATION_S_MAX, LOSSY_PASS_DURATION_S_MAX = 2.0, 6.0
"""Of one write to every stream. The first streams take half of it."""

_CREDIT_S = 0.05
"""The rate may stay below the floor for this long, and makes up for no longer a delay."""
_LOSS_MAX = 0.1
_LOSS_INTERVAL_S = 0.05
_LOSS_MEMORY_S = 30.0


class TcpCounters(NamedTuple):
    """Of the whole host. `sent_count` excludes retransmissions."""

    sent_count: int
    retransmitted_count: int


def read_tcp_counters() -> TcpCounters:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    values = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return TcpCounters(int(values["OutSegs"]), int(values["RetransSegs"]))


class RateFloor:
    """All times are monotonic."""

    def __init__(self) -> None:
        self._due_time = self._write_time = self._loss_time = self._counters_time = -math.inf
        self._counters = TcpCounters(0, 0)
        self._rate = math.inf

    def add_writes(self, count: int, now: float) -> None:
        is_after_pause = now > max(self._due_time, self._write_time) + _CREDIT_S
        due_time = math.inf if is_after_pause else self._due_time + count / self._rate
        self._due_time, self._write_time = min(max(due_time, now - _CREDIT_S), now + _CREDIT_S), now

    def is_write_due(self, stream_count: int, now: float) -> bool:
        is_lossy = now < self._loss_time + _LOSS_MEMORY_S
        self._rate = stream_count / (LOSSY_PASS_DURATION_S_MAX if is_lossy else PASS_DURATION_S_MAX)
        if now >= self._due_time and now >= self._counters_time + _LOSS_INTERVAL_S:
            self._measure_loss(now)
        return now >= self._due_time

    def _measure_loss(self, now: float) -> None:
        try:
            counters = read_tcp_counters()
        except OSError:
            return  # Another system than Linux, or a sandbox that hides the file
        sent_count, retransmitted_count = (
            new - old for new, old in zip(counters, self._counters, strict=True)
        )
        if now < self._counters_time + 1 and retransmitted_count > _LOSS_MAX * sent_count:
            self._loss_time = now
        self._counters, self._counters_time = counters, now
