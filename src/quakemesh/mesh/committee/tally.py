"""Counts the votes for alerts. Every member does, so a certificate needs no particular member or link."""

from cachetools import LRUCache

from quakemesh.mesh.context import Context
from quakemesh.protocol.alerts import Certificate, Vote
from quakemesh.protocol.certificates import verify_vote
from quakemesh.protocol.messages import Accept, Accepted, Announcement, Role

_REQUEST_COUNT_MAX = 32


class Tally:
    def __init__(self, context: Context) -> None:
        self._context = context
        # Keyed by `Epoch.emergency`: anyone can invent an emergency epoch, and must not evict regular votes.
        self._votes: dict[bool, LRUCache[Accept, dict[int, Vote]]] = {
            is_emergency: LRUCache(_REQUEST_COUNT_MAX) for is_emergency in (False, True)
        }

    def has_own_vote(self, request: Accept) -> bool:
        return self._context.node_index in self._votes[request.epoch.emergency].get(request, ())

    def add_own_vote(self, request: Accept, vote: Vote) -> None:
        """Issue the certificate, or else pass `request` and all its known votes to the other members."""
        context, votes = self._context, self._get_votes(request)
        votes[vote.node_index] = vote
        if not self._issue_certificate(request):
            accepted = Accepted(request, tuple(votes.values()))
            others = [member for member in request.epoch.members if member != context.node_index]
            # Those who can still add a vote come first, in case this process fails midway.
            others.sort(key=lambda member: member in votes or member == request.ballot.leader)
            context.peers.broadcast(others, (Accepted, request.alert.event_id), accepted)

    def add_votes(self, accepted: Accepted) -> bool:
        """Verify and count the votes of `accepted`. Return whether that issued the certificate."""
        request, votes = accepted.request, self._get_votes(accepted.request)
        for vote in accepted.votes:
            if vote.node_index not in votes:
                verify_vote(self._context.roster, vote, request.epoch, request.ballot, request.alert)
                votes[vote.node_index] = vote
        return self._issue_certificate(request)

    def _get_votes(self, request: Accept) -> dict[int, Vote]:
        return self._votes[request.epoch.emergency].setdefault(request, {})

    def _issue_certificate(self, request: Accept) -> bool:
        votes = tuple(self._get_votes(request).values())[: request.epoch.majority]
        if len(votes) < request.epoch.majority:
            return False
        certificate = Certificate(request.alert, request.epoch, request.ballot, votes)
        self._context.peers.send(self._context.node_index, Announcement(Role.COMMITTEE, certificate))
        return True
