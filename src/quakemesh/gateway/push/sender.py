"""Holds one shard of the subscriptions in memory, and decides which of them get each message."""

import asyncio
import itertools
import logging
import string
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import NamedTuple

import aiohttp
import msgspec
from cachetools import LRUCache

from quakemesh.gateway.api import AREA_SIZE_DEGREES
from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.feed import FeedState, Update
from quakemesh.gateway.history import EVENT_COUNT_MAX
from quakemesh.gateway.notices import Notice, build_explanation_notice
from quakemesh.gateway.outputs.output import Message, describe_error
from quakemesh.gateway.push.notifications import (
    Notification,
    build_alert_notification,
    build_explanation_notification,
)
from quakemesh.gateway.push.recipients import Recipient
from quakemesh.gateway.push.service import PushService
from quakemesh.gateway.push.subscriptions import PushSubscription, SubscriptionStore
from quakemesh.gateway.push.vapid import VapidSigner
from quakemesh.gateway.sent_log import SentKeys, SentLog, compute_sent_key
from quakemesh.member.alarm import Alarm
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.explanations import (
    EXPLANATION_LIFETIME_S,
    Explanation,
    RenewedExplanation,
    SignedExplanation,
)

_logger = logging.getLogger(__name__)

_LOAD_RETRY_DELAY_S = 2.0
_BUSY_DELAY_S = 0.5
_ORIGIN_COUNT_MAX = 32

_Position = tuple[float, float]


class _Group(NamedTuple):
    area: _Position
    is_bulk: bool
    notification: Notification
    recipients: list[Recipient]


