"""Asks the catalog and the members for the newest roster, and the members for the newest epoch."""

import contextlib
import random
import socket
import time
from collections import Counter
from collections.abc import Iterator, Sequence

from nacl.signing import SigningKey

from quakemesh.errors import InputError, VerificationError
from quakemesh.http.client import send_request
from quakemesh.mesh.membership.roster_download import RosterDownload
from quakemesh.protocol import roster_datagrams
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.roster_datagrams import (
    SERVER_INDEX,
    BlockFragment,
    EpochPage,
    EpochRequest,
    RosterMessage,
    RosterOffer,
)
from quakemesh.protocol.roster_transfer import (
    ROSTER_BYTES_MAX,
    ROSTER_PATH,
    RosterBlocks,
    decode_delta,
    encode_roster_request,
)
from quakemesh.protocol.wire import MESSAGE_DATAGRAM_BYTES_MAX, derive_link_key

_QUERIED_NODE_COUNT_MAX = 256
_RESPONSE_TIMEOUT_S = 0.5
_QUERY_ATTEMPT_COUNT = 4
_DOWNLOAD_TIMEOUT_S = 10.0


def select_signing_key(key_chain: KeyChain, keys: Sequence[SigningKey]) -> SigningKey:
    for key in keys:
        if bytes(key.verify_key) == key_chain.current_key:
            return key
    raise InputError(
        "the backup holds a retired key; use the backup that the last `rotate-key` wrote, or a later one"
    )


def fetch_newest_roster(roster: Roster, keys: Sequence[SigningKey], catalog_url: str) -> Roster:
    """Return `roster` unless a later one is found. Raise InputError if that one cannot be downloaded."""
    key = select_signing_key(roster.key_chain, keys)
    with contextlib.suppress(OSError, VerificationError):  # The catalog need not be running.
        request = encode_roster_request(key, roster)
        response = send_request(catalog_url.rstrip("/") + ROSTER_PATH, request, ROSTER_BYTES_MAX)
        successor = Roster(b"".join(decode_delta(key, roster, response)), roster.current_key)
        roster.verify_successor(successor)
        roster = successor
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        # A later roster can name members and addresses that have a still later one.
        while (download := _MemberQuery(roster, keys, udp_socket).fetch_successor()) is not None:
            roster = download
    return roster


def extend_chain_from_members(chain: EpochChain, roster: Roster, key: SigningKey) -> bool:
    """Add the changes of the gateways and witnesses, and return whether any of them has supplied all its own.

    A committee tells those members of each change at once.
    """
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        return _MemberQuery(roster, [key], udp_socket).extend_chain(chain)


def find_running_witnesses(roster: Roster, key: SigningKey) -> set[int]:
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        query = _MemberQuery(roster, [key], udp_socket)
        return set(query.fetch_pages(_list_reachable_witnesses(roster), roster.initial_epoch.number))


def fetch_followed_epoch(epoch_number: int, roster: Roster, key: SigningKey) -> Epoch | None:
    """Return the epoch that most of the gateways and reachable witnesses, silent ones included, follow."""
    members = _list_informed_members(roster)
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        pages = _MemberQuery(roster, [key], udp_socket).fetch_pages(members, epoch_number - 1)
    counts = Counter(page.changes[0].successor for page in pages.values() if page.changes)
    epochs = (epoch for epoch, count in counts.items() if 2 * count > len(members))
    return next((epoch for epoch in epochs if epoch.number == epoch_number), None)


def _list_reachable_witnesses(roster: Roster) -> set[int]:
    witnesses = roster.topology.witnesses
    return {index for index in witnesses if roster.is_reachable[index] and roster.get_address(index)}


def _list_informed_members(roster: Roster) -> set[int]:
    return {*filter(roster.get_address, roster.gateway_indexes), *_list_reachable_witnesses(roster)}


