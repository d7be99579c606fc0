"""Asks the *witnesses*, the best committee candidates, whether this member's epoch is still the current one.

The members alone cannot tell: those that know of a successor may be down, or may have lost their disks.
"""

import math

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.local_member import LocalMember
from quakemesh.protocol.epoch_chain import compute_epoch_id
from quakemesh.protocol.messages import Inventory

_QUERY_INTERVAL_S = 2.0
ANSWER_AGE_S_MAX = 3 * _QUERY_INTERVAL_S


class Witnesses:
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
        self._query_time = -math.inf

    def poll_confirmations(self) -> list[bool]:
        """Return for each witness whether it has just reported this member's epoch, and keep asking."""
        now, epoch = self._clock.monotonic, self._member.chain.current
        witnesses = self._member.roster.topology.witnesses
        if now - self._query_time >= _QUERY_INTERVAL_S:
            self._query_time = now
            # An inventory makes whichever node is behind catch up.
            inventory = Inventory(epoch.number, self._events.list_inventory(), needs_reply=True)
            self._channel.broadcast(witnesses, Inventory, inventory)
        return list(map(self.has_confirmed_epoch, witnesses))

    def has_confirmed_epoch(self, peer: int) -> bool:
        return peer == self._member.node_index or (
            self._detector.has_answered_since(peer, self._clock.monotonic - ANSWER_AGE_S_MAX)
            and self._channel.get_peer_epoch(peer) == compute_epoch_id(self._member.chain.current)
        )
