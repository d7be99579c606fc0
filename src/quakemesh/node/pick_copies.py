"""Keeps the picks that a node receives as an aggregator, because a quake can destroy their nodes' disks.

See journal/pick-copies.md.
"""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from cachetools import FIFOCache

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.node.pick_copy_files import CopyBatch, PickCopyFiles
from quakemesh.protocol.copy_cells import find_copy_cell
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.roster import Roster
from quakemesh.waiting import wait_for_event

SAVE_DELAY_S = 5.0
"""A pick can be the start of a quake, so its copy is written after the warning."""
UNSAVED_COUNT_MAX = 4096
NODE_COUNT_MAX, QUOTA_INTERVAL_S = 60, 300.0
"""One node's picks in each interval, so that it cannot displace the others'."""

_RECENT_COUNT = 256
_BATCH_BYTES_MAX = 16 * 1024
_URGENT_BYTES = 4096
"""Fewer undelivered bytes wait for the next health report, unless there has been a warning."""
_DISK_TIMEOUT_S = 2.0

_ResultT = TypeVar("_ResultT")

logger = logging.getLogger(__name__)


class PickCopies:
    """No method raises, or waits over `_DISK_TIMEOUT_S`, when the disk fails."""

    def __init__(self, files: PickCopyFiles, is_catalog_busy: Callable[[], bool] = lambda: False) -> None:
        """Copies wait while `is_catalog_busy`: one that precedes its original doubles that pick's cost."""
        self._is_catalog_busy = is_catalog_busy
        self._files = files
        self._file_lock = asyncio.Lock()
        self._call: asyncio.Task[Any] | None = None
        self._recent: FIFOCache[Pick, None] = FIFOCache(_RECENT_COUNT)
        self._node_counts: Counter[int] = Counter()
        self._quota_time = 0.0
        self._unsaved: list[Pick] = []
        self._has_unsaved, self._is_save_due = asyncio.Event(), asyncio.Event()
        self._pending_bytes = 0
        self._may_have_pending = True
        self._is_urgent = self._needs_refill = self._has_failed = False

    @property
    def is_upload_due(self) -> bool:
        return (
            self._pending_bytes >= (1 if self._is_urgent else _URGENT_BYTES) and not self._is_catalog_busy()
        )

    def add_pick(self, pick: Pick, roster: Roster, own_index: int) -> None:
        """The catalog checks the signature."""
        if pick in self._recent or len(self._unsaved) >= UNSAVED_COUNT_MAX:
            return
        if (now := time.monotonic()) - self._quota_time > QUOTA_INTERVAL_S:
            self._node_counts, self._quota_time = Counter(), now
        cell, own_cell = map(roster.topology.get_cell, (pick.node_index, own_index))
        is_holder = cell == own_cell or (cell is not None and find_copy_cell(roster, cell) == own_cell)
        if is_holder and self._node_counts[pick.node_index] < NODE_COUNT_MAX:
            self._node_counts[pick.node_index] += 1
            self._recent[pick] = None
            self._unsaved.append(pick)
            self._has_unsaved.set()

    def request_save(self) -> None:
        """Call this after a warning. The copies are then also uploaded before the next health report."""
        self._is_urgent = True
        if self._unsaved:
            self._is_save_due.set()

    async def run_writer(self, get_time: Callable[[], float]) -> None:
        try:
            while await self._has_unsaved.wait():
                await wait_for_event(self._is_save_due, SAVE_DELAY_S)
                self._is_save_due.clear()
                await self._save_picks(get_time())
        finally:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._save_picks(get_time()), _DISK_TIMEOUT_S)

    async def read_batch(self, byte_count_max: int) -> CopyBatch:
        if self._is_catalog_busy():
            return CopyBatch()
        if self._needs_refill:
            await self.request_refill()
        batch = CopyBatch()
        if self._may_have_pending:
            read = partial(self._files.read_batch, min(byte_count_max, _BATCH_BYTES_MAX))
            result = await self._access_files_with_timeout(read)
            batch, self._may_have_pending = result or batch, result != batch
        self._pending_bytes = batch.remaining_bytes
        self._is_urgent &= bool(batch.remaining_bytes or self._unsaved)
        return batch

    async def mark_delivered(self, batch: CopyBatch) -> None:
        if batch.file_name is not None:
            await self._access_files_with_timeout(partial(self._files.mark_delivered, batch))

    async def request_refill(self) -> None:
        def mark_all_pending() -> None:
            self._needs_refill = False
            self._files.mark_all_pending()

        self._needs_refill = self._may_have_pending = True
        await self._access_files_with_timeout(mark_all_pending)

    async def _save_picks(self, now: float) -> None:
        if picks := self._unsaved.copy():
            byte_count = await self._access_files(partial(self._files.append_picks, picks, now))
            if byte_count is not None:
                del self._unsaved[: len(picks)]
                self._pending_bytes += byte_count
                self._may_have_pending = True
        if not self._unsaved:
            self._has_unsaved.clear()

    async def _access_files_with_timeout(self, function: Callable[[], _ResultT]) -> _ResultT | None:
        """A call that has begun keeps the lock after the timeout, so a hung disk occupies one thread."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_DISK_TIMEOUT_S):
                return await self._access_files(function)
        return None

    async def _access_files(self, function: Callable[[], _ResultT]) -> _ResultT | None:
        await self._file_lock.acquire()
        self._call = call = asyncio.create_task(self._call_and_log(function))
        call.add_done_callback(lambda _task: self._file_lock.release())
        return await asyncio.shield(call)

    async def _call_and_log(self, function: Callable[[], _ResultT]) -> _ResultT | None:
        try:
            return await run_in_daemon_thread(function)
        except OSError as error:
            if not self._has_failed:
                logger.warning("cannot access the copies of picks", extra={"error": error})
            self._has_failed = True
            return None
