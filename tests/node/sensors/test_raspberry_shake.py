import itertools
import socket

import pytest

from quakemesh.node.sensors.channels import ChannelAligner
from quakemesh.node.sensors.config import RaspberryShakeConfig
from quakemesh.seismology.types import SampleBlock
from support.waiting import wait_until
from tests.node.sensors.collector import collect_blocks


class MockShake:
    """Sends a datacast to a port that `placeholder` occupies until the test closes it."""

    def __init__(self, sender, placeholder):
        self.sender = sender
        self.placeholder = placeholder
        self.destination = placeholder.getsockname()
        self._start_times = itertools.count(1800000000.0, 0.25)

    def send_packets(self):
        start_time = next(self._start_times)
        for channel, count in {"EHZ": 16000, "ENE": -200000, "ENN": 100000, "ENZ": 4000000}.items():
            text = f"{{'{channel}', {start_time:.3f}{f', {count}' * 25}}}"
            self.sender.sendto(text.encode(), self.destination)

    async def send_until(self, predicate):
        await wait_until(lambda: self.send_packets() or predicate())


@pytest.fixture
def shake():
    with (
        socket.socket(type=socket.SOCK_DGRAM) as sender,
        socket.socket(type=socket.SOCK_DGRAM) as placeholder,
    ):
        placeholder.bind(("127.0.0.1", 0))
        yield MockShake(sender, placeholder)


async def test_datacast_survives_a_busy_port_and_malformed_datagrams(shake, caplog):
    async with collect_blocks(RaspberryShakeConfig("127.0.0.1", 400000.0, *shake.destination)) as blocks:
        await wait_until(lambda: "reconnecting" in caplog.text)
        shake.placeholder.close()
        await shake.send_until(lambda: blocks)
        for datagram in (b"TERM", b"", b"\xff" * 2000, b"{'ENZ', nan, 1}", b"{'ENZ', 1800000000.0}"):
            shake.sender.sendto(datagram, shake.destination)
        await shake.send_until(lambda: len(blocks) > 10)
    start_time = blocks[-2].start_time + 0.25
    assert blocks[-1] == SampleBlock(start_time, 100.0, [-0.5] * 25, [0.25] * 25, [10.0] * 25)
    assert caplog.text.count("malformed datagram") == 1


async def test_datagrams_from_another_address_are_ignored(shake, caplog):
    shake.placeholder.close()
    async with collect_blocks(RaspberryShakeConfig("127.0.0.2", 400000.0, *shake.destination)) as blocks:
        await shake.send_until(lambda: "from 127.0.0.1, which is not shake_address" in caplog.text)
    assert blocks == []


def align_segments(segments):
    """Align 1 Hz segments of (axis, start time, length) whose counts equal their sample times."""
    aligner = ChannelAligner(1.0)
    blocks = [
        block
        for axis, start_time, length in segments
        for block in aligner.add_segment(f"EN{axis}", start_time, 1.0, range(start_time, start_time + length))
    ]
    for block in blocks:
        assert block.east == block.north == block.vertical
        assert block.start_time == block.vertical[0]
    return [value for block in blocks for value in block.vertical]


def test_lost_packet_becomes_a_gap_on_all_axes():
    segments = [(axis, time, 2) for time in (0, 2, 4) for axis in "ENZ" if (axis, time) != ("N", 2)]
    assert align_segments(segments) == [0, 1, 4, 5]


def test_segments_of_unequal_length_are_aligned():
    assert align_segments([("E", 0, 7), ("N", 1, 2), ("Z", 0, 4), ("N", 3, 9), ("Z", 4, 2)]) == [
        1,
        2,
        3,
        4,
        5,
    ]


def test_duplicates_and_a_backward_clock_step_do_not_block_the_aligner():
    duplicated = [(axis, 100, 2) for axis in "EENNZZ"]
    stepped = [(axis, 0, 2) for axis in "ENZ"]
    assert align_segments([*duplicated, ("E", 102, 2), *stepped, *((axis, 2, 2) for axis in "ENZ")])[-2:] == [
        2,
        3,
    ]
    assert align_segments(duplicated) == [100, 101]


@pytest.mark.parametrize("rates_hz", [(50, 50, 49.9), (49.9, 50, 50), (50, 100, 50), (50, 50, 100)])
def test_each_axis_is_dated_by_its_own_sample_rate(rates_hz):
    aligner, blocks = ChannelAligner(1.0), []
    for axis, rate_hz in zip("ZNE", rates_hz, strict=True):
        sample_times = [index / rate_hz for index in range(round(100 * rate_hz))]
        blocks += aligner.add_segment(f"EN{axis}", 0, rate_hz, sample_times)
    assert sum(len(block.vertical) for block in blocks) == pytest.approx(5000, abs=15)
    errors_s = [
        abs(block.start_time + index / block.sample_rate_hz - sample_time)
        for block in blocks
        for axis in (block.east, block.north, block.vertical)
        for index, sample_time in enumerate(axis)
    ]
    assert max(errors_s) < 1 / 50
