"""Chooses the members through which this node probes a peer that does not answer directly."""

import random
from collections import deque
from collections.abc import Iterable
from itertools import filterfalse, islice

from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.local_member import LocalMember

_CANDIDATE_COUNT = 16
_PROVEN_RELAY_COUNT = 2


class RelaySelector:
    def __init__(self, member: LocalMember, detector: FailureDetector, rng: random.Random) -> None:
        self._member = member
        self._detector = detector
        self._rng = rng
        self._proven_relays: deque[int] = deque(maxlen=_PROVEN_RELAY_COUNT)

    def add_proven_relay(self, relay: int) -> None:
        """Record that `relay` has reached a peer which this node does not."""
        if relay not in self._proven_relays:
            self._proven_relays.append(relay)

    def select_relays(self, peer: int, rankings: Iterable[Iterable[int]], random_count: int) -> list[int]:
        """Return `random_count` of the best in each of `rankings`, and those that may join two sides."""
        member, excluded = self._member, (peer, self._member.node_index)
        relays: list[int] = []
        for ranking in rankings:
            best = islice(filterfalse(self._detector.is_overdue, ranking), _CANDIDATE_COUNT)
            candidates = [node for node in best if node not in excluded]
            relays += self._rng.sample(candidates, min(len(candidates), random_count))
        # One member cannot carry the traffic between the sides of a large network.
        if member.is_network_small:
            relays += [*self._proven_relays, *member.roster.gateway_indexes]
        return [relay for relay in dict.fromkeys(relays) if relay not in excluded]
