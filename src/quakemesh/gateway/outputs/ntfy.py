"""Publishes one area's alarm, and its cancellation, to an ntfy topic."""

import asyncio
import contextlib
import json
import time

from cachetools import FIFOCache

from quakemesh.gateway.config import NtfyConfig
from quakemesh.gateway.outputs import claims
from quakemesh.gateway.outputs.claims import Claim, TopicLog
from quakemesh.gateway.outputs.errors import RefusedMessageError
from quakemesh.gateway.outputs.messages import Message
from quakemesh.gateway.outputs.ntfy_polls import TopicEvent
from quakemesh.gateway.outputs.ntfy_ringing import STOP_SEQUENCE_ID, RingingStopper
from quakemesh.gateway.outputs.ntfy_server import (
    REQUEST_ERRORS,
    NtfyServer,
    UncachedMessageError,
    decode_claim,
)
from quakemesh.gateway.outputs.output import Output, OutputContext
from quakemesh.gateway.texts import Wording, describe_alert, load_locales
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import Action, Position
from quakemesh.warning.tables import WARNING_COUNT_MAX

REPLACEMENT_DELAY_S = 180
ALARM_PRIORITY = 5

_SERVER_DELAY_S_MIN = 11  # The server refuses a time that is less than 10 s ahead, in whole seconds.
_TAKEOVER_ROUND_COUNT_MAX = 5
"""A gateway that is still sending after so many delays is too slow, and a repeat is the lesser harm."""
_MAINTENANCE_INTERVAL_S = 0.5
_MAINTENANCE_RETRY_DELAY_S = 5.0
_DEFAULT_PRIORITY, _SILENT_PRIORITY = 3, 2
_DEADLINE_TEMPLATE = '{{if ge (now | unixEpoch | atoi) %d}}{{fail "expired"}}{{end}}{{.}}'


