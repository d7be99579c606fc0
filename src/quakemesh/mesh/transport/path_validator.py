"""Tests whether a peer receives datagrams at an address, and learns this node's own public address."""

import hashlib
import hmac

from nacl.signing import SigningKey

from quakemesh.mesh.transport.link_table import Link, LinkTable
from quakemesh.protocol.frames import PATH_TOKEN_BYTES, PathChallenge, PathResponse, is_ipv6
from quakemesh.protocol.roster import Address

_CHALLENGE_INTERVAL_S = 0.05
_TOKEN_PERIOD_S = 10.0
# If two peers reach each other by both protocols, they must settle on the same one.
_IPV6_PREFERENCE_S = 1.0


def _is_ipv6_beside_ipv4(address: Address | None, other: Address | None) -> bool:
    return address is not None and other is not None and is_ipv6(address) and not is_ipv6(other)


class PathValidator:
    """A token is a keyed hash of peer, address and time, so a challenge in flight needs no state."""

    def __init__(self, table: LinkTable, key: SigningKey) -> None:
        self._table = table
        self._token_key = hashlib.blake2b(bytes(key), person=b"quakemesh path").digest()
        self.public_address = table.roster.get_address(table.node_index)
        """The source address of this node, as one of its relays last saw it."""
        self.local_address: Address | None = None
        """The address of this node on its LAN. The runtime sets it."""

    def challenge_address(self, link: Link, address: Address | None) -> None:
        token = self._compute_token(link, address, self._table.clock.monotonic)
        self._table.send_frame(link, PathChallenge(token), address)

    def challenge_source(self, link: Link) -> None:
        """Challenge the address from which the peer last sent, unless that was just done."""
        now = self._table.clock.monotonic
        is_preferred = _is_ipv6_beside_ipv4(link.unconfirmed_address, link.address)
        if is_preferred or now - link.challenged_time >= _CHALLENGE_INTERVAL_S:
            link.challenged_time = now
            self.challenge_address(link, link.unconfirmed_address or link.address)
            if _is_ipv6_beside_ipv4(link.address, link.unconfirmed_address):
                self.challenge_address(link, link.address)

    def handle_response(self, link: Link, response: PathResponse, source: Address) -> None:
        now = self._table.clock.monotonic
        tokens = (self._compute_token(link, source, sent_time) for sent_time in (now, now - _TOKEN_PERIOD_S))
        if not any(hmac.compare_digest(token, response.token) for token in tokens):
            self._table.counters["dropped.unsolicited"] += 1
            return
        if _is_ipv6_beside_ipv4(link.address, source) and now - link.validated_time < _IPV6_PREFERENCE_S:
            link.unconfirmed_address = None
            return
        link.set_address(source)
        link.validated_time = link.next_offer_time = now
        link.offer_interval_s = 0.0
        if self._can_observe_public_address(link.peer, source, response.observed_address):
            self.public_address = response.observed_address

    def _can_observe_public_address(self, peer: int, source: Address, observed_address: Address) -> bool:
        table, assignment = self._table, self._table.relay_assignment
        relays = assignment.select_relays(table.node_index) + assignment.select_fallback_relays(
            table.node_index
        )
        is_on_same_lan = observed_address == self.local_address and source != table.roster.get_address(peer)
        return peer in relays and not is_on_same_lan and is_ipv6(observed_address) != table.families.has_ipv4

    def _compute_token(self, link: Link, address: Address | None, sent_time: float) -> bytes:
        content = repr((link.peer, address, sent_time // _TOKEN_PERIOD_S)).encode()
        return hashlib.blake2b(content, key=self._token_key, digest_size=PATH_TOKEN_BYTES).digest()
