"""Estimates the network's time from the clocks of several sources, for members and subscribers alike.

An *offset* is a wall time minus this host's uptime, so a step of the host's wall clock changes no sample.
"""

import statistics
from collections.abc import Collection
from typing import NamedTuple, TypeVar

from quakemesh.protocol.alerts import Alert

CLOCK_TOLERANCE_S = 0.25
"""A smaller error is left to NTP, which measures it better than the mesh can."""

_DRIFT_RATE_MAX = 100e-6

_SourceT = TypeVar("_SourceT")


def compute_lifetime_s(alert: Alert, network_time: float) -> float:
    """Return the time until `alert` expires. However slow the clock is, the alert has been issued."""
    return alert.expiry_time - max(network_time, alert.issued_time)


class OffsetInterval(NamedTuple):
    """The offsets that a source's clock can have had at the uptime `sampled_time`."""

    lower_s: float
    upper_s: float
    sampled_time: float = 0.0

    @property
    def middle_s(self) -> float:
        return (self.lower_s + self.upper_s) / 2

    @property
    def width_s(self) -> float:
        return self.upper_s - self.lower_s

    def agrees_with(self, offset_s: float) -> bool:
        # Each acknowledgement calls this for all samples, so it avoids the calls of the properties.
        error_s = abs(offset_s - (self.lower_s + self.upper_s) / 2)
        return error_s <= CLOCK_TOLERANCE_S or error_s <= self.upper_s - self.lower_s


def add_sample(intervals: dict[_SourceT, OffsetInterval], source: _SourceT, sample: OffsetInterval) -> bool:
    """Narrow or replace the interval of `source`, and move it last. Return whether its clock has stepped."""
    previous = intervals.pop(source, sample)
    drift_s = _DRIFT_RATE_MAX * (sample.sampled_time - previous.sampled_time)
    lower_s = max(sample.lower_s, previous.lower_s - drift_s)
    upper_s = min(sample.upper_s, previous.upper_s + drift_s)
    overlap = OffsetInterval(lower_s, upper_s, sample.sampled_time)
    intervals[source] = overlap if overlap.width_s >= 0 else sample
    return overlap.width_s < -CLOCK_TOLERANCE_S


def estimate_offset_s(
    intervals: Collection[OffsetInterval], host_offset_s: float, host_vote_count: int
) -> float:
    """Return the median of `intervals` and `host_vote_count` votes of the host, which also breaks ties."""
    host_vote_count += (len(intervals) + host_vote_count + 1) % 2
    votes = [*intervals, *[OffsetInterval(host_offset_s, host_offset_s)] * host_vote_count]
    lower_s = statistics.median(vote.lower_s for vote in votes)
    upper_s = statistics.median(vote.upper_s for vote in votes)
    if lower_s <= host_offset_s <= upper_s:
        return host_offset_s
    # A queue widens most intervals. The narrowest alone decides nothing, since it may be false.
    overlapping = (item for item in intervals if item.lower_s <= upper_s and lower_s <= item.upper_s)
    precise = sorted(overlapping, key=lambda item: item.width_s)[:2][-1]
    return min(max(lower_s, precise.middle_s), upper_s)
