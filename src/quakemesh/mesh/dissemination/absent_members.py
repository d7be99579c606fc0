"""Finds the members of a cell that have not acknowledged a live alert, and repeats it."""

import math
from collections.abc import Callable, Iterable
from itertools import filterfalse

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.member_sender import MemberSender
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.roles.candidates import RESULT_AGE_S_MAX
from quakemesh.protocol.messages import Role
from quakemesh.protocol.topology import REPLICA_COUNT, Ranking

DIGEST_INTERVAL_S = 2.0
"""Load does not lengthen this: an interval that begins at the peak of a quake could outlast its alert."""
_DIGEST_COUNT_MAX = 4


class AbsentMembers(NodePart):
    def __init__(
        self, context: NodeContext, sender: MemberSender, list_live_entries: Callable[[], list[TableEntry]]
    ) -> None:
        super().__init__(context)
        self._sender = sender
        self._list_live_entries = list_live_entries
        # In the order in which they get the next digest.
        self._absent_members: list[int] = []
        self._sent_times: dict[int, float] = {}
        self._repetition_timer = self._scheduler.create_timer(self._repeat_live_entries)

    def expect_answers(self, members: Iterable[int]) -> None:
        """Record that `members` have been asked to acknowledge a live version."""
        sent_times = self._sent_times | dict.fromkeys(members, self._clock.monotonic)
        self._sent_times = {peer: sent_times[peer] for peer in sent_times.keys() & self._member.cell_members}
        position = self._routes.get_own_route(Role.AGGREGATOR).get_own_position()
        self._repetition_timer.start(DIGEST_INTERVAL_S * (position + 1) / REPLICA_COUNT)

    def handle_suspects_changed(self) -> None:
        """Send the digest to members that have answered again, so that they request what they missed."""
        if self._list_live_entries():
            self._update_members(self._detector.suspects.intersection(self._member.cell_members))
        else:
            self._absent_members.clear()

    def _is_absent(self, member: int) -> bool:
        """A suspicion is not enough to tell, since a pause or a dropout of this node discards it."""
        return not self._detector.has_answered_since(member, self._sent_times.get(member, -math.inf))

    def _update_members(self, candidates: Iterable[int]) -> None:
        self._send_digests(list(filterfalse(self._is_absent, self._absent_members)))
        new_members = sorted(filter(self._is_absent, set(candidates).difference(self._absent_members)))
        self._absent_members = [*filter(self._is_absent, self._absent_members), *new_members]
        self._probe_through_members(new_members)

    def _probe_through_members(self, absent_members: list[int]) -> None:
        """A member without a pick sends nothing, and so notices no failed link to an aggregator."""
        if not absent_members or self._detector.health.is_congested:
            return
        if self._member.node_index in (aggregators := self._routes.list_own_aggregators()):
            # The other aggregators have tried their own links.
            answering = filterfalse(self._is_absent, self._member.cell_members)
            relays = [peer for peer in answering if peer not in aggregators] or self._list_outside_relays()
            self._probes.request_indirect_results(absent_members, relays, RESULT_AGE_S_MAX)

    def _list_outside_relays(self) -> Ranking:
        """In a large network they are the district's standby associators, which do not carry the alert."""
        if self._member.is_network_small:
            return self._member.chain.current.members
        return self._routes.get_own_route(Role.ASSOCIATOR).ranking[REPLICA_COUNT:]

    def _repeat_live_entries(self) -> None:
        """A node does not notice the end of a dropout, and its next heartbeat may be too late."""
        if not (entries := self._list_live_entries()):
            return
        self._repetition_timer.start(DIGEST_INTERVAL_S)
        self._update_members(filterfalse(self._may_still_answer, self._member.cell_members))
        absent = self._absent_members
        # However many are absent, the shares of the aggregators reach each one in every interval.
        own_share = set(self._routes.list_cell_share(rotation=0)).intersection(absent)
        if not self._channel.uplink.is_idle:
            self._send_digests(sorted(own_share))
        else:
            # On a busy host, each of the three hops of a digest's exchange can wait for seconds.
            for entry in entries:
                self._sender.send_entry(entry, sorted(own_share), needs_ack=False)
        self._send_digests([peer for peer in absent[:_DIGEST_COUNT_MAX] if peer not in own_share])
        self._probe_through_members(absent[:_DIGEST_COUNT_MAX])
        self._absent_members = absent[_DIGEST_COUNT_MAX:] + absent[:_DIGEST_COUNT_MAX]

    def _may_still_answer(self, member: int) -> bool:
        """Load stretches a timeout to 10 s, within which a dropout can end."""
        detector = self._detector
        wait_s = min(detector.get_wait_s(member), detector.get_silence_s(member))
        return detector.is_awaited(member) and wait_s < DIGEST_INTERVAL_S

    def _send_digests(self, members: list[int]) -> None:
        if members and self._member.node_index in self._routes.list_own_aggregators():
            for member in members:
                self._channel.send(member, self._member.build_heartbeat(self._events.digest, Role.MEMBER))
