"""Records each quake of which the node is alerted, and uploads the recording when the network is quiet."""

import asyncio
import logging
import random
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cachetools import FIFOCache

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import VerificationError
from quakemesh.member.uploader import Uploader
from quakemesh.mesh.effects import Delivery
from quakemesh.node.recording_files import RecordingFiles
from quakemesh.node.waveform_buffer import WaveformBuffer
from quakemesh.protocol.waveforms import RECORDINGS

LEAD_S, TAIL_S = 15.0, 75.0
"""A recording starts and ends this long before and after the origin time."""
SAVE_INTERVAL_S = 30.0
"""An unfinished recording is saved too, because a power cut often follows strong shaking."""
NETWORK_UPLOADS_PER_S = 10
UPLOAD_INTERVAL_S_MIN = 30.0

_RECENT_WARNING_COUNT = 256
_PEAK_DELAY_S_MAX = 30.0
"""The S wave travels about 100 km in this time, so a quake that follows sooner can precede the peak."""

logger = logging.getLogger(__name__)


class WaveformService:
    def __init__(self, data_directory: Path) -> None:
        self.buffer = WaveformBuffer()
        self._files = RecordingFiles(data_directory)
        self._recent_warning_ids: deque[str] = deque(maxlen=_RECENT_WARNING_COUNT)
        self._origin_times: FIFOCache[str, float] = FIFOCache(_RECENT_WARNING_COUNT)
        """Those of the unfinished recordings, by event ID. None finishes without a sensor."""
        self._needs_refill = False

    def handle_delivery(self, delivery: Delivery) -> None:
        alert = delivery.certificate.alert
        if not alert.drill and delivery.warning_id not in self._recent_warning_ids:
            self._recent_warning_ids.append(delivery.warning_id)
            self._origin_times[alert.event_id] = alert.solution.origin_time

    async def request_refill(self) -> None:
        self._needs_refill = True

    async def run_capture(self, get_time: Callable[[], float], get_correction_s: Callable[[], float]) -> None:
        """`get_time` is the network's time, and `get_correction_s` converts the samples' times to it."""
        while True:
            await asyncio.sleep(SAVE_INTERVAL_S)
            for event_id, origin_time in list(self._origin_times.items()):
                # The sensor's last samples arrive some seconds late.
                is_finished = get_time() > origin_time + TAIL_S + LEAD_S
                interval = (origin_time - LEAD_S, origin_time + TAIL_S)
                peak_interval = self._compute_peak_interval(origin_time)
                recording = self.buffer.build_recording(
                    event_id, *interval, get_correction_s(), peak_interval
                )
                if recording is not None:
                    await _call_and_log(
                        partial(self._files.save_recording, recording), "cannot save a recording"
                    )
                if is_finished:
                    self._origin_times.pop(event_id, None)

    async def run_uploads(self, uploader: Uploader, count_nodes: Callable[[], int]) -> None:
        while True:
            interval_s = max(UPLOAD_INTERVAL_S_MIN, count_nodes() / NETWORK_UPLOADS_PER_S)
            await asyncio.sleep(interval_s * random.uniform(0, 2))
            await _call_and_log(partial(self._upload_one_recording, uploader), "cannot upload a recording")

    def _compute_peak_interval(self, origin_time: float) -> tuple[float, float]:
        """Return the interval whose shaking belongs to the quake at `origin_time` and not to the next."""
        later_times = [time for time in self._origin_times.values() if time > origin_time + _PEAK_DELAY_S_MAX]
        return origin_time, min(later_times, default=origin_time + TAIL_S)

    def _upload_one_recording(self, uploader: Uploader) -> None:
        if self._needs_refill:
            self._files.mark_all_pending()
            self._needs_refill = False
        if event_ids := [item for item in self._files.list_pending_ids() if item not in self._origin_times]:
            # At random, so that one whose event the catalog lacks does not block the others.
            recording = self._files.read_recording(event_id := random.choice(event_ids))
            if recording is None or uploader.send_request(RECORDINGS, recording):
                self._files.mark_delivered(event_id)


async def _call_and_log(function: Callable[[], None], failure_message: str) -> None:
    try:
        await run_in_daemon_thread(function)
    except (OSError, VerificationError) as error:
        logger.warning(failure_message, extra={"error": error})
