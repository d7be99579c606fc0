"""Streams that give their threshold, in virtual time: what is written at once, and what waits."""

import itertools
import json
import random
from collections import defaultdict

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.gateway import fanout
from quakemesh.gateway.api import BACKUP_HEARTBEAT_INTERVAL_S, HEARTBEAT_INTERVAL_S, Area
from quakemesh.gateway.batch import Audience, Subscriber
from quakemesh.gateway.frames import AlertFrames
from quakemesh.gateway.priority import round_threshold
from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone, merge_areas
from quakemesh.warning.policy import AppliedState, Position, apply_action, plan_actions
from quakemesh.warning.state import WarningState
from support.protocol.signing import build_solution
from support.virtual_siren import Committee

CENTER = build_solution().latitude, build_solution().longitude
STEP_S = 0.1


class VirtualGateway(Committee):
    """`writes` has each subscriber's writes, as their time and their alerts' revisions."""

    def __init__(self, monkeypatch):
        super().__init__()
        monkeypatch.setattr(fanout, "get_uptime_s", lambda: self.now)
        monkeypatch.setattr(fanout, "FULL_DELAY_STREAM_COUNT", 1)
        self.fanout = fanout.Fanout(lambda: self.now + self.wall_offset_s, lambda: b"status\n\n")
        self.start_time, self.writes, self.versions = self.now, defaultdict(list), {}
        self._descriptors = itertools.count(-1, -1)

    def add_page(self, name, north_degrees=0.0, east_degrees=0.0, alarm_intensity=4.0, **fields):
        def record_write(data):
            frames = (frame.partition(b"data: ")[2] for frame in data.split(b"\n\n"))
            revisions = [json.loads(frame)[1] // 10**9 for frame in frames if frame]
            self.writes[name].append((round(self.now - self.start_time, 1), revisions))

        area = None
        if north_degrees is not None:
            area = Area.from_position(CENTER[0] + north_degrees, CENTER[1] + east_degrees)
        threshold = alarm_intensity and round_threshold(alarm_intensity)
        audience = Audience(area, "packed", alarm_intensity=threshold, **fields)
        if replay := self.fanout.add_subscriber(Subscriber(audience, next(self._descriptors), record_write)):
            record_write(replay)

    def send_version(self, alarm_area=None, **fields):
        version = self.issue_version(**fields)
        if alarm_area is not None:
            alert = replace(version.alert, alarm_area=alarm_area)
            version = replace(version, certificate=replace(version.certificate, alert=alert))
        self.versions[version.alert.version // 10**9] = version
        self.fanout.queue_alert(AlertFrames(WarningState("a", (version,)), version))
        self.run_for(0)

    def run_for(self, duration_s):
        for step in range(round(duration_s / STEP_S) + 1):
            self.now += STEP_S * (step > 0)
            while self.fanout.has_work:
                self.fanout.write_next_batch()

    def list_revisions(self, name):
        return [revision for _, revisions in self.writes[name] for revision in revisions]


@pytest.fixture
def gateway(monkeypatch):
    return VirtualGateway(monkeypatch)


def test_alarmed_page_gets_its_alarm_on_both_streams_and_the_last_version_once(gateway):
    gateway.add_page("first", 0.3)
    gateway.add_page("backup", 0.3, is_backup=True, first_url="north")
    gateway.add_page("program", 0.3, alarm_intensity=None)
    for magnitude in (3.0, 3.5, 7.0, 7.1, 7.2, 7.3):
        gateway.send_version(magnitude=magnitude)
        gateway.run_for(0.5)
    gateway.run_for(25)
    assert gateway.writes["first"][:2] == [(1.0, [3]), (pytest.approx(9.5, abs=1.7), [6])]
    assert [gateway.list_revisions(name) for name in ("first", "backup")] == [[3, 6], [3]]
    assert gateway.list_revisions("program") == [1, 2, 3, 4, 5, 6]
    gateway.run_for(15)
    assert [gateway.list_revisions(name) for name in ("first", "backup")] == [[3, 6], [3, 6]]


def test_pages_that_are_not_alarmed_get_the_notice_within_5_s_and_not_at_one_time(gateway):
    for index in range(20):
        gateway.add_page(index, 1 + 0.05 * index)
    gateway.send_version(magnitude=3.0)
    gateway.run_for(5)
    assert all(gateway.list_revisions(index) == [1] for index in range(20))
    assert len({time for writes in gateway.writes.values() for time, revisions in writes if revisions}) > 10


def test_backup_whose_page_has_lost_its_first_stream_unnoticed_gets_a_live_notice(gateway):
    for index in range(20):
        gateway.add_page(index, 1 + 0.05 * index, is_backup=True, first_url="north")
    gateway.run_for(11)
    gateway.send_version(magnitude=3.0)
    gateway.run_for(15.1)
    assert all(gateway.list_revisions(index) == [1] for index in range(20))


@pytest.mark.parametrize(
    "fields", [{"status": "cancelled"}, {"status": "merged"}, {"linked_event_ids": ("b",)}]
)
def test_cancellations_and_links_reach_every_stream_at_once(gateway, fields):
    for name, north_degrees in (("near", 0.0), ("remote", 5.0)):
        gateway.add_page(name, north_degrees, is_backup=True, first_url="north")
    gateway.send_version()
    gateway.send_version(**fields)
    assert [len(gateway.list_revisions(name)) for name in ("near", "remote")] == [2, 1]


def test_no_stream_is_silent_for_longer_than_its_heartbeat_interval(gateway):
    for index in range(30):
        gateway.add_page(index, 0.05 * index, is_backup=index % 2 == 1, first_url=[None, "north"][index % 2])
    for magnitude in (3.0, 5.0, 6.0, 7.0):
        gateway.run_for(8)
        gateway.send_version(magnitude=magnitude, age_s=0)
    gateway.run_for(30)
    for index in range(30):
        intervals_s = np.diff([0, *(time for time, _ in gateway.writes[index]), 62])
        expected_s = BACKUP_HEARTBEAT_INTERVAL_S if index % 2 else HEARTBEAT_INTERVAL_S
        assert intervals_s.max() < expected_s + 2 * STEP_S and len(intervals_s) < 12


def test_page_that_got_a_version_after_its_expiry_is_alarmed_by_an_equal_one_at_once(gateway):
    gateway.add_page("early")
    gateway.send_version(age_s=25)
    gateway.run_for(6)
    gateway.add_page("late")
    gateway.send_version(age_s=0)
    assert gateway.list_revisions("late") == [1, 2]


def list_sounds(position, versions):
    applied, sounds = AppliedState(), []
    for time, version in versions:
        for action in plan_actions(WarningState("a", (version,)), applied, position, time):
            applied = apply_action(applied, action)
            sounds += [round(time, 1)] * (action.kind == "sound")
    return sounds


def test_skipped_rise_during_the_alarm_does_not_make_a_later_version_sound_again(gateway):
    gateway.add_page("backup", is_backup=True, first_url="north")
    for interval_s, magnitude in ((0, 4.5), (25, 6.5), (8, 6.5)):
        gateway.run_for(interval_s)
        gateway.send_version(magnitude=magnitude, age_s=0)
    assert gateway.list_revisions("backup") == [1, 2, 3]


@pytest.mark.parametrize("seed", range(25))
def test_page_sounds_exactly_when_it_would_with_every_version(gateway, seed):
    rng, area, issued = random.Random(seed), b"", []
    offsets = [
        (rng.gauss(0, 0.15), rng.gauss(0, 0.15), rng.choice([3.0, 4.0, 4.05, 5.45])) for _ in range(150)
    ]
    for index, offset in enumerate(offsets):
        gateway.add_page(index, *offset, is_backup=True, first_url="north")
    gateway.add_page("nowhere", None)
    for step, interval_s in enumerate([*(rng.choice([0.2, 1, 3]) for _ in range(8)), 35, 1, 1]):
        gateway.run_for(interval_s)
        center = (value + rng.gauss(0, 0.1) for value in CENTER)
        intensities = rng.uniform(3, 5 + 0.4 * step) - rng.uniform(0.3, 1.5) * np.log1p(ZONE_DISTANCES_KM / 3)
        gateway.send_version(area := merge_areas(area, build_zone(*center, intensities)), age_s=0)
        issued.append((gateway.now - gateway.start_time, gateway.versions[step + 1]))
    positions = {
        index: Position(CENTER[0] + north, CENTER[1] + east, threshold)
        for index, (north, east, threshold) in enumerate(offsets)
    } | {"nowhere": Position(*CENTER, radius_km=1e5)}
    for name, position in positions.items():
        received = [(time, gateway.versions[item]) for time, items in gateway.writes[name] for item in items]
        assert list_sounds(position, received) == list_sounds(position, issued), name
    assert list_sounds(positions["nowhere"], issued)
    assert sum(len(gateway.list_revisions(name)) for name in positions) < 0.6 * len(positions) * len(issued)
