"""Records each quake of which the node is alerted, and uploads the recording when the network is quiet."""

import asyncio
import contextlib
import logging
import math
import random
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TypeVar

from cachetools import FIFOCache

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import VerificationError
from quakemesh.member.uploader import Uploader
from quakemesh.mesh.effects import Delivery
from quakemesh.node.peak_attribution import Arrival, find_peak_interval
from quakemesh.node.recording_files import FILE_COUNT_MAX, RecordingFiles
from quakemesh.node.recording_journal import JournalEntry
from quakemesh.node.waveform_buffer import BUFFER_DURATION_S, WaveformBuffer
from quakemesh.protocol.waveforms import (
    EVENT_QUERIES,
    RECORDING_PARTS,
    RECORDINGS,
    EventQuery,
    Recording,
    Segment,
    split_recording,
)
from quakemesh.seismology.types import Solution, Station
from quakemesh.side_jobs import log_exception
from quakemesh.uptime import get_uptime_s
from quakemesh.waiting import wait_for_event
from quakemesh.warning.state import WarningState

LEAD_S, TAIL_S = 15.0, 75.0
"""A recording starts and ends this long before and after the origin time."""
SAVE_INTERVAL_S = 28.0
"""The longest time without a call of `request_save`, and so the retry interval after a disk fault."""
NETWORK_UPLOADS_PER_S = 10
UPLOAD_INTERVAL_S_MIN = 30.0

_RECENT_WARNING_COUNT = 256
_UNSAVED_COUNT_MAX = 16
_DISK_TIMEOUT_S = 2.0
_SAME_ORIGIN_S_MAX = 2.0
_RETRY_DELAY_S_MAX = 6 * 3600.0
# The buffer holds a recording's first sample for 75 s after it is due.
_FINISH_DELAY_S_MAX = 30.0

_ResultT = TypeVar("_ResultT")

logger = logging.getLogger(__name__)


@dataclass
class _Quake:
    """`origin_time` is that of the first version, and fixes the interval of the recording."""

    origin_time: float
    source: Arrival | tuple[Solution, Station]
    """The latest version's solution, until its arrival is needed."""
    is_active: bool = True
    is_finished: bool = False
    saved_segments: tuple[Segment, ...] = ()
    """Those from before a restart."""
    journal_offset: int = 0
    journal_end_time: float = -math.inf
    network_offset_s: float | None = None
    """The quake's time minus the monotonic clock's. While it is unknown, no sample of this process counts.

    A board without a real-time clock resumes at the time of its power cut, and so do its peers.
    """

    def compute_arrival(self) -> Arrival:
        if not isinstance(self.source, Arrival):
            self.source = Arrival.from_solution(*self.source)
        return self.source


