"""The queue and retry loop of an output. The queue is the policy's plan, less what has been recorded."""

import asyncio
import hashlib
import logging
import math
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any

from cachetools import FIFOCache

from quakemesh.gateway.config import OutputConfig
from quakemesh.gateway.feed import FeedState, StatusUpdate, Update
from quakemesh.gateway.notices import OperatorNotice, build_explanation_notice, build_operator_notice
from quakemesh.gateway.outputs.errors import RefusedMessageError, describe_error, get_error_status
from quakemesh.gateway.outputs.messages import Message
from quakemesh.gateway.outputs.status import OutputStatus, ReportStatus, check_position
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.uptime import get_uptime_s
from quakemesh.waiting import wait_for_event
from quakemesh.warning.policy import ActionKind, AppliedState, Position
from quakemesh.warning.state import WarningState
from quakemesh.warning.tables import WARNING_COUNT_MAX, AppliedTable

_logger = logging.getLogger(__name__)

REQUEST_TIMEOUT_S = 3.0
SLOW_REQUEST_TIMEOUT_S = 15.0

_ATTEMPTS_PER_TURN = 3
_RETRY_DELAY_S_MIN = 0.1
_RETRY_DELAY_S_MAX = 5.0
_ALARM_RETRY_DELAY_S_MAX = 0.5
_SENT_KEY_COUNT_MAX = 4096


@dataclass
class OutputContext:
    """What the outputs of a gateway share."""

    state: FeedState = field(default_factory=FeedState)
    report_status: ReportStatus = lambda _status: None
    mark_changed: Callable[[], None] = lambda: None
    """Called when `sent_keys`, or an output's `applied`, has changed."""
    may_explain: Callable[[WarningState], bool] = lambda _state: True
    sent_keys: FIFOCache[bytes, None] = field(default_factory=lambda: FIFOCache(_SENT_KEY_COUNT_MAX))
    """Those of the operator's notices, and of all messages that a release with a `.sent` file has sent."""


