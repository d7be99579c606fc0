"""The consensus state of one process: its acceptor, and its leader while it runs a ballot."""

from collections.abc import Collection
from dataclasses import dataclass, field

from msgspec.structs import replace

from quakemesh.mesh.consensus.core.acceptor import Acceptor
from quakemesh.mesh.consensus.core.leader import Leader
from quakemesh.mesh.consensus.core.majorities import has_caught_up
from quakemesh.mesh.consensus.core.outputs import Output, Send, VoteRequest
from quakemesh.mesh.consensus.core.records import build_records, claims_quake
from quakemesh.protocol.alerts import Alert, Ballot, Epoch
from quakemesh.protocol.messages import (
    Accept,
    AcceptReconfiguration,
    EventRecord,
    Lead,
    LeaderRequest,
    Prepare,
    Promise,
    Reconfiguration,
    Reject,
)


@dataclass
class Replica:
    """Any method may be called at any time: one whose precondition is false has no effect."""

    node_index: int
    acceptor: Acceptor
    leader: Leader | None = None
    _ballot_counter: int = 0
    _known_boot_ids: dict[int, int] = field(default_factory=dict)

    def list_records(self) -> list[EventRecord]:
        """Return the IDs that a proposal should reuse. The first record that matches its quake counts."""
        rounds = self.leader.rounds.values() if self.leader else ()
        own_records = [record for request in rounds for record in build_records(request)]
        return [*own_records, *self.acceptor.records.list_records()]

    def change_epoch(self, epoch: Epoch) -> None:
        self.acceptor.change_epoch(epoch)
        self.acceptor.is_voter &= self.node_index in epoch.members
        self.leader, self._known_boot_ids = None, {}

    def end_recovery(self, confirmations: Collection[bool]) -> list[Output]:
        """Become a voter without the other members. The caller asserts that forgotten ballots have expired.

        A forgotten successor never expires, so each witness is asked to confirm that it knows of none.
        """
        if not has_caught_up(confirmations):
            return []
        self.acceptor.is_voter = self.node_index in self.acceptor.epoch.members
        return self._add_own_promise(self.leader) if self.leader else []

    def start_ballot(self, epoch: Epoch, counter_min: int) -> list[Output]:
        """The own promise is revocable until the ballot is prepared, so a failed attempt deposes nobody."""
        acceptor = self.acceptor
        if self.node_index not in epoch.members or not (epoch.emergency or epoch == acceptor.epoch):
            return []
        self._ballot_counter = max(
            counter_min, self._ballot_counter + 1, acceptor.promised_ballot.counter + 1
        )
        ballot = Ballot(self._ballot_counter, self.node_index, acceptor.boot_id)
        self.leader = Leader(epoch, ballot, frozenset((acceptor.boot_id, *self._known_boot_ids.values())))
        return [self._address_request(Prepare(epoch, ballot)), *self._add_own_promise(self.leader)]

    def step_down(self) -> None:
        self.leader = None

    def can_answer(self, request: LeaderRequest) -> bool:
        """Return False if `handle_request` would ignore `request` now, but may answer it later."""
        if request.ballot < self.acceptor.promised_ballot or isinstance(request, Prepare):
            return True
        if self.leader and request.ballot < self.leader.ballot:
            return request.epoch.emergency
        return isinstance(request, Lead) or self.acceptor.can_vote(request)

    def handle_request(self, request: LeaderRequest) -> list[Output]:
        if not self.can_answer(request):
            return []
        if self.leader and request.ballot < self.leader.ballot:
            return [Send((request.ballot.leader,), Reject(self.leader.ballot))]
        if self.leader and request.ballot > self.leader.ballot:
            self.step_down()
        return self.acceptor.handle_request(request)

    def handle_promise(self, sender: int, promise: Promise) -> list[Output]:
        leader = self.leader
        if leader is None or promise.ballot != leader.ballot or sender not in leader.epoch.members:
            return []
        self.acceptor.records.add_records(promise.records)
        if not leader.epoch.emergency:
            self._known_boot_ids[sender] = promise.boot_id
        previous_boot_ids = _list_admitted_boot_ids(leader)
        leader.add_promise(sender, promise)
        return self._announce_progress(leader, previous_boot_ids)

    def handle_reject(self, reject: Reject) -> None:
        if self.leader and reject.ballot > self.leader.ballot:
            self._ballot_counter = reject.ballot.counter
            self.step_down()

    def exclude_members(self, members: Collection[int]) -> list[Output]:
        """Continue without `members` wherever all are needed. A member's next promise includes it again."""
        if (leader := self.leader) is None or self.node_index in members:
            return []
        previous_boot_ids = _list_admitted_boot_ids(leader)
        leader.exclude_members(members)
        outputs, epoch = self._announce_progress(leader, previous_boot_ids), leader.build_emergency_epoch()
        for request in list(leader.rounds.values()) if leader.is_prepared else ():
            if request.epoch.emergency and not set(request.epoch.members).issubset(epoch.members):
                outputs += self._start_round(leader, replace(request, epoch=epoch))
        return outputs

    def send_lead(self) -> list[Output]:
        """Tell the members that this ballot is prepared. Those that may lack records get them."""
        if (leader := self.leader) is None or not leader.is_prepared:
            return []
        lead = Lead(leader.epoch, leader.ballot, _list_admitted_boot_ids(leader), ())
        state_transfer = replace(lead, records=self.acceptor.records.list_records())
        return [
            Send((member,), state_transfer if leader.is_recovering(member) else lead)
            for member in leader.epoch.members
            if member != self.node_index
        ]

    def propose_alert(self, alert: Alert, released_ids: Collection[str] = ()) -> list[Output]:
        """Ask for a regular certificate if that is safe, and otherwise for an emergency certificate.

        `released_ids` no longer claim their quake: they have a certificate that links or cancels them.
        """
        if (leader := self.leader) is None or not leader.is_prepared or alert.event_id in leader.rounds:
            return []
        is_unique = leader.has_voter_majority and not self.acceptor.records.has_conflict(alert, released_ids)
        is_emergency = leader.epoch.emergency or (claims_quake(alert) and not is_unique)
        epoch = leader.build_emergency_epoch() if is_emergency else leader.epoch
        return self._start_round(leader, Accept(epoch, leader.ballot, alert))

    def finish_round(self, event_id: str) -> None:
        """Call this once the round's version, or a higher one, has a certificate."""
        if self.leader:
            self.leader.rounds.pop(event_id, None)

    def propose_reconfiguration(self, reconfiguration: Reconfiguration) -> list[Output]:
        if (leader := self.leader) is None or not leader.has_voter_majority or leader.reconfiguration_round:
            return []
        leader.reconfiguration_round = AcceptReconfiguration(leader.epoch, leader.ballot, reconfiguration)
        return self._request_votes(leader.reconfiguration_round)

    def _add_own_promise(self, leader: Leader) -> list[Output]:
        return self.handle_promise(self.node_index, self.acceptor.build_promise(leader.ballot))

    def _announce_progress(self, leader: Leader, previous_boot_ids: tuple[int, ...]) -> list[Output]:
        if not leader.is_prepared:
            return []
        is_first_lead = self.acceptor.promised_ballot != leader.ballot
        self.acceptor.promised_ballot = leader.ballot
        self.acceptor.is_voter |= self.node_index in leader.list_voters()
        has_changed = is_first_lead or _list_admitted_boot_ids(leader) != previous_boot_ids
        outputs = self.send_lead() if has_changed else []
        if unfinished := leader.unfinished_reconfiguration:
            outputs += self.propose_reconfiguration(unfinished.reconfiguration)
        return outputs

    def _start_round(self, leader: Leader, request: Accept) -> list[Output]:
        self.acceptor.records.add_records(build_records(request))
        leader.rounds[request.alert.event_id] = request
        return self._request_votes(request)

    def _request_votes(self, request: VoteRequest) -> list[Output]:
        return [self._address_request(request), *self.acceptor.handle_request(request)]

    def _address_request(self, request: LeaderRequest) -> Send:
        return Send(tuple(member for member in request.epoch.members if member != self.node_index), request)


def _list_admitted_boot_ids(leader: Leader) -> tuple[int, ...]:
    members = leader.boot_ids if leader.epoch.emergency else leader.list_voters()
    return tuple(sorted(leader.boot_ids[member] for member in members))
