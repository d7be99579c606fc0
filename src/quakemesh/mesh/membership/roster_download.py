"""Assembles a later roster from this node's own blocks and the fragments of those that differ."""

from itertools import islice

from quakemesh.errors import VerificationError
from quakemesh.protocol.roster_datagrams import (
    MANIFEST_INDEX,
    REQUESTED_BLOCK_COUNT_MAX,
    BlockFragment,
    BlockRequest,
    RosterOffer,
)
from quakemesh.protocol.roster_transfer import (
    BLOCK_COUNT_MAX,
    HASH_BYTES,
    PAGE_HASH_COUNT,
    Block,
    RosterBlocks,
    compute_hash,
    decompress_block,
)

# 4 MiB, which is more than all records of 38,000 members. The catalog serves a larger difference.
_MISSING_BLOCK_COUNT_MAX = 512


class RosterDownload:
    """Nothing is verified here: the network's signature covers the assembled roster."""

    def __init__(self, offer: RosterOffer, own_blocks: RosterBlocks) -> None:
        self.offer = offer
        self._blocks: dict[bytes, Block] = dict(zip(own_blocks.hashes, own_blocks.blocks, strict=True))
        self._own_pages = {compute_hash(page): page for page in own_blocks.pages}
        self._pages: list[bytes] = []
        self._hashes: list[bytes] = []
        self._missing_blocks: dict[int, dict[int, bytes]] = {MANIFEST_INDEX: {}}
        self._requested_indexes: tuple[int, ...] = ()

    @property
    def is_complete(self) -> bool:
        return bool(self._hashes) and not self._missing_blocks

    def build_request(self) -> BlockRequest:
        self._requested_indexes = tuple(islice(self._missing_blocks, REQUESTED_BLOCK_COUNT_MAX))
        return BlockRequest(self.offer.version, self._requested_indexes)

    def add_fragment(self, fragment: BlockFragment) -> bool:
        """Return whether `fragment` completes the answer to the latest request."""
        fragments = self._missing_blocks.get(fragment.block_index)
        if fragments is None or fragment.block_index not in self._requested_indexes:
            return False
        fragments[fragment.index] = fragment.data
        if all(index in fragments for index in range(fragment.count)):
            self._add_block(
                fragment.block_index, b"".join(fragments[index] for index in range(fragment.count))
            )
        return self._missing_blocks.keys().isdisjoint(self._requested_indexes)

    def list_blocks(self) -> list[Block]:
        return [self._blocks[block_hash] for block_hash in self._hashes]

    def _add_block(self, block_index: int, compressed: bytes) -> None:
        data = decompress_block(compressed)
        if block_index < 0 and len(data) > 1 + PAGE_HASH_COUNT * HASH_BYTES:
            raise VerificationError(f"a list of hashes has {len(data)} bytes")
        del self._missing_blocks[block_index]
        if block_index >= 0:
            self._blocks[self._hashes[block_index]] = data
        elif block_index < MANIFEST_INDEX:
            self._pages[MANIFEST_INDEX - 1 - block_index] = data
        elif data.startswith(b"\x01"):
            self._pages = [self._own_pages.get(page_hash, b"") for page_hash in _split_hashes(data[1:])]
            self._missing_blocks = {
                MANIFEST_INDEX - 1 - index: {} for index, page in enumerate(self._pages) if not page
            }
        else:
            self._pages = [data[1:]]
        if block_index < 0 and not self._missing_blocks:
            self._add_hashes(_split_hashes(b"".join(self._pages)))

    def _add_hashes(self, hashes: list[bytes]) -> None:
        indexes = [index for index, block_hash in enumerate(hashes) if block_hash not in self._blocks]
        if len(indexes) > _MISSING_BLOCK_COUNT_MAX or len(hashes) > BLOCK_COUNT_MAX:
            raise VerificationError(
                f"{len(indexes)} of {len(hashes)} blocks differ; the limit is {_MISSING_BLOCK_COUNT_MAX}"
            )
        self._hashes, self._missing_blocks = hashes, {index: {} for index in indexes}


def _split_hashes(data: bytes) -> list[bytes]:
    return [data[start : start + HASH_BYTES] for start in range(0, len(data), HASH_BYTES)]
