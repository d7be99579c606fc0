"""The conditions that the supervisor sets and every child on its host reads, in shared memory."""

import asyncio
import math
import mmap
import os
import weakref
from typing import get_args

import numpy as np

from quakemesh.seismology.types import FloatArray
from quakemesh.simulation.scenario import DiskFault

_SHARED_TIME_COUNT = 16


def _allocate_shared(count: int, value: float = 0.0) -> FloatArray:
    array = np.frombuffer(mmap.mmap(-1, 8 * count), dtype=np.float64)
    array[:] = value
    return array


class SharedEvent:
    """Like `asyncio.Event`, across forked processes. The descriptor is never read, so it stays readable."""

    def __init__(self) -> None:
        self._descriptor = os.eventfd(0)
        weakref.finalize(self, os.close, self._descriptor)

    def set(self) -> None:
        os.eventfd_write(self._descriptor, 1)

    async def wait(self) -> None:
        loop, is_readable, descriptor = asyncio.get_running_loop(), asyncio.Event(), os.dup(self._descriptor)
        loop.add_reader(descriptor, is_readable.set)
        try:
            await is_readable.wait()
        finally:
            loop.remove_reader(descriptor)
            os.close(descriptor)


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
        self.cpu_cores = _allocate_shared(member_count, 1.0)
        self.fsync_delays_s = _allocate_shared(member_count)
        self.is_sensor_stalled = _allocate_shared(member_count)
        self.is_sensor_prepared = _allocate_shared(member_count)
        self.disk_faults: dict[DiskFault, FloatArray] = {
            fault: _allocate_shared(member_count) for fault in get_args(DiskFault)
        }
        self.injected_quake_times_s = SharedTimes()
        self.injected_burst_times_s = SharedTimes()
        self._start_time = _allocate_shared(1, math.inf)
        self._start_time_known = SharedEvent()
        self.boot_allowed = SharedEvent()

    @property
    def start_time(self) -> float:
        """The Unix time of scenario second 0, or infinity until it is known."""
        return self._start_time.item()

    def set_start_time(self, start_time: float) -> None:
        self._start_time[0] = start_time
        self._start_time_known.set()

    async def wait_for_start_time(self) -> float:
        await self._start_time_known.wait()
        return self.start_time

    def is_connected(self, member: int, other: int) -> bool:
        is_offline = self.offline_counts.item(member) or self.offline_counts.item(other)
        return not is_offline and self.sides.item(member) == self.sides.item(other)
