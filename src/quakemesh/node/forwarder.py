"""Copies the node's log to the catalog. See `quakemesh.protocol.upload` for the protocol."""

import asyncio
import logging
import random
import time
import urllib.error
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.member.uploader import Uploader
from quakemesh.node.pick_copies import PickCopies
from quakemesh.node.pick_copy_files import CopyBatch
from quakemesh.node.pick_log import BATCH_BYTES_MAX, Batch
from quakemesh.node.recorder import Recorder
from quakemesh.protocol.alerts import EpochChange
from quakemesh.protocol.health import Health
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import (
    EPOCH_CHANGE_COUNT_MAX,
    HEALTH_INTERVAL_S,
    INITIAL_RECEIPT,
    RECORD_COUNT_MAX,
    Cursor,
    Receipt,
    Upload,
)
from quakemesh.protocol.upload_measurements import build_measurements
from quakemesh.waiting import wait_for_event

_HEALTH_CHECKS_PER_REPORT = 5
_BATCH_BYTES_MIN = 2048
_UNSAVED_PICK_COUNT_MAX = 32
# A request must arrive within 15 s, so a batch grows only until it takes this long.
_UPLOAD_DURATION_S_MAX = 10.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class UploadSchedule:
    """Every delay is random, because a quake or the end of a power cut synchronizes thousands of nodes."""

    pick_delay_s: float = 1.0
    """A new entry is uploaded after 1 to 3 times this delay, when the live alert has left."""
    retry_delay_s_min: float = 4.0
    retry_delay_s_max: float = 30.0
    health_interval_s: float = HEALTH_INTERVAL_S

    def draw_pick_delay(self) -> float:
        return self.pick_delay_s * random.uniform(1, 3)

    def draw_idle_delay(self) -> float:
        return self.health_interval_s * random.uniform(0.6, 0.95)

    def draw_retry_delay(self, outage_s: float, retry_after_s: float) -> float:
        """The delay grows with the outage and honors the catalog's Retry-After, up to `retry_delay_s_max`."""
        backoff_s = min(self.retry_delay_s_max, self.retry_delay_s_min + outage_s / 30)
        return max(backoff_s * random.uniform(0.5, 1), min(self.retry_delay_s_max, retry_after_s))


_DEFAULT_SCHEDULE = UploadSchedule()


async def run_forwarder(
    recorder: Recorder,
    uploader: Uploader,
    get_health: Callable[[], Health] = Health,
    schedule: UploadSchedule = _DEFAULT_SCHEDULE,
    get_slot_delay_s: Callable[[], float] = lambda: 0.0,
    on_foreign_upload: Callable[[], None] = lambda: None,
    on_catalog_restored: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0),
    on_receipt: Callable[[Receipt], None] = lambda _receipt: None,
    copies: PickCopies | None = None,
    extend_to_slot: Callable[[float], float] = float,
) -> None:
    """Upload new entries, backlog and health reports until cancelled.

    `on_foreign_upload` is called when a receipt proves that another process uploads with the same key.
    `on_catalog_restored` returns before the receipt that shows the restore is saved, so a node that stops
    in between notices the restore again. `on_receipt` also gets the receipt that an earlier boot has stored.
    `copies` are added to the uploads of the log. `extend_to_slot` prolongs the delay of a first upload
    or a retry, so that a power cut or an overloaded catalog does not raise the network's rate of requests.
    """
    session = _Session(recorder, uploader, get_health, schedule, on_foreign_upload, on_receipt, copies)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(session.report_unresponsive_disk())
        await session.forward_log(get_slot_delay_s, on_catalog_restored, extend_to_slot)


