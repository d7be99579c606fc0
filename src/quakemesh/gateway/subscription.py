"""The streams of one subscriber or chained gateway: reconnection, key downloads and verification."""

import asyncio
import base64
import contextlib
import logging
import math
import random
import ssl
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import NamedTuple

import aiohttp
import msgspec
from aiohttp.http import HttpProcessingError
from cachetools import FIFOCache
from yarl import URL

from quakemesh.errors import InputError, VerificationError
from quakemesh.gateway import api
from quakemesh.gateway.connector import create_connector
from quakemesh.gateway.feed import PublishUpdate, StatusUpdate
from quakemesh.gateway.network_clock import NetworkClock
from quakemesh.gateway.trust import TrustStore
from quakemesh.protocol.alerts import Certificate, Epoch, EpochChange
from quakemesh.protocol.epoch_chain import UnknownPredecessorError
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.protocol.key_chain import NetworkKeyError
from quakemesh.protocol.silent_test import SilentTestProof
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import AlertVersion, WarningState
from quakemesh.warning.tables import WARNING_COUNT_MAX, WarningTable

_logger = logging.getLogger(__name__)

_RETRY_DELAY_S_MIN = 0.5
_RETRY_DELAY_S_MAX = 8.0
_CONNECT_TIMEOUT_S = 10.0
_CLOCK_OFFSET_S_MAX = 5.0
_HEARTBEAT_LAG_S_MAX = 1.0
_TIME_REQUEST_INTERVAL_S = 1.0
_TIME_REQUEST_TIMEOUT_S = 3.0
_DOWNLOAD_BYTES_MAX = 64 * 1024 * 1024
_QUEUE_SIZE = 8 * WARNING_COUNT_MAX
_UNVERIFIED_COUNT_MAX = 4 * WARNING_COUNT_MAX
"""A whole replay, with its explanations, can precede the keys that verify it."""
_RECENT_TEST_COUNT = 64
GATEWAY_ERRORS = (
    aiohttp.ClientError,
    HttpProcessingError,
    OSError,
    ValueError,
    RecursionError,
    msgspec.DecodeError,
)


class _MissingStatusError(Exception):
    """A gateway that had no keys queues their announcement behind its alerts. A new stream begins with it."""


class _ExpiredEvent(NamedTuple):
    certificate: Certificate


_SignedEvent = Certificate | _ExpiredEvent | SignedExplanation | SilentTestProof
_QueueItem = tuple[AlertVersion, float] | SignedExplanation | Exception | None
"""None only wakes `receive_state`."""


