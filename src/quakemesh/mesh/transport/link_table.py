"""The state kept for each peer (key, replay window, rate limit, path), and the outbox."""

import math
import random
from collections import Counter, OrderedDict
from dataclasses import dataclass, field

from cachetools import LRUCache
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.mesh.effects import Datagram
from quakemesh.mesh.transport.address_families import AddressFamilies
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.mesh.transport.uplink import Uplink
from quakemesh.protocol import wire
from quakemesh.protocol.frames import Frame
from quakemesh.protocol.relay_assignment import RelayAssignment
from quakemesh.protocol.roster import Address, Roster

PEER_COUNT_MAX = 8192
PATH_LIFETIME_S = 28.0
"""Some routers drop a UDP mapping that has been idle for 30 s."""
RESPONSE_TIMEOUT_S = 1.0

_WORKING_RELAY_COUNT_MIN = 2
_MESSAGE_RATE_PER_S = 200.0
_MESSAGE_BURST = 600.0
_INVALID_MESSAGE_COST = 20.0
_SOURCE_COUNT_MAX = 1024
_SESSION_COUNT_MAX = 4
_REPLAY_WINDOW = 256
_REPLAY_MASK = (1 << _REPLAY_WINDOW) - 1
_SESSION_SHIFT = 32


def create_rate_limit() -> TokenBucket:
    return TokenBucket(_MESSAGE_RATE_PER_S, _MESSAGE_BURST)


@dataclass(slots=True)
class Link:
    """The high half of a counter is a random session number, so a restart is not taken for a replay."""

    peer: int
    key: bytes
    address: Address | None
    counter: int
    bucket: TokenBucket
    # For each session: the highest counter received, and a bitmap of the counters at and below it.
    windows: dict[int, tuple[int, int]] = field(default_factory=dict)
    unconfirmed_address: Address | None = None
    """A new source. Source addresses can be forged, so `address` stays in use until this one answers."""
    sent_time: float = -math.inf
    """When a message was last sent."""
    direct_time: float = -math.inf
    """When a datagram last arrived directly."""
    relay: int | None = None
    """The relay through which a datagram last arrived, at `relayed_time`."""
    relayed_time: float = -math.inf
    unanswered_since: float = math.inf
    copied_time: float = -math.inf
    """When a probe last took all paths, after a long silence."""
    needs_lookup: bool = False
    """Whether an answer was requested since the last lookup."""
    challenged_time: float = -math.inf
    validated_time: float = -math.inf
    """When `address` last answered a `PathChallenge`."""
    next_offer_time: float = -math.inf
    offer_interval_s: float = 0.0

    def register_counter(self, counter: int) -> bool:
        """Return False if `counter` was received before, or is too old to tell."""
        windows, session = self.windows, counter >> _SESSION_SHIFT
        highest, bitmap = windows.get(session, (counter, 0))
        age = highest - counter
        if age < 0:
            window = counter, ((bitmap << -age) & _REPLAY_MASK | 1 if -age < _REPLAY_WINDOW else 1)
        elif age >= _REPLAY_WINDOW or bitmap >> age & 1:
            return False
        else:
            window = highest, bitmap | 1 << age
        if len(windows) > 1:
            windows.pop(session, None)
        windows[session] = window
        if len(windows) > _SESSION_COUNT_MAX:
            del windows[next(iter(windows))]
        return True

    def has_direct_path(self, now: float) -> bool:
        return now - self.direct_time < PATH_LIFETIME_S and self.direct_time >= self.relayed_time

    def expect_answer(self, now: float) -> None:
        self.unanswered_since, self.needs_lookup = min(self.unanswered_since, now), True

    def set_address(self, address: Address | None) -> None:
        if address != self.address:
            self.address, self.validated_time = address, -math.inf
        self.unconfirmed_address = None


