"""The conditions that the supervisor sets and every child on its host reads, in shared memory."""

import asyncio
import math
import mmap
import time

import numpy as np

from quakemesh.seismology.types import FloatArray

_SHARED_TIME_COUNT = 16
_POLL_INTERVAL_S = 0.25


def _allocate_shared(count: int, value: float = 0.0) -> FloatArray:
    array = np.frombuffer(mmap.mmap(-1, 8 * count), dtype=np.float64)
    array[:] = value
    return array


class SharedTimes:
    """The most recently appended times, in a ring buffer with one writer."""

    def __init__(self) -> None:
        self._times = _allocate_shared(_SHARED_TIME_COUNT)

    def append_time(self, time_s: float) -> None:
        self._times[self._times.argmin()] = time_s

    def list_times(self) -> list[float]:
        return sorted(filter(None, self._times.tolist()))


class SharedState:
    """The arrays are indexed by member, and are shared with the processes forked afterwards."""

    def __init__(self, member_count: int) -> None:
        self.sides = _allocate_shared(member_count)
        self.offline_counts = _allocate_shared(member_count)
        self.clock_offsets_s = _allocate_shared(member_count)
        self.injected_quake_times_s = SharedTimes()
        self.injected_burst_times_s = SharedTimes()
        self._times = _allocate_shared(2, math.inf)

    @property
    def start_time(self) -> float:
        """The Unix time of scenario second 0, or infinity until it is known."""
        return self._times.item(1)

    def set_boot_time(self, boot_time: float) -> None:
        self._times[0] = boot_time

    def set_start_time(self, start_time: float) -> None:
        self._times[1] = start_time

    async def wait_for_boot(self) -> None:
        while time.time() < self._times.item(0):
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def wait_for_start_time(self) -> float:
        while self.start_time == math.inf:
            await asyncio.sleep(_POLL_INTERVAL_S)
        return self.start_time

    def is_connected(self, member: int, other: int) -> bool:
        is_offline = self.offline_counts.item(member) or self.offline_counts.item(other)
        return not is_offline and self.sides.item(member) == self.sides.item(other)
