"""The datagrams by which a roster passes from one member to another.

They are encrypted, because the roster holds positions. They carry the sender's public key, because a new
member must be able to reach a peer whose roster lacks it. Layout: `DATAGRAM_TYPE`, the sender's index
(uint32, little-endian) and Ed25519 key, and a NaCl box of one message.
"""

import hashlib
import struct
from typing import Annotated, Self

import msgspec
from msgspec import Meta
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import EpochChange
from quakemesh.protocol.key_chain import VERSIONS_PER_KEY, KeyChain, KeyRotation
from quakemesh.protocol.keys import PUBLIC_KEY_BYTES, Signature
from quakemesh.protocol.picks import NodeIndex, SafeInteger
from quakemesh.protocol.roster import REVOCATION_DOMAIN, REVOCATION_GROUP_SIZE, Roster
from quakemesh.protocol.roster_transfer import BLOCK_BYTES, BLOCK_COUNT_MAX
from quakemesh.protocol.wire import MESSAGE_DATAGRAM_BYTES_MAX

DATAGRAM_TYPE = b"R"
"""Takes the place of the protocol version of other datagrams."""

SERVER_INDEX = 2**32 - 1
"""The sender index of the server, which authenticates with the network's key."""

MANIFEST_INDEX = -1
"""Names `RosterBlocks.manifest`. The lower indexes name its pages, in order."""

FRAGMENT_BYTES = 1024
EPOCH_PAGE_SIZE = 3
REQUESTED_BLOCK_COUNT_MAX = 4
OFFERED_ROTATION_COUNT_MAX = 8

_NOTICE_ROTATION_COUNT_MAX = 4
_FRAGMENT_COUNT_MAX = BLOCK_BYTES // FRAGMENT_BYTES + 1
_HEADER = struct.Struct(f"<cI{PUBLIC_KEY_BYTES}s")

_BlockIndex = Annotated[int, Meta(gt=-BLOCK_COUNT_MAX, lt=BLOCK_COUNT_MAX)]
_Rotations = Annotated[tuple[KeyRotation, ...], Meta(max_length=OFFERED_ROTATION_COUNT_MAX)]


class _Message(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    counter: Annotated[int, Meta(ge=0)] | None = None
    """The last field, for the replay window. Only the server sends none: its requests change no state."""


class RosterOffer(_Message, frozen=True, tag=0):
    """The sender's roster. Only members know its `digest` and `signature`, which so prove membership."""

    version: SafeInteger
    digest: bytes
    signature: Signature
    latest_rotations: _Rotations = ()

    @classmethod
    def from_roster(cls, roster: Roster) -> Self:
        rotations = roster.key_chain.rotations[-OFFERED_ROTATION_COUNT_MAX:]
        return cls(roster.version, roster.digest, roster.signature, rotations)

    def verify_signature(self, own_chain: KeyChain) -> KeyChain:
        """Return the signer's chain. Raise VerificationError unless it is `own_chain` or extends it."""
        chain = _extend_key_chain(own_chain, self.version, self.latest_rotations)
        chain.verify_publication(own_chain.current_key, self.version, "roster", self.digest, self.signature)
        return chain


class BlockRequest(_Message, frozen=True, tag=1):
    version: SafeInteger
    block_indexes: Annotated[tuple[_BlockIndex, ...], Meta(max_length=REQUESTED_BLOCK_COUNT_MAX)]


class BlockFragment(_Message, frozen=True, tag=2):
    """Fragment `index` of the `count` that make up one compressed block."""

    version: SafeInteger
    block_index: _BlockIndex
    index: Annotated[int, Meta(ge=0, lt=_FRAGMENT_COUNT_MAX)]
    count: Annotated[int, Meta(ge=1, le=_FRAGMENT_COUNT_MAX)]
    data: bytes


class EpochRequest(_Message, frozen=True, tag=3):
    """From the server, which needs the changes after `epoch_number` before it publishes a revocation."""

    epoch_number: SafeInteger


class EpochPage(_Message, frozen=True, tag=4):
    epoch_number: SafeInteger
    changes: Annotated[tuple[EpochChange, ...], Meta(max_length=EPOCH_PAGE_SIZE)]


class RevocationNotice(_Message, frozen=True, tag=5):
    """To one of `node_indexes`, which cannot download the roster `version` that revokes them."""

    version: SafeInteger
    node_indexes: Annotated[tuple[NodeIndex, ...], Meta(max_length=REVOCATION_GROUP_SIZE)]
    signature: Signature
    latest_rotations: _Rotations

    @classmethod
    def from_roster(cls, roster: Roster, node_index: int) -> Self | None:
        rotations = roster.key_chain.rotations[-_NOTICE_ROTATION_COUNT_MAX:]
        groups = (item for item in roster.signed_revocations if node_index in item[0])
        return next((cls(roster.version, *item, rotations) for item in groups), None)

    def verify_revocation(self, own_roster: Roster, node_index: int) -> None:
        """Raise VerificationError unless a later version than `own_roster` revokes `node_index`."""
        if self.version <= own_roster.version or node_index not in self.node_indexes:
            raise VerificationError(
                f"the notice of roster version {self.version} is old or for other members"
            )
        chain = _extend_key_chain(own_roster.key_chain, self.version, self.latest_rotations)
        value = (self.version, self.node_indexes)
        chain.verify_publication(
            own_roster.current_key, self.version, REVOCATION_DOMAIN, value, self.signature
        )


def _extend_key_chain(chain: KeyChain, roster_version: int, latest_rotations: _Rotations) -> KeyChain:
    missed_count = roster_version // VERSIONS_PER_KEY - len(chain.rotations)
    return KeyChain(
        chain.first_key, chain.rotations + latest_rotations[len(latest_rotations) - missed_count :]
    )


RosterMessage = RevocationNotice | RosterOffer | BlockRequest | BlockFragment | EpochRequest | EpochPage

_DECODER: msgspec.msgpack.Decoder[RosterMessage] = msgspec.msgpack.Decoder(RosterMessage)


def encode_datagram(link_key: bytes, sender: int, public_key: bytes, message: RosterMessage) -> bytes:
    plaintext = msgspec.msgpack.encode(message)
    # A nonce derived from the message repeats only with it, and keeps the state machines deterministic.
    nonce = hashlib.blake2b(
        plaintext, key=link_key, person=b"nonce", digest_size=SecretBox.NONCE_SIZE
    ).digest()
    return _HEADER.pack(DATAGRAM_TYPE, sender, public_key) + SecretBox(link_key).encrypt(plaintext, nonce)


def decode_sender(payload: bytes) -> tuple[int, bytes]:
    """Return the claimed index and public key. `decode_message` authenticates the key."""
    if not _HEADER.size < len(payload) <= MESSAGE_DATAGRAM_BYTES_MAX:
        raise VerificationError(f"invalid datagram length {len(payload)}")
    _, sender, public_key = _HEADER.unpack_from(payload)
    return sender, public_key


def decode_message(link_key: bytes, payload: bytes) -> RosterMessage:
    try:
        return _DECODER.decode(SecretBox(link_key).decrypt(payload[_HEADER.size :]))
    except (CryptoError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise VerificationError(f"invalid roster datagram: {error}") from error
