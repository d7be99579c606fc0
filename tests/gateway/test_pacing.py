import asyncio
import bisect
import math
import random
import socket
import sys
import time

import pytest

from quakemesh.gateway import pacing, round_trip
from quakemesh.gateway.batch import BATCH_SIZE, Audience, Subscriber
from quakemesh.gateway.fanout import Fanout
from quakemesh.gateway.pacing import SAMPLE_SIZE, Pacer
from support.waiting import cancel_task, wait_until

STREAM_COUNT, WRITE_COUNT, WORKER_RATE, QUEUE_S = 16_384, 8192, 30_000, 0.03


class Link:
    """A FIFO bottleneck in virtual time, which drops what exceeds its queue. Descriptors index packets."""

    def __init__(self, monkeypatch, rate, round_trip_s, slow_share=0.0, is_dead=lambda _index: False):
        self.now, self.free_time, self.drop_count = 0.0, 0.0, 0
        self.rate, self.round_trip_s, self.slow_share, self.is_dead = rate, round_trip_s, slow_share, is_dead
        self.draw_extra_delay_s = lambda: 0.0
        self.ack_times, self.random = [], random.Random(1)
        monkeypatch.setattr(pacing, "is_acknowledged", lambda index: self.ack_times[index] <= self.now)
        self.count_retransmissions = lambda: 0
        monkeypatch.setattr(
            round_trip, "read_segment_counts", lambda: (len(self.ack_times), self.count_retransmissions())
        )

    def draw_round_trip_s(self):
        return self.round_trip_s + self.random.uniform(0, 0.2) * (self.random.random() < self.slow_share)

    def send_packet(self):
        is_dropped = self.free_time > self.now + QUEUE_S
        self.drop_count += is_dropped
        self.free_time = max(self.free_time, self.now) + (0 if is_dropped else 1 / self.rate)
        is_lost = is_dropped or self.is_dead(len(self.ack_times))
        self.ack_times.append(
            math.inf if is_lost else self.free_time + self.draw_round_trip_s() + self.draw_extra_delay_s()
        )
        return len(self.ack_times) - 1

    def run_pass(self, worker_count=4, writes_per_s_max=math.inf, stream_count=STREAM_COUNT):
        """Return the time at which the last packet leaves the link. The workers have seen only heartbeats."""
        pacers = [Pacer(writes_per_s_max) for _ in range(worker_count)]
        for pacer in 10 * pacers:
            pacer.add_round_trip(min(self.draw_round_trip_s() for _ in range(SAMPLE_SIZE)))
        turns = [(0.0, index, WRITE_COUNT) for index in range(worker_count)]
        while turns:
            self.now, index, remaining_count = turns.pop(0)
            if not (delay_s := pacers[index].compute_delay_s(stream_count, self.now)):
                descriptors = [self.send_packet() for _ in range(BATCH_SIZE)]
                pacers[index].add_writes(descriptors, self.now)
                delay_s, remaining_count = BATCH_SIZE / WORKER_RATE, remaining_count - BATCH_SIZE
            if remaining_count:
                bisect.insort(turns, (self.now + delay_s, index, remaining_count))
        return self.free_time


@pytest.mark.parametrize("rate", [25_000, 45_000, 80_000])
@pytest.mark.parametrize(("round_trip_s", "slow_share"), [(0.001, 0), (0.015, 0), (0.01, 0.5)])
def test_first_pass_fills_a_common_link_without_loss(monkeypatch, rate, round_trip_s, slow_share):
    link = Link(monkeypatch, rate, round_trip_s, slow_share)
    assert link.run_pass() < 1.1 * 4 * WRITE_COUNT / rate
    assert link.drop_count < 0.01 * 4 * WRITE_COUNT


@pytest.mark.parametrize("round_trip_s", [0.002, 0.02, 0.04])
@pytest.mark.parametrize("delays_s", [(0.012, 0.012), (0.04, 0.04), (0.2, 0.2), (0.01, 0.2)])
def test_delay_that_begins_with_the_quake_is_not_taken_for_a_queue(monkeypatch, round_trip_s, delays_s):
    link = Link(monkeypatch, 10 * WORKER_RATE, round_trip_s)
    link.draw_extra_delay_s = lambda: link.random.uniform(*delays_s)
    assert link.run_pass(worker_count=1) < 0.9 + 2.5 * delays_s[0]


@pytest.mark.parametrize("stream_count", [WRITE_COUNT, 12_000])
@pytest.mark.parametrize("delay_s", [0.015, 0.04, 0.1])
def test_smaller_worker_on_a_short_path_recovers_from_such_a_delay(monkeypatch, stream_count, delay_s):
    link = Link(monkeypatch, 10 * WORKER_RATE, 0.001)
    link.draw_extra_delay_s = lambda: delay_s
    assert link.run_pass(worker_count=1, stream_count=stream_count) < 0.9 + 4 * delay_s


def test_delay_is_taken_for_a_queue_while_the_host_retransmits(monkeypatch):
    link = Link(monkeypatch, 10 * WORKER_RATE, 0.002)
    link.draw_extra_delay_s = lambda: 0.04
    link.count_retransmissions = lambda: len(link.ack_times) // 10
    assert 2.5 < link.run_pass(worker_count=1) < 3.1


