"""Runs the consensus core: verifies its inputs, supplies its timeouts and executes its outputs."""

import math

from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.archive_merger import ArchiveMerger
from quakemesh.mesh.consensus.batch_linker import BatchLinker
from quakemesh.mesh.consensus.core.acceptor import Acceptor
from quakemesh.mesh.consensus.core.leader import Leader
from quakemesh.mesh.consensus.core.outputs import CastVote, Output, VoteRequest
from quakemesh.mesh.consensus.core.replica import Replica
from quakemesh.mesh.consensus.election import Election
from quakemesh.mesh.consensus.event_merging import is_expired_merge
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.mesh.consensus.paging import PageBuffer, PagedT, split_pages
from quakemesh.mesh.consensus.request_filter import RequestFilter, has_standbys
from quakemesh.mesh.consensus.tally import Tally
from quakemesh.mesh.consensus.verification import (
    verify_ballot,
    verify_endorsements,
    verify_participants,
    verify_records,
    verify_request,
)
from quakemesh.mesh.consensus.witnesses import Witnesses
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import PhaseTracker
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.messages import (
    Accept,
    Accepted,
    Lead,
    LeaderRequest,
    LinkRequest,
    LinkVote,
    Prepare,
    Promise,
    Reconfiguration,
    ReconfigurationAccepted,
    Reject,
    Resignation,
)
from quakemesh.protocol.versions import compute_issuer_id

RETENTION_S = 120.0
"""Longer than one quake can be proposed: its onsets span at most 75 s, and each is proposed for 30 s."""

_BALLOT_TICK_MS = 50
# These are multiples of the timeout, counted from the latest answer to a request.
_EXCLUSION_RATIO = 0.5
# One retransmission. Unlike the exclusion of a voter, this one repeats no round.
_URGENT_PROMISE_RATIO = 0.25
_STALL_RATIO = 2.0


