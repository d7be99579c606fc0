"""A subscriber's estimate of the network's time, by which it judges the age of an alert."""

import statistics
import time
from collections import deque

_SAMPLE_COUNT = 3
# Setting the date does not move this clock, and it advances during suspend, as CLOCK_MONOTONIC does on macOS.
_UPTIME_CLOCK = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


class NetworkClock:
    def __init__(self) -> None:
        self._offsets_s: dict[str, deque[float]] = {}

    def add_sample(self, url: str, gateway_time: float) -> None:
        offsets_s = self._offsets_s.setdefault(url, deque(maxlen=_SAMPLE_COUNT))
        offsets_s.append(gateway_time - time.clock_gettime(_UPTIME_CLOCK))

    def clear_samples(self, url: str) -> None:
        self._offsets_s.pop(url, None)

    def get_time(self) -> float:
        """Return the median of the gateways' Unix times. The local clock only breaks a tie."""
        uptime_s = time.clock_gettime(_UPTIME_CLOCK)
        # Transmission delay only lowers an offset, so the highest recent one is the most accurate.
        times = [uptime_s + max(offsets_s) for offsets_s in self._offsets_s.values()]
        return statistics.median(times if len(times) % 2 else [*times, time.time()])
