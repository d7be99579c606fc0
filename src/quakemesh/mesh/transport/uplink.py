"""A model of the queue on this member's uplink, which the host's socket does not show."""

import math

from quakemesh.mesh.clock import Clock
from quakemesh.protocol.frames import RelayedDatagram, RelayRequest
from quakemesh.protocol.messages import Announcement

# The slowest supported uplink.
_BYTES_PER_S_MIN = 125_000
_RATE_LIFETIME_S = 60.0
_HEADER_BYTES = 28
# Counting probes and acknowledgements too would delay the failover of every busy node on a fast uplink.
_BULK_TYPES = frozenset(item.__name__ for item in (Announcement, RelayRequest, RelayedDatagram))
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
        self._free_time = self._total_free_time = self._measured_time = self._burst_time = -math.inf
        self._burst_byte_count = 0

    @property
    def queue_s(self) -> float:
        queue_s = self._free_time - self._clock.monotonic
        return queue_s if queue_s > 0 else 0.0

    @property
    def is_idle(self) -> bool:
        """Refinements and redundant copies take only an idle uplink, so they delay nothing that is urgent."""
        return self.total_queue_s <= IDLE_QUEUE_S_MAX

    @property
    def total_queue_s(self) -> float:
        """Like `queue_s`, but for all datagrams. It paces what can wait."""
        return max(0.0, self._total_free_time - self._clock.monotonic)

    def add_datagram(self, payload: bytes, message_type: str) -> None:
        now, byte_count = self._clock.monotonic, len(payload) + _HEADER_BYTES
        if self._total_free_time <= now:
            self._total_free_time = self._burst_time = now
            self._burst_byte_count = 0
            if now - self._measured_time > _RATE_LIFETIME_S:
                self._bytes_per_s = self._bytes_per_s_min
        duration_s = byte_count / self._bytes_per_s
        self._burst_byte_count += byte_count
        self._total_free_time = min(self._total_free_time + duration_s, now + _QUEUE_S_MAX)
        if message_type in _BULK_TYPES:
            self._free_time = now + min(self.queue_s + duration_s, _QUEUE_S_MAX)

    def get_burst(self) -> Burst:
        """Return the datagrams since the queue was last empty."""
        return self._burst_time, self._burst_byte_count

    def confirm_burst(self, burst: Burst) -> None:
        """A datagram that followed `burst` has been acknowledged, which gives a lower bound of the rate."""
        now, (start_time, byte_count) = self._clock.monotonic, burst
        if byte_count > self._bytes_per_s * (now - start_time) > 0:
            ratio = self._bytes_per_s * (now - start_time) / byte_count
            self._free_time, self._total_free_time = (
                now + self.queue_s * ratio,
                now + self.total_queue_s * ratio,
            )
            self._bytes_per_s, self._measured_time = self._bytes_per_s / ratio, now
