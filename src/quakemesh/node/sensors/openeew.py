"""An OpenEEW device through an MQTT broker.

The samples are in the object `traces` (main firmware), in a list of such objects (Watson and AWS firmware),
or at the top level (the public archive). They are in gal, and `device_t` is the time of the last one.
"""

import asyncio
import math
import ssl
import time
from collections import deque
from functools import partial
from typing import Any, NamedTuple

import aiomqtt
import msgspec

from quakemesh.formats.text_file import read_text
from quakemesh.member.mqtt_base import BaseMqttClient
from quakemesh.node.sensors.channels import build_block
from quakemesh.node.sensors.config import OpenEewConfig, SampleRate
from quakemesh.node.sensors.feed import (
    KEEPALIVE_SOCKET_OPTIONS,
    UNIX_TIME_MAX,
    BlockStream,
    ReceiptDatedBlock,
    WarningLog,
    compute_start_time,
    stream_with_reconnect,
)
from quakemesh.node.sensors.sample_clock import LONG_BACKLOG_S, SampleClock
from quakemesh.seismology.types import SampleBlock

_GAL_PER_M_S2 = 100.0
_SUBSCRIPTION_FAILURE_CODE_MIN = 0x80
_KEEPALIVE_S = 10
_QUEUE_LENGTH_MAX = 256
_RECENT_BLOCK_COUNT = 32
_CLOCK_DRIFT_MAX = 1e-4
_QUEUE_POLL_INTERVAL_S = 0.01
_GRID_ERROR_COUNT, _GRID_ERROR_MAX = 8, 0.3
"""A link is regular if this many intervals were whole message durations, to within this share of one."""


class _Axes(msgspec.Struct):
    x: list[float] = []
    y: list[float] = []
    z: list[float] = []


class _Message(_Axes, kw_only=True):
    device_id: str
    device_t: int | float
    sr: SampleRate | None = None
    traces: _Axes | list[_Axes] | None = None


class _SuspectedLoss(NamedTuple):
    """Unless the next message arrives in `timeout_s`, a late one follows a loss and has `start_time`."""

    timeout_s: float
    start_time: float


class OpenEewDecoder:
    def __init__(self, config: OpenEewConfig) -> None:
        self._config = config
        self._axis_names = "xyz".replace(config.vertical_axis, "") + config.vertical_axis
        self._recent_counts: deque[list[list[float]]] = deque(maxlen=_RECENT_BLOCK_COUNT)
        self._clock = SampleClock()
        self._is_time_whole = self._is_dated_by_receipt = False
        self._offset_s = math.inf
        """The receipt time minus `device_t` of the promptest message."""
        self._received_time: float | None = None
        self._grid_errors: deque[float] = deque(maxlen=_GRID_ERROR_COUNT)
        self.suspected_loss: _SuspectedLoss | None = None
        """That of the latest block."""

    def decode_block(self, payload: bytes, received_time: float) -> SampleBlock | None:
        """Return None for a message that is skipped. Raises `ValueError` for a malformed one."""
        try:
            message = msgspec.json.decode(payload, type=_Message)
        except (msgspec.DecodeError, RecursionError) as error:
            raise ValueError(str(error)) from error
        if message.device_id != self._config.device_id:
            return None
        if not 0 <= message.device_t < UNIX_TIME_MAX:
            raise ValueError(f"device_t {message.device_t} is not in Unix seconds")
        parts = message.traces if isinstance(message.traces, list) else [message.traces or message]
        counts = [[value for part in parts for value in getattr(part, name)] for name in self._axis_names]
        lengths = [len(axis) for axis in counts]
        if not 0 < min(lengths) == max(lengths):
            raise ValueError(f"axes {self._axis_names} have {lengths} samples")
        if counts in self._recent_counts:
            return None
        self._recent_counts.append(counts)
        sample_rate_hz = message.sr or self._config.sample_rate_hz
        start_time = self._assign_start_time(message.device_t, received_time, lengths[0], sample_rate_hz)
        if start_time is None:
            return None
        block = build_block(start_time, sample_rate_hz, counts, _GAL_PER_M_S2)
        return ReceiptDatedBlock(*msgspec.structs.astuple(block)) if self._is_dated_by_receipt else block

    def _assign_start_time(
        self, device_time: float, received_time: float, sample_count: int, sample_rate_hz: float
    ) -> float | None:
        """A time in whole seconds is up to 1 s early, so such messages are dated by their receipt."""
        interval_s = 0.0 if self._received_time is None else received_time - self._received_time
        self._received_time, self.suspected_loss = received_time, None
        was_whole, self._is_time_whole = self._is_time_whole, device_time % 1 == 0
        self._is_dated_by_receipt = isinstance(device_time, int) or (was_whole and self._is_time_whole)
        if not self._is_dated_by_receipt:
            return compute_start_time(device_time, sample_count, sample_rate_hz)
        start_time = self._clock.assign_start_time(received_time, sample_count, sample_rate_hz)
        latest_time = compute_start_time(received_time, sample_count, sample_rate_hz)
        follows_outage = start_time is None or latest_time - start_time > LONG_BACKLOG_S
        is_fresh = abs(received_time - device_time) <= LONG_BACKLOG_S
        duration_s = sample_count / sample_rate_hz
        self._offset_s = min(self._offset_s + _CLOCK_DRIFT_MAX * duration_s, received_time - device_time)
        if start_time is None or (follows_outage and is_fresh):
            return latest_time if is_fresh else None
        # `device_t` tells a lost predecessor from a delay, unless both are in the same second.
        missing_s = device_time + self._offset_s - (start_time + duration_s)
        lost_count = math.ceil(missing_s / duration_s) if is_fresh and missing_s > 0 else 0
        start_time = min(start_time + lost_count * duration_s, latest_time)
        # A loss keeps the receipts on their grid. On an irregular link, a delay is the likelier cause.
        self._grid_errors.append(abs(math.remainder(interval_s, duration_s)) / duration_s)
        hidden_count = round(min(latest_time - start_time, interval_s - duration_s) / duration_s)
        if is_fresh and 0 < hidden_count * duration_s < 1 and max(self._grid_errors) < _GRID_ERROR_MAX:
            later_time = min(start_time + hidden_count * duration_s, latest_time)
            self.suspected_loss = _SuspectedLoss(duration_s / 2, later_time)
        return start_time


