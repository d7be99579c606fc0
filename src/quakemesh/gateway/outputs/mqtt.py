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
from collections.abc import Callable

import aiomqtt
import msgspec
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from quakemesh.formats.timestamps import format_time
from quakemesh.gateway.api import REPLAY_DURATION_S, Area
from quakemesh.gateway.config import MqttConfig
from quakemesh.gateway.connector import DISCARD_ON_CLOSE_OPTION
from quakemesh.gateway.feed import STATUS_INTERVAL_S
from quakemesh.gateway.outputs import claims
from quakemesh.gateway.outputs.claims import Claim, TopicLog, create_sender_id
from quakemesh.gateway.outputs.errors import RefusedMessageError
from quakemesh.gateway.outputs.messages import Message
from quakemesh.gateway.outputs.mqtt_client import MqttClient
from quakemesh.gateway.outputs.output import REQUEST_TIMEOUT_S, Output, OutputContext
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.uptime import get_uptime_s
from quakemesh.waiting import wait_for_event
from quakemesh.warning.policy import Action, Position

_logger = logging.getLogger(__name__)

STATUS_LIFETIME_S = 60
"""A broker that crashes sends no will, so `online` must expire unless it is repeated."""

_KEEPALIVE_S = 15
_RESUBSCRIPTION_DELAY_S = 5.0
_RETAIN_NOT_SUPPORTED = 0x9A


class _AlarmRecord(msgspec.Struct):
    event_id: str
    event_type: str
    linked_event_ids: tuple[str, ...] = ()


