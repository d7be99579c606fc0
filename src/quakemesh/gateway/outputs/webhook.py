"""Posts every alert version, signed as the Standard Webhooks specification describes."""

import asyncio
import json
import math
import time
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial
from typing import NamedTuple

from standardwebhooks import Webhook
from yarl import URL

from quakemesh.gateway.cap import CAP_CONTENT_TYPE, encode_cap_message, is_cap_message
from quakemesh.gateway.config import WebhookConfig
from quakemesh.gateway.notices import Notice
from quakemesh.gateway.outputs.output import (
    REQUEST_TIMEOUT_S,
    SLOW_REQUEST_TIMEOUT_S,
    HttpOutput,
    Message,
    is_urgent,
)
from quakemesh.waiting import wait_for_event

_RECOVERY_DURATION_S = 60.0
_QUEUE_DELAY_S_MAX = 0.5


class _Request(NamedTuple):
    key: tuple[str, str]
    message: Message | Notice
    start_time: float
    """Monotonic."""
    is_overlapping: bool


class WebhookOutput(HttpOutput):
    """An unanswered request may be lost or only slow. So it stays open, and the next starts beside it."""

    def __init__(self, config: WebhookConfig) -> None:
        super().__init__(f"webhook {URL(config.url).origin()}", config, sends_versions=True)
        self._destination = f"{config.format} {config.url}"
        self._config = config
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
            now = self._state.get_time()
            delays_s = {key: self._compute_delay_s(key, now) for key in self._queue}
            if due_keys := [key for key, delay_s in delays_s.items() if delay_s <= 0]:
                self._start_request(max(due_keys, key=partial(self._rank_request, now)), now)
            else:
                await wait_for_event(
                    self._has_new_message, min(delays_s.values(), default=SLOW_REQUEST_TIMEOUT_S)
                )

    def _count_requests(self, key: tuple[str, str]) -> int:
        return sum(request.key == key for request in self._requests.values())

    def _may_be_overloaded(self) -> bool:
        return time.monotonic() < self._overload_end_time

    def _rank_request(self, now: float, key: tuple[str, str]) -> tuple[tuple[int, ...], int]:
        return self._rank_entry(now, key), -self._count_requests(key)

    def _compute_delay_s(self, key: tuple[str, str], now: float) -> float:
        """The interval grows with the open requests for `key`, so that few queue at a slow server."""
        start_time = max((request.start_time for request in self._requests.values()), default=-math.inf)
        is_repeat = any(request.message is self._queue[key] for request in self._requests.values())
        is_live = is_urgent(self._queue[key], now)
        if self._config.is_concurrent and is_live and not is_repeat:
            return 0.0
        may_overtake = (self._is_concurrent and not is_repeat) or not (
            self._count_requests(key) and self._may_be_overloaded()
        )
        if self._has_timed_out and (is_repeat or not is_live):
            interval_s = SLOW_REQUEST_TIMEOUT_S
        else:
            interval_s = REQUEST_TIMEOUT_S if may_overtake and is_live else self._timeout_s
        return start_time + interval_s * max(1, self._count_requests(key)) - time.monotonic()

    def _start_request(self, key: tuple[str, str], now: float) -> None:
        message, timeout_s = self._queue[key], SLOW_REQUEST_TIMEOUT_S
        if isinstance(message, Message) and is_urgent(message, now):
            # The kernel must not go on retransmitting a body that says `live`.
            lifetime_s = message.delivery.certificate.alert.expiry_time - now
            timeout_s = min(timeout_s, max(REQUEST_TIMEOUT_S, lifetime_s))
        else:
            # What it cancels or corrects must not arrive after it.
            self._abort_requests(lambda other: other.key == key and other.message is not message)
        if self._requests or self._may_be_overloaded():
            self._overload_end_time = time.monotonic() + _RECOVERY_DURATION_S
        self._attempt_counts[key] += 1
        request = _Request(key, message, time.monotonic(), bool(self._requests))
        task = asyncio.create_task(self._run_request(request, timeout_s))
        task.add_done_callback(lambda _task: self._has_new_message.set())
        self._requests[task] = request

    async def _run_request(self, request: _Request, timeout_s: float) -> None:
        key, message, start_time, is_overlapping = request
        try:
            async with asyncio.timeout(timeout_s):
                if await self._send_message(message):
                    self._record_sent(message)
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
        if self._queue.get(key) is message:
            del self._queue[key]
        self._abort_requests(
            lambda other: (
                other is not request
                and (other.message is message or (other.key == key and other.start_time < start_time))
            )
        )

    def _abort_requests(self, must_abort: Callable[[_Request], bool]) -> None:
        for task, request in list(self._requests.items()):
            if must_abort(request) and task.cancel():
                del self._requests[task]

    async def _send_message(self, message: Message | Notice) -> bool:
        return await (
            self._send_notice(message) if isinstance(message, Notice) else self._send_alert(message)
        )

    async def _send_alert(self, message: Message) -> bool:
        if self._config.format == "cap":
            content_type = CAP_CONTENT_TYPE
            body = encode_cap_message(message.delivery, self._state, self._state.get_time())
        else:
            content_type, body = "application/json", json.dumps(self._build_record(message.delivery)).encode()
        alert = message.delivery.certificate.alert
        return await self._post_signed_body(f"{alert.event_id}-{alert.version}", content_type, body)

    def _queue_message(self, key: tuple[str, str], message: Message | Notice) -> None:
        if self._config.format == "json" or (
            isinstance(message, Message)
            and not message.is_obsolete(self._state.get_time())
            and is_cap_message(message.delivery, self._state)
        ):
            super()._queue_message(key, message)

    async def _send_notice(self, notice: Notice) -> bool:
        body = json.dumps(notice.build_record()).encode()
        return await self._post_signed_body(notice.message_id, "application/json", body)

    async def _post_signed_body(self, message_id: str, content_type: str, body: bytes) -> bool:
        now = datetime.now(UTC)
        headers = {
            "Content-Type": content_type,
            "Webhook-Id": message_id,
            "Webhook-Timestamp": str(int(now.timestamp())),
            "Webhook-Signature": self._signer.sign(message_id, now, body.decode()),
        }
        return await self._send_request("POST", self._config.url, headers, body)