class _Subscriber(BaseMqttClient):
    async def subscribe_topic(self, topic: str) -> None:
        """Raise MqttError as soon as the connection is lost. `subscribe` alone would wait for its timeout."""
        if (task := asyncio.current_task()) is not None and task.cancelling():
            raise asyncio.CancelledError  # Python 3.11's `wait_for` can lose it while aiomqtt connects.
        subscription = asyncio.create_task(self.subscribe(topic))
        futures: list[asyncio.Future[Any]] = [subscription, self._disconnected]
        try:
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        finally:
            subscription.cancel()
        if not subscription.done():
            raise aiomqtt.MqttError("the broker closed the connection") from self._disconnected.exception()
        if (reason_code := subscription.result()[0]) >= _SUBSCRIPTION_FAILURE_CODE_MIN:
            raise aiomqtt.MqttError(f"the broker refused the subscription to {topic}: {reason_code}")


def stream_openeew(config: OpenEewConfig) -> BlockStream:
    password = read_text(config.password_file).strip() if config.password_file else None
    source_name = f"OpenEEW device {config.device_id} at {config.host}:{config.port}"
    connect = partial(_receive_blocks, config, password, WarningLog(source_name))
    return stream_with_reconnect(source_name, connect, (aiomqtt.MqttError,))


async def _receive_blocks(
    config: OpenEewConfig, password: str | None, warning_log: WarningLog
) -> BlockStream:
    decoder = OpenEewDecoder(config)
    async with _Subscriber(
        config.host,
        config.port,
        username=config.username,
        password=password,
        keepalive=_KEEPALIVE_S,
        socket_options=KEEPALIVE_SOCKET_OPTIONS,
        max_queued_incoming_messages=_QUEUE_LENGTH_MAX,
        tls_context=ssl.create_default_context() if config.use_tls else None,
    ) as client:
        await client.subscribe_topic(config.topic or f"traces/+/{config.device_id}")
        # A late block, its start time after a loss, and the monotonic deadline for the device's next message.
        held: tuple[SampleBlock, float, float] | None = None
        async for message in client.messages:
            try:
                # A retained message is old, but would be dated by its receipt.
                block = None if message.retain else decoder.decode_block(message.payload, time.time())
            except ValueError as error:
                warning_log.log_warning(f"ignored a malformed message: {error}")
                block = None
            if block is not None:
                if held is not None:
                    yield held[0]
                loss = decoder.suspected_loss
                held = None if loss is None else (block, loss.start_time, time.monotonic() + loss.timeout_s)
                if held is None:
                    yield block
            if held is not None and not await _wait_for_message(client, held[2]):
                yield msgspec.structs.replace(held[0], start_time=held[1])
                held = None


async def _wait_for_message(client: aiomqtt.Client, deadline: float) -> bool:
    """Return whether a message is queued by the monotonic `deadline`. It stays in the queue."""
    while not len(client.messages) and time.monotonic() < deadline:
        await asyncio.sleep(_QUEUE_POLL_INTERVAL_S)
    return len(client.messages) > 0
