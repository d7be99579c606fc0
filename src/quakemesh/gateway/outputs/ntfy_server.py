"""What the topics of one ntfy server share: a subscription, and the server's limit on requests."""

import asyncio
import contextlib
import itertools
import logging
import math
import secrets
import time
from collections.abc import Callable, Iterator
from http import HTTPStatus
from typing import Protocol

import aiohttp
import msgspec
from aiohttp.http import HttpProcessingError
from cachetools import FIFOCache
from yarl import URL

from quakemesh.gateway.api import REPLAY_DURATION_S
from quakemesh.gateway.connector import create_connector
from quakemesh.gateway.history import EVENT_COUNT_MAX
from quakemesh.gateway.outputs.output import (
    REQUEST_TIMEOUT_S,
    describe_error,
    get_error_status,
)
from quakemesh.seismology.tracking.solutions import Onset

_logger = logging.getLogger(__name__)

REQUEST_ERRORS = (aiohttp.ClientError, HttpProcessingError, TimeoutError, ValueError, msgspec.DecodeError)

_READ_TIMEOUT_S = 120.0  # By default, the server sends a keepalive event every 45 s.
_READ_RETRY_DELAY_S = 10.0
_REFUSED_RETRY_DELAY_S = 600.0
_POLL_WAIT_S_MAX = 1.0
_CACHE_DURATION_S = 12 * 3600.0  # The server's default. An alarm that old may still lack its replacement.
# The server's defaults: `visitor-request-limit-burst` and `visitor-request-limit-replenish`.
_BURST_REQUEST_COUNT = 60
_REPLENISH_INTERVAL_S = 5.0
_RESERVED_ALARMS_PER_TOPIC = 5
_RESERVED_REQUEST_COUNT_MAX = 50
_EXHAUSTION_DURATION_S = 60.0


class TopicEvent(msgspec.Struct):
    event: str
    id: str = ""
    time: float = 0.0
    topic: str = ""
    sequence_id: str = ""
    title: str = ""
    message: str = ""
    priority: int = 3


class _AccountStats(msgspec.Struct):
    messages: int


class _Account(msgspec.Struct):
    stats: _AccountStats


class TopicReader(Protocol):
    topic: str

    def handle_event(self, event: TopicEvent, is_cached: bool) -> None: ...

    def handle_history(self, events: list[TopicEvent], has_gap: bool) -> None:
        """The stream has opened. With `has_gap`, `events` do not reach back to the previous one."""

    def handle_read_failure(self) -> None: ...


class RequestBudget:
    """Estimates how many more requests a server with the default limit would accept."""

    def __init__(self) -> None:
        self.alarm_counters: list[Callable[[], int]] = []
        """For each topic, a function that returns the number of its unsent alarms."""
        self._full_time = self._refusal_time = -math.inf
        self._is_exempt = False
        self.is_uncounted = False
        """Whether the server's own count omits the accepted messages, as it does only for an exempt host."""

    @property
    def is_exhausted(self) -> bool:
        return time.monotonic() < self._refusal_time + _EXHAUSTION_DURATION_S

    @property
    def has_surplus(self) -> bool:
        """Whether another request would leave enough for the alarms of a sequence of quakes."""
        reserved_count = min(
            _RESERVED_ALARMS_PER_TOPIC * len(self.alarm_counters), _RESERVED_REQUEST_COUNT_MAX
        )
        return self.has_spare_request and self._exceeds_reserve(reserved_count)

    @property
    def has_spare_request(self) -> bool:
        """Whether another request would leave enough for one further quake on each topic."""
        return self._exceeds_reserve(min(len(self.alarm_counters) + 2, _BURST_REQUEST_COUNT - 2))

    @contextlib.contextmanager
    def count_request(self) -> Iterator[None]:
        self._full_time = max(self._full_time, time.monotonic()) + _REPLENISH_INTERVAL_S
        exceeds_limit = self._count_remaining_requests() < -1
        try:
            yield
        except REQUEST_ERRORS as error:
            self._full_time -= _REPLENISH_INTERVAL_S
            if get_error_status(error) == HTTPStatus.TOO_MANY_REQUESTS:
                self._is_exempt, self.is_uncounted, self._refusal_time = False, False, time.monotonic()
                self._full_time = self._refusal_time + _BURST_REQUEST_COUNT * _REPLENISH_INTERVAL_S
            raise
        self._is_exempt |= exceeds_limit and not self.is_exhausted

    def _exceeds_reserve(self, reserved_count: int) -> bool:
        if self._is_exempt or self.is_uncounted:
            return True
        return self._count_remaining_requests() > reserved_count + sum(
            count() for count in self.alarm_counters
        )

    def _count_remaining_requests(self) -> float:
        return _BURST_REQUEST_COUNT - max(0.0, self._full_time - time.monotonic()) / _REPLENISH_INTERVAL_S


