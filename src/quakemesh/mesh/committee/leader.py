"""The Paxos proposer for one ballot: collects promises, then turns alerts into certificates."""

from dataclasses import dataclass, field

from quakemesh.mesh.committee.acceptor import PREPARE_DURATION_S_MAX, Acceptor, build_records
from quakemesh.mesh.context import Context
from quakemesh.mesh.event_planner import EventPlanner
from quakemesh.protocol.alerts import Alert, Ballot, Certificate, Epoch, EpochChange, Vote
from quakemesh.protocol.certificates import verify_vote
from quakemesh.protocol.messages import (
    Accept,
    Accepted,
    AcceptSuccession,
    Announcement,
    EpochUpdate,
    Lead,
    LeaderRequest,
    Prepare,
    Promise,
    Role,
    Succession,
)
from quakemesh.protocol.versions import compute_issuer_id

_ROUND_TIMEOUT_RATIO = 1.5


@dataclass(slots=True)
class _Round:
    value: Alert | Epoch
    version: int
    start_time: float
    votes: dict[int, Vote] = field(default_factory=dict)


class Leader:
    def __init__(self, context: Context, acceptor: Acceptor, epoch: Epoch, ballot: Ballot) -> None:
        self._context = context
        self._acceptor = acceptor
        self.epoch = epoch
        self.ballot = ballot
        self.is_prepared = False
        self._start_time = context.clock.monotonic
        self._promises: dict[int, Promise] = {}
        self._has_lost_state = False
        self._is_closing = False
        # Keyed by event ID; the succession has the key None.
        self._rounds: dict[str | None, _Round] = {}
        self._broadcast(Prepare(epoch, ballot))

    def is_stalled(self) -> bool:
        """Return whether a phase has waited so long for a majority that a new ballot is needed."""
        now = self._context.clock.monotonic
        timeout_s = _ROUND_TIMEOUT_RATIO * self._context.congestion.timeout_s
        if not self.is_prepared:
            return now - self._start_time > min(2 * timeout_s, PREPARE_DURATION_S_MAX)
        return any(now - pending.start_time > timeout_s for pending in self._rounds.values())

    def send_lead(self) -> None:
        if self.is_prepared:
            admitted = tuple(
                promise.boot_id
                for promise in self._promises.values()
                if not promise.is_voter and (promise.is_admissible or self._has_lost_state)
            )
            self._broadcast(
                Lead(self.epoch, self.ballot, admitted, self._acceptor.get_records() if admitted else ())
            )

    def handle_promise(self, sender: int, promise: Promise) -> None:
        is_timely = self._context.clock.monotonic - self._start_time <= PREPARE_DURATION_S_MAX
        if promise.ballot == self.ballot and sender in self.epoch.members and is_timely:
            self._acceptor.add_records(promise.records)
            self._promises[sender] = promise
            if not promise.is_voter:
                self.send_lead()
            self.finish_preparation()

    def finish_preparation(self) -> None:
        promises = self._promises
        if self.is_prepared or len(promises) < self.epoch.majority:
            return
        has_voter_majority = sum(promise.is_voter for promise in promises.values()) >= self.epoch.majority
        if self.epoch.emergency or not has_voter_majority:
            # No quorum is sure to hold every record, so read every member that answers.
            suspects = self._context.peers.suspects
            is_complete = all(member in promises or member in suspects for member in self.epoch.members)
            elapsed_s = self._context.clock.monotonic - self._start_time
            if not is_complete and elapsed_s < self._context.congestion.timeout_s:
                return
            self._has_lost_state = True
        self.is_prepared = True
        self.send_lead()
        latest = max(
            promises.values(), key=lambda promise: (promise.accepted_ballot, bool(promise.succession))
        )
        if latest.succession is not None:
            self.propose_succession(latest.succession)

    def propose_alerts(self, planner: EventPlanner) -> None:
        if not self.is_prepared or self._is_closing:
            return
        clock = self._context.clock
        alerts = planner.plan_alerts(
            clock.wall,
            compute_issuer_id(self.epoch, self.ballot),
            self.epoch.emergency,
            self._acceptor.get_records(),
            [event_id for event_id in self._rounds if event_id is not None],
        )
        for alert in alerts:
            request = Accept(self.epoch, self.ballot, alert)
            self._acceptor.add_records(build_records(request))
            self._rounds[alert.event_id] = _Round(alert, alert.version, clock.monotonic)
            self._broadcast(request, alert.event_id)

    def propose_succession(self, succession: Succession) -> None:
        """Propose the last decision of this epoch. No alert follows it under this ballot."""
        if self.is_prepared and not (self.epoch.emergency or self._rounds or self._is_closing):
            self._is_closing = True
            self._rounds[None] = _Round(succession.successor, 0, self._context.clock.monotonic)
            self._broadcast(AcceptSuccession(self.epoch, self.ballot, succession))

    def handle_accepted(self, accepted: Accepted) -> None:
        context = self._context
        pending = self._rounds.get(accepted.event_id)
        if pending is None or (accepted.ballot, accepted.version) != (self.ballot, pending.version):
            return
        verify_vote(context.roster, accepted.vote, self.epoch, self.ballot, pending.value)
        pending.votes[accepted.vote.node_index] = accepted.vote
        # Votes read after a pause are not used: the planner decides again, at the current time.
        if len(pending.votes) < self.epoch.majority or self.is_stalled():
            return
        del self._rounds[accepted.event_id]
        votes = tuple(pending.votes.values())
        if isinstance(pending.value, Alert):
            certificate = Certificate(pending.value, self.epoch, self.ballot, votes)
            context.peers.send(context.node_index, Announcement(Role.COMMITTEE, certificate))
        else:
            update = EpochUpdate((EpochChange(pending.value, self.ballot, votes),))
            for peer in dict.fromkeys(
                (*self.epoch.members, *pending.value.members, *context.roster.gateway_indexes)
            ):
                context.peers.send_reliably(peer, EpochUpdate, update)

    def _broadcast(self, request: LeaderRequest, event_id: str | None = None) -> None:
        for member in self.epoch.members:
            self._context.peers.send_reliably(member, (type(request), event_id), request)
