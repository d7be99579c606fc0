import asyncio
import itertools
import json
import socket
import time

import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from quakemesh.gateway.api import REPLAY_DURATION_S, Area
from quakemesh.gateway.batch import BATCH_SIZE, Audience, Subscriber
from quakemesh.gateway.fanout import AUDIENCE_COUNT_MAX, EVENT_COUNT_MAX, Fanout
from quakemesh.gateway.frames import AlertFrames
from quakemesh.gateway.pacing import Pacer
from support.gateway.network import LATITUDE, LONGITUDE, Network, build_state
from support.waiting import TIMEOUT_S, cancel_task, wait_until

# Writes to these fail, so that a subscriber's `write` function gets every frame.
INVALID_DESCRIPTORS = itertools.count(-1, -1)


class Harness:
    """Records each frame as the subscriber's name and the alert's event ID and revision, such as "a1"."""

    def __init__(self):
        self.network = Network()
        self.clock_offset_s = 0
        self.fanout = Fanout(lambda: time.time() + self.clock_offset_s)
        self.writes = []

    def add_subscriber(self, name, north_degrees=None, stream_format="json", **flags):
        def record_write(data):
            for frame in data.split(b"\n\n")[:-1]:
                record = {} if stream_format == "signed" else json.loads(frame.partition(b"data: ")[2])
                self.writes.append(
                    (name, f"{record['event_id']}{record['version'] // 10**9}" if record else None)
                )

        area = None if north_degrees is None else Area.from_position(LATITUDE + north_degrees, LONGITUDE)
        subscriber = Subscriber(
            Audience(area, stream_format, **flags), next(INVALID_DESCRIPTORS), record_write
        )
        self.resume_subscriber(subscriber)
        return subscriber

    def resume_subscriber(self, subscriber):
        subscriber.write(self.fanout.add_subscriber(subscriber))

    def queue_alert(self, event_id="a", **fields):
        self.queue_delivery(self.network.issue_alert(event_id, **fields))

    def queue_delivery(self, delivery):
        state = build_state(delivery)
        self.fanout.queue_alert(AlertFrames(state, state.latest))

    def drain_queues(self):
        while self.fanout.has_work:
            self.fanout.write_next_batch()
        return self.writes


@pytest.fixture
def harness():
    return Harness()


def test_order_is_chained_gateways_then_distance_then_unknown_areas(harness):
    for name, north_degrees in [("unknown", None), ("far", 0.4), ("near", 0.0), ("middle", -0.2)]:
        harness.add_subscriber(name, north_degrees)
    harness.add_subscriber("gateway", stream_format="signed", is_chained=True)
    harness.queue_alert()
    assert [name for name, _ in harness.drain_queues()] == ["gateway", "near", "middle", "far", "unknown"]


def test_backup_streams_follow_all_others_and_precede_updates(harness):
    harness.add_subscriber("far backup", 0.4, is_backup=True)
    harness.add_subscriber("near backup", 0.0, is_backup=True)
    harness.add_subscriber("unknown")
    harness.queue_alert()
    harness.fanout.write_next_batch()
    harness.queue_alert()
    assert [name for name, _ in harness.drain_queues()] == ["unknown", "near backup", "far backup", "unknown"]


def test_what_a_socket_refuses_goes_to_the_write_function(harness):
    frame, refused = bytes(range(256)) * 4096, []
    sender, receiver = socket.socketpair()
    with sender, receiver:
        sender.setblocking(False)
        harness.fanout.add_subscriber(Subscriber(Audience(), sender.fileno(), refused.append))
        for _ in range(2):
            harness.fanout.queue_background(lambda: frame)
            harness.drain_queues()
        assert [receiver.recv(len(frame)) + refused[0], refused[1]] == [frame, frame]


async def test_write_rate_is_limited():
    fanout, write_times = Fanout(time.time, pacer=Pacer(writes_per_s_max=10 * BATCH_SIZE)), []
    for _ in range(3 * BATCH_SIZE):
        fanout.add_subscriber(
            Subscriber(Audience(), next(INVALID_DESCRIPTORS), lambda _: write_times.append(time.monotonic()))
        )
    fanout.queue_background(lambda: b"frame")
    start_time, task = time.monotonic(), asyncio.create_task(fanout.run())
    await wait_until(lambda: len(write_times) == 3 * BATCH_SIZE)
    await cancel_task(task)
    assert write_times[-1] - start_time > 0.15


