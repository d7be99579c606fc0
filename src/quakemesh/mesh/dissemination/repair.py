"""Repairs gaps in the event table and the epoch chain, by comparing inventories with peers.

The lower tier requests each exchange, from one peer for each digest. A node that is too slow to keep up
therefore causes less repair traffic, not more.
"""

import heapq
import math
from collections import deque
from collections.abc import Container

from cachetools import LRUCache

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.announcements import announce_entry
from quakemesh.mesh.dissemination.event_table import is_superseded
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.messages import EPOCH_CHANGE_COUNT_MAX, EpochUpdate, Heartbeat, Inventory, Role
from quakemesh.protocol.topology import REPLICA_COUNT

_EXCHANGE_INTERVAL_S = 0.4
_EXCLUSION_INTERVAL_S = 4.0
_RECENT_AGE_S_MAX = 120.0
_OLD_CERTIFICATE_COUNT_MAX = 3
_CACHE_SIZE = 64
# For all senders and digests together. Each inventory can bring a certificate, so a few are enough.
_REQUEST_RATE_PER_S = 20.0
_REQUEST_BURST = 40.0


class Repair(NodePart):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._request_times: LRUCache[tuple[int, int], float] = LRUCache(_CACHE_SIZE)
        self._search_times: LRUCache[tuple[int, Epoch], float] = LRUCache(_CACHE_SIZE)
        self._response_times: LRUCache[int, float] = LRUCache(_CACHE_SIZE)
        self._request_budget = TokenBucket(_REQUEST_RATE_PER_S, _REQUEST_BURST)
        self._upstream_digests: deque[int] = deque(maxlen=REPLICA_COUNT)
        self.is_synchronized = False
        """Whether this process has, at some time, held the same versions as a replica above it."""
        self._channel.get_event_digest, self._channel.on_peer_digest = (
            lambda: self._events.digest,
            self._upstream_digests.append,
        )

    def update_synchronization(self) -> None:
        """Call this after every input, since the next version makes the digests differ again."""
        if not self.is_synchronized and self._events.digest in self._upstream_digests:
            self.is_synchronized = not any(entry.is_delivery_pending for entry in self._events)

    def compare_digest(self, sender: int, heartbeat: Heartbeat) -> None:
        digest = (heartbeat.epoch_number, heartbeat.event_digest)
        if digest == (self._member.chain.current.number, self._events.digest):
            return
        if heartbeat.role in (Role.AGGREGATOR, Role.ASSOCIATOR):
            self._channel.send(sender, self._member.build_heartbeat(self._events.digest, Role.MEMBER))
        elif heartbeat.role is Role.COMMITTEE or sender in self._detector.suspects:
            # A gateway that is behind cannot wait, and a suspect may never answer.
            self.send_inventory(sender)
        elif (elapsed_s := self._get_elapsed_s(self._request_times.get(digest))) >= _EXCHANGE_INTERVAL_S:
            # Peers that keep offering the digest, and never answer, must not keep the others excluded.
            if elapsed_s >= _EXCLUSION_INTERVAL_S:
                self._request_times[digest] = self._clock.monotonic
            if self._request_budget.take_token(self._clock.monotonic):
                self.send_inventory(sender)

    def send_inventory(self, peer: int, needs_reply: bool = True, omitted_ids: Container[str] = ()) -> None:
        """`peer` sends the certificates of `omitted_ids` again."""
        if peer != self._member.node_index:
            entries = tuple(
                item for item in self._events.list_inventory() if item.event_id not in omitted_ids
            )
            inventory = Inventory(self._member.chain.current.number, entries, needs_reply)
            self._channel.send_reliably(peer, Inventory, inventory)

    def request_epochs(self, peer: int, epoch_number: int) -> None:
        """Ask for the changes after the last known epoch up to `epoch_number`.

        The acknowledgement shows a later roster.
        """
        if not self._member.chain.list_epochs(epoch_number):
            epoch_number = self._member.chain.find_known_number(epoch_number)
        inventory = Inventory(epoch_number, self._events.list_inventory(), True)
        self._channel.send_reliably(peer, Inventory, inventory)

    def request_predecessors(self, peer: int, epoch: Epoch) -> None:
        """Ask for the changes before that of `epoch`. A `peer` that lacks them repeats its answer."""
        if self._get_elapsed_s(self._search_times.get((peer, epoch))) >= _EXCHANGE_INTERVAL_S:
            self._search_times[peer, epoch] = self._clock.monotonic
            self.request_epochs(peer, epoch.number - 1 - EPOCH_CHANGE_COUNT_MAX)

    def handle_inventory(self, sender: int, inventory: Inventory) -> None:
        if changes := self._member.chain.get_changes_after(inventory.epoch_number, EPOCH_CHANGE_COUNT_MAX):
            # The sender answers with a new inventory, and can then verify the certificates.
            self._channel.send_reliably(sender, EpochUpdate, EpochUpdate(tuple(changes)))
        elif self._get_elapsed_s(self._response_times.get(sender)) >= _EXCHANGE_INTERVAL_S:
            self._send_missing_certificates(sender, inventory)
            if inventory.needs_reply and (
                inventory.epoch_number > self._member.chain.current.number
                or any(map(self._events.is_missing, inventory.entries))
            ):
                self.send_inventory(sender, needs_reply=False)

    def _get_elapsed_s(self, start_time: float | None) -> float:
        """Return the time since `start_time`, divided by the slowdown so that congestion spaces exchanges."""
        return (
            math.inf
            if start_time is None
            else (self._clock.monotonic - start_time) / self._detector.health.slowdown
        )

    def _send_missing_certificates(self, peer: int, inventory: Inventory) -> None:
        is_congested = self._detector.health.is_congested
        versions = {(entry.event_id, entry.is_emergency): entry.version for entry in inventory.entries}
        old_entries = []
        for entry in self._events:
            if not is_superseded(entry.certificate, versions):
                self._response_times[peer] = self._clock.monotonic
                is_urgent = entry.can_start_warning(self._clock)
                if is_urgent or self._clock.wall - entry.alert.issued_time < _RECENT_AGE_S_MAX:
                    # A peer that has just returned is still a suspect, and may not ask again in time.
                    needs_ack = not is_congested and (is_urgent or peer not in self._detector.suspects)
                    announce_entry(self._channel, [peer], Role.MEMBER, entry, needs_ack)
                elif not is_congested:
                    old_entries.append(entry)
        # An overloaded peer falls behind, and would fall further if its repair traffic grew with the gap.
        # A version of an event that the peer knows comes first, since it may end a warning there.
        known_ids = {entry.event_id for entry in inventory.entries}
        for entry in heapq.nlargest(
            _OLD_CERTIFICATE_COUNT_MAX,
            old_entries,
            lambda entry: (entry.alert.event_id in known_ids, entry.alert.issued_time),
        ):
            announce_entry(self._channel, [peer], Role.MEMBER, entry, needs_ack=False)
