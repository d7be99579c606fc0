"""A subscriber's estimate of the network's time, by which it judges the age of an alert."""

import math
import time

from quakemesh.mesh.time_estimator import OffsetInterval, add_sample, compute_lifetime_s, estimate_offset_s
from quakemesh.protocol.alerts import Alert
from quakemesh.uptime import get_uptime_s


class NetworkClock:
    """A time that is read from a stream may have waited in a buffer, so it is only a lower limit."""

    def __init__(self) -> None:
        self._intervals: dict[str, OffsetInterval] = {}
        self._isolated_urls: set[str] = set()

    def set_isolated(self, url: str, is_isolated: bool) -> None:
        """A gateway that cannot warn may have only its host's time, so it counts only if all are such."""
        (self._isolated_urls.add if is_isolated else self._isolated_urls.discard)(url)

    def add_response(self, url: str, gateway_time: float, request_uptime_s: float) -> None:
        """Add a time that the gateway read after `request_uptime_s`. Only this can set the estimate back."""
        now = get_uptime_s()
        add_sample(
            self._intervals, url, OffsetInterval(gateway_time - now, gateway_time - request_uptime_s, now)
        )

    def add_sample(self, url: str, gateway_time: float) -> float:
        """Add a later time of a stream, and return by how many seconds it is behind the earlier ones."""
        now, intervals = get_uptime_s(), self._intervals
        lower_s = gateway_time - now
        add_sample(self._intervals, url, OffsetInterval(lower_s, max(lower_s, intervals[url].upper_s), now))
        return intervals[url].lower_s - lower_s

    def clear_samples(self, url: str) -> None:
        self._intervals.pop(url, None)

    def get_gateway_time(self, url: str) -> float:
        interval = self._intervals.get(url)
        return -math.inf if interval is None else get_uptime_s() + interval.lower_s

    def get_time(self) -> float:
        now = get_uptime_s()
        intervals = [item for url, item in self._intervals.items() if url not in self._isolated_urls]
        return now + estimate_offset_s(
            intervals or self._intervals.values(), time.time() - now, host_vote_count=0
        )

    def compute_deadline(self, alert: Alert) -> float:
        """Return the `get_uptime_s` at which `alert` expires."""
        return get_uptime_s() + compute_lifetime_s(alert, self.get_time())
