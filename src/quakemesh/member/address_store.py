"""Supplies the mesh with the addresses that only the host knows: its own on the LAN, and its last peers'."""

import asyncio
import logging
import socket
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.atomic_file import replace_file
from quakemesh.member.ipv6 import find_source_host
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.protocol.frames import IpAddress, MemberIndex, is_ipv6
from quakemesh.protocol.roster import Address, Roster

_UPDATE_INTERVAL_S = 10.0
# Any global address selects the default route. This one is reserved for documentation.
_IPV6_DESTINATION = "2001:db8::1"

_logger = logging.getLogger(__name__)


async def maintain_addresses(
    node: MeshNode, peers_file: Path, bound_address: Address, has_ipv6_socket: bool = False
) -> None:
    """Run until cancelled. To spare the storage card, only a new or changed address causes a write."""
    stored_addresses = node.paths.export_addresses()
    while True:
        node.paths.set_local_address(_find_local_address(node.roster, bound_address))
        ipv6_host = find_source_host(_IPV6_DESTINATION, socket.AF_INET6) if has_ipv6_socket else None
        node.paths.set_ipv6_address((ipv6_host, bound_address[1]) if ipv6_host else None)
        await asyncio.sleep(_UPDATE_INTERVAL_S)
        addresses = node.paths.export_addresses()
        if not addresses.items() <= stored_addresses.items():
            stored_addresses = addresses
            try:
                await run_in_daemon_thread(
                    partial(replace_file, peers_file, msgspec.json.encode(addresses), 0o600)
                )
            except OSError as error:
                _logger.warning("cannot write %s: %s", peers_file, error)


def read_peer_addresses(peers_file: Path) -> dict[int, Address]:
    """The addresses can be found again, so a damaged file does not stop the node."""
    try:
        return msgspec.json.decode(peers_file.read_bytes(), type=dict[MemberIndex, IpAddress])
    except FileNotFoundError:
        return {}
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        _logger.warning("ignoring %s: %s", peers_file, error)
        return {}


def _find_local_address(roster: Roster, bound_address: Address) -> Address | None:
    """Connecting a UDP socket selects the source address of the route to a member, and sends nothing."""
    host, port = bound_address
    destination = roster.get_address(int(roster.is_reachable.argmax()))
    if destination is None or is_ipv6(destination):
        return None
    try:
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            udp_socket.bind((host, 0))
            udp_socket.connect(destination)
            return udp_socket.getsockname()[0], port
    except OSError:
        return None
