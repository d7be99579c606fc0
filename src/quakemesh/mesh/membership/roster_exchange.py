"""Decides when to offer, request and serve a roster.

Every acknowledgement names its sender's roster version, so two members that exchange a message converge
within a few round trips, whichever of them is behind. Members therefore use a roster as soon as they have it,
and need neither a common switch time nor the catalog.
"""

import math
import random
import zlib
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial

from cachetools import TTLCache
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.mesh.membership.paced_sender import PacedSender
from quakemesh.mesh.membership.roster_channel import Contact, RosterChannel
from quakemesh.mesh.membership.roster_download import RosterDownload
from quakemesh.mesh.timers import Scheduler, Timer
from quakemesh.mesh.transport.link_table import PATH_LIFETIME_S, LinkTable
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.roster import Address
from quakemesh.protocol.roster_datagrams import (
    EPOCH_PAGE_SIZE,
    FRAGMENT_BYTES,
    MANIFEST_INDEX,
    BlockFragment,
    BlockRequest,
    EpochPage,
    EpochRequest,
    RevocationNotice,
    RosterOffer,
)
from quakemesh.protocol.roster_transfer import Block, RosterBlocks

_OFFER_INTERVAL_S = 1.0
_OFFERED_PEER_COUNT_MAX = 256
_INTRODUCTION_COUNT = 3
_SOURCE_COUNT_MAX = 8
_REQUEST_TIMEOUT_S = 0.15
_TIMEOUT_COUNT_MAX = 40
_INSTALLATION_TIMEOUT_S = 30.0
# A third of the slowest supported uplink, so that serving a roster leaves room for an alert.
_FRAGMENT_RATE_PER_S = 40.0
_FRAGMENT_BURST = 64.0
_CANDIDATE_COUNT = 16