@dataclass
class _Session:
    recorder: Recorder
    uploader: Uploader
    get_health: Callable[[], Health]
    schedule: UploadSchedule
    on_foreign_upload: Callable[[], None]
    on_receipt: Callable[[Receipt], None]
    copies: PickCopies | None

    def __post_init__(self) -> None:
        self._receipt = INITIAL_RECEIPT
        self._upload_lock = asyncio.Lock()
        self._reported_health = Health()
        self._unanswered_upload: object = None
        """The content of every attempt since the last receipt, or None if they differed."""
        self._copied_picks: set[Pick] = set()
        self._outage_start: float | None = None
        self._was_answered = self._is_catalog_restored = False

    async def forward_log(
        self,
        get_slot_delay_s: Callable[[], float],
        on_catalog_restored: Callable[[], Awaitable[None]],
        extend_to_slot: Callable[[float], float],
    ) -> None:
        recorder, schedule, reader = self.recorder, self.schedule, _BatchReader(self.recorder)
        stored_receipt = await recorder.read_receipt()
        async with self._upload_lock:
            if self._receipt is INITIAL_RECEIPT:
                self._receipt = stored_receipt
                self.on_receipt(stored_receipt)
            else:
                self._is_catalog_restored = True  # The reports sent meanwhile may have hidden a restore.
        # A stored revocation is checked at once, because the directory may have been enrolled again.
        was_idle = not (stored_receipt.is_revoked or await recorder.count_backlog())
        if not was_idle:
            recorder.entry_saved.set()
            if not (await reader.read_batch(stored_receipt.cursor.entry_id)).certificates:
                await asyncio.sleep(extend_to_slot(0.0))
        await wait_for_event(recorder.entry_saved, random.uniform(0, schedule.health_interval_s / 10))
        while True:
            if recorder.entry_saved.is_set():
                await asyncio.sleep(schedule.draw_pick_delay())
            if was_idle:
                await asyncio.sleep(get_slot_delay_s())
            was_idle = False
            recorder.entry_saved.clear()
            batch = await reader.read_batch(entry_id := self._receipt.cursor.entry_id)
            # A node's own backlog goes first.
            copy_bytes_max = 0 if batch.remaining_count else reader.byte_count_max // 2
            copy_batch = await self.copies.read_batch(copy_bytes_max) if self.copies else CopyBatch()
            try:
                async with self._upload_lock:
                    if entry_id != self._receipt.cursor.entry_id:
                        continue
                    start_time = time.monotonic()
                    upload, receipt = await self._send_batch(batch, copy_batch.picks)
            except (OSError, VerificationError) as error:
                reader.record_failure(batch, error)
                delay_s = self._draw_retry_delay(error)
                is_exempt = batch.certificates or _is_link_failure(error)
                await asyncio.sleep(delay_s if is_exempt else extend_to_slot(delay_s))
                continue
            reader.record_receipt(receipt, time.monotonic() - start_time)
            if self.copies and not receipt.is_stale:
                await self.copies.mark_delivered(copy_batch)
            if self._is_catalog_restored:
                self._is_catalog_restored = False
                await on_catalog_restored()
            await recorder.save_receipt(receipt)
            if (blocked_s := reader.get_blocked_duration_s()) is not None:
                await asyncio.sleep(schedule.draw_retry_delay(blocked_s, 0.0))
            changes = _select_missing_changes(recorder, receipt)
            has_further_changes = changes and changes[0] not in upload.epoch_changes
            if not (receipt.is_stale or batch.remaining_count or has_further_changes):
                await self._wait_for_next_report()
                was_idle = True

    async def report_unresponsive_disk(self) -> None:
        """Continue the health reports while `forward_log` waits for the disk."""
        delay_s = 0.0
        while True:
            await asyncio.sleep(delay_s)
            delay_s = self.schedule.draw_idle_delay() / _HEALTH_CHECKS_PER_REPORT
            if self.recorder.is_unresponsive:
                try:
                    async with self._upload_lock:
                        _, receipt = await self._send_batch(Batch(self._receipt.cursor.entry_id))
                except (OSError, VerificationError) as error:
                    delay_s = self._draw_retry_delay(error)
                else:
                    delay_s = 0.0 if receipt.is_stale else self.schedule.draw_idle_delay()

    async def _send_batch(self, batch: Batch, pick_copies: tuple[Pick, ...] = ()) -> tuple[Upload, Receipt]:
        previous, health = self._receipt, self._build_health()
        is_backlog_known = health.is_disk_ok or batch.byte_count
        # A failed disk's picks wait in memory. As copies, they leave the cursor where it is.
        unsaved = [] if health.is_disk_ok else self.recorder.list_unsaved_picks()
        unsent = [pick for pick in unsaved if pick not in self._copied_picks][:_UNSAVED_PICK_COUNT_MAX]
        unsent = unsent[: RECORD_COUNT_MAX - len(pick_copies)]
        upload = Upload(
            previous.cursor,
            batch.last_entry_id,
            batch.picks,
            batch.certificates,
            _select_missing_changes(self.recorder, previous)[:EPOCH_CHANGE_COUNT_MAX],
            msgspec.structs.replace(
                health, backlog_count=batch.remaining_count if is_backlog_known else None
            ),
            batch.snapshots,
            (*pick_copies, *unsent),
            tuple(map(build_measurements, {item.pick: item for item in batch.measured_picks}.values())),
            batch.peak_reports,
            batch.siren_receipts,
        )
        was_answered, self._was_answered = self._was_answered, False
        content = _summarize_upload(upload)
        is_retry = not was_answered and content == self._unanswered_upload
        self._unanswered_upload = content if was_answered or is_retry else None
        self.on_receipt(receipt := await self.uploader.send_upload(upload))
        if is_retry and receipt.cursor == Cursor(upload.cursor.upload_count + 1, upload.last_entry_id):
            # An earlier attempt was applied. A further upload would add load when the catalog is slowest.
            receipt = msgspec.structs.replace(receipt, is_stale=False)
        self._receipt = _require_progress(receipt, previous)
        self._copied_picks = (
            set() if receipt.is_stale else self._copied_picks.intersection(unsaved).union(unsent)
        )
        if _shows_restore(receipt, previous):
            self._is_catalog_restored = True
        elif was_answered and receipt.is_stale and receipt.cursor.upload_count > upload.cursor.upload_count:
            self.on_foreign_upload()
        self._outage_start, self._was_answered, self._reported_health = None, True, health
        return upload, receipt

    async def _wait_for_next_report(self) -> None:
        """Wait for a new entry, the next health report, a change of the node's state, or urgent copies."""
        check_interval_s = self.schedule.draw_idle_delay() / _HEALTH_CHECKS_PER_REPORT
        for _ in range(_HEALTH_CHECKS_PER_REPORT):
            if (
                await wait_for_event(self.recorder.entry_saved, check_interval_s)
                or self._build_health().summarize_state() != self._reported_health.summarize_state()
                or (self.copies and self.copies.is_upload_due)
            ):
                return

    def _build_health(self) -> Health:
        return msgspec.structs.replace(self.get_health(), is_disk_ok=self.recorder.is_disk_ok)

    def _draw_retry_delay(self, error: Exception) -> float:
        if self._outage_start is None:
            self._outage_start = time.monotonic()
            logger.warning("upload to %s failed and will be retried: %s", self.uploader.catalog_url, error)
        return self.schedule.draw_retry_delay(time.monotonic() - self._outage_start, _get_retry_after(error))


