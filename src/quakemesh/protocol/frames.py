"""Transport frames, which find and carry a path between two members. The layers above never see them."""

from typing import Annotated

import msgspec

PATH_TOKEN_BYTES = 8

_OCTET = r"(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])"
_IPV4_HOST = rf"{_OCTET}(\.{_OCTET}){{3}}"
_IPV6_HOST = r"[0-9a-f]{0,4}(:[0-9a-f]{0,4}){2,7}"
Ipv4Host = Annotated[str, msgspec.Meta(pattern=rf"\A{_IPV4_HOST}\Z")]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
Ipv4Address = tuple[Ipv4Host, Port]
"""An address from outside the process. It is never a host name, which a socket would resolve."""
_IpAddress = tuple[Annotated[str, msgspec.Meta(pattern=rf"\A({_IPV4_HOST}|{_IPV6_HOST})\Z")], Port]
"""The socket is IPv4, but a later release can offer IPv6 addresses without a new protocol version."""

MemberIndex = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
_PathToken = Annotated[bytes, msgspec.Meta(min_length=PATH_TOKEN_BYTES, max_length=PATH_TOKEN_BYTES)]


class _Frame(msgspec.Struct, frozen=True, array_like=True):
    """Decoders ignore extra trailing fields. The tags are disjoint from those of messages."""


class PathChallenge(_Frame, frozen=True, tag=100):
    """Sent directly. It opens the sender's NAT mapping and tests one address of the receiver."""

    token: _PathToken


class PathResponse(_Frame, frozen=True, tag=101):
    """Sent to `observed_address`, the source of the challenge with `token`."""

    token: _PathToken
    observed_address: _IpAddress


class AddressOffer(_Frame, frozen=True, tag=102):
    """Sent through a relay. It asks the receiver to challenge the sender's addresses."""

    public_address: _IpAddress
    local_address: _IpAddress | None
    needs_reply: bool


class RelayRequest(_Frame, frozen=True, tag=103):
    """`payload` is a whole datagram of the sender, authenticated for `target`.

    `is_explicit` means that the layer above chose the relay for this datagram, and will for the answer.
    `is_redundant` means that the message takes another path too, so a relay with a busy uplink drops it.
    """

    target: MemberIndex
    payload: bytes
    is_explicit: bool
    is_redundant: bool = False


class RelayedDatagram(_Frame, frozen=True, tag=104):
    payload: bytes
    is_explicit: bool


class Keepalive(_Frame, frozen=True, tag=105):
    """Sent directly and not answered. It keeps the sender's NAT mapping open for the receiver."""


Frame = PathChallenge | PathResponse | AddressOffer | RelayRequest | RelayedDatagram | Keepalive
