"""How a member updates its roster from the catalog without downloading all of it.

The member sends a signed list of the hashes of its roster's blocks. The catalog replies with the blocks
that differ, compressed and encrypted to the member's key. It needs no history of versions, and neither an
eavesdropper nor a replayed request learns a position. The member verifies the assembled roster's
signature, so it does not have to trust the catalog.
"""

import hashlib
import math
import zlib
from collections.abc import Iterator
from functools import cached_property
from itertools import islice, pairwise
from typing import Annotated

import msgspec
from nacl.exceptions import CryptoError
from nacl.public import SealedBox
from nacl.signing import SigningKey, VerifyKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.keys import PublicKey, Signature, sign_value, verify_value
from quakemesh.protocol.roster import Roster

ROSTER_PATH = "/v1/roster"
ROSTER_VERSION_PATH = "/v1/roster/version"
ROSTER_EPOCHS_PATH = "/v1/roster/epochs"
LOST_ROSTER_PATH = "/v1/lost-rosters"
ROSTER_BYTES_MAX = 88 * 1024 * 1024
"""`MEMBER_COUNT_MAX` members, and 17 MiB for the header."""

BLOCK_BYTES = 8192
HASH_BYTES = 8
PAGE_HASH_COUNT = 120
"""A page of the blocks' hashes fits one datagram."""
_SIGNATURE_DOMAIN = "roster request"
# Each of the three sections ends with a partial block.
BLOCK_COUNT_MAX = ROSTER_BYTES_MAX // BLOCK_BYTES + 3

Block = bytes | memoryview

_Delta = Annotated[list[int | bytes], msgspec.Meta(max_length=BLOCK_COUNT_MAX)]
"""Each item is the index of a block that the member has, or a compressed block."""


class RosterRequest(msgspec.Struct, frozen=True, array_like=True):
    """It names the member by key, because a new member has no roster in which to find its index."""

    public_key: PublicKey
    block_hashes: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=BLOCK_COUNT_MAX)]


def compute_hash(data: Block) -> bytes:
    return hashlib.blake2b(data, digest_size=HASH_BYTES).digest()


class RosterBlocks:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster

    @cached_property
    def blocks(self) -> list[memoryview]:
        """Each section has blocks of its own, so that a change of its length does not shift the next one."""
        data = memoryview(self._roster.data)
        return [
            section[offset : offset + BLOCK_BYTES]
            for section in (data[start:end] for start, end in self._list_sections())
            for offset in range(0, len(section), BLOCK_BYTES)
        ]

    @cached_property
    def hashes(self) -> tuple[bytes, ...]:
        hashes = tuple(map(compute_hash, self.blocks))
        self._roster.release_pages()
        return hashes

    @cached_property
    def pages(self) -> list[bytes]:
        """The concatenated `hashes`. As with the blocks, each section has pages of its own."""
        pages, hashes = [], iter(self.hashes)
        for start, end in self._list_sections():
            section = list(islice(hashes, math.ceil((end - start) / BLOCK_BYTES)))
            starts = range(0, len(section), PAGE_HASH_COUNT)
            pages += [b"".join(section[index : index + PAGE_HASH_COUNT]) for index in starts]
        return pages

    @cached_property
    def manifest(self) -> bytes:
        """A zero byte and the hashes of the blocks, or a one and those of the pages if there are many."""
        is_paged = len(self.hashes) > PAGE_HASH_COUNT
        return bytes([is_paged]) + b"".join(map(compute_hash, self.pages) if is_paged else self.hashes)

    def _list_sections(self) -> list[tuple[int, int]]:
        roster = self._roster
        return list(pairwise((0, roster.records_offset, roster.ids_offset, len(roster.data))))


def decompress_block(compressed: bytes) -> bytes:
    try:
        return zlib.decompressobj().decompress(compressed, BLOCK_BYTES)
    except zlib.error as error:
        raise VerificationError(f"malformed roster block: {error}") from error


def encode_roster_request(key: SigningKey, roster: Roster | None) -> bytes:
    request = RosterRequest(bytes(key.verify_key), RosterBlocks(roster).hashes if roster else ())
    return msgspec.msgpack.encode((request, sign_value(key, _SIGNATURE_DOMAIN, request)))


class DeltaEncoder:
    """Answers requests for one roster version, whose blocks it hashes and compresses once."""

    def __init__(self, roster: Roster) -> None:
        self.roster = roster
        blocks = RosterBlocks(roster)
        self._blocks = list(zip(blocks.hashes, map(zlib.compress, blocks.blocks), strict=True))

    def encode_delta(self, request_body: bytes) -> bytes:
        """Raise VerificationError unless the network's key or an unrevoked member signed the request."""
        request, signature = decode_untrusted(request_body, tuple[RosterRequest, Signature], "roster request")
        public_key = request.public_key
        if public_key != self.roster.current_key:
            node_index = self.roster.find_index_by_key(public_key)
            if node_index is None:
                raise VerificationError(f"the key is not in roster version {self.roster.version}")
            public_key = self.roster.get_public_key(node_index)
        verify_value(public_key, _SIGNATURE_DOMAIN, request, signature)
        known_blocks = {block_hash: index for index, block_hash in enumerate(request.block_hashes)}
        delta = [known_blocks.get(block_hash, compressed) for block_hash, compressed in self._blocks]
        box = SealedBox(VerifyKey(public_key).to_curve25519_public_key())
        return box.encrypt(msgspec.msgpack.encode(delta))


def decode_delta(key: SigningKey, roster: Roster | None, response_body: bytes) -> Iterator[Block]:
    """Yield the new roster's blocks, which the caller must verify. `roster` is the one in the request."""
    old_blocks = RosterBlocks(roster).blocks if roster else []
    try:
        plaintext = SealedBox(key.to_curve25519_private_key()).decrypt(response_body)
        for item in decode_untrusted(plaintext, _Delta, "roster delta"):
            yield old_blocks[item] if isinstance(item, int) else decompress_block(item)
    except (CryptoError, IndexError) as error:
        raise VerificationError(f"malformed roster delta: {error}") from error
