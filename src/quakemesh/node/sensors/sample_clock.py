"""Dates samples that have no time of their own."""

import math

from quakemesh.node.sensors.feed import compute_start_time

LONG_BACKLOG_S = 2.5
"""A shorter lag can come from a FIFO or a lost packet. A longer one has probably overflowed a buffer."""

_BACKLOG_TIMEOUT_S = 0.1
_BACKLOG_DRAIN_RATE_MIN = 0.5
"""In seconds of lag per second."""


class SampleClock:
    """Samples that waited in a sensor's FIFO, or in a pipe during a pause, are older than their receipt.

    Each sample therefore follows its predecessor, but is never later than its receipt. Once the samples no
    longer arrive faster than real time, no backlog remains, so the previous receipt was that of a fresh one.
    """

    def __init__(self) -> None:
        self._next_time = self._received_time = math.inf
        self._progress_time = self._lag_s = 0.0

    def assign_start_time(
        self, received_time: float, sample_count: int, sample_rate_hz: float
    ) -> float | None:
        """Return None for samples that may be either the rest of a long backlog or fresh."""
        latest_time = compute_start_time(received_time, sample_count, sample_rate_hz)
        elapsed_s = abs(received_time - self._progress_time)
        drained_s = self._lag_s - max(0.0, latest_time - self._next_time)
        is_draining = drained_s > _BACKLOG_DRAIN_RATE_MIN * elapsed_s
        is_drained = not is_draining and elapsed_s > _BACKLOG_TIMEOUT_S
        next_time = self._received_time + 1 / sample_rate_hz if is_drained else self._next_time
        start_time = min(next_time, latest_time)
        if is_draining or is_drained:
            self._progress_time, self._lag_s = received_time, latest_time - start_time
        self._next_time, self._received_time = start_time + sample_count / sample_rate_hz, received_time
        is_known = is_draining or is_drained or latest_time - start_time <= LONG_BACKLOG_S
        return start_time if is_known else None
