"""Asks random members for the time, because neighbors can share a wrong one after a power cut.

As in Trickle (RFC 6206), the interval is shortest after news of a disagreement, and doubles with each poll.
"""

import random
from collections.abc import Callable

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.timers import Scheduler
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.protocol.messages import Heartbeat, Role

_INTERVAL_S_MIN = 0.2
_INTERVAL_S_MAX = 60.0
# While all peers agree, polls are rarer still: behind NAT, each one opens new paths.
_CHECK_INTERVAL_S = 300.0
_REVIEW_DELAY_S = 0.05
# The sources take turns, and are replaced only when they fail, so polls do not fill the link table.
_SOURCE_COUNT = 45
_ROUTINE_POLL_SIZE = 3
_DISPUTED_POLL_SIZE = 15
# The hosts of one network can step over many seconds.
_RESTART_BURST = 16
_RESTART_RATE_PER_S = 0.1


class ClockMonitor:
    """`on_corrected` is called after the corrected clock has stepped."""

    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        channel: Channel,
        detector: FailureDetector,
        events: EventTable,
        rng: random.Random,
        on_corrected: Callable[[], None],
    ) -> None:
        self._member = member
        self._clock = scheduler.clock
        self._channel = channel
        self._detector = detector
        self._events = events
        self._rng = rng
        self._on_corrected = on_corrected
        self._sources: list[int] = []
        self._interval_s = _INTERVAL_S_MAX
        self._offset_s = self._next_check_time = 0.0
        self._step_time, self._was_disputed = self._clock.step_time, False
        self._restart_budget = TokenBucket(_RESTART_RATE_PER_S, _RESTART_BURST)
        self._poll_timer = scheduler.create_timer(self._poll_sources)
        review_timer = scheduler.create_timer(self._review_clock)
        self._clock.on_disagreement = lambda: review_timer.start(_REVIEW_DELAY_S)

    def start(self, delay_s: float) -> None:
        self._offset_s = self._clock.wall - self._clock.monotonic
        self._poll_timer.start(delay_s)

    def restart_polls(self) -> None:
        """Call when something contradicts the clock. One peer can do that at will, so there is a budget."""
        if self._interval_s > _INTERVAL_S_MIN and self._restart_budget.take_token(self._clock.monotonic):
            self._interval_s = _INTERVAL_S_MIN
            self._poll_timer.start(_INTERVAL_S_MIN)

    def _review_clock(self) -> None:
        clock, is_disputed = self._clock, self._clock.is_disputed()
        if abs(clock.wall - clock.monotonic - self._offset_s) > CLOCK_TOLERANCE_S:
            self._offset_s = clock.wall - clock.monotonic
            self._on_corrected()
        if clock.step_time > self._step_time or is_disputed > self._was_disputed:
            self.restart_polls()
        self._step_time, self._was_disputed = clock.step_time, is_disputed

    def _poll_sources(self) -> None:
        clock, is_routine = self._clock, self._interval_s == _INTERVAL_S_MAX
        clock.discard_samples(self._detector.suspects)
        # The peers that outvote a step of this host may make it too, a few seconds later.
        is_outvoted = clock.correction_s != 0 and not is_routine
        if self._interval_s == _INTERVAL_S_MIN or is_outvoted or clock.is_disputed():
            peers = clock.list_outdated_peers() + self._select_sources(_DISPUTED_POLL_SIZE)
        elif is_routine and (clock.has_dissenting_peer() or clock.monotonic >= self._next_check_time):
            self._next_check_time = clock.monotonic + _CHECK_INTERVAL_S
            peers = self._select_sources(_ROUTINE_POLL_SIZE)
        else:
            peers = []
        self._interval_s = min(2 * self._interval_s, _INTERVAL_S_MAX)
        self._poll_timer.start(self._interval_s)
        heartbeat = self._member.build_heartbeat(self._events.digest, Role.MEMBER)
        self._channel.broadcast(dict.fromkeys(peers), Heartbeat, heartbeat)

    def _select_sources(self, count: int) -> list[int]:
        roster = self._member.roster
        drawn = self._rng.sample(range(len(roster)), min(len(roster), _SOURCE_COUNT + 1))
        working = (peer for peer in self._sources if not self._detector.is_suspected(peer))
        candidates = (peer for peer in dict.fromkeys((*working, *drawn)) if peer < len(roster))
        sources = [
            peer for peer in candidates if peer != self._member.node_index and not roster.is_revoked(peer)
        ][:_SOURCE_COUNT]
        self._sources = sources[count:] + sources[:count]
        return sources[:count]
