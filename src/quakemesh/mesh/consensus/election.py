"""Decides when this member starts a ballot, and in which epoch. It affects only how soon an alert is issued.

Members take turns in cyclic order, beginning after the previous leader. A leader that cannot finish therefore
gets its next turn only after all the others have had theirs.
"""

import math
import statistics
from itertools import islice
from typing import NamedTuple

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.core.replica import Replica
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.alerts import COMMITTEE_SIZE, Ballot, Epoch
from quakemesh.protocol.votes import NULL_BALLOT
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT

LEADER_TIMEOUT_S = 3.0

_URGENT_ANSWER_AGE_S_MAX = 0.25
# These are multiples of `get_timeout_s`.
_TURN_RATIO = 0.5
_STALL_RATIO = 2.0
_TAKEOVER_RATIO = 1.5
_PROTECTION_RATIO = 1 / 3


class _Term(NamedTuple):
    """The latest ballot of which this member knows. `expiry_time` is when its leader counts as gone."""

    ballot: Ballot
    is_emergency: bool | None
    start_time: float
    expiry_time: float


_NO_TERM = _Term(NULL_BALLOT, None, -math.inf, -math.inf)


class Election:
    def __init__(
        self,
        replica: Replica,
        clock: Clock,
        channel: Channel,
        detector: FailureDetector,
        majority_monitor: MajorityMonitor,
        phase: PhaseTracker,
        routes: Routes,
    ) -> None:
        self._replica = replica
        self._clock = clock
        self._channel = channel
        self._detector = detector
        self._majority_monitor = majority_monitor
        self._phase = phase
        self._routes = routes
        self._term = _NO_TERM
        self._vacancy_time = math.inf
        self._epoch_time = clock.monotonic

    @property
    def is_awaiting_turn(self) -> bool:
        return self._vacancy_time < math.inf

    def handle_epoch_changed(self) -> None:
        self._term, self._epoch_time = _NO_TERM, self._clock.monotonic

    def is_absent(self, member: int, epoch: Epoch) -> bool:
        """A member that still lacks a regular `epoch` acknowledges its requests, but cannot answer them."""
        peer_epoch = None if epoch.emergency else self._channel.get_peer_epoch(member)
        is_behind = peer_epoch is not None and peer_epoch.number < epoch.number
        return self._detector.is_overdue(member) or (
            is_behind and self._detector.has_answered_since(member, self._epoch_time)
        )

    def get_timeout_s(self) -> float:
        """Return the failure detector's timeout for most regular members."""
        return statistics.median(map(self._detector.get_timeout_s, self._replica.acceptor.epoch.members))

    def record_ballot(self, ballot: Ballot, is_emergency: bool, is_prepared: bool) -> None:
        """Record a sign of life of the leader of `ballot`, which this member has started or yielded to."""
        now = self._clock.monotonic
        start_time = self._term.start_time if ballot == self._term.ballot else now
        duration_s = _TAKEOVER_RATIO * self.get_timeout_s() + is_prepared * LEADER_TIMEOUT_S
        self._term = _Term(ballot, is_emergency, start_time, now + duration_s)
        self._vacancy_time = math.inf

    def handle_resignation(self, sender: int, ballot: Ballot) -> None:
        if self._term.ballot.leader == sender and self._term.ballot <= ballot:
            self._term = self._term._replace(start_time=-math.inf, expiry_time=-math.inf)

    def has_leader(self, is_emergency: bool) -> bool:
        """Return whether some member seems to lead a regular, or an emergency, ballot."""
        if (own := self._replica.leader) and own.is_prepared:
            return own.epoch.emergency == is_emergency
        term, leader = self._term, self._term.ballot.leader
        # Links need not be transitive, so a leader with another view of the majority also gets one turn.
        is_same_view = term.is_emergency == is_emergency
        expiry_time = term.expiry_time if is_same_view else term.start_time + self.get_timeout_s()
        return (
            leader != self._replica.node_index
            and self._clock.monotonic < expiry_time
            and not self._detector.is_overdue(leader)
        )

    def may_promise(self, epoch: Epoch, ballot: Ballot, is_quake_waiting: bool) -> bool:
        """A working leader is deposed only for a waiting quake, and after it has had time for one round."""
        if ballot.leader == self._term.ballot.leader or not self.has_leader(epoch.emergency):
            return True
        term_age_s = self._clock.monotonic - self._term.start_time
        return is_quake_waiting and term_age_s >= _PROTECTION_RATIO * self.get_timeout_s()

    def is_stalled(self, quake_wait_s: float) -> bool:
        return quake_wait_s > _STALL_RATIO * self.get_timeout_s()

    def may_propose(self, epoch: Epoch, quake_wait_s: float) -> bool:
        """An emergency ballot can be prepared before the regular majority has timed out."""
        return (
            not epoch.emergency
            or self._majority_monitor.is_majority_missing()
            or self.is_stalled(quake_wait_s)
        )

    def select_epoch(self, quake_wait_s: float, lacks_certificate: bool) -> Epoch | None:
        """Return the epoch that should have a leader, if any. Without a quake, `quake_wait_s` is negative."""
        regular, leader = self._replica.acceptor.epoch, self._replica.leader
        current = leader.epoch if leader and leader.epoch.emergency else None
        # Once the quake has an emergency certificate, some receivers may need a regular one.
        if (
            lacks_certificate
            and self.is_stalled(quake_wait_s)
            and (stable_epoch := self._select_epoch_without_flapping())
        ):
            return current or stable_epoch
        is_quake_waiting = quake_wait_s >= 0
        # The ballot is then prepared while the timeout runs.
        is_at_risk = is_quake_waiting and self._is_majority_failing()
        if not (is_at_risk or self._majority_monitor.is_majority_missing()):
            return regular
        outage_s = sorted(map(self._detector.get_outage_s, regular.members))[regular.majority - 1]
        is_quake_possible = is_quake_waiting or self._phase.current is Phase.DETECTING
        if not (is_quake_possible or current or outage_s >= self.get_timeout_s()):
            return None
        age_s_max = _URGENT_ANSWER_AGE_S_MAX if is_quake_waiting else LEADER_TIMEOUT_S
        members = self._routes.get_committee_route().find_responders(age_s_max)
        if members is None or (
            is_quake_possible and current and len(set(members) & set(current.members)) > current.majority
        ):
            return current
        return Epoch(regular.number, tuple(members), True) if len(members) >= QUORUM_NODE_COUNT else None

    def is_own_turn(self, epoch: Epoch | None, quake_time: float) -> bool:
        """Return whether to start a ballot. A quake has waited since `quake_time`, which may be infinite."""
        now, timeout_s = self._clock.monotonic, self.get_timeout_s()
        if epoch is None or (position := self._find_position(epoch)) is None:
            self._vacancy_time = math.inf
            return False
        if self.has_leader(epoch.emergency):
            self._vacancy_time = max(quake_time, self._term.start_time) + _TAKEOVER_RATIO * timeout_s
        else:
            self._vacancy_time = min(self._vacancy_time, now)
        return now >= self._vacancy_time + position * _TURN_RATIO * timeout_s

    def _is_majority_failing(self) -> bool:
        """Return whether the majority is silent, and one lost datagram cannot explain that."""
        detector, regular = self._detector, self._replica.acceptor.epoch
        missing_count = regular.majority - self._majority_monitor.count_answering_members()
        silent_count = sum(
            not (detector.is_answering(member) or detector.is_overdue(member)) for member in regular.members
        )
        return (
            missing_count > 0 and (missing_count, silent_count) != (1, 1) and not detector.health.is_congested
        )

    def _select_epoch_without_flapping(self) -> Epoch | None:
        """Return an epoch of stable candidates if the regular majority depends on flapping members.

        Those answer often enough to keep their turns, but finish no ballot and depose each other.
        """
        regular, detector = self._replica.acceptor.epoch, self._detector
        if (
            detector.health.is_congested
            or not any(map(detector.has_just_recovered, regular.members))
            or sum(map(detector.is_stable, regular.members)) >= regular.majority
        ):
            return None
        candidates = (
            node
            for node in self._routes.get_committee_route().ranking
            if (detector.is_stable(node) if node in regular.members else not detector.is_overdue(node))
        )
        members = tuple(islice(candidates, COMMITTEE_SIZE))
        return Epoch(regular.number, members, True) if len(members) >= QUORUM_NODE_COUNT else None

    def _find_position(self, epoch: Epoch) -> int | None:
        """Return how many answering members have their turn earlier, or None if a ballot would fail."""
        members, previous = epoch.members, self._term.ballot.leader
        if previous in members and self._term.is_emergency == epoch.emergency:
            start = members.index(previous) + 1
            members = members[start:] + members[:start]
        answering = [member for member in members if not self.is_absent(member, epoch)]
        if len(answering) < epoch.majority or self._replica.node_index not in answering:
            return None
        return answering.index(self._replica.node_index)
