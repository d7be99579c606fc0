"""A subscriber's estimate of the network's time, by which it judges the age of an alert."""

import math
import statistics
import time

from quakemesh.gateway.api import HEARTBEAT_INTERVAL_S
from quakemesh.protocol.alerts import Alert
from quakemesh.uptime import get_uptime_s as get_uptime_s

_DRIFT_RATE_MAX = 0.01


class NetworkClock:
    """A time that is read from a stream may have waited in a buffer, so it is only a lower limit.

    Only the answer to a request gives an upper limit too, and so can set the estimate back.
    """

    def __init__(self) -> None:
        self._offsets_s: dict[str, float] = {}
        self._sample_uptimes_s: dict[str, float] = {}

    def add_response(self, url: str, gateway_time: float, request_uptime_s: float) -> None:
        """Add a time that the gateway read after `request_uptime_s`."""
        uptime_s = self._sample_uptimes_s[url] = get_uptime_s()
        offset_s = self._offsets_s.get(url, time.time() - uptime_s)
        self._offsets_s[url] = min(max(offset_s, gateway_time - uptime_s), gateway_time - request_uptime_s)

    def add_sample(self, url: str, gateway_time: float) -> float:
        """Add a later time of a stream, and return by how many seconds it is behind the estimate."""
        uptime_s = get_uptime_s()
        drift_s = _DRIFT_RATE_MAX * min(uptime_s - self._sample_uptimes_s[url], HEARTBEAT_INTERVAL_S)
        self._sample_uptimes_s[url] = uptime_s
        self._offsets_s[url] = max(self._offsets_s[url] - drift_s, gateway_time - uptime_s)
        return uptime_s + self._offsets_s[url] - gateway_time

    def clear_samples(self, url: str) -> None:
        self._offsets_s.pop(url, None)

    def get_gateway_time(self, url: str) -> float:
        return get_uptime_s() + self._offsets_s.get(url, -math.inf)

    def get_time(self) -> float:
        """Return the median of the gateways' Unix times. The local clock only breaks a tie."""
        uptime_s = get_uptime_s()
        times = [uptime_s + offset_s for offset_s in self._offsets_s.values()]
        return statistics.median(times if len(times) % 2 else [*times, time.time()])

    def compute_deadline(self, alert: Alert) -> float:
        """Return the `get_uptime_s` at which `alert` expires. However slow the clock, it has been issued."""
        return get_uptime_s() + alert.expiry_time - max(self.get_time(), alert.issued_time)