class LinkTable:
    """`links` is ordered from the least to the most recently used."""

    def __init__(
        self,
        roster: Roster,
        node_index: int,
        key: SigningKey,
        clock: Clock,
        rng: random.Random,
        counters: Counter[str],
    ) -> None:
        self.roster = roster
        self.relay_assignment = RelayAssignment(roster)
        self.families = AddressFamilies(roster, node_index)
        self.node_index = node_index
        self.clock = clock
        self.counters = counters
        self.links: OrderedDict[int, Link] = OrderedDict()
        self.outbox: list[Datagram] = []
        self.uplink = Uplink(clock, node_index in roster.gateway_indexes)
        self._private_key = key.to_curve25519_private_key()
        self.rng = rng
        self._failing_sources: LRUCache[Address, TokenBucket] = LRUCache(_SOURCE_COUNT_MAX)

    def replace_roster(self, roster: Roster) -> None:
        """Close the links of revoked or replaced members, and adopt the changed addresses of `roster`."""
        families = self.families
        seed_addresses = {peer: families.get_seed_address(peer) for peer in self.links}
        families.replace_roster(roster)
        for peer, link in list(self.links.items()):
            if peer >= len(roster) or roster.is_revoked(peer):
                del self.links[peer]
            elif roster.get_public_key(peer) != self.roster.get_public_key(peer):
                # A restored server has given the index to another member.
                del self.links[peer]
            elif (address := families.get_seed_address(peer)) != seed_addresses[peer] or (
                link.address and not families.may_use_address(peer, link.address)
            ):
                link.set_address(address)
        self.roster, self.relay_assignment = roster, RelayAssignment(roster)

    def select_relays(self, peer: int) -> tuple[int, ...]:
        return self.select_working_relays(peer) or self.families.select_relays(self.relay_assignment, peer)

    def select_working_relays(self, peer: int) -> tuple[int, ...]:
        """A cell shares its relays, so this node's keepalives show which of them reach another member."""
        assignment, get_cell = self.relay_assignment, self.roster.topology.get_cell
        relays = assignment.select_relays(self.node_index)
        if get_cell(peer) != get_cell(self.node_index) or relays != assignment.select_relays(peer):
            return ()
        if self.needs_spare_relays():
            relays += assignment.select_spare_relays(self.node_index)
        return tuple(filter(self._is_relay_working, relays))[: len(assignment.select_relays(peer))]

    def needs_spare_relays(self) -> bool:
        relays = self.relay_assignment.select_relays(self.node_index)
        failed_count = sum(map(self.is_unanswered, relays))
        return failed_count > 0 and len(relays) - failed_count < _WORKING_RELAY_COUNT_MIN

    def is_unanswered(self, peer: int) -> bool:
        link = self.links.get(peer)
        return link is not None and self.clock.monotonic - link.unanswered_since >= RESPONSE_TIMEOUT_S

    def open_link(self, peer: int) -> Link | None:
        """Return the link to `peer`, created if necessary, or None if `peer` has no valid key."""
        if link := self.links.get(peer):
            self.links.move_to_end(peer)
            return link
        try:
            return self._store_link(self._create_link(peer))
        except VerificationError:
            return None

    def authenticate_sender(self, sender: int, payload: bytes, source: Address) -> Link:
        """Return the link to `sender`, or raise VerificationError if `payload` is not from it."""
        if link := self.links.get(sender):
            wire.verify_tag(link.key, payload)
            self.links.move_to_end(sender)
            return link
        # Deriving a key costs a hundred tag checks, so failed attempts are limited for each source.
        bucket = self._failing_sources.get(source) or create_rate_limit()
        if not bucket.has_token(self.clock.monotonic):
            raise VerificationError(f"refused sender {sender} at {source}")
        try:
            link = self._create_link(sender)
            wire.verify_tag(link.key, payload)
        except VerificationError:
            bucket.tokens -= _INVALID_MESSAGE_COST
            self._failing_sources[source] = bucket
            raise
        return self._store_link(link)

    def take_token(self, link: Link) -> bool:
        """Charge one datagram to the rate limit of `link`, or count it as dropped and return False."""
        if link.bucket.take_token(self.clock.monotonic):
            return True
        self.counters["dropped.rate_limited"] += 1
        return False

    def penalize_peer(self, peer: int) -> None:
        self.counters["dropped.invalid"] += 1
        if link := self.links.get(peer):
            link.bucket.tokens -= _INVALID_MESSAGE_COST

    def encode_frame(self, link: Link, frame: Frame) -> bytes:
        link.counter += 1
        return wire.encode_frame(link.key, self.node_index, link.counter, frame)

    def send_frame(self, link: Link, frame: Frame, address: Address | None) -> None:
        self.send_payload(link.peer, address, self.encode_frame(link, frame), type(frame).__name__)

    def send_payload(self, peer: int, address: Address | None, payload: bytes, message_type: str) -> None:
        if address is not None:
            self.outbox.append(Datagram(peer, address, payload, message_type))
            self.uplink.add_datagram(payload)
            self.counters["sent." + message_type] += 1

    def _is_relay_working(self, relay: int) -> bool:
        link = self.links.get(relay)
        is_heard = link is not None and self.clock.monotonic - link.direct_time < PATH_LIFETIME_S
        return is_heard and not self.is_unanswered(relay)

    def _create_link(self, peer: int) -> Link:
        if peer == self.node_index:
            raise VerificationError(f"member {peer} has no link to itself")
        key = wire.derive_link_key(self._private_key, self.roster.get_public_key(peer))
        self.counters["computed.link_key"] += 1
        counter = self.rng.getrandbits(_SESSION_SHIFT - 1) << _SESSION_SHIFT
        return Link(peer, key, self.families.get_seed_address(peer), counter, create_rate_limit())

    def _store_link(self, link: Link) -> Link:
        self.links[link.peer] = link
        if len(self.links) > PEER_COUNT_MAX:
            self.links.popitem(last=False)
        return link
