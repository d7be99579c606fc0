"""The host and port of every member."""

import contextlib
import errno
import itertools
import os
import socket
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from ipaddress import IPv4Address

from quakemesh.errors import InputError
from quakemesh.protocol.roster import Address
from quakemesh.simulation.plan import Plan

DEFAULT_BASE_PORT = 9000

_PORT_MAX = 65535
# The uploads of this many hosts need the first host's cores, so it gets no nodes.
_SERVER_ONLY_HOST_COUNT_MIN = 8
_FIRST_PRIVATE_LOOPBACK = IPv4Address("127.64.0.0")


@dataclass(frozen=True)
class Addresses:
    mesh: list[Address]
    gateways: dict[int, Address]
    catalog: Address


def format_url(address: Address) -> str:
    return f"http://{address[0]}:{address[1]}"


def get_host_index(plan: Plan, member: int, host_count: int) -> int:
    """The mesh hosts come first, then any hosts of the chained gateways, and then those of the residents.

    The last mesh host has the second gateway and its verifying subscribers.
    """
    fanout_count = plan.settings.fanout_host_count
    mesh_count = host_count - 2 * fanout_count
    if plan.node_count <= member < plan.subscribers.stop:
        return mesh_count - 1 if (member - plan.node_count) % 2 else 0
    if member < plan.node_count or not fanout_count:
        hosts = range(1 if mesh_count >= _SERVER_ONLY_HOST_COUNT_MIN else 0, mesh_count)
    elif member in plan.chained_gateways:
        hosts = range(mesh_count, mesh_count + fanout_count)
    else:
        hosts = range(mesh_count + fanout_count, host_count)
    return hosts[member % len(hosts)]


def list_host_members(plan: Plan, host_index: int, host_count: int) -> list[int]:
    members = range(len(plan.member_ids))
    return [member for member in members if get_host_index(plan, member, host_count) == host_index]


def assign_addresses(plan: Plan, hosts: Sequence[str], base_port: int) -> Addresses:
    """Return consecutive ports from `base_port` on each of `hosts`."""
    host_addresses = [_resolve_host(host) for host in hosts]
    ports = [itertools.count(base_port) for _ in hosts]
    host_indexes = (get_host_index(plan, member, len(hosts)) for member in range(len(plan.member_ids)))
    addresses = [(host_addresses[index], next(ports[index])) for index in host_indexes]
    if (last_port := max(port for _, port in addresses)) > _PORT_MAX:
        raise InputError(f"--base-port {base_port} needs ports up to {last_port}; the limit is {_PORT_MAX}")
    gateways = {member: addresses[member] for member in _list_all_gateways(plan)}
    return Addresses(addresses[: plan.catalog], gateways, addresses[plan.catalog])


@contextlib.contextmanager
def reserve_loopback_addresses(plan: Plan) -> Iterator[Addresses]:
    """Reserve addresses that no other run can take, even while a member is down.

    The mesh gets a loopback address of its own, derived from the process ID, so that its ports need no open
    files. Each HTTP port is held by a socket that is bound but does not listen, which Linux lets the server
    share through SO_REUSEADDR.
    """
    mesh_host = str(_FIRST_PRIVATE_LOOPBACK + os.getpid())
    candidates = ((mesh_host, port) for port in range(DEFAULT_BASE_PORT, _PORT_MAX))
    mesh = list(itertools.islice(filter(_is_udp_port_free, candidates), len(plan.roster)))
    if len(mesh) < len(plan.roster):
        raise InputError(f"{plan.node_count} nodes exceed the {len(mesh)} free UDP ports of one host")
    with contextlib.ExitStack() as stack:
        gateways = {member: _reserve_http_address(stack) for member in _list_all_gateways(plan)}
        yield Addresses(mesh, gateways, _reserve_http_address(stack))


def _list_all_gateways(plan: Plan) -> list[int]:
    return [*plan.roster.gateway_indexes, *plan.chained_gateways]


def _reserve_http_address(stack: contextlib.ExitStack) -> Address:
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    address: Address = holder.getsockname()
    return address


def _is_udp_port_free(address: Address) -> bool:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        try:
            probe.bind(address)
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            return False
    return True


def _resolve_host(host: str) -> str:
    try:
        return socket.gethostbyname(host)
    except OSError as error:
        raise InputError(f"--hosts: cannot resolve {host!r}: {error.strerror}") from error
