import asyncio
import itertools
import math
import socket
import sys
import time

import pytest

from quakemesh.gateway import pacing
from quakemesh.gateway.batch import Audience, Subscriber
from quakemesh.gateway.fanout import Fanout
from quakemesh.gateway.pacing import PROBE_STREAM_COUNT_MIN, Burst, Pacer, TcpCounters
from support.waiting import cancel_task, wait_until
from tests.gateway.test_fanout import Harness

STREAM_COUNT, CORE_RATE = 16_000, 20_000


def probe_link(pacers, capacity, background_loss=0.0, round_count=1):
    """The link drops what exceeds `capacity`. Return the sum of the rates for alarms."""
    for _ in range(round_count):
        rates = [min(CORE_RATE, pacer.probe_rate) for pacer in pacers]
        loss = 1 - min(1, capacity / sum(rates)) * (1 - background_loss)
        for pacer, rate in zip(pacers, rates, strict=True):
            pacer.add_probe(rate, loss, background_loss, STREAM_COUNT)
    return sum(pacer.path_rate for pacer in pacers)


@pytest.mark.parametrize("background_loss", [0.0, 0.05])
def test_gateways_find_the_rate_of_their_common_link_with_one_probe_and_keep_it(background_loss):
    pacers = [Pacer() for _ in range(4)]
    for _ in range(100):
        assert 0.85 < probe_link(pacers, 45_000, background_loss) / 45_000 <= 1


@pytest.mark.parametrize("background_loss", [0.0, 0.2])
def test_path_that_loses_no_more_than_when_idle_is_not_paced(background_loss):
    assert probe_link([Pacer()], 10 * CORE_RATE, background_loss, round_count=5) == math.inf


def test_rate_recovers_within_minutes_and_has_a_floor():
    pacers = [Pacer()]
    assert probe_link(pacers, 100, round_count=10) == STREAM_COUNT / 4
    assert probe_link(pacers, 10 * CORE_RATE, round_count=6) > 0.9 * CORE_RATE


def test_gateways_that_began_at_different_rates_converge():
    pacers = [Pacer(), Pacer()]
    probe_link(pacers[:1], 5000, round_count=3)
    probe_link(pacers, 24_000, round_count=60)
    assert pacers[0].path_rate == pytest.approx(pacers[1].path_rate, rel=0.05)


def test_large_frames_take_longer_and_the_setting_remains_a_limit():
    pacer = Pacer(writes_per_s_max=2000)
    assert pacer.compute_duration_s(b"", 1000) == 0.5
    pacer.path_rate = 1000
    assert [pacer.compute_duration_s(bytes(size), 1000) for size in (1, 712)] == [1, 2]


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has /proc/net/snmp")
def test_counters_include_this_process():
    before = pacing.read_tcp_counters()
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        assert pacing.read_tcp_counters().sent_count >= before.sent_count + 2


@pytest.mark.parametrize(
    ("has_live_alert", "expected_rate"), [(False, 0.93 * 1.5 * 15_000), (True, math.inf)]
)
async def test_probe_teaches_the_rate_unless_a_quake_has_begun(monkeypatch, has_live_alert, expected_rate):
    async def write_probe():
        bursts.append(Burst(6000, 0.3))
        return bursts[-1] if len(bursts) == 1 else None

    # A quarter of the burst and of its repeats is lost. The heartbeats after it do not dilute that.
    readings = [TcpCounters(), TcpCounters(100, 0), TcpCounters(6100, 400)]
    counters = itertools.chain(readings, itertools.repeat(TcpCounters(9000, 2000)))
    monkeypatch.setattr(pacing, "read_tcp_counters", counters.__next__)
    monkeypatch.setattr(pacing, "RETRANSMISSION_WAIT_S", 0.0)
    pacer, bursts = Pacer(), []
    task = asyncio.create_task(pacer.run(lambda: 600.0, write_probe, lambda: has_live_alert))
    await wait_until(lambda: len(bursts) > 1)
    await cancel_task(task)
    assert pacer.path_rate == pytest.approx(expected_rate)


async def test_probe_goes_to_the_first_streams_of_pages_and_never_during_an_alert():
    harness, frames = Harness(), []
    harness.fanout, descriptors = Fanout(time.time), itertools.count(-1, -1)
    assert await harness.fanout.write_probe() is None
    for audience in (Audience(), Audience(is_backup=True, alarm_intensity=4), Audience(alarm_intensity=4)):
        for _ in range(PROBE_STREAM_COUNT_MIN // 2):
            subscriber = Subscriber(
                audience, next(descriptors), lambda data, key=audience: frames.append((key, data))
            )
            harness.fanout.add_subscriber(subscriber)
    for is_interrupted in (False, True):
        frames.clear()
        probe = asyncio.create_task(harness.fanout.write_probe())
        await asyncio.sleep(0)
        if is_interrupted:
            harness.queue_alert()
        harness.drain_queues()
        burst, probed = await probe, [audience for audience, data in frames if data.startswith(b":")]
        expected_count = 0 if is_interrupted else PROBE_STREAM_COUNT_MIN // 2
        assert probed == expected_count * [Audience(alarm_intensity=4)]
        assert (burst.write_count if burst else 0) == expected_count
    assert await harness.fanout.write_probe() is None
