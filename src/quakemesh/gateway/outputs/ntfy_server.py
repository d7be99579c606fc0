"""Requests to an ntfy server, and its limit on them, which all its topics share."""

import asyncio
import base64
import contextlib
import functools
import logging
import math
import struct
import time
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from email.utils import mktime_tz, parsedate_tz
from http import HTTPStatus

import aiohttp
import msgspec
from aiohttp.http import HttpProcessingError
from cachetools import TTLCache
from yarl import URL

from quakemesh.gateway.config import NtfyConfig
from quakemesh.gateway.connector import create_connector
from quakemesh.gateway.outputs.claims import Claim, create_sender_id
from quakemesh.gateway.outputs.errors import RefusedMessageError, check_response, describe_error
from quakemesh.gateway.outputs.ntfy_limits import (
    PROBE_SUBSCRIPTION_COUNT,
    CapacityError,
    check_capacity,
    describe_cache_problem,
    describe_request_problem,
)
from quakemesh.gateway.outputs.ntfy_polls import PollBatcher, TopicEvent, join_topic_names
from quakemesh.gateway.outputs.output import REQUEST_TIMEOUT_S, SLOW_REQUEST_TIMEOUT_S
from quakemesh.gateway.outputs.status import OutputStatus, ReportStatus
from quakemesh.seismology.tracking.solutions import Onset
from quakemesh.uptime import get_uptime_s
from quakemesh.waiting import wait_for_event
from quakemesh.warning.policy import ActionKind

_logger = logging.getLogger(__name__)

REQUEST_ERRORS = (
    aiohttp.ClientError,
    HttpProcessingError,
    TimeoutError,
    RefusedMessageError,
    msgspec.DecodeError,
)
CHECK_INTERVAL_S = 60.0
CLAIM_TOPIC_SUFFIX = "-gateways"

_SETTINGS_INTERVAL_S = 3600.0
"""Without an exemption, reading the settings costs a message, of which ntfy.sh allows 250 a day."""
_TOPIC_LENGTH_MAX = 64
_SEPARATE_CLAIM_TOPIC_COUNT_MAX = 3
# The server's defaults: `visitor-request-limit-burst` and `visitor-request-limit-replenish`.
_BURST_REQUEST_COUNT = 60
_REPLENISH_INTERVAL_S = 5.0
# A poll counts toward `visitor-subscription-limit`, 30 by default, also from an exempt address, which two
# gateways may share.
_CONCURRENT_POLL_COUNT_MAX = 12
_CONCURRENT_MESSAGE_COUNT_MAX = 16
"""Further messages wait in order, so the most urgent topics do not share the server with all the others."""
_RESERVED_ALARM_COUNT = 5
_CHECK_RETRY_DELAY_S = 2.0
_FORBIDDEN_RETRY_COUNT = 3
_CLAIM_PREFIX = "c_"
_CLAIM_KINDS: tuple[ActionKind, ...] = ("sound", "cancel", "explain")
_CLAIM_FORMAT = struct.Struct("!IB16sddff")
"""In base64 and with the prefix, it fits the 64 characters of a sequence ID."""


class _AccountStats(msgspec.Struct):
    messages: int


class _Account(msgspec.Struct):
    stats: _AccountStats


class UncachedMessageError(aiohttp.ClientError):
    """The server has streamed a message, and then failed to store it."""


Exchange = tuple[aiohttp.ClientResponse, bytes]


async def repeat_while_forbidden(attempt: Callable[[], Awaitable[Exchange]], token: str | None) -> Exchange:
    """ntfy 2.21 ignores a valid token now and then, if another request from its address is concurrent."""
    for _ in range(_FORBIDDEN_RETRY_COUNT if token else 0):
        if (exchange := await attempt())[0].status != HTTPStatus.FORBIDDEN:
            return exchange
    return await attempt()


def encode_claim(claim: Claim) -> str:
    fields = (claim.sender_id, _CLAIM_KINDS.index(claim.kind), claim.event_id.encode(), claim.issued_time)
    return (
        _CLAIM_PREFIX
        + base64.urlsafe_b64encode(_CLAIM_FORMAT.pack(*fields, *claim.onset or (0, 0, 0))).decode()
    )


def decode_claim(sequence_id: str) -> Claim | None:
    with contextlib.suppress(ValueError, struct.error, IndexError):
        data = base64.urlsafe_b64decode(sequence_id.removeprefix(_CLAIM_PREFIX))
        sender_id, kind_index, event_id, issued_time, *onset = _CLAIM_FORMAT.unpack(data)
        fields = (sender_id, _CLAIM_KINDS[kind_index], event_id.rstrip(b"\0").decode(), issued_time)
        return Claim(*fields, Onset(*onset) if onset[0] else None)
    return None


