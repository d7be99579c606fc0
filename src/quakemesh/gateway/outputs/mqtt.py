"""Publishes to an MQTT broker, and announces the alarm to Home Assistant as an event entity."""

import asyncio
import contextlib
import functools
import json
import ssl
from typing import Any

import aiomqtt
import msgspec
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from quakemesh.formats.timestamps import format_time
from quakemesh.gateway.api import REPLAY_DURATION_S
from quakemesh.gateway.config import MqttConfig
from quakemesh.gateway.feed import STATUS_INTERVAL_S
from quakemesh.gateway.notices import Notice
from quakemesh.gateway.outputs.output import REQUEST_TIMEOUT_S, Message, Output
from quakemesh.gateway.outputs.standby import Standby
from quakemesh.member.alarm import Alarm
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.waiting import wait_for_event

_KEEPALIVE_S = 15


class _AlarmRecord(msgspec.Struct):
    event_id: str
    event_type: str


class MqttOutput(Output):
    def __init__(self, config: MqttConfig) -> None:
        alarm = Alarm(config.latitude, config.longitude, config.alarm_intensity, cancels_unknown=True)
        super().__init__(f"MQTT {config.host}", config, sends_versions=True, alarm=alarm)
        self._config = config
        self._status_topic = f"{config.topic}/status"
        self._alarm_topic = f"{config.topic}/alarm"
        self._gateway_topic = f"{config.topic}/gateway"
        self._sent_topic = f"{config.topic}/sent"
        self._standby = Standby()
        self._is_reported_offline = asyncio.Event()
        self._tls_context = ssl.create_default_context() if config.tls else None

    async def _run_connection(self) -> None:
        config = self._config
        client = aiomqtt.Client(
            config.host,
            config.port or (8883 if config.tls else 1883),
            username=config.username,
            password=config.password,
            tls_context=self._tls_context,
            will=aiomqtt.Will(self._status_topic, "offline", retain=True),
            keepalive=_KEEPALIVE_S,
            protocol=aiomqtt.ProtocolVersion.V5,
            timeout=REQUEST_TIMEOUT_S,
        )
        async with client, asyncio.TaskGroup() as tasks:
            self._standby.expect_history()
            await self._publish_discovery(client)
            tasks.create_task(self._publish_status(client))
            tasks.create_task(self._send_messages(functools.partial(self._publish_message, client)))
            await self._read_topics(client)

    async def _read_topics(self, client: aiomqtt.Client) -> None:
        """Follow the other gateways. This raises as soon as the connection is lost, not at the next alert."""
        topics = (self._status_topic, self._gateway_topic, self._alarm_topic, f"{self._sent_topic}/#")
        await client.subscribe([(topic, 0) for topic in topics])
        self._standby.is_reading = True
        await _publish_payload(client, self._gateway_topic, self._standby.gateway_id)
        async for message in client.messages:
            if message.topic.matches(self._gateway_topic):
                self._standby.primary_id = message.payload.decode(errors="replace")
                self._standby.has_history.set()  # The retained messages precede it.
            elif not message.topic.matches(self._status_topic):
                with contextlib.suppress(msgspec.DecodeError):
                    record = msgspec.json.decode(message.payload, type=_AlarmRecord)
                    self._standby.record_message((record.event_id, record.event_type))
            elif message.payload == b"offline":
                self._is_reported_offline.set()

    async def _publish_discovery(self, client: aiomqtt.Client) -> None:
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
            "device_class": "connectivity",
            "device": entity["device"],
        }
        for component, payload in (("event", entity), ("binary_sensor", status_entity)):
            topic = f"{self._config.discovery_prefix}/{component}/{object_id}/config"
            await _publish_payload(client, topic, json.dumps(payload), retain=True)

    async def _publish_status(self, client: aiomqtt.Client) -> None:
        """A gateway that can warn overrules the `offline` of any other."""
        published_status = ""
        try:
            while True:
                is_online = self._state.can_warn and not self._state.status.is_shadow_mode
                status = "online" if is_online else "offline"
                if self._is_reported_offline.is_set():
                    self._is_reported_offline.clear()
                    published_status = "offline"
                if status != published_status:
                    await _publish_payload(client, self._status_topic, status, retain=True)
                    published_status = status
                await wait_for_event(self._is_reported_offline, STATUS_INTERVAL_S)
        finally:
            # The broker discards the will on an orderly disconnection.
            with contextlib.suppress(aiomqtt.MqttError):
                await _publish_payload(client, self._status_topic, "offline", retain=True)

    async def _publish_message(self, client: aiomqtt.Client, message: Message | Notice) -> None:
        if isinstance(message, Notice):
            await _publish_payload(
                client, f"{self._config.topic}/{message.type}", json.dumps(message.build_record()), qos=1
            )
            return
        config, alert = self._config, message.delivery.certificate.alert
        shaking = predict_shaking(alert.solution, config.latitude, config.longitude)
        record = self._build_record(message.delivery) | {
            "intensity": round(shaking.intensity, 1),
            "s_arrival_time": format_time(shaking.s_arrival_time),
        }
        if message.action is not None:
            event_type = record["event_type"] = (
                "cancelled" if message.action == "cancel" else "drill" if alert.drill else "earthquake"
            )
            keys = ((event_id, event_type) for event_id in message.event_ids)
            if not await self._standby.must_send(keys):
                return
        # The expiry keeps the broker from delivering a live message later to a subscriber that was offline.
        deadline = alert.expiry_time if record["live"] else message.deadline
        properties = _build_properties(deadline - self._state.get_time())
        topic = self._alarm_topic if message.action else f"{config.topic}/alerts"
        await _publish_payload(client, topic, json.dumps(record), qos=1, properties=properties)
        if message.action is not None:
            await self._record_alarm(client, _AlarmRecord(alert.event_id, event_type))

    async def _record_alarm(self, client: aiomqtt.Client, record: _AlarmRecord) -> None:
        """The alarm itself is not retained, because it would sound at every client that connects."""
        topic = f"{self._sent_topic}/{record.event_id}/{record.event_type}"
        payload, properties = msgspec.json.encode(record).decode(), _build_properties(REPLAY_DURATION_S)
        await _publish_payload(client, topic, payload, retain=True, properties=properties)
        if not self._standby.is_primary:
            await _publish_payload(client, self._gateway_topic, self._standby.gateway_id)


def _build_properties(lifetime_s: float) -> Properties:
    properties = Properties(PacketTypes.PUBLISH)  # type: ignore[no-untyped-call]
    properties.MessageExpiryInterval = max(1, round(lifetime_s))
    return properties


async def _publish_payload(client: aiomqtt.Client, topic: str, payload: str, **options: Any) -> None:
    await client.publish(topic, payload, **options)
    # aiomqtt uses `asyncio.wait_for`, which in Python 3.11 loses a cancellation that meets its result.
    if (task := asyncio.current_task()) is not None and task.cancelling():
        raise asyncio.CancelledError
