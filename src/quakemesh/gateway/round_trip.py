"""The round-trip time of a worker's path without the queue that the gateways themselves cause.

Other traffic lengthens round trips as that queue does, but only the queue drains when the writes pause. So
the workers that see a lasting delay all pause at the same wall-clock times, and compare the round trips.
"""

import math
import operator
from collections import deque
from pathlib import Path

_QUEUE_DELAY_S, _ROUND_TRIP_FACTOR = 0.007, 1.25
"""The target is this multiple of the round-trip time, plus this delay."""
_INITIAL_ROUND_TRIP_S = 0.05
_IDLE_SAMPLE_COUNT = 64
_EXCESS_DURATION_S_MIN = 0.05
"""A smaller window has shortened a queue of the gateways' own by then."""
_PAUSE_INTERVAL_S, _PAUSE_S = 0.2, 0.025
_TOLERANCE_S = 0.002
"""A polled round trip can be too short by this much."""
_DRAINED_S_MIN = 0.005
"""A pause that shortens the round trip by less has drained no queue."""
_RETRANSMITTED_SHARE_MAX, _RETRANSMITTED_COUNT_MIN = 0.05, 16
_LOSS_MEMORY_S = 3.0
"""Lost packets are repeated for this long, at doubling intervals."""


def read_segment_counts() -> tuple[int, int]:
    """Return how many TCP segments the host has sent and retransmitted, or zeros where that is unknown."""
    try:
        lines = Path("/proc/net/snmp").read_text().splitlines()
    except OSError:
        return 0, 0
    counts = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return int(counts["OutSegs"]), int(counts["RetransSegs"])


def _compute_target_s(round_trip_s: float) -> float:
    return _ROUND_TRIP_FACTOR * round_trip_s + _QUEUE_DELAY_S


class RoundTripEstimator:
    """All times are monotonic, and `wall_offset_s` converts them to Unix times."""

    def __init__(self) -> None:
        self.wall_offset_s = 0.0
        self._idle_s = _INITIAL_ROUND_TRIP_S
        self._idle_samples_s: deque[float] = deque(maxlen=_IDLE_SAMPLE_COUNT)
        self._loaded_s = 0.0
        """A round trip that a pause did not shorten."""
        self.latest_s = 0.0
        self._excess_start_time, self._delivery_time = math.inf, -math.inf
        self._segment_counts = read_segment_counts()
        self._check_time = self._loss_time = -math.inf
        self._pause_number = -1
        self._pause_end_time = math.inf
        """Infinite unless the first write after a pause has yet to be timed."""

    @property
    def round_trip_s(self) -> float:
        return max(self._idle_s, self._loaded_s)

    @property
    def target_s(self) -> float:
        return _compute_target_s(self.round_trip_s)

    @property
    def is_measuring(self) -> bool:
        return self._pause_end_time < math.inf

    def add_idle_sample(self, round_trip_s: float) -> None:
        """A low quantile leaves out the writes that met a queue, or a busy core."""
        self._idle_samples_s.append(round_trip_s)
        self._idle_s = sorted(self._idle_samples_s)[len(self._idle_samples_s) // 8]
        self._loaded_s = min(self._loaded_s, round_trip_s)

    def add_delivery(self, write_time: float, round_trip_s_min: float, now: float) -> bool:
        """Record an acknowledgement, and return whether it has raised `round_trip_s`."""
        is_excessive, is_raised = round_trip_s_min > self.target_s - _TOLERANCE_S, False
        if write_time >= self._pause_end_time:
            self._pause_end_time = math.inf
            is_raised = is_excessive and round_trip_s_min > self.latest_s - _DRAINED_S_MIN
        self._loaded_s = round_trip_s_min if is_raised else min(self._loaded_s, now - write_time)
        self.latest_s, self._delivery_time = round_trip_s_min, now
        is_lasting = is_excessive and not is_raised
        self._excess_start_time = min(self._excess_start_time, write_time) if is_lasting else math.inf
        return is_raised

    def is_in_pause_slot(self, now: float) -> bool:
        return (now + self.wall_offset_s) % _PAUSE_INTERVAL_S < _PAUSE_S

    def join_pause(self, is_slow: bool, now: float) -> bool:
        """Return whether this worker pauses in the current slot.

        One that keeps a queue above a raised estimate does, or others would take that for the path's delay.
        """
        number, elapsed_s = divmod(now + self.wall_offset_s, _PAUSE_INTERVAL_S)
        if self._loaded_s > self._idle_s and now > self._check_time + _PAUSE_S:
            self.check_losses(now)
        is_recent = now < self._delivery_time + _PAUSE_INTERVAL_S
        if number != self._pause_number and is_recent and not self.is_measuring:
            self._pause_number = int(number)
            has_queue = self._idle_s < self._loaded_s < self.latest_s - _DRAINED_S_MIN
            if has_queue or (is_slow and now > self._excess_start_time + _EXCESS_DURATION_S_MIN):
                self.check_losses(now)
                if now > self._loss_time + _LOSS_MEMORY_S:
                    self._pause_end_time = now - elapsed_s + _PAUSE_S
        return self.is_measuring and now < self._pause_end_time

    def check_losses(self, now: float) -> None:
        """Retransmissions keep a queue full during a pause, so they void what the pauses have shown."""
        previous, self._segment_counts = self._segment_counts, read_segment_counts()
        self._check_time = now
        sent_count, retransmitted_count = map(operator.sub, self._segment_counts, previous)
        if retransmitted_count > max(_RETRANSMITTED_COUNT_MIN, _RETRANSMITTED_SHARE_MAX * sent_count):
            self._loaded_s, self._loss_time, self._pause_end_time = 0.0, now, math.inf
