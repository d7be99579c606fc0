"""Judges this node's own link, and the network as a whole, from the results of all its requests."""

import math
from collections import OrderedDict
from enum import Enum, auto

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.liveness.local_health import LocalHealth

# Two transmissions to each replica of one role.
_UNCERTAIN_MISS_COUNT = 6
# More than the replicas of any one role.
_PARTITION_SILENT_COUNT_MIN = 6
_PARTITION_DURATION_S = 1.0
_RECEIVING_SILENCE_S_MAX = 2.5
_SCATTERED_SHARE_MAX = 0.2


class LinkMode(Enum):
    CONNECTED = auto()
    UNCERTAIN = auto()
    """Several transmissions were missed since the last acknowledgement, so recent senders are probed."""
    ISOLATED = auto()
    """Those probes were missed too. The node's own link has probably failed, so it suspects no peer."""


class Connectivity:
    def __init__(self, clock: Clock, health: LocalHealth) -> None:
        self._clock = clock
        self._health = health
        self._miss_count = 0
        self._uncertain_time = self._isolated_time = self._first_received_time = math.inf
        self._received_time = -math.inf
        self._isolation_timeout_s = 0.0
        self._probe_results: OrderedDict[int, tuple[float, bool]] = OrderedDict()
        self._silent_count = 0
        self._partition_time = -math.inf
        self.link_mode = LinkMode.CONNECTED
        self.ack_time = -math.inf
        self.reachable_share = 1.0
        """The share of the probed peers that answered, while `is_newly_partitioned`."""

    @property
    def is_isolated(self) -> bool:
        return self.link_mode is LinkMode.ISOLATED

    @property
    def is_receive_only(self) -> bool:
        """True if datagrams keep arriving at an isolated node. The end of a dropout brings answers too."""
        now = self._clock.monotonic
        is_receiving = now - self._received_time < _RECEIVING_SILENCE_S_MAX
        return self.is_isolated and is_receiving and now - self._first_received_time >= self._health.timeout_s

    @property
    def is_newly_partitioned(self) -> bool:
        """True just after most probes were missed. The replicas of every role have then probably failed."""
        return self._clock.monotonic - self._partition_time < _PARTITION_DURATION_S

    @property
    def is_scattered(self) -> bool:
        """True in a new partition in which whole cells are probably unreachable."""
        return self.is_newly_partitioned and self.reachable_share <= _SCATTERED_SHARE_MAX

    def get_uncertainty_s(self) -> float:
        """Return the time since the link was last `CONNECTED`, or -inf if it is."""
        return self._clock.monotonic - self._uncertain_time

    def refutes_isolation(self, sent_time: float) -> bool:
        """Return whether an answer to a datagram of `sent_time` shows that the link was only slow.

        One miss makes a node isolated, so on a relayed path that can precede an answer within the timeout.
        """
        is_in_time = self._clock.monotonic - sent_time <= self._isolation_timeout_s
        return self.is_isolated and sent_time < self._isolated_time and is_in_time

    def record_ack(self) -> None:
        self.link_mode, self.ack_time = LinkMode.CONNECTED, self._clock.monotonic
        self._miss_count, self._uncertain_time, self._first_received_time = 0, math.inf, math.inf

    def record_datagram(self) -> None:
        self._received_time = self._clock.monotonic
        # Datagrams that were on their way may arrive in the first moments of a dropout.
        if self.link_mode is not LinkMode.CONNECTED:
            self._first_received_time = min(self._first_received_time, self._received_time)

    def record_miss(self, sent_time: float) -> None:
        self._miss_count += 1
        if sent_time >= self._uncertain_time:
            if not self.is_isolated:
                self.link_mode, self._isolated_time = LinkMode.ISOLATED, self._clock.monotonic
                self._isolation_timeout_s = self._health.timeout_s
        elif self._miss_count == _UNCERTAIN_MISS_COUNT:
            self.link_mode, self._uncertain_time = LinkMode.UNCERTAIN, self._clock.monotonic

    def record_probe_result(self, peer: int, is_silent: bool) -> None:
        """Only the latest result of each peer in the last timeout counts."""
        now, results = self._clock.monotonic, self._probe_results
        self._silent_count += is_silent - results.pop(peer, (now, False))[1]
        results[peer] = now, is_silent
        cutoff_time = now - self._health.timeout_s
        while next(iter(results.values()))[0] < cutoff_time:
            self._silent_count -= results.popitem(last=False)[1][1]
        if is_silent and self._silent_count >= max(_PARTITION_SILENT_COUNT_MIN, len(results) / 2):
            self._partition_time, self.reachable_share = now, 1 - self._silent_count / len(results)
