"""Asks more peers for the time when the few regular ones leave doubt about this node's clock."""

import math
import random
from collections.abc import Callable
from functools import partial

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S, SAMPLE_COUNT_MAX, STORED_SAMPLE_COUNT_MAX
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.local_member import HEARTBEAT_INTERVAL_S, LocalMember
from quakemesh.mesh.timers import Scheduler
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.protocol.messages import Heartbeat, Role

_PROBE_INTERVAL_S_MIN = HEARTBEAT_INTERVAL_S / 3
_RETRY_INTERVAL_S = 0.5
_RETRY_COUNT = 6
# Clocks that one event steps do not step at the same instant.
_RENEWAL_DELAY_S = 0.2
_RECHECK_DELAY_SHARE = 0.25
_SAMPLE_WAIT_S_MAX = 1.5


class ClockMonitor:
    """`on_corrected` is called after the answers have changed the clock."""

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
        self._correction_s = 0.0
        self._sample_count_before_probe = 0
        self._wait_end_time = -math.inf
        self._probe_timer = scheduler.create_timer(self._probe_peers)
        self._review_timer = scheduler.create_timer(self._review_samples)
        self._retry_timer = scheduler.create_timer(self._retry_probe)
        self._retry_budget = TokenBucket(1 / _PROBE_INTERVAL_S_MIN, _RETRY_COUNT)
        self._contradicting_time = 0.0
        self._renewal_timer = scheduler.create_timer(self._renew_samples)
        self._recheck_timer = scheduler.create_timer(self._recheck_correction)
        self._clock.on_step = partial(self._renewal_timer.start, _RENEWAL_DELAY_S)
        self._clock.on_dissent = self.schedule_review

    @property
    def is_awaiting_samples(self) -> bool:
        """If so, a datagram may have waited through a pause, and no peer has confirmed the clock."""
        return self._clock.monotonic < self._wait_end_time and self._clock.measured_offset_s is None

    def handle_pause(self, duration_s: float) -> None:
        """Without samples, a slow clock would take an alert that expired during the pause for a live one."""
        now = self._clock.monotonic
        # A starved node pauses again and again, which must not prolong the wait.
        if self._clock.measured_offset_s is None and now - self._wait_end_time > _SAMPLE_WAIT_S_MAX:
            self._wait_end_time = now + min(duration_s, _SAMPLE_WAIT_S_MAX)
            self._probe_timer.start()

    def schedule_review(self) -> None:
        """Call after sending heartbeats, whose acknowledgements are the clock's samples."""
        self._review_timer.start(self._detector.health.timeout_s / 2)

    def request_samples(self, time: float) -> None:
        """Call when the `time` of a live certificate, or of its first pick, contradicts the clock."""
        self._contradicting_time = time
        self._probe_timer.start_throttled(_PROBE_INTERVAL_S_MIN)
        self._retry_timer.start(_RETRY_INTERVAL_S)

    def _retry_probe(self) -> None:
        """Most peers of one sample can share this node's error, and the alert expires before the next."""
        is_doubtful = not self._clock.is_fresh(self._contradicting_time) and self._clock.has_dissenting_peer()
        if is_doubtful and self._retry_budget.take_token(self._clock.monotonic):
            self._retry_timer.start(_RETRY_INTERVAL_S)
            self._probe_peers()

    def _probe_peers(self) -> None:
        # Neighbors can share a wrong time after a power cut, so ask nodes from all over the network.
        member_count, sampled_peers = len(self._member.roster), self._clock.list_sampled_peers()
        self._sample_count_before_probe = len(sampled_peers)
        peers = self._rng.sample(
            range(member_count), min(member_count, SAMPLE_COUNT_MAX + len(sampled_peers))
        )
        self._send_heartbeats(sorted(peers, key=sampled_peers.__contains__)[:SAMPLE_COUNT_MAX])

    def _renew_samples(self) -> None:
        """If all clocks have stepped, the old samples would keep this node on a time that no host has."""
        self._recheck_timer.start(_RETRY_INTERVAL_S)
        if self._retry_budget.take_token(self._clock.monotonic):
            self._send_heartbeats(self._clock.list_sampled_peers())
            self._probe_timer.start()
        else:
            self._renewal_timer.start(_RETRY_INTERVAL_S)

    def _recheck_correction(self) -> None:
        """The peers that outvote a step of this host may make it too, a few seconds later."""
        elapsed_s = self._clock.monotonic - self._clock.host_step_time
        if elapsed_s < HEARTBEAT_INTERVAL_S:
            self._recheck_timer.start(max(_RETRY_INTERVAL_S, _RECHECK_DELAY_SHARE * elapsed_s))
            if self._clock.correction_s:
                self._send_heartbeats(self._clock.list_sampled_peers())
            elif self._clock.is_disputed():
                self._probe_peers()

    def _send_heartbeats(self, peers: list[int]) -> None:
        for peer in peers:
            self._channel.send_reliably(
                peer, Heartbeat, self._member.build_heartbeat(self._events.digest, Role.MEMBER)
            )
        self.schedule_review()

    def _review_samples(self) -> None:
        clock = self._clock
        if abs(clock.correction_s - self._correction_s) > CLOCK_TOLERANCE_S:
            self._correction_s = clock.correction_s
            self._on_corrected()
        if not clock.is_disputed():
            return
        elapsed_s = clock.monotonic - self._probe_timer.last_run_time
        if elapsed_s > _PROBE_INTERVAL_S_MIN:
            self._probe_timer.start()
        elif self._can_add_samples():
            self._probe_timer.start_throttled(_RETRY_INTERVAL_S)

    def _can_add_samples(self) -> bool:
        """Return whether the last probe reached new peers, and the clock has room for further ones."""
        count_max = min(STORED_SAMPLE_COUNT_MAX, len(self._member.roster) - 1)
        return self._sample_count_before_probe < len(self._clock.list_sampled_peers()) < count_max
