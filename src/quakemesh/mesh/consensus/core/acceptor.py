"""The Paxos acceptor. One promise and one record table serve the regular epoch and all emergency epochs."""

from dataclasses import dataclass, field

from quakemesh.mesh.consensus.core.outputs import CastVote, Output, Send, VoteRequest
from quakemesh.mesh.consensus.core.records import RecordTable, build_records, is_binding
from quakemesh.protocol.alerts import Ballot, Epoch
from quakemesh.protocol.messages import Accept, Lead, LeaderRequest, Prepare, Promise, Reconfiguration, Reject
from quakemesh.protocol.votes import NULL_BALLOT


@dataclass
class Acceptor:
    boot_id: int
    epoch: Epoch
    """The current regular epoch."""
    is_voter: bool = False
    """False while this member may have forgotten promises or votes that it gave in `epoch`."""
    promised_ballot: Ballot = NULL_BALLOT
    records: RecordTable = field(default_factory=RecordTable)
    _accepted_ballot: Ballot = NULL_BALLOT
    _reconfiguration: Reconfiguration | None = None

    def change_epoch(self, epoch: Epoch) -> None:
        """A new member stands for a restart of the one it replaces, so only the others remain voters."""
        is_successor = epoch.number == self.epoch.number + 1
        self.is_voter &= is_successor and len(set(epoch.members) - set(self.epoch.members)) <= 1
        self.epoch, self._accepted_ballot, self._reconfiguration = epoch, NULL_BALLOT, None

    def can_vote(self, request: VoteRequest) -> bool:
        """Cancellations, merges and emergency alerts rely on nothing that a restart forgets."""
        return self.is_voter or (isinstance(request, Accept) and not is_binding(request))

    def build_promise(self, ballot: Ballot) -> Promise:
        records = self.records.list_records()
        return Promise(
            ballot, self.boot_id, self.is_voter, False, records, self._accepted_ballot, self._reconfiguration
        )

    def handle_request(self, request: LeaderRequest) -> list[Output]:
        if not request.epoch.emergency and request.epoch != self.epoch:
            return []
        if request.ballot < self.promised_ballot:
            return [Send((request.ballot.leader,), Reject(self.promised_ballot))]
        self.promised_ballot = request.ballot
        if not isinstance(request, Prepare | Lead):
            return self._cast_vote(request) if self.can_vote(request) else []
        if isinstance(request, Lead):
            self.records.add_records(request.records)
            if self.boot_id in request.admitted_boot_ids:
                self.is_voter |= not request.epoch.emergency
                if not request.records:
                    return []
        # The leader lacks this boot's promise, or sends its records until every member reports being a voter.
        return [Send((request.ballot.leader,), self.build_promise(request.ballot))]

    def _cast_vote(self, request: VoteRequest) -> list[Output]:
        if isinstance(request, Accept):
            self.records.add_records(build_records(request))
        else:
            self._accepted_ballot, self._reconfiguration = request.ballot, request.reconfiguration
        return [CastVote(request)]
