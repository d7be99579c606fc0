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
from quakemesh.gateway.api import REPLAY_DURATION_S, Heartbeat
from quakemesh.gateway.collector import Collector
from quakemesh.gateway.config import GatewayConfig, TlsConfig
from quakemesh.gateway.fanout import Fanout
from quakemesh.gateway.feed import STATUS_INTERVAL_S, FeedState, PartnersUpdate, SubmitOrder, Update
from quakemesh.gateway.frames import (
    AlertFrames,
    encode_explanation,
    encode_heartbeat,
    encode_test_proof,
)
from quakemesh.gateway.listener import REQUEST_RESERVE_COUNT, Connection, Listener
from quakemesh.gateway.pacing import Pacer
from quakemesh.gateway.routes import build_application
from quakemesh.gateway.tls import load_tls_context
from quakemesh.http.server import open_server
from quakemesh.protocol.delivery_receipts import compute_receipt_weight
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.protocol.silent_test import SilentTestProof
from quakemesh.seismology.types import PICK_AGE_S_MAX
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import WarningState

CERTIFICATE_RELOAD_INTERVAL_S = 3600.0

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
        self._pacer = Pacer(config.writes_per_s_max / (config.worker_count or 1))
        self._fanout = Fanout(
            self._state.get_time, self._encode_heartbeat, self._pacer, config.page.alarm_intensity
        )
        self._collector = Collector(self._has_recent_warning)
        self._announced_status = self._get_status()
        self._announced_clock_offset_s = self._state.get_time() - get_uptime_s()
        self._hold_end_times: dict[str, float] = {}
        """By event ID, the uptime by which a version of unknown age must have expired."""
        overhead_count = REQUEST_RESERVE_COUNT + _RESERVED_FILE_COUNT
        file_count = raise_open_file_limit(config.worker_connection_count_max + overhead_count)
        tls_context = load_tls_context(config.tls) if config.tls else None
        self._listener = Listener(
            self._fanout,
            self._encode_heartbeat,
            self._encode_explanations,
            file_count - overhead_count,
            tls_context,
            frozenset(config.page.list_partner_urls()),
        )

    @property
    def stream_count(self) -> int:
        return len(self._listener.streams)

    def publish_update(self, update: Update) -> None:
        known = (
            self._state.warnings.get_state(update.warning_id) if isinstance(update, WarningState) else None
        )
        self._state.apply_update(update)
        if isinstance(update, WarningState):
            self._queue_versions(update)
            if update.explanation is not None and update.explanation != (known and known.explanation):
                self._fanout.queue_background(functools.partial(encode_explanation, update.explanation))
        elif isinstance(update, SignedExplanation):
            if self._state.get_time() < update.explanation.expiry_time:
                self._fanout.queue_background(functools.partial(encode_explanation, update))
        elif isinstance(update, PartnersUpdate):
            self._fanout.set_down_urls(update.down_urls)
        elif isinstance(update, SilentTestProof):
            self._fanout.queue_background(functools.partial(encode_test_proof, update), "signed")
        self._release_held_versions()
        self._announce_status_change()

    async def run(self, on_ready: Callable[[], object]) -> None:
        """Serve until cancelled."""
        listener, fanout = self._listener, self._fanout
        application = build_application(
            self._config,
            self._state,
            self._count_all_streams,
            self._pacer,
            listener.bulk_pacer,
            self._submit_order,
        )
        async with open_server(application) as create_http_protocol:
            try:
                on_ready()
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._accept_connections(create_http_protocol))
                    tasks.create_task(fanout.run())
                    tasks.create_task(self._pacer.run())
                    tasks.create_task(self._check_timeouts(listener))
                    if self._config.tls is not None:
                        tasks.create_task(self._reload_certificate(self._config.tls))
            finally:
                listener.abort_connections()

    async def _accept_connections(self, create_http_protocol: Callable[[], asyncio.Protocol]) -> None:
        """Accept one at a time, and none while alarms are written: a TLS handshake costs 30 writes.

        The subscribers of a gateway that has died wait in the kernel's backlog, or repeat their SYN.
        """
        loop = asyncio.get_running_loop()
        create_connection = functools.partial(Connection, self._listener, create_http_protocol)
        self._server_socket.setblocking(False)
        while True:
            try:
                client_socket, _ = await loop.sock_accept(self._server_socket)
                await self._fanout.wait_for_alarm_writes()
                self._collector.count_connection()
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

    async def _check_timeouts(self, listener: Listener) -> None:
        while True:
            await asyncio.sleep(STATUS_INTERVAL_S)
            listener.abort_overdue_requests()
            self._announce_status_change()

    def _queue_versions(self, state: WarningState) -> None:
        """A subscriber that got a stored version as expired would drop a live copy as a duplicate."""
        now = get_uptime_s()
        for version in sorted(
            filter(self._fanout.is_new, state.versions), key=lambda item: item.alert.issued_time
        ):
            event_id = version.alert.event_id
            is_undecided = version.deadline == -math.inf and version.alert.is_live(self._state.get_time())
            if not is_undecided or now > self._hold_end_times.setdefault(event_id, now + PICK_AGE_S_MAX):
                self._hold_end_times.pop(event_id, None)
                self._fanout.queue_alert(AlertFrames(state, version))

    def _release_held_versions(self) -> None:
        for event_id in list(self._hold_end_times):
            if (state := self._state.warnings.get_state(event_id)) is None:
                self._hold_end_times.pop(event_id, None)
            else:
                self._queue_versions(state)

    def _has_recent_warning(self) -> bool:
        start_time = get_uptime_s() - REPLAY_DURATION_S
        return any(item.deadline > start_time for state in self._state.warnings for item in state.versions)

    def _count_all_streams(self) -> int:
        return self._state.load.stream_count if self._state.load else self.stream_count

    def _get_status(self) -> Heartbeat:
        """Return a heartbeat without its time."""
        state, status = self._state, self._state.status
        versions = (state.roster_version, state.epoch_number)
        drain_s = None if state.drain is None else state.drain.duration_s
        return Heartbeat(
            0.0, state.can_warn, state.network_key, *versions, status.is_shadow_mode, status.coverage, drain_s
        )

    def _announce_status_change(self) -> None:
        status, clock_offset_s = self._get_status(), self._state.get_time() - get_uptime_s()
        has_clock_stepped = abs(clock_offset_s - self._announced_clock_offset_s) > _CLOCK_STEP_S_MIN
        if status != self._announced_status or has_clock_stepped:
            self._announced_status, self._announced_clock_offset_s = status, clock_offset_s
            self._fanout.queue_background(self._encode_heartbeat)

    def _encode_explanations(self) -> bytes:
        now, explanations = (
            self._state.get_time(),
            filter(None, (self._state.notice, *(warning.explanation for warning in self._state.warnings))),
        )
        return b"".join(
            encode_explanation(signed) for signed in explanations if now < signed.explanation.expiry_time
        )

    def _encode_heartbeat(self) -> bytes:
        now, weight = round(self._state.get_time(), 3), compute_receipt_weight(self.stream_count)
        return encode_heartbeat(msgspec.structs.replace(self._get_status(), time=now, receipt_weight=weight))
