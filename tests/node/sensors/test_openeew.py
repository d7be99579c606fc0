import asyncio
import contextlib
import itertools
import json
import selectors
import shutil
import socket
import struct
import subprocess
from unittest.mock import AsyncMock, Mock

import aiomqtt
import pytest
from msgspec.structs import astuple, replace

from quakemesh.node.sensors import openeew
from quakemesh.node.sensors.calibration import ReceivedBlock, check_recording
from quakemesh.node.sensors.config import OpenEewConfig
from quakemesh.node.sensors.openeew import OpenEewDecoder
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, wait_for_port, wait_until
from tests.node.sensors.collector import collect_blocks

CONFIG = OpenEewConfig("127.0.0.1", "a1b2")
AXES = {"x": [100, 200], "y": [300, 400], "z": [500, 600]}
MOSQUITTO = shutil.which("mosquitto") or shutil.which("mosquitto", path="/usr/sbin")


class VirtualSelector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        self.now += timeout
        return []


def encode_message(**fields):
    return json.dumps({"device_id": "a1b2", "device_t": 100.0, **fields}).encode()


@pytest.mark.parametrize(
    ("fields", "start_time", "sample_rate_hz"),
    [
        pytest.param({"traces": AXES, "sr": 125}, 99.992, 125, id="main firmware"),
        pytest.param({"traces": [AXES], "device_t": 100}, 100.968, 31.25, id="Watson firmware"),
        pytest.param({**AXES, "sr": 31.25, "cloud_t": 100.3}, 99.968, 31.25, id="archive"),
    ],
)
def test_each_message_shape_is_decoded_once(fields, start_time, sample_rate_hz):
    decoder = OpenEewDecoder(CONFIG)
    block = decoder.decode_block(encode_message(**fields), received_time=101.0)
    assert astuple(block) == (pytest.approx(start_time), sample_rate_hz, [3, 4], [5, 6], [1, 2])
    assert decoder.decode_block(encode_message(**fields), received_time=102.0) is None


def test_other_devices_are_ignored():
    assert OpenEewDecoder(CONFIG).decode_block(encode_message(traces=AXES, device_id="c3"), 0.0) is None


@pytest.mark.parametrize(
    "payload",
    [
        b"",
        b"\xff",
        b"[]",
        encode_message(),
        encode_message(traces={**AXES, "x": [1]}),
        encode_message(**AXES, sr=0),
        b'{"extra":' + b"[" * 100_000,
    ],
    ids=itertools.count(),
)
def test_malformed_message_is_rejected(payload):
    with pytest.raises(ValueError):
        OpenEewDecoder(CONFIG).decode_block(payload, 0.0)


@pytest.mark.parametrize(
    ("time_type", "is_allowed", "fails"), [(float, False, False), (int, False, True), (int, True, False)]
)
def test_check_requires_fractional_timestamps_by_default(time_type, is_allowed, fails):
    decoder, recording = OpenEewDecoder(config := replace(CONFIG, allow_whole_seconds=is_allowed)), []
    for index in range(10):
        end_time, counts = 100.3 + 1.024 * index, [0.1 * ((index + item) % 11) for item in range(32)]
        payload = encode_message(device_t=time_type(end_time), x=counts, y=counts, z=counts)
        recording.append(ReceivedBlock(decoder.decode_block(payload, end_time), end_time - 0.1))
    faults = [finding.name for finding in check_recording(recording, config) if finding.remedy]
    assert faults == ["timestamps"] * fails


@pytest.mark.parametrize("fault", ["loss", "delay", "lasting delay"])
@pytest.mark.parametrize("fault_index", [9, 10])
@pytest.mark.parametrize("is_topic_shared", [False, True])
def test_short_message_in_whole_seconds_is_dated_after_a_fault(
    monkeypatch, fault, fault_index, is_topic_shared
):
    class Client(contextlib.AsyncExitStack):
        subscribe_topic = AsyncMock()

        def __init__(self, *_arguments, **_options):
            super().__init__()
            self.messages = self

        def __len__(self):
            return sum(received_time <= selector.now for received_time, _ in arrivals)

        async def __aiter__(self):
            while arrivals:
                await asyncio.sleep(arrivals[0][0] - selector.now)
                index = arrivals.pop(0)[1]
                payload = encode_message(
                    device_t=index // 4, sr=128, **{axis: [index] * 32 for axis in "xyz"}
                )
                yield Mock(retain=False, payload=payload if index >= 0 else encode_message(device_id="c3"))

    async def check_blocks():
        async for block in openeew._receive_blocks(CONFIG, None, Mock()):
            index = round(100 * block.vertical[0])
            # A lasting delay gives the same input as a loss, so its error is only bounded, by one message.
            lateness_s_max = 0.25 * (fault == "lasting delay" and index >= fault_index)
            assert -0.02 <= block.start_time - (index - 1) / 4 <= lateness_s_max + 0.02, f"{index=}"

    arrivals = [(index / 4, index) for index in range(16) if (fault, index) != ("loss", fault_index)]
    if fault != "loss":
        delayed_indexes = range(fault_index, 16) if fault == "lasting delay" else [fault_index]
        arrivals = [(time + 0.25 * (index in delayed_indexes), index) for time, index in arrivals]
    arrivals += [(index / 4 + 0.05, -1) for index in range(16 * is_topic_shared)]
    arrivals.sort()
    loop = asyncio.SelectorEventLoop(selector := VirtualSelector())
    with monkeypatch.context() as patch, asyncio.Runner(loop_factory=lambda: loop) as runner:
        patch.setattr("time.monotonic", lambda: selector.now)
        patch.setattr("time.time", lambda: selector.now)
        patch.setattr(openeew, "_Subscriber", Client)
        runner.run(check_blocks())