class MqttOutput(Output):
    action_kinds = frozenset(("sound", "cancel", "report", "explain"))

    def __init__(self, context: OutputContext, label: str, config: MqttConfig) -> None:
        position = Position(config.latitude, config.longitude, config.alarm_intensity)
        super().__init__(context, label, f"{config.host}:{config.port}/{config.topic}", config, position)
        self._config = config
        self._status_topic = f"{config.topic}/status"
        self._alarm_topic = f"{config.topic}/alarm"
        self._claim_topic = f"{config.topic}/gateway"
        self._sent_topic = f"{config.topic}/sent"
        self._birth_topic = f"{config.discovery_prefix}/status"
        self._has_birth_message = asyncio.Event()
        self._sender_id = create_sender_id()
        self._log = TopicLog(context.state.warnings)
        self._has_received = asyncio.Event()
        self._is_readable = False
        """Whether the claims arrive. A broker can grant a subscription, and then send nothing."""
        self._is_reported_offline = asyncio.Event()
        self._online_time = -math.inf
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
        client.handle_message, client.probe_topic = self._handle_message, f"{config.topic}/probe"
        try:
            with contextlib.closing(client):
                await self._run_session(client)
        except aiomqtt.MqttCodeError as error:
            # Such a broker refuses the will. Alarms do not depend on retained messages.
            self._may_retain &= error.rc != _RETAIN_NOT_SUPPORTED
            raise

    async def _run_session(self, client: MqttClient) -> None:
        async with client, asyncio.TaskGroup() as tasks:
            self._is_readable = False
            topics = (self._status_topic, self._claim_topic, self._alarm_topic, f"{self._sent_topic}/#")
            if refused_topics := await client.subscribe_topics(topics):
                tasks.create_task(self._retry_subscriptions(client, refused_topics))
            self._set_problem("delivery", None)
            await client.publish_payload(self._claim_topic, "")
            await self._publish_discovery(client, qos=1)
            if not self._may_retain:
                tasks.create_task(self._repeat_discovery(client))
            tasks.create_task(self._publish_status(client))
            tasks.create_task(self._send_messages(functools.partial(self._publish_message, client)))
            await client.wait_for_disconnection()

    async def _retry_subscriptions(self, client: MqttClient, topics: list[str]) -> None:
        """Alarms are sent meanwhile, because an account may be allowed only to write."""
        _logger.warning("%s: the broker refuses to be read, so alarms can repeat: %s", self._label, topics)
        while topics:
            await asyncio.sleep(_RESUBSCRIPTION_DELAY_S)
            topics = await client.subscribe_topics(topics)

    async def _repeat_discovery(self, client: MqttClient) -> None:
        """Without a retained discovery, Home Assistant needs it again whenever it announces its start."""
        await client.subscribe_topics([self._birth_topic])
        while await self._has_birth_message.wait():
            self._has_birth_message.clear()
            await self._publish_discovery(client, qos=0)

    def _handle_message(self, topic: str, payload: bytes, is_retained: bool) -> None:
        self._is_readable |= topic == self._claim_topic
        self._has_received.set()
        if topic == self._birth_topic != self._status_topic:
            if payload == b"online" and not is_retained:
                self._has_birth_message.set()
        elif topic != self._status_topic:
            with contextlib.suppress(msgspec.DecodeError, ValueError, RecursionError):
                if topic == self._alarm_topic:
                    record = msgspec.json.decode(payload, type=_AlarmRecord)
                    for event_id in (record.event_id, *record.linked_event_ids):
                        self._log.add_message(
                            event_id, self._state.get_time(), record.event_type == "cancelled"
                        )
                elif topic == self._claim_topic or is_retained:
                    self._log.add_claim(claim := msgspec.json.decode(payload, type=Claim))
                    if is_retained and claim.kind != "explain":
                        self._log.add_message(claim.event_id, claim.issued_time, claim.kind == "cancel")
        elif payload == b"offline":
            self._online_time = -math.inf
            self._is_reported_offline.set()
        else:
            self._online_time = time.monotonic()

    async def _publish_discovery(self, client: MqttClient, qos: int) -> None:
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
                await client.publish_payload(topic, json.dumps(payload), qos, retain=self._may_retain)
            except (aiomqtt.MqttError, RefusedMessageError) as error:
                _logger.warning("%s: Home Assistant cannot discover the entities: %s", self._label, error)
                return

    async def _publish_status(self, client: MqttClient) -> None:
        """A gateway that can warn overrules the `offline` of any other."""
        published_status, refresh_time = "", 0.0
        try:
            while True:
                is_online = self._state.can_warn and not self._state.status.is_shadow_mode
                is_online &= "position" not in self._problems and not self._has_lost_coverage()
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

    def _has_lost_coverage(self) -> bool:
        coverage, config = self._state.status.coverage, self._config
        return coverage is not None and coverage.is_lost(
            Area.from_position(config.latitude, config.longitude)
        )

    async def _publish_message(self, client: MqttClient, message: Message) -> None:
        action, topic = message.action, self._config.topic
        if action is None or action.kind == "report":
            await client.probe_broker()
            if self._is_due(message):
                subtopic = "alerts" if message.notice is None else message.notice.type
                await self._publish_record(client, f"{topic}/{subtopic}", message)
            return
        claim = Claim.from_action(self._sender_id, action)
        await self._wait_for_turn(client, claim, action)
        if not self._is_due(message):
            return
        if action.kind == "explain":
            if self._log.has_later_explanation(claim, action):
                return
            await self._publish_record(client, f"{topic}/explanation", message)
            return await self._retain_claim(client, f"{claim.event_id}/explanation", claim)
        if event_ids := self._log.list_missing_ids(action):
            alert = action.version.alert
            fields: dict[str, object] = {"event_type": "drill" if alert.drill else "earthquake"}
            if action.kind == "cancel":
                linked_ids = sorted({*event_ids, *alert.linked_event_ids} - {alert.event_id})
                fields = {"event_type": "cancelled", "linked_event_ids": linked_ids}
            await self._publish_record(client, self._alarm_topic, message, **fields)
        # Also for another gateway's message, whose sender may have died before doing so.
        await self._retain_claim(client, claim.event_id, claim)

    async def _wait_for_turn(self, client: MqttClient, claim: Claim, action: Action) -> None:
        """Return only once the broker has answered. A stalled one starts a message's lifetime late."""
        has_earlier_attempt = self._log.has_claim(claim)
        await client.publish_payload(self._claim_topic, msgspec.json.encode(claim).decode())
        has_echo = self._is_readable and await self._wait_until(
            lambda: self._log.has_claim(claim), claims.TAKEOVER_DELAY_S
        )
        if has_earlier_attempt or not has_echo:
            await client.probe_broker()
        if action.kind != "explain" and (delay_s := self._log.compute_delay_s(claim, action)):
            await self._wait_until(lambda: not self._log.list_missing_ids(action), delay_s)
            await client.probe_broker()

    async def _wait_until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while not condition() and time.monotonic() < deadline:
            self._has_received.clear()
            await wait_for_event(self._has_received, deadline - time.monotonic())
        return condition()

    async def _publish_record(
        self, client: MqttClient, topic: str, message: Message, **fields: object
    ) -> None:
        record, lifetime_s = message.build_record(), message.compute_lifetime_s(self._state.get_time())
        if message.notice is None and (action := message.action) is not None:
            shaking = predict_shaking(
                action.version.alert.solution, self._config.latitude, self._config.longitude
            )
            record["intensity"] = round(shaking.intensity, 1)
            record["s_arrival_time"] = format_time(shaking.s_arrival_time)
            # The expiry keeps the broker from delivering it as live to a subscriber that was offline.
            lifetime_s = action.version.deadline - get_uptime_s() if record["live"] else lifetime_s
        properties = None if message.notice else _build_properties(lifetime_s)
        await client.publish_payload(topic, json.dumps(record | fields), qos=1, properties=properties)

    async def _retain_claim(self, client: MqttClient, name: str, claim: Claim) -> None:
        """The alarm itself is not retained, because it would sound at every client that connects."""
        payload, properties = msgspec.json.encode(claim).decode(), _build_properties(REPLAY_DURATION_S)
        await client.publish_payload(
            f"{self._sent_topic}/{name}", payload, retain=self._may_retain, properties=properties
        )


def _build_properties(lifetime_s: float) -> Properties:
    properties = Properties(PacketTypes.PUBLISH)  # type: ignore[no-untyped-call]
    properties.MessageExpiryInterval = max(1, round(lifetime_s))
    return properties
