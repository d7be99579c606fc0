"""Periodic work that keeps a node reachable: keepalives to its relays, and lookups of peers that moved."""

import math
from collections.abc import Mapping
from itertools import islice
from typing import NamedTuple

from quakemesh.mesh.transport.hole_puncher import HolePuncher
from quakemesh.mesh.transport.link_table import PATH_LIFETIME_S, RESPONSE_TIMEOUT_S, Link, LinkTable
from quakemesh.mesh.transport.path_validator import PathValidator
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.protocol.frames import Keepalive
from quakemesh.protocol.roster import Address
from quakemesh.protocol.topology import REPLICA_COUNT

MAINTENANCE_INTERVAL_S = 4.0
REMEMBERED_PEER_COUNT_MAX = 256

# This leaves two rounds for retries before the path expires.
_ROUNDS_PER_KEEPALIVE = 5
_KEEPALIVE_AGE_S = (_ROUNDS_PER_KEEPALIVE - 0.5) * MAINTENANCE_INTERVAL_S
_RETRY_AGE_S_MAX = 1.5 * MAINTENANCE_INTERVAL_S
_STANDBY_COUNT = 4
_LOOKUP_COUNT_MAX = 6
# After a power cut, all nodes look up their cells at once, so those of a large network go more slowly.
_NETWORK_LOOKUP_COUNT = 1024
_GATEWAY_LOOKUP_RATE_PER_S = 2000.0
_ADDRESS_AGE_S_MAX = 7200.0
_REMEMBERED_AGE_S_MAX = 86_400.0
_ROSTER_SPREAD_S = 600.0


class PathSummary(NamedTuple):
    """Counts of this node's relays, and of the peers heard in the last `PATH_LIFETIME_S` by their path."""

    public_address: Address | None
    relay_count: int
    answering_relay_count: int
    direct_peer_count: int
    relayed_peer_count: int