class Subscription:
    """An async context manager that keeps the streams open and verifies what they carry.

    `on_update` gets what is not an alert: explanations and silent tests. With `is_chained`, the gateways
    write to it first, and replay all their events.
    """

    def __init__(
        self,
        urls: Sequence[str],
        trust: TrustStore,
        on_connected: Callable[[str], object],
        position: tuple[float, float] | None = None,
        ssl_context: ssl.SSLContext | None = None,
        on_update: PublishUpdate = lambda _update: None,
        is_chained: bool = False,
    ) -> None:
        if not urls:
            raise InputError("expected at least one gateway URL")
        self._base_urls = {url: _parse_base_url(url) for url in urls}
        self._is_chained = is_chained
        self._query = {"format": "signed"} | ({"chained": "true", "since": "0"} if is_chained else {})
        if position is not None:
            self._query["area"] = "{:.2f},{:.2f}".format(*api.Area.from_position(*position).center)
        self.clock = NetworkClock()
        self.errors: dict[str, str] = {}
        """The latest connection error, by URL."""
        self._trust = trust
        self._on_update = on_update
        self._explanations: FIFOCache[str, SignedExplanation] = FIFOCache(WARNING_COUNT_MAX)
        self._recent_test_ids: deque[int] = deque(maxlen=_RECENT_TEST_COUNT)
        self._on_connected = on_connected
        self._ssl_context = ssl_context
        self._warnings = WarningTable()
        self._queue: asyncio.Queue[_QueueItem] = asyncio.Queue(_QUEUE_SIZE)
        self._heartbeats: dict[str, api.Heartbeat] = {}
        self._event_times: dict[str, float] = {}
        self._roster_heartbeat = api.Heartbeat(0.0, False, "", 0, 0)
        """The latest from a gateway that has the current roster."""
        self._has_heartbeat = {url: asyncio.Event() for url in urls}
        self._unverified: deque[_SignedEvent] = deque(maxlen=_UNVERIFIED_COUNT_MAX)
        self._foreign_urls: set[str] = set()
        self._repeated_ids: deque[str] = deque()
        self._stream_tasks: dict[str, asyncio.Task[None]] = {}
        self._has_late_heartbeat = {url: asyncio.Event() for url in urls}

    def build_status(self) -> StatusUpdate:
        start_time = get_uptime_s() - api.HEARTBEAT_TIMEOUT_S
        coverages = [
            heartbeat.coverage
            for url, heartbeat in self._heartbeats.items()
            if heartbeat.can_warn and self._event_times[url] > start_time
        ]
        return StatusUpdate(
            bool(coverages),
            self.clock.get_time() - time.time(),
            self._roster_heartbeat.shadow_mode,
            max(
                filter(None, coverages), key=api.Coverage.count_areas, default=self._roster_heartbeat.coverage
            ),
        )

    async def __aenter__(self) -> None:
        self._session = aiohttp.ClientSession(
            connector=create_connector(self._ssl_context),
            timeout=aiohttp.ClientTimeout(
                connect=_CONNECT_TIMEOUT_S, sock_read=2.5 * api.HEARTBEAT_INTERVAL_S
            ),
            raise_for_status=True,
        )
        self._tasks = [
            asyncio.create_task(self._forward_exception(job, url))
            for url in self._base_urls
            for job in (self._refresh_keys, self._refresh_time)
        ]
        for url in self._base_urls:
            self._start_stream(url)

    async def __aexit__(self, *_exception_info: object) -> None:
        self._stream_tasks.clear()
        for task in self._tasks:
            task.cancel()
        await self._session.close()
        await asyncio.wait(self._tasks)

    async def receive_state(self) -> tuple[WarningState, float]:
        """Return the next changed warning and when it was verified, after the explanations before it."""
        while True:
            while self._repeated_ids:
                if (state := self._warnings.get_state(self._repeated_ids.popleft())) is not None:
                    return state, time.time()
            if (item := await self._queue.get()) is None:
                continue
            if isinstance(item, Exception):
                raise item
            if isinstance(item, SignedExplanation):
                self._on_update(item)
            elif (state := self._warnings.add_version(item[0], get_uptime_s())) is not None:
                return state, item[1]

    def extend_replay(self, start_time: float) -> None:
        """However long this subscriber is away, the next stream has the versions since `start_time`."""
        self._query["since"] = str(int(min(start_time, float(self._query.get("since", "inf")))))

    def repeat_history(self) -> None:
        """Let `receive_state` return the known warnings again, and request all that the gateways have."""
        self.extend_replay(0.0)
        self._repeated_ids = deque(state.warning_id for state in self._warnings)
        if self._queue.empty():
            self._queue.put_nowait(None)
        for url, task in list(self._stream_tasks.items()):
            task.cancel()
            self._heartbeats.pop(url, None)
            self._start_stream(url)

    def _start_stream(self, url: str) -> None:
        self._stream_tasks[url] = asyncio.create_task(self._forward_exception(self._follow_gateway, url))
        self._tasks.append(self._stream_tasks[url])

    async def _forward_exception(self, job: Callable[[str], Awaitable[None]], url: str) -> None:
        try:
            await job(url)
        except Exception as error:
            await self._queue.put(error)

    async def _follow_gateway(self, url: str) -> None:
        retry_delay_s = _RETRY_DELAY_S_MIN
        logged_reason = None
        while True:
            try:
                await self._read_stream(url)
                reason = "the gateway closed the stream"
            except NetworkKeyError as error:
                self._foreign_urls.add(url)
                self.clock.clear_samples(url)
                if len(self._foreign_urls) == len(self._base_urls) and self._trust.roster_version < 0:
                    raise InputError(f"{url}: {error}") from error
                reason = str(error)
            except _MissingStatusError as error:
                retry_delay_s, reason = _RETRY_DELAY_S_MIN, str(error)
            except GATEWAY_ERRORS as error:
                reason = str(error) or type(error).__name__
            self.errors[url] = reason
            if self._heartbeats.pop(url, None) is not None:
                retry_delay_s, logged_reason = _RETRY_DELAY_S_MIN, None
            if reason != logged_reason:
                _logger.warning("%s: %s; reconnecting", url, reason)
                logged_reason = reason
            # The jitter spreads out the subscribers of a gateway that has died.
            await asyncio.sleep(retry_delay_s * random.uniform(0.1, 1.0))
            retry_delay_s = min(2 * retry_delay_s, _RETRY_DELAY_S_MAX)

    async def _read_stream(self, url: str) -> None:
        request_uptime_s, check_uptime_s = get_uptime_s(), -math.inf
        async with self._session.get(self._base_urls[url] + api.ALERTS_PATH, params=self._query) as response:
            async for event_type, data in read_events(response.content):
                self._event_times[url] = get_uptime_s()
                if event_type == "status":
                    heartbeat = msgspec.json.decode(data, type=api.Heartbeat)
                    await self._handle_heartbeat(url, heartbeat, request_uptime_s)
                elif (event := _decode_event(event_type, data)) is not None:
                    if (
                        self._contradicts_clock(event)
                        and get_uptime_s() > check_uptime_s + _TIME_REQUEST_INTERVAL_S
                    ):
                        # Either the alert has waited in a buffer, or the gateway has set its clock.
                        await self._request_time(url)
                        check_uptime_s = get_uptime_s()
                    try:
                        await self._accept_event(url, event)
                    except VerificationError as error:
                        if url not in self._heartbeats:
                            raise _MissingStatusError("an event preceded the gateway's keys") from error
                        _logger.warning("%s: cannot verify an event: %s", url, error)
                        if event not in self._unverified:
                            self._unverified.append(event)

    def _contradicts_clock(self, event: _SignedEvent) -> bool:
        if isinstance(event, _ExpiredEvent):
            return event.certificate.alert.is_live(self.clock.get_time())
        return isinstance(event, Certificate) and self.clock.get_time() > event.alert.expiry_time

    async def _refresh_time(self, url: str) -> None:
        while await self._has_late_heartbeat[url].wait():
            self._has_late_heartbeat[url].clear()
            await self._request_time(url)
            await asyncio.sleep(_TIME_REQUEST_INTERVAL_S)

    async def _request_time(self, url: str) -> None:
        """Read the first heartbeat of a new stream, whose age is at most the round trip."""
        request_uptime_s = get_uptime_s()
        try:
            async with (
                asyncio.timeout(_TIME_REQUEST_TIMEOUT_S),
                self._session.get(self._base_urls[url] + api.ALERTS_PATH) as response,
            ):
                _, data = await anext(read_events(response.content), ("", b""))
            self.clock.add_response(url, msgspec.json.decode(data, type=api.Heartbeat).time, request_uptime_s)
        except GATEWAY_ERRORS as error:
            _logger.warning("%s: cannot check the time: %r", url, error)

    async def _handle_heartbeat(self, url: str, heartbeat: api.Heartbeat, request_uptime_s: float) -> None:
        if not heartbeat.network_key:
            return
        self._trust.verify_network_key(bytes.fromhex(heartbeat.network_key))
        self.clock.set_isolated(url, not heartbeat.can_warn)
        previous = self._heartbeats.get(url)
        if previous is None:
            self.clock.add_response(url, heartbeat.time, request_uptime_s)
            round_trip_s = get_uptime_s() - request_uptime_s
            if _HEARTBEAT_LAG_S_MAX < round_trip_s < abs(time.time() - heartbeat.time):
                # The answer is imprecise, and the local clock is too wrong to refine it.
                await self._request_time(url)
        if self.clock.add_sample(url, heartbeat.time) > _HEARTBEAT_LAG_S_MAX:
            self._has_late_heartbeat[url].set()
        if previous is None and abs(offset_s := time.time() - heartbeat.time) > _CLOCK_OFFSET_S_MAX:
            _logger.warning("%s: the local clock differs from the gateway's by %+.0f s", url, offset_s)
        if self._trust.roster_version < 0:
            await self._load_keys(url, heartbeat)
        self._heartbeats[url] = heartbeat
        if heartbeat.roster_version >= self._trust.roster_version:
            self._roster_heartbeat = heartbeat
        self._has_heartbeat[url].set()
        if previous is None or _describe_status(previous) != _describe_status(heartbeat):
            _logger.info("%s: connected; the network %s", url, _describe_status(heartbeat))
        if previous is None:
            self._on_connected(url)

    async def _refresh_keys(self, url: str) -> None:
        """Follow roster and epoch changes beside the stream, so that a download never delays an alert."""
        while await self._has_heartbeat[url].wait():
            self._has_heartbeat[url].clear()
            try:
                if url in self._heartbeats:
                    await self._load_keys(url, self._heartbeats[url])
                # An alert can overtake the directory that holds its keys.
                for event in list(self._unverified):
                    with contextlib.suppress(ValueError):
                        await self._accept_event(url, event)
                        self._unverified.remove(event)
                    await asyncio.sleep(0)
            except GATEWAY_ERRORS as error:
                _logger.warning("%s: cannot refresh the keys: %s", url, error)

    async def _accept_event(self, url: str, event: _SignedEvent) -> None:
        match event:
            case Certificate():
                await self._accept_certificate(url, event, is_expired=False)
            case _ExpiredEvent(certificate):
                # A gateway can know better than its own slow clock. A connected one can outvote a fast one.
                is_alone = self._heartbeats.keys() <= {url}
                is_expired = is_alone or certificate.alert.is_live(self.clock.get_gateway_time(url))
                await self._accept_certificate(url, certificate, is_expired)
            case SignedExplanation() if event.replaces(self._explanations.get(event.explanation.event_id)):
                self._trust.verify_explanation(event, self.clock.get_time())
                self._explanations[event.explanation.event_id] = event
                await self._queue.put(event)
            case SilentTestProof() if event.test_id not in self._recent_test_ids:
                await self._load_epoch(url, event.epoch)
                self._trust.verify_test_proof(event)
                self._recent_test_ids.append(event.test_id)
                self._on_update(event)

    async def _accept_certificate(self, url: str, certificate: Certificate, is_expired: bool) -> None:
        for epoch in certificate.epochs:
            await self._load_epoch(url, epoch)
        self._trust.verify_certificate(certificate)
        # A gateway passes a shadow alert on only if its roster has released it.
        deadline = self.clock.compute_deadline(certificate.alert)
        version = AlertVersion(certificate, deadline, is_released=certificate.alert.is_shadow)
        if is_expired and version.is_live(get_uptime_s()):
            if not self._is_chained:
                return  # A version is yielded once, and another gateway can still prove this one live.
            version = msgspec.structs.replace(version, deadline=-math.inf)
        await self._queue.put((version, time.time()))

    async def _load_keys(self, url: str, heartbeat: api.Heartbeat) -> None:
        if heartbeat.roster_version > self._trust.roster_version:
            is_urgent = self._is_chained or self._trust.roster_version < 0 or self._unverified
            body = await self._download(url, api.KEYS_PATH + ("" if is_urgent else "?refresh"))
            self._trust.load_directory(body, bytes.fromhex(heartbeat.network_key))
        if heartbeat.epoch_number > self._trust.epoch_number:
            await self._load_epochs(url, heartbeat.epoch_number)

    async def _load_epoch(self, url: str, epoch: Epoch) -> None:
        if self._trust.is_epoch_missing(epoch):
            await self._load_epochs(url, epoch.number)
        if self._trust.is_epoch_missing(epoch):
            await self._load_all_branches(url)

    async def _load_epochs(self, url: str, epoch_number: int) -> None:
        try:
            await self._load_changes_after(url, self._trust.find_known_number(epoch_number))
        except UnknownPredecessorError:
            await self._load_all_branches(url)

    async def _load_all_branches(self, url: str) -> None:
        await self._load_changes_after(url, 0)
        self._trust.add_epoch_changes(await self._download_changes(url, "rivals"), is_followed=False)

    async def _load_changes_after(self, url: str, epoch_number: int) -> None:
        while True:
            self._trust.add_epoch_changes(
                changes := await self._download_changes(url, f"after={epoch_number}")
            )
            if len(changes) < api.EPOCH_PAGE_SIZE:
                return
            if (last_number := self._trust.find_known_number(changes[-1].successor.number)) <= epoch_number:
                raise VerificationError(f"the gateway has no epoch change after epoch {epoch_number}")
            epoch_number = last_number

    async def _download_changes(self, url: str, query: str) -> list[EpochChange]:
        body = await self._download(url, f"{api.EPOCHS_PATH}?{query}")
        return msgspec.msgpack.decode(body, type=list[EpochChange])

    async def _download(self, url: str, path: str) -> bytes:
        body = bytearray()
        async with self._session.get(self._base_urls[url] + path) as response:
            async for chunk in response.content.iter_any():
                body += chunk
                if len(body) > _DOWNLOAD_BYTES_MAX:
                    raise VerificationError(f"{path} exceeds {_DOWNLOAD_BYTES_MAX} bytes")
        return bytes(body)


