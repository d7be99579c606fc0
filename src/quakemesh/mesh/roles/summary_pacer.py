"""Batches an aggregator's summaries, and their acknowledgements, for each associator."""

import math
from dataclasses import dataclass

from cachetools import LRUCache

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.phase import Phase, PhaseTracker

_RECEIVER_COUNT_MAX = 128
_DELAY_S_MIN = 0.01
# A queue this short costs less time than batching would.
_TOLERATED_BACKLOG_S = 0.1
_BATCH_SIZE = 5
_ACK_INTERVAL_S = 2.0


@dataclass(slots=True)
class _Receiver:
    held_since: float = math.inf
    sent_weight: float = 0.0
    reliably_sent_weight: float = 0.0


class SummaryPacer:
    def __init__(self, clock: Clock, detector: FailureDetector, phase: PhaseTracker) -> None:
        self._clock = clock
        self._detector = detector
        self._phase = phase
        self._weight = 0.0
        self._receivers: LRUCache[int, _Receiver] = LRUCache(_RECEIVER_COUNT_MAX)

    def add_weight(self, weight: float) -> None:
        """Record a change of the summary that is worth as much as `weight` new picks."""
        self._weight += weight

    def try_start_summary(self, peer: int) -> float:
        """Record that a summary is sent to `peer` and return 0, or return the delay until one is due.

        A slow peer pays for each datagram, so a summary waits in inverse proportion to what is new in it.
        """
        receiver, now = self._receivers.setdefault(peer, _Receiver()), self._clock.monotonic
        backlog_s = max(self._detector.get_summary_interval_s(peer), self._detector.get_backlog_s(peer))
        batch_count = max(1.0, (self._weight - receiver.sent_weight) / _BATCH_SIZE)
        receiver.held_since = min(receiver.held_since, now)
        delay_s = receiver.held_since + (backlog_s - _TOLERATED_BACKLOG_S) / batch_count - now
        if delay_s >= _DELAY_S_MIN:
            return delay_s
        receiver.held_since, receiver.sent_weight = math.inf, self._weight
        return 0.0

    def try_request_ack(self, peer: int) -> bool:
        """Return whether the summary now sent to `peer` needs an acknowledgement. Refinements have no weight.

        After a warning, the cell's other replicas and the next summary make up for a lost one.
        """
        receiver, phase = self._receivers[peer], self._phase.current
        if phase is not Phase.DETECTING and receiver.reliably_sent_weight == self._weight:
            return False
        if phase is Phase.WARNED and self._detector.is_reachable(
            peer, self._clock.monotonic - _ACK_INTERVAL_S
        ):
            return False
        receiver.reliably_sent_weight = self._weight
        return True
