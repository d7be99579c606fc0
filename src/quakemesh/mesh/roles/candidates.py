"""The ranked candidates of one role. Its replicas are the first that this node does not suspect.

Senders use this to choose their recipients, and receivers to decide whose role claim to accept.
"""

from collections.abc import Callable, Collection, Iterator
from itertools import filterfalse, islice, takewhile

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import LocalMember
from quakemesh.protocol.alerts import COMMITTEE_SIZE
from quakemesh.protocol.messages import Role
from quakemesh.protocol.topology import CELL_SIZE_MAX, REPLICA_COUNT, Ranking

RESULT_AGE_S_MAX = 0.2
"""A probe is not repeated within this time."""

SUSPECT_PROBE_INTERVAL_S = 0.8

# With fewer, busy replicas and one lost datagram would be enough to start a role on any node.
_RANK_CHECK_RATIO = 5
# After a geographic cut, nobody in another district answers, and all of a border's nodes would search it.
_OUTSIDE_SEARCH_DEPTH = 256


class Candidates:
    def __init__(
        self,
        role: Role,
        ranking: Ranking,
        member: LocalMember,
        clock: Clock,
        detector: FailureDetector,
        probes: ProbeScheduler,
    ) -> None:
        self.role = role
        self.ranking = ranking
        self._member = member
        self._clock = clock
        self._detector = detector
        self._probes = probes
        self._policy = probes.policy
        self._replica_count = COMMITTEE_SIZE if role is Role.COMMITTEE else REPLICA_COUNT
        self._is_outside = role is not Role.COMMITTEE and member.node_index not in ranking

    @property
    def default_replicas(self) -> Ranking:
        return self.ranking[: self._replica_count]

    def get_replicas(self) -> list[int]:
        return self._get_candidates(self._replica_count)

    def get_required_agreement(self) -> int:
        """Return how many replicas must agree: two, unless only one candidate is reachable."""
        return max(1, len(self._get_candidates(2)))

    def is_replica(self, peer: int) -> bool:
        """Return whether too few reachable candidates outrank `peer` to fill the role."""
        return peer in self.default_replicas or bool(
            self.select_replicas((peer,), self._detector.suspects.__contains__)
        )

    def select_replicas(self, senders: Collection[int], has_failed: Callable[[int], bool]) -> list[int]:
        """Return the `senders` whose reports count. One that has failed since it reported still does."""
        selected: list[int] = []
        last_replica: list[int] = []
        better_count = 0
        for candidate in self.ranking:
            if candidate in senders and better_count < self._replica_count - 1:
                selected.append(candidate)
            elif candidate in senders:
                # By withholding acknowledgements, the last replica must not make room for an accomplice.
                last_replica = [candidate]
            better_count += not has_failed(candidate)
            if better_count == self._replica_count:
                break
        return selected + last_replica

    def is_distant_candidate(self, peer: int) -> bool:
        """Return whether `peer` would be a replica only after more failures than there are replicas."""
        return peer not in self._get_candidates(2 * self._replica_count)

    def get_own_position(self) -> int:
        """Return this node's index among the replicas, or any index if it is not one."""
        replicas, node_index = self.get_replicas(), self._member.node_index
        return replicas.index(node_index) if node_index in replicas else node_index % self._replica_count

    def are_replicas_confirmed(self, age_s_max: float) -> bool:
        start_time = self._get_cutoff_time(age_s_max)
        return all(self._detector.has_answered_since(replica, start_time) for replica in self.get_replicas())

    def have_replicas_sent(self, age_s_max: float) -> bool:
        """Return whether most replicas have. The third aggregator sends a member no copy of a warning."""
        replicas = self.get_replicas()
        return 2 * sum(self._detector.get_silence_s(peer) <= age_s_max for peer in replicas) > len(replicas)

    def list_best_answering(self, age_s_max: float) -> list[int]:
        """Return the replicas as they would be among the candidates that answered within `age_s_max`."""
        detector, start_time = self._detector, self._get_cutoff_time(age_s_max)
        answering = (
            peer
            for peer in self.ranking
            if detector.has_answered_since(peer, start_time) and detector.is_answering(peer)
        )
        return list(islice(answering, self._replica_count))

    def list_best_senders(self, age_s_max: float) -> list[int]:
        """Return the best candidates from which anything arrived within `age_s_max`."""
        senders = (peer for peer in self.ranking if self._detector.get_silence_s(peer) <= age_s_max)
        return list(islice(senders, self._replica_count))

    def check_own_rank(self) -> bool | None:
        """Return whether too few better candidates answer to fill the role, or None until that is known."""
        better = self._list_better_candidates(
            self._member.node_index, _RANK_CHECK_RATIO * self._replica_count
        )
        self._probes.request_results(better, RESULT_AGE_S_MAX)
        start_time = self._get_cutoff_time(2 * RESULT_AGE_S_MAX)
        remaining = list(filterfalse(self._policy.is_presumed_failed, better))
        if len(remaining) < self._replica_count:
            return True
        answered_count = sum(self._detector.has_answered_since(peer, start_time) for peer in remaining)
        return False if answered_count >= self._replica_count else None

    def find_responders(self, age_s_max: float) -> list[int] | None:
        """Return the best candidates that answered within `age_s_max`, or None while a better one may yet."""
        start_time = self._get_cutoff_time(age_s_max)
        self._advance_search(start_time)
        responders, is_final = self._list_responders(start_time)
        return responders if is_final else None

    def recheck_suspects(self) -> None:
        if self.probe_better_suspects():
            self._probe_through_standbys(self.get_replicas(), SUSPECT_PROBE_INTERVAL_S)

    def probe_better_suspects(self) -> bool:
        """Ask about the best few suspects that outrank a replica, and a random few: a partition may heal.

        Return whether there are any.
        """
        replicas, count = self.get_replicas(), self._replica_count
        end = self.ranking.index(replicas[-1]) if len(replicas) == count else len(self.ranking)
        if suspects := list(filter(self._detector.is_suspected, self.ranking[:end])):
            self._probes.request_results(suspects[:count], SUSPECT_PROBE_INTERVAL_S, self._is_outside)
            self._probes.request_sample(suspects[count:], count, SUSPECT_PROBE_INTERVAL_S)
        return bool(suspects)

    def _probe_through_standbys(self, standbys: list[int], age_s_max: float) -> None:
        """Look for indirect paths to the failed candidates that outrank `standbys`, if they are a majority.

        Links need not be transitive. If the next tier reaches those candidates, it believes no standby.
        """
        if self.role is Role.COMMITTEE or not standbys or self._detector.health.is_congested:
            return
        better = (
            takewhile(standbys[-1].__ne__, self.ranking) if len(standbys) == REPLICA_COUNT else self.ranking
        )
        count_max = 2 * REPLICA_COUNT if self._member.is_network_small else REPLICA_COUNT
        failed = list(islice(filter(self._detector.is_overdue, better), count_max))
        if 2 * len(failed) > REPLICA_COUNT:
            self._probes.request_indirect_results(failed, standbys, age_s_max, self._list_next_tier())

    def _list_next_tier(self) -> Ranking:
        """Return the default replicas of the role to which this one reports, if they may be addressed."""
        topology = self._member.roster.topology
        if self.role is Role.AGGREGATOR and (district := topology.get_district(self.ranking[0])) is not None:
            return topology.rank_associators(district)[:REPLICA_COUNT]
        return self._member.chain.current.members if self._member.may_address_committee else ()

    def _advance_search(self, start_time: float, width_min: int = 0) -> None:
        """Ask about the next candidates: for each missing responder, as many as have failed so far.

        While none answers, the search therefore widens fourfold with each missed transmission.
        """
        # A large network's senders all search at once, so they first try only the next standbys.
        credit = 0 if self._member.is_network_small or self.role is Role.COMMITTEE else self._replica_count
        missing_count, failed_count, unknown = self._replica_count, 0, []
        for candidate in islice(self.ranking, self._get_search_depth()):
            if self._detector.is_reachable(candidate, start_time):
                missing_count -= 1
            elif self._policy.is_presumed_failed(candidate):
                failed_count += 1
            else:
                unknown.append(candidate)
            if not missing_count or len(unknown) >= max(
                width_min, missing_count * max(1, failed_count - credit)
            ):
                break
        self._probes.request_results(unknown, is_bulk=self._is_outside)

    def _list_responders(self, start_time: float) -> tuple[list[int], bool]:
        """Return the responders before the first undecided candidate, and whether there is no such one."""
        responders: list[int] = []
        for candidate in self._iterate_unsuspected():
            if self._detector.is_reachable(candidate, start_time):
                responders.append(candidate)
                if len(responders) == self._replica_count:
                    break
            elif self._detector.is_awaited(candidate) and not self._policy.is_presumed_failed(candidate):
                return responders, False
        return responders, True

    def _get_search_depth(self) -> int:
        if self._detector.connectivity.is_isolated:
            return CELL_SIZE_MAX if self.role is Role.AGGREGATOR and not self._is_outside else 0
        if self._is_outside and Role.COMMITTEE not in self._member.active_roles:
            return _OUTSIDE_SEARCH_DEPTH
        return len(self.ranking)

    def _list_better_candidates(self, peer: int, count_max: int) -> list[int]:
        return list(takewhile(peer.__ne__, islice(self._iterate_unsuspected(), count_max)))

    def _get_candidates(self, count: int) -> list[int]:
        return list(islice(self._iterate_unsuspected(), count))

    def _iterate_unsuspected(self) -> Iterator[int]:
        return filterfalse(self._detector.suspects.__contains__, self.ranking)

    def _get_cutoff_time(self, age_s_max: float) -> float:
        return self._clock.monotonic - age_s_max - 2 * self._detector.health.penalty_s
