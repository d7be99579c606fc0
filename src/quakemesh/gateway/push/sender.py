"""Decides which of one shard's recipients get each message."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Collection
from pathlib import Path

import numpy as np
from cachetools import LRUCache
from msgspec.structs import replace

from quakemesh.gateway.api import REPLAY_DURATION_S, compute_area_radius_km
from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.feed import STATUS_INTERVAL_S, FeedState, PartnersUpdate, Update
from quakemesh.gateway.notices import build_explanation_notice
from quakemesh.gateway.outputs.messages import Message
from quakemesh.gateway.outputs.status import LOADING_PROBLEM, OutputStatus, ReportStatus
from quakemesh.gateway.push.assignment import RangeRoles
from quakemesh.gateway.push.notifications import (
    Notification,
    build_alert_notification,
    build_explanation_notification,
)
from quakemesh.gateway.push.refusals import RefusalMonitor
from quakemesh.gateway.push.service import PushService
from quakemesh.gateway.push.shard import GroupKey, Groups, Shard
from quakemesh.gateway.push.subscriptions import find_service_origin
from quakemesh.gateway.push.vapid import VapidSigner
from quakemesh.protocol.delivery_receipts import compute_receipt_weight
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.seismology.alarm_area import compute_area_intensity, merge_areas
from quakemesh.uptime import get_uptime_s
from quakemesh.waiting import wait_for_event
from quakemesh.warning.policy import Action, AppliedState, Position, plan_actions
from quakemesh.warning.state import WarningState
from quakemesh.warning.tables import WARNING_COUNT_MAX

_logger = logging.getLogger(__name__)

_LOAD_RETRY_DELAY_S = 2.0
_REFRESH_INTERVAL_S_MIN = 1.0
"""A quake has up to ten versions a second, and every sender asks the same catalog."""
_BUSY_DELAY_S = 0.5
_ORIGIN_COUNT_MAX = 32

_Position = tuple[float, float]


def build_loading_status(shard_index: int) -> OutputStatus:
    return OutputStatus(f"push shard {shard_index}", LOADING_PROBLEM, is_ready=False)


def _revert_messages(applied: AppliedState) -> AppliedState:
    """Return the record for which the last alarm or cancellation, and the explanation, are due again."""
    alarm = applied.alarm
    previous_alarm = replace(alarm, is_cancelled=False) if alarm and alarm.is_cancelled else None
    return AppliedState(applied.warning_id, alarm=previous_alarm)


class PushSender:
    """Keeps its copy of the shard in `shard_file`, if there is one."""

    def __init__(
        self,
        config: PushConfig,
        shard_index: int,
        shard_file: Path | None = None,
        report_status: ReportStatus = lambda _status: None,
        roles: RangeRoles | None = None,
    ) -> None:
        self._config = config
        self._shard_index = shard_index
        self._report_status = report_status
        self._state = FeedState()
        self._shard = Shard(config, shard_index, shard_file, self._add_recipients, roles)
        self._signer = VapidSigner(config)
        self._refusals = RefusalMonitor(config, self._state, report_status)
        self._tasks = asyncio.TaskGroup()
        self._services: dict[str, PushService] = {}
        """By origin."""
        self._is_ready = False
        self._must_refresh, self._has_refreshed = asyncio.Event(), asyncio.Event()
        self._areas: dict[_Position, set[GroupKey]] = {}
        self._notifications: LRUCache[tuple[str, str], dict[_Position, Notification]] = LRUCache(
            3 * WARNING_COUNT_MAX
        )
        """By `Message.key`, and then by area."""

    def publish_update(self, update: Update) -> None:
        self._state.apply_update(update)
        if isinstance(update, WarningState):
            self._plan_notifications(update, self._areas)
            if any(version.is_live(get_uptime_s()) for version in update.versions):
                self._must_refresh.set()  # Any gateway may have confirmed a subscription since the last time.
        elif isinstance(update, SignedExplanation):
            self._plan_notice(self._areas)
        elif isinstance(update, PartnersUpdate):
            for service in self._services.values():
                service.set_down_urls(update.down_urls)

    async def run(self, on_ready: Callable[[], object]) -> None:
        """Send until cancelled."""
        on_ready()
        async with self._tasks:
            self._tasks.create_task(self._report_changes())
            self._tasks.create_task(self._renew_alarms())
            self._tasks.create_task(self._maintain_file())
            await self._shard.may_download.wait()
            self._tasks.create_task(self._renew_agreements())
            self._tasks.create_task(self._delete_gone_subscriptions())
            await self._refresh_subscriptions()

    def build_status(self) -> OutputStatus:
        status, shard = build_loading_status(self._shard_index), self._shard
        if not self._is_ready and shard.catalog_error is None:
            return status
        problem = None
        if not self._is_ready:
            problem = f"only {shard.recipient_count} subscriptions are loaded, and {shard.catalog_error}"
        elif shard.catalog_error is not None:
            problem = f"new subscriptions get no alarm, because {shard.catalog_error}"
        elif shard.file_error is not None:
            problem = "it cannot write its copy of the subscriptions"
        outages = {
            f"{find_service_origin(self._config.service_origins, origin)} {service.availability.problem}"
            for origin, service in self._services.items()
            if service.availability.problem is not None
        }
        problems = filter(None, (problem, *sorted(outages)))
        return OutputStatus(status.name, "; ".join(problems) or None, self._is_ready)

    async def _maintain_file(self) -> None:
        await self._shard.load_file()
        # From the file, the recipients have their agreements already.
        self._is_ready |= self._shard.is_complete and self._shard.has_all_agreements()
        if self._shard.is_renumbered:
            self._plan_recent_warnings(self._areas)  # The records may have followed the catalog's recipients.
        await self._shard.save_changes()

    async def _refresh_subscriptions(self) -> None:
        logged_count = 0
        while True:
            self._must_refresh.clear()
            await self._shard.synchronize()
            self._adjust_services()
            if logged_count != (logged_count := self._shard.recipient_count):
                _logger.info("push shard %d has %d subscriptions", self._shard_index, logged_count)
            self._has_refreshed.set()
            interval_s = self._config.refresh_interval_s if self._shard.is_complete else _LOAD_RETRY_DELAY_S
            if self._state.has_live_alert():
                await asyncio.sleep(min(interval_s, _REFRESH_INTERVAL_S_MIN))
            else:
                await wait_for_event(self._must_refresh, interval_s)

    async def _renew_alarms(self) -> None:
        """The version with the later expiry may have arrived before the first one's ended."""
        while True:
            await asyncio.sleep(STATUS_INTERVAL_S)
            for state in self._state.warnings:
                if any(version.is_live(get_uptime_s()) for version in state.versions):
                    self._plan_notifications(state, self._areas)

    async def _delete_gone_subscriptions(self) -> None:
        while True:
            await asyncio.sleep(self._config.refresh_interval_s)
            for service in list(self._services.values()):
                await self._shard.delete_subscriptions(service.gone_endpoints)

    async def _renew_agreements(self) -> None:
        """This takes a minute after a quake, and must not hold up the new subscriptions."""
        while await self._has_refreshed.wait():
            await self._wait_until_idle()
            self._has_refreshed.clear()
            self._log_outcomes()
            is_complete = self._shard.is_complete
            await self._shard.renew_agreements(self._wait_until_idle)
            self._is_ready = is_complete

    async def _report_changes(self) -> None:
        reported_status = None
        while True:
            if reported_status != (reported_status := self.build_status()):
                self._report_status(reported_status)
            await asyncio.sleep(STATUS_INTERVAL_S / 4)

    def _plan_notifications(self, state: WarningState, areas: Collection[_Position]) -> None:
        now, positions = get_uptime_s(), np.array(list(areas)).reshape(-1, 2)
        # The policy decides, but most areas are out of a small quake's reach.
        alarm_area = merge_areas(*(version.alert.get_alarm_area() for version in state.versions))
        intensities = compute_area_intensity(
            alarm_area, positions[:, 0], positions[:, 1], compute_area_radius_km(0.0)
        )
        for area, is_near in zip(areas, intensities >= self._config.alarm_intensity, strict=True):
            table = self._shard.applied[f"{area[0]},{area[1]}"]
            # A cancellation can have a smaller area than the version that sounded.
            has_alarm = table.get_state(state.event_ids).alarm is not None
            position = Position(*area, self._config.alarm_intensity, compute_area_radius_km(area[0]))
            if not has_alarm and not (is_near and any(map(position.is_reached, state.versions))):
                continue
            actions = [item for item in table.plan_actions(state, position, now) if item.kind != "report"]
            for action in actions:
                table.record_action(action)
                self._shard.has_unsaved_records = True
            applied = table.get_state(state.event_ids)
            self._start_notifications(actions, applied, area)
            # An action is recorded when it is queued, so an earlier process may have left it unfinished.
            recorded_actions = plan_actions(state, _revert_messages(applied), position, now)
            self._start_notifications(
                [item for item in recorded_actions if not self._has_notification(item, area)], applied, area
            )

    def _has_notification(self, action: Action, area: _Position) -> bool:
        """An alarm that has expired is due again, for those who lack it, if a later version is live."""
        notification = self._notifications.get((action.kind, action.warning_id), {}).get(area)
        return notification is not None and (action.kind != "sound" or get_uptime_s() < notification.deadline)

    def _start_notifications(self, actions: list[Action], applied: AppliedState, area: _Position) -> None:
        for action in actions:
            if action.kind in ("sound", "cancel", "explain"):
                self._start_notification(action, applied, area)

    def _start_notification(self, action: Action, applied: AppliedState, area: _Position) -> None:
        message, now = Message.from_action(action), self._state.get_time()
        if message.notice is not None:
            # A rotation of the key signs an old explanation again, with a later time.
            issued_time = applied.explanation[0] / 1000
            deadline = get_uptime_s() + issued_time + REPLAY_DURATION_S - now
            notification = build_explanation_notification(message.notice, deadline, action.state.event_ids)
        else:
            issued_time = applied.alarm.issued_time if applied.alarm else 0.0
            deadline = get_uptime_s() + message.compute_lifetime_s(now)
            weight = compute_receipt_weight(self._shard.recipient_count)
            notification = build_alert_notification(action, area, deadline, weight)
        if action.kind == "cancel":
            for event_id in action.state.event_ids:
                if (alarm := self._notifications.get(("sound", event_id), {}).get(area)) is not None:
                    alarm.deadline = 0.0  # A cancellation withdraws the unsent alarms.
        self._replace_notification(message.key, issued_time, notification, area)

    def _plan_notice(self, areas: Collection[_Position]) -> None:
        if self._state.notice is not None:
            notice = build_explanation_notice(self._state.notice.explanation)
            notification = build_explanation_notification(
                notice, get_uptime_s() + notice.deadline - self._state.get_time()
            )
            for area in areas:
                self._replace_notification((notice.type, notice.key), notice.issued_time, notification, area)

    def _replace_notification(
        self, key: tuple[str, str], issued_time: float, notification: Notification, area: _Position
    ) -> None:
        if notification.deadline < get_uptime_s():
            return
        notification.progress = self._shard.get_progress(f"{key[0]} {key[1]} {issued_time}")
        notifications = self._notifications.setdefault(key, {})
        if (previous := notifications.get(area)) is not None:
            if previous.progress is notification.progress and get_uptime_s() < previous.deadline:
                return
            previous.deadline = 0.0  # A retry must not follow its correction.
        notifications[area] = notification
        self._queue_notification(notification, area, self._shard.groups)

    def _queue_notification(self, notification: Notification, area: _Position, groups: Groups) -> None:
        for key in self._areas[area]:
            if (recipients := groups.get(key)) and (service := self._services.get(key.origin)):
                service.queue_notification(notification, list(recipients.values()), key)

    def _add_recipients(self, groups: Groups) -> None:
        self._adjust_services()
        areas, now = {key.area for key in groups}, get_uptime_s()
        new_areas = areas - self._areas.keys()
        for key in groups:
            self._areas.setdefault(key.area, set()).add(key)
        for notifications in dict(self._notifications).values():
            for area in areas & notifications.keys():
                if now < notifications[area].deadline:
                    self._queue_notification(notifications[area], area, groups)
        if new_areas:
            self._plan_notice(new_areas)
            self._plan_recent_warnings(new_areas)

    def _plan_recent_warnings(self, areas: Collection[_Position]) -> None:
        for state in filter(self._is_recent, self._state.warnings):
            self._plan_notifications(state, areas)

    def _is_recent(self, state: WarningState) -> bool:
        start_time, now = self._state.get_time() - REPLAY_DURATION_S, get_uptime_s()
        return state.explanation is not None or any(
            version.is_live(now) or version.alert.issued_time > start_time for version in state.versions
        )

    async def _wait_until_idle(self) -> None:
        await asyncio.sleep(0)
        while any(
            time.monotonic() < service.send_time + _BUSY_DELAY_S for service in self._services.values()
        ):
            await asyncio.sleep(_BUSY_DELAY_S)

    def _adjust_services(self) -> None:
        """A wildcard in `service_origins` can match any number of origins, so only the largest are served."""
        counts = Counter[str]()
        for key, recipients in self._shard.groups.items():
            counts[key.origin] += len(recipients)
        origins = sorted(counts, key=lambda item: (item not in self._config.service_origins, -counts[item]))
        if len(origins) > _ORIGIN_COUNT_MAX:
            _logger.error("push endpoints have %d origins; the limit is %d", len(origins), _ORIGIN_COUNT_MAX)
        served_origins = set(origins[:_ORIGIN_COUNT_MAX])
        for origin in self._services.keys() - served_origins:
            self._services.pop(origin).adjust_connections(0)
        for origin in served_origins:
            if origin not in self._services:
                self._services[origin] = PushService(origin, self._signer, self._tasks, self._refusals)
                if self._state.partners is not None:
                    self._services[origin].set_down_urls(self._state.partners.down_urls)
            self._services[origin].adjust_connections(counts[origin])

    def _log_outcomes(self) -> None:
        for origin, service in self._services.items():
            if service.outcome_counts:
                _logger.info("push shard %d, %s: %s", self._shard_index, origin, dict(service.outcome_counts))
                service.outcome_counts.clear()
