"""Finds the rate at which the path to the subscribers carries a burst.

Each stream has one packet in flight, so TCP slows none of them, and a lost packet waits 200 ms or more.
Every minute, all gateways therefore write a silent burst at the same moment, as they would an alarm, and
count their host's retransmissions. Real quakes teach nothing, because their power cuts look like congestion.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

PROBE_INTERVAL_S = 60.0
PROBE_STREAM_COUNT_MIN = 2000
"""Fewer alarms fit into the queue of any link that can serve a gateway."""
RETRANSMISSION_WAIT_S = 1.0

_PACKET_OVERHEAD_BYTES = 88
_ALERT_PACKET_BYTES = 400
"""A typical packed alert, which is the unit of all rates."""
_FIRST_PROBE_PACKET_BYTES = 600
"""Until a limit is found. An alarm may be written faster than the probe, if the core is then less busy."""

_LOSS_TOLERANCE = 0.02
_HEADROOM = 0.93
_STEP_PER_STREAM = 0.06
"""Writes a second. An additive step gives the gateways behind one link equal rates for each stream."""
_PASS_DURATION_S_MAX = 4.0
"""Loss that has another cause never slows a write to every stream beyond this."""

_logger = logging.getLogger(__name__)


class TcpCounters(NamedTuple):
    """Of the whole host. `sent_count` excludes retransmissions."""

    sent_count: int = 0
    retransmitted_count: int = 0


class Burst(NamedTuple):
    write_count: int
    duration_s: float


def _compute_loss(start: TcpCounters, sent: TcpCounters, retransmitted: TcpCounters) -> float:
    """Return the lost share of the packets up to `sent` and of their repeats up to `retransmitted`."""
    lost_count = retransmitted.retransmitted_count - start.retransmitted_count
    return lost_count / (lost_count + max(1, sent.sent_count - start.sent_count))


def _count_packets(frame: bytes) -> float:
    """The path may limit either packets or bytes."""
    return max(1.0, (len(frame) + _PACKET_OVERHEAD_BYTES) / _ALERT_PACKET_BYTES)


def read_tcp_counters() -> TcpCounters:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    values = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return TcpCounters(int(values["OutSegs"]), int(values["RetransSegs"]))


class Pacer:
    """Rates are in writes a second. `path_rate` is infinite until a probe has lost packets."""

    def __init__(self, writes_per_s_max: float = math.inf) -> None:
        self.path_rate = math.inf
        self.probe_rate = math.inf
        self._writes_per_s_max = writes_per_s_max
        self._step_factor = 1

    @property
    def probe_frame(self) -> bytes:
        """A comment, which subscribers ignore."""
        packet_bytes = _FIRST_PROBE_PACKET_BYTES if self.path_rate == math.inf else _ALERT_PACKET_BYTES
        return b":".ljust(packet_bytes - _PACKET_OVERHEAD_BYTES - 2) + b"\n\n"

    def compute_duration_s(self, frame: bytes, write_count: int) -> float:
        """Return for how long the writes occupy the path."""
        rate = self.probe_rate if frame.startswith(b":") else self.path_rate
        return write_count / min(rate / _count_packets(frame), self._writes_per_s_max)

    def add_probe(self, rate: float, loss: float, background_loss: float, stream_count: int) -> None:
        """`rate` is what the probe achieved. `background_loss` is that of the heartbeats before it."""
        excess_loss = (loss - background_loss) / (1 - background_loss)
        if excess_loss > _LOSS_TOLERANCE + background_loss / 2:
            self.path_rate, self._step_factor = _HEADROOM * rate * max(0.5, 1 - excess_loss), 1
            if self.path_rate < (rate_min := stream_count / _PASS_DURATION_S_MAX):
                self.path_rate = rate_min
                _logger.warning("the path loses %.0f%% of %.0f writes a second", 100 * loss, rate)
        else:
            self.path_rate = max(self.path_rate, _HEADROOM * rate)
            self._step_factor = min(2 * self._step_factor, 64)
        self.probe_rate = self.path_rate + self._step_factor * _STEP_PER_STREAM * stream_count

    async def run(
        self,
        get_network_time: Callable[[], float],
        write_probe: Callable[[], Awaitable[Burst | None]],
        has_live_alert: Callable[[], bool],
    ) -> None:
        """`write_probe` writes to half of the streams, as many as an alarm's first pass, or returns None."""
        try:
            idle_counters = read_tcp_counters()
        except OSError as error:
            _logger.warning("writes are not paced, since TCP's counters cannot be read: %s", error)
            return
        while True:
            await asyncio.sleep(-get_network_time() % PROBE_INTERVAL_S)
            start_counters, packet_count = read_tcp_counters(), _count_packets(self.probe_frame)
            burst = await write_probe()
            sent_counters = read_tcp_counters()
            await asyncio.sleep(RETRANSMISSION_WAIT_S)
            end_counters = read_tcp_counters()
            if burst is not None and not has_live_alert():
                rate = packet_count * burst.write_count / burst.duration_s
                loss = _compute_loss(start_counters, sent_counters, end_counters)
                background_loss = _compute_loss(idle_counters, start_counters, start_counters)
                self.add_probe(rate, loss, background_loss, 2 * burst.write_count)
                _logger.debug("a probe of %.0f writes a second lost %.1f%%", rate, 100 * loss)
            idle_counters = end_counters
