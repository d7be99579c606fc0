"""The latest samples of the sensor, from which the recording of a quake is cut."""

import math
from array import array
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import accumulate

import numpy as np

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.node.sensors.calibration import SAMPLE_RATE_TOLERANCE
from quakemesh.protocol.catalog_requests import UPLOAD_BYTES_MAX
from quakemesh.protocol.waveforms import GAP_S_MAX, Recording, Segment, find_interval_peak
from quakemesh.seismology.geometry import compute_median
from quakemesh.seismology.types import SampleBlock

BUFFER_DURATION_S = 180.0

_SEGMENT_DURATION_S = 10.0
_CLOCK_ERROR_S_MAX = 5.0
"""Above the error of an alert's age, and below the time that a clock loses in a reboot."""
_RATE_SPAN_S = 1.0
_SEGMENT_HEADER_BYTES = 24
_RECORDING_BYTES_MAX = UPLOAD_BYTES_MAX - 1024


@dataclass(slots=True)
class _ClockState:
    """What all segments between two steps of the host's clock share."""

    wall_minus_monotonic: float = 0.0
    correction_s: float = 0.0
    network_offset_s: float = math.nan


@dataclass(slots=True)
class _OpenSegment:
    """A sensor can deliver 50 blocks a second, so they are only appended, and converted together."""

    start_time: float
    sample_rate_hz: float
    clock: _ClockState
    axes: tuple["array[float]", ...] = field(default_factory=lambda: (array("d"), array("d"), array("d")))

    def can_append(self, block: SampleBlock) -> bool:
        duration_s = len(self.axes[0]) / self.sample_rate_hz
        return (
            duration_s < _SEGMENT_DURATION_S
            and block.sample_rate_hz == self.sample_rate_hz
            and abs(block.start_time - (self.start_time + duration_s)) * self.sample_rate_hz < 0.5
        )

    def build_segment(self) -> Segment:
        values = array("d", bytes(24 * len(self.axes[0])))
        values[0::3], values[1::3], values[2::3] = self.axes
        with np.errstate(over="ignore"):
            return Segment(
                self.start_time, self.sample_rate_hz, np.frombuffer(values).astype("<f4").tobytes()
            )


class WaveformBuffer:
    def __init__(self) -> None:
        self._segments: deque[tuple[Segment, _ClockState]] = deque()
        self._open: _OpenSegment | None = None
        self._duration_s = self._block_duration_s_max = 0.0
        self._clock = _ClockState()

    def add_block(
        self,
        block: SampleBlock,
        correction_s: float = 0.0,
        wall_minus_monotonic: float = 0.0,
        network_offset_s: float = math.nan,
    ) -> None:
        """`correction_s` converts the samples' times to the network's.

        `network_offset_s` is the network's time minus the monotonic clock's, or NaN if there is no network.
        Both also replace the estimates for earlier blocks, back to the last step of `wall_minus_monotonic`.
        """
        if abs(wall_minus_monotonic - self._clock.wall_minus_monotonic) > CLOCK_TOLERANCE_S:
            self._clock = _ClockState(wall_minus_monotonic)
        self._clock.correction_s, self._clock.network_offset_s = correction_s, network_offset_s
        if not len(block.east) == len(block.north) == len(block.vertical):
            raise ValueError("the axes of a block differ in length")
        if not (duration_s := len(block.east) / block.sample_rate_hz):
            return
        # It is extended also across a step, because this block's time was read before that.
        if (segment := self._open) is None or not segment.can_append(block):
            if segment is not None:
                self._segments.append((segment.build_segment(), segment.clock))
            segment = self._open = _OpenSegment(block.start_time, block.sample_rate_hz, self._clock)
            while self._segments and self._duration_s - self._segments[0][0].duration_s > BUFFER_DURATION_S:
                self._duration_s -= self._segments.popleft()[0].duration_s
        east, north, vertical = segment.axes
        east.extend(block.east)
        north.extend(block.north)
        vertical.extend(block.vertical)
        self._duration_s += duration_s
        if duration_s > self._block_duration_s_max:
            self._block_duration_s_max = duration_s

    def select_segments(
        self, start_time: float, end_time: float, network_offset_s: float | None = math.nan
    ) -> list[Segment]:
        """Return the samples of the interval, in the network's time.

        Those that were dated with another `network_offset_s` are omitted, and with None all are.
        """
        if network_offset_s is None:
            return []
        segments = [*self._segments]
        if self._open is not None:
            segments.append((self._open.build_segment(), self._open.clock))
        parts = (
            Segment(item.start_time + clock.correction_s, item.sample_rate_hz, item.data).select_interval(
                start_time, end_time
            )
            for item, clock in segments
            if item.end_time + clock.correction_s > start_time
            and not abs(clock.network_offset_s - network_offset_s) > _CLOCK_ERROR_S_MAX
        )
        return [part for part in parts if part.data]

    def build_recording(
        self,
        event_id: str,
        start_time: float,
        end_time: float,
        peak_interval: tuple[float, float],
        saved_segments: Sequence[Segment] = (),
        network_offset_s: float | None = math.nan,
    ) -> Recording | None:
        """Return None if there is no sample. The result continues `saved_segments`, from before a restart."""
        resume_time = max((item.end_time for item in saved_segments), default=start_time)
        segments = [*saved_segments, *self.select_segments(resume_time, end_time, network_offset_s)]
        missing_s = end_time - start_time - sum(item.duration_s for item in segments)
        is_complete = abs(missing_s - self._measure_drift_s(segments)) <= GAP_S_MAX
        byte_counts = accumulate(_SEGMENT_HEADER_BYTES + len(item.data) for item in segments)
        if not (segment_count := sum(count <= _RECORDING_BYTES_MAX for count in byte_counts)):
            return None
        if (
            peak := find_interval_peak(item.select_interval(*peak_interval) for item in segments)
        ) is not None:
            is_complete &= (
                max(peak.start_time - peak_interval[0], peak_interval[1] - peak.end_time) <= GAP_S_MAX
            )
        return Recording(
            event_id, peak.peak if peak and is_complete else None, tuple(segments[:segment_count]), peak
        )

    def _measure_drift_s(self, segments: Sequence[Segment]) -> float:
        """Return the missing time that the error of the nominal sample rate explains.

        That error is the median over short spans, which ignores jitter and the few spans with a gap.
        """
        span_s = max(_RATE_SPAN_S, self._block_duration_s_max)
        starts_s = np.cumsum([0, *(item.duration_s for item in segments)])
        offsets_s = np.array([item.start_time for item in segments]) - starts_s[:-1]
        indexes = (
            np.searchsorted(starts_s[:-1], np.arange(span_s / 2, starts_s[-1], span_s), side="right") - 1
        )
        if len(indexes) < 2:
            return 0.0
        rate_error = compute_median(np.diff(offsets_s[indexes])) / span_s
        return float(starts_s[-1] * np.clip(rate_error, -SAMPLE_RATE_TOLERANCE, SAMPLE_RATE_TOLERANCE))
