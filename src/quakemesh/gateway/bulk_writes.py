"""Paces the writes that alarm nobody and can fill the uplink: replayed history and key directories.

None starts while an alarm is queued, and few bytes are unacknowledged, so an alarm finds a short queue.
"""

import asyncio
import heapq
import itertools
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from quakemesh.gateway.pacing import POLL_INTERVAL_S, is_acknowledged

WINDOW_BYTES = 512 * 1024
"""27 ms of the 150 Mbit/s that a worker needs."""

_ACKNOWLEDGEMENT_TIMEOUT_S = 1.0
_TURN_WRITE_COUNT_MAX = 64

WriteChunk = Callable[[], int]
"""Writes, and returns the number of bytes. It returns 0 if its connection has closed."""


class _SentChunk(NamedTuple):
    time: float
    descriptor: int
    size: int


class BulkPacer:
    """Each connection may have one write waiting. All times are monotonic."""

    def __init__(self, has_alarm_writes: Callable[[], bool]) -> None:
        self._has_alarm_writes = has_alarm_writes
        self._waiting: dict[WriteChunk, int] = {}
        """The descriptor of each."""
        self._order: list[tuple[float, int, WriteChunk]] = []
        self._sequence = itertools.count()
        self._in_flight: deque[_SentChunk] = deque()
        self._in_flight_size = 0
        self._is_scheduled = False

    def submit_write(self, descriptor: int, write: WriteChunk, start_time: float) -> None:
        """Call `write` now, or else by the `start_time` of its transfer, so that transfers end in turn."""
        if write not in self._waiting:
            self._waiting[write] = descriptor
            heapq.heappush(self._order, (start_time, next(self._sequence), write))
        if not self._is_scheduled:
            self._run_writes()

    def withdraw_write(self, write: WriteChunk) -> None:
        self._waiting.pop(write, None)
        if len(self._order) > 2 * len(self._waiting) + _TURN_WRITE_COUNT_MAX:
            self._order = sorted(item for item in self._order if item[2] in self._waiting)

    async def wait_for_turn(self, descriptor: int, size: int, start_time: float) -> None:
        """The caller must then write `size` bytes at once."""

        def grant_turn() -> int:
            has_turn.set()
            return size

        has_turn = asyncio.Event()
        self.submit_write(descriptor, grant_turn, start_time)
        try:
            await has_turn.wait()
        finally:
            self.withdraw_write(grant_turn)

    def _run_writes(self) -> None:
        self._is_scheduled = True  # A write can submit the next.
        try:
            for _ in range(_TURN_WRITE_COUNT_MAX):
                if not self._order or self._has_alarm_writes() or not self._has_capacity():
                    break
                write = heapq.heappop(self._order)[2]
                if (descriptor := self._waiting.pop(write, None)) is not None and (size := write()):
                    self._in_flight.append(_SentChunk(time.monotonic(), descriptor, size))
                    self._in_flight_size += size
        finally:
            self._is_scheduled = bool(self._order)
            if self._is_scheduled:
                asyncio.get_running_loop().call_later(POLL_INTERVAL_S, self._run_writes)

    def _has_capacity(self) -> bool:
        """A bottleneck is a FIFO queue, so one acknowledgement shows that all earlier chunks have left it."""
        now = time.monotonic()
        for index in reversed(range(len(self._in_flight) if self._in_flight_size >= WINDOW_BYTES else 0)):
            write_time, descriptor, _ = self._in_flight[index]
            # The newest turns of `wait_for_turn` may not have been written yet.
            if (age_s := now - write_time) > _ACKNOWLEDGEMENT_TIMEOUT_S or (
                age_s > POLL_INTERVAL_S / 2 and is_acknowledged(descriptor)
            ):
                self._in_flight_size -= sum(self._in_flight.popleft().size for _ in range(index + 1))
                break
        return self._in_flight_size < WINDOW_BYTES
