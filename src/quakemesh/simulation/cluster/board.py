"""The slow processor and the slow or failing disk of one node."""

import errno
import os
import sqlite3
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

from quakemesh.node.pick_copy_files import CopyBatch, PickCopyFiles
from quakemesh.node.pick_log import PickLog
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import Receipt
from quakemesh.simulation.cluster.shared_state import SharedState

# The work after a sleep runs on cold caches. Sleeping every 2 ms made a tenth of a core 26 times slower.
_SLEEP_S_MIN = 0.03
_HUNG_POLL_INTERVAL_S = 0.1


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


class FaultyPickLog(PickLog):
    """The real log on a disk whose condition the supervisor sets.

    `on_uploaded` is called after each receipt that acknowledges the whole log.
    """

    def __init__(
        self,
        member: int,
        state: SharedState,
        data_directory: Path,
        on_uploaded: Callable[[], None] | None = None,
    ) -> None:
        _access_disk(member, state)
        super().__init__(data_directory)
        self._connection = cast(sqlite3.Connection, _FaultyConnection(self._connection, member, state))
        self._on_uploaded = on_uploaded

    def save_receipt(self, receipt: Receipt, local_time_ms: int) -> None:
        super().save_receipt(receipt, local_time_ms)
        if self._on_uploaded is not None and not self.count_backlog():
            self._on_uploaded()


class FaultyCopyFiles(PickCopyFiles):
    """An aggregator's copies of picks, on the same disk as its `FaultyPickLog`."""

    def __init__(self, member: int, state: SharedState, data_directory: Path) -> None:
        super().__init__(data_directory)
        self._member, self._state = member, state

    def append_picks(self, picks: Sequence[Pick], now: float) -> int:
        _begin_write(self._member, self._state)
        time.sleep(self._state.fsync_delays_s.item(self._member))
        return super().append_picks(picks, now)

    def read_batch(self, byte_count_max: int) -> CopyBatch:
        _access_disk(self._member, self._state)
        return super().read_batch(byte_count_max)


@dataclass
class _FaultyConnection:
    """Every statement accesses the disk, and every `with` block is one synced write."""

    connection: sqlite3.Connection
    member: int
    state: SharedState

    def __getattr__(self, name: str) -> object:
        if name != "close":
            _access_disk(self.member, self.state)
        return getattr(self.connection, name)

    def __enter__(self) -> sqlite3.Connection:
        _begin_write(self.member, self.state)
        return self.connection.__enter__()

    def __exit__(self, *exception_info: Any) -> None:
        # The delay precedes the commit, so a kill during it loses the write, as a power loss would.
        time.sleep(self.state.fsync_delays_s.item(self.member))
        self.connection.__exit__(*exception_info)


def _begin_write(member: int, state: SharedState) -> None:
    _access_disk(member, state)
    if state.disk_faults["full"].item(member):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def _access_disk(member: int, state: SharedState) -> None:
    while state.disk_faults["hung"].item(member):
        time.sleep(_HUNG_POLL_INTERVAL_S)
    if state.disk_faults["failed"].item(member):
        raise OSError(errno.EIO, os.strerror(errno.EIO))
