"""Runs the mesh state machines on a UDP socket and the event loop's timer."""

import asyncio
import contextlib
import logging
import secrets
import select
import socket
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import InputError
from quakemesh.http.listener import build_bind_error
from quakemesh.member.address_store import maintain_addresses, read_peer_addresses
from quakemesh.member.environment import Environment
from quakemesh.member.epoch_store import read_epoch_changes, store_epoch_changes
from quakemesh.member.ipv6 import open_ipv6_socket
from quakemesh.member.mesh_socket import BATCH_SIZE, MeshSocket
from quakemesh.member.reachability_monitor import ReachabilityMonitor
from quakemesh.mesh.clock import STEP_CHECK_INTERVAL_S, Instant
from quakemesh.mesh.effects import Datagram, Effects
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.mesh.transport.inbox import DATAGRAM_COUNT_MAX, Inbox
from quakemesh.protocol.alerts import EpochChange
from quakemesh.protocol.frames import is_ipv6
from quakemesh.protocol.keys import read_signing_key
from quakemesh.protocol.reachability import PROBE_PREFIX
from quakemesh.protocol.roster import Address, Roster
from quakemesh.protocol.roster_transfer import Block
from quakemesh.side_jobs import run_with_restart

_RECEIVE_BUFFER_BYTES = 2 * 1024 * 1024
_TIMER_RESOLUTION_S = 0.001
_READ_TIMEOUT_S = 2.0

_logger = logging.getLogger(__name__)


class MeshConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The `[mesh]` table of a node or gateway. `port` defaults to the member's port in the roster.

    With `registrar_url`, a node keeps its address and reachability in the roster current, and any member
    returns its roster to a server that was restored without it.
    """

    network_key: str
    roster_file: Path
    key_file: Path
    host: str = "0.0.0.0"
    port: Annotated[int, msgspec.Meta(ge=0, le=65535)] | None = None
    registrar_url: str | None = None
    roster_poll_interval_s: Annotated[float, msgspec.Meta(ge=1, le=3600)] = 300.0

    @property
    def peers_file(self) -> Path:
        return self.key_file.with_suffix(".peers.json")

    @property
    def epochs_file(self) -> Path:
        return self.key_file.with_suffix(".epochs.msgpack")


class RevokedKeyError(InputError):
    """The member cannot join the mesh, but can still upload its log."""

    def __init__(self, message: str, node_index: int, catalog_key: bytes | None) -> None:
        super().__init__(message)
        self.node_index = node_index
        self.catalog_key = catalog_key


class MeshEndpoint:
    """Sends the datagrams of each `Effects` and passes the rest to `handle_effects`."""

    def __init__(
        self,
        node: MeshNode,
        udp_socket: socket.socket,
        environment: Environment,
        handle_effects: Callable[[Effects], None],
    ) -> None:
        self.node = node
        self.reachability_monitor = ReachabilityMonitor(node)
        self.received_rosters: asyncio.Queue[list[Block]] = asyncio.Queue(1)
        self._socket = MeshSocket(udp_socket, self.datagram_received)
        self._ipv6_socket: MeshSocket | None = None
        self._is_closed = False
        self._inbox = Inbox()
        self._batch_handle: asyncio.Handle | None = None
        self._socket_poll = select.poll()
        self._socket_poll.register(udp_socket, select.POLLIN)
        self._environment = environment
        self._get_monotonic_time = environment.get_monotonic_time
        self._handle_effects = handle_effects
        self._loop = asyncio.get_running_loop()
        self._send = environment.wrap_send(self._send_datagram)
        self._receive = environment.wrap_receive(self._receive_datagram)
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = 0.0
        self._is_started = False

    def read_clock(self) -> Instant:
        return Instant(self._get_monotonic_time(), self._environment.get_wall_time())

    def enable_ipv6(self, port: int) -> bool:
        """Beside the IPv4 socket, whose addresses would otherwise need a conversion for every datagram."""
        if (udp_socket := open_ipv6_socket(port, _RECEIVE_BUFFER_BYTES)) is not None:
            self._ipv6_socket = MeshSocket(udp_socket, self.datagram_received)
            self._socket_poll.register(udp_socket, select.POLLIN)
        return udp_socket is not None

    def close_sockets(self) -> None:
        self._is_closed = True
        for mesh_socket in filter(None, (self._socket, self._ipv6_socket)):
            mesh_socket.close()
        self._inbox.clear()
        if self._timer is not None:
            self._timer.cancel()

    def start_node(self) -> None:
        """Earlier datagrams are dropped, because the owner of this endpoint could not act on an alert yet."""
        self._is_started = True
        self.execute_effects(self.node.start(self.read_clock()))

    def datagram_received(self, data: bytes, addr: Address) -> None:
        if data.startswith(PROBE_PREFIX):
            self.reachability_monitor.handle_probe(data)
        elif self._is_started:
            if not self._inbox.add_datagram(data, addr):
                self.node.counters["dropped.inbox_full"] += 1
            self._schedule_batch()

    def replace_roster(self, roster: Roster) -> None:
        self.execute_effects(self.node.replace_roster(roster, self.read_clock()))

    def execute_effects(self, effects: Effects) -> None:
        self._schedule_timer()
        for delivery in effects.deliveries:
            self._environment.observer.on_delivery(delivery)
        # First, because other members' warnings wait for them, and starting a siren takes milliseconds.
        for datagram in effects.datagrams:
            self._send(datagram)
        if (
            effects.deliveries
            or effects.certificates_to_upload
            or effects.warnings
            or effects.epoch_changes
            or effects.liveness_snapshots
            or effects.peer_picks
        ):
            self._handle_effects(effects)
        if effects.roster_blocks and not self.received_rosters.full():
            self.received_rosters.put_nowait(effects.roster_blocks)

    def _schedule_batch(self) -> None:
        if self._inbox and self._batch_handle is None:
            self._batch_handle = self._loop.call_soon(self._handle_batch)

    def _handle_batch(self) -> None:
        try:
            if len(self._inbox) >= BATCH_SIZE:
                # A certificate may wait at the end of the socket's queue.
                self._socket.read_datagrams(DATAGRAM_COUNT_MAX)
            for _ in range(min(len(self._inbox), BATCH_SIZE)):
                start_time = self._get_monotonic_time()
                self._receive(*self._inbox.pop_datagram())
                self.node.record_datagram_cost(self._get_monotonic_time() - start_time)
        finally:
            self._batch_handle = None
            self._schedule_batch()

    def _receive_datagram(self, payload: bytes, source: Address) -> None:
        self.execute_effects(self.node.receive_datagram(payload, source, self.read_clock()))

    def _send_datagram(self, datagram: Datagram) -> None:
        mesh_socket = self._ipv6_socket if is_ipv6(datagram.address) else self._socket
        if mesh_socket and not mesh_socket.send_datagram(datagram.payload, datagram.address):
            self.node.counters["dropped.congested"] += 1

    def _schedule_timer(self) -> None:
        if self._is_closed:
            return
        deadline = min(self.node.get_next_deadline(), self._get_monotonic_time() + STEP_CHECK_INTERVAL_S)
        if self._timer is not None:
            if self._timer_deadline <= deadline:
                return
            self._timer.cancel()
        self._timer_deadline = deadline
        delay_s = max(_TIMER_RESOLUTION_S, deadline - self._get_monotonic_time())
        self._timer = self._loop.call_later(delay_s, self._run_timers)

    def _run_timers(self) -> None:
        self._timer = None
        try:
            has_unread_datagrams = bool(self._inbox or self._socket_poll.poll(0))
            self.execute_effects(self.node.run_timers(self.read_clock(), has_unread_datagrams))
        finally:
            self._schedule_timer()


def _bind_socket(address: Address) -> socket.socket:
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
    try:
        udp_socket.bind(address)
    except OSError as error:
        udp_socket.close()
        raise build_bind_error("UDP", *address, error) from error
    return udp_socket


@contextlib.asynccontextmanager
async def open_endpoint(
    config: MeshConfig,
    environment: Environment,
    handle_effects: Callable[[Effects], None],
    epoch_changes: Sequence[EpochChange] = (),
) -> AsyncIterator[MeshEndpoint]:
    """Join the mesh as the roster member that owns `config.key_file`."""
    roster = environment.read_roster(config.roster_file, config.network_key)
    key = read_signing_key(config.key_file)
    node_index = roster.find_index_by_key(bytes(key.verify_key))
    message = f"{config.key_file}: the key is revoked or not in the roster {config.roster_file}"
    if node_index is None:
        raise InputError(message)
    if roster.is_revoked(node_index):
        raise RevokedKeyError(message, node_index, roster.catalog_key)
    _, roster_port = roster.get_address(node_index) or ("", 0)
    address = (config.host, roster_port if config.port is None else config.port)
    if is_gateway := node_index in roster.gateway_indexes:
        epoch_changes = read_epoch_changes(config.epochs_file)
    node = MeshNode(roster, node_index, key, secrets.randbits(64), epoch_changes)
    with contextlib.suppress(TimeoutError):  # The addresses can be found again.
        async with asyncio.timeout(_READ_TIMEOUT_S):
            addresses = await run_in_daemon_thread(partial(read_peer_addresses, config.peers_file))
            node.paths.restore_addresses(addresses)
    del roster  # This frame would keep the first version mapped after its replacement.
    udp_socket = _bind_socket(address)
    endpoint = MeshEndpoint(node, udp_socket, environment, handle_effects)
    bound_address = udp_socket.getsockname()
    has_ipv6_socket = bound_address[0] == "0.0.0.0" and endpoint.enable_ipv6(bound_address[1])
    jobs = [partial(maintain_addresses, node, config.peers_file, bound_address, has_ipv6_socket)]
    if is_gateway:
        jobs.append(partial(store_epoch_changes, node.chain, config.epochs_file))
    if config.registrar_url is not None:
        jobs.append(partial(endpoint.reachability_monitor.run_checks, config.registrar_url, bound_address[1]))
    tasks = [asyncio.create_task(run_with_restart(job)) for job in jobs]
    try:
        endpoint.start_node()
        yield endpoint
    finally:
        for task in tasks:
            task.cancel()
        endpoint.close_sockets()
        environment.observer.on_stopped(node.counters)
