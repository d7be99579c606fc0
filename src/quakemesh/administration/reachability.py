"""The registrar's side of `quakemesh.protocol.reachability`."""

import socket
from collections.abc import Iterable
from ipaddress import ip_address

import msgspec
from msgspec.structs import replace

from quakemesh.administration.registry import Registry
from quakemesh.errors import VerificationError
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.frames import is_global_ipv6_host, is_ipv6
from quakemesh.protocol.reachability import AddressReport, PortProbeRequest, PortProbeResponse
from quakemesh.protocol.roster import Address


def select_public_host(source_host: str | None, server_hosts: Iterable[str]) -> str | None:
    """Return `source_host` if other members can use it.

    A public server sees a private source if the request came from its own LAN or through a proxy.
    """
    # A dual-stack socket shows an IPv4 source as a mapped address.
    if not (source_host := (source_host or "").removeprefix("::ffff:")):
        return None
    if (address := ip_address(source_host)).version == 6:
        return source_host if is_global_ipv6_host(source_host) else None
    is_server_public = any(ip_address(host).is_global for host in server_hosts)
    return source_host if address.is_global or not is_server_public else None


def send_port_probes(body: bytes, public_host: str | None) -> bytes:
    """Answer the `PortProbeRequest` in `body`, or raise VerificationError."""
    request = decode_untrusted(body, PortProbeRequest, "port probe request")
    if public_host is not None:
        # No router has a mapping for the port of a new socket.
        family = socket.AF_INET6 if is_global_ipv6_host(public_host) else socket.AF_INET
        with socket.socket(family, socket.SOCK_DGRAM) as udp_socket:
            for port in request.ports:
                udp_socket.sendto(request.encode_probe(port), (public_host, port))
    return msgspec.msgpack.encode(PortProbeResponse(public_host))


def apply_address_report(registry: Registry, report: AddressReport, public_host: str | None) -> None:
    """A node can report only the host from which it connects, so it cannot direct its peers to another."""
    entry = registry.find_by_key(report.public_key)
    if entry is None or entry.is_revoked or (entry.is_gateway and not report.is_secondary):
        raise VerificationError("the key does not belong to an active sensor node")
    is_withdrawal = report.is_secondary and not report.is_reachable
    if report.address[0] != public_host and not is_withdrawal:
        raise VerificationError(f"the report names host {report.address[0]} but came from {public_host}")
    # Any host may send a withdrawal. The address returns only after a roster without it, which ends replays.
    if is_withdrawal and report.roster_version != (version := registry.get_published_version()):
        raise VerificationError(f"the withdrawal has roster_version {report.roster_version}, not {version}")
    if is_ipv6(report.address) != report.is_secondary and (report.is_secondary or report.is_reachable):
        raise VerificationError(
            "a reachable member needs an IPv4 address, and its secondary one must be IPv6"
        )
    if not report.is_secondary and _is_global(entry.address) and not _is_global(report.address):
        return  # It is on the server's LAN, and the server may not know that it has a public address itself.
    if report.is_secondary:
        updated_entry = replace(
            entry, ipv6_address=report.address if report.is_reachable and entry.is_reachable else None
        )
    else:
        ipv6_address = entry.ipv6_address if report.is_reachable else None
        updated_entry = replace(
            entry, address=report.address, is_reachable=report.is_reachable, ipv6_address=ipv6_address
        )
    if updated_entry != entry:
        registry.save_entry(updated_entry)
        state = ("reachable" if report.is_reachable else "unreachable") + " by IPv6" * report.is_secondary
        registry.log_action(f"record {entry.node_id} as {state}")


def _is_global(address: Address | None) -> bool:
    return address is not None and ip_address(address[0]).is_global
