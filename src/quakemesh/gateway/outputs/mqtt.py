"""Publishes to an MQTT broker, and announces the alarm to Home Assistant as an event entity."""

import asyncio
import contextlib
import functools
import json
import logging
import math
import socket
import ssl
import time

import aiomqtt
import msgspec
from cachetools import FIFOCache
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from quakemesh.formats.timestamps import format_time
from quakemesh.gateway.api import REPLAY_DURATION_S
from quakemesh.gateway.config import MqttConfig
from quakemesh.gateway.connector import DISCARD_ON_CLOSE_OPTION
from quakemesh.gateway.feed import STATUS_INTERVAL_S
from quakemesh.gateway.history import EVENT_COUNT_MAX
from quakemesh.gateway.notices import Notice
from quakemesh.gateway.outputs.mqtt_client import MqttClient, RefusedMessageError
from quakemesh.gateway.outputs.output import REQUEST_TIMEOUT_S, Message, Output
from quakemesh.gateway.outputs.standby import Standby
from quakemesh.gateway.outputs.warning_ids import find_foreign_ids, get_public_onset, list_warning_ids
from quakemesh.member.alarm import Alarm
from quakemesh.mesh.effects import Delivery
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.tracking.solutions import Onset
from quakemesh.waiting import wait_for_event

_logger = logging.getLogger(__name__)

STATUS_LIFETIME_S = 60
"""A broker that crashes sends no will, so `online` must expire unless it is repeated."""

_KEEPALIVE_S = 15
_RESUBSCRIPTION_DELAY_S = 5.0
_RETAIN_NOT_SUPPORTED = 0x9A


class _AlarmRecord(msgspec.Struct, omit_defaults=True):
    event_id: str
    event_type: str
    onset: Onset | None = None
    explanation_time: float = 0.0


