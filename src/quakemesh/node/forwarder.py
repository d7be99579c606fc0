"""Copies the node's log to the catalog. See `quakemesh.protocol.upload` for the protocol."""

import asyncio
import logging
import random
import time
import urllib.error
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.member.uploader import Uploader
from quakemesh.node.pick_log import Batch
from quakemesh.node.recorder import Recorder
from quakemesh.protocol.alerts import EpochChange
from quakemesh.protocol.health import Health
from quakemesh.protocol.upload import (
    EPOCH_CHANGE_COUNT_MAX,
    HEALTH_INTERVAL_S,
    Receipt,
    Upload,
)
from quakemesh.waiting import wait_for_event

_HEALTH_CHECKS_PER_REPORT = 5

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
    on_catalog_restored: Callable[[], None] = lambda: None,
) -> None:
    """Upload new entries, backlog and health reports until cancelled. Backlog does not wait for a slot.

    `on_foreign_upload` is called when a receipt proves that another process uploads with the same key.
    """
    receipt = await recorder.read_receipt()
    if await recorder.count_backlog():
        recorder.entry_saved.set()
    await wait_for_event(recorder.entry_saved, random.uniform(0, schedule.health_interval_s / 10))
    outage_start: float | None = None
    was_idle = was_answered = False
    while True:
        if recorder.entry_saved.is_set():
            await asyncio.sleep(schedule.draw_pick_delay())
        if was_idle:
            await asyncio.sleep(get_slot_delay_s())
        was_idle = False
        recorder.entry_saved.clear()
        batch = await recorder.read_batch(receipt.cursor.entry_id)
        upload = _build_upload(recorder, receipt, batch, health := get_health())
        try:
            receipt = _require_progress(await uploader.send_upload(upload), receipt)
        except (OSError, VerificationError) as error:
            was_answered = False
            if outage_start is None:
                outage_start = time.monotonic()
                logger.warning("upload to %s failed and will be retried: %s", uploader.catalog_url, error)
            outage_s = time.monotonic() - outage_start
            await asyncio.sleep(schedule.draw_retry_delay(outage_s, _get_retry_after(error)))
            continue
        if was_answered and receipt.is_stale and receipt.cursor.upload_count > upload.cursor.upload_count:
            on_foreign_upload()
        if receipt.cursor.upload_count < upload.cursor.upload_count:
            on_catalog_restored()
        outage_start, was_answered = None, True
        await recorder.save_receipt(receipt)
        changes = _select_missing_changes(recorder, receipt)
        has_further_changes = changes and changes[0] not in upload.epoch_changes
        if not (receipt.is_stale or batch.remaining_count or has_further_changes):
            await _wait_for_next_report(recorder, schedule, health, get_health)
            was_idle = True


def _build_upload(recorder: Recorder, receipt: Receipt, batch: Batch, health: Health) -> Upload:
    return Upload(
        receipt.cursor,
        batch.last_entry_id,
        batch.picks,
        batch.certificates,
        _select_missing_changes(recorder, receipt)[:EPOCH_CHANGE_COUNT_MAX],
        msgspec.structs.replace(health, is_disk_ok=recorder.is_disk_ok, backlog_count=batch.remaining_count),
        batch.snapshots,
    )


def _select_missing_changes(recorder: Recorder, receipt: Receipt) -> tuple[EpochChange, ...]:
    """Return the changes that continue the catalog's chain, at its end or at a gap."""
    known_numbers, changes = set(receipt.chain_ends), []
    for change in recorder.epoch_changes:
        if change.successor.number - 1 in known_numbers:
            known_numbers.add(change.successor.number)
            changes.append(change)
    return tuple(changes)


def _require_progress(receipt: Receipt, previous: Receipt) -> Receipt:
    if (receipt.cursor, receipt.chain_ends) == (previous.cursor, previous.chain_ends):
        raise OSError("the catalog did not advance the cursor")
    return receipt


def _get_retry_after(error: Exception) -> float:
    value = error.headers.get("Retry-After", "") if isinstance(error, urllib.error.HTTPError) else ""
    return float(value) if value.isdecimal() else 0.0


async def _wait_for_next_report(
    recorder: Recorder, schedule: UploadSchedule, reported: Health, get_health: Callable[[], Health]
) -> None:
    """Wait for a new entry, the next health report, or a change of the sensor or of the reachable peers."""
    check_interval_s = schedule.draw_idle_delay() / _HEALTH_CHECKS_PER_REPORT
    for _ in range(_HEALTH_CHECKS_PER_REPORT):
        has_entry = await wait_for_event(recorder.entry_saved, check_interval_s)
        if has_entry or get_health().summarize_state() != reported.summarize_state():
            return