class Output(ABC):
    """`label` is public. `destination` identifies the receiver in stored records, and can be a secret."""

    action_kinds: frozenset[ActionKind]
    sends_notices = True

    def __init__(
        self,
        context: OutputContext,
        label: str,
        destination: str,
        config: OutputConfig,
        position: Position | None = None,
    ) -> None:
        self.applied = AppliedTable(4 * WARNING_COUNT_MAX)
        self.storage_name = _compute_key(destination, "").hex()
        self._context = context
        self._state = context.state
        self._label = label
        self._destination = destination
        self._notifies_operator = config.notifies_operator
        self._position = position
        self._queue: dict[tuple[str, str], Message] = {}
        self._held_ids: set[str] = set()
        """The warnings that are planned again at the next status."""
        self._problems: dict[str, str] = {}
        self._failure_time = math.inf
        """The monotonic time of the last attempt, if that failed for a temporary reason."""
        self._has_new_message = asyncio.Event()
        self._retry_delay_s = _RETRY_DELAY_S_MIN

    @abstractmethod
    async def _run_connection(self) -> None:
        """Connect, and send the queue. It is called again after any exception."""

    def publish_update(self, update: Update) -> None:
        """`context.state` has applied `update` already."""
        if isinstance(update, WarningState):
            self._plan_messages(update.warning_id)
        elif isinstance(update, OperatorNotice) and self._notifies_operator:
            notice = build_operator_notice(update)
            self._queue_message(Message((notice.type, notice.key), notice.message_id, notice=notice))
        elif isinstance(update, SignedExplanation) and self.sends_notices:
            notice = build_explanation_notice(update.explanation)
            if self._state.get_time() < notice.deadline:
                self._queue_message(Message((notice.type, notice.key), notice.message_id, notice=notice))
        elif isinstance(update, StatusUpdate):
            held_ids, self._held_ids = self._held_ids, set()
            for warning_id in held_ids:
                self._plan_messages(warning_id)
            if self._position is not None and update.coverage is not None:
                self._set_problem("position", check_position(update.coverage, *self._position[:2]))

    def restore_records(self, states: list[AppliedState]) -> None:
        """Add them, and withdraw the queued messages that they, or `context.sent_keys`, show as sent.

        A recorded alarm also needs a cancellation that arrived earlier and whose area omits this position.
        """
        self.applied.add_states(states)
        for record in (item for item in states if item.alarm and not item.alarm.is_cancelled):
            for warning in filter(None, map(self._state.warnings.get_state, record.event_ids)):
                if warning.list_cancellations():
                    self._plan_messages(warning.warning_id)
        for message in list(self._queue.values()):
            if _compute_key(self._destination, message.message_id) in self._context.sent_keys:
                self._queue.pop(message.key, None)
            if message.action is not None:
                self._plan_messages(message.action.version.alert.event_id)

    def _plan_messages(self, event_id: str) -> None:
        """Make the queued messages of a warning equal to the actions that are due."""
        if (state := self._state.warnings.get_state(event_id)) is None:
            return
        due = {}
        for action in self.applied.plan_actions(state, self._position, get_uptime_s()):
            if action.kind == "update":
                self.applied.record_action(action)  # It is not sent, but raises the level of a repeat.
                self._context.mark_changed()
            elif action.kind in self.action_kinds and self._accepts_message(
                item := Message.from_action(action)
            ):
                due[item.key] = item
        event_ids = state.event_ids
        for key in [key for key in self._queue if key[1] in event_ids and key not in due]:
            del self._queue[key]
        for message in due.values():
            self._queue_message(message)

    async def run(self) -> None:
        log_time = -math.inf
        while True:
            try:
                await _run_until_cancelled(self._run_connection())
            except* Exception as errors:
                error = errors.exceptions[0]
                if time.monotonic() > log_time + _RETRY_DELAY_S_MAX:
                    _logger.warning("%s: %s; retrying", self._label, describe_error(error))
                    log_time = time.monotonic()
                status = get_error_status(error)
                cause = f"status {status}" if status else type(error).__name__
                self._set_problem("delivery", f"its last attempt failed with {cause}")
                self._failure_time = time.monotonic()
                if status != HTTPStatus.TOO_MANY_REQUESTS and any(key[0] == "sound" for key in self._queue):
                    self._retry_delay_s = min(self._retry_delay_s, _ALARM_RETRY_DELAY_S_MAX)
            self._drop_expired_messages()
            await wait_for_event(self._has_new_message, self._retry_delay_s)
            self._has_new_message.clear()
            self._retry_delay_s = min(2 * self._retry_delay_s, _RETRY_DELAY_S_MAX)

    def _accepts_message(self, message: Message) -> bool:
        action, now = message.action, self._state.get_time()
        assert action is not None
        if message.compute_lifetime_s(now) < 0:
            if action.kind == "explain":
                self.applied.record_action(action)  # A rotation of the key signs it again, with a later time.
            return False
        # A receiver that got a version as expired would drop its live copy as a duplicate.
        may_prove_live = action.kind == "report" and not action.is_live and action.version.alert.is_live(now)
        if may_prove_live or (action.kind == "explain" and not self._context.may_explain(action.state)):
            self._postpone_message(message)
            return False
        return True

    def _queue_message(self, message: Message) -> None:
        queued = self._queue.get(message.key)
        if queued is not None and queued.message_id == message.message_id:
            queued.action = message.action
        elif _compute_key(self._destination, message.message_id) in self._context.sent_keys:
            self._queue.pop(message.key, None)
        else:
            self._queue[message.key] = message
            if len(self._queue) > 2 * WARNING_COUNT_MAX:
                del self._queue[min(self._queue.values(), key=lambda item: item.is_live).key]
            self._retry_delay_s = _RETRY_DELAY_S_MIN
            self._has_new_message.set()

    def _postpone_message(self, message: Message) -> None:
        """The message must have an action."""
        self._held_ids.add(message.key[1])
        self._queue.pop(message.key, None)

    def _set_problem(self, kind: str, problem: str | None) -> None:
        if self._problems.get(kind) != problem:
            self._problems.pop(kind, None)
            self._problems.update({} if problem is None else {kind: problem})
            self._context.report_status(OutputStatus(self._label, "; ".join(self._problems.values()) or None))

    async def _send_messages(self, send: Callable[[Message], Coroutine[Any, Any, None]]) -> None:
        """Send one at a time, until `send` raises. No other message holds an alarm up for long."""
        while True:
            self._has_new_message.clear()
            self._drop_expired_messages()
            if not self._queue:
                await self._has_new_message.wait()
                continue
            message = max(self._queue.values(), key=self._rank_message)
            task = asyncio.create_task(self._deliver_message(message, send))
            try:
                while not (await asyncio.wait([task], timeout=REQUEST_TIMEOUT_S))[0]:
                    if not message.is_alarm and any(item.is_alarm for item in self._queue.values()):
                        raise TimeoutError
            finally:
                task.cancel()
            task.result()

    async def _deliver_message(
        self, message: Message, send: Callable[[Message], Coroutine[Any, Any, None]]
    ) -> None:
        """`send` returns when the receiver has the message, or when that is no longer due."""
        message.attempt_count += 1
        try:
            await send(message)
            self._set_problem("delivery", None)
        except RefusedMessageError as error:
            _logger.error("%s: %s", self._label, error)
            self._set_problem("delivery", str(error))
        self._failure_time = math.inf
        if self._queue.get(message.key) is not message:
            return
        del self._queue[message.key]
        self._context.mark_changed()
        if message.action is None:
            self._context.sent_keys[_compute_key(self._destination, message.message_id)] = None
        else:
            self.applied.record_action(message.action)
            self._plan_messages(message.action.version.alert.event_id)

    @staticmethod
    def _rank_message(message: Message) -> tuple[int, ...]:
        """The highest is first. One that keeps failing takes turns, but an alarm only with its own kind."""
        is_alert = message.notice is None
        is_real = is_alert and message.action is not None and not message.action.version.alert.drill
        turn_count = message.attempt_count // _ATTEMPTS_PER_TURN
        return message.is_alarm, message.is_alarm and is_real, -turn_count, message.is_live, is_alert, is_real

    def _drop_expired_messages(self) -> None:
        now = self._state.get_time()
        for key in [key for key, message in self._queue.items() if message.compute_lifetime_s(now) < 0]:
            _logger.error("%s: dropped an expired message (%s %s)", self._label, *key)
            del self._queue[key]

    def _is_due(self, message: Message) -> bool:
        """Call it after any wait, during which a message may have expired or been replaced."""
        self._drop_expired_messages()
        return self._queue.get(message.key) is message


def _compute_key(destination: str, message_id: str) -> bytes:
    return hashlib.blake2b(f"{destination} {message_id}".encode(), digest_size=16).digest()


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