class RosterExchange:
    """`on_downloaded` gets the unverified blocks of a later roster."""

    def __init__(
        self,
        table: LinkTable,
        key: SigningKey,
        chain: EpochChain,
        scheduler: Scheduler,
        rng: random.Random,
        on_downloaded: Callable[[list[Block]], None],
    ) -> None:
        self.peer_version_max = 0
        self.on_revoked: Callable[[], None] = lambda: None
        self._table = table
        self._chain = chain
        self._rng = rng
        self._on_downloaded = on_downloaded
        self._channel = RosterChannel(table, key)
        self.notify_revoked_sender = self._channel.notify_revoked_sender
        self._own_blocks = RosterBlocks(table.roster)
        self._offered_peers: TTLCache[int, None] = TTLCache(
            _OFFERED_PEER_COUNT_MAX, _OFFER_INTERVAL_S, lambda: table.clock.monotonic
        )
        self._fragment_budget = TokenBucket(_FRAGMENT_RATE_PER_S, _FRAGMENT_BURST)
        self._candidate_budget = TokenBucket(_FRAGMENT_RATE_PER_S, _FRAGMENT_BURST)
        self._introduction_budget = TokenBucket(1 / _OFFER_INTERVAL_S, 1.0)
        self._download: RosterDownload | None = None
        self._sources: deque[Contact] = deque(maxlen=_SOURCE_COUNT_MAX)
        self._timeout_count = 0
        self._installation_deadline = -math.inf
        self._request_timer = Timer(scheduler, self._handle_timeout)
        self._sender = PacedSender(table.uplink, scheduler)

    def handle_peer_version(self, peer: int, roster_version: int) -> None:
        self.peer_version_max = max(self.peer_version_max, roster_version)
        if roster_version != self._table.roster.version:
            self._send_offer(peer)

    def handle_roster_changed(self, addresses_committee: bool) -> None:
        """A committee that the roster appoints prepares no ballot without it, so it gets the first offers."""
        table = self._table
        self._own_blocks, self._download = RosterBlocks(table.roster), None
        self._installation_deadline = -math.inf
        self._offered_peers.clear()
        self._sender.clear()
        cutoff_time = table.clock.monotonic - PATH_LIFETIME_S
        peers = [link.peer for link in table.links.values() if link.direct_time > cutoff_time]
        committee = self._chain.current.members if addresses_committee else ()
        for peer in committee:
            self._send_offer(peer)
        # Offers are not acknowledged, and a lost one would delay that ballot by two round trips.
        for peer in set(committee) - {table.node_index}:
            self._channel.send_to_member(peer, RosterOffer.from_roster(table.roster))
        for peer in peers[-_OFFERED_PEER_COUNT_MAX:]:
            self._sender.add_datagram(peer, partial(self._send_offer, peer))

    def send_introductions(self, suspects: Iterable[int]) -> None:
        """Offer the roster to a few earlier members that may be silent because theirs lacks this node."""
        table = self._table
        if table.roster.version == 1:
            return
        strangers = [
            peer
            for peer in suspects
            if peer < table.node_index and peer in table.links and table.links[peer].direct_time == -math.inf
        ]
        if strangers and self._introduction_budget.take_token(table.clock.monotonic):
            for peer in self._rng.sample(strangers, min(len(strangers), _INTRODUCTION_COUNT)):
                self._send_offer(peer)

    def receive_datagram(self, payload: bytes, source: Address) -> None:
        try:
            if (received := self._channel.receive_datagram(payload, source)) is None:
                return
            contact, message = received
            match message:
                case RosterOffer() if contact.network_key is not None:
                    self._channel.send_reply(contact, RosterOffer.from_roster(self._table.roster))
                case RosterOffer():
                    self._handle_offer(contact, message)
                case RevocationNotice():
                    message.verify_revocation(self._table.roster, self._table.node_index)
                    self.on_revoked()
                case BlockRequest():
                    self._serve_request(contact, message)
                case BlockFragment():
                    self._handle_fragment(contact, message)
                case EpochRequest() if contact.network_key is not None:
                    changes = self._chain.get_changes_after(message.epoch_number, EPOCH_PAGE_SIZE)
                    self._channel.send_reply(contact, EpochPage(message.epoch_number, tuple(changes)))
        except VerificationError:
            self._table.counters["dropped.unauthenticated"] += 1

    def _send_offer(self, peer: int) -> None:
        if peer not in self._offered_peers and peer != self._table.node_index:
            self._offered_peers[peer] = None
            self._channel.send_to_member(peer, RosterOffer.from_roster(self._table.roster))

    def _handle_offer(self, contact: Contact, offer: RosterOffer) -> None:
        roster = self._table.roster
        if offer.version <= roster.version:
            self.handle_peer_version(contact.peer, offer.version)
            return
        if contact.peer >= len(roster):
            offer.verify_signature(roster.key_chain)
        if self._download is None and self._table.clock.monotonic > self._installation_deadline:
            self._download, self._timeout_count = RosterDownload(offer, self._own_blocks), 0
            self._sources.clear()
            self._sources.append(contact)
            self._send_request(self._download)
        elif self._download is not None and offer == self._download.offer and contact not in self._sources:
            self._sources.append(contact)

    def _serve_request(self, contact: Contact, request: BlockRequest) -> None:
        table, own = self._table, self._own_blocks
        if contact.peer >= len(table.roster) and contact.network_key != table.roster.current_key:
            raise VerificationError(f"the unknown member {contact.peer} requested the roster")
        if request.version != table.roster.version:
            return
        is_urgent = self._is_request_urgent(contact.peer)
        budgets = [self._fragment_budget]
        if is_urgent:
            # The common budget is charged too, so the total rate stays the same, but cannot refuse them.
            budgets.append(self._candidate_budget)
        for block_index in request.block_indexes:
            if (contact.peer, block_index, 0) in self._sender:
                continue
            has_tokens = [budget.has_token(table.clock.monotonic) for budget in budgets]
            if not (has_tokens[-1] and MANIFEST_INDEX - len(own.pages) <= block_index < len(own.blocks)):
                return
            data = zlib.compress(
                own.blocks[block_index] if block_index >= 0 else (own.manifest, *own.pages)[~block_index]
            )
            parts = [data[start : start + FRAGMENT_BYTES] for start in range(0, len(data), FRAGMENT_BYTES)]
            for budget in budgets:
                budget.tokens -= len(parts)
            for index, part in enumerate(parts):
                fragment = BlockFragment(request.version, block_index, index, len(parts), part)
                send = partial(self._channel.send_reply, contact, fragment)
                # The key of the last fragment shows whether any of this block is still waiting.
                key = (contact.peer, block_index, len(parts) - 1 - index)
                self._sender.add_datagram(key, send, is_urgent)

    def _is_request_urgent(self, peer: int) -> bool:
        """After a revocation of its signers, an alert is issued and sent again, which needs the roster."""
        roster, committee = self._table.roster, self._chain.current.members
        topology = roster.topology
        if peer in committee or peer in topology.committee_ranking[:_CANDIDATE_COUNT]:
            return True
        if not any(map(roster.is_revoked, committee)):
            return False
        # An associator sends no emergency certificate while its roster lets revoked members form a majority.
        district = topology.get_district(peer)
        return district is not None and peer in topology.rank_associators(district)[:_CANDIDATE_COUNT]

    def _handle_fragment(self, contact: Contact, fragment: BlockFragment) -> None:
        download = self._download
        if download is None or fragment.version != download.offer.version or contact not in self._sources:
            return
        if not download.add_fragment(fragment):
            return
        if download.is_complete:
            self._download = None
            self._installation_deadline = self._table.clock.monotonic + _INSTALLATION_TIMEOUT_S
            self._on_downloaded(download.list_blocks())
        else:
            self._timeout_count = 0
            self._send_request(download)

    def _send_request(self, download: RosterDownload) -> None:
        self._channel.send_to_contact(self._sources[0], download.build_request())
        self._request_timer.cancel()
        self._request_timer.start(_REQUEST_TIMEOUT_S)

    def _handle_timeout(self) -> None:
        self._timeout_count += 1
        if self._download is None or self._timeout_count > _TIMEOUT_COUNT_MAX:
            self._download = None
        else:
            self._sources.rotate()
            self._send_request(self._download)
