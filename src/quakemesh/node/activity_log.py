"""Keeps when the node ran and which warnings it received, so that it can report both after a power cut."""

import asyncio
import contextlib
import fcntl
import mmap
import os
import time
import zlib
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.protocol.health import ACTIVITY_ENTRY_COUNT_MAX, ACTIVITY_INTERVAL_S, Activity
from quakemesh.waiting import wait_for_event

_FILE_NAME = "activity.bin"
_SECTOR_BYTES = 512


class ActivityLog:
    """The file is one sector that is overwritten in place. Without it, the catalog estimates."""

    def __init__(self, data_directory: Path) -> None:
        self.activity = Activity()
        self._path = data_directory / _FILE_NAME
        self._has_unsaved_warning = False
        self._is_write_due = asyncio.Event()

    def add_warning(self, warning_id: str, received_time: float) -> None:
        if warning_id not in dict(self.activity.warnings):
            warnings = (*self.activity.warnings, (warning_id, round(received_time * 1000)))
            self.activity = Activity(self.activity.earlier_runs, warnings[-ACTIVITY_ENTRY_COUNT_MAX:])
            self._has_unsaved_warning = True

    def request_save(self) -> None:
        if self._has_unsaved_warning:
            self._is_write_due.set()

    async def run_writer(
        self, get_network_time: Callable[[], float], get_hold_s: Callable[[], float]
    ) -> None:
        """A periodic write waits once for `get_hold_s`, the remainder of a new warning's first seconds."""
        start_time = time.monotonic()
        stored = await run_in_daemon_thread(partial(_read_activity, self._path))
        warnings = (*stored.warnings, *self.activity.warnings)
        self.activity = Activity(stored.earlier_runs, warnings[-ACTIVITY_ENTRY_COUNT_MAX:])
        while True:
            self._has_unsaved_warning = False
            self._is_write_due.clear()
            # The start is dated again each time, because a clock is often wrong at boot.
            now_ms = round(get_network_time() * 1000)
            run = (max(0, now_ms - round((time.monotonic() - start_time) * 1000)), now_ms)
            runs = (*self.activity.earlier_runs, run)[-ACTIVITY_ENTRY_COUNT_MAX:]
            with contextlib.suppress(OSError):  # The pick log reports a failed disk.
                await run_in_daemon_thread(
                    partial(_write_activity, self._path, Activity(runs, self.activity.warnings))
                )
            await wait_for_event(self._is_write_due, ACTIVITY_INTERVAL_S)
            if hold_s := get_hold_s():
                await wait_for_event(self._is_write_due, hold_s)


def _read_activity(path: Path) -> Activity:
    try:
        return msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=Activity)
    except (OSError, zlib.error, msgspec.DecodeError):
        return Activity()


def _write_activity(path: Path, activity: Activity) -> None:
    content = zlib.compress(msgspec.msgpack.encode(activity), 0)  # Adds only a length and a checksum.
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
    try:
        # Where it is supported, a direct write from aligned memory costs a sector instead of a page.
        with contextlib.suppress(OSError, AttributeError), mmap.mmap(-1, _SECTOR_BYTES) as sector:
            sector.write(content)
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
            os.pwrite(descriptor, sector, 0)
            return
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
        os.pwrite(descriptor, content, 0)
    finally:
        os.close(descriptor)