class MqttOutput(Output):
    def __init__(self, config: MqttConfig) -> None:
        alarm = Alarm(config.latitude, config.longitude, config.alarm_intensity, cancels_unknown=True)
        super().__init__(f"MQTT {config.host}", config, sends_versions=True, alarm=alarm)
        self._destination = f"{config.host}:{config.port}/{config.topic}"
        self._config = config
        self._status_topic = f"{config.topic}/status"
        self._alarm_topic = f"{config.topic}/alarm"
        self._gateway_topic = f"{config.topic}/gateway"
        self._sent_topic = f"{config.topic}/sent"
        self._probe_topic = f"{config.topic}/probe"
        self._standby = Standby()
        self._is_reported_offline = asyncio.Event()
        self._online_time = -math.inf
        self._onsets: FIFOCache[str, Onset] = FIFOCache(EVENT_COUNT_MAX)
        self._explanation_times: FIFOCache[str, float] = FIFOCache(EVENT_COUNT_MAX)
        """The `issued_time` of the latest explanation that any gateway has sent, by event ID."""
        self._may_retain = True
        self._tls_context = ssl.create_default_context() if config.tls else None

    async def _run_connection(self) -> None:
        config = self._config
        client = MqttClient(
            config.host,
            config.port or (8883 if config.tls else 1883),
            username=config.username,
            password=config.password,
            tls_context=self._tls_context,
            will=aiomqtt.Will(self._status_topic, "offline", retain=self._may_retain),
            keepalive=_KEEPALIVE_S,
            protocol=aiomqtt.ProtocolVersion.V5,
            timeout=REQUEST_TIMEOUT_S,
            socket_options=[DISCARD_ON_CLOSE_OPTION, (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)],
        )
        client.handle_message = self._handle_message
        try:
            with contextlib.closing(client):
                await self._run_session(client)
        except aiomqtt.MqttCodeError as error:
            # Such a broker refuses the will. Alarms do not depend on retained messages.
            self._may_retain &= error.rc != _RETAIN_NOT_SUPPORTED
            raise

    async def _run_session(self, client: MqttClient) -> None:
        async with client, asyncio.TaskGroup() as tasks:
            if refused_topics := await self._subscribe_topics(client):
                tasks.create_task(self._retry_subscriptions(client, refused_topics))
            await self._publish_discovery(client)
            tasks.create_task(self._publish_status(client))
            tasks.create_task(self._send_messages(functools.partial(self._publish_message, client)))
            await client.wait_for_disconnection()

    async def _subscribe_topics(self, client: MqttClient) -> list[str]:
        """Follow the other gateways, and return the refused topics."""
        topics = (self._status_topic, self._gateway_topic, self._alarm_topic, f"{self._sent_topic}/#")
        self._standby.expect_history()
        refused_topics = await client.subscribe_topics(topics)
        await self._announce_role(client)
        return refused_topics

    async def _retry_subscriptions(self, client: MqttClient, topics: list[str]) -> None:
        """Alarms are sent meanwhile, because an account may be allowed only to write."""
        _logger.warning("%s: the broker refuses to be read, so alarms can repeat: %s", self._name, topics)
        while topics:
            await asyncio.sleep(_RESUBSCRIPTION_DELAY_S)
            topics = await client.subscribe_topics(topics)
        await self._announce_role(client)

    async def _announce_role(self, client: MqttClient) -> None:
        """A standby stays one, or two that reconnect together would both send."""
        if self._standby.is_primary:
            await client.publish_payload(self._gateway_topic, self._standby.gateway_id)
        else:
            self._standby.has_history.set()  # The retained messages arrive during its delay.

    def _handle_message(self, topic: str, payload: bytes, is_retained: bool) -> None:
        if topic == self._gateway_topic:
            self._standby.primary_id = payload.decode(errors="replace")
            self._standby.has_history.set()  # The retained messages precede it.
        elif topic != self._status_topic:
            with contextlib.suppress(msgspec.DecodeError, ValueError, RecursionError):
                record = msgspec.json.decode(payload, type=_AlarmRecord)
                if record.onset is not None:
                    self._onsets[record.event_id] = record.onset
                if record.explanation_time > self._explanation_times.get(record.event_id, 0.0):
                    self._explanation_times[record.event_id] = record.explanation_time
                self._standby.record_message((record.event_id, record.event_type))
                if record.event_type in ("earthquake", "drill"):
                    self._record_topic_alarm(record.event_id, is_past=is_retained)
        elif payload == b"offline":
            self._online_time = -math.inf
            self._is_reported_offline.set()
        else:
            self._online_time = time.monotonic()

    async def _publish_discovery(self, client: MqttClient) -> None:
        object_id = self._config.topic.replace("/", "_")
        entity = {
            "name": "Earthquake alarm",
            "unique_id": f"{object_id}_alarm",
            "state_topic": self._alarm_topic,
            "event_types": ["earthquake", "drill", "cancelled"],
            "device": {"identifiers": [object_id], "name": self._config.topic},
        }
        # A separate entity and not the alarm's availability, which would hide an alarm sent during an outage.
        status_entity = {
            "name": "Can warn",
            "unique_id": f"{object_id}_status",
            "state_topic": self._status_topic,
            "payload_on": "online",
            "payload_off": "offline",
            "expire_after": STATUS_LIFETIME_S,
            "device_class": "connectivity",
            "device": entity["device"],
        }
        for component, payload in (("event", entity), ("binary_sensor", status_entity)):
            topic = f"{self._config.discovery_prefix}/{component}/{object_id}/config"
            try:
                await client.publish_payload(topic, json.dumps(payload), qos=1, retain=self._may_retain)
            except aiomqtt.MqttError as error:
                _logger.warning("%s: Home Assistant cannot discover the entities: %s", self._name, error)
                return

    async def _publish_status(self, client: MqttClient) -> None:
        """A gateway that can warn overrules the `offline` of any other."""
        published_status, refresh_time = "", 0.0
        try:
            while True:
                is_online = self._state.can_warn and not self._state.status.is_shadow_mode
                is_online &= "position" not in self._problems
                status = "online" if is_online else "offline"
                if self._is_reported_offline.is_set():
                    self._is_reported_offline.clear()
                    published_status = "offline"
                now = time.monotonic()
                may_refresh = is_online or now > self._online_time + STATUS_LIFETIME_S
                if status != published_status or (now > refresh_time and may_refresh):
                    properties = _build_properties(STATUS_LIFETIME_S) if is_online else None
                    await client.publish_payload(
                        self._status_topic, status, retain=self._may_retain, properties=properties
                    )
                    published_status, refresh_time = status, now + STATUS_LIFETIME_S / 3
                await wait_for_event(self._is_reported_offline, STATUS_INTERVAL_S)
        finally:
            # The broker discards the will on an orderly disconnection.
            with contextlib.suppress(aiomqtt.MqttError):
                await client.publish_payload(self._status_topic, "offline", retain=self._may_retain)

    async def _publish_message(self, client: MqttClient, message: Message | Notice) -> None:
        try:
            if isinstance(message, Notice):
                await self._publish_notice(client, message)
            elif await self._must_send(client, message):
                await self._publish_alert(client, message)
            elif not self._is_sent(message):
                return  # It has expired or been cancelled.
            elif self._standby.has_message(_get_alarm_key(message)):
                await self._retain_alarm(client, message)  # Its sender may have died before doing so.
        except RefusedMessageError as error:
            _logger.error("%s: %s", self._name, error)
        else:
            self._record_sent(message)

    async def _publish_notice(self, client: MqttClient, notice: Notice) -> None:
        """Skip an explanation whose correction another gateway has sent."""
        if is_explanation := notice.type == "explanation":
            await client.probe_broker(self._probe_topic)
            if self._explanation_times.get(notice.key, 0.0) > notice.issued_time:
                return
        topic = f"{self._config.topic}/{notice.type}"
        await client.publish_payload(topic, json.dumps(notice.build_record()), qos=1)
        if is_explanation:
            await self._retain_record(client, _AlarmRecord(notice.key, notice.type, None, notice.issued_time))

    async def _must_send(self, client: MqttClient, message: Message) -> bool:
        """Probe first: a stalled broker would start a message's lifetime only when it resumes."""

        async def probe_broker(_is_takeover: bool = False) -> None:
            await client.probe_broker(self._probe_topic)

        if message.action is None:
            await probe_broker()
            return True
        is_sent = functools.partial(self._is_sent, message)
        return await self._standby.must_send(
            message.delivery.warning_id, is_sent, probe_broker
        ) and self._is_still_due(message)

    def _is_sent(self, message: Message) -> bool:
        event_ids = list_warning_ids(message.delivery, self._state.history)
        if message.action == "sound":
            foreign_ids = find_foreign_ids(message.delivery, self._state.history, self._onsets)
            event_ids |= {key for key in foreign_ids if not self._standby.has_message((key, "cancelled"))}
        else:
            event_ids |= self._list_alarm_ids(message.delivery)
        return any(self._standby.has_message((event_id, _get_event_type(message))) for event_id in event_ids)

    def _list_alarm_ids(self, delivery: Delivery) -> set[str]:
        """Return the IDs under which the topic has the warning's alarm, perhaps from across a partition."""
        own_ids = list_warning_ids(delivery, self._state.history)
        alarm_ids = {event_id for event_id in own_ids if self._standby.has_message((event_id, "earthquake"))}
        return alarm_ids or find_foreign_ids(delivery, self._state.history, self._onsets)

    async def _publish_alert(self, client: MqttClient, message: Message) -> None:
        config, alert = self._config, message.delivery.certificate.alert
        shaking = predict_shaking(alert.solution, config.latitude, config.longitude)
        record = self._build_record(message.delivery) | {
            "intensity": round(shaking.intensity, 1),
            "s_arrival_time": format_time(shaking.s_arrival_time),
        }
        if message.action is not None:
            record["event_type"] = _get_event_type(message)
        if message.action == "cancel":
            alarm_ids = self._list_alarm_ids(message.delivery) - {alert.event_id}
            record["linked_event_ids"] = sorted(alarm_ids.union(alert.linked_event_ids))
        # The expiry keeps the broker from delivering a live message later to a subscriber that was offline.
        deadline = alert.expiry_time if record["live"] else message.deadline
        properties = _build_properties(deadline - self._state.get_time())
        topic = self._alarm_topic if message.action else f"{config.topic}/alerts"
        await client.publish_payload(topic, json.dumps(record), qos=1, properties=properties)
        if message.action is not None:
            await self._retain_alarm(client, message)
            if not self._standby.is_primary:
                await client.publish_payload(self._gateway_topic, self._standby.gateway_id)

    async def _retain_alarm(self, client: MqttClient, message: Message) -> None:
        record = _AlarmRecord(*_get_alarm_key(message), get_public_onset(message.delivery))
        await self._retain_record(client, record)

    async def _retain_record(self, client: MqttClient, record: _AlarmRecord) -> None:
        """The alarm itself is not retained, because it would sound at every client that connects."""
        topic = f"{self._sent_topic}/{record.event_id}/{record.event_type}"
        payload, properties = msgspec.json.encode(record).decode(), _build_properties(REPLAY_DURATION_S)
        await client.publish_payload(topic, payload, retain=self._may_retain, properties=properties)


def _get_alarm_key(message: Message) -> tuple[str, str]:
    return message.delivery.certificate.alert.event_id, _get_event_type(message)


def _get_event_type(message: Message) -> str:
    if message.action == "cancel":
        return "cancelled"
    return "drill" if message.delivery.certificate.alert.drill else "earthquake"


def _build_properties(lifetime_s: float) -> Properties:
    properties = Properties(PacketTypes.PUBLISH)  # type: ignore[no-untyped-call]
    properties.MessageExpiryInterval = max(1, round(lifetime_s))
    return properties
