"""Puts a real process behind a modelled router.

The members see only public addresses, which have a host for each member. A datagram travels to the socket of
its peer, with its public source and destination as a prefix.
"""

import socket
import struct
import time
from collections.abc import Sequence

from msgspec.structs import replace

from quakemesh.member.environment import ReceiveDatagram
from quakemesh.mesh.effects import Datagram
from quakemesh.protocol.roster import Address
from quakemesh.simulation.home_links import Router, RouterKind, build_public_host

_PREFIX = struct.Struct("!4sH4sH")


def list_public_addresses(socket_addresses: Sequence[Address]) -> list[Address]:
    return [(build_public_host(member), port) for member, (_, port) in enumerate(socket_addresses)]


class AddressTranslator:
    def __init__(self, member: int, kind: RouterKind, socket_addresses: Sequence[Address]) -> None:
        self._router = Router(kind, build_public_host(member))
        self._port = socket_addresses[member][1]
        self._socket_addresses = socket_addresses

    def translate_outbound(self, datagram: Datagram) -> Datagram:
        host, port = self._router.translate_outbound(self._port, datagram.address, time.monotonic())
        peer_host, peer_port = datagram.address
        payload = _PREFIX.pack(socket.inet_aton(host), port, socket.inet_aton(peer_host), peer_port)
        return replace(
            datagram, address=self._socket_addresses[datagram.peer], payload=payload + datagram.payload
        )

    def receive_datagram(self, receive: ReceiveDatagram, payload: bytes, _socket_address: Address) -> None:
        peer_host, peer_port, host, port = _PREFIX.unpack_from(payload)
        source, destination = (socket.inet_ntoa(peer_host), peer_port), (socket.inet_ntoa(host), port)
        if self._router.translate_inbound(source, destination, time.monotonic()) == self._port:
            receive(payload[_PREFIX.size :], source)