@pytest.mark.parametrize("round_trip_s", [0.002, 0.02])
@pytest.mark.parametrize("delay_s", [0.012, 0.02, 0.04])
def test_common_link_loses_nothing_after_such_a_delay(monkeypatch, round_trip_s, delay_s):
    link = Link(monkeypatch, 45_000, round_trip_s)
    link.draw_extra_delay_s = lambda: delay_s
    assert link.run_pass() < 1.2
    assert link.drop_count < 0.01 * 4 * WRITE_COUNT


@pytest.mark.parametrize("round_trip_s", [0.001, 0.02, 0.04])
@pytest.mark.parametrize(("slow_share", "delay_s_max"), [(0, 0.1), (0.7, 0.1), (1, 0.2)])
def test_slow_acknowledgements_hardly_slow_a_fast_path(monkeypatch, round_trip_s, slow_share, delay_s_max):
    link = Link(monkeypatch, 10 * WORKER_RATE, round_trip_s, slow_share)
    assert link.run_pass(worker_count=1) < WRITE_COUNT / WORKER_RATE + delay_s_max


@pytest.mark.parametrize(
    ("is_dead", "delay_s_max"),
    [(lambda index: index % 3 > 0, 0.01), (lambda index: index < 2000, 0.25), (lambda _index: True, 0.3)],
    ids=["scattered", "area", "all"],
)
def test_subscribers_without_power_delay_the_others_only_briefly(monkeypatch, is_dead, delay_s_max):
    link = Link(monkeypatch, 10 * WORKER_RATE, 0.01, is_dead=is_dead)
    assert link.run_pass(worker_count=1) < WRITE_COUNT / WORKER_RATE + delay_s_max + 0.02


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the floor of the rate exceeds such a link")
def test_link_below_the_floor_loses_nothing(monkeypatch):
    link = Link(monkeypatch, 8000, 0.02)
    link.run_pass()
    assert link.drop_count < 0.01 * 4 * WRITE_COUNT


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="with retransmissions, a delay looks like a queue"
)
def test_delay_on_a_fast_path_slows_no_alarm_while_the_host_retransmits(monkeypatch):
    link = Link(monkeypatch, 10 * WORKER_RATE, 0.002)
    link.draw_extra_delay_s = lambda: 0.04
    link.count_retransmissions = lambda: len(link.ack_times) // 10
    assert link.run_pass(worker_count=1) < 2.0


def test_small_gateway_never_waits(monkeypatch):
    monkeypatch.setattr(pacing, "is_acknowledged", lambda _descriptor: False)
    pacer = Pacer()
    for _ in range(20):
        pacer.add_writes(range(BATCH_SIZE), 0.0)
    assert pacer.compute_delay_s(pacing.PACED_STREAM_COUNT_MIN, 0.0) > 0
    assert pacer.compute_delay_s(pacing.PACED_STREAM_COUNT_MIN - 1, 0.0) == 0


def test_setting_remains_a_limit(monkeypatch):
    link = Link(monkeypatch, 10 * WORKER_RATE, 0.001)
    assert link.run_pass(1, writes_per_s_max=2000) == pytest.approx(WRITE_COUNT / 2000, rel=0.02)


@pytest.mark.skipif(sys.platform != "linux", reason="other systems are not paced")
def test_kernel_reports_unacknowledged_data():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as client,
    ):
        assert pacing.is_acknowledged(client.fileno())
        client.setblocking(False)
        with pytest.raises(BlockingIOError):
            any(client.send(bytes(2**20)) < 0 for _ in range(1000))
        assert not pacing.is_acknowledged(client.fileno())
    assert pacing.is_acknowledged(client.fileno())


async def test_fanout_waits_for_acknowledgements_and_times_them(monkeypatch):
    acknowledged, frames, pacer, round_trips_s = [], [], Pacer(), []
    monkeypatch.setattr(pacing, "is_acknowledged", lambda _descriptor: bool(acknowledged))
    monkeypatch.setattr(pacing, "_STALL_DOUBLING_S", math.inf)
    monkeypatch.setattr(pacing, "_STALL_TIMEOUT_S", math.inf)
    monkeypatch.setattr(pacing, "_FLOOR_CREDIT_S", 3600.0)
    monkeypatch.setattr(pacing, "_PASS_DURATION_S_MAX", 1e9)
    monkeypatch.setattr(pacing, "PACED_STREAM_COUNT_MIN", 0)
    pacer.add_round_trip(0.0)
    monkeypatch.setattr(pacer, "add_round_trip", round_trips_s.append)
    fanout = Fanout(time.time, pacer=pacer)
    for descriptor in range(-3 * BATCH_SIZE, 0):
        fanout.add_subscriber(Subscriber(Audience(), descriptor, frames.append))
    fanout.queue_background(lambda: b"frame")
    tasks = [asyncio.create_task(job) for job in (pacer.run(), fanout.run())]
    await wait_until(lambda: pacer.wait_s > 0.02)
    assert (len(frames), round_trips_s) == (BATCH_SIZE, [])
    acknowledged.append(True)
    await wait_until(lambda: frames.count(b"frame") == 3 * BATCH_SIZE and round_trips_s)
    for task in tasks:
        await cancel_task(task)
    assert round_trips_s[0] > 0.01
