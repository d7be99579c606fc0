"""The slow or failing disk of one node. Its faults hit every file in the node's directory."""

import errno
import os
import sqlite3
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from typing import Any, cast

from quakemesh.node.pick_log import PickLog
from quakemesh.protocol.upload import Receipt
from quakemesh.simulation.cluster.shared_state import SharedState

KEY_FILE_NAME = "member.key"
"""A node only reads this file, and cannot start without it, so it stands for another disk."""

_HUNG_POLL_INTERVAL_S = 0.1
# The audit events whose first argument is a path.
_PATH_EVENTS = frozenset(
    {"open", "os.chmod", "os.listdir", "os.mkdir", "os.remove", "os.rename", "os.scandir", "sqlite3.connect"}
)


@dataclass(frozen=True)
class FaultyDisk:
    """The supervisor sets the disk's condition in `state`."""

    member: int
    state: SharedState

    def mount(self, directory: Path) -> None:
        """Apply the faults to all of this process's later file operations under `directory`."""
        _intercept_file_operations()[directory.resolve()] = self

    def begin_access(self) -> None:
        while self.state.disk_faults["hung"].item(self.member):
            time.sleep(_HUNG_POLL_INTERVAL_S)
        if self.state.disk_faults["failed"].item(self.member):
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    def begin_write(self) -> None:
        self.begin_access()
        if self.state.disk_faults["full"].item(self.member):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def wait_for_sync(self) -> None:
        """The delay precedes the write, so a kill during it loses the write, as a power loss would."""
        if delay_s := self.state.fsync_delays_s.item(self.member):
            time.sleep(delay_s)


@cache
def _intercept_file_operations() -> dict[Path, FaultyDisk]:
    """Return the table of mounted disks. An audit hook also sees the files that later code may add."""
    disks: dict[Path, FaultyDisk] = {}

    def find_disk(name: object) -> FaultyDisk | None:
        if not isinstance(name, str | Path) or (path := Path(name).resolve()).name == KEY_FILE_NAME:
            return None
        return next((disks[parent] for parent in (path, *path.parents) if parent in disks), None)

    def audit_operation(event: str, arguments: tuple[Any, ...]) -> None:
        if event in _PATH_EVENTS and (disk := find_disk(arguments[0])) is not None:
            flags = arguments[2] if event == "open" else 0
            if event == "os.mkdir" or flags & (os.O_WRONLY | os.O_RDWR):
                disk.begin_write()
            else:
                disk.begin_access()
            if flags & os.O_DSYNC:
                disk.wait_for_sync()

    def sync_file(sync: Callable[[int], None], descriptor: int) -> None:
        if (disk := find_disk(f"/proc/self/fd/{descriptor}")) is not None:
            disk.begin_access()
            disk.wait_for_sync()
        sync(descriptor)

    sys.addaudithook(audit_operation)
    for name in ("fsync", "fdatasync"):  # They raise no audit event.
        setattr(os, name, partial(sync_file, getattr(os, name)))
    return disks


class FaultyPickLog(PickLog):
    """The real log on `disk`. SQLite's own file operations raise no audit events.

    `on_uploaded` is called after each receipt that acknowledges the whole log.
    """

    def __init__(
        self, disk: FaultyDisk, data_directory: Path, on_uploaded: Callable[[], None] | None = None
    ) -> None:
        disk.begin_access()
        super().__init__(data_directory)
        self._connection = cast(sqlite3.Connection, _FaultyConnection(self._connection, disk))
        self._on_uploaded = on_uploaded

    def save_receipt(self, receipt: Receipt, local_time_ms: int) -> None:
        super().save_receipt(receipt, local_time_ms)
        if self._on_uploaded is not None and not self.count_backlog():
            self._on_uploaded()


@dataclass
class _FaultyConnection:
    """Every statement accesses the disk, and every `with` block is one synced write."""

    connection: sqlite3.Connection
    disk: FaultyDisk

    def __getattr__(self, name: str) -> object:
        if name != "close":
            self.disk.begin_access()
        return getattr(self.connection, name)

    def __enter__(self) -> sqlite3.Connection:
        self.disk.begin_write()
        return self.connection.__enter__()

    def __exit__(self, *exception_info: Any) -> None:
        self.disk.wait_for_sync()
        self.connection.__exit__(*exception_info)
