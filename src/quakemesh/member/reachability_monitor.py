"""Keeps the roster's record of this node's address and reachability correct."""

import asyncio
import contextlib
import logging
import math
import queue
import random
import time

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.http.client import send_request
from quakemesh.member.port_probe import (
    PROBE_TIMEOUT_S,
    ProbeResult,
    find_source_hosts,
    is_opened_by_outbound_traffic,
    probe_ports,
)
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.protocol.frames import format_address, is_ipv6
from quakemesh.protocol.reachability import ADDRESS_REPORT_PATH, encode_address_report
from quakemesh.protocol.roster import Address, Member

# Other members depend on a reachable node, so its record is checked more often.
_REACHABLE_INTERVAL_S = 300.0
_UNREACHABLE_INTERVAL_S = 3600.0
_RETRY_DELAY_S_MIN = 5.0
_STARTUP_CHECK_RATE_PER_S = 100.0
_QUEUED_PROBE_COUNT_MAX = 2
_ANY_IPV4_HOST = "0.0.0.0"
# After a start, a machine can have an IPv6 address before DHCP has answered.
_IPV4_OUTAGE_S_MAX = 600.0

_logger = logging.getLogger(__name__)


class ReachabilityMonitor:
    def __init__(self, node: MeshNode) -> None:
        self._node = node
        self._ipv4_outage_time = math.inf
        self._probes: queue.Queue[bytes] = queue.Queue(_QUEUED_PROBE_COUNT_MAX)

    def handle_probe(self, payload: bytes) -> None:
        with contextlib.suppress(queue.Full):
            self._probes.put_nowait(payload)

    async def run_checks(self, registrar_url: str, local_port: int) -> None:
        node, retry_delay_s = self._node, _RETRY_DELAY_S_MIN
        # The end of a power cut starts thousands of nodes together.
        await asyncio.sleep(random.uniform(0, len(node.roster) / _STARTUP_CHECK_RATE_PER_S))
        while True:
            is_reachable = node.roster.is_reachable[node.node_index]
            delay_s = _REACHABLE_INTERVAL_S if is_reachable else _UNREACHABLE_INTERVAL_S
            try:
                await run_in_daemon_thread(lambda: self.check_record(registrar_url, local_port))
            except OSError as error:
                _logger.info("cannot check reachability with %s: %s", registrar_url, error)
                delay_s = min(delay_s, retry_delay_s)
                retry_delay_s = 2 * delay_s
            else:
                retry_delay_s = _RETRY_DELAY_S_MIN
            await asyncio.sleep(delay_s * random.uniform(0.8, 1))

    def check_record(self, registrar_url: str, local_port: int) -> None:
        """Probe this member's port, and report the results from which the roster differs. Blocks."""
        member = self._node.roster.get_member(self._node.node_index)
        ipv4_host, ipv6_host = find_source_hosts(registrar_url)
        if ipv4_host is None and not member.is_gateway:
            self._check_ipv6_only(registrar_url, member, ipv6_host, local_port)
            return
        self._ipv4_outage_time = math.inf
        is_reachable = member.is_gateway or self._check_ipv4(registrar_url, member, local_port)
        if is_reachable:
            self._check_secondary(registrar_url, member, ipv6_host, local_port)

    def _check_ipv4(self, registrar_url: str, member: Member, local_port: int) -> bool:
        """Return whether the node is reachable."""
        # A router may forward a public port that differs from the local one.
        ports = [local_port] if member.address is None else [member.address[1], local_port]
        host, open_port = self._probe_ports(registrar_url, ports, _ANY_IPV4_HOST)
        if host is None:
            return member.is_reachable
        address = host, open_port or local_port
        is_reachable = open_port is not None and (
            member.is_reachable or not is_opened_by_outbound_traffic(registrar_url)
        )
        # The address of an unreachable node is found through its relays, and needs no roster version.
        has_moved = address != member.address and (is_reachable or _is_ipv6_only(member))
        if has_moved or is_reachable != member.is_reachable:
            self._send_report(registrar_url, _ANY_IPV4_HOST, address, is_reachable)
        return is_reachable

    def _check_ipv6_only(self, registrar_url: str, member: Member, host: str | None, port: int) -> None:
        if host is not None and _is_ipv6_only(member):
            return
        self._ipv4_outage_time = min(self._ipv4_outage_time, time.monotonic()) if host else math.inf
        if host is None or time.monotonic() - self._ipv4_outage_time < _IPV4_OUTAGE_S_MAX:
            raise OSError("the name is unknown, or there is no route to it")
        self._send_report(registrar_url, host, (host, port), is_reachable=False)

    def _check_secondary(self, registrar_url: str, member: Member, host: str | None, port: int) -> None:
        """A member that is reachable by IPv6 too relays for the homes without IPv4."""
        if host is not None and self._probe_ports(registrar_url, [port], host) == (host, port):
            if member.ipv6_address != (host, port):
                self._send_report(registrar_url, host, (host, port), is_reachable=True, is_secondary=True)
        elif member.ipv6_address is not None:
            self._send_report(registrar_url, None, member.ipv6_address, is_reachable=False, is_secondary=True)

    def _probe_ports(self, registrar_url: str, ports: list[int], source_host: str) -> ProbeResult:
        self._probes = queue.Queue(_QUEUED_PROBE_COUNT_MAX)
        return probe_ports(registrar_url, ports, self._receive_probe, source_host)

    def _send_report(
        self,
        registrar_url: str,
        source_host: str | None,
        address: Address,
        is_reachable: bool,
        is_secondary: bool = False,
    ) -> None:
        node = self._node
        report = encode_address_report(node.key, address, is_reachable, is_secondary, node.roster.version)
        send_request(registrar_url.rstrip("/") + ADDRESS_REPORT_PATH, report, source_host=source_host)
        _logger.info(
            "reported %s as %s", format_address(address), "reachable" if is_reachable else "unreachable"
        )

    def _receive_probe(self) -> bytes | None:
        with contextlib.suppress(queue.Empty):
            return self._probes.get(timeout=PROBE_TIMEOUT_S)
        return None


def _is_ipv6_only(member: Member) -> bool:
    return member.address is not None and is_ipv6(member.address)
