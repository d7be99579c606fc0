"""Transport frames, which find and carry a path between two members. The layers above never see them."""

import re
from typing import Annotated

import msgspec

PATH_TOKEN_BYTES = 8

_OCTET = r"(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])"
_IPV4_HOST = rf"{_OCTET}(\.{_OCTET}){{3}}"
_IPV6_HOST = r"[0-9a-f]{0,4}(:[0-9a-f]{0,4}){2,7}"
_GLOBAL_IPV6_PREFIX = re.compile("[23][0-9a-f]{3}:")
IpHost = Annotated[str, msgspec.Meta(pattern=rf"\A({_IPV4_HOST}|{_IPV6_HOST})\Z")]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
IpAddress = tuple[IpHost, Port]
"""An address from outside the process. It is never a host name, which a socket would resolve."""

MemberIndex = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
_PathToken = Annotated[bytes, msgspec.Meta(min_length=PATH_TOKEN_BYTES, max_length=PATH_TOKEN_BYTES)]


def is_ipv6(address: tuple[str, int]) -> bool:
    return ":" in address[0]


def format_address(address: tuple[str, int]) -> str:
    return ("[{}]:{}" if is_ipv6(address) else "{}:{}").format(*address)


def is_global_ipv6_host(host: str) -> bool:
    """Return whether `host` is in 2000::/3, and so needs no translation to reach another network."""
    return _GLOBAL_IPV6_PREFIX.match(host) is not None


class _Frame(msgspec.Struct, frozen=True, array_like=True):
    """Decoders ignore extra trailing fields. The tags are disjoint from those of messages."""


class PathChallenge(_Frame, frozen=True, tag=100):
    """Sent directly. It opens the sender's NAT mapping and tests one address of the receiver."""

    token: _PathToken


class PathResponse(_Frame, frozen=True, tag=101):
    """Sent to `observed_address`, the source of the challenge with `token`."""

    token: _PathToken
    observed_address: IpAddress


class AddressOffer(_Frame, frozen=True, tag=102):
    """Sent through a relay. It asks the receiver to challenge the sender's addresses."""

    public_address: IpAddress
    local_address: IpAddress | None
    needs_reply: bool
    ipv6_address: IpAddress | None = None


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
