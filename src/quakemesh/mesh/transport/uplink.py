"""A model of the queue on the slowest supported uplink, which the host's socket does not show."""

import math

from quakemesh.mesh.clock import Clock
from quakemesh.protocol.frames import RelayedDatagram, RelayRequest
from quakemesh.protocol.messages import Announcement

_BYTES_PER_S = 125_000
_HEADER_BYTES = 28
# Counting probes and acknowledgements too would delay the failover of every busy node on a fast uplink.
_BULK_TYPES = frozenset(item.__name__ for item in (Announcement, RelayRequest, RelayedDatagram))
# The real uplink may be much faster, so the model forgets a burst within this time.
_QUEUE_S_MAX = 0.5
_IDLE_QUEUE_S_MAX = 0.03


class Uplink:
    """A gateway is not at a home, so its queue is always empty."""

    def __init__(self, clock: Clock, is_gateway: bool) -> None:
        self._clock = clock
        self._bytes_per_s = math.inf if is_gateway else _BYTES_PER_S
        self._free_time = -math.inf

    @property
    def queue_s(self) -> float:
        return max(0.0, self._free_time - self._clock.monotonic)

    @property
    def is_idle(self) -> bool:
        """Only an idle uplink carries a redundant copy, so copies cannot cause the delay that they answer."""
        return self.queue_s <= _IDLE_QUEUE_S_MAX

    def add_datagram(self, payload: bytes, message_type: str) -> None:
        if message_type not in _BULK_TYPES:
            return
        duration_s = (len(payload) + _HEADER_BYTES) / self._bytes_per_s
        self._free_time = self._clock.monotonic + min(self.queue_s + duration_s, _QUEUE_S_MAX)
