"""Posts every alert version, signed as the Standard Webhooks specification describes."""

import asyncio
import json
import math
import time
from collections.abc import Callable
from datetime import UTC, datetime
from typing import NamedTuple

import aiohttp
from standardwebhooks import Webhook

from quakemesh.gateway.cap import CAP_CONTENT_TYPE, encode_cap_message
from quakemesh.gateway.cap_log import CapEntry
from quakemesh.gateway.config import WebhookConfig
from quakemesh.gateway.connector import create_connector
from quakemesh.gateway.outputs.errors import check_response
from quakemesh.gateway.outputs.messages import Message
from quakemesh.gateway.outputs.output import REQUEST_TIMEOUT_S, SLOW_REQUEST_TIMEOUT_S, Output, OutputContext
from quakemesh.uptime import get_uptime_s
from quakemesh.waiting import wait_for_event

_RECOVERY_DURATION_S = 60.0
_QUEUE_DELAY_S_MAX = 0.5
_URGENT_DELAY_S = 0.5
"""A healthy receiver has answered by then, and so gets its messages in order."""
_URGENT_MAGNITUDE_RISE = 1.0


class _Request(NamedTuple):
    message: Message
    start_time: float
    """Monotonic."""
    is_overlapping: bool


class WebhookOutput(Output):
    """An unanswered request may be lost or only slow. So it stays open, and the next starts beside it."""

    action_kinds = frozenset(("report", "explain"))

    def __init__(self, context: OutputContext, label: str, config: WebhookConfig) -> None:
        super().__init__(context, label, f"{config.format} {config.url}", config)
        self._timeout_s = REQUEST_TIMEOUT_S
        """Follows a slow receiver, which would otherwise get each message again and again."""
        self._config = config
        self.sends_notices = config.format == "json"
        self._signer = Webhook(config.secret)
        self._requests: dict[asyncio.Task[None], _Request] = {}
        self._overload_end_time = -math.inf
        """Monotonic. Until then, a server that handles one request at a time may have a backlog."""
        self._isolated_duration_s = 0.0
        """Of the last answered request that started with no other open."""
        self._is_concurrent = False
        """Whether the last overlapping request did not wait for the others."""
        self._has_timed_out = False
        """Since the last answer. Only new live versions may then add to the receiver's backlog."""

    async def run(self) -> None:
        timeout = aiohttp.ClientTimeout(sock_connect=REQUEST_TIMEOUT_S)
        async with aiohttp.ClientSession(connector=create_connector(), timeout=timeout) as self._session:
            try:
                await super().run()
            finally:
                self._abort_requests(lambda _request: True)

    async def _run_connection(self) -> None:
        while True:
            self._has_new_message.clear()
            for task in [task for task in self._requests if task.done()]:
                del self._requests[task]
                task.result()
            self._drop_expired_messages()
            delays_s = {message: self._compute_delay_s(message) for message in self._queue.values()}
            if due := [message for message, delay_s in delays_s.items() if delay_s <= 0]:
                self._start_request(
                    max(due, key=lambda item: (self._rank_message(item), -self._count_requests(item)))
                )
            else:
                await wait_for_event(
                    self._has_new_message, min(delays_s.values(), default=SLOW_REQUEST_TIMEOUT_S)
                )

    def _accepts_message(self, message: Message) -> bool:
        return super()._accepts_message(message) and (
            self._config.format == "json"
            or (message.notice is None and self._get_cap_entry(message).is_listed)
        )

    def _count_requests(self, message: Message) -> int:
        return sum(request.message.key == message.key for request in self._requests.values())

    def _may_be_overloaded(self) -> bool:
        return time.monotonic() < self._overload_end_time

    def _is_urgent(self, message: Message) -> bool:
        """A new quake, or a much larger one than its open requests say, adds few requests to any backlog."""
        assert message.action is not None
        alert = message.action.version.alert
        return not alert.drill and all(
            alert.solution.magnitude >= other.action.version.alert.solution.magnitude + _URGENT_MAGNITUDE_RISE
            for other, _, _ in self._requests.values()
            if other.key == message.key and other.action is not None
        )

    def _compute_delay_s(self, message: Message) -> float:
        """The interval grows with the event's open requests, so that few queue at a slow server."""
        start_time = max((request.start_time for request in self._requests.values()), default=-math.inf)
        is_repeat = any(request.message is message for request in self._requests.values())
        if self._config.is_concurrent and message.is_live and not is_repeat:
            return 0.0
        if message.is_live and self._is_urgent(message):
            return start_time + _URGENT_DELAY_S - time.monotonic()
        may_overtake = (self._is_concurrent and not is_repeat) or not (
            self._count_requests(message) and self._may_be_overloaded()
        )
        if self._has_timed_out and (is_repeat or not message.is_live):
            interval_s = SLOW_REQUEST_TIMEOUT_S
        else:
            interval_s = REQUEST_TIMEOUT_S if may_overtake and message.is_live else self._timeout_s
        return start_time + interval_s * max(1, self._count_requests(message)) - time.monotonic()

    def _start_request(self, message: Message) -> None:
        timeout_s = SLOW_REQUEST_TIMEOUT_S
        if message.is_live and message.action is not None:
            # The kernel must not go on retransmitting a body that says `live`.
            timeout_s = min(
                timeout_s, max(REQUEST_TIMEOUT_S, message.action.version.deadline - get_uptime_s())
            )
        else:
            # What it cancels or corrects must not arrive after it.
            self._abort_requests(
                lambda other: other.message.key == message.key and other.message is not message
            )
        if self._requests or self._may_be_overloaded():
            self._overload_end_time = time.monotonic() + _RECOVERY_DURATION_S
        request = _Request(message, time.monotonic(), bool(self._requests))
        task = asyncio.create_task(self._run_request(request, timeout_s))
        task.add_done_callback(lambda _task: self._has_new_message.set())
        self._requests[task] = request

    async def _run_request(self, request: _Request, timeout_s: float) -> None:
        message, start_time, is_overlapping = request
        try:
            async with asyncio.timeout(timeout_s):
                await self._deliver_message(message, self._post_message)
        except TimeoutError:
            self._is_concurrent, self._has_timed_out = False, True
            raise
        self._has_timed_out = False
        self._adapt_timeout(duration_s := time.monotonic() - start_time)
        if duration_s < REQUEST_TIMEOUT_S / 2:
            self._overload_end_time = -math.inf
        if is_overlapping:
            has_overtaken = any(other.start_time < start_time for other in self._requests.values())
            self._is_concurrent = has_overtaken or duration_s < self._isolated_duration_s + _QUEUE_DELAY_S_MAX
        else:
            self._isolated_duration_s = duration_s
        self._abort_requests(
            lambda other: (
                other is not request
                and other.message.key == message.key
                and (other.message is message or other.start_time < start_time)
            )
        )

    def _adapt_timeout(self, duration_s: float) -> None:
        self._timeout_s = max(REQUEST_TIMEOUT_S, min(2 * duration_s, SLOW_REQUEST_TIMEOUT_S))

    def _abort_requests(self, must_abort: Callable[[_Request], bool]) -> None:
        for task, request in list(self._requests.items()):
            if must_abort(request) and task.cancel():
                del self._requests[task]

    async def _post_message(self, message: Message) -> None:
        if self._config.format == "cap":
            content_type = CAP_CONTENT_TYPE
            body = encode_cap_message(self._get_cap_entry(message), self._state, self._state.get_time())
        else:
            content_type, body = "application/json", json.dumps(message.build_record()).encode()
        message_id, now = message.message_id.removeprefix("version-").removesuffix(" live"), datetime.now(UTC)
        headers = {
            "Content-Type": content_type,
            "Webhook-Id": message_id,
            "Webhook-Timestamp": str(int(now.timestamp())),
            "Webhook-Signature": self._signer.sign(message_id, now, body.decode()),
        }
        async with self._session.post(
            self._config.url, headers=headers, data=body, allow_redirects=False
        ) as response:
            check_response(response)

    def _get_cap_entry(self, message: Message) -> CapEntry:
        assert message.action is not None
        return self._state.cap_log.get_entry(message.action.state, message.action.version, get_uptime_s())
