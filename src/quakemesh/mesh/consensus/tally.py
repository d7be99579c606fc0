"""Signs and counts votes. Every member counts those for alerts, so a certificate needs no particular link."""

from functools import lru_cache

from cachetools import LRUCache

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.core.majorities import is_decided
from quakemesh.mesh.consensus.core.outputs import VoteRequest
from quakemesh.mesh.consensus.core.records import claims_quake
from quakemesh.mesh.consensus.event_merging import is_expired_merge
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.local_member import LocalMember
from quakemesh.protocol.alerts import COMMITTEE_SIZE, Certificate, EpochChange, Vote
from quakemesh.protocol.epoch_keys import build_key_ids
from quakemesh.protocol.messages import (
    Accept,
    Accepted,
    Announcement,
    EpochUpdate,
    ReconfigurationAccepted,
    Role,
)
from quakemesh.protocol.votes import SignedValue, sign_vote, verify_vote
from quakemesh.seismology.tracking.events import is_same_quake

_REQUEST_COUNT_MAX = 64
_VOTE_COUNT_MAX = COMMITTEE_SIZE // 2 + 1
_GATEWAY_SILENCE_S_MAX = 2.0
# On a home uplink, each copy delays the following ones by 7 ms.
_GATEWAY_COUNT_MAX = 2

# A leader needs its vote for the request, and again to cast it.
_sign_vote_cached = lru_cache(maxsize=1)(sign_vote)


class Tally:
    def __init__(
        self,
        member: LocalMember,
        clock: Clock,
        channel: Channel,
        detector: FailureDetector,
        events: EventTable,
    ) -> None:
        self._member = member
        self._clock = clock
        self._channel = channel
        self._detector = detector
        self._events = events
        # Keyed by `Epoch.emergency`: anyone can invent an emergency epoch, and must not evict regular votes.
        self._votes: dict[bool, LRUCache[VoteRequest, dict[int, Vote]]] = {
            is_emergency: LRUCache(_REQUEST_COUNT_MAX) for is_emergency in (False, True)
        }

    def list_missing_voters(self, request: VoteRequest) -> list[int]:
        votes = self._votes[request.epoch.emergency].get(request, ())
        return [member for member in request.epoch.members if member not in votes]

    def sign_request(self, request: VoteRequest) -> Vote:
        member, value = self._member, self._get_value(request)
        return _sign_vote_cached(member.key, member.node_index, request.epoch, request.ballot, value)

    def cast_vote(self, request: VoteRequest) -> None:
        vote = self.sign_request(request)
        if not isinstance(request, Accept):
            reply = ReconfigurationAccepted(request.ballot, vote)
            self._channel.send_reliably(request.ballot.leader, ReconfigurationAccepted, reply)
            return
        self._get_votes(request)[vote.node_index] = vote
        # The certificate of an expired merge may go to the archive, from which nothing is distributed.
        if not self._announce_decision(request) or is_expired_merge(request.alert):
            self._share_votes(request)

    def add_votes(self, request: VoteRequest, votes: tuple[Vote, ...]) -> bool:
        """Verify and count `votes`. Return whether that announced the decision."""
        known_votes = self._get_votes(request)
        for vote in votes:
            if vote.node_index not in known_votes:
                verify_vote(
                    self._member.roster, vote, request.epoch, request.ballot, self._get_value(request)
                )
                known_votes[vote.node_index] = vote
        return self._announce_decision(request)

    def _get_votes(self, request: VoteRequest) -> dict[int, Vote]:
        return self._votes[request.epoch.emergency].setdefault(request, {})

    def _select_votes(self, request: VoteRequest) -> tuple[Vote, ...]:
        """Return the votes that fit a datagram. With its own, this member trusts an emergency certificate."""
        votes = self._get_votes(request).values()
        count = _VOTE_COUNT_MAX if request.epoch.emergency else request.epoch.majority
        return tuple(sorted(votes, key=lambda vote: vote.node_index != self._member.node_index)[:count])

    def _share_votes(self, request: Accept) -> None:
        accepted = Accepted(request, self._select_votes(request))
        key = (Accepted, request.alert.event_id)
        others = [member for member in request.epoch.members if member != self._member.node_index]
        has_spare_voter = sum(map(self._detector.is_answering, others)) >= request.epoch.majority
        if has_spare_voter and is_expired_merge(request.alert):
            # These votes fill a slow uplink, where a late acknowledgement would cause retransmissions.
            for member in others:
                self._channel.send(member, accepted)
            return
        # Those who can still add a vote come first, in case this process fails midway.
        others.sort(key=lambda member: member in self._get_votes(request) or member == request.ballot.leader)
        others.sort(key=self._detector.is_overdue)
        self._channel.broadcast(others[:1], key, accepted)
        for gateway in self._select_gateways(request):
            self._channel.send(gateway, accepted)
        self._channel.broadcast(others[1:], key, accepted)

    def _select_gateways(self, request: Accept) -> list[int]:
        """Return the gateways that count the votes for a new event themselves, which saves them one hop."""
        if request.epoch.emergency or (request.alert.event_id, False) in self._events.versions:
            return []
        return [
            gateway
            for gateway in self._member.roster.gateway_indexes
            if self._detector.get_silence_s(gateway) < _GATEWAY_SILENCE_S_MAX
        ][:_GATEWAY_COUNT_MAX]

    def _is_second_id(self, request: VoteRequest) -> bool:
        """Return whether another ID has warned of the quake since this emergency `request` was made."""
        if not (isinstance(request, Accept) and request.epoch.emergency and claims_quake(request.alert)):
            return False
        return all(entry.alert.event_id != request.alert.event_id for entry in self._events) and any(
            (entry.warning_id or entry.is_delivery_pending)
            and claims_quake(entry.alert)
            and entry.alert.clock_step_count == request.alert.clock_step_count
            and is_same_quake(entry.alert.solution, request.alert.solution)
            for entry in self._events
        )

    def _announce_decision(self, request: VoteRequest) -> bool:
        if not is_decided(request.epoch, self._get_votes(request)) or self._is_second_id(request):
            return False
        votes = self._select_votes(request)
        if isinstance(request, Accept):
            certificate = Certificate(request.alert, request.epoch, request.ballot, votes)
            self._channel.send(self._member.node_index, Announcement(Role.COMMITTEE, certificate))
        else:
            successor, roster = request.reconfiguration.successor, self._member.roster
            peers = (
                *request.epoch.members,
                *successor.members,
                *roster.gateway_indexes,
                *roster.topology.witnesses,
            )
            update = EpochUpdate(
                (EpochChange(successor, request.ballot, votes, build_key_ids(roster, successor)),)
            )
            self._channel.broadcast(dict.fromkeys(peers), EpochUpdate, update)
        return True

    def _get_value(self, request: VoteRequest) -> SignedValue:
        if isinstance(request, Accept):
            return request.alert
        successor = request.reconfiguration.successor
        return successor, build_key_ids(self._member.roster, successor)