class PathMaintainer:
    def __init__(self, table: LinkTable, validator: PathValidator, puncher: HolePuncher) -> None:
        self._table = table
        self._validator = validator
        self._puncher = puncher
        self._relay_expiry_times: dict[int, float] = {}
        self._restored_addresses: dict[int, Address] = {}
        self._next_lookup_times: dict[int, float] = {}
        self._start_time = math.inf
        self._round_count = 0
        rate_per_s = _GATEWAY_LOOKUP_RATE_PER_S / len(table.roster)
        self._gateway_budget = TokenBucket(rate_per_s, max(1.0, rate_per_s * MAINTENANCE_INTERVAL_S))

    def set_local_address(self, address: Address | None) -> None:
        self._validator.local_address = address

    def set_ipv6_address(self, address: Address | None) -> None:
        self._table.families.ipv6_address = address

    def restore_addresses(self, addresses: Mapping[int, Address]) -> None:
        """Adopt an earlier boot's `export_addresses`. The roster may be newer, so both are tried."""
        for peer, address in islice(addresses.items(), REMEMBERED_PEER_COUNT_MAX):
            if link := self._table.open_link(peer):
                self._restored_addresses[peer] = address
                if address != link.address:
                    link.unconfirmed_address = address

    def export_addresses(self) -> dict[int, Address]:
        """Return the addresses of recent direct peers, except those for which the roster is enough."""
        roster, addresses = self._table.roster, {}
        for link in self._list_recent_links():
            address = link.address if link.direct_time > -math.inf else self._restored_addresses[link.peer]
            if address and not (roster.is_reachable[link.peer] and address == roster.get_address(link.peer)):
                addresses[link.peer] = address
        return addresses

    def summarize_paths(self) -> PathSummary:
        table = self._table
        cutoff_time, links = table.clock.monotonic - PATH_LIFETIME_S, table.links.values()
        direct_peers = {link.peer for link in links if link.direct_time > cutoff_time}
        relayed_peers = {link.peer for link in links if link.relayed_time > cutoff_time} - direct_peers
        relays = set(table.relay_assignment.select_relays(table.node_index)) - {table.node_index}
        counts = map(len, (relays, relays & direct_peers, direct_peers, relayed_peers))
        return PathSummary(self._validator.public_address, *counts)

    def run_round(self) -> float:
        """Return the delay until the next round, which is infinite while every node is reachable."""
        table, assignment = self._table, self._table.relay_assignment
        self._start_time = min(self._start_time, table.clock.monotonic)
        targets = self._open_relay_links()
        has_no_relay = assignment.needs_relays(table.node_index) and all(map(self._is_unanswered, targets))
        if has_no_relay:
            targets += filter(None, map(table.open_link, assignment.select_fallback_relays(table.node_index)))
        if (has_no_relay and not table.select_working_relays(table.node_index)) or self._round_count == 0:
            # Without a relay, an expired path reopens only if both of its ends keep sending.
            is_full_round = self._round_count % _ROUNDS_PER_KEEPALIVE == 0
            cutoff_time = -math.inf if is_full_round else table.clock.monotonic - PATH_LIFETIME_S
            targets += [link for link in self._list_recent_links() if link.direct_time >= cutoff_time]
        targets += self._open_spare_links()
        self._round_count += 1
        failure_time = self._find_failure_time()
        for link in {link.peer: link for link in targets}.values():
            self._send_keepalive(link, failure_time)
        if not assignment.is_needed:
            return math.inf
        self._reopen_mapping()
        # A node that hears nobody has probably lost its own link.
        cutoff_time = table.clock.monotonic - PATH_LIFETIME_S
        if not has_no_relay or any(link.direct_time > cutoff_time for link in targets):
            self._look_up_unanswered_peers()
        if self._round_count % _ROUNDS_PER_KEEPALIVE == 0:
            self._admit_standby_aggregators()
        # The first round learns this node's own address.
        if self._round_count > 1 and not has_no_relay:
            self._look_up_cell_members()
        if self._round_count > 1:
            return MAINTENANCE_INTERVAL_S
        # Homes that regain power together must not share their rounds.
        return RESPONSE_TIMEOUT_S + table.rng.uniform(0, MAINTENANCE_INTERVAL_S)

    def _reopen_mapping(self) -> None:
        """A router can lose its mappings unnoticed, so one relay hears from this node in every round."""
        table = self._table
        relays = table.select_working_relays(table.node_index)
        if relays and not table.roster.is_reachable[table.node_index]:
            link = table.links[relays[self._round_count % len(relays)]]
            table.send_frame(link, Keepalive(), link.address)

    def _open_relay_links(self) -> list[Link]:
        """A relay of an earlier roster version is kept until the senders have the new version."""
        table, now = self._table, self._table.clock.monotonic
        relays = table.relay_assignment.select_relays(table.node_index)
        expiry_times = self._relay_expiry_times | dict.fromkeys(relays, now + _ROSTER_SPREAD_S)
        self._relay_expiry_times = {relay: time for relay, time in expiry_times.items() if time > now}
        return list(filter(None, map(table.open_link, self._relay_expiry_times)))

    def _open_spare_links(self) -> list[Link]:
        """Those that have failed too are retried only as often as a working one gets a keepalive."""
        table, now = self._table, self._table.clock.monotonic
        if not table.needs_spare_relays():
            return []
        links = filter(
            None, map(table.open_link, table.relay_assignment.select_spare_relays(table.node_index))
        )
        is_full_round = self._round_count % _ROUNDS_PER_KEEPALIVE == 0
        return [link for link in links if is_full_round or now - link.unanswered_since < _RETRY_AGE_S_MAX]

    def _find_failure_time(self) -> float:
        """Return when a relay or aggregator last stopped answering. The other relays may have failed too."""
        table, topology = self._table, self._table.roster.topology
        if (cell := topology.get_cell(table.node_index)) is None:
            return -math.inf
        peers = (
            table.relay_assignment.select_relays(table.node_index)
            + topology.rank_aggregators(cell)[:REPLICA_COUNT]
        )
        return max(
            (table.links[peer].unanswered_since for peer in filter(table.is_unanswered, peers)),
            default=-math.inf,
        )

    def _list_recent_links(self) -> list[Link]:
        cutoff_time = self._table.clock.monotonic - _REMEMBERED_AGE_S_MAX
        if self._start_time < cutoff_time:
            self._restored_addresses.clear()
        links = (
            link
            for link in reversed(self._table.links.values())
            if link.direct_time > cutoff_time or link.peer in self._restored_addresses
        )
        return list(islice(links, REMEMBERED_PEER_COUNT_MAX))

    def _is_unanswered(self, link: Link) -> bool:
        return self._table.is_unanswered(link.peer)

    def _send_keepalive(self, link: Link, failure_time: float) -> None:
        now = self._table.clock.monotonic
        if now - link.validated_time >= _KEEPALIVE_AGE_S or link.validated_time < failure_time:
            link.expect_answer(now)
            for address in filter(None, (link.address, link.unconfirmed_address)):
                self._validator.challenge_address(link, address)

    def _admit_standby_aggregators(self) -> None:
        """Cut off from its relays, a home gets a warning only from a peer to which it has sent lately."""
        table, topology = self._table, self._table.roster.topology
        if (cell := topology.get_cell(table.node_index)) is None or table.roster.is_reachable[
            table.node_index
        ]:
            return
        relays = table.relay_assignment.select_relays(table.node_index)
        for peer in topology.rank_aggregators(cell)[REPLICA_COUNT : REPLICA_COUNT + _STANDBY_COUNT]:
            link = None if peer in relays else table.open_link(peer)
            if link and (link.direct_time > -math.inf or table.roster.is_reachable[peer]):
                table.send_frame(link, Keepalive(), link.address)

    def _look_up_unanswered_peers(self) -> None:
        """Most of them have failed and not moved, so this is paced to protect the gateways."""
        lookup_count = 0
        for link in list(islice(reversed(self._table.links.values()), REMEMBERED_PEER_COUNT_MAX)):
            is_due = link.needs_lookup and self._is_unanswered(link) and lookup_count < _LOOKUP_COUNT_MAX
            if not is_due or self._table.clock.monotonic < link.next_offer_time:
                continue
            self._puncher.start_exchange(link, self._select_lookup_relays(link.peer))
            link.needs_lookup = False
            lookup_count += 1

    def _select_lookup_relays(self, peer: int) -> tuple[int, ...]:
        """The gateways are asked only if no relay is known to work, and within one budget for the network."""
        table = self._table
        if set(relays := table.select_working_relays(peer)) - {peer}:
            return relays
        if not self._gateway_budget.take_token(table.clock.monotonic):
            return table.select_relays(peer)
        return table.select_relays(peer) + table.relay_assignment.select_fallback_relays(peer)

    def _look_up_cell_members(self) -> None:
        """Homes that know each other's addresses can open a path without a relay, if both of them send.

        The keepalives to the relays keep those addresses valid, so the path itself needs none.
        """
        table, now = self._table, self._table.clock.monotonic
        if (cell := table.roster.topology.get_cell(table.node_index)) is None:
            return
        remaining_count = min(_LOOKUP_COUNT_MAX, math.ceil(_NETWORK_LOOKUP_COUNT / len(table.roster)))
        # An exchange informs both ends, so each node begins with its successors.
        for peer in sorted(table.roster.topology.cell_members[cell].tolist(), key=table.node_index.__gt__):
            if now < self._next_lookup_times.get(peer, now) or (link := table.open_link(peer)) is None:
                continue
            is_known = now - link.direct_time < _ADDRESS_AGE_S_MAX
            self._next_lookup_times[peer] = (link.direct_time if is_known else now) + _ADDRESS_AGE_S_MAX
            if not is_known and self._puncher.start_exchange(link, table.select_relays(peer)):
                remaining_count -= 1
                if not remaining_count:
                    return