class WaveformService:
    def __init__(self, data_directory: Path) -> None:
        self.buffer = WaveformBuffer()
        self._files = RecordingFiles(data_directory)
        self._event_ids: FIFOCache[str, str] = FIFOCache(_RECENT_WARNING_COUNT)
        """The ID under which each warning is recorded."""
        self._quakes: FIFOCache[str, _Quake] = FIFOCache(_RECENT_WARNING_COUNT)
        self._is_save_requested = asyncio.Event()
        self._unsaved_recordings: dict[str, Recording] = {}
        self._is_save_due = asyncio.Event()
        self._file_lock = asyncio.Lock()
        self._needs_refill = False
        self._uploaded_ids: set[str] = set()
        """Those that the catalog has, and that the disk does not show as delivered yet."""
        self._refusals: FIFOCache[str, tuple[float, float]] = FIFOCache(FILE_COUNT_MAX)
        """The uptimes of the first and the latest refusal of each event that the catalog lacked."""

    def handle_delivery(self, delivery: Delivery, station: Station) -> None:
        alert = delivery.certificate.alert
        if alert.drill:
            return
        event_id = self._event_ids.setdefault(delivery.warning_id, alert.event_id)
        if event_id not in self._quakes:
            self._quakes[event_id] = _Quake(alert.solution.origin_time, (alert.solution, station))
        self._quakes[event_id].source = alert.solution, station
        if delivery.deadline > get_uptime_s():
            self._quakes[event_id].network_offset_s = alert.expiry_time - delivery.deadline
        for linked_id in delivery.event_ids & self._quakes.keys():
            self._quakes[linked_id].is_active = False
        self._quakes[event_id].is_active = alert.status != "cancelled"

    def handle_undelivered_warning(self, state: WarningState, station: Station, now: float) -> None:
        """Record a quake whose alert had expired when it arrived, as after a dropout.

        If the clock has not passed the expiry either, it may have resumed from before the quake.
        """
        version = state.latest
        alert, origin_time = version.alert, version.alert.solution.origin_time
        is_known = any(key in self._quakes or key in self._event_ids for key in state.event_ids)
        is_known |= any(
            abs(item.origin_time - origin_time) < _SAME_ORIGIN_S_MAX for item in self._quakes.values()
        )
        if is_known or alert.drill or state.is_cancelled or now - origin_time > BUFFER_DURATION_S:
            return
        self.handle_delivery(Delivery(version.certificate, state.warning_id, -math.inf), station)
        has_expired = now > alert.expiry_time or math.isfinite(version.deadline)
        if has_expired and self.buffer.select_segments(origin_time - LEAD_S, origin_time):
            offset_s = alert.expiry_time - version.deadline
            self._quakes[alert.event_id].network_offset_s = (
                offset_s if math.isfinite(offset_s) else now - get_uptime_s()
            )
            self.request_save()

    def request_save(self) -> None:
        self._is_save_requested.set()

    async def request_refill(self) -> None:
        """Mark all recordings as pending on the disk, so that a restart does not forget the request."""
        self._needs_refill = True
        self._uploaded_ids.clear()
        self._refusals.clear()
        await self._access_files(self._mark_all_pending, "cannot mark the recordings as pending")

    async def run_capture(
        self,
        get_time: Callable[[], float],
        get_hold_s: Callable[[], float] = float,
        is_clock_synchronized: Callable[[], bool] = bool,
    ) -> None:
        """`get_time` is the network's time. Recordings leave the buffer whether or not the disk responds.

        During `get_hold_s`, a new warning's first seconds, only the requested appends to journals run.
        """
        await self._resume_recordings()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._run_writer())
                while True:
                    undated = [item for item in self._quakes.values() if item.network_offset_s is None]
                    for quake in undated if undated and is_clock_synchronized() else ():
                        quake.network_offset_s = get_time() - get_uptime_s()
                    self._queue_recordings(get_time(), _FINISH_DELAY_S_MAX if get_hold_s() else 0.0)
                    if not await wait_for_event(self._is_save_requested, SAVE_INTERVAL_S) and get_hold_s():
                        await wait_for_event(self._is_save_requested, get_hold_s())
                    self._is_save_requested.clear()
        finally:
            self._queue_recordings(get_time())
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._save_recordings(), _DISK_TIMEOUT_S)

    async def run_uploads(
        self,
        uploader: Uploader,
        count_nodes: Callable[[], int],
        advance_cursor: Callable[[], Awaitable[None]],
        must_yield: Callable[[], Awaitable[bool]] | None = None,
    ) -> None:
        """Only the cursor shows a restore, so a recording counts as delivered once that has advanced too."""
        while True:
            interval_s = max(UPLOAD_INTERVAL_S_MIN, count_nodes() / NETWORK_UPLOADS_PER_S)
            await asyncio.sleep(interval_s * random.uniform(0, 2))
            event_ids = await self._access_files(self._list_undelivered_ids, "cannot list the recordings")
            event_ids = (event_ids or set()) | self._unsaved_recordings.keys()
            candidates = set(filter(self._is_attempt_due, event_ids - self._uploaded_ids))
            if not candidates or (must_yield and await must_yield()):
                continue
            # At random, so that one whose event the catalog lacks does not block the others.
            self._uploaded_ids.add(event_id := random.choice(sorted(candidates)))
            is_stored = await _call_and_log(
                partial(self._upload_recording, uploader, event_id), "cannot upload a recording"
            )
            if is_stored is False:
                now = get_uptime_s()
                self._refusals[event_id] = self._refusals.get(event_id, (now, now))[0], now
            if is_stored:
                self._refusals.pop(event_id, None)
                await advance_cursor()
                await self._access_files(partial(self._mark_delivered, event_id), "cannot mark a recording")
            else:
                self._uploaded_ids.discard(event_id)

    def _is_attempt_due(self, event_id: str) -> bool:
        first_time, latest_time = self._refusals.get(event_id, (0.0, 0.0))
        return get_uptime_s() >= latest_time + min(_RETRY_DELAY_S_MAX, (latest_time - first_time) / 2)

    async def _resume_recordings(self) -> None:
        journals = await self._access_files(self._files.read_journals, "cannot read the recordings")
        for event_id, (entries, offset) in (journals or {}).items():
            segments = tuple(segment for entry in entries for segment in entry.segments)
            self._quakes[event_id] = _Quake(
                entries[-1].origin_time,
                entries[-1].arrival,
                saved_segments=segments,
                journal_offset=offset,
                journal_end_time=max(segment.end_time for segment in segments),
                network_offset_s=known.network_offset_s if (known := self._quakes.get(event_id)) else None,
            )

    async def _run_writer(self) -> None:
        while await self._is_save_due.wait():
            self._is_save_due.clear()
            await self._save_recordings()

    async def _save_recordings(self) -> None:
        def save_recording(recording: Recording) -> bool:
            self._files.save_recording(recording)
            return True

        for event_id, quake in list(self._quakes.items()):
            if not quake.is_finished:
                await self._extend_journal(event_id, quake)
        for event_id, recording in list(self._unsaved_recordings.items()):
            is_saved = await self._access_files(partial(save_recording, recording), "cannot save a recording")
            if is_saved and self._unsaved_recordings.get(event_id) is recording:
                del self._unsaved_recordings[event_id]
                self._uploaded_ids.discard(event_id)  # The next upload marks the file as delivered.

    async def _extend_journal(self, event_id: str, quake: _Quake) -> None:
        start_time = max(quake.origin_time - LEAD_S, quake.journal_end_time)
        if segments := self.buffer.select_segments(
            start_time, quake.origin_time + TAIL_S, quake.network_offset_s
        ):
            entry = JournalEntry(quake.origin_time, quake.compute_arrival(), tuple(segments))
            append = partial(self._files.append_to_journal, event_id, quake.journal_offset, entry)
            if offset := await self._access_files(append, "cannot save a recording"):
                quake.journal_offset = offset
                quake.journal_end_time = max(segment.end_time for segment in segments)

    def _queue_recordings(self, now: float, finish_delay_s: float = 0.0) -> None:
        unsaved = self._unsaved_recordings
        while len(unsaved) > _UNSAVED_COUNT_MAX:
            del unsaved[min(unsaved.values(), key=Recording.measure_strength).event_id]
        for event_id, quake in list(self._quakes.items()):
            # The sensor's last samples arrive some seconds late. After a boot, the clock can be far behind.
            if not quake.is_finished and abs(now - quake.origin_time) > TAIL_S + LEAD_S + finish_delay_s:
                with log_exception("cannot finish a recording"):  # Its journal stays for the next start.
                    if (recording := self._build_recording(event_id, quake)) is not None:
                        unsaved[event_id] = recording
                quake.is_finished, quake.saved_segments = True, ()
        self._is_save_due.set()

    def _build_recording(self, event_id: str, quake: _Quake) -> Recording | None:
        start_time, end_time = quake.origin_time - LEAD_S, quake.origin_time + TAIL_S
        others = (other.compute_arrival() for other in self._quakes.values() if other.is_active)
        peak_interval = find_peak_interval(quake.compute_arrival(), others, end_time)
        return self.buffer.build_recording(
            event_id, start_time, end_time, peak_interval, quake.saved_segments, quake.network_offset_s
        )

    async def _access_files(self, function: Callable[[], _ResultT], failure_message: str) -> _ResultT | None:
        async with self._file_lock:
            return await _call_and_log(function, failure_message)

    def _list_undelivered_ids(self) -> set[str]:
        if self._needs_refill:
            with contextlib.suppress(OSError):
                self._mark_all_pending()
        return {
            *self._files.list_pending_ids(),
            *(self._files.list_delivered_ids() if self._needs_refill else ()),
        }

    def _mark_all_pending(self) -> None:
        self._files.mark_all_pending()
        self._needs_refill = False

    def _mark_delivered(self, event_id: str) -> None:
        if event_id in self._uploaded_ids and event_id not in self._unsaved_recordings:
            self._files.mark_delivered(event_id)
            self._uploaded_ids.discard(event_id)

    def _upload_recording(self, uploader: Uploader, event_id: str) -> bool:
        if event_id in self._refusals and not uploader.send_request(EVENT_QUERIES, EventQuery(event_id)):
            return False
        recording = self._unsaved_recordings.get(event_id) or self._files.read_recording(event_id)
        if recording is None:
            return True
        try:
            return uploader.send_request(RECORDINGS, recording)
        except OSError as error:
            logger.info("uploading a recording in parts", extra={"error": error})
        # In random order, so that interrupted attempts add up, also at each of several catalog processes.
        random.shuffle(parts := split_recording(recording))
        return any(uploader.send_request(RECORDING_PARTS, part) for part in parts)


async def _call_and_log(function: Callable[[], _ResultT], failure_message: str) -> _ResultT | None:
    try:
        return await run_in_daemon_thread(function)
    except (OSError, VerificationError) as error:
        logger.warning(failure_message, extra={"error": error})
        return None
