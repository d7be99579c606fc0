"""Sends and authenticates roster datagrams."""

import contextlib
from typing import NamedTuple

from cachetools import LRUCache
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.mesh.transport.link_table import Link, LinkTable, create_rate_limit
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.protocol import roster_datagrams, wire
from quakemesh.protocol.roster import Address
from quakemesh.protocol.roster_datagrams import RevocationNotice, RosterMessage
from quakemesh.protocol.wire import derive_link_key

_KEY_COUNT_MAX = 64
_DERIVATION_RATE_PER_S = 100.0
_DERIVATION_BURST = 300.0
# A replayed datagram can direct a notice at any address.
_NOTICE_RATE_PER_S = 2.0
_NOTICE_BURST = 16.0


class Contact(NamedTuple):
    """A peer, which need not be in this node's roster."""

    peer: int
    link_key: bytes
    address: Address | None
    network_key: bytes | None = None
    """The current or retired key of the network with which a restored server has authenticated."""


class RosterChannel:
    def __init__(self, table: LinkTable, key: SigningKey) -> None:
        self._table = table
        self._key = key
        # Keyed by membership: anyone can claim a new index, and must not evict a member's replay window.
        self._links: dict[bool, LRUCache[bytes, Link]] = {
            is_member: LRUCache(_KEY_COUNT_MAX) for is_member in (False, True)
        }
        self._counter = 0
        self._derivation_budget = TokenBucket(_DERIVATION_RATE_PER_S, _DERIVATION_BURST)
        self._notice_budget = TokenBucket(_NOTICE_RATE_PER_S, _NOTICE_BURST)

    def send_to_member(self, peer: int, message: RosterMessage) -> None:
        """Send to the confirmed address of `peer`, unless it is unknown or revoked."""
        if (link := self._table.open_link(peer)) is not None:
            self.send_to_contact(Contact(peer, link.key, link.address), message)

    def send_reply(self, contact: Contact, message: RosterMessage) -> None:
        """Only the server, which has no confirmed address, is answered at the source of its request."""
        if contact.network_key is None:
            self.send_to_member(contact.peer, message)
        else:
            self.send_to_contact(contact, message)

    def send_to_contact(self, contact: Contact, message: RosterMessage) -> None:
        table, public_key = self._table, bytes(self._key.verify_key)
        # The time of the first datagram is the session number.
        self._counter = (self._counter or table.clock.wall_ms % 2**31 << 32) + 1
        message = replace(message, counter=self._counter)
        payload = roster_datagrams.encode_datagram(contact.link_key, table.node_index, public_key, message)
        table.send_payload(contact.peer, contact.address, payload, type(message).__name__)

    def receive_datagram(self, payload: bytes, source: Address) -> tuple[Contact, RosterMessage] | None:
        """Return None for a replay, or beyond the sender's rate limit.

        Raises VerificationError unless the sender is a member, or claims an index beyond the roster.
        """
        roster = self._table.roster
        sender, public_key = roster_datagrams.decode_sender(payload)
        if sender < len(roster) and public_key != roster.get_public_key(sender):
            raise VerificationError(f"member {sender} does not have the key {public_key.hex()}")
        links = self._links[sender < len(roster)]
        link = links.get(public_key) or Link(
            sender, self._derive_key(public_key), None, 0, create_rate_limit()
        )
        message = roster_datagrams.decode_message(link.key, payload)
        links[public_key] = link
        network_key = public_key if public_key in roster.key_chain.keys else None
        if network_key is None and (message.counter is None or not link.register_counter(message.counter)):
            self._table.counters["dropped.replayed"] += 1
            return None
        if not self._table.take_token(link):
            return None
        return Contact(sender, link.key, source, network_key), replace(message, counter=None)

    def notify_revoked_sender(self, payload: bytes, source: Address) -> None:
        """Answer a mesh datagram that has been refused, if a revoked member has authenticated it."""
        roster, now = self._table.roster, self._table.clock.monotonic
        with contextlib.suppress(VerificationError):
            sender = wire.decode_header(payload).sender
            notice = RevocationNotice.from_roster(roster, sender) if roster.is_revoked(sender) else None
            if notice is not None and self._notice_budget.take_token(now):
                link_key = self._derive_key(roster.get_public_key(sender, allow_revoked=True))
                wire.verify_tag(link_key, payload)
                self.send_to_contact(Contact(sender, link_key, source), notice)

    def _derive_key(self, public_key: bytes) -> bytes:
        if not self._derivation_budget.take_token(self._table.clock.monotonic):
            raise VerificationError("too many roster datagrams have new keys")
        return derive_link_key(self._key.to_curve25519_private_key(), public_key)
