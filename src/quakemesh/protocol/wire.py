"""Datagram framing and link authentication.

A datagram is a header (protocol version, flags, sender index, counter), one message or transport frame, and
a keyed BLAKE2b tag of both. Two members derive their link key from their roster keys by X25519, with no
handshake.
"""

import hashlib
import hmac
import struct
from typing import TypeVar

import msgspec
from nacl.bindings import crypto_box_beforenm
from nacl.exceptions import CryptoError
from nacl.public import PrivateKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.frames import Frame, RelayedDatagram, RelayRequest
from quakemesh.protocol.messages import Message

PROTOCOL_VERSION = 3
MESSAGE_DATAGRAM_BYTES_MAX = 1380
DATAGRAM_BYTES_MAX = 1432
"""Leaves room for a relay's frame around a message. With the UDP and IPv6 headers, this is 1,480 bytes."""

_HEADER = struct.Struct("<BBIQ")
_TAG_BYTES = 16
_NEEDS_ACK, _HAS_FRAME = 1, 2
_FLAGS_OFFSET = 1
_FIELD_PRIME = 2**255 - 19
_ENCODER = msgspec.msgpack.Encoder()
_DECODER: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)
_FRAME_DECODER: msgspec.msgpack.Decoder[Frame] = msgspec.msgpack.Decoder(Frame)

_BodyT = TypeVar("_BodyT")


class Header(msgspec.Struct, frozen=True, gc=False):
    sender: int
    counter: int
    needs_ack: bool


def derive_link_key(private_key: PrivateKey, peer_public_key: bytes) -> bytes:
    """`peer_public_key` is an Ed25519 key from the roster."""
    # This is the birational map of RFC 7748. libsodium's conversion also checks the point's subgroup,
    # which costs more than the key exchange, and which was done when the key was registered.
    y = int.from_bytes(peer_public_key, "little") % 2**255
    try:
        u = (1 + y) * pow(1 - y, -1, _FIELD_PRIME) % _FIELD_PRIME
        return crypto_box_beforenm(u.to_bytes(PrivateKey.SIZE, "little"), bytes(private_key))
    except (CryptoError, ValueError) as error:
        raise VerificationError(f"{peer_public_key.hex()} is not a valid Ed25519 public key") from error


def _compute_tag(link_key: bytes, content: bytes) -> bytes:
    return hashlib.blake2b(content, key=link_key, digest_size=_TAG_BYTES).digest()


def encode_datagram(link_key: bytes, header: Header, message: Message) -> bytes:
    flags = _NEEDS_ACK if header.needs_ack else 0
    content = _HEADER.pack(PROTOCOL_VERSION, flags, header.sender, header.counter) + _ENCODER.encode(message)
    return content + _compute_tag(link_key, content)


def fits_datagram(message: Message) -> bool:
    return _HEADER.size + len(_ENCODER.encode(message)) + _TAG_BYTES <= MESSAGE_DATAGRAM_BYTES_MAX


def encode_frame(link_key: bytes, sender: int, counter: int, frame: Frame) -> bytes:
    content = _HEADER.pack(PROTOCOL_VERSION, _HAS_FRAME, sender, counter) + _ENCODER.encode(frame)
    return content + _compute_tag(link_key, content)


def has_frame(payload: bytes) -> bool:
    """Return whether the datagram holds a transport frame instead of a message."""
    return payload[_FLAGS_OFFSET] & _HAS_FRAME != 0


def peek_message_tag(payload: bytes) -> int | None:
    """Return the unauthenticated tag that follows the header of a message's array, or None for a frame."""
    return None if len(payload) <= _HEADER.size + 1 or has_frame(payload) else payload[_HEADER.size + 1]


def peek_carried_tag(payload: bytes) -> int | None:
    """Like `peek_message_tag`, but a relay's frame has the tag of the message that it carries."""
    if len(payload) <= _HEADER.size + 1 or not has_frame(payload):
        return peek_message_tag(payload)
    try:
        frame = decode_frame(payload)
    except VerificationError:
        return None
    return peek_message_tag(frame.payload) if isinstance(frame, (RelayRequest, RelayedDatagram)) else None


def decode_header(payload: bytes) -> Header:
    """Return the header, which is not authenticated until `verify_tag` has passed."""
    if not _HEADER.size + _TAG_BYTES < len(payload) <= DATAGRAM_BYTES_MAX:
        raise VerificationError(f"invalid datagram length {len(payload)}")
    version, flags, sender, counter = _HEADER.unpack_from(payload)
    if version != PROTOCOL_VERSION:
        raise VerificationError(f"protocol version {version}; expected {PROTOCOL_VERSION}")
    if len(payload) > MESSAGE_DATAGRAM_BYTES_MAX and not flags & _HAS_FRAME:
        raise VerificationError(f"invalid datagram length {len(payload)} for a message")
    return Header(sender, counter, flags & _NEEDS_ACK != 0)


def read_version_and_sender(payload: bytes) -> tuple[int, int]:
    """Every protocol version has these two fields, and its tag, at the same offsets."""
    if len(payload) <= _HEADER.size + _TAG_BYTES:
        raise VerificationError(f"invalid datagram length {len(payload)}")
    version, _, sender, _ = _HEADER.unpack_from(payload)
    return version, sender


def verify_tag(link_key: bytes, payload: bytes) -> None:
    if not hmac.compare_digest(payload[-_TAG_BYTES:], _compute_tag(link_key, payload[:-_TAG_BYTES])):
        raise VerificationError("invalid authentication tag")


def decode_message(payload: bytes) -> Message:
    return _decode_body(_DECODER, payload)


def decode_frame(payload: bytes) -> Frame:
    return _decode_body(_FRAME_DECODER, payload)


def _decode_body(decoder: msgspec.msgpack.Decoder[_BodyT], payload: bytes) -> _BodyT:
    try:
        return decoder.decode(payload[_HEADER.size : -_TAG_BYTES])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise VerificationError(f"malformed message: {error}") from error
