"""Replaces a failed committee member once a majority has independently chosen the same successor."""

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.core.majorities import is_known_to_every_majority, may_replace_member
from quakemesh.mesh.consensus.witnesses import ANSWER_AGE_S_MAX, Witnesses
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.alerts import COMMITTEE_SIZE, Epoch
from quakemesh.protocol.epoch_chain import EPOCHS_PER_ROOT
from quakemesh.protocol.messages import Endorsement, Reconfiguration
from quakemesh.protocol.votes import NULL_BALLOT, sign_vote, verify_vote

REPLACEMENT_OUTAGE_S = 60.0
"""Longer than a reboot, because every member and subscriber must fetch each change."""

# While the others work, an outage must also be this many times longer than any from which a member returned.
_DROPOUT_RATIO = 6.0
_REPLACEMENT_OUTAGE_S_MAX = 900.0
_ENDORSEMENT_AGE_S_MAX = 3.0


class EndorsementTable:
    def __init__(
        self,
        member: LocalMember,
        clock: Clock,
        detector: FailureDetector,
        probes: ProbeScheduler,
        routes: Routes,
        witnesses: Witnesses,
    ) -> None:
        self._member = member
        self._clock = clock
        self._detector = detector
        self._probes = probes
        self._routes = routes
        self._witnesses = witnesses
        self._endorsements: dict[int, tuple[float, Endorsement]] = {}
        self._outages_s: dict[int, float] = {}
        self._dropout_s_max = 0.0
        self._jointly_failed: set[int] = set()

    def record_outages(self) -> None:
        """Call this every second. An outage of several members is a power cut or partition, not a dropout."""
        outages_s = {
            member: self._detector.get_outage_s(member) for member in self._member.chain.current.members
        }
        absent = [member for member, outage_s in self._outages_s.items() if outage_s]
        if len(absent) == 1 and outages_s.get(absent[0]) == 0:
            self._dropout_s_max = max(self._dropout_s_max, self._outages_s[absent[0]])
        self._outages_s = outages_s
        self._jointly_failed.intersection_update(member for member in outages_s if outages_s[member])

    def build_endorsement(self) -> Endorsement | None:
        """Return this member's vote to fill a vacancy, or to replace a failed or unreachable member."""
        epoch = self._member.chain.current
        members = list(epoch.members)
        if len(members) == COMMITTEE_SIZE and (failed := self._find_failed_member()) is not None:
            members.remove(failed)
        route = self._routes.get_committee_route()
        if len(members) < COMMITTEE_SIZE:
            standbys = [replica for replica in route.get_replicas() if replica not in epoch.members]
            candidates = standbys and (self._rank_witnesses(members) or standbys)
        else:
            # The roster of a restored server can lack a member, which is then replaced as a failed one.
            if max(members) >= len(self._member.roster):
                return None
            unreachable = [member for member in members if not self._member.roster.is_reachable[member]]
            if not unreachable:
                return None
            members.remove(unreachable[-1])
            candidates = self._probe_reachable_candidates(members)
        if not candidates or not route.are_replicas_confirmed(_ENDORSEMENT_AGE_S_MAX):
            return None
        confirming_count = sum(map(self._witnesses.has_confirmed_epoch, epoch.members))
        if not (
            may_replace_member(self._witnesses.poll_confirmations())
            or is_known_to_every_majority(epoch, confirming_count)
        ):
            return None
        successor = Epoch(epoch.number + 1, (*members, candidates[0]))
        return Endorsement(
            successor, sign_vote(self._member.key, self._member.node_index, epoch, NULL_BALLOT, successor)
        )

    def add_endorsement(self, endorsement: Endorsement) -> Reconfiguration | None:
        """Return the reconfiguration if `endorsement` completes a majority."""
        epoch = self._member.chain.current
        if endorsement.successor.number != epoch.number + 1:
            return None
        verify_vote(self._member.roster, endorsement.vote, epoch, NULL_BALLOT, endorsement.successor)
        now = self._clock.monotonic
        self._endorsements[endorsement.vote.node_index] = (now, endorsement)
        self._endorsements = {
            member: entry
            for member, entry in self._endorsements.items()
            if now - entry[0] < _ENDORSEMENT_AGE_S_MAX
        }
        votes = [
            other.vote for _, other in self._endorsements.values() if other.successor == endorsement.successor
        ]
        if len(votes) < epoch.majority:
            return None
        return Reconfiguration(endorsement.successor, tuple(votes[: epoch.majority]))

    def _find_failed_member(self) -> int | None:
        """Return the member to replace. A possible dropout is awaited while that risks nothing."""
        roster, outages_s = self._member.roster, self._outages_s
        if max(outages_s.values(), default=0.0) < REPLACEMENT_OUTAGE_S - ANSWER_AGE_S_MAX:
            return None
        # With these, the committee can still replace two members if another fails meanwhile.
        has_witnesses = may_replace_member(self._witnesses.poll_confirmations())
        failed = [member for member, outage_s in outages_s.items() if outage_s >= REPLACEMENT_OUTAGE_S]
        if not failed:
            return None
        if len(failed) > 1:
            self._jointly_failed.update(failed)
        member, timeout_s = failed[0], min(_DROPOUT_RATIO * self._dropout_s_max, _REPLACEMENT_OUTAGE_S_MAX)
        may_return = member < len(roster) and not roster.is_revoked(member) and outages_s[member] < timeout_s
        return None if may_return and has_witnesses and member not in self._jointly_failed else member

    def _rank_witnesses(self, members: list[int]) -> list[int]:
        """Return the witnesses that can join `members`, best first.

        Equals take turns from epoch to epoch. An unstable node therefore does not return with the next
        change, and the committee ends up with the nodes that stay online.
        """
        roster, epoch = self._member.roster, self._member.chain.current
        topology, sites = roster.topology, roster.stations.site_index
        known_members = [member for member in members if member < len(roster)]
        others = [node for node in topology.witnesses if node not in epoch.members]

        def get_rank(node: int) -> tuple[int, ...]:
            return (
                int(sum(sites[known_members] == sites[node])),
                not roster.is_reachable[node],
                sum(topology.get_district(member) == topology.get_district(node) for member in members),
                sum(topology.get_cell(member) == topology.get_cell(node) for member in members),
                (others.index(node) - epoch.number % EPOCHS_PER_ROOT) % len(others),
            )

        return sorted(filter(self._witnesses.has_confirmed_epoch, others), key=get_rank)

    def _probe_reachable_candidates(self, members: list[int]) -> list[int]:
        """Return the best reachable nodes that answer and that share no site with `members`."""
        roster = self._member.roster
        sites = roster.stations.site_index
        candidates = [
            node
            for node in roster.topology.committee_ranking[: 2 * COMMITTEE_SIZE]
            if roster.is_reachable[node] and sites[node] not in sites[members]
        ]
        for candidate in candidates:
            age_s_max = REPLACEMENT_OUTAGE_S if self._detector.is_suspected(candidate) else 0
            self._probes.request_results([candidate], age_s_max)
        start_time = self._clock.monotonic - _ENDORSEMENT_AGE_S_MAX
        return [node for node in candidates if self._detector.has_answered_since(node, start_time)]
