"""The slow processor of one node."""

import time
from collections.abc import Callable

from quakemesh.simulation.cluster.shared_state import SharedState

# The work after a sleep runs on cold caches. Sleeping every 2 ms made a tenth of a core 26 times slower.
_SLEEP_S_MIN = 0.03


class CpuThrottle:
    """Makes each CPU second of this process last 1 / `cpu_cores` seconds.

    The process runs up to `_SLEEP_S_MIN` ahead of the slow processor. Its clocks and outputs are shifted by
    that lead, so an output appears when a slow processor would have produced it. Unlike under a quota, idle
    time earns no burst at full speed.
    Time spent waiting for a shared core counts toward the delay.
    """

    def __init__(self, member: int, state: SharedState, block_until: Callable[[float], None]) -> None:
        self._member = member
        self._state = state
        self._block_until = block_until
        self._finish_time = time.monotonic()
        self._charged_cpu_s: float | None = None

    @property
    def lead_s(self) -> float:
        return max(0.0, self._finish_time - time.monotonic())

    def wait_for_cpu(self) -> float:
        """Return the remaining lead in seconds."""
        cpu_cores = self._state.cpu_cores.item(self._member)
        if cpu_cores >= 1:
            # Reading the CPU time is a system call that visits every thread of the process.
            self._charged_cpu_s = None
            return 0.0
        cpu_s, now = time.process_time(), time.monotonic()
        work_s = 0.0 if self._charged_cpu_s is None else (cpu_s - self._charged_cpu_s) / cpu_cores
        self._finish_time, self._charged_cpu_s = max(now, self._finish_time + work_s), cpu_s
        if self._finish_time - now < _SLEEP_S_MIN:
            return self._finish_time - now
        self._block_until(self._finish_time)
        return 0.0
