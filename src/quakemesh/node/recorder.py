"""Runs the pick log on its own thread, so that a slow or failed disk never stops the mesh."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from quakemesh.node.pick_log import (
    LOG_ERRORS,
    Batch,
    PickLog,
    SequenceAllocator,
    is_corruption,
    quarantine_log,
)
from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import INITIAL_RECEIPT, LivenessSnapshot, Receipt, Record
from quakemesh.waiting import wait_for_event

UNSAVED_RECORD_COUNT_MAX = 4096
_WRITE_RETRY_INTERVAL_S = 2.0
_OPEN_TIMEOUT_S = 5.0
_CLOSE_TIMEOUT_S = 5.0

_ResultT = TypeVar("_ResultT")
_ArgumentsT = TypeVarTuple("_ArgumentsT")

logger = logging.getLogger(__name__)


class Recorder:
    """No method raises when the disk fails: records wait in a bounded queue until a write succeeds."""

    def __init__(
        self,
        data_directory: Path,
        on_pick_saved: Callable[[Pick], None],
        open_pick_log: Callable[[Path], PickLog] = PickLog,
    ) -> None:
        self.allocate_sequence = SequenceAllocator().allocate_sequence
        self.is_disk_ok = True
        self.dropped_record_count = 0
        self.entry_saved = asyncio.Event()
        """Set when a pick, certificate or snapshot becomes durable. The forwarder clears it."""
        self.stored_certificates: list[Certificate] = []
        """The latest certificates of earlier boots."""
        self._data_directory = data_directory
        self._on_pick_saved = on_pick_saved
        self._open_pick_log = open_pick_log
        self._epoch_changes: dict[int, EpochChange] = {}
        self._unsaved: list[Record] = []
        self._writer: asyncio.Task[None] | None = None
        self._closing = asyncio.Event()
        self._executor = ThreadPoolExecutor(1, "pick-log")
        self._log: PickLog | None = None

    @property
    def epoch_changes(self) -> list[EpochChange]:
        return [self._epoch_changes[number] for number in sorted(self._epoch_changes)]

    def save_pick(self, pick: Pick) -> None:
        """Queue `pick`. `on_pick_saved` is called on the event loop once it is durable."""
        self._queue_record(pick)

    def save_certificate(self, certificate: Certificate) -> None:
        self._queue_record(certificate)

    def save_snapshot(self, snapshot: LivenessSnapshot) -> None:
        self._queue_record(snapshot)

    def save_epoch_change(self, change: EpochChange) -> None:
        self._epoch_changes[change.successor.number] = change
        self._queue_record(change)

    async def read_batch(self, after_entry_id: int | None) -> Batch:
        with contextlib.suppress(*LOG_ERRORS):
            return await self._call_log(PickLog.read_batch, after_entry_id)
        return Batch(after_entry_id)

    async def count_backlog(self) -> int | None:
        """Return the number of entries that the catalog has not acknowledged, or None if the disk failed."""
        with contextlib.suppress(*LOG_ERRORS):
            return await self._call_log(PickLog.count_backlog)
        return None

    async def read_receipt(self) -> Receipt:
        with contextlib.suppress(*LOG_ERRORS):
            return await self._call_log(PickLog.read_receipt)
        return INITIAL_RECEIPT

    async def save_receipt(self, receipt: Receipt) -> None:
        with contextlib.suppress(*LOG_ERRORS):
            await self._call_log(PickLog.save_receipt, receipt, round(time.time() * 1000))
            self.is_disk_ok |= not self._unsaved

    async def open(self) -> None:
        """Load the stored epoch changes and certificates. If the disk is too slow, the mesh supplies them."""
        with contextlib.suppress(*LOG_ERRORS):
            async with asyncio.timeout(_OPEN_TIMEOUT_S):
                changes = await self._call_log(PickLog.read_epoch_changes)
                self._epoch_changes = {change.successor.number: change for change in changes}
                self.stored_certificates = await self._call_log(PickLog.read_latest_certificates)

    async def close(self) -> None:
        self._closing.set()
        with contextlib.suppress(*LOG_ERRORS):
            async with asyncio.timeout(_CLOSE_TIMEOUT_S):
                if self._writer is not None:
                    await self._writer
                await asyncio.get_running_loop().run_in_executor(self._executor, self._close_log)
        self._executor.shutdown(wait=False)

    def _queue_record(self, record: Record) -> None:
        if len(self._unsaved) >= UNSAVED_RECORD_COUNT_MAX:
            self.dropped_record_count += 1
            self.is_disk_ok = False
            return
        self._unsaved.append(record)
        if self._writer is None or self._writer.done():
            self._writer = asyncio.create_task(self._write_unsaved())

    async def _write_unsaved(self) -> None:
        while records := self._unsaved.copy():
            try:
                await self._call_log(PickLog.append_records, records)
            except LOG_ERRORS:
                if self._closing.is_set():
                    return
                await wait_for_event(self._closing, _WRITE_RETRY_INTERVAL_S)
                continue
            self.is_disk_ok = True
            del self._unsaved[: len(records)]
            for record in records:
                if not isinstance(record, EpochChange):
                    self.entry_saved.set()
                if isinstance(record, Pick):
                    self._on_pick_saved(record)

    async def _call_log(
        self, method: Callable[[PickLog, *_ArgumentsT], _ResultT], *arguments: *_ArgumentsT
    ) -> _ResultT:
        def call_with_recovery() -> _ResultT:
            try:
                return method(self._open_log(), *arguments)
            except LOG_ERRORS as error:
                if not is_corruption(error):
                    raise
                self._close_log()
                logger.error("rebuilding the pick log in %s: %s", self._data_directory, error)
                quarantine_log(self._data_directory)
                return method(self._open_log(), *arguments)

        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, call_with_recovery)
        except LOG_ERRORS as error:
            if self.is_disk_ok:
                logger.error("the pick log in %s failed: %s", self._data_directory, error)
            self.is_disk_ok = False
            raise

    def _open_log(self) -> PickLog:
        if self._log is None:
            self._log = self._open_pick_log(self._data_directory)
        return self._log

    def _close_log(self) -> None:
        log, self._log = self._log, None
        if log is not None:
            log.close()


@contextlib.asynccontextmanager
async def open_recorder(
    data_directory: Path,
    on_pick_saved: Callable[[Pick], None],
    open_pick_log: Callable[[Path], PickLog] = PickLog,
) -> AsyncIterator[Recorder]:
    """Open the log in `data_directory`. Queued records are written on exit, unless the disk has failed."""
    recorder = Recorder(data_directory, on_pick_saved, open_pick_log)
    try:
        await recorder.open()
        yield recorder
    finally:
        await recorder.close()
