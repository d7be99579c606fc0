"""A model of the queue on this member's uplink, which the host's socket does not show."""

import math

from quakemesh.mesh.clock import Clock

# The slowest supported uplink.
_BYTES_PER_S_MIN = 125_000
_RATE_LIFETIME_S = 60.0
_HEADER_BYTES = 28
# The real uplink may be much faster, so the model forgets a burst within this time.
_QUEUE_S_MAX = 0.5
IDLE_QUEUE_S_MAX = 0.03

Burst = tuple[float, int]
"""A time, and the number of bytes that have been sent since."""


class Uplink:
    """Its rate is the minimum, unless acknowledgements have proved a higher one. A gateway has no limit."""

    def __init__(self, clock: Clock, is_gateway: bool) -> None:
        self._clock = clock
        self._bytes_per_s_min = self._bytes_per_s = math.inf if is_gateway else _BYTES_PER_S_MIN
        self._free_time = self._measured_time = self._burst_time = -math.inf
        self._burst_byte_count = 0

    @property
    def is_idle(self) -> bool:
        """Refinements and redundant copies take only an idle uplink, so they delay nothing that is urgent."""
        return self.queue_s <= IDLE_QUEUE_S_MAX

    @property
    def queue_s(self) -> float:
        """It paces what can wait, and the timeout of a request begins after it."""
        return max(0.0, self._free_time - self._clock.monotonic)

    def add_datagram(self, payload: bytes) -> None:
        now, byte_count = self._clock.monotonic, len(payload) + _HEADER_BYTES
        if self._free_time <= now:
            self._free_time = self._burst_time = now
            self._burst_byte_count = 0
            if now - self._measured_time > _RATE_LIFETIME_S:
                self._bytes_per_s = self._bytes_per_s_min
        duration_s = byte_count / self._bytes_per_s
        self._burst_byte_count += byte_count
        self._free_time = min(self._free_time + duration_s, now + _QUEUE_S_MAX)

    def get_burst(self) -> Burst:
        """Return the datagrams since the queue was last empty."""
        return self._burst_time, self._burst_byte_count

    def confirm_burst(self, burst: Burst) -> None:
        """A datagram that followed `burst` has been acknowledged, which gives a lower bound of the rate."""
        now, (start_time, byte_count) = self._clock.monotonic, burst
        if byte_count > self._bytes_per_s * (now - start_time) > 0:
            ratio = self._bytes_per_s * (now - start_time) / byte_count
            self._free_time = now + self.queue_s * ratio
            self._bytes_per_s, self._measured_time = self._bytes_per_s / ratio, now
