"""Runs the pick log on its own thread, so that a slow or failed disk never stops the mesh."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from msgspec.structs import replace

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.saved_pick import SAVED_PICK_COUNT_MAX, SavedPick
from quakemesh.node.fresh_picks import FreshPick, read_fresh_picks, write_fresh_picks
from quakemesh.node.pick_log import (
    BATCH_BYTES_MAX,
    LOG_ERRORS,
    Batch,
    PickLog,
    SequenceAllocator,
    is_corruption,
    quarantine_log,
)
from quakemesh.node.process_info import read_boot_id
from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.peak_reports import PeakReport
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import INITIAL_RECEIPT, LivenessSnapshot, LogRecord, Receipt
from quakemesh.protocol.upload_measurements import MeasuredPick
from quakemesh.seismology.types import AmplitudeUpdate
from quakemesh.waiting import wait_for_event

UNSAVED_RECORD_COUNT_MAX = 4096
_WRITE_RETRY_INTERVAL_S = 2.0
_RESPONSE_TIMEOUT_S = 5.0
_SALVAGE_RETRY_INTERVAL_S = 600.0
# Opening an unwritable log scans all its files, so the retries are limited to this share of the time.
_REOPEN_TIME_SHARE_MAX, _REOPEN_DELAY_S_MAX = 0.05, 60.0
_OPEN_TIMEOUT_S = 4.5
_CLOSE_TIMEOUT_S = 5.0
# An earlier sync would compete with the warning, after which no update is saved.
_SYNCED_DURATION_S_MIN = 1.0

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
        self.dropped_record_count = 0
        self.entry_saved = asyncio.Event()
        """Set when a pick, certificate or snapshot becomes durable. The forwarder clears it."""
        self.stored_certificates: list[Certificate] = []
        """The latest certificates of earlier boots."""
        self._fresh_picks: list[FreshPick] = []
        self._boot_id = read_boot_id()
        self._is_update_queued = self._needs_sync = False
        self._data_directory = data_directory
        self._on_pick_saved = on_pick_saved
        self._open_pick_log = open_pick_log
        self._epoch_changes: dict[int, EpochChange] = {}
        self._discarded_epoch_number = 0
        self._unsaved: list[LogRecord] = []
        self._writer: asyncio.Task[None] | None = None
        self._closing = asyncio.Event()
        self._executor = ThreadPoolExecutor(1, "pick-log")
        self._has_failed = False
        self._receipt_saved = asyncio.Event()
        # Only the executor's thread assigns these.
        self._log: PickLog | None = None
        self._call_start_time = self._reopen_time = math.inf

    @property
    def is_disk_ok(self) -> bool:
        return not (self._has_failed or self.is_unresponsive)

    @property
    def is_unresponsive(self) -> bool:
        """Whether a call to the disk is overdue. Every later call waits for it."""
        return time.monotonic() - self._call_start_time > _RESPONSE_TIMEOUT_S

    @property
    def epoch_changes(self) -> list[EpochChange]:
        return [self._epoch_changes[number] for number in sorted(self._epoch_changes)]

    @property
    def fresh_picks(self) -> list[SavedPick]:
        """The latest picks that are dated on this boot of the host, also those of earlier processes."""
        return [item.saved for item in self._fresh_picks if item.is_of_boot(self._boot_id)]

    def list_unsaved_picks(self) -> list[Pick]:
        return [record for record in self._unsaved if isinstance(record, Pick)]

    def save_pick(self, pick: Pick) -> None:
        """Queue `pick`. `on_pick_saved` is called on the event loop once it is durable."""
        self._queue_record(pick)

    def save_fresh_pick(self, saved: SavedPick, is_clock_synchronized: bool) -> None:
        """Like `save_pick`, but the next process also finds `saved` in `fresh_picks`."""
        fresh = FreshPick(saved, self._boot_id, is_clock_synchronized)
        self._fresh_picks = [*self._fresh_picks, fresh][-SAVED_PICK_COUNT_MAX:]
        self.save_pick(saved.pick)

    def save_update(self, update: AmplitudeUpdate) -> None:
        """Add `update` to its pick in `fresh_picks`."""
        self._fresh_picks = [
            replace(item, saved=item.saved.apply_update(update)) for item in self._fresh_picks
        ]
        if update.duration_s >= _SYNCED_DURATION_S_MIN:
            self._needs_sync |= any(item.was_clock_synchronized for item in self._fresh_picks)
        if not (self._is_update_queued or self._closing.is_set()):
            self._is_update_queued = True
            self._executor.submit(self._write_fresh_picks)

    def recover_earlier_picks(self, now: Instant) -> list[SavedPick]:
        """Move the datable picks of earlier boots to `fresh_picks`, and return them.

        The wall clock of `now` must be synchronized.
        """
        recovered = []
        for index, item in enumerate(self._fresh_picks):
            if item.was_clock_synchronized and not item.is_of_boot(self._boot_id):
                self._fresh_picks[index] = item = item.convert_to_boot(self._boot_id, now)
                recovered.append(item.saved)
        return recovered

    def save_certificate(self, certificate: Certificate) -> None:
        self._queue_record(certificate)

    def save_measurements(self, measured: MeasuredPick) -> None:
        self._queue_record(measured)

    def save_snapshot(self, snapshot: LivenessSnapshot) -> None:
        self._queue_record(snapshot)

    def save_report(self, report: PeakReport | SirenReceipt) -> None:
        """A receipt waits for the next health report, because a drill starts all sirens at once."""
        self._queue_record(report)

    def discard_epoch_changes(self, last_number: int) -> None:
        """Drop the changes up to epoch `last_number`. The next saved change deletes their rows."""
        self._discarded_epoch_number = last_number
        self._epoch_changes = {key: item for key, item in self._epoch_changes.items() if key > last_number}

    def save_epoch_change(self, change: EpochChange) -> None:
        self._epoch_changes[change.successor.number] = change
        self._queue_record(change)

    async def read_batch(self, after_entry_id: int | None, byte_count_max: int = BATCH_BYTES_MAX) -> Batch:
        with contextlib.suppress(*LOG_ERRORS):
            return await self._call_log(PickLog.read_batch, after_entry_id, byte_count_max)
        return Batch(after_entry_id)

    async def count_backlog(self) -> int | None:
        """Return the number of entries that the catalog has not acknowledged, or None if the disk failed."""
        with contextlib.suppress(*LOG_ERRORS):
            return await self._call_log(PickLog.count_backlog)
        return None

    async def poll_backlog(self) -> int | None:
        """Like `count_backlog`, but also return None instead of waiting for an unresponsive disk."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_RESPONSE_TIMEOUT_S):
                return None if self.is_unresponsive else await self.count_backlog()
        return None

    async def read_receipt(self) -> Receipt:
        with contextlib.suppress(*LOG_ERRORS):
            return await self._call_log(PickLog.read_receipt)
        return INITIAL_RECEIPT

    async def save_receipt(self, receipt: Receipt) -> None:
        with contextlib.suppress(*LOG_ERRORS):
            time_ms = round(time.time() * 1000)
            await self._call_log(lambda log: log.save_receipt(receipt, time_ms))
            if not self._unsaved and self._get_write_error() is None:
                self._has_failed = False
        if not receipt.is_stale:
            self._receipt_saved.set()

    async def advance_cursor(self) -> None:
        """Request uploads until one that began after this call has its receipt saved."""
        for _ in range(2):  # The first may be under way already.
            self._receipt_saved.clear()
            self.entry_saved.set()
            await self._receipt_saved.wait()

    async def open(self) -> None:
        """Load the stored epoch changes and certificates. If the disk is too slow, the mesh supplies them."""
        with contextlib.suppress(*LOG_ERRORS):
            async with asyncio.timeout(_OPEN_TIMEOUT_S):
                changes = await self._call_log(PickLog.read_epoch_changes)
                self._epoch_changes = {change.successor.number: change for change in changes}
                self.stored_certificates = await self._call_log(PickLog.read_latest_certificates)
                self._fresh_picks = await self._call_log(lambda _log: read_fresh_picks(self._data_directory))

    async def close(self) -> None:
        self._closing.set()
        with contextlib.suppress(*LOG_ERRORS):
            async with asyncio.timeout(_CLOSE_TIMEOUT_S):
                if self._writer is not None:
                    await self._writer
                await asyncio.get_running_loop().run_in_executor(self._executor, self._close_log)
        self._executor.shutdown(wait=False)

    def _queue_record(self, record: LogRecord) -> None:
        if len(self._unsaved) >= UNSAVED_RECORD_COUNT_MAX:
            self.dropped_record_count += 1
            self._has_failed = True
            return
        self._unsaved.append(record)
        if self._writer is None or self._writer.done():
            self._writer = asyncio.create_task(self._write_unsaved())

    async def _write_unsaved(self) -> None:
        while records := self._unsaved.copy():
            try:
                await self._call_log(self._append_records, records)
            except LOG_ERRORS:
                if self._closing.is_set():
                    return
                await wait_for_event(self._closing, _WRITE_RETRY_INTERVAL_S)
                continue
            self._has_failed = False
            del self._unsaved[: len(records)]
            for record in records:
                if not isinstance(record, EpochChange | SirenReceipt):
                    self.entry_saved.set()
                if isinstance(record, Pick):
                    self._on_pick_saved(record)

    def _write_fresh_picks(self) -> None:
        must_sync, self._needs_sync, self._is_update_queued = self._needs_sync, False, False
        write_fresh_picks(self._data_directory, self._fresh_picks, must_sync)

    def _append_records(self, log: PickLog, records: list[LogRecord]) -> None:
        if any(item.saved.pick in records for item in self._fresh_picks):
            self._write_fresh_picks()
        log.append_records(records)
        if any(isinstance(record, EpochChange) for record in records):
            with contextlib.suppress(*LOG_ERRORS):  # The records are saved, and must not be appended again.
                log.delete_epoch_changes(self._discarded_epoch_number)

    async def _call_log(
        self, method: Callable[[PickLog, *_ArgumentsT], _ResultT], *arguments: *_ArgumentsT
    ) -> _ResultT:
        def call_with_recovery() -> _ResultT:
            self._call_start_time = time.monotonic()
            try:
                return method(self._open_log(), *arguments)
            except LOG_ERRORS as error:
                if not is_corruption(error):
                    raise
                try:
                    quarantine_log(self._data_directory, error)
                finally:
                    self._close_log()
                return method(self._open_log(), *arguments)
            finally:
                self._call_start_time = math.inf

        try:
            result = await asyncio.get_running_loop().run_in_executor(self._executor, call_with_recovery)
        except LOG_ERRORS as error:
            self._record_failure(error)
            raise
        if (write_error := self._get_write_error()) is not None:
            self._record_failure(write_error)
        return result

    def _get_write_error(self) -> str | None:
        return None if (log := self._log) is None else log.write_error

    def _record_failure(self, cause: object) -> None:
        if not self._has_failed:
            logger.error("the pick log in %s failed: %s", self._data_directory, cause)
        self._has_failed = True

    def _open_log(self) -> PickLog:
        """Return the log, which is opened again from time to time while it is unwritable or incomplete."""
        start_time = time.monotonic()
        if self._log is not None and start_time < self._reopen_time:
            return self._log
        receipt = None if self._log is None else self._log.read_receipt()
        self._close_log()
        self._log = log = self._open_pick_log(self._data_directory)
        delay_s = _SALVAGE_RETRY_INTERVAL_S if log.has_unreadable_sectors else math.inf
        if log.write_error is not None:
            delay_s = min(_REOPEN_DELAY_S_MAX, (time.monotonic() - start_time) / _REOPEN_TIME_SHARE_MAX)
            if receipt is not None:
                log.save_receipt(receipt, receipt.time_ms)
        self._reopen_time = time.monotonic() + delay_s
        return log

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
