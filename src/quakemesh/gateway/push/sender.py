"""Decides which of one shard's recipients get each message."""

import asyncio
import itertools
import logging
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
from cachetools import LRUCache

from quakemesh.gateway.api import AREA_SIZE_DEGREES
from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.feed import STATUS_INTERVAL_S, FeedState, Update
from quakemesh.gateway.history import EVENT_COUNT_MAX
from quakemesh.gateway.notices import build_explanation_notice
from quakemesh.gateway.outputs.output import Message
from quakemesh.gateway.outputs.status import LOADING_PROBLEM, OutputStatus, ReportStatus
from quakemesh.gateway.push.notifications import (
    Notification,
    build_alert_notification,
    build_explanation_notification,
)
from quakemesh.gateway.push.refusals import RefusalMonitor
from quakemesh.gateway.push.service import PushService
from quakemesh.gateway.push.shard import Groups, Shard
from quakemesh.gateway.push.subscriptions import Tier
from quakemesh.gateway.push.vapid import VapidSigner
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


def build_loading_status(shard_index: int) -> OutputStatus:
    return OutputStatus(f"push shard {shard_index}", LOADING_PROBLEM, is_ready=False)


class PushSender:
    """Keeps its copy of the shard in `shard_file`, if there is one."""

    def __init__(
        self,
        config: PushConfig,
        shard_index: int,
        shard_file: Path | None = None,
        report_status: ReportStatus = lambda _status: None,
    ) -> None:
        self._config = config
        self._shard_index = shard_index
        self._report_status = report_status
        self._state = FeedState()
        self._shard = Shard(config, shard_index, shard_file, self._add_recipients)
        self._signer = VapidSigner(config)
        self._refusals = RefusalMonitor(config, self._state, report_status)
        self._tasks = asyncio.TaskGroup()
        self._services: dict[str, PushService] = {}
        """By origin."""
        self._is_ready = False
        self._alarms: dict[_Position, Alarm] = {}
        self._notifications: LRUCache[str, dict[_Position, Notification]] = LRUCache(3 * EVENT_COUNT_MAX)
        """By action and warning, and then by area."""

    def publish_update(self, update: Update) -> None:
        is_known_renewal = (
            isinstance(update, RenewedExplanation)
            and update.explanation.event_id in self._state.history.explanations
        )
        self._state.apply_update(update)
        if isinstance(update, Delivery):
            self._queue_alert(update, self._alarms)
            # An explanation can overtake the version which shows where its warning sounded.
            for event_id in update.event_ids & self._state.history.explanations.keys():
                self._queue_explanation(self._state.history.explanations[event_id].explanation, self._alarms)
        elif isinstance(update, SignedExplanation) and not is_known_renewal:
            self._queue_explanation(update.explanation, self._alarms)

    async def run(self, on_ready: Callable[[], object]) -> None:
        """Send until cancelled."""
        on_ready()
        async with self._tasks:
            self._tasks.create_task(self._report_changes())
            await self._shard.load_file()
            self._tasks.create_task(self._shard.save_changes())
            logged_count = 0
            # From the file, the recipients have their agreements already.
            self._is_ready = self._shard.is_complete and self._shard.has_all_agreements()
            while True:
                await self._shard.synchronize([item.gone_endpoints for item in self._services.values()])
                self._adjust_services()
                if logged_count != (logged_count := self._shard.recipient_count):
                    _logger.info("push shard %d has %d subscriptions", self._shard_index, logged_count)
                await self._shard.renew_agreements(self._wait_until_idle)
                self._is_ready = self._shard.is_complete
                await asyncio.sleep(
                    self._config.refresh_interval_s if self._is_ready else _LOAD_RETRY_DELAY_S
                )
                self._log_outcomes()

    def build_status(self) -> OutputStatus:
        status, shard = build_loading_status(self._shard_index), self._shard
        if not self._is_ready and shard.catalog_error is None:
            return status
        problem = None
        if not self._is_ready:
            problem = f"only {shard.recipient_count} subscriptions are loaded, and the catalog is unavailable"
        elif shard.catalog_error is not None:
            problem = "new subscriptions get no alarm, because the catalog is unavailable"
        elif shard.file_error is not None:
            problem = "it cannot write its copy of the subscriptions"
        return OutputStatus(status.name, problem, self._is_ready)

    async def _report_changes(self) -> None:
        reported_status = None
        while True:
            if reported_status != (reported_status := self.build_status()):
                self._report_status(reported_status)
            await asyncio.sleep(STATUS_INTERVAL_S / 4)

    def _queue_alert(self, delivery: Delivery, areas: Iterable[_Position]) -> None:
        for area in areas:
            for cause, action in self._alarms[area].list_actions(delivery):
                self._queue_message(Message(cause, action), area)

    def _queue_message(self, message: Message, area: _Position) -> None:
        if message.is_obsolete(self._state.get_time()):
            return
        if message.action == "cancel":
            for event_id in message.event_ids:
                if (alarm := self._notifications.get(f"sound {event_id}", {}).get(area)) is not None:
                    alarm.deadline = 0.0  # A cancellation withdraws the unsent alarms.
        key = f"{message.action} {message.delivery.warning_id}"
        self._start_notification(key, message.message_id, build_alert_notification(message, area), area)

    def _queue_explanation(self, explanation: Explanation, areas: Iterable[_Position]) -> None:
        """Send it to the areas in which the event sounded."""
        warning_id = self._state.history.find_warning_id({explanation.event_id})
        notice = build_explanation_notice(explanation)
        if warning_id is None or notice.is_obsolete(self._state.get_time()):
            return
        notification = build_explanation_notification(notice)
        for area in areas:
            if self._alarms[area].has_sounded(warning_id):
                texts = msgspec.json.encode(explanation.texts).decode()
                self._start_notification(f"explanation {explanation.event_id}", texts, notification, area)

    def _start_notification(
        self, key: str, message_id: str, notification: Notification, area: _Position
    ) -> None:
        notification.progress = self._shard.get_progress(key, message_id)
        notifications = self._notifications.setdefault(key, {})
        if (previous := notifications.get(area)) is not None:
            if previous.progress is notification.progress:
                return
            previous.deadline = 0.0  # A retry must not follow its correction.
        notifications[area] = notification
        self._queue_notification(notification, area, self._shard.groups)

    def _queue_notification(self, notification: Notification, area: _Position, groups: Groups) -> None:
        for origin, tier in itertools.product(self._services, Tier):
            if recipients := groups.get((area, origin, tier)):
                self._services[origin].queue_notification(notification, list(recipients.values()), tier)

    def _add_recipients(self, groups: Groups) -> None:
        self._adjust_services()
        areas, now = {area for area, _, _ in groups}, self._state.get_time()
        for notifications in dict(self._notifications).values():
            for area in areas & notifications.keys():
                if now < notifications[area].deadline:
                    self._queue_notification(notifications[area], area, groups)
        for area in areas - self._alarms.keys():
            self._add_area(area)

    async def _wait_until_idle(self) -> None:
        await asyncio.sleep(0)
        while any(
            time.monotonic() < service.send_time + _BUSY_DELAY_S for service in self._services.values()
        ):
            await asyncio.sleep(_BUSY_DELAY_S)

    def _adjust_services(self) -> None:
        """A wildcard in `service_origins` can match any number of origins, so only the largest are served."""
        counts = Counter[str]()
        for (_, origin, _), recipients in self._shard.groups.items():
            counts[origin] += len(recipients)
        origins = sorted(counts, key=lambda item: (item not in self._config.service_origins, -counts[item]))
        if len(origins) > _ORIGIN_COUNT_MAX:
            _logger.error("push endpoints have %d origins; the limit is %d", len(origins), _ORIGIN_COUNT_MAX)
        served_origins = set(origins[:_ORIGIN_COUNT_MAX])
        for origin in self._services.keys() - served_origins:
            self._services.pop(origin).adjust_connections(0)
        for origin in served_origins:
            if origin not in self._services:
                self._services[origin] = PushService(
                    origin, self._signer, self._state.get_time, self._tasks, self._refusals
                )
            self._services[origin].adjust_connections(counts[origin])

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
            if not isinstance(signed, RenewedExplanation):
                self._queue_explanation(signed.explanation, [area])

    def _log_outcomes(self) -> None:
        for origin, service in self._services.items():
            if service.outcome_counts:
                _logger.info("push shard %d, %s: %s", self._shard_index, origin, dict(service.outcome_counts))
                service.outcome_counts.clear()
