"""The slow processor and the slow or failing disk of one node."""

import errno
import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from quakemesh.node.log_frames import Record
from quakemesh.node.pick_log import Batch, PickLog
from quakemesh.protocol.upload import Receipt
from quakemesh.simulation.cluster.shared_state import SharedState

# A shorter delay is carried over, because a sleep itself costs CPU time.
_SLEEP_S_MIN = 0.002
_HUNG_POLL_INTERVAL_S = 0.1


class CpuThrottle:
    """Makes each CPU second of this process last 1 / `cpu_cores` seconds.

    `wait_for_cpu` is called when a mesh step begins and before each output, so the output appears when a
    slow processor would have produced it. Unlike under a quota, idle time earns no burst at full speed.
    Time spent waiting for a shared core counts toward the delay.
    """

    def __init__(self, member: int, state: SharedState, block_until: Callable[[float], None]) -> None:
        self._member = member
        self._state = state
        self._block_until = block_until
        self._finish_time = time.monotonic()
        self._charged_cpu_s: float | None = None

    def wait_for_cpu(self) -> None:
        cpu_cores = self._state.cpu_cores.item(self._member)
        if cpu_cores >= 1:
            # Reading the CPU time is a system call that visits every thread of the process.
            self._charged_cpu_s = None
            return
        cpu_s, now = time.process_time(), time.monotonic()
        work_s = 0.0 if self._charged_cpu_s is None else (cpu_s - self._charged_cpu_s) / cpu_cores
        self._finish_time, self._charged_cpu_s = max(now, self._finish_time + work_s), cpu_s
        if self._finish_time - now >= _SLEEP_S_MIN:
            self._block_until(self._finish_time)


class FaultyPickLog(PickLog):
    """The real log on a disk whose condition the supervisor sets."""

    def __init__(self, member: int, state: SharedState, data_directory: Path) -> None:
        self._member = member
        self._state = state
        self._access_disk()
        super().__init__(data_directory)

    def append_records(self, records: Iterable[Record]) -> None:
        self._write_disk()
        super().append_records(records)

    def save_receipt(self, receipt: Receipt, local_time_ms: int) -> None:
        self._write_disk()
        super().save_receipt(receipt, local_time_ms)

    def read_batch(self, after_entry_id: int | None) -> Batch:
        self._access_disk()
        return super().read_batch(after_entry_id)

    def _access_disk(self) -> None:
        while self._state.disk_faults["hung"].item(self._member):
            time.sleep(_HUNG_POLL_INTERVAL_S)
        if self._state.disk_faults["failed"].item(self._member):
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    def _write_disk(self) -> None:
        self._access_disk()
        if self._state.disk_faults["full"].item(self._member):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        # The delay precedes the commit, so a kill during it loses the write, as a power loss would.
        time.sleep(self._state.fsync_delays_s.item(self._member))