@pytest.mark.parametrize("last_packet", ["CONNECT", "CONNACK", "SUBSCRIBE"])
async def test_input_reconnects_at_once_after_a_reset_of_a_new_connection(monkeypatch, caplog, last_packet):
    async def accept_and_reset(reader, writer):
        await reader.read(1024)
        if last_packet != "CONNECT":
            writer.write(b"\x20\x02\x00\x00")  # CONNACK
        if last_packet == "SUBSCRIBE":
            await reader.read(1024)
        writer.get_extra_info("socket").setsockopt(
            socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
        )
        writer.close()
        writers.append(writer)

    monkeypatch.setattr(aiomqtt.Client, "timeout", property(lambda _: 3600, lambda *_: None), raising=False)
    monkeypatch.setattr("quakemesh.node.sensors.feed.RETRY_DELAY_S_MAX", 0.01)
    writers, port = [], find_free_port()
    async with (
        await asyncio.start_server(accept_and_reset, "127.0.0.1", port),
        collect_blocks(OpenEewConfig("127.0.0.1", "a1b2", port)),
    ):
        await wait_until(lambda: len(writers) >= 10)
    assert "add_writer" not in caplog.text


@pytest.mark.parametrize("fault", ["refusal", "reset after messages"])
async def test_input_reconnects_at_once_after_a_subscription_has_failed(monkeypatch, caplog, fault):
    async def answer_subscription(reader, writer):
        writers.append(writer)
        await reader.read(1024)
        writer.write(b"\x20\x02\x00\x00")  # CONNACK
        packet_id = (await reader.read(1024))[2:4]
        writer.write(b"\x90\x03" + packet_id + (b"\x80" if fault == "refusal" else b"\x00"))  # SUBACK
        if fault != "refusal":
            writer.write(b"\x30\x04\x00\x01t?" * 20)  # PUBLISH
            writer.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
            writer.close()

    monkeypatch.setattr(openeew, "_KEEPALIVE_S", 3600)
    monkeypatch.setattr("quakemesh.node.sensors.feed.RETRY_DELAY_S_MAX", 0.01)
    writers, port = [], find_free_port()
    async with (
        await asyncio.start_server(answer_subscription, "127.0.0.1", port),
        collect_blocks(OpenEewConfig("127.0.0.1", "a1b2", port)),
    ):
        await wait_until(lambda: len(writers) >= 10)
        for writer in writers:
            writer.close()
    assert ("refused the subscription" in caplog.text) == (fault == "refusal")


@contextlib.contextmanager
def run_broker(port):
    with subprocess.Popen([MOSQUITTO, "-p", str(port)]) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.mark.skipif(MOSQUITTO is None, reason="mosquitto is not installed")
async def test_input_connects_to_a_late_broker_and_reconnects_after_its_crash():
    port = find_free_port()
    async with asyncio.timeout(TIMEOUT_S), collect_blocks(OpenEewConfig("127.0.0.1", "a1b2", port)) as blocks:
        for broker_index in range(2):
            with run_broker(port):
                await wait_for_port(port)
                async with aiomqtt.Client("127.0.0.1", port) as device:
                    payload = encode_message(traces={**AXES, "x": [100 * broker_index, 0]})
                    while len(blocks) == broker_index:
                        await device.publish("traces/user/a1b2", b"not JSON")
                        await device.publish("traces/user/a1b2", payload)
                        await asyncio.sleep(0.05)
    assert [block.vertical for block in blocks] == [[0, 0], [1, 0]]