class PushSender:
    def __init__(
        self,
        config: PushConfig,
        shard_index: int,
        report_sent_key: Callable[[bytes], None] = lambda _key: None,
    ) -> None:
        self.sent_log = SentLog()
        self._report_sent_key = report_sent_key
        self._config = config
        self._shard_index = shard_index
        self._state = FeedState()
        self._store = SubscriptionStore(config)
        self._signer = VapidSigner(config)
        self._tasks = asyncio.TaskGroup()
        self._services: dict[str, PushService] = {}
        """By origin."""
        self._recipients: dict[str, Recipient] = {}
        """By stored JSON, so that a refresh keeps the prepared keys."""
        self._area_recipients: dict[_Position, dict[tuple[str, bool], list[Recipient]]] = {}
        """By area, and then by origin and `is_bulk`."""
        self._alarms: dict[_Position, Alarm] = {}
        self._batches: defaultdict[tuple[str, str], list[_Group]] = defaultdict(list)
        """The cancellations and explanations that are not queued yet, by message ID and origin."""
        self._pending_ids: LRUCache[bytes, str] = LRUCache(_ORIGIN_COUNT_MAX * EVENT_COUNT_MAX)
        """The message IDs of the batches that still lack an answer, by key."""
        self._notifications: LRUCache[str, dict[_Position, Notification]] = LRUCache(EVENT_COUNT_MAX)
        """The alarm of each warning and area."""
        self._explanations: LRUCache[str, dict[_Position, tuple[Explanation, Notification]]] = LRUCache(
            EVENT_COUNT_MAX
        )

    def publish_update(self, update: Update) -> None:
        if isinstance(update, SignedExplanation) and self._is_presumed_sent(update):
            self._record_sent(self._compute_sent_key(build_explanation_notice(update.explanation).message_id))
        self._state.apply_update(update)
        if isinstance(update, Delivery):
            self._queue_alert(update, self._alarms)
            # An explanation can overtake the version which shows where its warning sounded.
            for event_id in update.event_ids & self._state.history.explanations.keys():
                self._queue_explanation(self._state.history.explanations[event_id].explanation, self._alarms)
        elif isinstance(update, SignedExplanation):
            self._queue_explanation(update.explanation, self._alarms)
        elif isinstance(update, SentKeys):
            self.sent_log.restore_keys(update)
        if isinstance(update, Delivery | SignedExplanation):
            self._queue_batches()

    async def run(self, on_ready: Callable[[], object]) -> None:
        """Send until cancelled."""
        on_ready()
        async with self._tasks:
            while True:
                is_loaded = await self._synchronize_subscriptions() or bool(self._recipients)
                await self._prepare_keys()
                await asyncio.sleep(self._config.refresh_interval_s if is_loaded else _LOAD_RETRY_DELAY_S)
                self._log_outcomes()

    def _queue_alert(self, delivery: Delivery, areas: Iterable[_Position]) -> None:
        for area in areas:
            for cause, action in self._alarms[area].list_actions(delivery):
                self._queue_message(Message(cause, action), area)

    def _queue_message(self, message: Message, area: _Position) -> None:
        if message.is_obsolete(self._state.get_time()):
            return
        if message.action == "cancel":
            for event_id in message.event_ids:
                if (alarm := self._notifications.get(event_id, {}).get(area)) is not None:
                    alarm.deadline = 0.0  # A cancellation withdraws the unsent alarms.
        notification = build_alert_notification(message, area)
        if message.action == "sound":
            self._notifications.setdefault(message.delivery.warning_id, {})[area] = notification
            self._queue_notification(notification, area)
        else:
            self._add_to_batch(message, notification, area)

    def _queue_explanation(self, explanation: Explanation, areas: Iterable[_Position]) -> None:
        """Send it to the areas in which the event sounded, unless this process has sent them its text."""
        warning_id = self._state.history.find_warning_id({explanation.event_id})
        notice = build_explanation_notice(explanation)
        if warning_id is None or notice.is_obsolete(self._state.get_time()):
            return
        notification = build_explanation_notification(notice)
        queued = self._explanations.setdefault(explanation.event_id, {})
        for area in areas:
            previous, previous_notification = queued.get(area, (None, None))
            if (
                self._alarms[area].has_sounded(warning_id)
                and (previous and previous.texts) != explanation.texts
            ):
                if previous_notification is not None:
                    previous_notification.deadline = 0.0  # A retry must not follow its correction.
                queued[area] = explanation, notification
                self._add_to_batch(notice, notification, area)

    def _queue_notification(self, notification: Notification, area: _Position) -> None:
        for (origin, is_bulk), recipients in self._area_recipients[area].items():
            self._services[origin].queue_notification(notification, recipients, is_bulk)

    def _add_to_batch(self, message: Message | Notice, notification: Notification, area: _Position) -> None:
        for (origin, is_bulk), recipients in self._area_recipients[area].items():
            self._batches[message.message_id, origin].append(_Group(area, is_bulk, notification, recipients))

    def _queue_batches(self) -> None:
        """Skip what a service has accepted for the same areas. A key for each area would flood `sent_log`."""
        for (message_id, origin), groups in self._batches.items():
            key = self._compute_sent_key(message_id, origin, sorted({group.area for group in groups}))
            if key in self.sent_log.keys or self._compute_sent_key(message_id) in self.sent_log.keys:
                continue
            self._pending_ids[key] = message_id
            recipient_count = sum(len(group.recipients) for group in groups)
            on_answer = partial(self._count_answer, key, itertools.count(1), recipient_count)
            for _, is_bulk, notification, recipients in groups:
                self._services[origin].queue_notification(
                    notification, recipients, is_bulk, on_answer=on_answer
                )
        self._batches.clear()

    def _is_presumed_sent(self, signed: SignedExplanation) -> bool:
        """A renewal counts as sent only if the explanation that it replaces has no recipient left."""
        if not isinstance(signed, RenewedExplanation):
            return self.sent_log.is_presumed_sent(signed)
        if (previous := self._state.history.explanations.get(signed.explanation.event_id)) is None:
            return False
        notice = build_explanation_notice(previous.explanation)
        prefix = notice.message_id.rstrip(string.digits)
        is_pending = not self._alarms or any(item.startswith(prefix) for item in self._pending_ids.values())
        return not is_pending or notice.is_obsolete(self._state.get_time())

    def _count_answer(self, key: bytes, answer_counts: Iterator[int], recipient_count: int) -> None:
        if next(answer_counts) == recipient_count:
            self._pending_ids.pop(key, None)
            self._record_sent(key)

    def _compute_sent_key(self, message_id: str, *audience: object) -> bytes:
        """Without `audience`, the key stands for all recipients of the shard."""
        shard = f"{self._shard_index}/{self._config.shard_count}"
        return compute_sent_key(f"push {shard} {audience}", message_id)

    def _record_sent(self, key: bytes) -> None:
        self.sent_log.add_key(key)
        self._report_sent_key(key)

    async def _wait_until_idle(self) -> None:
        await asyncio.sleep(0)
        while any(
            time.monotonic() < service.send_time + _BUSY_DELAY_S for service in self._services.values()
        ):
            await asyncio.sleep(_BUSY_DELAY_S)

    async def _prepare_keys(self) -> None:
        for recipient in self._recipients.values():
            while recipient.needs_key:
                await self._wait_until_idle()
                recipient.prepare_key()

    async def _synchronize_subscriptions(self) -> bool:
        """Return whether the catalog answered."""
        try:
            for service in self._services.values():
                while service.gone_endpoints:
                    await self._store.delete_subscription(service.gone_endpoints.pop())
            recipients = await self._read_recipients()
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            _logger.warning("cannot refresh the push subscriptions: %s", describe_error(error))
            return False
        previous_count, self._recipients = len(self._recipients), recipients
        await self._index_recipients()
        if len(recipients) != previous_count:
            _logger.info("push shard %d has %d subscriptions", self._shard_index, len(recipients))
        return True

    async def _read_recipients(self) -> dict[str, Recipient]:
        recipients, error_counts = {}, Counter[str]()
        async for data in self._store.read_shard(self._shard_index, self._config.shard_count):
            try:
                recipients[data] = self._recipients.get(data) or await self._create_recipient(data)
            except (msgspec.DecodeError, ValueError) as error:
                error_counts[str(error)] += 1
        if error_counts:
            _logger.warning("push shard %d ignores subscriptions: %s", self._shard_index, dict(error_counts))
        return recipients

    async def _create_recipient(self, data: str) -> Recipient:
        await asyncio.sleep(0)
        return Recipient(self._config, msgspec.json.decode(data, type=PushSubscription))

    async def _index_recipients(self) -> None:
        self._area_recipients = defaultdict(lambda: defaultdict(list))
        served_counts = self._count_served_recipients()
        self._adjust_services(served_counts)
        for recipient in self._recipients.values():
            if recipient.origin in served_counts:
                area, is_bulk = recipient.subscription.area, recipient.subscription.is_bulk
                self._area_recipients[area][recipient.origin, is_bulk].append(recipient)
        self._alarms = {area: alarm for area, alarm in self._alarms.items() if area in self._area_recipients}
        for area in self._area_recipients.keys() - self._alarms.keys():
            self._add_area(area)
            await asyncio.sleep(0)
        self._queue_batches()

    def _count_served_recipients(self) -> dict[str, int]:
        """Return the counts by origin. A wildcard in `service_origins` can match any number of those."""
        counts = Counter(recipient.origin for recipient in self._recipients.values()).most_common()
        counts.sort(key=lambda item: item[0] not in self._config.service_origins)
        if len(counts) > _ORIGIN_COUNT_MAX:
            _logger.error("push endpoints have %d origins; the limit is %d", len(counts), _ORIGIN_COUNT_MAX)
        return dict(counts[:_ORIGIN_COUNT_MAX])

    def _adjust_services(self, recipient_counts: dict[str, int]) -> None:
        for origin in recipient_counts.keys() - self._services.keys():
            self._services[origin] = PushService(origin, self._signer, self._state.get_time, self._tasks)
        for origin, service in self._services.items():
            service.adjust_connections(recipient_counts.get(origin, 0))

    def _add_area(self, area: _Position) -> None:
        """Replay the history, so that a restart loses neither a live alarm nor the later corrections."""
        self._alarms[area] = Alarm(
            *area, self._config.alarm_intensity, cancels_unknown=True, area_size_degrees=AREA_SIZE_DEGREES
        )
        start_time = self._state.get_time() - EXPLANATION_LIFETIME_S
        for delivery in self._state.history.deliveries:
            if delivery.certificate.alert.issued_time > start_time:
                self._queue_alert(delivery, [area])
        for signed in self._state.history.explanations.values():
            self._queue_explanation(signed.explanation, [area])

    def _log_outcomes(self) -> None:
        for origin, service in self._services.items():
            if service.outcome_counts:
                _logger.info("push shard %d, %s: %s", self._shard_index, origin, dict(service.outcome_counts))
                service.outcome_counts.clear()