class NtfyOutput(Output):
    action_kinds = frozenset(("sound", "cancel", "explain"))

    def __init__(
        self,
        context: OutputContext,
        label: str,
        config: NtfyConfig,
        server: NtfyServer,
        radius_km: float = 0.0,
    ) -> None:
        position = Position(config.latitude, config.longitude, config.alarm_intensity, radius_km)
        super().__init__(context, label, f"{config.language} {config.url}", config, position)
        self._config = config
        self._server = server
        self._texts = load_locales()[config.language]
        self._start_uptime_s = get_uptime_s()
        self._log = TopicLog(context.state.warnings)
        self._last_events: FIFOCache[str, TopicEvent] = FIFOCache(2 * WARNING_COUNT_MAX)
        """By sequence ID: what a phone shows, once the scheduled messages have been sent."""
        self._replacement_lock = asyncio.Lock()
        """Keeps a replacement from overtaking, and so replacing, a cancellation."""
        self._ringing = RingingStopper(server, config, context.state, self._read_topic)
        server.add_topic(config)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(super().run())
            tasks.create_task(self._replace_alarms())
            tasks.create_task(self._ringing.run())

    async def _run_connection(self) -> None:
        await self._send_messages(self._send_message)

    async def _send_message(self, message: Message) -> None:
        action, notice = message.action, message.notice
        if message.key[0] == "notice" and not self._server.has_spare_request(alarm_count=2):
            raise RefusedMessageError("a notice was dropped, because alarms may need the remaining requests")
        if action is not None:
            if notice is not None and not self._server.has_spare_request(alarm_count=2):
                return self._postpone_message(message)  # Alarms may need the remaining requests.
            await self._wait_for_turn(message, Claim.from_action(self._server.sender_id, action))
        elif notice is not None and notice.type == "notice":
            await self._wait_for_turn(
                message, Claim(self._server.sender_id, "explain", notice.key, notice.issued_time)
            )
        async with self._server.message_semaphore:
            if self._is_due(message):
                await self._publish_message(message)

    async def _publish_message(self, message: Message) -> None:
        action, notice = message.action, message.notice
        try:
            if notice is not None:
                await self._publish_notice(message, notice.wordings[self._config.language])
            elif action is not None:
                await (self._publish_alarm if message.is_alarm else self._publish_cancellation)(
                    message, action
                )
        except UncachedMessageError as error:
            # iPhones read only the cache, but other phones sound at each attempt.
            if message.attempt_count > 1:
                raise RefusedMessageError("the server cannot store messages") from error
            raise

    async def _wait_for_turn(self, message: Message, claim: Claim) -> None:
        server, action = self._server, message.action
        # With shared claims, the first attempt at an alarm costs no request but its own.
        reads = [self._read_topic()] if not server.shares_claims and server.has_spare_request() else []
        await asyncio.gather(self._exchange_claims(claim), *reads)
        if delay_s := self._log.compute_delay_s(claim, action):
            return await self._wait_for_other_gateway(message, delay_s)
        is_first_attempt = message.is_alarm and message.attempt_count == 1
        if action is not None and is_first_attempt and not self._log.has_cancellation_claim(action):
            return
        # A request that finds the message costs no more than the message would.
        if not reads and server.has_spare_request():
            await self._read_topic()

    async def _exchange_claims(self, own_claim: Claim) -> None:
        for event in await self._server.claim_message(self._config, own_claim):
            if event.event != "message" and (claim := decode_claim(event.sequence_id)) is not None:
                self._log.add_claim(claim)

    async def _wait_for_other_gateway(self, message: Message, delay_s: float) -> None:
        """One that is still working through its topics would send the message too."""
        for _ in range(_TAKEOVER_ROUND_COUNT_MAX if self._is_missing(message) else 0):
            start_time = time.monotonic()
            await asyncio.sleep(delay_s)
            await self._read_topic()
            if not self._is_missing(message):
                return self._server.record_discovery()
            await asyncio.sleep(0)  # The other topics of the same poll record theirs.
            if not self._server.has_active_sender(start_time):
                return
            delay_s = claims.TAKEOVER_DELAY_S

    def _is_missing(self, message: Message) -> bool:
        action, notice = message.action, message.notice
        if notice is None:
            return action is not None and bool(self._log.list_missing_ids(action))
        shown = self._last_events.get(self._list_notice_ids(message)[-1])
        if action is None:
            return shown is None
        claim, body = (
            Claim.from_action(self._server.sender_id, action),
            notice.wordings[self._config.language].body,
        )
        return (shown and shown.message) != body and not self._log.has_later_explanation(claim, action)

    async def _read_topic(self) -> None:
        self._add_events(await self._server.read_events(self._config))

    def _add_events(self, events: list[TopicEvent]) -> None:
        for event in events:
            if event.event != "message":
                if event.sequence_id == STOP_SEQUENCE_ID:
                    self._ringing.record_stop()
            elif event.sequence_id:
                self._last_events[event.sequence_id] = event
                is_cancellation = event.title in (
                    self._texts["cancelled_title"],
                    self._texts["drill_cancelled_title"],
                )
                if is_cancellation or self._is_alarm(event):
                    message_time = event.time - self._server.get_time() + self._state.get_time()
                    self._log.add_message(event.sequence_id, message_time, is_cancellation)
                    end_time = min(event.time, self._server.get_time())
                    self._ringing.set_end_time(
                        event.sequence_id, end_time if is_cancellation else event.time + REPLACEMENT_DELAY_S
                    )
                elif event.title == self._texts["earlier_warning_title"] and event.expires:
                    # It outlasts its alarm in the cache. Only the server's events have the time of delivery.
                    self._ringing.add_end_time(event.sequence_id, event.time)

    def _is_alarm(self, event: TopicEvent) -> bool:
        """Somebody else's urgent message must not be replaced."""
        titles = (self._texts["alarm_title"], self._texts["drill_title"])
        return event.priority == ALARM_PRIORITY and event.title in titles

    def _describe_action(self, action: Action) -> Wording:
        config = self._config
        return describe_alert(action.version.alert, config.language, (config.latitude, config.longitude))

    async def _publish_alarm(self, message: Message, action: Action) -> None:
        if not self._log.list_missing_ids(action):
            return
        arguments = (action.warning_id, self._describe_action(action), ALARM_PRIORITY)
        if self._server.has_spare_request():  # A wrong refusal costs a second request.
            deadline = self._server.get_time() + message.compute_lifetime_s(self._state.get_time())
            # A busy server aborts a template after 100 ms, and the clock may be that of a proxy.
            with contextlib.suppress(RefusedMessageError):
                return await self._publish_text(*arguments, deadline=deadline)
        if self._is_due(message):
            await self._publish_text(*arguments)

    async def _publish_cancellation(self, _message: Message, action: Action) -> None:
        age_s = self._state.get_time() - action.version.alert.issued_time
        predates_process = age_s > get_uptime_s() - self._start_uptime_s
        async with self._replacement_lock:
            for sequence_id in self._log.list_missing_ids(action):
                # If the cache has lost the alarm, it may have lost an earlier process's cancellation too.
                may_repeat = predates_process and not self._log.has_alarm(sequence_id)
                priority = _SILENT_PRIORITY if may_repeat else _DEFAULT_PRIORITY
                await self._publish_text(sequence_id, self._describe_action(action), priority)

    async def _publish_notice(self, message: Message, wording: Wording) -> None:
        if self._is_missing(message):
            priority = _DEFAULT_PRIORITY if message.key[0] == "operator" else _SILENT_PRIORITY
            for sequence_id in self._list_notice_ids(message):
                await self._publish_text(sequence_id, wording, priority)

    def _list_notice_ids(self, message: Message) -> list[str]:
        """Return the sequence IDs. An explanation replaces the earlier ones under all IDs of its warning."""
        if message.action is None:
            return [message.message_id]
        sequence_ids = [f"explanation-{event_id}" for event_id in sorted(message.action.state.event_ids)]
        return [item for item in sequence_ids if item in self._last_events] or sequence_ids[:1]

    async def _replace_alarms(self) -> None:
        """ntfy has no expiry time, and iPhones fetch an alarm from its cache. So the server replaces it."""
        server, has_read_cache = self._server, False
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            if not self._queue and server.check_time > self._failure_time:
                self._set_problem("delivery", None)  # The message has expired, so no attempt will clear it.
            async with server.maintenance_lock:
                # Before it is due, a replacement uses no request that a sequence of quakes could need.
                alarm = self._find_unreplaced_alarm()
                is_due = alarm is not None and server.get_time() >= alarm.time + REPLACEMENT_DELAY_S
                has_work = alarm is not None or (server.is_checked and not has_read_cache)
                if (
                    self._queue
                    or not has_work
                    or not (server.has_spare_request() if is_due else server.has_surplus())
                ):
                    continue
                async with self._replacement_lock:
                    # Another gateway may have replaced or cancelled an alarm, or have died before it could.
                    self._add_events(await server.read_events(self._config, age="12h"))
                    has_read_cache = True
                    with contextlib.suppress(*REQUEST_ERRORS):
                        if (alarm := self._find_unreplaced_alarm()) is not None:
                            await self._replace_alarm(alarm)
                        continue
            await asyncio.sleep(_MAINTENANCE_RETRY_DELAY_S)

    def _find_unreplaced_alarm(self) -> TopicEvent | None:
        return next(filter(self._is_alarm, self._last_events.values()), None)

    async def _replace_alarm(self, alarm: TopicEvent) -> None:
        description = alarm.message.removeprefix(f"{self._texts['action']}. ")
        wording = Wording(self._texts["earlier_warning_title"], f"{alarm.title}.", description)
        delay_s = round(alarm.time + REPLACEMENT_DELAY_S - self._server.get_time())
        try:
            await self._publish_text(alarm.sequence_id, wording, _SILENT_PRIORITY, delay_s)
        except (RefusedMessageError, UncachedMessageError):
            self._last_events.pop(alarm.sequence_id, None)

    async def _publish_text(
        self,
        sequence_id: str,
        wording: Wording,
        priority: int,
        delay_s: int = 0,
        deadline: float | None = None,
    ) -> None:
        """A message replaces a shown or scheduled one with the same `sequence_id`.

        Priority 2 has no sound or vibration, 3 has those of any notification, and 5 is the highest.
        The server refuses the message from `deadline` on, by its own clock.
        """
        headers = {"Title": wording.title, "Sequence-ID": sequence_id, "Priority": str(priority)}
        if delay_s >= _SERVER_DELAY_S_MIN:
            headers["Delay"] = f"{delay_s}s"
        body = wording.body
        if deadline is not None:
            headers |= {"Template": "yes", "Message": _DEADLINE_TEMPLATE % deadline}
            body = json.dumps(body, ensure_ascii=False)
        await self._server.post_message(self._config, headers, body)
        fields = (sequence_id, wording.title, wording.body, priority)
        self._add_events([TopicEvent("message", self._server.get_time(), 0.0, *fields)])
