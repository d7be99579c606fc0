"""Replaces a relayed path with a direct one.

Two peers exchange addresses through a relay and challenge each other. The first challenge is dropped by the
receiver's router but opens the sender's, so the second passes. Offers are repeated only while relayed traffic
arrives, and with exponential backoff, because they never succeed across a symmetric NAT.
"""

from collections.abc import Iterable

from quakemesh.mesh.transport.datagram_relay import DatagramRelay
from quakemesh.mesh.transport.link_table import Link, LinkTable
from quakemesh.mesh.transport.path_validator import PathValidator
from quakemesh.protocol.frames import AddressOffer, RelayRequest
from quakemesh.protocol.roster import Address

_OFFER_INTERVAL_S_MIN = 1.0
_OFFER_INTERVAL_S_MAX = 300.0
_OFFER_INTERVAL_RATIO = 4


class HolePuncher:
    def __init__(self, table: LinkTable, validator: PathValidator, relay: DatagramRelay) -> None:
        self._table = table
        self._validator = validator
        self._relay = relay

    def start_exchange(self, link: Link, relays: Iterable[int]) -> bool:
        """Send an offer through `relays`, or return False if the backoff of `link` has not expired."""
        if self._table.clock.monotonic < link.next_offer_time:
            return False
        self._send_offer(link, relays, needs_reply=True)
        return True

    def handle_relayed_message(self, link: Link, relay: int) -> None:
        """A first message also goes to the last known address, which opens the sender's router.

        A challenge of the sender's last known address then needs no offer, and costs `relay` nothing.
        """
        if self._table.clock.monotonic < link.next_offer_time:
            return
        if link.offer_interval_s or link.address is None:
            self._send_offer(link, [relay], needs_reply=True, is_redundant=True)
        else:
            self._extend_backoff(link)
            self._validator.challenge_address(link, link.address)

    def handle_offer(self, link: Link, offer: AddressOffer, relay: int) -> None:
        for address in self._table.families.select_offered_addresses(link.peer, offer):
            self._validator.challenge_address(link, address)
        if self.is_behind_own_router(offer.public_address) and offer.local_address != offer.public_address:
            # Many routers do not return a datagram from the LAN to the LAN (no hairpinning).
            self._validator.challenge_address(link, offer.local_address)
        if offer.needs_reply:
            self._send_offer(link, [relay], needs_reply=False)

    def is_behind_own_router(self, address: Address | None) -> bool:
        own_address = self._validator.public_address
        return address is not None and own_address is not None and address[0] == own_address[0]

    def _extend_backoff(self, link: Link) -> None:
        if (now := self._table.clock.monotonic) >= link.next_offer_time:
            interval_s = _OFFER_INTERVAL_RATIO * link.offer_interval_s or _OFFER_INTERVAL_S_MIN
            link.offer_interval_s = min(_OFFER_INTERVAL_S_MAX, interval_s)
            link.next_offer_time = now + link.offer_interval_s

    def _send_offer(
        self, link: Link, relays: Iterable[int], needs_reply: bool, is_redundant: bool = False
    ) -> None:
        validator = self._validator
        if validator.public_address is None:
            return
        self._extend_backoff(link)
        offer = AddressOffer(
            validator.public_address, validator.local_address, needs_reply, self._table.families.ipv6_address
        )
        request = RelayRequest(link.peer, self._table.encode_frame(link, offer), False, is_redundant)
        self._relay.send_request(request, dict.fromkeys(relays))
