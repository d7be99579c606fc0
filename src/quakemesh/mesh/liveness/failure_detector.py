"""Decides which peers have failed, from the acknowledgements and misses that the channel reports.

Only an acknowledgement clears a miss, so a link that works in one direction counts as failed. As in
Lifeguard (Dadgar et al., 2018), a node doubts itself first: its timeouts grow with its own load, and it
suspects no peer while no other answers.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.liveness.connectivity import Connectivity
from quakemesh.mesh.liveness.local_health import (
    ATTEMPT_COUNT,
    ROUND_TRIP_S_MAX,
    SUMMARY_INTERVAL_S_MAX,
    TIMEOUT_S_MAX,
    TIMEOUT_S_MIN,
    LocalHealth,
)
from quakemesh.mesh.transport.links import PEER_COUNT_MAX
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.messages import Ack

_ROUND_TRIP_AGE_S_MAX = 2.0
_STABLE_S_MIN = 1.0
_MAJORITY_LOSS_AGE_S_MAX = 1.5
_ROUND_TRIP_DECAY = 0.7


class PeerStatus(IntEnum):
    """Each value is the number of consecutive missed transmissions that leads to the status."""

    ALIVE = 0
    SILENT = 1
    OVERDUE = 2
    SUSPECT = ATTEMPT_COUNT


@dataclass(slots=True)
class _PeerState:
    status: PeerStatus = PeerStatus.ALIVE
    miss_count: int = 0
    miss_time: float = -math.inf
    received_time: float = -math.inf
    ack_time: float = -math.inf
    reached_time: float = -math.inf
    """When the latest acknowledged datagram was sent. A delayed acknowledgement does not advance it."""
    timeout_time: float = -math.inf
    suspected_since: float = math.inf
    recovery_time: float = -math.inf
    has_failed_link: bool = False
    waiting_since: float = math.inf
    round_trip_s: float = 0.0
    backlog_s: float = 0.0
    summary_interval_s: float = 0.0


_UNKNOWN_PEER = _PeerState()


class FailureDetector:
    """A peer that was never contacted is alive."""

    def __init__(self, node_index: int, clock: Clock) -> None:
        self._node_index = node_index
        self._clock = clock
        self._peers: dict[int, _PeerState] = {}
        self._reached_time = -math.inf
        self.health = LocalHealth(clock)
        self.connectivity = Connectivity(clock, self.health)
        self.suspects: set[int] = set()
        self.late_peers: set[int] = set()
        """The peers that are silent or overdue."""
        self.on_suspects_changed: Callable[[], None] = lambda: None
        """Called when a peer times out or recovers."""
        self.on_result: Callable[[], None] = lambda: None
        """Called when a probe is answered, or the status of a peer changes."""

    def get_status(self, peer: int) -> PeerStatus:
        return self._peers.get(peer, _UNKNOWN_PEER).status

    def is_suspected(self, peer: int) -> bool:
        return peer in self.suspects

    def is_overdue(self, peer: int) -> bool:
        return self.get_status(peer) >= PeerStatus.OVERDUE

    def has_just_recovered(self, peer: int) -> bool:
        """If so, the link of `peer`, which may be this node, may be flapping."""
        return self._clock.monotonic - self._peers.get(peer, _UNKNOWN_PEER).recovery_time < _STABLE_S_MIN

    def is_stable(self, peer: int) -> bool:
        return not (self.is_overdue(peer) or self.has_just_recovered(peer))

    def is_answering(self, peer: int) -> bool:
        """Return False for a suspect, and for a peer that has sent nothing since a missed transmission."""
        if peer in self.late_peers:
            return self.get_silence_s(peer) < self.health.answer_delay_s
        return peer not in self.suspects

    def is_unresponsive(self, peer: int) -> bool:
        """Return whether `peer` would be suspected if it were given no more time than the others."""
        state, timeout_s = self._peers.get(peer, _UNKNOWN_PEER), self.health.timeout_s
        is_slow = state.round_trip_s >= timeout_s and self._clock.monotonic - state.ack_time < timeout_s
        return is_slow or peer in self.suspects or self.get_wait_s(peer) >= timeout_s

    def is_awaited(self, peer: int) -> bool:
        return self._peers.get(peer, _UNKNOWN_PEER).waiting_since < math.inf

    def has_answered_since(self, peer: int, start_time: float) -> bool:
        has_answered = self._peers.get(peer, _UNKNOWN_PEER).ack_time >= start_time
        return (has_answered and peer not in self.suspects) or peer == self._node_index

    def has_failed_within(self, peer: int, age_s_max: float) -> bool:
        """Return whether `peer` is suspected on a recent timeout. Congestion extends `age_s_max`."""
        age_s = self._clock.monotonic - self.get_timeout_time(peer)
        return peer in self.suspects and age_s <= age_s_max * (self.health.timeout_s / TIMEOUT_S_MIN)

    def has_unanswered_timeout(self, peer: int) -> bool:
        """Unlike a suspicion, this includes the timeouts of an isolated node."""
        state = self._peers.get(peer, _UNKNOWN_PEER)
        return state.timeout_time > state.ack_time

    def has_lacked_majority(self, epoch: Epoch) -> bool:
        """Return whether `epoch` has no majority without the members that failed lately, even briefly."""
        cutoff_time = self._clock.monotonic - _MAJORITY_LOSS_AGE_S_MAX
        working_count = sum(
            member not in self.suspects and self.get_timeout_time(member) < cutoff_time
            for member in epoch.members
        )
        return working_count < epoch.majority

    def get_timeout_time(self, peer: int) -> float:
        """Return when the channel last discarded the unacknowledged messages for `peer`."""
        return self._peers.get(peer, _UNKNOWN_PEER).timeout_time

    def get_result_age_s(self, peer: int) -> float:
        state = self._peers.get(peer, _UNKNOWN_PEER)
        return self._clock.monotonic - (state.timeout_time if state.status else state.ack_time)

    def get_wait_s(self, peer: int) -> float:
        """Return how long an acknowledgement from `peer` has been awaited, or -inf if none is."""
        return self._clock.monotonic - self._peers.get(peer, _UNKNOWN_PEER).waiting_since

    def get_silence_s(self, peer: int) -> float:
        return self._clock.monotonic - self._peers.get(peer, _UNKNOWN_PEER).received_time

    def get_outage_s(self, peer: int) -> float:
        return self._clock.monotonic - self._peers[peer].suspected_since if peer in self.suspects else 0.0

    def get_backlog_s(self, peer: int) -> float:
        return self._peers.get(peer, _UNKNOWN_PEER).backlog_s

    def get_summary_interval_s(self, peer: int) -> float:
        return self._peers.get(peer, _UNKNOWN_PEER).summary_interval_s

    def get_timeout_s(self, peer: int) -> float:
        """Without a recent answer from `peer`, the others' round trips apply. A slow peer gets more time."""
        state, health = self._peers.get(peer, _UNKNOWN_PEER), self.health
        timeout_s = health.timeout_s
        if min(state.waiting_since, self._clock.monotonic) - state.ack_time < _ROUND_TRIP_AGE_S_MAX:
            penalty_s = health.compute_peer_penalty_s(state.round_trip_s)
            timeout_s = min(TIMEOUT_S_MIN + penalty_s, max(timeout_s, ATTEMPT_COUNT * ROUND_TRIP_S_MAX))
        return max(timeout_s, ATTEMPT_COUNT * state.backlog_s)

    def list_reachable(self, age_s_max: float) -> list[int]:
        start_time = self._clock.monotonic - age_s_max
        return [peer for peer in self._peers if self.is_reachable(peer, start_time)]

    def is_reachable(self, peer: int, start_time: float) -> bool:
        """Return whether `peer` has answered since `start_time`, and has not become overdue afterwards."""
        return self.has_answered_since(peer, start_time) and not self.is_overdue(peer)

    def may_have_unread_ack(self, sent_time: float) -> bool:
        """Return whether the answer to a datagram of `sent_time` may still wait in this node's own socket."""
        is_recent = self._clock.monotonic - sent_time < TIMEOUT_S_MAX
        return self.health.has_unread_datagrams and self._reached_time < sent_time and is_recent

    def is_ack_stale(self, peer: int, sent_time: float) -> bool:
        """Return whether the network has delayed the answer to a datagram of `sent_time` past a timeout."""
        return peer in self.suspects and sent_time < self.get_timeout_time(peer) and self.health.is_prompt

    def record_request(self, peer: int, departure_time: float) -> None:
        state = self._get_state(peer)
        state.waiting_since = min(state.waiting_since, departure_time)

    def record_datagram(self, peer: int) -> None:
        self._get_state(peer).received_time = self._clock.monotonic
        self.connectivity.record_datagram()

    def record_round_trip(self, peer: int, sent_time: float, ack: Ack) -> None:
        """Call this before `record_ack`, for an acknowledgement that took the direct path."""
        state = self._get_state(peer)
        state.backlog_s = min(max(0.0, ack.backlog_ms / 1000), ROUND_TRIP_S_MAX)
        state.summary_interval_s = min(ack.summary_interval_ms / 1000, SUMMARY_INTERVAL_S_MAX)
        # A queue keeps the order of datagrams, so one that was overtaken says nothing about load.
        if sent_time >= state.reached_time:
            round_trip_s = self._clock.monotonic - sent_time
            if not state.backlog_s:
                # An associator's queue says nothing about the other peers.
                self.health.add_round_trip(peer, round_trip_s)
            decayed_s = _ROUND_TRIP_DECAY * min(state.round_trip_s, ROUND_TRIP_S_MAX)
            state.round_trip_s = max(round_trip_s, decayed_s)

    def record_ack(self, peer: int, sent_time: float, is_probe: bool, is_direct: bool) -> None:
        if self.connectivity.refutes_isolation(sent_time):
            for other in self._list_isolated_timeouts():
                self._suspect_peer(other)
            self.on_suspects_changed()
        elif self.connectivity.is_isolated:
            self._discard_isolated_results()
            self._get_state(self._node_index).recovery_time = self._clock.monotonic
        state = self._get_state(peer)
        state.ack_time, state.reached_time = self._clock.monotonic, max(state.reached_time, sent_time)
        state.waiting_since, self._reached_time = math.inf, max(self._reached_time, sent_time)
        self._reset_status(peer, is_direct)
        self.connectivity.record_ack()
        if is_probe:
            self.connectivity.record_probe_result(peer, is_silent=False)
            self.on_result()

    def record_miss(self, peer: int, sent_time: float, is_probe: bool) -> int:
        """Return the number of consecutive misses, or 0 if `peer` has had a result since `sent_time`."""
        state = self._get_state(peer)
        if sent_time < max(state.ack_time, state.miss_time):
            return 0
        miss_count = state.miss_count = state.miss_count + 1
        state.miss_time = self._clock.monotonic
        if is_probe and state.status is PeerStatus.ALIVE:
            self.connectivity.record_probe_result(peer, is_silent=True)
        if state.status is not PeerStatus.SUSPECT:
            self.connectivity.record_miss(sent_time)
        if miss_count == ATTEMPT_COUNT:
            self._record_timeout(peer, state)
        elif state.status < PeerStatus.OVERDUE:
            self._set_status(peer, state, PeerStatus(state.status + 1))
        return miss_count

    def discard_suspicions(self) -> None:
        """Call this after a pause of this process, which makes all earlier results stale."""
        for peer in self.suspects | self.late_peers:
            self._reset_status(peer)
        for state in self._peers.values():
            state.miss_time = self._clock.monotonic
            state.waiting_since = max(state.waiting_since, state.miss_time)

    def _record_timeout(self, peer: int, state: _PeerState) -> None:
        state.miss_count, state.timeout_time, state.waiting_since = 0, self._clock.monotonic, math.inf
        self.on_suspects_changed()
        if not self.connectivity.is_isolated:
            self._suspect_peer(peer)

    def _suspect_peer(self, peer: int) -> None:
        state = self._peers[peer]
        state.suspected_since = min(state.suspected_since, state.timeout_time)
        self._set_status(peer, state, PeerStatus.SUSPECT)

    def _list_isolated_timeouts(self) -> list[int]:
        return [peer for peer in self.late_peers if self.get_timeout_time(peer) > self.connectivity.ack_time]

    def _discard_isolated_results(self) -> None:
        """The link may have been down for every transmission to a peer that timed out meanwhile."""
        for peer in self._list_isolated_timeouts():
            self._reset_status(peer)
        self.on_suspects_changed()

    def _reset_status(self, peer: int, is_direct: bool = True) -> None:
        state = self._peers[peer]
        state.miss_count, state.suspected_since = 0, math.inf
        state.has_failed_link |= state.status >= PeerStatus.OVERDUE
        # A link that stays down, and is replaced by a relay, does not flap.
        if is_direct and state.has_failed_link:
            state.recovery_time, state.has_failed_link = self._clock.monotonic, False
        if state.status is not PeerStatus.ALIVE:
            state.miss_time = self._clock.monotonic
            self._set_status(peer, state, PeerStatus.ALIVE)

    def _set_status(self, peer: int, state: _PeerState, status: PeerStatus) -> None:
        if state.status is PeerStatus.SUSPECT:
            self.on_suspects_changed()
        state.status = status
        self.suspects.discard(peer)
        self.late_peers.discard(peer)
        if status is not PeerStatus.ALIVE:
            (self.suspects if status is PeerStatus.SUSPECT else self.late_peers).add(peer)
        self.on_result()

    def _get_state(self, peer: int) -> _PeerState:
        state = self._peers.get(peer)
        if state is None:
            if len(self._peers) >= PEER_COUNT_MAX:
                self._evict_peers()
            state = self._peers[peer] = _PeerState()
        return state

    def _evict_peers(self) -> None:
        def get_idle_s(peer: int) -> float:
            return (
                0.0 if self.is_awaited(peer) else min(self.get_silence_s(peer), self.get_result_age_s(peer))
            )

        for peer in sorted(self._peers, key=get_idle_s)[-PEER_COUNT_MAX // 4 :]:
            self._reset_status(peer)
            del self._peers[peer]