class Driver:
    def __init__(
        self,
        member: LocalMember,
        boot_id: int,
        planner: EventPlanner,
        clock: Clock,
        channel: Channel,
        detector: FailureDetector,
        majority_monitor: MajorityMonitor,
        phase: PhaseTracker,
        routes: Routes,
        events: EventTable,
        witnesses: Witnesses,
    ) -> None:
        self._member = member
        self._planner = planner
        self._clock = clock
        self._channel = channel
        self._detector = detector
        self._events = events
        self._witnesses = witnesses
        self._replica = Replica(member.node_index, Acceptor(boot_id, member.chain.current))
        self._election = Election(self._replica, clock, channel, detector, majority_monitor, phase, routes)
        self._linker = BatchLinker(member, clock, channel, detector.health, events)
        self._merger = ArchiveMerger(member, clock, channel, events, self._linker)
        self._filter = RequestFilter(
            self._replica, self._election, planner, self._merger, clock, majority_monitor, routes
        )
        self._tally = Tally(member, clock, channel, detector, events)
        self._pages = PageBuffer()
        self._epoch_time = self._expiry_time = clock.monotonic
        self._quake_time = math.inf
        self._has_kept_turn = False
        self._followed_leader: Leader | None = None
        self._answer_times: dict[tuple[LeaderRequest, int], float] = {}

    @property
    def leader_index(self) -> int:
        return self._replica.acceptor.promised_ballot.leader

    @property
    def is_busy(self) -> bool:
        """If so, `run_step` must be called again within a fraction of the timeout."""
        leader = self._replica.leader
        is_planning = leader is not None and (
            self._planner.has_pending_updates() or (self._merger.is_busy and not leader.epoch.emergency)
        )
        is_waiting = self._filter.has_requests or self._election.is_awaiting_turn or bool(self._answer_times)
        return is_planning or is_waiting

    def has_leader(self, is_emergency: bool) -> bool:
        return self._election.has_leader(is_emergency)

    def handle_request(self, sender: int, request: LeaderRequest) -> None:
        if sender != request.ballot.leader:
            raise VerificationError(f"node {sender} sent a ballot of node {request.ballot.leader}")
        verify_participants(request, sender, self._member.node_index)
        if isinstance(request, Accept) and (vote := request.leader_vote):
            request = replace(request, leader_vote=None)
            self.handle_votes(sender, Accepted(request, (vote,)))
        if not isinstance(request, Lead):
            self._add_request(request)
        elif lead := self._assemble_pages(sender, request):
            self._add_request(lead)

    def handle_votes(self, sender: int, accepted: Accepted) -> None:
        request = accepted.request
        is_current = request.epoch.emergency or request.epoch == self._member.chain.current
        if is_current and not self._events.has_certificate(request):
            verify_participants(request, sender, self._member.node_index)
            if not self._tally.add_votes(request, accepted.votes):
                self._add_request(request)

    def handle_reply(self, sender: int, reply: Promise | Reject | ReconfigurationAccepted) -> None:
        if (leader := self._replica.leader) is None or sender not in leader.epoch.members:
            return
        match reply:
            case Reject() if reply.ballot > leader.ballot:
                verify_ballot(reply.ballot, self._clock.wall_ms)
                self._replica.handle_reject(reply)
                self._election.record_ballot(reply.ballot, leader.epoch.emergency, is_prepared=False)
            case Promise() if reply.ballot == leader.ballot:
                if reply.reconfiguration and not leader.epoch.emergency:
                    verify_endorsements(self._member.roster, leader.epoch, reply.reconfiguration)
                if promise := self._assemble_pages(sender, reply):
                    self._execute_outputs(self._replica.handle_promise(sender, promise))
            case ReconfigurationAccepted() if reply.ballot == leader.ballot and leader.reconfiguration_round:
                self._tally.add_votes(leader.reconfiguration_round, (reply.vote,))

    def handle_link_message(self, sender: int, message: LinkRequest | LinkVote) -> None:
        if isinstance(message, LinkVote):
            self._linker.handle_vote(sender, message)
        elif sender == self.leader_index and {sender, self._member.node_index} <= set(message.epoch.members):
            self._linker.handle_request(sender, message)

    def handle_resignation(self, sender: int, resignation: Resignation) -> None:
        self._election.handle_resignation(sender, resignation.ballot)

    def run_step(self, is_quake_waiting: bool) -> None:
        self._quake_time = min(self._quake_time, self._clock.monotonic) if is_quake_waiting else math.inf
        self._update_replica()
        self._answer_requests()
        self._update_leadership(is_quake_waiting)
        self._check_majority()
        self._announce_resignation()

    def propose_alerts(self) -> None:
        replica, leader = self._replica, self._replica.leader
        if leader is None or not leader.is_prepared:
            return
        if not self._election.may_propose(leader.epoch, self._clock.monotonic - self._quake_time):
            return
        issuer_id = compute_issuer_id(leader.epoch, leader.ballot)
        records, is_emergency = replica.list_records(), leader.epoch.emergency
        alerts = self._planner.plan_alerts(
            self._clock.wall, issuer_id, is_emergency, records, list(leader.rounds)
        )
        is_idle = not alerts and self._quake_time == math.inf
        if is_idle and self._planner.may_merge and not is_emergency:
            alerts = self._merger.plan_alerts(issuer_id, records, leader.rounds)
        for alert in alerts:
            self._execute_outputs(replica.propose_alert(alert, self._planner.list_released_ids()))
            self._check_majority()

    def propose_reconfiguration(self, reconfiguration: Reconfiguration) -> None:
        # A new epoch needs a new ballot, which must not delay an alert.
        if self._quake_time == math.inf:
            self._execute_outputs(self._replica.propose_reconfiguration(reconfiguration))

    def send_lead(self) -> None:
        self._execute_outputs(self._replica.send_lead())

    def _assemble_pages(self, sender: int, page: PagedT) -> PagedT | None:
        if (message := self._pages.add_page(sender, page)) is None:
            return None
        is_sender_regular = sender in self._member.chain.current.members
        return replace(message, records=verify_records(message.records, is_sender_regular))

    def _add_request(self, request: LeaderRequest) -> None:
        node_index = self._member.node_index
        if not isinstance(request, Accept) or node_index in self._tally.list_missing_voters(request):
            verify_request(self._member.roster, request, self._clock.wall_ms)
            if isinstance(request, Accept):
                self._merger.fetch_unknown_event(request)
            self._filter.add_request(request)
            self._update_replica()
            self._answer_requests()

    def _answer_requests(self) -> None:
        acceptor = self._replica.acceptor
        for request in self._filter.pop_supported_requests(self._quake_time):
            self._execute_outputs(self._replica.handle_request(request))
            if request.ballot == acceptor.promised_ballot:
                is_emergency = has_standbys(request.epoch, acceptor.epoch)
                self._election.record_ballot(request.ballot, is_emergency, not isinstance(request, Prepare))

    def _update_replica(self) -> None:
        """Pass on the changes of the epoch chain and of the event table, and the expiry of old state."""
        replica, now = self._replica, self._clock.monotonic
        if replica.acceptor.epoch != self._member.chain.current:
            replica.change_epoch(self._member.chain.current)
            self._election.handle_epoch_changed()
            self._epoch_time = now
        is_recovering = not replica.acceptor.is_voter and replica.node_index in replica.acceptor.epoch.members
        if is_recovering and now - self._epoch_time >= RETENTION_S:
            self._execute_outputs(replica.end_recovery(self._witnesses.poll_confirmations()))
        if now - self._expiry_time >= RETENTION_S:
            replica.acceptor.records.expire_records()
            self._expiry_time = now
        for request in list(replica.leader.rounds.values()) if replica.leader else ():
            if self._events.has_certificate(request):
                replica.finish_round(request.alert.event_id)

    def _update_leadership(self, is_quake_waiting: bool) -> None:
        leader = self._replica.leader
        epoch = self._election.select_epoch(
            self._clock.monotonic - self._quake_time, self._planner.has_uncertified_quake()
        )
        if leader and leader.is_prepared and not is_quake_waiting:
            self._has_kept_turn = False
        if leader is None or leader.epoch != epoch:
            self._replica.step_down()
            # The others wait for this leader until its turn ends, so it replaces failed members itself.
            # It does so again only after that ballot has succeeded.
            keeps_turn = (
                bool(leader and epoch and leader.epoch.emergency and epoch.emergency)
                and not self._has_kept_turn
            )
            if (keeps_turn or self._election.is_own_turn(epoch, self._quake_time)) and epoch:
                self._has_kept_turn = keeps_turn
                self._start_ballot(epoch)
        elif leader.is_prepared and leader.has_later_boot() and not (is_quake_waiting or leader.rounds):
            self._start_ballot(leader.epoch)

    def _announce_resignation(self) -> None:
        """The members promise no rival while they trust this leader, and only a new quake shortens that."""
        leader, previous = self._replica.leader, self._followed_leader
        if leader is None and previous is not None:
            others = [member for member in previous.epoch.members if member != self._member.node_index]
            self._channel.broadcast(others, Resignation, Resignation(previous.ballot))
        if leader is None or leader.is_prepared or previous is not None:
            self._followed_leader = leader

    def _start_ballot(self, epoch: Epoch) -> None:
        # A counter that follows the clock usually exceeds every earlier one without first being rejected.
        self._execute_outputs(self._replica.start_ballot(epoch, self._clock.wall_ms // _BALLOT_TICK_MS))
        if leader := self._replica.leader:
            self._election.record_ballot(leader.ballot, epoch.emergency, is_prepared=False)
            self._member.counters["ballots.emergency" if epoch.emergency else "ballots.regular"] += 1

    def _check_majority(self) -> None:
        """Exclude the members that hold up a unanimous phase, and step down if a majority does not answer."""
        now, leader = self._clock.monotonic, self._replica.leader
        phases = self._list_open_phases(leader) if leader else []
        self._answer_times = {
            (key := (request, len(missing))): self._answer_times.get(key, now) for request, missing in phases
        }
        for request, missing in phases:
            timeout_count = (now - self._answer_times[request, len(missing)]) / self._election.get_timeout_s()
            if timeout_count >= _STALL_RATIO:
                self._replica.step_down()
            elif request.epoch.emergency or isinstance(request, Prepare):
                is_urgent = isinstance(request, Prepare) and self._quake_time < math.inf
                is_late = timeout_count >= (_URGENT_PROMISE_RATIO if is_urgent else _EXCLUSION_RATIO)
                if failed := [
                    member for member in missing if is_late or self._election.is_absent(member, request.epoch)
                ]:
                    self._execute_outputs(self._replica.exclude_members(failed))

    def _list_open_phases(self, leader: Leader) -> list[tuple[LeaderRequest, list[int]]]:
        """Return each request of `leader` that awaits answers, with the members that have given none."""
        if not leader.is_prepared:
            return [(Prepare(leader.epoch, leader.ballot), leader.list_awaited_members())]
        requests: list[VoteRequest | None] = [*leader.rounds.values(), leader.reconfiguration_round]
        return [(request, self._tally.list_missing_voters(request)) for request in requests if request]

    def _execute_outputs(self, outputs: list[Output]) -> None:
        for output in outputs:
            if isinstance(output, CastVote):
                self._tally.cast_vote(output.request)
                continue
            if isinstance(output.message, Accept) and is_expired_merge(output.message.alert):
                # The leader's vote repeats the request, and its uplink limits the rate of these.
                continue
            message, recipients = output.message, sorted(output.recipients, key=self._detector.get_silence_s)
            if isinstance(message, Accept) and CastVote(message) in outputs:
                message = replace(message, leader_vote=self._tally.sign_request(message))
            event_id = message.alert.event_id if isinstance(message, Accept) else None
            pages = split_pages(message) if isinstance(message, Promise | Lead) else [message]
            for index, page in enumerate(pages):
                self._channel.broadcast(recipients, (type(message), event_id, index), page)
