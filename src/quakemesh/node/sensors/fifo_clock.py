"""Dates the samples of a chip, whose oscillator can be several percent off and drifts with temperature."""

import math
from collections import deque

# Within this error, blocks stay contiguous at one rate, so a recording needs few segments.
_TOLERANCE_S = 0.002
_STEP_S_MIN = 0.1
_REFERENCE_INTERVAL_S, _REFERENCE_COUNT_MAX = 1.0, 120
_RATE_ERROR_MAX = 0.2


class FifoClock:
    """Each count of the FIFO bounds the time of its newest sample to one sample interval.

    The times follow a line, which is moved and given the measured rate only when it leaves those bounds.
    """

    def __init__(self, nominal_rate_hz: float) -> None:
        self.sample_rate_hz = self._nominal_rate_hz = nominal_rate_hz
        self.is_rate_measured = False
        self._newest_time: float | None = None
        self._sample_count = 0
        self._references: deque[tuple[int, float]] = deque(maxlen=_REFERENCE_COUNT_MAX)
        """Earlier values of `_sample_count` and `_newest_time`."""

    def record_gap(self) -> None:
        """An unknown number of samples is lost. The rate is kept."""
        self._newest_time = None

    def assign_start_time(self, sample_count: int, request_time: float, response_time: float) -> float:
        """Return the time of the first of `sample_count` new samples, counted between the two times."""
        earliest_time = request_time - 1 / self.sample_rate_hz
        predicted_time = -math.inf
        if self._newest_time is not None:
            predicted_time = self._newest_time + sample_count / self.sample_rate_hz
        newest_time = min(max(predicted_time, earliest_time), response_time)
        error_s, references = abs(newest_time - predicted_time), self._references
        self._sample_count += sample_count
        if error_s > _STEP_S_MIN:
            newest_time = (earliest_time + request_time) / 2
            references.clear()
        elif error_s <= _TOLERANCE_S:
            newest_time = predicted_time
        has_baseline = bool(references) and newest_time - references[0][1] >= _REFERENCE_INTERVAL_S
        if has_baseline and (error_s > _TOLERANCE_S or not self.is_rate_measured):
            self._measure_rate(newest_time)
        if not references or newest_time - references[-1][1] >= _REFERENCE_INTERVAL_S:
            references.append((self._sample_count, newest_time))
        self._newest_time = newest_time
        return newest_time - (sample_count - 1) / self.sample_rate_hz

    def _measure_rate(self, newest_time: float) -> None:
        reference_count, reference_time = self._references[0]
        rate_hz = (self._sample_count - reference_count) / (newest_time - reference_time)
        if abs(rate_hz / self._nominal_rate_hz - 1) > _RATE_ERROR_MAX:
            self.record_gap()
            raise OSError(f"the chip samples at {rate_hz:.1f} Hz; expected {self._nominal_rate_hz:g} Hz")
        self.sample_rate_hz, self.is_rate_measured = round(rate_hz, 2), True
