"""Publishes one area's alarm, and its cancellation, to an ntfy topic."""

import asyncio
import contextlib
from http import HTTPStatus

import aiohttp
import msgspec
from aiohttp.http import HttpProcessingError
from yarl import URL

from quakemesh.gateway.api import REPLAY_DURATION_S
from quakemesh.gateway.config import NtfyConfig
from quakemesh.gateway.notices import Notice
from quakemesh.gateway.outputs.output import REQUEST_TIMEOUT_S, HttpOutput, Message
from quakemesh.gateway.outputs.standby import Standby
from quakemesh.gateway.texts import Wording, describe_alert, load_locales
from quakemesh.member.alarm import Alarm

REPLACEMENT_DELAY_S = 180

_ANNOUNCEMENT_PREFIX = "gateway-"
_READ_TIMEOUT_S = 120.0  # By default, the server sends a keepalive event every 45 s.
_READ_RETRY_DELAY_S = 10.0
_REFUSED_RETRY_DELAY_S = 3600.0  # Each request counts toward the rate limit that alarms are subject to.
_READ_ERRORS = (aiohttp.ClientError, HttpProcessingError, TimeoutError, ValueError, msgspec.DecodeError)


class _TopicEvent(msgspec.Struct):
    event: str
    sequence_id: str = ""
    title: str = ""


class NtfyOutput(HttpOutput):
    def __init__(self, config: NtfyConfig) -> None:
        alarm = Alarm(config.latitude, config.longitude, config.alarm_intensity, cancels_unknown=True)
        self._url = URL(config.url)
        super().__init__(f"ntfy {self._url.origin()}", config, sends_versions=False, alarm=alarm)
        self._config = config
        self._authorization = {} if config.token is None else {"Authorization": f"Bearer {config.token}"}
        self._standby = Standby()
        self._has_announced = False
        self._own_key = ("", "")

    async def run(self) -> None:
        self._standby.expect_history()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(super().run())
            while True:
                retry_delay_s = _READ_RETRY_DELAY_S
                with contextlib.suppress(*_READ_ERRORS):
                    if (
                        HTTPStatus.MULTIPLE_CHOICES
                        <= await self._read_topic()
                        < HTTPStatus.INTERNAL_SERVER_ERROR
                    ):
                        retry_delay_s = _REFUSED_RETRY_DELAY_S
                self._standby.is_reading = False
                self._standby.has_history.set()
                await asyncio.sleep(retry_delay_s)

    async def _read_topic(self, **query: str) -> int:
        """Follow the other gateways until the response ends, and return its status."""
        url = (self._url / "json").with_query({**self._url.query, **query})
        timeout = aiohttp.ClientTimeout(connect=REQUEST_TIMEOUT_S, sock_read=_READ_TIMEOUT_S)
        async with aiohttp.request(
            "GET", url, headers=self._authorization, timeout=timeout, allow_redirects=False
        ) as response:
            if response.status == HTTPStatus.OK:
                async for line in response.content:
                    await self._handle_event(msgspec.json.decode(line, type=_TopicEvent))
            return response.status

    async def _handle_event(self, event: _TopicEvent) -> None:
        if event.sequence_id.startswith(_ANNOUNCEMENT_PREFIX):
            self._standby.primary_id = event.sequence_id.removeprefix(_ANNOUNCEMENT_PREFIX)
        elif event.event == "message" and (key := (event.sequence_id, event.title)) != self._own_key:
            self._standby.record_message(key)
        elif event.event == "open":
            # A stream's own replay can follow its live events, and so restore an earlier primary.
            await self._read_topic(poll="1", since=f"{REPLAY_DURATION_S:.0f}s")
            self._standby.has_history.set()
            if not self._has_announced:
                self._standby.primary_id = self._standby.gateway_id
                await self._announce_gateway()
            self._standby.is_reading = True

    async def _announce_gateway(self) -> None:
        """Clear a notification that does not exist, which shows nothing on a phone."""
        url = self._url.joinpath(_ANNOUNCEMENT_PREFIX + self._standby.gateway_id, "clear")
        await self._send_request("PUT", str(url.with_query(self._url.query)), self._authorization, b"")
        self._has_announced = True

    async def _send_alert(self, message: Message) -> None:
        config, warning_id = self._config, message.delivery.warning_id
        alert = message.delivery.certificate.alert
        wording = describe_alert(alert, config.language, (config.latitude, config.longitude))
        if not await self._standby.must_send((event_id, wording.title) for event_id in message.event_ids):
            return
        await self._publish_message(warning_id, wording, priority=5 if message.action == "sound" else 3)
        if message.action == "sound":
            # ntfy has no expiry time, and iPhones fetch an alarm from its cache. So the server replaces it.
            title = load_locales()[config.language]["earlier_warning_title"]
            replacement = Wording(title, f"{wording.title}.", wording.description)
            await self._publish_message(warning_id, replacement, priority=2, delay_s=REPLACEMENT_DELAY_S)
        if not self._standby.is_primary:
            await self._announce_gateway()

    async def _send_notice(self, notice: Notice) -> None:
        wording, priority = notice.wordings[self._config.language], 3 if notice.type == "operator" else 2
        if await self._standby.must_send([(notice.message_id, wording.title)]):
            await self._publish_message(notice.message_id, wording, priority)

    async def _publish_message(
        self, sequence_id: str, wording: Wording, priority: int, delay_s: int = 0
    ) -> None:
        """A message replaces a shown or scheduled one with the same `sequence_id`.

        Priority 2 has no sound or vibration, 3 has those of any notification, and 5 is the highest.
        """
        headers = {"Title": wording.title, "Sequence-ID": sequence_id, "Priority": str(priority)}
        if delay_s:
            headers["Delay"] = f"{delay_s}s"
        # Only the response confirms it: the server streams a message even if it then fails to cache it.
        self._own_key = (sequence_id, wording.title)
        await self._send_request(
            "POST", self._config.url, headers | self._authorization, wording.body.encode()
        )
        self._standby.record_message(self._own_key)
