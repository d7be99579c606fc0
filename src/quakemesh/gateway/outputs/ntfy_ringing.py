"""Ends the looping sound of the Android app once a topic's alarms are cancelled or old.

Replacing a notification does not stop that sound. A `message_clear` does, whatever its topic and sequence ID,
so none may reach a phone while any alarm is current.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from quakemesh.gateway.config import NtfyConfig
from quakemesh.gateway.feed import FeedState
from quakemesh.gateway.outputs.ntfy_server import REQUEST_ERRORS, NtfyServer
from quakemesh.waiting import wait_for_event

STOP_SEQUENCE_ID = "stop-sound"
"""Not the alarm's: a phone that polls could take that clear for the last event, and hide the cancellation."""

_RETRY_DELAY_S = 2.0
_RETRY_DURATION_S = 900.0


class RingingStopper:
    """`read_topic` must pass the topic's events to this object. Times are the server's."""

    def __init__(
        self,
        server: NtfyServer,
        topic: NtfyConfig,
        state: FeedState,
        read_topic: Callable[[], Awaitable[None]],
    ) -> None:
        self._server = server
        self._topic = topic
        self._state = state
        self._read_topic = read_topic
        self._end_times: dict[str, float] = {}
        """By the sequence ID of an alarm that may be ringing."""
        self._has_changed = asyncio.Event()

    def set_end_time(self, sequence_id: str, end_time: float) -> None:
        self._end_times = dict(self._list_recent_alarms()) | {sequence_id: end_time}
        self._has_changed.set()

    def add_end_time(self, sequence_id: str, end_time: float) -> None:
        if sequence_id not in self._end_times:
            self.set_end_time(sequence_id, end_time)

    def record_stop(self) -> None:
        """An alarm that is still current may have followed the stop within the same second."""
        now = self._server.get_time()
        self._end_times = {key: end_time for key, end_time in self._end_times.items() if end_time > now}

    async def run(self) -> None:
        while True:
            self._has_changed.clear()
            if not (alarms := self._list_recent_alarms()):
                await self._has_changed.wait()
                continue
            # On a limited server, the topics must not spend the same spare requests.
            async with contextlib.nullcontext() if self._server.is_exempt else self._server.maintenance_lock:
                if self._is_due():
                    await self._read_topic()  # Another gateway may have stopped it, or sent a new alarm.
                    await self._stop_sound()
            self._has_changed.clear()
            delay_s = max(end_time for _, end_time in self._list_recent_alarms() or alarms)
            await wait_for_event(self._has_changed, max(_RETRY_DELAY_S, delay_s - self._server.get_time()))

    async def _stop_sound(self) -> None:
        async with self._server.message_semaphore:
            if self._is_due():
                with contextlib.suppress(*REQUEST_ERRORS):
                    await self._server.publish_marker(self._topic, STOP_SEQUENCE_ID)
                    self.record_stop()

    def _list_recent_alarms(self) -> list[tuple[str, float]]:
        start_time = self._server.get_time() - _RETRY_DURATION_S
        return [item for item in self._end_times.items() if item[1] > start_time]

    def _is_due(self) -> bool:
        return (
            bool(self._end_times)
            and max(self._end_times.values()) <= self._server.get_time()
            and self._server.has_spare_request(alarm_count=2)
            and not self._state.has_live_alert()
        )
