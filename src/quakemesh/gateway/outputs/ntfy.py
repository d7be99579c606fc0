"""Publishes one area's alarm, and its cancellation, to an ntfy topic."""

import asyncio
import contextlib
import json
import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from email.utils import mktime_tz, parsedate_tz
from http import HTTPStatus
from typing import Literal, NamedTuple

import aiohttp
from cachetools import FIFOCache
from yarl import URL

from quakemesh.gateway.config import NtfyConfig
from quakemesh.gateway.history import EVENT_COUNT_MAX, PastDelivery
from quakemesh.gateway.network_clock import get_uptime_s
from quakemesh.gateway.notices import Notice
from quakemesh.gateway.outputs.ntfy_server import REQUEST_ERRORS, NtfyServer, RequestBudget, TopicEvent
from quakemesh.gateway.outputs.output import REQUEST_TIMEOUT_S, HttpOutput, Message, is_urgent
from quakemesh.gateway.outputs.standby import Standby
from quakemesh.gateway.outputs.warning_ids import find_foreign_ids, get_public_onset, list_warning_ids
from quakemesh.gateway.texts import Wording, describe_alert, load_locales
from quakemesh.member.alarm import Alarm
from quakemesh.seismology.tracking.solutions import Onset
from quakemesh.seismology.types import PICK_AGE_S_MAX
from quakemesh.waiting import wait_for_event

REPLACEMENT_DELAY_S = 180

_REPLACEMENT_TAKEOVER_DELAY_S = 30  # The server looks for scheduled messages every 10 s.
_SERVER_DELAY_S_MIN = 11  # The server refuses a time that is less than 10 s ahead, in whole seconds.
_MAINTENANCE_INTERVAL_S = 1.0
_ALARM_PRIORITY, _CANCELLATION_PRIORITY, _SILENT_PRIORITY = 5, 3, 2
_SUBSCRIPTION_TOPIC_COUNT_MAX = 100  # Their names fit the 8 KiB request line of a reverse proxy.
_ANNOUNCEMENT_PREFIX = "gateway-"
_ANNOUNCEMENT_PATTERN = re.compile(_ANNOUNCEMENT_PREFIX + r"([0-9a-z]+)(?:_(\d+))?")
_ONSET_PATTERN = re.compile(r"onset_([0-9a-z]+)_(\d+)_(-?\d+)_(-?\d+)")
_ONSET_SCALE = 100
_DEADLINE_TEMPLATE = '{{if ge (now | unixEpoch | atoi) %d}}{{fail "expired"}}{{end}}{{.}}'


class _Announcement(NamedTuple):
    """`time` is the server's, in whole seconds. `term` exceeds the last that its sender had read."""

    time: float
    term: int
    gateway_id: str


class _OnsetMarker(NamedTuple):
    """Each topic needs one, since another gateway may share only that. `is_first` is for the whole server."""

    sequence_id: str
    is_first: bool


@dataclass(slots=True)
class _Sequence:
    """What the topic shows under one sequence ID."""

    alarm: TopicEvent | None = None
    alarm_ids: set[str] = field(default_factory=set)
    replacement_time: float = 0.0
    """Monotonic."""
    body_times: dict[str, float] = field(default_factory=dict)
    """The Unix time at which each text last appeared."""
    uncached_titles: set[str] = field(default_factory=set)
    is_own: bool = False
    is_replaced: bool = False
    is_cancelled: bool = False


def create_ntfy_outputs(configs: Iterable[NtfyConfig]) -> list["NtfyOutput"]:
    budgets: dict[URL, RequestBudget] = defaultdict(RequestBudget)
    servers: dict[tuple[URL, str | None], NtfyServer] = {}
    outputs = []
    for config in configs:
        url = config.topic_url
        key = (url.parent.with_query(_select_credentials(url)), config.token)
        if key not in servers or len(servers[key].readers) == _SUBSCRIPTION_TOPIC_COUNT_MAX:
            servers[key] = NtfyServer(*key, budgets[url.origin()])
        outputs.append(NtfyOutput(config, servers[key]))
    return outputs


