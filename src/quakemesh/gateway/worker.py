"""One event loop's share of the subscribers."""

import asyncio
import functools
import logging
import math
import resource
import socket
import time
from collections.abc import Callable

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import InputError
from quakemesh.gateway.api import HEARTBEAT_INTERVAL_S, Heartbeat
from quakemesh.gateway.config import GatewayConfig, TlsConfig
from quakemesh.gateway.fanout import Fanout
from quakemesh.gateway.feed import STATUS_INTERVAL_S, FeedState, SubmitOrder, Update
from quakemesh.gateway.frames import AlertFrames, encode_explanation, encode_heartbeat, encode_test_proof
from quakemesh.gateway.history import VERSION_COUNT_MAX, RestoredDelivery
from quakemesh.gateway.listener import REQUEST_RESERVE_COUNT, Connection, Listener
from quakemesh.gateway.network_clock import get_uptime_s
from quakemesh.gateway.routes import build_application
from quakemesh.gateway.tls import load_tls_context
from quakemesh.http.server import open_server
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.protocol.silent_test import SilentTestProof
from quakemesh.seismology.types import PICK_AGE_S_MAX

CERTIFICATE_RELOAD_INTERVAL_S = 3600.0

_CANCELLABLE_AGE_S_MAX = 24 * 3600.0
_CLOCK_STEP_S_MIN = 2.0
_RESERVED_FILE_COUNT = 128
_ACCEPT_RETRY_DELAY_S = 0.1

_logger = logging.getLogger(__name__)


