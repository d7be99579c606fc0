"""Joins separately delivered channels of raw counts into three-axis blocks in m/s²."""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass

from quakemesh.node.sensors.config import Sensitivity
from quakemesh.seismology.types import SampleBlock

# The last character of a SEED channel code. 1 and 2 are horizontals that are not aligned with north.
_AXIS_INDEXES = {"E": 0, "2": 0, "N": 1, "1": 1, "Z": 2, "3": 2}
# The middle character. N is the standard for accelerometers; some networks use G or L.
_ACCELEROMETER_CODES = "NGL"
_SEGMENT_COUNT_MAX = 256
_DRIFT_SAMPLES_MAX = 0.25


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


def get_axis_index(channel: str) -> int | None:
    """Return 0 for east, 1 for north and 2 for vertical, or None unless `channel` is an accelerometer's."""
    return _AXIS_INDEXES.get(channel[2]) if len(channel) == 3 and channel[1] in _ACCELEROMETER_CODES else None


def build_block(
    start_time: float, sample_rate_hz: float, counts: Sequence[Sequence[float]], counts_per_m_s2: Sensitivity
) -> SampleBlock:
    """Convert the east, north and vertical `counts` to m/s²."""
    sensitivities = (counts_per_m_s2,) * 3 if isinstance(counts_per_m_s2, int | float) else counts_per_m_s2
    east, north, vertical = (
        [count / sensitivity for count in axis]
        for axis, sensitivity in zip(counts, sensitivities, strict=True)
    )
    return SampleBlock(start_time, sample_rate_hz, east, north, vertical)


class ChannelAligner:
    """Emits the time spans that all three axes cover. A span that one axis lacks becomes a gap."""

    def __init__(self, counts_per_m_s2: Sensitivity) -> None:
        self._counts_per_m_s2 = counts_per_m_s2
        self._queues: list[deque[_Segment]] = [deque(maxlen=_SEGMENT_COUNT_MAX) for _ in range(3)]

    def add_segment(
        self, channel: str, start_time: float, sample_rate_hz: float, counts: Sequence[float]
    ) -> list[SampleBlock]:
        """Return the blocks that this segment completes. Channels of other instruments are ignored."""
        axis_index = get_axis_index(channel)
        if axis_index is None or not counts or sample_rate_hz <= 0:
            return []
        queue = self._queues[axis_index]
        # After a backward clock step, segments with later times would block the queue.
        while queue and queue[-1].start_time >= start_time:
            queue.pop()
        queue.append(_Segment(start_time, sample_rate_hz, counts))
        blocks = []
        while all(self._queues):
            heads = [queue[0] for queue in self._queues]
            block_time = max(head.start_time for head in heads)
            skip_counts = [round((block_time - head.start_time) * head.sample_rate_hz) for head in heads]
            if not any(skip_counts):
                rate_hz = heads[-1].sample_rate_hz
                length = min(head.count_aligned_samples(rate_hz) for head in heads)
                axes = [head.counts[:length] for head in heads]
                blocks.append(build_block(block_time, rate_hz, axes, self._counts_per_m_s2))
                skip_counts = [length] * 3
            self._discard_samples(skip_counts)
        return blocks

    def _discard_samples(self, skip_counts: Sequence[int]) -> None:
        for queue, skip_count in zip(self._queues, skip_counts, strict=True):
            head = queue.popleft()
            if skip_count < len(head.counts):
                start_time = head.start_time + skip_count / head.sample_rate_hz
                queue.appendleft(_Segment(start_time, head.sample_rate_hz, head.counts[skip_count:]))
