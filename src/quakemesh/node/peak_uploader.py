"""Logs an associator's peak reports and sends them ahead of its log, after each warning's first seconds."""

import asyncio
import contextlib
import random
from collections.abc import Callable
from functools import partial

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import VerificationError
from quakemesh.member.uploader import Uploader
from quakemesh.mesh.effects import Delivery
from quakemesh.node.district_peaks import DistrictPeaks
from quakemesh.protocol.peak_reports import PEAK_REPORTS, PeakReport

REPORT_INTERVAL_S = 2.0

_IDLE_INTERVAL_S = 6.0
_RETRY_DELAY_S_MAX = 30.0
_RETRY_DELAY_PER_AGE = 0.1


class PeakUploader:
    """Every node runs one, since any can become an associator during the shaking. The others send nothing."""

    def __init__(self, save_report: Callable[[PeakReport], None]) -> None:
        self._save_report = save_report
        self._peaks = DistrictPeaks()
        self._has_alert, self._has_report = asyncio.Event(), asyncio.Event()

    def handle_delivery(self, delivery: Delivery) -> None:
        self._peaks.add_alert(delivery.warning_id, delivery.certificate.alert)
        self._has_alert.set()

    async def run_collection(
        self,
        list_records: Callable[[], list[bytes]],
        get_time: Callable[[], float],
        get_hold_s: Callable[[], float],
    ) -> None:
        """It does not wait for an upload, because the mesh keeps a record for only 30 s."""
        while await self._has_alert.wait():
            delay_s = get_hold_s() + random.uniform(0, REPORT_INTERVAL_S)
            while not self._peaks.is_idle(get_time()):
                await asyncio.sleep(delay_s)
                if hold_s := get_hold_s():
                    await asyncio.sleep(hold_s)  # Once only, so that a series of warnings loses no record.
                for report in self._peaks.add_records(records := list_records(), get_time()):
                    self._save_report(report)
                if self._peaks.list_due_reports():
                    self._has_report.set()
                delay_s = REPORT_INTERVAL_S if any(records) else _IDLE_INTERVAL_S
            self._has_alert.clear()

    async def run_uploads(self, uploader: Uploader, get_time: Callable[[], float]) -> None:
        while await self._has_report.wait():
            self._has_report.clear()
            delay_s = 0.0
            for report in self._peaks.list_due_reports():
                with contextlib.suppress(OSError, VerificationError):
                    if await run_in_daemon_thread(partial(uploader.send_request, PEAK_REPORTS, report)):
                        self._peaks.mark_delivered(report)
                        continue
                delay_s = min(_RETRY_DELAY_S_MAX, _RETRY_DELAY_PER_AGE * abs(get_time() - report.time))
            await asyncio.sleep(delay_s)
