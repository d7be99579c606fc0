import asyncio
import contextlib
import os

import pytest
from msgspec.structs import replace

from quakemesh.errors import InputError
from quakemesh.member import alarm as alarm_module
from quakemesh.member.alarm import DEFAULT_ALARM_INTENSITY, Alarm
from quakemesh.node.siren import Siren, SirenConfig
from quakemesh.node.siren_history import SirenHistory
from quakemesh.seismology.types import Station
from support.gateway.network import LATITUDE, LONGITUDE, Network
from support.waiting import cancel_task, wait_until

SCHOOL = Station("school-1", "school", LATITUDE + 0.05, LONGITUDE, 0.0)


def select_actions(*versions):
    network, alarm = Network(), Alarm(SCHOOL.latitude, SCHOOL.longitude, DEFAULT_ALARM_INTENSITY)
    return [alarm.select_action(network.issue_alert(**fields)) for fields in versions]


@pytest.mark.parametrize(
    ("fields", "expected_action"),
    [
        ({"magnitude": 2.0, "magnitude_uncertainty": 5.0}, None),
        ({"magnitude": 6.0, "latitude": LATITUDE + 3}, None),
        ({"magnitude": 3.6, "magnitude_uncertainty": 1.0}, None),
        ({"magnitude": 4.9, "magnitude_uncertainty": 0.1, "latitude": LATITUDE + 0.3}, None),
        ({"magnitude": 4.9, "magnitude_uncertainty": 0.7, "latitude": LATITUDE + 0.3}, "sound"),
    ],
)
def test_default_threshold_allows_for_an_uncertain_magnitude(fields, expected_action):
    assert select_actions(fields) == [expected_action]


def test_update_that_first_crosses_the_threshold_sounds_once():
    duplicate = {"event_id": "b", "warning_id": "a"}
    merge = duplicate | {"status": "merged", "merged_into": "a"}
    assert select_actions({"magnitude": 2.5}, {}, {}, duplicate, merge) == [None, "sound", None, None, None]


def test_backlog_of_old_merges_does_not_make_a_current_warning_sound_again():
    merges = [{"event_id": f"old{index}", "age_s": 3600, "linked_event_ids": ("z",)} for index in range(100)]
    assert select_actions({}, *merges, {}) == ["sound"] + [None] * 101


def test_cancellation_follows_only_an_alarm():
    cancellation = {"status": "cancelled"}
    assert select_actions({}, cancellation, cancellation) == ["sound", "cancel", None]
    assert select_actions({"magnitude": 2.5}, cancellation) == [None, None]


def test_update_that_was_issued_or_delivered_late_does_not_sound(monkeypatch):
    assert select_actions({"magnitude": 2.5}, {"age_s": 31}) == [None, None]
    monkeypatch.setattr(alarm_module, "PICK_AGE_S_MAX", 0.0)
    assert select_actions({"magnitude": 2.5}, {}) == [None, None]


@contextlib.asynccontextmanager
async def open_siren(directory):
    """Yield a siren whose commands each append a line to a log in `directory`."""
    (log_file := directory / "siren.log").touch()
    command = ("sh", "-c", 'echo "$1 $QUAKEMESH_EVENT_ID $QUAKEMESH_DRILL" >> "$0"', str(log_file))
    history = SirenHistory(directory)
    await history.load_deliveries()
    writer = asyncio.create_task(history.run_writer())
    yield Siren(SirenConfig((*command, "sound"), (*command, "cancel")), SCHOOL, history)
    await cancel_task(writer)


async def wait_for_commands(directory, count):
    log_file = directory / "siren.log"
    await wait_until(lambda: log_file.read_text().count("\n") >= count)
    return sorted(log_file.read_text().splitlines())


async def test_commands_run_once_per_quake_and_are_told_of_a_drill(tmp_path):
    network = Network()
    async with open_siren(tmp_path) as siren:
        for fields in ({}, {}, {"status": "cancelled"}, {"event_id": "b", "drill": True}):
            siren.handle_delivery(network.issue_alert(**fields))
        assert await wait_for_commands(tmp_path, 3) == ["cancel a 0", "sound a 0", "sound b 1"]


@pytest.mark.parametrize("event_id", ["a", "duplicate"])
async def test_restart_does_not_repeat_a_warning_but_can_cancel_it(tmp_path, event_id):
    network = Network()
    async with open_siren(tmp_path) as siren:
        siren.handle_delivery(first := network.issue_alert("a"))
        await wait_for_commands(tmp_path, 1)
        await wait_until(SirenHistory(tmp_path).path.exists)
    async with open_siren(tmp_path) as siren:
        siren.handle_delivery(first if event_id == "a" else network.issue_alert(event_id))
        siren.handle_delivery(network.issue_alert(event_id, status="cancelled"))
        siren.handle_delivery(network.issue_alert("later", age_s=-300))
        assert await wait_for_commands(tmp_path, 3) == [f"cancel {event_id} 0", "sound a 0", "sound later 0"]


@pytest.mark.parametrize(
    "damage_file",
    [lambda path: path.write_bytes(b"\x91\xc1"), os.mkdir, os.mkfifo],
    ids=["corrupt", "unwritable", "unresponsive"],
)
async def test_siren_sounds_without_its_history(tmp_path, damage_file, caplog):
    damage_file(SirenHistory(tmp_path).path)
    async with open_siren(tmp_path) as siren:
        siren.handle_delivery(Network().issue_alert())
        assert await wait_for_commands(tmp_path, 1) == ["sound a 0"]
    assert "cannot read" in caplog.text


@pytest.mark.parametrize(
    ("config", "message"),
    [
        (SirenConfig(("false",)), "exited with code 1"),
        (SirenConfig(("sleep", "5"), timeout_s=0.05), "timeout_s"),
    ],
)
async def test_failed_command_is_logged(config, message, caplog, tmp_path):
    Siren(config, SCHOOL, SirenHistory(tmp_path)).handle_delivery(Network().issue_alert())
    await wait_until(lambda: caplog.text)
    assert message in caplog.text


async def test_siren_follows_a_move_and_does_not_repeat_a_warning(tmp_path):
    network = Network()
    async with open_siren(tmp_path) as siren:
        siren.handle_delivery(network.issue_alert("a"))
        await wait_until(SirenHistory(tmp_path).path.exists)
        siren.set_station(replace(SCHOOL, latitude=LATITUDE))
        siren.handle_delivery(network.issue_alert("a"))
        siren.set_station(replace(SCHOOL, latitude=LATITUDE + 3))
        siren.handle_delivery(network.issue_alert("north", latitude=LATITUDE + 3, age_s=-300))
        assert await wait_for_commands(tmp_path, 2) == ["sound a 0", "sound north 0"]


def test_missing_program_is_refused_at_start_up(tmp_path):
    with pytest.raises(InputError, match="not an executable"):
        Siren(SirenConfig((str(tmp_path / "absent"),)), SCHOOL, SirenHistory(tmp_path))