class _MemberQuery:
    def __init__(self, roster: Roster, keys: Sequence[SigningKey], udp_socket: socket.socket) -> None:
        self._roster = roster
        self._keys = keys
        self._key = select_signing_key(roster.key_chain, keys)
        self._socket = udp_socket

    def fetch_successor(self) -> Roster | None:
        offers = self._collect_later_offers()
        if not offers:
            return None
        newest = max(offers.values(), key=lambda offer: offer.version)
        self._key = select_signing_key(newest.verify_signature(self._roster.key_chain), self._keys)
        sources = [node_index for node_index, offer in offers.items() if offer == newest]
        try:
            return self._download_roster(newest, sources)
        except (TimeoutError, VerificationError) as error:
            raise InputError(
                f"member {self._roster.get_node_id(sources[0])!r} has roster version {newest.version}, "
                f"whose download failed: {error}; try again, or restore with that member's roster.bin"
            ) from error

    def extend_chain(self, chain: EpochChain) -> bool:
        members, attempt_count = _list_informed_members(self._roster), 0
        pending = members.copy()
        while pending and attempt_count < _QUERY_ATTEMPT_COUNT:
            number = chain.current.number
            for node_index in pending:
                self._send_message(node_index, EpochRequest(number))
            for sender, message in self._receive_messages():
                if isinstance(message, EpochPage):
                    with contextlib.suppress(VerificationError):
                        for change in message.changes:
                            chain.add_change(change)
                    if message.epoch_number == chain.current.number:
                        pending.discard(sender)
                if not pending or chain.current.number > number:
                    break
            attempt_count = 0 if chain.current.number > number else attempt_count + 1
        return pending != members

    def fetch_pages(self, members: set[int], epoch_number: int) -> dict[int, EpochPage]:
        """Return the first changes after `epoch_number` from each of `members` that answers."""
        pages: dict[int, EpochPage] = {}
        for _ in range(_QUERY_ATTEMPT_COUNT):
            for node_index in members - pages.keys():
                self._send_message(node_index, EpochRequest(epoch_number))
            messages = self._receive_messages()
            while len(pages) < len(members) and (received := next(messages, None)):
                sender, message = received
                if sender in members and isinstance(message, EpochPage):
                    pages[sender] = message
        return pages

    def _collect_later_offers(self) -> dict[int, RosterOffer]:
        roster, offers = self._roster, {}
        node_indexes = list(filter(roster.get_address, roster.sensor_indexes.tolist()))
        node_indexes.sort(key=lambda node_index: (not roster.is_reachable[node_index], random.random()))
        pending = {*roster.gateway_indexes, *node_indexes[:_QUERIED_NODE_COUNT_MAX]}
        for _ in range(_QUERY_ATTEMPT_COUNT):
            for node_index in pending:
                self._send_message(node_index, RosterOffer.from_roster(roster))
            messages = self._receive_messages()
            while pending and (received := next(messages, None)):
                sender, message = received
                pending.discard(sender)
                if isinstance(message, RosterOffer) and message.version > roster.version:
                    with contextlib.suppress(VerificationError):
                        message.verify_signature(roster.key_chain)
                        offers[sender] = message
        return offers

    def _download_roster(self, offer: RosterOffer, sources: list[int]) -> Roster:
        download, progress_time = RosterDownload(offer, RosterBlocks(self._roster)), time.monotonic()
        while not download.is_complete:
            if time.monotonic() - progress_time > _DOWNLOAD_TIMEOUT_S:
                raise TimeoutError(f"no block arrived in {_DOWNLOAD_TIMEOUT_S:.0f} s")
            self._send_message(random.choice(sources), download.build_request())
            for sender, message in self._receive_messages():
                if (
                    sender in sources
                    and isinstance(message, BlockFragment)
                    and download.add_fragment(message)
                ):
                    progress_time = time.monotonic()
                    break
        successor = Roster(b"".join(download.list_blocks()), self._roster.current_key)
        self._roster.verify_successor(successor)
        return successor

    def _send_message(self, node_index: int, message: RosterMessage) -> None:
        if (address := self._roster.get_address(node_index)) is not None:
            link_key, public_key = self._derive_link_key(node_index), bytes(self._key.verify_key)
            payload = roster_datagrams.encode_datagram(link_key, SERVER_INDEX, public_key, message)
            with contextlib.suppress(OSError):  # A member without a route is one that does not answer.
                self._socket.sendto(payload, address)

    def _receive_messages(self) -> Iterator[tuple[int, RosterMessage]]:
        deadline = time.monotonic() + _RESPONSE_TIMEOUT_S
        while (timeout_s := deadline - time.monotonic()) > 0:
            self._socket.settimeout(timeout_s)
            with contextlib.suppress(TimeoutError, VerificationError):
                payload = self._socket.recv(MESSAGE_DATAGRAM_BYTES_MAX)
                sender, _ = roster_datagrams.decode_sender(payload)
                yield sender, roster_datagrams.decode_message(self._derive_link_key(sender), payload)

    def _derive_link_key(self, node_index: int) -> bytes:
        return derive_link_key(self._key.to_curve25519_private_key(), self._roster.get_public_key(node_index))
