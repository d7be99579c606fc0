"""Congestion control for all of a worker's streams together.

Each stream has one packet in flight, so TCP slows none of them, and a lost packet waits 200 ms or more. The
pacer therefore keeps one window of writes. A bottleneck is a FIFO queue, so an acknowledgement on any stream
shows that all earlier writes have left it, whether their own subscribers are fast, slow or without power.
"""

import asyncio
import fcntl
import math
import termios
import time
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from quakemesh.gateway.batch import BATCH_SIZE
from quakemesh.gateway.round_trip import RoundTripEstimator

PACED_STREAM_COUNT_MIN = 1000
"""Fewer writes fit into the queue of any link, as do those of a gateway that only feeds others."""
SAMPLE_SIZE = 8
"""Only this many streams of a batch are polled, unless it is the oldest in flight."""
POLL_INTERVAL_S = 0.002

_STREAM_COUNT_MIN = 10_000
"""Fewer streams are paced as this many. The initial rate is one write a second for each."""
_STALL_DOUBLING_S = 0.05
"""Without any acknowledgement, as in an area without power, the window doubles in this interval."""
_DOUBLING_COUNT_MAX = 32
_STALL_TIMEOUT_S = 0.25
"""No write is still in the queue after this long."""
_PASS_DURATION_S_MAX = 6.0
"""The floor of the rate, as the time of one write to every stream. The first streams take half of it.

A higher floor floods a slow path, which misses alarms.
"""
_SLOW_PASS_DURATION_S = 2.0
"""Below this rate, a delay is tested with a pause. If it is no queue, the window grows again from here."""
_FLOOR_CREDIT_S = 0.05
"""The rate may stay below its floor for this long, and makes up for no longer a delay."""
_ROUND_TRIP_INTERVAL_S = 1.0
_CREDIT_S = 0.015
"""Under `writes_per_s_max`, a worker makes up for this long a wait for its core."""
_NO_BYTES = bytes(4)


class _Writes(NamedTuple):
    time: float
    descriptors: Sequence[int]


def is_acknowledged(descriptor: int) -> bool:
    """A socket that has been closed holds nothing back."""
    try:
        return fcntl.ioctl(descriptor, termios.TIOCOUTQ, _NO_BYTES) == _NO_BYTES
    except (OSError, ValueError):
        return True