def test_update_and_heartbeat_do_not_delay_a_first_warning(harness):
    harness.add_subscriber("near", 0.0)
    harness.add_subscriber("far", 0.4)
    harness.fanout.queue_background(lambda: b"data: {}\n\n")
    harness.queue_alert()
    harness.fanout.write_next_batch()
    harness.queue_alert()
    assert harness.drain_queues() == [
        ("near", "a1"),
        ("far", "a2"),
        ("near", "a2"),
        ("near", None),
        ("far", None),
    ]


def test_second_quake_precedes_a_drill_and_an_update_of_the_first(harness):
    harness.add_subscriber("near", 0.0)
    harness.queue_alert("a")
    harness.drain_queues()
    harness.queue_alert("a")
    harness.queue_alert("drill", drill=True)
    harness.queue_alert("b")
    assert [label for _, label in harness.drain_queues()] == ["a1", "b1", "drill1", "a2"]


def test_version_that_sounds_precedes_first_versions_that_do_not(harness):
    for name, north_degrees in [("remote", 3.0), ("far", 0.4), ("middle", 0.2), ("near", 0.0)]:
        harness.add_subscriber(name, north_degrees)
    harness.queue_alert(magnitude=4.0, magnitude_uncertainty=0.1)
    harness.fanout.write_next_batch()
    harness.fanout.write_next_batch()
    harness.queue_alert(magnitude=6.5, magnitude_uncertainty=0.1)
    assert harness.drain_queues() == [
        ("near", "a1"),
        ("middle", "a1"),
        ("middle", "a2"),
        ("far", "a2"),
        ("remote", "a2"),
        ("near", "a2"),
    ]


def test_area_on_the_edge_of_an_alarm_is_urgent_again_only_if_the_alarm_grows(harness):
    harness.add_subscriber("edge", 0.0)
    harness.add_subscriber("remote", 3.0)
    harness.add_subscriber("more remote", 4.0)
    for magnitude in (3.2, 3.2, 5.0):
        harness.queue_alert(magnitude=magnitude, magnitude_uncertainty=0.0)
        harness.fanout.write_next_batch()
    assert harness.writes == [("edge", "a1"), ("remote", "a2"), ("edge", "a3")]


def test_alarms_of_two_quakes_are_written_in_order_of_s_arrival(harness):
    harness.add_subscriber("south", 0.0)
    harness.add_subscriber("north", 0.3)
    harness.queue_alert("a", origin_time=(origin_time := time.time()))
    harness.queue_alert("b", origin_time=origin_time + 1, latitude=LATITUDE + 0.3)
    assert harness.drain_queues() == [("south", "a1"), ("north", "b1"), ("north", "a1"), ("south", "b1")]


def test_late_rise_of_an_alarmed_area_precedes_first_versions(harness):
    harness.add_subscriber("near", 0.0)
    harness.queue_alert(magnitude=4.5)
    harness.drain_queues()
    harness.network.clock_offset_s = 60
    harness.queue_alert("weak", magnitude=1.0)
    harness.queue_alert(magnitude=6.5)
    assert [label for _, label in harness.drain_queues()] == ["a1", "a2", "weak1"]


def test_new_subscriber_does_not_wait_for_the_update_of_an_alarmed_area(harness):
    harness.add_subscriber("first", 0.0)
    harness.queue_alert()
    harness.drain_queues()
    harness.queue_alert()
    harness.add_subscriber("second", 0.0)
    assert harness.drain_queues() == [("first", "a1"), ("second", "a2"), ("first", "a2")]


def test_paused_subscriber_gets_only_the_newest_version_that_it_missed(harness):
    harness.queue_alert("a")
    harness.queue_alert("b")
    subscriber = harness.add_subscriber("slow")
    harness.fanout.remove_subscriber(subscriber)
    for _ in range(3):
        harness.queue_alert("b")
        harness.drain_queues()
    harness.resume_subscriber(subscriber)
    assert [label for _, label in harness.writes] == ["a1", "b1", "b4"]