class NtfyOutput(HttpOutput):
    """The first output of `server` runs it."""

    def __init__(self, config: NtfyConfig, server: NtfyServer) -> None:
        alarm = Alarm(config.latitude, config.longitude, config.alarm_intensity, cancels_unknown=True)
        self._url = config.topic_url
        super().__init__(f"ntfy {self._url.origin()}", config, sends_versions=False, alarm=alarm)
        self.topic = self._url.name
        self._destination = f"{config.language} {config.url}"
        self._config = config
        self._server = server
        self._start_time = time.monotonic()
        self._standby = Standby()
        self._standby.gateway_id = self._standby.primary_id = server.id_prefix + self._standby.gateway_id
        self._sequences: FIFOCache[str, _Sequence] = FIFOCache(EVENT_COUNT_MAX)
        self._unsent_markers: list[_OnsetMarker] = []
        self._announcement = _Announcement(0.0, 0, "")
        self._must_announce = False
        self._needs_maintenance = asyncio.Event()
        self._replacement_lock = asyncio.Lock()
        """Keeps a replacement from overtaking, and so replacing, a cancellation."""
        self._probe_timeout_s = REQUEST_TIMEOUT_S
        self._server_clock_offset_s: float | None = None
        """The server's time minus `get_uptime_s`, or a little less."""
        self._open_requests: dict[asyncio.Timeout, float] = {}
        """The start time of each, on the event loop's clock."""
        self._is_outcome_unknown = False
        self._uncached_key: tuple[str, str] | None = None
        server.readers.append(self)
        server.budget.alarm_counters.append(lambda: sum(key[0] == "sound" for key in self._queue))

    async def run(self) -> None:
        self._standby.expect_history()
        async with asyncio.TaskGroup() as tasks:
            if self._server.readers[0] is self:
                tasks.create_task(self._server.run())
            tasks.create_task(super().run())
            tasks.create_task(self._run_maintenance())

    def handle_history(self, events: list[TopicEvent], has_gap: bool) -> None:
        for event in events:
            self._read_announcement(event)
            self.handle_event(event, is_cached=True)
        if has_gap:
            self._standby.primary_id = ""
            self._announce_gateway()
        self._standby.has_history.set()

    def handle_read_failure(self) -> None:
        self._standby.has_history.set()

    def handle_event(self, event: TopicEvent, is_cached: bool) -> None:
        if event.event == "message":
            self._record_message(
                event, age_s=max(0.0, self._state.get_time() - event.time) if is_cached else 0.0
            )
            if event.priority == _ALARM_PRIORITY and self._sequences[event.sequence_id].alarm:
                self._record_topic_alarm(event.sequence_id, is_past=is_cached)
        elif match := _ONSET_PATTERN.fullmatch(event.sequence_id):
            self._server.onsets[match[1]] = Onset(*(int(text) / _ONSET_SCALE for text in match.groups()[1:]))
        elif not is_cached:
            self._read_announcement(event)
            self._must_announce &= not event.sequence_id.startswith(_ANNOUNCEMENT_PREFIX)

    def _read_announcement(self, event: TopicEvent) -> None:
        """Subscribers can get concurrent announcements in different orders, and must agree on the last."""
        if (match := _ANNOUNCEMENT_PATTERN.fullmatch(event.sequence_id)) is None:
            return
        # Release 0.2 sends no term.
        announcement = _Announcement(event.time, int(match[2] or self._announcement.term + 1), match[1])
        is_concurrent = abs(announcement.time - self._announcement.time) <= REQUEST_TIMEOUT_S
        self._announcement = max(announcement, self._announcement) if is_concurrent else announcement
        self._standby.primary_id = self._announcement.gateway_id
        self._server.announcements[self.topic] = self._announcement

    def _record_message(self, event: TopicEvent, age_s: float = 0.0) -> None:
        """`event` has no ID if it stands for this gateway's own request."""
        self._standby.record_message((event.sequence_id, event.title))
        sequence = self._sequences.setdefault(event.sequence_id, _Sequence())
        texts = load_locales()[self._config.language]
        if event.priority != _ALARM_PRIORITY:
            sequence.body_times[event.message] = self._state.get_time() - age_s
            sequence.is_replaced = True
            sequence.is_cancelled |= event.title in (texts["cancelled_title"], texts["drill_cancelled_title"])
            return
        if not event.sequence_id or event.title not in (texts["alarm_title"], texts["drill_title"]):
            return  # Somebody else's urgent message must not be replaced.
        if sequence.alarm is None:
            sequence.alarm, sequence.replacement_time = event, time.monotonic() + REPLACEMENT_DELAY_S - age_s
        if event.id and event.id not in sequence.alarm_ids:
            # A repeated alarm has deleted the scheduled replacement.
            sequence.is_replaced &= sequence.is_cancelled or not sequence.alarm_ids
            sequence.alarm_ids.add(event.id)

    async def _run_connection(self) -> None:
        await self._send_messages(
            lambda item: self._send_notice(item) if isinstance(item, Notice) else self._send_alert(item)
        )

    def _queue_message(self, key: tuple[str, str], message: Message | Notice) -> None:
        """An alarm waits for another request no longer than `REQUEST_TIMEOUT_S`."""
        super()._queue_message(key, message)
        if key in self._queue and is_urgent(message, self._state.get_time()):
            for timeout, start_time in self._open_requests.items():
                if not timeout.expired():
                    timeout.reschedule(start_time + REQUEST_TIMEOUT_S)

    async def _send_alert(self, message: Message) -> None:
        config, delivery = self._config, message.delivery
        wording = describe_alert(
            delivery.certificate.alert, config.language, (config.latitude, config.longitude)
        )
        must_send = await self._must_send(
            delivery.warning_id, lambda: not self._list_missing_ids(message, wording.title)
        )
        if must_send and self._is_still_due(message):
            await self._publish_alert(message, wording)
        if not self._list_missing_ids(message, wording.title):
            self._record_sent(message)

    async def _publish_alert(self, message: Message, wording: Wording) -> None:
        delivery = message.delivery
        if message.action == "sound":
            await self._publish_alarm(message, wording)
        else:
            age_s = self._state.get_time() - delivery.certificate.alert.issued_time
            predates_process = age_s > time.monotonic() - self._start_time
            async with self._replacement_lock:
                for sequence_id in self._list_missing_ids(message, wording.title):
                    # If the cache has lost the alarm, it may have lost an earlier process's cancellation too.
                    has_alarm = self._sequences.get(sequence_id, _Sequence()).alarm is not None
                    may_repeat = isinstance(delivery, PastDelivery) and predates_process and not has_alarm
                    priority = _SILENT_PRIORITY if may_repeat else _CANCELLATION_PRIORITY
                    await self._publish_message(sequence_id, wording, priority)
        if not self._standby.is_primary:
            self._announce_gateway()

    def _list_missing_ids(self, message: Message, title: str) -> list[str]:
        """Return the sequence IDs that lack `message`. A cancellation replaces each alarm."""
        delivery, history = message.delivery, self._state.history
        event_ids = list_warning_ids(delivery, history)
        foreign_ids = find_foreign_ids(delivery, history, self._server.onsets) & self._sequences.keys()
        if message.action == "sound":
            event_ids |= {event_id for event_id in foreign_ids if not self._sequences[event_id].is_cancelled}
        elif not any(self._sequences[event_id].alarm for event_id in event_ids & self._sequences.keys()):
            event_ids |= foreign_ids  # The other side's alarm has stood for this warning.
        sent_ids = {event_id for event_id in event_ids if self._standby.has_message((event_id, title))}
        alarm_ids = {key for key in event_ids & self._sequences.keys() if self._sequences[key].alarm}
        if message.action == "cancel" and alarm_ids:
            return sorted(alarm_ids - sent_ids)
        return [] if sent_ids else [delivery.warning_id]

    async def _publish_alarm(self, message: Message, wording: Wording) -> None:
        warning_id, onset = message.delivery.warning_id, get_public_onset(message.delivery)
        if not (sequence := self._sequences.setdefault(warning_id, _Sequence())).is_own:
            # The first attempt does not inherit the timeout of an earlier slow request.
            sequence.is_own, self._timeout_s = True, REQUEST_TIMEOUT_S
        # A wrong refusal costs a second request.
        deadline = (
            self._convert_to_server_time(message.deadline) if self._server.budget.has_spare_request else None
        )
        if not await self._publish_message(warning_id, wording, _ALARM_PRIORITY, deadline=deadline):
            # A busy server aborts a template after 100 ms, and the probe may have read a proxy's wrong clock.
            if deadline is None or not self._is_still_due(message):
                return
            await self._publish_message(warning_id, wording, _ALARM_PRIORITY)
        if onset is not None:
            is_first, self._server.onsets[warning_id] = warning_id not in self._server.onsets, onset
            numbers = "_".join(str(round(value * _ONSET_SCALE)) for value in onset)
            self._unsent_markers.append(_OnsetMarker(f"onset_{warning_id}_{numbers}", is_first))
        self._needs_maintenance.set()

    def _convert_to_server_time(self, network_time: float) -> float | None:
        if self._server_clock_offset_s is None:
            return None
        return network_time - self._state.get_time() + get_uptime_s() + self._server_clock_offset_s

    async def _send_notice(self, notice: Notice) -> None:
        wording, priority = notice.wordings[self._config.language], 3 if notice.type == "operator" else 2
        # A later explanation of an event replaces the earlier one.
        sequence_id = f"explanation-{notice.key}" if notice.type == "explanation" else notice.message_id

        predates_process = self._state.get_time() - notice.issued_time > time.monotonic() - self._start_time

        def is_sent() -> bool:
            times = self._sequences.get(sequence_id, _Sequence()).body_times
            # A later text may be a correction that this gateway missed. The server's times are whole seconds.
            if predates_process and max(times.values(), default=0.0) > notice.issued_time - 1:
                return True
            return wording.body in times and times[wording.body] >= min(
                notice.issued_time, max(times.values())
            )

        def require_spare_request() -> None:
            if notice.type == "explanation" and not (is_sent() or self._server.budget.has_spare_request):
                raise BlockingIOError("an explanation waits, because alarms may need the remaining requests")

        require_spare_request()
        if await self._must_send(notice.message_id, is_sent):
            require_spare_request()
            await self._publish_message(sequence_id, wording, priority)
        if is_sent():
            self._record_sent(notice)

    async def _must_send(self, message_id: str, is_sent: Callable[[], bool]) -> bool:
        """The gateway that announced itself last, on any topic, precedes others where it has yet to do so."""
        *_, latest_id = max(self._server.announcements.values(), default=self._announcement)
        prefix = latest_id[: len(self._server.id_prefix)]
        rank: Literal["first", "second"] | None = None
        # Release 0.2 has shorter IDs, with no prefix, and announces itself on all topics at once.
        has_prefix = len(latest_id) == len(self._standby.gateway_id)
        if has_prefix and not self._announcement.gateway_id.startswith(prefix):
            rank = "first" if prefix == self._server.id_prefix else "second"
        return await self._standby.must_send(message_id, is_sent, self._synchronize, rank)

    async def _synchronize(self, is_takeover: bool) -> None:
        await self._probe_server()
        if self._uncached_key is not None:
            self._standby.forget_message(self._uncached_key)
        # A stream can be dead for minutes before that is noticed.
        if is_takeover or self._is_outcome_unknown or not self._server.is_streaming:
            await self._server.poll_topics()
        self._is_outcome_unknown, self._uncached_key = False, None

    async def _probe_server(self) -> None:
        """Raise unless the server answers. A stalled one would publish each request later, however late.

        Any answer will do, and this path does not count toward the limit on requests.
        """
        url, timeout = self._server.base_url / "v1" / "health", aiohttp.ClientTimeout(self._probe_timeout_s)
        try:
            async with self._session.get(url, timeout=timeout, allow_redirects=False) as response:
                self._probe_timeout_s = REQUEST_TIMEOUT_S
                if response.ok and (server_time := _parse_date(response.headers.get("Date", ""))):
                    self._server_clock_offset_s = server_time - get_uptime_s()
        except aiohttp.ServerDisconnectedError:
            pass
        except TimeoutError:
            self._probe_timeout_s = min(2 * self._probe_timeout_s, PICK_AGE_S_MAX / 4)
            raise

    def _announce_gateway(self) -> None:
        """Until the server has a request to spare for that, this gateway sends as a standby does."""
        self._must_announce = True
        self._needs_maintenance.set()

    async def _run_maintenance(self) -> None:
        """Send and retry what can wait, but never while alarms may be short of requests."""
        while True:
            await wait_for_event(self._needs_maintenance, _MAINTENANCE_INTERVAL_S)
            self._needs_maintenance.clear()
            if not self._server.budget.is_exhausted:
                with contextlib.suppress(*REQUEST_ERRORS):
                    await self._send_markers()
                with contextlib.suppress(*REQUEST_ERRORS):
                    for sequence_id, sequence in list(self._sequences.items()):
                        await self._replace_alarm(sequence_id, sequence)

    async def _send_markers(self) -> None:
        while self._unsent_markers:
            marker = self._unsent_markers[0]
            if marker.is_first or self._server.budget.has_surplus:
                await self._send_marker(marker.sequence_id)
            del self._unsent_markers[0]
        if self._must_announce and self._server.budget.has_surplus:
            self._standby.primary_id = self._standby.gateway_id
            await self._send_marker(
                f"{_ANNOUNCEMENT_PREFIX}{self._standby.gateway_id}_{self._announcement.term + 1}"
            )
            self._must_announce = False

    async def _send_marker(self, sequence_id: str) -> None:
        """Clear a notification that does not exist, which shows nothing on a phone."""
        url = self._url.joinpath(sequence_id, "clear").with_query(_select_credentials(self._url))
        await self._send_request("PUT", str(url), {}, b"")

    def _may_replace(self, sequence: _Sequence) -> bool:
        overdue_s, budget = time.monotonic() - sequence.replacement_time, self._server.budget
        if sequence.is_replaced or (not sequence.is_own and overdue_s < _REPLACEMENT_TAKEOVER_DELAY_S):
            return False
        return budget.has_spare_request if overdue_s >= 0 else budget.has_surplus

    async def _replace_alarm(self, sequence_id: str, sequence: _Sequence) -> None:
        """ntfy has no expiry time, and iPhones fetch an alarm from its cache. So the server replaces it."""
        if (alarm := sequence.alarm) is None or not self._may_replace(sequence):
            return
        await self._probe_server()
        if not (sequence.is_own and self._server.is_streaming):
            await self._server.poll_topics()
        texts = load_locales()[self._config.language]
        description = alarm.message.removeprefix(f"{texts['action']}. ")
        wording = Wording(texts["earlier_warning_title"], f"{alarm.title}.", description)
        async with self._replacement_lock:
            if self._may_replace(sequence):
                delay_s = round(sequence.replacement_time - time.monotonic())
                await self._publish_message(sequence_id, wording, _SILENT_PRIORITY, delay_s)
                sequence.is_replaced = True  # Also if the server has refused it for good.

    async def _publish_message(
        self,
        sequence_id: str,
        wording: Wording,
        priority: int,
        delay_s: int = 0,
        deadline: float | None = None,
    ) -> bool:
        """A message replaces a shown or scheduled one with the same `sequence_id`.

        Priority 2 has no sound or vibration, 3 has those of any notification, and 5 is the highest.
        The server refuses the message from `deadline` on, by its own clock. Return whether it accepted it.
        """
        headers = {"Title": wording.title, "Sequence-ID": sequence_id, "Priority": str(priority)}
        if delay_s >= _SERVER_DELAY_S_MIN:
            headers["Delay"] = f"{delay_s}s"
        body = wording.body
        if deadline is not None:
            headers |= {"Template": "yes", "Message": _DEADLINE_TEMPLATE % deadline}
            body = json.dumps(body, ensure_ascii=False)
        try:
            is_accepted = await self._send_request("POST", str(self._url), headers, body.encode())
        except REQUEST_ERRORS as error:
            self._is_outcome_unknown = True
            if isinstance(error, aiohttp.ClientResponseError):
                # The server streams a message even if it then fails to cache it, and iPhones need the cache.
                # Other phones sound at each attempt, so only one more is made.
                titles = self._sequences.setdefault(sequence_id, _Sequence()).uncached_titles
                if error.status == HTTPStatus.INTERNAL_SERVER_ERROR and wording.title not in titles:
                    titles.add(wording.title)
                    self._uncached_key = (sequence_id, wording.title)
                self._is_outcome_unknown = error.status != HTTPStatus.SERVICE_UNAVAILABLE
            raise
        if is_accepted:
            self._record_message(
                TopicEvent(
                    "message",
                    sequence_id=sequence_id,
                    title=wording.title,
                    message=wording.body,
                    priority=priority,
                )
            )
        return is_accepted

    async def _send_request(self, method: str, url: str, headers: Mapping[str, str], body: bytes) -> bool:
        loop, timeout = asyncio.get_running_loop(), asyncio.timeout(self._timeout_s)
        self._open_requests[timeout], headers = loop.time(), {**headers, **self._server.headers}
        try:
            with self._server.budget.count_request():
                async with timeout:
                    is_accepted = await super()._send_request(method, url, headers, body)
        finally:
            self._adapt_timeout(loop.time() - self._open_requests.pop(timeout))
        if is_accepted:
            self._server.has_accepted_message.set()
        return is_accepted


def _select_credentials(url: URL) -> dict[str, str]:
    """The other parameters are for publishing. In a subscription, some of them are filters."""
    return {name: value for name, value in url.query.items() if name in ("auth", "authorization")}


def _parse_date(text: str) -> float | None:
    return mktime_tz(fields) if (fields := parsedate_tz(text)) else None
