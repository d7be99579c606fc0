"""The queue and retry loop shared by the outputs."""

import asyncio
import logging
import math
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from typing import Any

import aiohttp
from cachetools import FIFOCache

from quakemesh.gateway.api import REPLAY_DURATION_S
from quakemesh.gateway.config import MqttConfig, NtfyConfig, OutputConfig
from quakemesh.gateway.connector import create_connector
from quakemesh.gateway.feed import FeedState, StatusUpdate, Update
from quakemesh.gateway.frames import build_delivery_record
from quakemesh.gateway.history import EVENT_COUNT_MAX, PastDelivery, RestoredDelivery
from quakemesh.gateway.notices import Notice, OperatorNotice, build_explanation_notice, build_operator_notice
from quakemesh.gateway.outputs.status import OutputStatus, ReportStatus, check_position
from quakemesh.gateway.sent_log import SentLog, compute_sent_key
from quakemesh.member.alarm import Alarm, AlarmAction
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.waiting import wait_for_event

_logger = logging.getLogger(__name__)

REQUEST_TIMEOUT_S = 3.0
SLOW_REQUEST_TIMEOUT_S = 15.0
TEMPORARY_STATUSES = {HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS, *range(500, 600)}

_ATTEMPTS_PER_TURN = 3
_BACKOFF_STATUSES = (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.INTERNAL_SERVER_ERROR)
_RETRY_DELAY_S_MIN = 0.1
_RETRY_DELAY_S_MAX = 5.0
_ALARM_RETRY_DELAY_S_MAX = 1.0
_RECONNECTION_DELAY_S_MAX = 0.4
"""Less than a standby's delay, so that the primary is first when a server returns."""


@dataclass(frozen=True, slots=True)
class Message:
    """`action` is None for the copy of every version, and set for an alarm or its cancellation."""

    delivery: Delivery
    action: AlarmAction | None = None

    @property
    def deadline(self) -> float:
        """The Unix time after which the message is dropped. A late alarm would be a false one."""
        alert = self.delivery.certificate.alert
        return alert.expiry_time if self.action == "sound" else alert.issued_time + REPLAY_DURATION_S

    @property
    def event_ids(self) -> set[str]:
        """The IDs under which another gateway may know the same warning."""
        return self.delivery.event_ids

    @property
    def message_id(self) -> str:
        """A warning has one alarm, whichever version sounds it."""
        if self.action == "sound":
            return f"sound-{self.delivery.warning_id}"
        alert = self.delivery.certificate.alert
        return f"{self.action or 'version'}-{alert.event_id}-{alert.version}"

    def is_obsolete(self, now: float) -> bool:
        return isinstance(self.delivery, PastDelivery) and now > self.deadline


