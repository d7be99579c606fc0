"""Joins separately delivered channels of raw counts into three-axis blocks in m/s²."""

import bisect
import itertools
import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from quakemesh.node.sensors.config import Sensitivity
from quakemesh.node.sensors.feed import UNIX_TIME_MAX
from quakemesh.seismology.types import SampleBlock

# The last characters of the SEED channel codes of east, north and vertical, in order of preference.
# 1 and 2 are horizontals that are not aligned with north, and so is 3 beside a Z.
_AXIS_CODES = [codes for codes in itertools.product("E2", "N13", "Z3") if len(set(codes)) == 3]
# The middle character. N is the standard for accelerometers; some networks use G or L.
_ACCELEROMETER_CODES = "NGL"
_SEGMENT_COUNT_MAX = 256
_DRIFT_SAMPLES_MAX = 0.25
# Over a half, so that axes that are sampled half a period apart do not skip in turn.
_SKEW_SAMPLES_MAX = 0.6
_REORDERING_S_MAX = 1.0
_SAMPLE_RATE_HZ_MIN, _SAMPLE_RATE_HZ_MAX = 1, 10_000


@dataclass
class _Segment:
    start_time: float
    sample_rate_hz: float
    counts: Sequence[float]

    def count_aligned_samples(self, block_rate_hz: float) -> int:
        """Return how many samples a block of `block_rate_hz` dates to within a quarter of a sample."""
        drift_per_sample = abs(self.sample_rate_hz / block_rate_hz - 1)
        if drift_per_sample * len(self.counts) <= _DRIFT_SAMPLES_MAX:
            return len(self.counts)
        return math.ceil(_DRIFT_SAMPLES_MAX / drift_per_sample)

    def count_earlier_samples(self, time: float) -> int:
        """Return how many samples precede the one that is simultaneous with `time`."""
        return max(0, math.ceil((time - self.start_time) * self.sample_rate_hz - _SKEW_SAMPLES_MAX))


@dataclass
class _Channel:
    segments: deque[_Segment] = field(default_factory=deque)
    previous_start_time: float = -math.inf


def is_accelerometer_channel(channel: str) -> bool:
    return len(channel) == 3 and channel[1] in _ACCELEROMETER_CODES and channel[2] in "ENZ123"


def expand_sensitivity(counts_per_m_s2: Sensitivity) -> Sequence[float]:
    """Return that of each axis."""
    return (counts_per_m_s2,) * 3 if isinstance(counts_per_m_s2, int | float) else counts_per_m_s2


def build_block(
    start_time: float, sample_rate_hz: float, counts: Sequence[Sequence[float]], counts_per_m_s2: Sensitivity
) -> SampleBlock:
    """Convert the east, north and vertical `counts` to m/s²."""
    east, north, vertical = (
        [count / sensitivity for count in axis]
        for axis, sensitivity in zip(counts, expand_sensitivity(counts_per_m_s2), strict=True)
    )
    return SampleBlock(start_time, sample_rate_hz, east, north, vertical)


class ChannelAligner:
    """Emits the time spans that all three axes cover, once each. A span that one axis lacks becomes a gap."""

    def __init__(self, counts_per_m_s2: Sensitivity) -> None:
        self._counts_per_m_s2 = counts_per_m_s2
        self._channels: dict[str, _Channel] = {}
        self._queues: list[deque[_Segment]] = []
        self._end_time = -math.inf

    def add_segment(
        self, channel: str, start_time: float, sample_rate_hz: float, counts: Sequence[float]
    ) -> list[SampleBlock]:
        """Return the blocks that this segment completes. Channels of other instruments are ignored.

        Raises `ValueError` for an impossible time or rate.
        """
        if not is_accelerometer_channel(channel) or not counts:
            return []
        if not (
            0 <= start_time < UNIX_TIME_MAX and _SAMPLE_RATE_HZ_MIN <= sample_rate_hz <= _SAMPLE_RATE_HZ_MAX
        ):
            raise ValueError(f"channel {channel} has the time {start_time} and the rate {sample_rate_hz} Hz")
        self._queue_segment(self._get_channel(channel[2]), _Segment(start_time, sample_rate_hz, counts))
        blocks = []
        while self._queues and all(self._queues):
            *_, vertical = heads = [queue[0] for queue in self._queues]
            # The vertical axis dates a block, because a multiplexed converter samples each at another time.
            rate_hz, first_time = (
                vertical.sample_rate_hz,
                max(self._end_time, *(head.start_time for head in heads)),
            )
            block_time = vertical.start_time + vertical.count_earlier_samples(first_time) / rate_hz
            skip_counts = [head.count_earlier_samples(block_time) for head in heads]
            if not any(skip_counts):
                length = min(head.count_aligned_samples(rate_hz) for head in heads)
                axes = [head.counts[:length] for head in heads]
                blocks.append(build_block(block_time, rate_hz, axes, self._counts_per_m_s2))
                skip_counts, self._end_time = [length] * 3, block_time + length / rate_hz
            self._discard_samples(skip_counts)
        return blocks

    def _get_channel(self, axis_code: str) -> _Channel:
        if axis_code not in self._channels:
            self._channels[axis_code] = _Channel()
            codes = next((codes for codes in _AXIS_CODES if self._channels.keys() >= set(codes)), ())
            self._queues = [self._channels[code].segments for code in codes]
        return self._channels[axis_code]

    def _queue_segment(self, channel: _Channel, segment: _Segment) -> None:
        if segment.start_time < channel.previous_start_time - _REORDERING_S_MAX:
            # After a backward clock step, segments with later times would block the queue.
            channel.segments.clear()
            self._end_time = -math.inf
        channel.previous_start_time = segment.start_time
        bisect.insort(channel.segments, segment, key=lambda item: item.start_time)
        if len(channel.segments) > _SEGMENT_COUNT_MAX:
            channel.segments.popleft()

    def _discard_samples(self, skip_counts: Sequence[int]) -> None:
        for queue, skip_count in zip(self._queues, skip_counts, strict=True):
            head = queue.popleft()
            if skip_count < len(head.counts):
                start_time = head.start_time + skip_count / head.sample_rate_hz
                queue.appendleft(_Segment(start_time, head.sample_rate_hz, head.counts[skip_count:]))
