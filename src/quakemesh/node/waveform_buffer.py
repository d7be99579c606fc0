"""The latest samples of the sensor, from which the recording of a quake is cut."""

from array import array
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, chain

import numpy as np

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.node.sensors.calibration import SAMPLE_RATE_TOLERANCE
from quakemesh.protocol.catalog_requests import UPLOAD_BYTES_MAX
from quakemesh.protocol.waveforms import Recording, Segment, measure_peak
from quakemesh.seismology.types import SampleBlock

_DURATION_S = 180.0
_SEGMENT_DURATION_S = 10.0
_GAP_S_MAX = 2.0
_RATE_SPAN_S = 1.0
_SEGMENT_HEADER_BYTES = 24
_RECORDING_BYTES_MAX = UPLOAD_BYTES_MAX - 1024


@dataclass(slots=True)
class _ClockState:
    """What all segments between two steps of the host's clock share."""

    wall_minus_monotonic: float = 0.0
    correction_s: float = 0.0


class WaveformBuffer:
    def __init__(self) -> None:
        self._segments: deque[tuple[Segment, _ClockState]] = deque()
        self._duration_s = self._block_duration_s_max = 0.0
        self._clock = _ClockState()

    def add_block(
        self, block: SampleBlock, correction_s: float = 0.0, wall_minus_monotonic: float = 0.0
    ) -> None:
        """`correction_s` converts the samples' times to the network's.

        It also replaces the estimates for earlier blocks, back to the last step of `wall_minus_monotonic`.
        """
        if abs(wall_minus_monotonic - self._clock.wall_minus_monotonic) > CLOCK_TOLERANCE_S:
            self._clock = _ClockState(wall_minus_monotonic)
        self._clock.correction_s = correction_s
        # A sensor can deliver 50 blocks a second, and NumPy's overhead would exceed their conversion.
        data = array("f", chain(*zip(block.east, block.north, block.vertical, strict=True))).tobytes()
        segment = Segment(block.start_time, block.sample_rate_hz, data)
        self._duration_s += segment.duration_s
        self._block_duration_s_max = max(self._block_duration_s_max, segment.duration_s)
        if self._segments and _can_extend(self._segments[-1][0], segment):
            # Also across a step, because this block's time was read before it.
            last, clock = self._segments[-1]
            self._segments[-1] = Segment(last.start_time, last.sample_rate_hz, last.data + data), clock
        else:
            self._segments.append((segment, self._clock))
        while self._duration_s - self._segments[0][0].duration_s > _DURATION_S:
            self._duration_s -= self._segments.popleft()[0].duration_s

    def select_segments(self, start_time: float, end_time: float) -> list[Segment]:
        """Return the samples of the interval, in the network's time."""
        parts = (
            Segment(item.start_time + clock.correction_s, item.sample_rate_hz, item.data).select_interval(
                start_time, end_time
            )
            for item, clock in self._segments
            if item.end_time + clock.correction_s > start_time
        )
        return [part for part in parts if part.data]

    def build_recording(
        self,
        event_id: str,
        start_time: float,
        end_time: float,
        peak_interval: tuple[float, float],
        saved_segments: Sequence[Segment] = (),
    ) -> Recording | None:
        """Return None if there is no sample. The result continues `saved_segments`, from before a restart."""
        resume_time = max((item.end_time for item in saved_segments), default=start_time)
        segments = [*saved_segments, *self.select_segments(resume_time, end_time)]
        missing_s = end_time - start_time - sum(item.duration_s for item in segments)
        is_complete = abs(missing_s - self._measure_drift_s(segments)) <= _GAP_S_MAX
        byte_counts = accumulate(_SEGMENT_HEADER_BYTES + len(item.data) for item in segments)
        if not (segment_count := sum(count <= _RECORDING_BYTES_MAX for count in byte_counts)):
            return None
        peak = (
            measure_peak(item.select_interval(*peak_interval) for item in segments) if is_complete else None
        )
        return Recording(event_id, peak, tuple(segments[:segment_count]))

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
        rate_error = np.median(np.diff(offsets_s[indexes])) / span_s
        return float(starts_s[-1] * np.clip(rate_error, -SAMPLE_RATE_TOLERANCE, SAMPLE_RATE_TOLERANCE))


def _can_extend(segment: Segment, successor: Segment) -> bool:
    return (
        segment.duration_s < _SEGMENT_DURATION_S
        and segment.sample_rate_hz == successor.sample_rate_hz
        and abs(successor.start_time - segment.end_time) * segment.sample_rate_hz < 0.5
    )
