"""Sends datagrams through other members, and forwards theirs.

A relay sends one datagram for one, and never a larger one. It sends only to the roster address of a
reachable member or to an address that has answered a challenge, so it cannot be aimed at an outsider.
"""

import math
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

from cachetools import LRUCache

from quakemesh.errors import VerificationError
from quakemesh.mesh.transport.link_table import PATH_LIFETIME_S, Link, LinkTable
from quakemesh.mesh.transport.path_validator import PathValidator
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.protocol import wire
from quakemesh.protocol.frames import RelayedDatagram, RelayRequest
from quakemesh.protocol.messages import Announcement, Heartbeat, Ping

SENDER_BURST = 1500.0

_SENDER_RATE_PER_S = 500.0
_TOTAL_RATE_PER_S = 10_000.0
_TOTAL_BURST = 20_000.0
_SENDER_COUNT_MAX = 1024
_REGISTRATION_LIFETIME_S = 4 * PATH_LIFETIME_S
_QUEUED_COUNT_MAX = 256
_QUEUED_AGE_S_MAX = 1.0
# A probe that waits longer is missed anyway.
_EXPENDABLE_QUEUE_S_MAX = 0.25
# For all senders together, while the uplink is full. That many probes take a tenth of it.
_EXPENDABLE_RATE_PER_S = 120.0
_EXPENDABLE_BURST = 48.0
# A relayed frame, which has no tag, is an address offer.
_EXPENDABLE_TAGS = (None, Ping.__struct_config__.tag, Heartbeat.__struct_config__.tag)


def _is_expendable(payload: bytes, header: wire.Header) -> bool:
    """A certificate that can start an alarm is sent at least once with a request for acknowledgement."""
    tag = wire.peek_message_tag(payload)
    return tag in _EXPENDABLE_TAGS or (tag == Announcement.__struct_config__.tag and not header.needs_ack)


class _QueuedFrame(NamedTuple):
    target: int
    frame: RelayedDatagram
    received_time: float


class DatagramRelay:
    def __init__(self, table: LinkTable, validator: PathValidator) -> None:
        self._table = table
        self._validator = validator
        self._total_bucket = TokenBucket(_TOTAL_RATE_PER_S, _TOTAL_BURST)
        self._expendable_bucket = TokenBucket(_EXPENDABLE_RATE_PER_S, _EXPENDABLE_BURST)
        self._sender_buckets: LRUCache[int, TokenBucket] = LRUCache(_SENDER_COUNT_MAX)
        self._admission_times: LRUCache[int, float] = LRUCache(_SENDER_COUNT_MAX)
        self._queue: deque[_QueuedFrame] = deque(maxlen=_QUEUED_COUNT_MAX)

    def send_request(self, request: RelayRequest, relays: Iterable[int]) -> None:
        table = self._table
        for relay in relays:
            if request.is_redundant and not table.uplink.is_idle:
                table.counters["dropped.congested"] += 1
            elif relay != request.target and (link := table.open_link(relay)):
                table.send_frame(link, request, link.address)

    def register_client(self, link: Link) -> None:
        """Validate the address of a peer that may need datagrams forwarded to it."""
        if not self._is_address_trusted(link):
            self._validator.challenge_source(link)

    def handle_request(self, sender: Link, request: RelayRequest) -> None:
        table, now = self._table, self._table.clock.monotonic
        header = wire.decode_header(request.payload)
        if header.sender != sender.peer:
            raise VerificationError(f"member {sender.peer} asked to relay the datagram of another member")
        if not self._admit_request(request, header):
            table.counters["dropped.congested"] += 1
            return
        bucket = self._sender_buckets.get(sender.peer)
        if bucket is None:
            bucket = self._sender_buckets[sender.peer] = TokenBucket(_SENDER_RATE_PER_S, SENDER_BURST)
        if not (bucket.take_token(now) and self._total_bucket.take_token(now)):
            table.counters["dropped.rate_limited"] += 1
            return
        self.register_client(sender)
        target = self.open_link_for(request.target, sender)
        frame = RelayedDatagram(request.payload, request.is_explicit)
        if target is None or not self._forward_frame(target, frame):
            table.counters["dropped.unroutable"] += 1

    def open_link_for(self, peer: int, requester: Link) -> Link | None:
        """Return the link to `peer`, and charge the derivation of a new key to `requester`."""
        table = self._table
        return table.open_link(peer) if peer in table.links or table.take_token(requester) else None

    def flush_queue(self, link: Link) -> None:
        """Forward the frames that were waiting for the address of `link` to be validated."""
        cutoff_time = self._table.clock.monotonic - _QUEUED_AGE_S_MAX
        while self._queue and self._queue[0].received_time < cutoff_time:
            self._queue.popleft()
        if self._is_address_trusted(link):
            for queued in [queued for queued in self._queue if queued.target == link.peer]:
                self._queue.remove(queued)
                self._table.send_frame(link, queued.frame, link.address)

    def _admit_request(self, request: RelayRequest, header: wire.Header) -> bool:
        """A full uplink still takes a few probes of each sender, so one sender cannot block the others."""
        uplink, now = self._table.uplink, self._table.clock.monotonic
        if request.is_redundant:
            return uplink.is_idle
        if uplink.queue_s <= _EXPENDABLE_QUEUE_S_MAX or not _is_expendable(request.payload, header):
            return True
        is_due = now - self._admission_times.get(header.sender, -math.inf) >= _EXPENDABLE_QUEUE_S_MAX
        if not (is_due and self._expendable_bucket.take_token(now)):
            return False
        self._admission_times[header.sender] = now
        return True

    def _forward_frame(self, target: Link, frame: RelayedDatagram) -> bool:
        """Return whether `frame` was sent or queued."""
        now, is_trusted = self._table.clock.monotonic, self._is_address_trusted(target)
        if is_trusted and self._has_probably_failed(target) and not self._table.uplink.is_idle:
            self._table.counters["dropped.congested"] += 1
        elif is_trusted:
            self._table.send_frame(target, frame, target.address)
        if (target.unconfirmed_address or not is_trusted) and now - target.direct_time < PATH_LIFETIME_S:
            self._queue.append(_QueuedFrame(target.peer, frame, now))
            self._validator.challenge_source(target)
            return True
        return is_trusted

    def _has_probably_failed(self, link: Link) -> bool:
        """A home that has missed its keepalives gets a datagram only if its router keeps mappings longer."""
        silence_s = self._table.clock.monotonic - link.direct_time
        return silence_s >= PATH_LIFETIME_S and not self._table.roster.is_reachable[link.peer]

    def _is_address_trusted(self, link: Link) -> bool:
        table = self._table
        silence_s = table.clock.monotonic - link.direct_time
        if link.validated_time > -math.inf and silence_s < _REGISTRATION_LIFETIME_S:
            return True
        roster = table.roster
        return bool(roster.is_reachable[link.peer]) and link.address == roster.get_address(link.peer)