class Output(ABC):
    """`name` is for the log, and so must not contain a URL's path, which is often the secret."""

    def __init__(
        self, name: str, config: OutputConfig, *, sends_versions: bool, alarm: Alarm | None = None
    ) -> None:
        self.sent_log = SentLog()
        self.label = ""
        """Names the output in public: its table and number."""
        self.report_status: ReportStatus = lambda _status: None
        self._problems: dict[str, str] = {}
        self._config_position = (
            (config.latitude, config.longitude) if isinstance(config, NtfyConfig | MqttConfig) else None
        )
        self._name = name
        self._destination = name
        """Identifies the receiver in `sent_log`."""
        self._notifies_operator = config.notifies_operator
        self._sends_versions = sends_versions
        self._alarm = alarm
        self._state = FeedState()
        self._queue: dict[tuple[str, str], Message | Notice] = {}
        self._held_versions: FIFOCache[str, Delivery] = FIFOCache(EVENT_COUNT_MAX)
        self._attempt_counts: Counter[tuple[str, str]] = Counter()
        self._has_new_message = asyncio.Event()
        self._retry_delay_s = _RETRY_DELAY_S_MIN

    @abstractmethod
    async def _run_connection(self) -> None:
        """Connect, and call `_send_messages`. It is called again after any exception."""

    def publish_update(self, update: Update) -> None:
        self._state.apply_update(update)
        if isinstance(update, Delivery):
            for cause, action in self._alarm.list_actions(update) if self._alarm else ():
                self._queue_action(cause, action)
            if self._sends_versions and self._state.history.is_newest(update):
                self._held_versions[update.certificate.alert.event_id] = update
        elif isinstance(update, SignedExplanation):
            self._queue_explanation(update)
        elif isinstance(update, OperatorNotice) and self._notifies_operator:
            self._queue_notice(build_operator_notice(update))
        elif isinstance(update, StatusUpdate) and self._config_position and update.coverage:
            self._set_problem("position", check_position(update.coverage, *self._config_position))
        self._release_versions()

    async def run(self) -> None:
        log_time = -math.inf
        while True:
            try:
                await _run_until_cancelled(self._run_connection())
            except* Exception as errors:
                if time.monotonic() > log_time + _RETRY_DELAY_S_MAX:
                    _logger.warning("%s: %s; retrying", self._name, describe_error(errors.exceptions[0]))
                    log_time = time.monotonic()
                has_action = any(isinstance(item, Message) and item.action for item in self._queue.values())
                if has_action and get_error_status(errors.exceptions[0]) not in _BACKOFF_STATUSES:
                    self._retry_delay_s = min(self._retry_delay_s, _RECONNECTION_DELAY_S_MAX)
                elif get_error_status(errors.exceptions[0]) == HTTPStatus.INTERNAL_SERVER_ERROR and any(
                    key[0] == "sound" for key in self._queue
                ):
                    self._retry_delay_s = min(self._retry_delay_s, _ALARM_RETRY_DELAY_S_MAX)
            self._drop_expired_messages()
            await wait_for_event(self._has_new_message, self._retry_delay_s)
            self._has_new_message.clear()
            self._retry_delay_s = min(2 * self._retry_delay_s, _RETRY_DELAY_S_MAX)

    def _set_problem(self, kind: str, problem: str | None) -> None:
        if self._problems.get(kind) != problem:
            self._problems.pop(kind, None)
            self._problems.update({} if problem is None else {kind: problem})
            self.report_status(OutputStatus(self.label, "; ".join(self._problems.values()) or None))

    def _queue_action(self, cause: Delivery, action: AlarmAction) -> None:
        if action == "cancel":
            for event_id in cause.event_ids:
                self._queue.pop(("sound", event_id), None)
        self._queue_message((action, cause.warning_id), Message(cause, action))

    def _record_topic_alarm(self, event_id: str, is_past: bool) -> None:
        """Cancel any alarm that the receiver has, even if this gateway missed the version that sounded."""
        assert self._alarm is not None
        self._alarm.record_foreign_alarm(event_id, is_past)
        for cancellation in self._alarm.take_overdue_cancellations():
            self._queue_action(cancellation, "cancel")

    def _release_versions(self) -> None:
        """A past version waits for its expiry, or the receiver would drop a live copy as a duplicate."""
        for event_id, delivery in list(self._held_versions.items()):
            alert = delivery.certificate.alert
            if isinstance(delivery, PastDelivery) and alert.is_live(self._state.get_time()):
                continue
            del self._held_versions[event_id]
            if (
                isinstance(delivery, RestoredDelivery)
                and alert.status == "active"
                and not self.sent_log.is_restored
            ):
                self._record_sent(Message(delivery))
            else:
                self._queue_message(("version", event_id), Message(delivery))

    def _queue_explanation(self, signed: SignedExplanation) -> None:
        notice = build_explanation_notice(signed.explanation)
        if not self.sent_log.is_presumed_sent(signed):
            self._queue_notice(notice)
        elif (notice.type, notice.key) not in self._queue:
            self._record_sent(notice)

    def _queue_notice(self, notice: Notice) -> None:
        self._queue_message((notice.type, notice.key), notice)

    def _queue_message(self, key: tuple[str, str], message: Message | Notice) -> None:
        """A message replaces an unsent one with the same `key`."""
        if message.is_obsolete(now := self._state.get_time()):
            return
        # A version that was sent as expired can prove live.
        if any(
            self._compute_sent_key(message, is_live) in self.sent_log.keys
            for is_live in {True, self._is_live_version(message)}
        ):
            self._queue.pop(key, None)
            return
        self._queue[key] = message
        self._attempt_counts = Counter(
            {other: self._attempt_counts[other] for other in self._queue if other != key}
        )
        if len(self._queue) > 2 * EVENT_COUNT_MAX:
            del self._queue[min(self._queue, key=lambda other: is_urgent(self._queue[other], now))]
        self._retry_delay_s = _RETRY_DELAY_S_MIN
        self._has_new_message.set()

    def _record_sent(self, message: Message | Notice) -> None:
        self.sent_log.add_key(self._compute_sent_key(message, self._is_live_version(message)))

    def _compute_sent_key(self, message: Message | Notice, is_live_version: bool) -> bytes:
        return compute_sent_key(self._destination, message.message_id + " live" * is_live_version)

    def _is_live_version(self, message: Message | Notice) -> bool:
        return isinstance(message, Message) and message.action is None and self._is_live(message.delivery)

    def _is_live(self, delivery: Delivery) -> bool:
        return delivery.certificate.alert.is_live(self._state.get_time()) and not delivery.is_expired

    async def _send_messages(self, send: Callable[[Message | Notice], Awaitable[None]]) -> None:
        """Send until `send` raises. The message then stays in the queue."""
        while True:
            self._has_new_message.clear()
            self._drop_expired_messages()
            if not self._queue:
                await self._has_new_message.wait()
                continue
            now = self._state.get_time()
            key = max(self._queue, key=partial(self._rank_entry, now))
            message = self._queue[key]
            self._attempt_counts[key] += 1
            await send(message)
            if self._queue.get(key) is message:
                del self._queue[key]

    def _rank_entry(self, now: float, key: tuple[str, str]) -> tuple[int, ...]:
        """A message that keeps failing takes turns with the others, but an alarm only with alarms."""
        turn_count = self._attempt_counts[key] // _ATTEMPTS_PER_TURN
        message = self._queue[key]
        is_real = isinstance(message, Message) and not message.delivery.certificate.alert.drill
        return key[0] == "sound", -turn_count, *_rank_message(message, now), is_real

    def _drop_expired_messages(self) -> None:
        now = self._state.get_time()
        for key in [key for key, message in self._queue.items() if now > message.deadline]:
            _logger.error("%s: dropped an expired message (%s %s)", self._name, *key)
            del self._queue[key]

    def _is_still_due(self, message: Message) -> bool:
        """Call it after any wait, during which an alarm may have expired or been cancelled."""
        self._drop_expired_messages()
        return any(queued is message for queued in self._queue.values())

    def _build_record(self, delivery: Delivery) -> dict[str, Any]:
        return build_delivery_record(delivery) | {"live": self._is_live(delivery)}


