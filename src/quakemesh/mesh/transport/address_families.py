"""Decides between IPv4 and IPv6 for each peer.

Relays and roles are reached by IPv4, which nearly every home has. IPv6 carries what would otherwise be
relayed: the traffic between two homes behind NAT, and that of a home without IPv4.
"""

from quakemesh.protocol.frames import AddressOffer, is_ipv6
from quakemesh.protocol.relay_assignment import RelayAssignment
from quakemesh.protocol.roster import Address, Roster


class AddressFamilies:
    def __init__(self, roster: Roster, node_index: int) -> None:
        self._node_index = node_index
        self.ipv6_address: Address | None = None
        """This member's global address. The runtime sets it."""
        self.replace_roster(roster)

    def replace_roster(self, roster: Roster) -> None:
        self._roster = roster
        self.has_ipv4 = not roster.is_ipv6_only(self._node_index)

    def get_seed_address(self, peer: int) -> Address | None:
        return self._roster.get_address(peer) if self.has_ipv4 else self._roster.get_ipv6_address(peer)

    def is_reachable(self, peer: int) -> bool:
        """Return whether `peer` accepts this member's unsolicited datagrams."""
        return bool(self._roster.is_reachable[peer]) and (self.has_ipv4 or self._roster.has_ipv6(peer))

    def may_use_address(self, peer: int, address: Address) -> bool:
        """A link to a relay must keep the IPv4 mapping open, and must be found again after a change."""
        roster = self._roster
        if not (self.has_ipv4 and is_ipv6(address)):
            return self.has_ipv4 or is_ipv6(address)
        return roster.is_ipv6_only(peer) or not (
            roster.is_reachable[peer] or roster.is_reachable[self._node_index]
        )

    def select_offered_addresses(self, peer: int, offer: AddressOffer) -> list[Address]:
        has_ipv6 = self.ipv6_address is not None or not self.has_ipv4
        return [
            address
            for address in dict.fromkeys((offer.ipv6_address, offer.public_address))
            if address and self.may_use_address(peer, address) and (has_ipv6 or not is_ipv6(address))
        ]

    def select_relays(self, assignment: RelayAssignment, peer: int) -> tuple[int, ...]:
        """Without IPv4, a member also uses its own relays. They forward to any reachable member."""
        relays = assignment.select_relays(peer)
        if self.has_ipv4:
            return relays
        return (*filter(self._roster.has_ipv6, relays), *assignment.select_relays(self._node_index))
