"""The only sender of probes. It merges the requests of all parts, and limits them to one budget."""

import heapq
import math
import random
from collections import deque
from collections.abc import Iterable, Sequence
from itertools import filterfalse

import numpy as np
from cachetools import LRUCache

from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.connectivity import LinkMode
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.local_health import TIMEOUT_S_MIN
from quakemesh.mesh.liveness.relay_selector import RelaySelector
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.timers import Scheduler
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.protocol.messages import Role

PROBE_BURST = 2048
PROBE_RATE_PER_S = 512
RESERVED_PROBE_COUNT = 512
"""Bulk requests leave this much of the budget to the others."""

_WITNESS_COUNT = 3
_RECOVERY_PROBE_COUNT = 4
_OUTAGE_S_MIN = 1.0
_INDIRECT_PEER_COUNT_MAX = 256
_RELAY_COUNT = 3
_ISOLATED_RESULT_AGE_S = 5.0
_DISCOVERY_INTERVAL_S = 1.0
_DISCOVERY_BURST = 64
_DISCOVERY_RATE_PER_S = 8


class ProbeScheduler:
    """A probe costs more of the budget as the node slows down, so overload reduces the probe rate."""

    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        channel: Channel,
        detector: FailureDetector,
        phase: PhaseTracker,
        rng: random.Random,
    ) -> None:
        self._member = member
        self._clock = scheduler.clock
        self._channel = channel
        self._detector = detector
        self.policy = channel.policy
        self._phase = phase
        self._rng = rng
        self._budget = TokenBucket(PROBE_RATE_PER_S, PROBE_BURST)
        self._discovery_budget = TokenBucket(_DISCOVERY_RATE_PER_S, _DISCOVERY_BURST)
        self._discovery_timer = scheduler.create_timer(self._discover_peers)
        self._witnesses: deque[int] = deque(maxlen=_WITNESS_COUNT)
        self._relays = RelaySelector(member, detector, rng)
        self._indirect_times: LRUCache[int, float] = LRUCache(_INDIRECT_PEER_COUNT_MAX)
        channel.on_relayed = self._relays.add_proven_relay
        channel.on_received, channel.on_missed = self._handle_datagram, self._handle_miss

    def request_results(self, peers: Iterable[int], age_s_max: float = 0.0, is_bulk: bool = False) -> None:
        """Probe the `peers` that have no result from the last `age_s_max`, and are not awaited already.

        Requests beyond the budget are dropped, and their peers keep their status.
        """
        detector = self._detector
        age_s_max += detector.health.penalty_s
        if is_bulk and detector.connectivity.is_isolated:
            # No peer becomes a suspect then, so each timeout would lead to the next probe.
            age_s_max = max(age_s_max, _ISOLATED_RESULT_AGE_S)
        for peer in peers:
            if detector.get_result_age_s(peer) >= age_s_max:
                self._probe_peer(peer, RESERVED_PROBE_COUNT if is_bulk else 0)
        if detector.connectivity.is_isolated and self._phase.current is Phase.DETECTING:
            self._discovery_timer.start_throttled(detector.health.answer_delay_s)

    def request_sample(self, peers: Sequence[int], count: int, age_s_max: float) -> list[int]:
        """Request results for `count` random `peers`, unless they were heard that recently. Return them."""
        sample = self._rng.sample(peers, min(len(peers), count))
        unheard = (peer for peer in sample if self._detector.get_silence_s(peer) >= age_s_max)
        self.request_results(unheard, age_s_max, is_bulk=True)
        return sample

    def request_indirect_results(
        self, peers: Iterable[int], relays: Sequence[int], age_s_max: float, next_tier: Sequence[int] = ()
    ) -> None:
        """Probe `peers` through one of `relays`, unless that was done in the last `age_s_max`.

        One of `next_tier` relays a probe too, except during a quake of a large network, which loads it most.
        """
        now = self._clock.monotonic
        is_affordable = self._member.is_network_small or self._phase.current is Phase.QUIET
        rankings = [relays, next_tier] if next_tier and is_affordable else [relays]
        for peer in peers:
            if now - self._indirect_times.get(peer, -math.inf) >= age_s_max * self._detector.health.slowdown:
                self._indirect_times[peer] = now
                self._probe_indirectly(peer, rankings, 1, RESERVED_PROBE_COUNT)

    def _probe_peer(self, peer: int, reserved_count: int = 0) -> None:
        is_idle = peer != self._member.node_index and not self._detector.is_awaited(peer)
        if is_idle and self._charge_probe(reserved_count):
            self._channel.send_probe(peer)

    def _charge_probe(self, reserved_count: int = 0) -> bool:
        budget = self._budget
        if not budget.has_token(self._clock.monotonic) or budget.tokens <= reserved_count:
            self._member.counters["dropped.probe"] += 1
            return False
        budget.tokens -= self._detector.health.slowdown
        return True

    def _handle_datagram(self, peer: int, outage_s: float) -> None:
        detector = self._detector
        if peer not in self._witnesses:
            self._witnesses.append(peer)
        if detector.connectivity.is_isolated:
            self._probe_peer(peer)
        elif (detector.late_peers or detector.suspects) and detector.is_overdue(peer):
            self.request_results([peer])
        elif outage_s >= _OUTAGE_S_MIN:
            # Each recovery probes a few more suspects, so a partition heals exponentially fast.
            idle_suspects = filterfalse(detector.is_awaited, detector.suspects)
            oldest = heapq.nsmallest(_RECOVERY_PROBE_COUNT, idle_suspects, detector.get_timeout_time)
            self.request_results(oldest, TIMEOUT_S_MIN, is_bulk=True)

    def _handle_miss(self, peer: int, miss_count: int) -> None:
        link_mode = self._detector.connectivity.link_mode
        if link_mode is LinkMode.ISOLATED:
            self._discovery_timer.start_throttled(_DISCOVERY_INTERVAL_S)
            return
        if link_mode is LinkMode.UNCERTAIN:
            # An associator hears mostly aggregators, which can all fail at once.
            is_associator = Role.ASSOCIATOR in self._member.active_roles
            committee = self._member.chain.current.members if is_associator else ()
            for witness in (*self._witnesses, *filter(self._detector.is_answering, committee)):
                self._probe_peer(witness)
        has_relay = self._channel.has_relay(peer)
        if self.policy.should_probe_indirectly(peer, miss_count, has_relay, self._phase.current):
            self._probe_indirectly(peer, [self._member.roster.topology.committee_ranking], _RELAY_COUNT)

    def _probe_indirectly(
        self, peer: int, rankings: Sequence[Sequence[int]], relay_count: int, reserved_count: int = 0
    ) -> None:
        if self._charge_probe(reserved_count):
            for relay in self._relays.select_relays(peer, rankings, relay_count):
                self._channel.send_single_probe(peer, relay)

    def _discover_peers(self) -> None:
        """Random probes notice the end of a dropout, and let the nodes of a scattered fragment meet."""
        if not self._detector.connectivity.is_isolated:
            return
        self._discovery_timer.start(_DISCOVERY_INTERVAL_S)
        members = np.arange(len(self._member.roster))
        if not self._member.is_network_small:
            # The others answer only through one of these, and would each cost a copy for every relay.
            members = members[self._member.roster.is_reachable]
        is_urgent = self.policy.should_discover_at_once(self._phase.current)
        count = _DISCOVERY_BURST if is_urgent else _DISCOVERY_RATE_PER_S if self._phase.has_fresh_pick else 1
        # The misses of a burst show how scattered a fragment is.
        is_burst = is_urgent and self._discovery_budget.tokens > _DISCOVERY_RATE_PER_S
        for peer in members[self._rng.sample(range(len(members)), min(len(members), count))].tolist():
            if not self._discovery_budget.take_token(self._clock.monotonic):
                return
            if is_burst or self._member.is_network_small:
                self._probe_peer(peer)
            elif peer != self._member.node_index:
                # Only an answer matters, and waiting for a timeout would wake the process four times.
                self._channel.send_single_probe(peer)