class _BatchReader:
    """Reads batches that the uplink can carry before the request times out.

    A snapshot cannot be divided. After one fails by itself, the entries behind it are sent ahead, in batches
    that leave the cursor where it is. The catalog drops them as duplicates when the cursor gets there.
    """

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self.byte_count_max = BATCH_BYTES_MAX
        self._is_reading_ahead = False
        self._latest_batch = Batch(None)
        self._sent_ahead_entry_id: int | None = None
        self._blocked_time = 0.0

    async def read_batch(self, cursor_entry_id: int | None) -> Batch:
        after_entry_id = self._sent_ahead_entry_id if self._is_reading_ahead else cursor_entry_id
        self._latest_batch = batch = await self._recorder.read_batch(after_entry_id, self.byte_count_max)
        if not self._is_reading_ahead:
            return batch
        backlog_count = await self._recorder.count_backlog() or 1
        return replace(batch, last_entry_id=cursor_entry_id, snapshots=(), remaining_count=backlog_count)

    def get_blocked_duration_s(self) -> float | None:
        """Return how long a snapshot has been failing, if the next batch would try it again."""
        is_retry = self._sent_ahead_entry_id is not None and not self._is_reading_ahead
        return time.monotonic() - self._blocked_time if is_retry else None

    def record_failure(self, batch: Batch, error: Exception) -> None:
        if _get_retry_after(error) or isinstance(getattr(error, "reason", None), ConnectionRefusedError):
            return  # The size was not the cause.
        self.byte_count_max = max(_BATCH_BYTES_MIN, batch.byte_count // 2)
        has_reports = batch.measured_picks or batch.peak_reports or batch.siren_receipts
        if len(batch.snapshots) == 1 and not (batch.picks or batch.certificates or has_reports):
            self._is_reading_ahead = True
            if self._sent_ahead_entry_id is None:
                self._sent_ahead_entry_id, self._blocked_time = batch.last_entry_id, time.monotonic()

    def record_receipt(self, receipt: Receipt, duration_s: float) -> None:
        growth = max(1.0, _UPLOAD_DURATION_S_MAX / max(duration_s, _UPLOAD_DURATION_S_MAX / 2))
        self.byte_count_max = min(BATCH_BYTES_MAX, round(growth * self.byte_count_max))
        was_sent_ahead = self._is_reading_ahead and not receipt.is_stale
        self._sent_ahead_entry_id = self._latest_batch.last_entry_id if was_sent_ahead else None
        self._is_reading_ahead = was_sent_ahead and self._latest_batch.remaining_count > 0


def _select_missing_changes(recorder: Recorder, receipt: Receipt) -> tuple[EpochChange, ...]:
    """Return the changes that continue the catalog's chain, at its end or at a gap."""
    known_numbers, changes = set(receipt.chain_ends), []
    for change in recorder.epoch_changes:
        if change.successor.number - 1 in known_numbers:
            known_numbers.add(change.successor.number)
            changes.append(change)
    return tuple(changes)


def _summarize_upload(upload: Upload) -> object:
    """Return the records of `upload`, and the part of its health report that must not be delayed."""
    return msgspec.structs.replace(upload, health=None), (upload.health or Health()).summarize_state()


def _shows_restore(receipt: Receipt, previous: Receipt) -> bool:
    """A backup has a higher count if it replaces a catalog that had started empty, or from an older one."""
    is_older = receipt.cursor_time_ms is not None and receipt.cursor_time_ms < previous.time_ms
    return receipt.is_stale and (is_older or receipt.cursor.upload_count < previous.cursor.upload_count)


def _require_progress(receipt: Receipt, previous: Receipt) -> Receipt:
    if (receipt.cursor, receipt.chain_ends) == (previous.cursor, previous.chain_ends):
        raise OSError("the catalog did not advance the cursor")
    return receipt


def _is_link_failure(error: Exception) -> bool:
    """Return whether the request never reached the catalog's host, and so added no load."""
    reason = getattr(error, "reason", None)
    return isinstance(reason, OSError) and not isinstance(reason, ConnectionError)


def _get_retry_after(error: Exception) -> float:
    value = error.headers.get("Retry-After", "") if isinstance(error, urllib.error.HTTPError) else ""
    return float(value) if value.isdecimal() else 0.0
