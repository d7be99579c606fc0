"""Authenticated links: keys, addresses, replay windows and rate limits for each peer."""

import random
from collections import Counter
from dataclasses import dataclass, field

from cachetools import LRUCache
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.mesh.effects import Datagram
from quakemesh.protocol import wire
from quakemesh.protocol.messages import Message
from quakemesh.protocol.roster import Address, Roster

PEER_COUNT_MAX = 8192

_MESSAGE_RATE_PER_S = 200.0
_MESSAGE_BURST = 600.0
_INVALID_MESSAGE_COST = 20.0
_SOURCE_COUNT_MAX = 1024
_SESSION_COUNT_MAX = 4
_REPLAY_WINDOW = 256
_SESSION_SHIFT = 32


@dataclass(slots=True)
class _TokenBucket:
    updated_time: float
    tokens: float = _MESSAGE_BURST

    def has_token(self, now: float) -> bool:
        self.tokens = min(_MESSAGE_BURST, self.tokens + (now - self.updated_time) * _MESSAGE_RATE_PER_S)
        self.updated_time = now
        return self.tokens >= 1


@dataclass(slots=True)
class _Link:
    """The high half of a counter is a random session number, so a restart is not taken for a replay."""

    key: bytes
    address: Address | None
    counter: int
    bucket: _TokenBucket
    unconfirmed_address: Address | None = None
    # For each session: the highest counter received, and a bitmap of the counters at and below it.
    windows: dict[int, tuple[int, int]] = field(default_factory=dict)

    def register_counter(self, counter: int) -> bool:
        """Return False if `counter` was received before, or is too old to tell."""
        session = counter >> _SESSION_SHIFT
        highest, bitmap = self.windows.get(session, (counter, 0))
        if counter > highest:
            bitmap = (bitmap << min(counter - highest, _REPLAY_WINDOW)) % (1 << _REPLAY_WINDOW)
            highest = counter
        if highest - counter >= _REPLAY_WINDOW or bitmap >> (highest - counter) & 1:
            return False
        self.windows.pop(session, None)
        self.windows[session] = (highest, bitmap | 1 << (highest - counter))
        if len(self.windows) > _SESSION_COUNT_MAX:
            del self.windows[next(iter(self.windows))]
        return True


class Links:
    def __init__(
        self,
        roster: Roster,
        node_index: int,
        key: SigningKey,
        clock: Clock,
        rng: random.Random,
        counters: Counter[str],
    ) -> None:
        self._roster = roster
        self._node_index = node_index
        self._private_key = key.to_curve25519_private_key()
        self._clock = clock
        self._rng = rng
        self._counters = counters
        self._links: LRUCache[int, _Link] = LRUCache(PEER_COUNT_MAX)
        self._failing_sources: LRUCache[Address, _TokenBucket] = LRUCache(_SOURCE_COUNT_MAX)
        self.outbox: list[Datagram] = []

    def replace_roster(self, roster: Roster) -> None:
        """Forget the links of members whose record changed, which includes revocation."""
        for peer in list(self._links):
            if peer >= len(roster) or roster.get_member(peer) != self._roster.get_member(peer):
                del self._links[peer]
        self._roster = roster

    def send_message(self, peer: int, message: Message, needs_ack: bool) -> int | None:
        """Append the datagram to `outbox` and return its counter, or None if `peer` has no valid key."""
        try:
            link = self._links.get(peer) or self._links.setdefault(peer, self._create_link(peer))
        except VerificationError:
            return None
        link.counter += 1
        payload = wire.encode_datagram(
            link.key, wire.Header(self._node_index, link.counter, needs_ack), message
        )
        message_type = type(message).__name__
        for address in (link.address, link.unconfirmed_address):
            if address is not None:
                self.outbox.append(Datagram(peer, address, payload, message_type))
                self._counters["sent." + message_type] += 1
        return link.counter

    def receive_datagram(self, payload: bytes, source: Address) -> tuple[wire.Header, Message] | None:
        """Return the authenticated content of `payload`, or count why it was dropped and return None."""
        now = self._clock.monotonic
        try:
            header = wire.decode_header(payload)
            link = self._authenticate_sender(header.sender, payload, source)
        except VerificationError:
            self._counters["dropped.unauthenticated"] += 1
            return None
        if not link.register_counter(header.counter):
            self._counters["dropped.replayed"] += 1
            return None
        if not link.bucket.has_token(now):
            self._counters["dropped.rate_limited"] += 1
            return None
        link.bucket.tokens -= 1
        if source != link.address:
            # A source address is not authenticated, so the old one stays in use until `confirm_address`.
            link.unconfirmed_address = source
        try:
            message = wire.decode_message(payload)
        except VerificationError:
            self.penalize_peer(header.sender)
            return None
        self._counters["received." + type(message).__name__] += 1
        return header, message

    def confirm_address(self, peer: int, address: Address) -> None:
        """Record that `peer` acknowledged a recent datagram from `address`."""
        link = self._links[peer]
        link.address, link.unconfirmed_address = address, None

    def penalize_peer(self, peer: int) -> None:
        """Count an invalid message, and charge its verification to the rate limit of `peer`."""
        self._counters["dropped.invalid"] += 1
        if link := self._links.get(peer):
            link.bucket.tokens -= _INVALID_MESSAGE_COST

    def _authenticate_sender(self, sender: int, payload: bytes, source: Address) -> _Link:
        if link := self._links.get(sender):
            wire.verify_tag(link.key, payload)
            return link
        # Deriving a key costs a hundred tag checks, so failed attempts are limited for each source.
        now = self._clock.monotonic
        bucket = self._failing_sources.get(source) or _TokenBucket(now)
        if sender == self._node_index or not bucket.has_token(now):
            raise VerificationError(f"refused sender {sender} at {source}")
        try:
            link = self._create_link(sender)
            wire.verify_tag(link.key, payload)
        except VerificationError:
            bucket.tokens -= _INVALID_MESSAGE_COST
            self._failing_sources[source] = bucket
            raise
        self._links[sender] = link
        return link

    def _create_link(self, peer: int) -> _Link:
        key = wire.derive_link_key(self._private_key, self._roster.get_public_key(peer))
        counter = self._rng.getrandbits(_SESSION_SHIFT - 1) << _SESSION_SHIFT
        return _Link(key, self._roster.get_address(peer), counter, _TokenBucket(self._clock.monotonic))
