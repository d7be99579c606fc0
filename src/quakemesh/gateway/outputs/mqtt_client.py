"""An aiomqtt client that reports refused messages, and handles received ones in packet order."""

import asyncio
from collections.abc import Callable, Sequence
from typing import Any, cast

import aiomqtt
from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode

from quakemesh.gateway.outputs.errors import RefusedMessageError
from quakemesh.member.mqtt_base import BaseMqttClient

# MQTT 5, section 3.4.2.1: not authorized, topic name invalid, and payload format invalid.
_PERMANENT_REASON_CODES = (0x87, 0x90, 0x99)


class MqttClient(BaseMqttClient):
    """Only one task may publish with QoS 1."""

    handle_message: Callable[[str, bytes, bool], None]
    """Takes the topic, the payload, and whether the broker had retained the message."""
    probe_topic: str
    """One to which the client is not subscribed."""
    _refusal: ReasonCode | None = None
    _qos_max = 1

    async def publish_payload(self, topic: str, payload: str, qos: int = 0, **options: Any) -> None:
        """Where the broker allows only QoS 0, a probe shows that it has read a message of QoS 1."""
        await self.publish(topic, payload, min(qos, self._qos_max), **options)
        _raise_lost_cancellation()
        if qos > self._qos_max:
            await self.probe_broker()
        if qos and (refusal := self._refusal) is not None:
            self._refusal = None
            error_type = (
                RefusedMessageError if refusal.value in _PERMANENT_REASON_CODES else aiomqtt.MqttError
            )
            raise error_type(f"the broker refused a message to {topic}: {refusal}")

    async def subscribe_topics(self, topics: Sequence[str]) -> list[str]:
        """Return those that the broker refuses."""
        codes = cast(list[ReasonCode], await self.subscribe([(topic, 0) for topic in topics]))
        _raise_lost_cancellation()
        return [topic for topic, code in zip(topics, codes, strict=True) if code.is_failure]

    async def probe_broker(self) -> None:
        """Return once the broker has answered, and all that it sent before has been handled."""
        await self.unsubscribe(self.probe_topic)
        _raise_lost_cancellation()

    async def wait_for_disconnection(self) -> None:
        """Raise MqttError as soon as the connection is lost."""
        await anext(self.messages)

    def close(self) -> None:
        """aiomqtt leaves the socket open if the broker does not acknowledge the connection in time."""
        self._client._sock_close()

    def _on_connect(
        self,
        client: Client,
        userdata: Any,
        flags: Any,
        reason_code: ReasonCode,
        properties: Properties | None = None,
    ) -> None:
        self._qos_max = getattr(properties, "MaximumQoS", 1)
        super()._on_connect(client, userdata, flags, reason_code, properties)

    def _on_message(self, client: Client, userdata: Any, message: MQTTMessage) -> None:
        self.handle_message(message.topic, bytes(message.payload), message.retain)

    def _on_publish(
        self, client: Client, userdata: Any, mid: int, reason_code: ReasonCode, properties: Properties
    ) -> None:
        if reason_code.is_failure:
            self._refusal = reason_code
        super()._on_publish(client, userdata, mid, reason_code, properties)


def _raise_lost_cancellation() -> None:
    # aiomqtt uses `asyncio.wait_for`, which in Python 3.11 loses a cancellation that meets its result.
    if (task := asyncio.current_task()) is not None and task.cancelling():
        raise asyncio.CancelledError