@pytest.mark.parametrize("stream_format", ["json", "compact"])
def test_frame_has_the_area_and_the_lifetime_at_its_write(stream_format):
    state = build_state(replace(Network().issue_alert(), deadline=100.0))
    frames = AlertFrames(state, state.latest)
    for now, event_type, lifetime_s in (
        (80.0, b"alert", 20.0),
        (99.25, b"alert", 0.7),
        (100.5, b"expired", 0.0),
    ):
        head, _, data = frames.get_frame(stream_format, now).partition(b"\ndata: ")
        assert (head, json.loads(data)["lifetime_s"]) == (b"event: " + event_type, lifetime_s)
        assert json.loads(data)["alarm_area"]


def test_old_event_is_not_replayed(harness):
    harness.queue_alert()
    harness.clock_offset_s = REPLAY_DURATION_S + 1
    harness.add_subscriber("late")
    assert harness.drain_queues() == []


def test_subscribers_beyond_the_area_limit_are_served(harness):
    names = range(AUDIENCE_COUNT_MAX + 300)
    for name in names:
        harness.add_subscriber(name, -0.05 * (name // 2), is_backup=name % 2 == 1)
    harness.queue_alert()
    assert sorted(harness.drain_queues()) == [(name, "a1") for name in names]


@settings(max_examples=60)
@given(
    strategies.lists(
        strategies.sampled_from(["a", "b", "write", "write", 0, 1, 2, 3]), min_size=15, max_size=50
    )
)
def test_any_interleaving_gives_increasing_versions_up_to_the_newest(operations):
    harness = Harness()
    subscribers = [harness.add_subscriber(name, 0.1 * (name // 2)) for name in range(4)]
    for operation in operations:
        if operation == "write":
            harness.fanout.write_next_batch()
        elif operation in ("a", "b"):
            harness.queue_alert(operation)
        elif subscribers[operation].batch is None:
            harness.resume_subscriber(subscribers[operation])
        else:
            harness.fanout.remove_subscriber(subscribers[operation])
    for name, subscriber in enumerate(subscribers):
        if subscriber.batch is None:
            harness.resume_subscriber(subscriber)
        labels = [label for receiver, label in harness.drain_queues() if receiver == name]
        for event_id in "ab":
            revisions = [0] + [int(label[1:]) for label in labels if label[0] == event_id]
            assert revisions == sorted(set(revisions))
            assert revisions[-1] == operations.count(event_id)


def test_old_merges_do_not_evict_a_live_warning(harness):
    harness.queue_alert("live")
    for index in range(EVENT_COUNT_MAX):
        harness.queue_alert(f"old{index}", age_s=3600, linked_event_ids=("other",))
    harness.add_subscriber("page")
    assert ("page", "live1") in harness.writes


def test_subscriber_that_resumes_after_an_hour_gets_what_it_missed(harness):
    harness.fanout.remove_subscriber(subscriber := harness.add_subscriber("stalled"))
    harness.queue_alert()
    harness.clock_offset_s = 3600
    harness.resume_subscriber(subscriber)
    assert harness.drain_queues() == [("stalled", "a1")]


def test_signed_stream_replays_no_picks_of_an_early_release(harness):
    delivery = harness.network.issue_alert(age_s=60)
    votes = tuple(replace(vote, is_public=False) for vote in delivery.certificate.votes)
    stored = replace(delivery, certificate=replace(delivery.certificate, votes=votes))
    harness.queue_delivery(stored)
    for stream_format in ("signed", "json"):
        harness.add_subscriber(stream_format, stream_format=stream_format)
    assert harness.drain_queues() == [("json", "a1")]


async def test_version_older_than_a_full_history_blocks_no_connection(harness):
    harness.add_subscriber("page")
    oldest = harness.network.issue_alert("oldest", age_s=60)
    await asyncio.sleep(0.002)
    for index in range(EVENT_COUNT_MAX):
        harness.queue_alert(f"e{index}", age_s=60)
    harness.drain_queues()
    harness.queue_delivery(oldest)
    harness.drain_queues()
    await asyncio.wait_for(harness.fanout.wait_for_alarm_writes(), TIMEOUT_S)


def test_pacer_survives_a_pause_of_its_process_during_a_stall(monkeypatch):
    monkeypatch.setattr("quakemesh.gateway.pacing.is_acknowledged", lambda _descriptor: False)
    pacer = Pacer()
    pacer.add_writes(range(10_000), 0.0)
    assert pacer.compute_delay_s(10_000, 0.0) > 0
    assert pacer.compute_delay_s(10_000, 600.0) == 0
