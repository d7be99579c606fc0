"""Replaces a failed committee member once a majority has independently chosen the same successor."""

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.core.quorum import is_known_to_every_majority, may_replace_member
from quakemesh.mesh.consensus.witnesses import Witnesses
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.alerts import COMMITTEE_SIZE, Epoch
from quakemesh.protocol.messages import Endorsement, Reconfiguration
from quakemesh.protocol.votes import NULL_BALLOT, sign_vote, verify_vote

REPLACEMENT_OUTAGE_S = 60.0
"""Longer than a reboot or a typical Wi-Fi dropout, because every change lengthens the epoch chain."""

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

    def build_endorsement(self) -> Endorsement | None:
        """Return this member's vote to fill a vacancy, or to replace a failed or unreachable member."""
        epoch = self._member.chain.current
        members = list(epoch.members)
        failed = [member for member in members if self._detector.get_outage_s(member) >= REPLACEMENT_OUTAGE_S]
        if failed and len(members) == COMMITTEE_SIZE:
            members.remove(failed[0])
        route = self._routes.get_committee_route()
        candidates = [replica for replica in route.get_replicas() if replica not in epoch.members]
        if len(members) == COMMITTEE_SIZE:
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