class NtfyServer:
    """Reads all topics of `readers` in one subscription, since the server allows an address only 30."""

    def __init__(self, base_url: URL, token: str | None, budget: RequestBudget) -> None:
        self.base_url = base_url
        self.headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        self.budget = budget
        self.readers: list[TopicReader] = []
        self.onsets: FIFOCache[str, Onset] = FIFOCache(EVENT_COUNT_MAX)
        """Those of the alarms that any gateway has sent, by sequence ID."""
        self.announcements: dict[str, tuple[float, int, str]] = {}
        """The latest of each topic."""
        self.id_prefix = secrets.token_hex(4)
        """Shows other gateways which announcements come from one process."""
        self.is_streaming = False
        self._is_refused = False
        self._unreadable_topics: set[str] = set()
        self._has_checked_access = False
        self._poll_task: asyncio.Task[None] | None = None
        self.has_accepted_message = asyncio.Event()

    async def run(self) -> None:
        timeout = aiohttp.ClientTimeout(connect=REQUEST_TIMEOUT_S, sock_read=_READ_TIMEOUT_S)
        # A poll must not reuse a connection that has died with the stream.
        headers = self.headers | {"Connection": "close"}
        self._session = aiohttp.ClientSession(connector=create_connector(), headers=headers, timeout=timeout)
        self._event_time, logged_reason = -math.inf, None
        async with self._session, asyncio.TaskGroup() as self._tasks:
            self._tasks.create_task(self._check_exemption())
            while True:
                try:
                    await self._read_stream()
                except REQUEST_ERRORS as error:
                    if (
                        get_error_status(error) == HTTPStatus.FORBIDDEN
                        and await self._omit_unreadable_topics()
                    ):
                        continue
                    self._is_refused = get_error_status(error) in (
                        HTTPStatus.UNAUTHORIZED,
                        HTTPStatus.FORBIDDEN,
                    )
                    if (reason := describe_error(error)) != logged_reason or self.is_streaming:
                        _logger.warning("ntfy %s: cannot read the topics: %s", self.base_url.origin(), reason)
                    logged_reason = reason
                self.is_streaming = False
                for reader in self.readers:
                    reader.handle_read_failure()
                await asyncio.sleep(_REFUSED_RETRY_DELAY_S if self._is_refused else _READ_RETRY_DELAY_S)
                while self.budget.is_exhausted:
                    await asyncio.sleep(_READ_RETRY_DELAY_S)

    async def poll_topics(self) -> None:
        """Pass the cached messages to the readers, unless that takes long or costs an alarm's request."""
        if (
            self._is_refused
            or self.budget.is_exhausted
            or (self.is_streaming and not self.budget.has_spare_request)
        ):
            return
        if self._poll_task is None or self._poll_task.done():
            self._poll_task = self._tasks.create_task(self._dispatch_cached_events())
        await asyncio.wait([self._poll_task], timeout=_POLL_WAIT_S_MAX)

    async def _check_exemption(self) -> None:
        """This path does not count toward the limit on requests."""
        url = self.base_url.joinpath("v1", "account").with_query(self.base_url.query)
        while await self.has_accepted_message.wait():
            self.has_accepted_message.clear()
            with contextlib.suppress(*REQUEST_ERRORS):
                async with (
                    asyncio.timeout(_READ_RETRY_DELAY_S),
                    self._session.get(url, allow_redirects=False, raise_for_status=True) as response,
                ):
                    account = msgspec.json.decode(await response.read(), type=_Account)
                self.budget.is_uncounted = account.stats.messages == 0 and not self.budget.is_exhausted

    async def _omit_unreadable_topics(self) -> bool:
        """Return whether some topics can be read. The server refuses a subscription for any one of them."""

        async def is_unreadable(topic: str) -> bool:
            try:
                async with await self._request_path(topic, "auth"):
                    return False
            except REQUEST_ERRORS as error:
                return get_error_status(error) == HTTPStatus.FORBIDDEN

        topics = list({reader.topic for reader in self.readers})
        if self._has_checked_access or len(topics) == 1:
            return False
        self._has_checked_access = True
        unreadable = set(itertools.compress(topics, await asyncio.gather(*map(is_unreadable, topics))))
        self._unreadable_topics = unreadable if len(unreadable) < len(topics) else set()
        _logger.warning(
            "ntfy %s: cannot read %d of %d topics", self.base_url.origin(), len(unreadable), len(topics)
        )
        return bool(self._unreadable_topics)

    async def _dispatch_cached_events(self) -> None:
        with contextlib.suppress(*REQUEST_ERRORS):
            for event in await self._fetch_cached_events(REPLAY_DURATION_S):
                self._dispatch_event(event, is_cached=True)

    async def _fetch_cached_events(self, age_s_max: float) -> list[TopicEvent]:
        async with (
            asyncio.timeout(_READ_RETRY_DELAY_S),
            await self._request_events(poll="1", scheduled="1", since=f"{age_s_max:.0f}s") as response,
        ):
            return [msgspec.json.decode(line, type=TopicEvent) async for line in response.content]

    async def _read_stream(self) -> None:
        async with await self._request_events() as response:
            async for line in response.content:
                event = msgspec.json.decode(line, type=TopicEvent)
                if event.event == "open":
                    # A stream's own replay can follow its live events, and so restore an earlier primary.
                    has_gap = time.monotonic() > self._event_time + REPLAY_DURATION_S
                    events = await self._fetch_cached_events(
                        _CACHE_DURATION_S if has_gap else REPLAY_DURATION_S
                    )
                    for reader in self.readers:
                        reader.handle_history([item for item in events if _is_for(reader, item)], has_gap)
                    self.is_streaming, self._is_refused, self._has_checked_access = True, False, False
                else:
                    self._dispatch_event(event, is_cached=False)
                self._event_time = time.monotonic()

    async def _request_events(self, **query: str) -> aiohttp.ClientResponse:
        topics = {reader.topic for reader in self.readers} - self._unreadable_topics
        return await self._request_path(",".join(sorted(topics)), "json", **query)

    async def _request_path(self, *segments: str, **query: str) -> aiohttp.ClientResponse:
        url = self.base_url.joinpath(*segments).with_query({**self.base_url.query, **query})
        with self.budget.count_request():
            return await self._session.get(url, allow_redirects=False, raise_for_status=True)

    def _dispatch_event(self, event: TopicEvent, is_cached: bool) -> None:
        for reader in self.readers:
            if _is_for(reader, event):
                reader.handle_event(event, is_cached)


def _is_for(reader: TopicReader, event: TopicEvent) -> bool:
    return event.topic in ("", reader.topic)
