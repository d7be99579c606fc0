"""Authenticated datagrams between members, each on the best known path: direct, or through relays."""

import math
import random
from collections import Counter
from collections.abc import Callable

from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.mesh.transport.datagram_relay import DatagramRelay
from quakemesh.mesh.transport.hole_puncher import HolePuncher
from quakemesh.mesh.transport.link_table import PATH_LIFETIME_S, Link, LinkTable
from quakemesh.mesh.transport.link_table import PEER_COUNT_MAX as PEER_COUNT_MAX
from quakemesh.mesh.transport.path_maintainer import PathMaintainer
from quakemesh.mesh.transport.path_validator import PathValidator
from quakemesh.protocol import frames, wire
from quakemesh.protocol.messages import Heartbeat, Message, Ping
from quakemesh.protocol.roster import Address, Roster

_PATH_TIMEOUT_S_MIN = 0.1
_DIRECT_SILENCE_S_MAX = 1.0
_COPY_WAIT_S_MAX = 1.0
_PROBE_TYPES = (Ping.__name__, Heartbeat.__name__)

_Received = tuple[wire.Header, Message]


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
        self._clock = clock
        self._counters = counters
        self.table = table = LinkTable(roster, node_index, key, clock, rng, counters)
        self.uplink = table.uplink
        self._validator = PathValidator(table, key)
        self._relay = DatagramRelay(table, self._validator)
        self._puncher = HolePuncher(table, self._validator, self._relay)
        self.paths = PathMaintainer(table, self._validator, self._puncher)
        self.on_refused: Callable[[bytes, Address], None] = lambda payload, source: None
        self.received_via: int | None = None
        """The `via` with which the latest result of `receive_datagram` was sent."""
        self.get_path_timeout_s: Callable[[int], float] = lambda peer: 0.0
        """Returns how long a peer may leave a request unanswered before its other paths are tried."""

    def replace_roster(self, roster: Roster) -> None:
        self.table.replace_roster(roster)

    def send_message(
        self,
        peer: int,
        message: Message,
        needs_ack: bool,
        via: int | None = None,
        is_redundant: bool = False,
    ) -> int | None:
        """Append the datagram to `table.outbox` and return its counter, or None if `peer` has no valid key.

        With `via`, the datagram goes only through that member, and changes the default path at neither end.
        If it `is_redundant` too, it does so only while both uplinks are idle.
        """
        table = self.table
        if (link := table.open_link(peer)) is None:
            return None
        link.counter = counter = link.counter + 1
        link.sent_time = self._clock.monotonic
        payload = wire.encode_datagram(link.key, wire.Header(table.node_index, counter, needs_ack), message)
        if via is not None:
            self._relay.send_request(frames.RelayRequest(peer, payload, True, is_redundant), [via])
        elif table.relay_assignment.is_needed or link.relay is not None:
            self._send_on_paths(link, payload, type(message).__name__)
            if needs_ack:
                link.expect_answer(self._clock.monotonic)
        else:
            self._send_directly(link, payload, type(message).__name__)
        return counter

    def receive_datagram(self, payload: bytes, source: Address) -> _Received | None:
        """Return the authenticated message in `payload`, or None if it has none or was dropped."""
        self.received_via = None
        try:
            header = wire.decode_header(payload)
            link = self.table.authenticate_sender(header.sender, payload, source)
        except VerificationError:
            self._counters["dropped.unauthenticated"] += 1
            self.on_refused(payload, source)
            return None
        if not link.register_counter(header.counter):
            self._counters["dropped.replayed"] += 1
            if source == link.address:
                # A relayed copy was faster, but the direct path works.
                link.direct_time = self._clock.monotonic
            return None
        link.direct_time, link.unanswered_since = self._clock.monotonic, math.inf
        if source != link.address:
            link.unconfirmed_address = source
        try:
            if wire.has_frame(payload):
                received = self._handle_frame(link, wire.decode_frame(payload), source)
            else:
                received = self._decode_message(link, header, payload)
        except VerificationError:
            self._reject_datagram(link)
            return None
        if source != link.address:
            self._validator.challenge_source(link)
        return received

    def is_heard_directly(self, peer: int) -> bool:
        link = self.table.links.get(peer)
        return link is not None and self._clock.monotonic - link.direct_time < _DIRECT_SILENCE_S_MAX

    def get_sent_time(self, peer: int) -> float:
        return link.sent_time if (link := self.table.links.get(peer)) else -math.inf

    def is_relayed(self, peer: int) -> bool:
        """Return whether datagrams for `peer` probably take two hops."""
        table = self.table
        link = table.links.get(peer) if table.relay_assignment.is_needed else None
        return link is not None and not (
            table.families.is_reachable(peer) or link.has_direct_path(self._clock.monotonic)
        )

    def confirm_address(self, peer: int, address: Address) -> None:
        """Record that `peer` acknowledged a recent datagram. The `address` of a relay is ignored."""
        link = self.table.links[peer]
        if link.unconfirmed_address is not None and address in (link.address, link.unconfirmed_address):
            link.set_address(address)

    def penalize_peer(self, peer: int) -> None:
        """Count an invalid message, and charge its verification to the rate limit of `peer`."""
        self.table.penalize_peer(peer)

    def _send_directly(self, link: Link, payload: bytes, message_type: str) -> None:
        self.table.send_payload(link.peer, link.address, payload, message_type)
        if link.unconfirmed_address is not None:
            self.table.send_payload(link.peer, link.unconfirmed_address, payload, message_type)

    def _send_on_paths(self, link: Link, payload: bytes, message_type: str) -> None:
        """The first path is always used, and so is a direct one that worked lately: one loss is likelier
        than its failure. The others carry copies while their uplinks are idle.
        """
        paths, now = self._select_paths(link), self._clock.monotonic
        if message_type in _PROBE_TYPES and (wait_s := now - link.unanswered_since) > _COPY_WAIT_S_MAX:
            # The peer has probably failed, so the copies back off exponentially.
            if now - link.copied_time < wait_s / 2:
                paths[1:] = [relay for relay in paths[1:] if relay is None and link.has_direct_path(now)]
            else:
                link.copied_time = now
        for index, relay in enumerate(paths):
            if relay is not None:
                self._relay.send_request(frames.RelayRequest(link.peer, payload, False, index > 0), [relay])
            elif not index or link.has_direct_path(now) or self.table.uplink.is_idle:
                self._send_directly(link, payload, message_type)

    def _select_paths(self, link: Link) -> list[int | None]:
        """Return the relays to send through, with None for the direct path."""
        table, now = self.table, self._clock.monotonic
        is_reachable = table.families.is_reachable(link.peer)
        wait_s, timeout_s = max(0.0, now - link.unanswered_since), self.get_path_timeout_s(link.peer)
        miss_count = int(wait_s / max(_PATH_TIMEOUT_S_MIN, timeout_s))
        if not miss_count and link.has_direct_path(now):
            return [None]
        if not miss_count and now - link.relayed_time < PATH_LIFETIME_S:
            may_be_open = is_reachable or now - link.direct_time < PATH_LIFETIME_S
            return [link.relay, None] if may_be_open else [link.relay]
        if link.relay is None and is_reachable and not self._puncher.is_behind_own_router(link.address):
            return [None]
        last_relay = None if link.relay is None or table.is_unanswered(link.relay) else link.relay
        relays = dict.fromkeys((last_relay, *table.select_relays(link.peer)))
        usable = [relay for relay in relays if relay not in (None, link.peer, table.node_index)]
        paths = [None, *usable] if is_reachable or link.has_direct_path(now) else [*usable, None]
        # The paths take turns at being first, so that a failed one is left even while no uplink is idle.
        turn = miss_count % len(paths)
        return paths[turn:] + paths[:turn]

    def _decode_message(self, link: Link, header: wire.Header, payload: bytes) -> _Received | None:
        if not self.table.take_token(link):
            return None
        message = wire.decode_message(payload)
        self._counters["received." + type(message).__name__] += 1
        return header, message

    def _reject_datagram(self, link: Link) -> None:
        # Frames are decoded before the rate limit applies, so this bounds the debt of the bucket.
        if self.table.take_token(link):
            self.penalize_peer(link.peer)

    def _handle_frame(self, link: Link, frame: frames.Frame, source: Address) -> _Received | None:
        """Relayed traffic has its own rate limits: it must not displace the messages of the relay itself."""
        match frame:
            case frames.RelayedDatagram():
                return self._receive_relayed(link, frame)
            case frames.RelayRequest():
                self._relay.handle_request(link, frame)
            case frames.PathChallenge() if self.table.take_token(link):
                self.table.send_frame(link, frames.PathResponse(frame.token, source), source)
                self._relay.register_client(link)
            case frames.PathResponse() if self.table.take_token(link):
                self._validator.handle_response(link, frame, source)
                self._relay.flush_queue(link)
        return None

    def _receive_relayed(self, relay: Link, frame: frames.RelayedDatagram) -> _Received | None:
        payload = frame.payload
        header = wire.decode_header(payload)
        try:
            if (link := self._relay.open_link_for(header.sender, relay)) is None:
                raise VerificationError(f"no link to sender {header.sender}")
            wire.verify_tag(link.key, payload)
        except VerificationError:
            # The relay cannot check the inner tag, so it is not penalized.
            self._counters["dropped.unauthenticated"] += 1
            return None
        if not link.register_counter(header.counter):
            self._counters["dropped.redundant"] += 1
            if not frame.is_explicit and relay.peer in self.table.roster.gateway_indexes:
                # A home was faster this time, but its uplink would fill.
                link.relay = relay.peer
            return None
        if frame.is_explicit:
            self.received_via = relay.peer
        else:
            link.relay, link.relayed_time = relay.peer, self._clock.monotonic
            link.unanswered_since = math.inf
        try:
            return self._handle_relayed_content(link, header, frame, relay.peer)
        except VerificationError:
            self._reject_datagram(link)
            return None

    def _handle_relayed_content(
        self, link: Link, header: wire.Header, frame: frames.RelayedDatagram, relay: int
    ) -> _Received | None:
        if not wire.has_frame(frame.payload):
            if not frame.is_explicit:
                self._puncher.handle_relayed_message(link, relay)
            return self._decode_message(link, header, frame.payload)
        offer = wire.decode_frame(frame.payload)
        if not isinstance(offer, frames.AddressOffer):
            raise VerificationError(f"a {type(offer).__name__} cannot be relayed")
        if self.table.take_token(link):
            self._puncher.handle_offer(link, offer, relay)
        return None