async def read_events(stream: aiohttp.StreamReader) -> AsyncIterator[tuple[str, bytes]]:
    """Yield the type and data of each event. A gateway's events have one `data` line, after `event`."""
    event_type = ""
    async for line in stream:
        name, _, value = line.partition(b":")
        if name == b"event":
            event_type = value.strip().decode()
        elif name == b"data" and line.endswith(b"\n"):
            yield event_type, value.strip()


def _describe_status(heartbeat: api.Heartbeat) -> str:
    if heartbeat.shadow_mode:
        return "is in shadow mode, and sends only drills"
    return "can warn" if heartbeat.can_warn else "cannot warn"


def _decode_event(event_type: str, data: bytes) -> _SignedEvent | None:
    """Return None for a type that this release does not know."""
    match event_type:
        case "alert" | "expired":
            certificate = msgspec.msgpack.decode(base64.b64decode(data), type=Certificate)
            return certificate if event_type == "alert" else _ExpiredEvent(certificate)
        case "explanation":
            return msgspec.json.decode(data, type=SignedExplanation)
        case "test":
            return msgspec.json.decode(data, type=SilentTestProof)
    return None


def _parse_base_url(url: str) -> str:
    """Accept a gateway's root URL or that of its stream."""
    try:
        parsed_url = URL(url.strip())
    except ValueError as error:
        raise InputError(f"gateway URL {url!r}: {error}") from error
    if parsed_url.scheme not in ("http", "https") or not parsed_url.host:
        raise InputError(f"gateway URL {url!r}: expected http://HOST[:PORT] or https://HOST[:PORT]")
    return str(parsed_url.with_query(None).with_fragment(None)).rstrip("/").removesuffix(api.ALERTS_PATH)
