"""The registrar's side of `quakemesh.protocol.reachability`."""

import socket
from collections.abc import Iterable
from ipaddress import ip_address

import msgspec
from msgspec.structs import replace

from quakemesh.administration.registry import Registry
from quakemesh.errors import VerificationError
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.reachability import AddressReport, PortProbeRequest, PortProbeResponse


def select_public_host(source_host: str | None, server_hosts: Iterable[str]) -> str | None:
    """Return `source_host` if other members can use it.

    A public server sees a private source if the request came from its own LAN or through a proxy.
    """
    if not source_host or (address := ip_address(source_host)).version != 4:
        return None
    is_server_public = any(ip_address(host).is_global for host in server_hosts)
    return source_host if address.is_global or not is_server_public else None


def send_port_probes(body: bytes, public_host: str | None) -> bytes:
    """Answer the `PortProbeRequest` in `body`, or raise VerificationError."""
    request = decode_untrusted(body, PortProbeRequest, "port probe request")
    if public_host is not None:
        # No router has a mapping for the port of a new socket.
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            for port in request.ports:
                udp_socket.sendto(request.encode_probe(port), (public_host, port))
    return msgspec.msgpack.encode(PortProbeResponse(public_host))


def apply_address_report(registry: Registry, report: AddressReport, public_host: str | None) -> None:
    """A node can report only the host from which it connects, so it cannot direct its peers to another."""
    entry = registry.find_by_key(report.public_key)
    if entry is None or not entry.is_active_node:
        raise VerificationError("the key does not belong to an active sensor node")
    if report.address[0] != public_host:
        raise VerificationError(f"the report names host {report.address[0]} but came from {public_host}")
    updated_entry = replace(entry, address=report.address, is_reachable=report.is_reachable)
    if updated_entry != entry:
        registry.save_entry(updated_entry)
        registry.log_action(f"record {entry.node_id} as {'' if report.is_reachable else 'un'}reachable")
