"""Collects the votes for batches of links. They need no ballot, because no two of them can conflict."""

import math

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.local_health import LocalHealth
from quakemesh.mesh.local_member import LocalMember
from quakemesh.protocol.alerts import LinkBatch, LinkCertificate, Vote
from quakemesh.protocol.event_ids import get_event_time
from quakemesh.protocol.links import BATCH_EVENT_COUNT_MAX, compute_batch_id, verify_batch
from quakemesh.protocol.messages import LinkAnnouncement, LinkRequest, LinkVote
from quakemesh.protocol.votes import NULL_BALLOT, sign_vote, verify_vote
from quakemesh.seismology.types import PICK_AGE_S_MAX

# A batch that is not full waits this long for more groups.
_COLLECTION_S = 0.5


class BatchLinker:
    """The leader has one request at a time, so the batches build no queue on its uplink."""

    def __init__(
        self, member: LocalMember, clock: Clock, channel: Channel, health: LocalHealth, events: EventTable
    ) -> None:
        self._member = member
        self._clock = clock
        self._channel = channel
        self._health = health
        self._events = events
        self._groups: dict[str, tuple[str, ...]] = {}
        """The groups that await a certificate, by each of their IDs."""
        self._request: LinkRequest | None = None
        self._votes: dict[int, Vote] = {}
        self._send_time = -math.inf

    @property
    def is_busy(self) -> bool:
        return bool(self._groups)

    @property
    def is_full(self) -> bool:
        return len(self._groups) >= 2 * BATCH_EVENT_COUNT_MAX

    def add_group(self, group: tuple[str, ...]) -> None:
        self._groups.update(dict.fromkeys(group, group))

    def send_request(self) -> None:
        """Request the votes for the next batch, or those that are overdue. Only the leader calls it."""
        epoch, elapsed_s = self._member.chain.current, self._clock.monotonic - self._send_time
        request = self._request
        if request is None:
            is_due = len(self._groups) >= BATCH_EVENT_COUNT_MAX or elapsed_s >= _COLLECTION_S
        else:
            is_due = elapsed_s >= self._health.timeout_s
        if not (self._groups and is_due):
            return
        if request is None or request.epoch != epoch or not self._is_fresh(request.batch):
            self._request = request = LinkRequest(epoch, self._build_batch())
            self._votes = {}
        self._send_time = self._clock.monotonic
        for member in epoch.members:
            if member not in self._votes:
                self._channel.send(member, request)

    def handle_request(self, leader: int, request: LinkRequest) -> None:
        """Vote unless an ID may still warn. A link to a cancelled event would end that warning."""
        member, now = self._member, self._clock.wall
        verify_batch(request.batch)
        event_ids = {event_id for group in request.batch.groups for event_id in group}
        if (
            request.epoch == member.chain.current
            and self._is_fresh(request.batch)
            and max(map(get_event_time, event_ids)) < now - PICK_AGE_S_MAX
            and not any(
                entry.alert.event_id in event_ids and entry.alert.is_live(now) for entry in self._events
            )
        ):
            vote = sign_vote(member.key, member.node_index, request.epoch, NULL_BALLOT, request.batch)
            self._channel.send(leader, LinkVote(compute_batch_id(request.batch), vote))

    def handle_vote(self, sender: int, reply: LinkVote) -> None:
        if (request := self._request) is None or reply.batch_id != compute_batch_id(request.batch):
            return
        if reply.vote.node_index != sender:
            raise VerificationError(f"node {sender} sent a vote of node {reply.vote.node_index}")
        verify_vote(self._member.roster, reply.vote, request.epoch, NULL_BALLOT, request.batch)
        self._votes[sender] = reply.vote
        if len(self._votes) >= request.epoch.majority:
            certificate = LinkCertificate(request.batch, request.epoch, tuple(self._votes.values()))
            # The other members' readers are busy with the IDs that are still to be linked.
            self._channel.broadcast(request.epoch.members, reply.batch_id, LinkAnnouncement(certificate))
            certified = set(request.batch.groups)
            self._groups = {key: group for key, group in self._groups.items() if group not in certified}
            self._request = None

    def _is_fresh(self, batch: LinkBatch) -> bool:
        return self._clock.is_fresh(batch.issued_time_ms / 1000)

    def _build_batch(self) -> LinkBatch:
        groups, event_ids = [], set[str]()
        for group in self._groups.values():
            if event_ids.isdisjoint(group) and len(event_ids) + len(group) <= BATCH_EVENT_COUNT_MAX:
                groups.append(group)
                event_ids.update(group)
        return LinkBatch(self._clock.wall_ms, tuple(groups))