def raise_open_file_limit(file_count: int) -> int:
    """Raise the soft limit toward `file_count`, as far as the hard limit allows, and return the result."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY:
        file_count = min(file_count, hard_limit)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, file_count), hard_limit))
    return file_count


class Worker:
    def __init__(
        self,
        config: GatewayConfig,
        server_socket: socket.socket,
        submit_order: SubmitOrder,
        get_wall_time: Callable[[], float] = time.time,
    ) -> None:
        self._config = config
        self._server_socket = server_socket
        self._submit_order = submit_order
        self._state = FeedState(get_wall_time)
        writes_per_s_max = config.writes_per_s_max / (config.worker_count or 1)
        self._fanout = Fanout(self._state.get_time, writes_per_s_max, config.page.alarm_intensity)
        self._announced_status = self._get_status()
        self._announced_clock_offset_s = self._state.get_time() - get_uptime_s()
        self._held_deliveries: dict[str, tuple[RestoredDelivery, float]] = {}
        """By event ID, each with the monotonic time by which it must have expired."""
        self._superseded_frames: bytes | None = None
        overhead_count = REQUEST_RESERVE_COUNT + _RESERVED_FILE_COUNT
        file_count = raise_open_file_limit(config.worker_connection_count_max + overhead_count)
        tls_context = load_tls_context(config.tls) if config.tls else None
        self._listener = Listener(
            self._fanout,
            self._encode_heartbeat,
            self._encode_explanations,
            self._encode_superseded_versions,
            file_count - overhead_count,
            tls_context,
        )

    @property
    def stream_count(self) -> int:
        return len(self._listener.streams)

    def publish_update(self, update: Update) -> None:
        self._state.apply_update(update)
        if self._fanout.hides_evidence != self._state.status.is_upgrade_finished:
            self._fanout.hides_evidence, self._superseded_frames = (
                self._state.status.is_upgrade_finished,
                None,
            )
        if isinstance(update, Delivery):
            self._superseded_frames = None
            if self._state.history.is_newest(update):
                self._queue_delivery(update)
        elif isinstance(update, SignedExplanation):
            self._fanout.queue_background(functools.partial(encode_explanation, update))
        elif isinstance(update, SilentTestProof):
            self._fanout.queue_background(functools.partial(encode_test_proof, update), "signed")
        self._release_held_deliveries()
        self._announce_status_change()

    async def run(self, on_ready: Callable[[], object]) -> None:
        """Serve until cancelled."""
        listener = self._listener
        application = build_application(
            self._config, self._state, self._count_all_streams, self._submit_order
        )
        async with open_server(application) as create_http_protocol:
            try:
                on_ready()
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._accept_connections(create_http_protocol))
                    tasks.create_task(self._fanout.run())
                    tasks.create_task(self._send_heartbeats())
                    tasks.create_task(self._check_timeouts(listener))
                    if self._config.tls is not None:
                        tasks.create_task(self._reload_certificate(self._config.tls))
            finally:
                listener.abort_connections()

    async def _accept_connections(self, create_http_protocol: Callable[[], asyncio.Protocol]) -> None:
        """Accept one at a time, and none while alarms are written: a TLS handshake costs 30 writes.

        The subscribers of a gateway that has died wait in the kernel's backlog meanwhile.
        """
        loop = asyncio.get_running_loop()
        create_connection = functools.partial(Connection, self._listener, create_http_protocol)
        self._server_socket.setblocking(False)
        while True:
            try:
                client_socket, _ = await loop.sock_accept(self._server_socket)
                await self._fanout.wait_for_alarm_writes()
                await loop.connect_accepted_socket(create_connection, client_socket)
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(_ACCEPT_RETRY_DELAY_S)

    async def _reload_certificate(self, config: TlsConfig) -> None:
        while True:
            await asyncio.sleep(CERTIFICATE_RELOAD_INTERVAL_S)
            try:
                self._listener.tls_context = await run_in_daemon_thread(lambda: load_tls_context(config))
            except InputError as error:
                _logger.error("cannot reload the TLS certificate: %s", error)

    async def _send_heartbeats(self) -> None:
        while True:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            self._fanout.queue_background(self._encode_heartbeat)

    async def _check_timeouts(self, listener: Listener) -> None:
        while True:
            await asyncio.sleep(STATUS_INTERVAL_S)
            listener.abort_overdue_requests()
            self._announce_status_change()

    def _queue_delivery(self, delivery: Delivery) -> None:
        if isinstance(delivery, RestoredDelivery) and delivery.certificate.alert.status == "active":
            # A subscriber that got it as expired would drop the source's live copy as a duplicate.
            release_time = time.monotonic() + PICK_AGE_S_MAX
            self._held_deliveries[delivery.certificate.alert.event_id] = delivery, release_time
        else:
            self._fanout.queue_alert(AlertFrames(delivery))

    def _release_held_deliveries(self) -> None:
        now = self._state.get_time()
        for event_id, (delivery, release_time) in list(self._held_deliveries.items()):
            if not delivery.certificate.alert.is_live(now) or time.monotonic() > release_time:
                del self._held_deliveries[event_id]
                if self._state.history.is_newest(delivery):
                    self._fanout.queue_alert(AlertFrames(delivery))

    def _encode_superseded_versions(self) -> bytes:
        """A restarted chained gateway needs them to tell where it has sounded, and so where to cancel."""
        if self._superseded_frames is None:
            history, start_time = self._state.history, self._state.get_time() - _CANCELLABLE_AGE_S_MAX
            versions = (
                AlertFrames(delivery)
                for delivery in reversed(history.deliveries[-VERSION_COUNT_MAX:])
                if delivery.certificate.alert.issued_time > start_time and not history.is_newest(delivery)
            )
            self._superseded_frames = b"".join(
                frames.get_frame("signed", now=math.inf)
                for frames in versions
                if not (self._fanout.hides_evidence and frames.is_private(now=math.inf))
            )
        return self._superseded_frames

    def _count_all_streams(self) -> int:
        return self._state.load.stream_count if self._state.load else self.stream_count

    def _get_status(self) -> Heartbeat:
        """Return a heartbeat without its time."""
        state, status = self._state, self._state.status
        versions = (state.roster_version, state.epoch_number)
        return Heartbeat(
            0.0, state.can_warn, state.network_key, *versions, status.is_shadow_mode, status.coverage
        )

    def _announce_status_change(self) -> None:
        status, clock_offset_s = self._get_status(), self._state.get_time() - get_uptime_s()
        has_clock_stepped = abs(clock_offset_s - self._announced_clock_offset_s) > _CLOCK_STEP_S_MIN
        if status != self._announced_status or has_clock_stepped:
            self._announced_status, self._announced_clock_offset_s = status, clock_offset_s
            self._fanout.queue_background(self._encode_heartbeat)

    def _encode_explanations(self) -> bytes:
        now, explanations = self._state.get_time(), self._state.history.explanations.values()
        return b"".join(
            encode_explanation(signed) for signed in explanations if now < signed.explanation.expiry_time
        )

    def _encode_heartbeat(self) -> bytes:
        return encode_heartbeat(
            msgspec.structs.replace(self._get_status(), time=round(self._state.get_time(), 3))
        )