class HttpOutput(Output):
    def __init__(
        self, name: str, config: OutputConfig, *, sends_versions: bool, alarm: Alarm | None = None
    ) -> None:
        super().__init__(name, config, sends_versions=sends_versions, alarm=alarm)
        self._timeout_s = REQUEST_TIMEOUT_S
        """Follows a slow server, which would otherwise get each message again and again."""

    async def run(self) -> None:
        async with aiohttp.ClientSession(connector=create_connector()) as self._session:
            await super().run()

    def _adapt_timeout(self, duration_s: float) -> None:
        self._timeout_s = max(REQUEST_TIMEOUT_S, min(2 * duration_s, SLOW_REQUEST_TIMEOUT_S))

    async def _send_request(self, method: str, url: str, headers: Mapping[str, str], body: bytes) -> bool:
        """Return whether the server accepted the request. Raise if another attempt could succeed.

        The caller limits the wait for the response.
        """
        timeout = aiohttp.ClientTimeout(sock_connect=REQUEST_TIMEOUT_S)
        response = await self._session.request(
            method, url, headers=headers, data=body, allow_redirects=False, timeout=timeout
        )
        async with response:
            if response.status in TEMPORARY_STATUSES:
                response.raise_for_status()
            if response.status >= HTTPStatus.MULTIPLE_CHOICES:
                _logger.error("%s: a message was refused with status %d", self._name, response.status)
            return response.status < HTTPStatus.MULTIPLE_CHOICES


async def _run_until_cancelled(coroutine: Coroutine[Any, Any, None]) -> None:
    """Await `coroutine`, and raise a cancellation even if it loses that, or raises an error instead."""
    task = asyncio.create_task(coroutine)
    try:
        await asyncio.wait([task])
    except asyncio.CancelledError:
        while task.cancel():
            await asyncio.wait([task], timeout=REQUEST_TIMEOUT_S)
        if not task.cancelled():
            task.exception()  # Otherwise asyncio logs it.
        raise
    task.result()


def get_error_status(error: BaseException) -> int | None:
    return error.status if isinstance(error, aiohttp.ClientResponseError) else None


def describe_error(error: BaseException) -> str:
    """Unlike aiohttp's own messages, the result contains no URL."""
    if isinstance(error, aiohttp.ClientResponseError):
        return f"status {error.status}"
    if isinstance(error, aiohttp.ClientError) and not isinstance(error, aiohttp.ClientConnectorError):
        return type(error).__name__
    return str(error) or type(error).__name__


def is_urgent(message: Message | Notice, now: float) -> bool:
    """Return whether `message` is an alarm or a live version."""
    return any(_rank_message(message, now))


def _rank_message(message: Message | Notice, now: float) -> tuple[bool, ...]:
    """The highest is sent first. Equal ones keep their order."""
    if isinstance(message, Notice):
        return ()
    return message.action == "sound", message.delivery.certificate.alert.is_live(now)