class Pacer:
    """All times are monotonic. `wait_s` is the total time for which the window has held writes back."""

    def __init__(self, writes_per_s_max: float = math.inf) -> None:
        self.wait_s = 0.0
        self._writes_per_s_max = writes_per_s_max
        self._rate_limit_end_time = -math.inf
        self._stream_count = _STREAM_COUNT_MIN
        self._floor_rate = math.inf
        self._held_rate, self._hold_end_time = 0.0, -math.inf
        self._floor_due_time = self._write_time = -math.inf
        self._estimator = RoundTripEstimator()
        self._next_writes: asyncio.Future[_Writes] | None = None
        self._in_flight: deque[_Writes] = deque()
        self._in_flight_count = 0
        self._deliveries: deque[tuple[float, float]] = deque()
        """When writes were found to have left the bottleneck, and their count."""
        self._poll_time = -math.inf
        self._stall_start_time: float | None = None

    def add_writes(self, descriptors: Sequence[int], now: float) -> None:
        start_time = max(self._rate_limit_end_time, now - _CREDIT_S)
        self._rate_limit_end_time = start_time + len(descriptors) / self._writes_per_s_max
        self._in_flight.append(_Writes(now, descriptors))
        self._in_flight_count += len(descriptors)
        is_after_pause = now > max(self._floor_due_time, self._write_time) + _FLOOR_CREDIT_S
        due_time = math.inf if is_after_pause else self._floor_due_time + len(descriptors) / self._floor_rate
        self._floor_due_time = min(max(due_time, now - _FLOOR_CREDIT_S), now + _FLOOR_CREDIT_S)
        self._write_time = now
        if self._next_writes is not None and not self._next_writes.done():
            self._next_writes.set_result(self._in_flight[-1])

    def add_round_trip(self, round_trip_s: float) -> None:
        self._estimator.add_idle_sample(round_trip_s)

    async def run(self) -> None:
        """Time the first acknowledgement of a batch each second. Most are heartbeats on an idle path.

        TCP's smoothed estimate includes the handshake's delays, and its minimum no delayed acknowledgement.
        """
        while True:
            self._estimator.wall_offset_s = time.time() - time.monotonic()
            self._estimator.check_losses(time.monotonic())
            self._next_writes = asyncio.get_running_loop().create_future()
            start_time, descriptors = await self._next_writes
            end_time = start_time + _STALL_TIMEOUT_S
            while not any(map(is_acknowledged, descriptors[:SAMPLE_SIZE])) and time.monotonic() < end_time:
                await asyncio.sleep(POLL_INTERVAL_S)
            self.add_round_trip(time.monotonic() - start_time)
            await asyncio.sleep(_ROUND_TRIP_INTERVAL_S)

    def compute_delay_s(self, stream_count: int, now: float) -> float:
        """Return 0 if a batch may be written, and otherwise the time after which to ask again."""
        if now < self._rate_limit_end_time:
            return self._rate_limit_end_time - now
        if stream_count < PACED_STREAM_COUNT_MIN:
            self._in_flight.clear()
            self._in_flight_count, self._stall_start_time = 0, None
            return 0.0
        self._stream_count, estimator = max(_STREAM_COUNT_MIN, stream_count), self._estimator
        if is_pausing := estimator.is_in_pause_slot(now):
            rate = self._compute_window(now) / max(estimator.target_s, estimator.latest_s)
            rate = self._held_rate if now < self._hold_end_time else rate
            if is_pausing := estimator.join_pause(rate < self._stream_count / _SLOW_PASS_DURATION_S, now):
                self._hold_rate(rate, now)
        is_blocked = self._is_blocked(now)
        if is_blocked or estimator.is_measuring or self._stall_start_time is not None:
            self._poll_acknowledgements(now)
            is_blocked = self._is_blocked(now)
        held_rate = self._held_rate if now < self._hold_end_time else 0.0
        self._floor_rate = max(self._stream_count / _PASS_DURATION_S_MAX, held_rate)
        if is_pausing or (is_blocked and now < self._floor_due_time):
            self.wait_s += POLL_INTERVAL_S
            return POLL_INTERVAL_S
        return 0.0

    def _hold_rate(self, rate: float, now: float) -> None:
        """Replace the window until it has been measured again. After a pause, it would permit a burst."""
        # Each worker keeps its phase, so that the first writes after a pause do not queue behind each other.
        self._held_rate, self._floor_due_time = rate, now + (self._write_time - now) % (BATCH_SIZE / rate)
        self._hold_end_time = now + self._estimator.round_trip_s + self._estimator.target_s

    def _compute_window(self, now: float) -> float:
        """Allow as many writes in flight as the path has delivered within the target round-trip time."""
        start_time = now - self._estimator.target_s
        while self._deliveries and self._deliveries[0][0] < start_time:
            self._deliveries.popleft()
        initial_window = self._stream_count * self._estimator.round_trip_s
        return max(BATCH_SIZE, sum(count for _, count in self._deliveries) or initial_window)

    def _is_blocked(self, now: float) -> bool:
        """Return whether only the floor of the rate permits a write."""
        if now < self._hold_end_time:
            return True
        # After a pause of the process, an unbounded exponent would overflow.
        stall_factor: float = 2 ** min(self._compute_stall_s(now) / _STALL_DOUBLING_S, _DOUBLING_COUNT_MAX)
        return self._in_flight_count + BATCH_SIZE / 2 > stall_factor * self._compute_window(now)

    def _compute_stall_s(self, now: float) -> float:
        return 0.0 if self._stall_start_time is None else max(0.0, now - self._stall_start_time)

    def _poll_acknowledgements(self, now: float) -> None:
        has_timed_out = self._compute_stall_s(now) > _STALL_TIMEOUT_S
        previous_poll_time, self._poll_time = self._poll_time, now
        for index in reversed(range(len(self._in_flight))):
            write_time, descriptors = self._in_flight[index]
            if has_timed_out or any(map(is_acknowledged, descriptors[: SAMPLE_SIZE if index else None])):
                # Time that the worker has spent waiting for its core is no sign of a queue.
                round_trip_s = 0.0 if has_timed_out else previous_poll_time - write_time
                count = sum(len(self._in_flight.popleft().descriptors) for _ in range(index + 1))
                self._in_flight_count -= count
                if self._estimator.add_delivery(write_time, round_trip_s, now):
                    self._hold_rate(self._stream_count / _SLOW_PASS_DURATION_S, now)
                target_s = self._estimator.target_s
                # A burst passes the bottleneck within the target, even after a long wait behind others.
                self._deliveries.append((now, count * target_s / max(target_s, round_trip_s)))
                self._stall_start_time = None
                return
        if self._stall_start_time is None and self._in_flight:
            self._stall_start_time = now + self._estimator.round_trip_s