class NtfyServer:
    """Methods raise `REQUEST_ERRORS`. Each takes the configuration of the topic that it addresses."""

    def __init__(
        self, label: str, report_status: ReportStatus, claim_topic: NtfyConfig | None = None
    ) -> None:
        """Claims and checks use `claim_topic`, or else a topic's name with `CLAIM_TOPIC_SUFFIX`.

        No phone may read them, because each stops the Android app's alarm sound.
        """
        self._claim_topic = claim_topic
        self.message_semaphore = asyncio.Semaphore(_CONCURRENT_MESSAGE_COUNT_MAX)
        self.sender_id = create_sender_id()
        self.topics: list[NtfyConfig] = []
        self.is_exempt = self.is_checked = False
        self.check_time = -math.inf
        """The monotonic start time of the last check that the server answered."""
        self._settings_time = -math.inf
        self._cache_problem: str | None = None
        self._has_new_topic = asyncio.Event()
        self._batcher = (
            PollBatcher(functools.partial(self._poll_topics, claim_topic)) if claim_topic else None
        )
        self._poll_timeout_time = -math.inf
        self._discovery_times: deque[float] = deque(maxlen=_CONCURRENT_MESSAGE_COUNT_MAX)
        self.maintenance_lock = asyncio.Lock()
        """Keeps the topics from spending the same spare requests."""
        self._label = label
        self._poll_semaphore = asyncio.Semaphore(_CONCURRENT_POLL_COUNT_MAX)
        self._report_status = report_status
        self._full_time = -math.inf
        """The monotonic time at which a server with the default limit will allow a whole burst again."""
        self._clock_offset_s = time.time() - get_uptime_s()
        self._timeout_s = REQUEST_TIMEOUT_S
        """Follows a slow server, which would otherwise get each message again and again."""
        self._shared_claims: TTLCache[Claim, asyncio.Task[list[TopicEvent]]] = TTLCache(
            256, REQUEST_TIMEOUT_S
        )

    @property
    def shares_claims(self) -> bool:
        """Whether the claims for all topics are made on one, to save two requests for each of the others."""
        return self._claim_topic is not None or (
            not self.is_exempt and len(self.topics) > _SEPARATE_CLAIM_TOPIC_COUNT_MAX
        )

    def add_topic(self, topic: NtfyConfig) -> None:
        self.topics.append(topic)
        self._has_new_topic.set()

    def record_discovery(self) -> None:
        """Call it when a topic's awaited message has appeared."""
        self._discovery_times.append(time.monotonic())

    def has_active_sender(self, start_time: float) -> bool:
        """Return whether another gateway has served a full window of topics since the monotonic time."""
        times = self._discovery_times
        return len(times) == times.maxlen and times[0] >= start_time

    def get_time(self) -> float:
        """Return the server's Unix time, or up to a second less."""
        return get_uptime_s() + self._clock_offset_s

    def has_spare_request(self, alarm_count: int = 1) -> bool:
        """Return whether another request would leave enough for `alarm_count` alarms on every topic."""
        reserved_count = min(alarm_count * (len(self.topics) + 2), _BURST_REQUEST_COUNT - 3)
        used_count = max(0.0, self._full_time - time.monotonic()) / _REPLENISH_INTERVAL_S
        return self.is_exempt or _BURST_REQUEST_COUNT - used_count >= reserved_count + 1

    def has_surplus(self) -> bool:
        return self.has_spare_request(_RESERVED_ALARM_COUNT)

    async def run(self) -> None:
        """Check the server until cancelled. It must start before the outputs."""
        timeout = aiohttp.ClientTimeout(sock_connect=REQUEST_TIMEOUT_S)
        async with aiohttp.ClientSession(connector=create_connector(), timeout=timeout) as self._session:
            while True:
                delay_s, start_time = CHECK_INTERVAL_S, time.monotonic()
                self._has_new_topic.clear()
                try:
                    problem, self.check_time = await self._check_server(), start_time
                except CapacityError as error:
                    problem = str(error)
                except RefusedMessageError as error:
                    problem = (
                        f"{error}; the token must also write the topics that end in {CLAIM_TOPIC_SUFFIX}"
                    )
                except REQUEST_ERRORS as error:
                    problem, self.is_checked = f"a request failed with {type(error).__name__}", False
                    delay_s = _CHECK_RETRY_DELAY_S if self.has_surplus() else delay_s
                self._report_status(OutputStatus(self._label, problem))
                await wait_for_event(self._has_new_topic, delay_s)

    async def claim_message(self, topic: NtfyConfig, claim: Claim) -> list[TopicEvent]:
        """Publish `claim`, and return the events of the topic that has the claims.

        It returns only once the server has answered. A stalled one would publish every attempt later.
        """
        if not self.shares_claims:
            return await self._publish_claim(_build_claim_topic(topic), claim)
        task = self._shared_claims.get(claim)
        if task is None or (task.done() and task.exception()):
            task = asyncio.create_task(self._publish_claim(self._find_shared_claim_topic(), claim))
            self._shared_claims[claim] = task
        return await asyncio.shield(task)

    async def read_events(self, topic: NtfyConfig, age: str | None = None) -> list[TopicEvent]:
        """Return the cached and scheduled events in the server's order, or none if that fails."""
        if age is None and self._batcher is not None:
            return await self._batcher.read_topic(topic.topic_url.name)
        return await self._poll_topics(topic, topic.topic_url.name, age)

    async def post_message(self, topic: NtfyConfig, headers: Mapping[str, str], body: str) -> None:
        await self._request(topic, "POST", topic.topic_url, headers, body)

    async def publish_marker(self, topic: NtfyConfig, sequence_id: str) -> bytes:
        """Clear a notification that does not exist. An Android phone shows nothing, but stops its sound."""
        return await self._request(topic, "PUT", _build_url(topic, sequence_id, "clear"))

    def _find_shared_claim_topic(self) -> NtfyConfig:
        return self._claim_topic or _build_claim_topic(
            min(self.topics, key=lambda item: (item.notifies_operator, item.topic_url.name))
        )

    async def _poll_topics(self, topic: NtfyConfig, names: str, age: str | None = None) -> list[TopicEvent]:
        """`topic` supplies the server and the credentials. A stalled server costs one timeout in all."""
        url, start_time = _build_poll_url(topic, names, age or "15m"), time.monotonic()
        async with self._poll_semaphore:
            try:
                if self._poll_timeout_time > start_time:
                    return []
                async with asyncio.timeout(REQUEST_TIMEOUT_S):
                    content = await self._request(topic, "GET", url)
                return msgspec.json.Decoder(TopicEvent).decode_lines(content)
            except REQUEST_ERRORS as error:
                if isinstance(error, TimeoutError):
                    self._poll_timeout_time = time.monotonic()
                _logger.warning(
                    "%s: cannot read a topic, so messages can repeat: %s", self._label, describe_error(error)
                )
                return []

    async def _publish_claim(self, topic: NtfyConfig, claim: Claim) -> list[TopicEvent]:
        has_requests = self.has_spare_request()
        with contextlib.suppress(
            aiohttp.ClientResponseError, RefusedMessageError, UncachedMessageError, CapacityError
        ):
            if has_requests:
                await self.publish_marker(topic, encode_claim(claim))
            else:
                await self._request_api(topic, "health")
        return await self._poll_topics(topic, topic.topic_url.name) if has_requests else []

    async def _check_server(self) -> str | None:
        """Return its problems. Its settings are read again after any failure, which may be a restart."""
        topic, marker = self._find_shared_claim_topic(), None
        if not self.is_checked or self.is_exempt or time.monotonic() > self._settings_time:
            marker = await self.publish_marker(topic, "gateway")
            self._settings_time = time.monotonic() + _SETTINGS_INTERVAL_S
            with contextlib.suppress(msgspec.DecodeError):
                event = msgspec.json.decode(marker, type=TopicEvent)
                self._cache_problem = describe_cache_problem(event.expires - event.time)
        self.is_checked = True
        with contextlib.suppress(RefusedMessageError, msgspec.DecodeError):
            account = msgspec.json.decode(await self._request_api(topic, "account"), type=_Account)
            if marker is not None:
                self.is_exempt = account.stats.messages == 0  # The marker counts, unless it is exempt.
        problems = [None if self.is_exempt else describe_request_problem(len(self.topics))]
        self.is_checked &= problems[0] is None
        if not all(item.notifies_operator for item in self.topics):
            problems.append(self._cache_problem)
            # Without an exemption, the probes would spend the alarms' requests.
            for probe in (self._probe_topics, self._probe_subscriptions) if self.is_exempt else ():
                try:
                    await probe(topic)
                except CapacityError as error:
                    problems.append(str(error))
        return "; ".join(dict.fromkeys(filter(None, problems))) or None

    async def _probe_topics(self, topic: NtfyConfig) -> None:
        """This also keeps the topics in the server's memory, so that no alarm has to create one."""
        for names in join_topic_names([item.topic_url.name for item in self.topics]):
            with contextlib.suppress(RefusedMessageError):
                await self._request(topic, "GET", _build_poll_url(topic, names, "none"))

    async def _probe_subscriptions(self, topic: NtfyConfig) -> None:
        """Subscribe as the phones behind one router do."""
        url, timeout = _build_url(topic, "json"), aiohttp.ClientTimeout(REQUEST_TIMEOUT_S)
        requests = (
            self._session.get(
                url, headers=_build_authorization(topic), timeout=timeout, allow_redirects=False
            )
            for _ in range(PROBE_SUBSCRIPTION_COUNT)
        )
        results = await asyncio.gather(*requests, return_exceptions=True)
        responses = [item for item in results if isinstance(item, aiohttp.ClientResponse)]
        try:
            for response in responses:
                if response.status == HTTPStatus.TOO_MANY_REQUESTS:
                    check_capacity(await response.read())
        finally:
            for response in responses:
                response.close()

    async def _request_api(self, topic: NtfyConfig, name: str) -> bytes:
        """These paths do not count toward the limit."""
        url = topic.topic_url.parent.joinpath("v1", name).with_query(_build_url(topic).query)
        return await self._request(topic, "GET", url, is_counted=False)

    async def _request(
        self,
        topic: NtfyConfig,
        method: str,
        url: URL,
        headers: Mapping[str, str] = {},
        body: str | None = None,
        is_counted: bool = True,
    ) -> bytes:
        attempt = functools.partial(self._attempt_request, topic, method, url, headers, body, is_counted)
        response, content = await repeat_while_forbidden(attempt, topic.token)
        check_response(response)
        return content

    async def _attempt_request(
        self,
        topic: NtfyConfig,
        method: str,
        url: URL,
        headers: Mapping[str, str],
        body: str | None,
        is_counted: bool,
    ) -> Exchange:
        headers = {**headers, **_build_authorization(topic)}
        start_time, cost_s = time.monotonic(), _REPLENISH_INTERVAL_S * is_counted
        self._full_time = max(self._full_time, start_time) + cost_s
        try:
            async with (
                asyncio.timeout(self._timeout_s),
                self._session.request(
                    method, url, headers=headers, data=body, allow_redirects=False
                ) as response,
            ):
                content = await response.read()
        except aiohttp.ClientConnectorError:
            self._full_time -= cost_s
            raise
        finally:
            duration_s = time.monotonic() - start_time
            self._timeout_s = max(REQUEST_TIMEOUT_S, min(2 * duration_s, SLOW_REQUEST_TIMEOUT_S))
        if fields := parsedate_tz(response.headers.get("Date")):
            self._clock_offset_s = mktime_tz(fields) - get_uptime_s()
        if not response.ok:
            check_capacity(content)
        if response.status == HTTPStatus.TOO_MANY_REQUESTS:
            self.is_checked &= not self.is_exempt
            self.is_exempt = False
            self._full_time = time.monotonic() + _BURST_REQUEST_COUNT * _REPLENISH_INTERVAL_S
        elif response.status == HTTPStatus.INTERNAL_SERVER_ERROR and b'"code":50001' in content:
            raise UncachedMessageError
        elif response.status > HTTPStatus.INTERNAL_SERVER_ERROR:
            self._full_time -= cost_s  # A reverse proxy has answered.
        return response, content


def _build_url(topic: NtfyConfig, *segments: str) -> URL:
    """Keep only the credentials. The other parameters are for publishing, and would filter a poll."""
    url = topic.topic_url
    query = {name: value for name, value in url.query.items() if name in ("auth", "authorization")}
    return url.joinpath(*segments).with_query(query)


def _build_poll_url(topic: NtfyConfig, names: str, age: str) -> URL:
    url = _build_url(topic)
    return url.parent.joinpath(names, "json").with_query(
        {**url.query, "poll": 1, "scheduled": 1, "since": age}
    )


def _build_claim_topic(topic: NtfyConfig) -> NtfyConfig:
    name = topic.topic_url.name[: _TOPIC_LENGTH_MAX - len(CLAIM_TOPIC_SUFFIX)] + CLAIM_TOPIC_SUFFIX
    return msgspec.structs.replace(topic, url=str(topic.topic_url.with_name(name, keep_query=True)))


def _build_authorization(topic: NtfyConfig) -> dict[str, str]:
    return {} if topic.token is None else {"Authorization": f"Bearer {topic.token}"}
