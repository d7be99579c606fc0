import asyncio
import contextlib
import math
import os
import signal
import time

import psutil
import pytest
from msgspec.structs import replace

from quakemesh.errors import InputError
from quakemesh.member.alarm import DEFAULT_ALARM_INTENSITY, Alarm
from quakemesh.node.siren import Siren, SirenConfig
from quakemesh.node.siren_history import SirenHistory
from quakemesh.seismology.types import Station
from support.gateway.network import LATITUDE, LONGITUDE, Network
from support.waiting import cancel_task, wait_until

SCHOOL = Station("school-1", "school", LATITUDE + 0.05, LONGITUDE, 0.0)
CATCH_UP_WAIT_S = 2.5
"""Longer than a cancellation from before a boot waits for other past alerts."""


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


def test_update_that_was_issued_or_delivered_late_does_not_sound():
    assert select_actions({"magnitude": 2.5}, {"age_s": 31}) == [None, None]
    network, alarm = Network(), Alarm(SCHOOL.latitude, SCHOOL.longitude, DEFAULT_ALARM_INTENSITY)
    assert alarm.select_action(network.issue_alert(magnitude=2.5)) is None
    assert alarm.select_action(replace(network.issue_alert(), deadline=time.monotonic() - 0.01)) is None


def test_merge_of_a_sounded_and_a_silent_warning_sounds_once_and_is_cancelled():
    survivor = {"linked_event_ids": ("b",)}
    versions = ({"magnitude": 2.5}, {"event_id": "b"}, survivor, survivor | {"status": "cancelled"})
    assert select_actions(*versions) == [None, "sound", None, "cancel"]


@contextlib.asynccontextmanager
async def open_siren(directory, **config_fields):
    """Yield a siren whose commands each append a line to a log in `directory`."""
    (log_file := directory / "siren.log").touch()
    command = ("sh", "-c", 'echo "$1 $QUAKEMESH_EVENT_ID $QUAKEMESH_DRILL" >> "$0"', str(log_file))
    history = SirenHistory(directory)
    await history.load_deliveries()
    writer = asyncio.create_task(history.run_writer())
    config = SirenConfig((*command, "sound"), (*command, "cancel"), **config_fields)
    yield Siren(config, SCHOOL, history)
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
    await sound_and_stop(tmp_path, first := network.issue_alert("a"))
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


async def sound_and_stop(directory, *deliveries):
    async def is_history_saved():
        await (history := SirenHistory(directory)).load_deliveries()
        return len(history.deliveries) == len(deliveries) and not any(map(history.is_interrupted, deliveries))

    async with open_siren(directory) as siren:
        for delivery in deliveries:
            siren.handle_delivery(delivery)
        await wait_for_commands(directory, len(deliveries))
        await wait_until(lambda: not siren._tasks)
        await wait_until(is_history_saved)


async def test_restarted_siren_cancels_only_what_it_sounded_and_sounds_nothing_undelivered(tmp_path):
    network = Network()
    await sound_and_stop(tmp_path, network.issue_alert("a"))
    async with open_siren(tmp_path) as siren:
        for event_id, status, age_s in (("b", "active", 300), ("b", "cancelled", 300), ("a", "cancelled", 0)):
            delivery = network.issue_alert(event_id, status=status, age_s=age_s)
            siren.handle_undelivered_certificate(delivery.certificate)
        await wait_until(lambda: not siren._tasks)
        assert await wait_for_commands(tmp_path, 1) == ["cancel a 0", "sound a 0"]


@pytest.mark.parametrize("last_fields", [{}, {"magnitude": 2.0}])
async def test_restarted_siren_cancels_after_the_loss_of_its_history(tmp_path, last_fields):
    network = Network()
    await sound_and_stop(tmp_path, network.issue_alert())
    SirenHistory(tmp_path).path.unlink()
    async with open_siren(tmp_path) as siren:
        siren.handle_undelivered_certificate(
            network.issue_alert(status="cancelled", **last_fields).certificate
        )
        await wait_until(lambda: not siren._tasks)
        assert await wait_for_commands(tmp_path, 1) == ["cancel a 0", "sound a 0"]


async def test_old_cancellation_does_not_stop_a_real_alarm_after_the_loss_of_the_history(tmp_path):
    network = Network()
    async with open_siren(tmp_path) as siren:
        for fields in ({"status": "cancelled", "age_s": 3600}, {"event_id": "real", "age_s": 40}):
            siren.handle_undelivered_certificate(network.issue_alert(**fields).certificate)
        await asyncio.wait(siren._tasks)
        await asyncio.sleep(0.3)
        assert await wait_for_commands(tmp_path, 0) == []
        siren.handle_undelivered_certificate(network.issue_alert("real", status="cancelled").certificate)
        assert await wait_for_commands(tmp_path, 2) == ["cancel a 0", "cancel real 0"]


async def test_cancellation_from_before_the_boot_does_not_stop_a_later_drill(tmp_path):
    network = Network()
    cancellation = network.issue_alert(drill=True, status="cancelled")
    network.clock_offset_s = 5
    async with open_siren(tmp_path) as siren:
        siren.handle_delivery(network.issue_alert("b", drill=True))
        siren.handle_undelivered_certificate(cancellation.certificate)
        await asyncio.wait(siren._tasks)
        await asyncio.sleep(0.3)
        assert await wait_for_commands(tmp_path, 1) == ["sound b 1"]


async def test_restarted_command_can_release_its_lock(tmp_path, monkeypatch):
    monkeypatch.setattr("quakemesh.node.siren._EXIT_WAIT_S_MAX", 3.0)
    (log_file := tmp_path / "log").touch()
    os.mkfifo(pipe := tmp_path / "pipe")
    script = """[ $QUAKEMESH_DRILL = 1 ] && exit; cd "$0"; mkdir lock || exit
        trap 'rmdir lock; exit' TERM; echo $$ >> log; while sleep 0.05; do :; done"""
    config = SirenConfig(("sh", "-c", script, str(tmp_path)), ("cat", str(pipe)))
    network, siren = Network(), Siren(config, SCHOOL, SirenHistory(tmp_path))
    for status in ("active", "cancelled"):
        siren.handle_delivery(network.issue_alert(drill=True, status=status))
    await wait_until(lambda: siren._cancellation_count)
    siren.handle_delivery(network.issue_alert("b", age_s=-100))
    await wait_until(log_file.read_text)
    await asyncio.to_thread(pipe.write_text, "")
    await wait_until(lambda: len(log_file.read_text().split()) == 2)
    psutil.Process(int(log_file.read_text().split()[-1])).kill()
    await wait_until(lambda: not siren._tasks)


async def test_restarted_siren_cancels_an_alarm_whose_write_failed(tmp_path):
    network = Network()
    await sound_and_stop(tmp_path, network.issue_alert("drill", drill=True))
    async with open_siren(tmp_path) as siren:
        siren.handle_undelivered_certificate(network.issue_alert(status="cancelled").certificate)
        await wait_until(lambda: not siren._tasks)
        assert "cancel a 0" in await wait_for_commands(tmp_path, 1)


async def test_unrecorded_alarm_is_cancelled_if_it_is_weak_but_live_after_the_restart(tmp_path):
    network = Network()
    async with open_siren(tmp_path) as siren:
        for status in ("active", "cancelled"):
            siren.handle_delivery(network.issue_alert(status=status, magnitude=2.0, age_s=10))
        await wait_until(lambda: not siren._tasks)
        assert await wait_for_commands(tmp_path, 0) == ["cancel a 0"]


async def test_restart_repeats_no_cancellation_that_an_earlier_boot_has_handled(tmp_path):
    async def is_history_saved():
        await (history := SirenHistory(tmp_path)).load_deliveries()
        return history.deliveries

    network = Network()
    async with open_siren(tmp_path) as siren:
        for status in ("active", "cancelled"):
            siren.handle_delivery(weak := network.issue_alert("weak", status=status, magnitude=2, age_s=-100))
        unrecorded = network.issue_alert(status="cancelled")
        siren.handle_undelivered_certificate(unrecorded.certificate)
        await wait_until(is_history_saved)
    async with open_siren(tmp_path) as siren:
        for delivery in (weak, unrecorded):
            siren.handle_undelivered_certificate(delivery.certificate)
        await wait_until(lambda: not siren._tasks)
        assert await wait_for_commands(tmp_path, 1) == ["cancel a 0"]


@pytest.mark.parametrize(
    ("fault", "expected_start_count"),
    [("node stops", 2), ("both are killed", 2), ("command survives", 1), ("node stops later", 1)],
)
async def test_restart_repeats_a_command_that_was_killed_as_it_started(
    tmp_path, monkeypatch, fault, expected_start_count
):
    async def start_siren():
        await (history := SirenHistory(tmp_path)).load_deliveries()
        siren = Siren(config, SCHOOL, history)
        siren.handle_delivery(delivery)
        return siren, history

    async def stop_siren(siren):
        for task in list(siren._tasks):
            await cancel_task(task)

    effect_delay_s = 0 if fault == "node stops later" else 3600
    monkeypatch.setattr("quakemesh.node.siren._EFFECT_DELAY_S_MAX", effect_delay_s, raising=False)
    (pid_file := tmp_path / "pids").touch()
    config = SirenConfig(("sh", "-c", 'echo $$ >> "$0"; exec sleep 60', str(pid_file)))
    delivery = Network().issue_alert(age_s=-100)
    first_siren, history = await start_siren()
    await wait_until(pid_file.read_text)
    await asyncio.sleep(0.05)
    if fault == "both are killed":
        psutil.Process(int(pid_file.read_text())).kill()
        await wait_until(lambda: not first_siren._tasks)
    elif fault != "command survives":
        await stop_siren(first_siren)
    writer = asyncio.create_task(history.run_writer())
    await wait_until(history.path.exists)
    await cancel_task(writer)
    second_siren, _ = await start_siren()
    await wait_until(lambda: not second_siren._tasks or len(pid_file.read_text().split()) == 2)
    await stop_siren(first_siren)
    await stop_siren(second_siren)
    assert len(pid_file.read_text().split()) == expected_start_count


async def test_command_that_outlived_one_restart_is_not_repeated_at_the_next(tmp_path):
    async def save_history(history):
        history.path.unlink(missing_ok=True)
        writer = asyncio.create_task(history.run_writer())
        await wait_until(history.path.exists)
        await cancel_task(writer)

    process = await asyncio.create_subprocess_exec("sleep", "60")
    (history := SirenHistory(tmp_path)).add_starting_alarm(Network().issue_alert(), process.pid)
    await save_history(history)
    await (history := SirenHistory(tmp_path)).load_deliveries()
    await save_history(history)
    process.kill()
    await process.wait()
    await (history := SirenHistory(tmp_path)).load_deliveries()
    assert not history.is_interrupted(history.deliveries[0])


LOOKS_LIKE_A_MISSED_ALERT = pytest.mark.xfail(
    reason="no record tells them apart", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("has_sounded", [False, pytest.param(True, marks=LOOKS_LIKE_A_MISSED_ALERT)])
async def test_unrecorded_alert_takes_the_siren_from_a_real_alarm_only_if_it_sounded(tmp_path, has_sounded):
    network = Network()
    network.clock_offset_s = -90
    await sound_and_stop(tmp_path, replace(network.issue_alert("real"), deadline=math.inf))
    network.clock_offset_s = 0
    async with open_siren(tmp_path) as siren:
        siren.handle_undelivered_certificate(network.issue_alert(status="cancelled").certificate)
        await wait_until(lambda: siren._pending_cancellations or siren._cancellation_count)
        assert siren._cancellation_count == has_sounded


@pytest.mark.parametrize("has_sounded", [True, pytest.param(False, marks=LOOKS_LIKE_A_MISSED_ALERT)])
async def test_unrecorded_real_alert_defers_a_drills_cancellation_only_if_it_sounded(tmp_path, has_sounded):
    network = Network()
    real = network.issue_alert("real", age_s=50)
    if has_sounded:
        await sound_and_stop(tmp_path, replace(real, deadline=math.inf))
        SirenHistory(tmp_path).path.unlink()
    async with open_siren(tmp_path, timeout_s=3600) as siren:
        siren.handle_undelivered_certificate(real.certificate)
        siren.handle_delivery(network.issue_alert(drill=True))
        await wait_until(lambda: not siren._tasks)
        siren.handle_delivery(network.issue_alert(drill=True, status="cancelled"))
        await asyncio.sleep(1)
        assert ("cancel a 1" not in await wait_for_commands(tmp_path, 0)) == has_sounded


@pytest.mark.parametrize("is_drill", [False, True])
async def test_recorded_alarms_cancellation_at_boot_does_not_stop_an_unrecorded_real_alarm(
    tmp_path, is_drill
):
    network = Network()
    await sound_and_stop(tmp_path, network.issue_alert(drill=is_drill))
    cancellation = network.issue_alert(drill=is_drill, status="cancelled")
    async with open_siren(tmp_path) as siren:
        for delivery in (cancellation, network.issue_alert("real", age_s=-100)):
            siren.handle_undelivered_certificate(delivery.certificate)
        await asyncio.sleep(CATCH_UP_WAIT_S)
        assert await wait_for_commands(tmp_path, 1) == [f"sound a {is_drill:d}"]
        cancellation = network.issue_alert("real", age_s=-100, status="cancelled")
        siren.handle_undelivered_certificate(cancellation.certificate)
        assert (await wait_for_commands(tmp_path, 3))[:2] == [f"cancel a {is_drill:d}", "cancel real 0"]


@pytest.mark.xfail(reason="it waits only 2 s for further past alerts", raises=AssertionError)
async def test_cancellation_at_boot_does_not_stop_an_unrecorded_alarm_whose_alert_is_slow(tmp_path):
    network = Network()
    await sound_and_stop(tmp_path, network.issue_alert(drill=True))
    real = network.issue_alert("real", age_s=-100)
    async with open_siren(tmp_path) as siren:
        siren.handle_undelivered_certificate(network.issue_alert(drill=True, status="cancelled").certificate)
        await asyncio.sleep(2 * CATCH_UP_WAIT_S)
        siren.handle_undelivered_certificate(real.certificate)
        assert await wait_for_commands(tmp_path, 1) == ["sound a 1"]


async def test_interrupted_false_alarm_has_taken_the_siren_over_from_a_real_one(tmp_path):
    network, history = Network(), SirenHistory(tmp_path)
    network.clock_offset_s = -90
    history.add_delivery(network.issue_alert("real"))
    network.clock_offset_s = 0
    history.add_starting_alarm(network.issue_alert(), 0)
    writer = asyncio.create_task(history.run_writer())
    await wait_until(history.path.exists)
    await cancel_task(writer)
    async with open_siren(tmp_path) as siren:
        siren.handle_undelivered_certificate(network.issue_alert(status="cancelled").certificate)
        async with asyncio.timeout(10):  # It waits 2 s for further past alerts.
            assert await wait_for_commands(tmp_path, 1) == ["cancel a 0"]


@pytest.mark.xfail(reason="only its parent learns how a process ended", strict=True, raises=AssertionError)
async def test_command_that_finished_after_a_kill_of_its_node_counts_as_sounded(tmp_path):
    process = await asyncio.create_subprocess_exec("true")
    (history := SirenHistory(tmp_path)).add_starting_alarm(Network().issue_alert(), process.pid)
    writer = asyncio.create_task(history.run_writer())
    await wait_until(history.path.exists)
    await cancel_task(writer)
    await process.wait()
    await (history := SirenHistory(tmp_path)).load_deliveries()
    assert not history.is_interrupted(history.deliveries[0])


async def test_cancellation_that_overtakes_a_slow_read_of_the_history_is_run(tmp_path):
    network, path = Network(), SirenHistory(tmp_path).path
    await sound_and_stop(tmp_path, network.issue_alert())
    content = path.read_bytes()
    path.unlink()
    os.mkfifo(path)
    async with open_siren(tmp_path) as siren:
        siren.handle_undelivered_certificate(network.issue_alert(status="cancelled").certificate)
        path.write_bytes(content)
        assert await wait_for_commands(tmp_path, 2) == ["cancel a 0", "sound a 0"]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_drill", [False, True])
async def test_cancellation_waits_for_another_real_alarm(tmp_path, is_drill, restarts):
    network, fields = Network(), {"event_id": "other", "drill": is_drill}
    deliveries = network.issue_alert(**fields), network.issue_alert("real", age_s=-100)
    if restarts:
        await sound_and_stop(tmp_path, *deliveries)
    async with open_siren(tmp_path) as siren:
        for delivery in (*deliveries, network.issue_alert(**fields, status="cancelled")):
            siren.handle_delivery(delivery)
        await asyncio.sleep(0.3)
        assert await wait_for_commands(tmp_path, 2) == [f"sound other {is_drill:d}", "sound real 0"]
        siren.handle_delivery(network.issue_alert("real", age_s=-100, status="cancelled"))
        assert (await wait_for_commands(tmp_path, 4))[:2] == [f"cancel other {is_drill:d}", "cancel real 0"]


async def test_deferred_cancellation_runs_after_the_timeout_of_the_real_alarm(tmp_path):
    network, start_time = Network(), time.monotonic()
    async with open_siren(tmp_path, timeout_s=2) as siren:
        for fields in ({"event_id": "real"}, {"drill": True}, {"drill": True, "status": "cancelled"}):
            siren.handle_delivery(network.issue_alert(**fields))
        assert (await wait_for_commands(tmp_path, 3))[0] == "cancel a 1"
    assert time.monotonic() - start_time >= 2


LOOKS_LIKE_A_CLOCK_STEP = pytest.mark.xfail(
    reason="no clock spans a reboot", strict=True, raises=AssertionError
)


@pytest.mark.parametrize(
    ("elapsed_s", "clock_step_s", "has_host_rebooted"),
    [
        (700, 0, False),
        (0, 700, False),
        (0, 700, True),
        pytest.param(700, 0, True, marks=LOOKS_LIKE_A_CLOCK_STEP),
    ],
)
async def test_restart_does_not_change_the_wait_for_an_earlier_alarm(
    tmp_path, monkeypatch, elapsed_s, clock_step_s, has_host_rebooted
):
    network, read_monotonic_clock = Network(), time.monotonic
    network.clock_offset_s = -elapsed_s - clock_step_s
    alarms = network.issue_alert(drill=True), network.issue_alert("real")
    cancellation = network.issue_alert(drill=True, status="cancelled")
    await sound_and_stop(tmp_path, *alarms)
    monkeypatch.setattr("time.monotonic", lambda: read_monotonic_clock() + elapsed_s)
    if has_host_rebooted:
        monkeypatch.setattr("quakemesh.node.siren_history.read_boot_id", lambda: "another boot")
    async with open_siren(tmp_path, timeout_s=600) as siren:
        siren.handle_undelivered_certificate(cancellation.certificate)
        await asyncio.sleep(CATCH_UP_WAIT_S)
        if elapsed_s and not has_host_rebooted:
            await wait_until(lambda: not siren._tasks)
        assert ("cancel a 1" in await wait_for_commands(tmp_path, 2)) == (elapsed_s > 600)


async def test_alert_that_expires_before_the_task_runs_does_not_sound(tmp_path):
    async with open_siren(tmp_path) as siren:
        siren.handle_delivery(Network().issue_alert(age_s=29.8))
        time.sleep(0.3)
        await wait_until(lambda: not siren._tasks)
        assert await wait_for_commands(tmp_path, 0) == []


async def test_alert_that_may_have_expired_by_the_true_time_does_not_sound(tmp_path):
    async with open_siren(tmp_path) as siren:
        siren.handle_delivery(replace(Network().issue_alert(), deadline=time.monotonic() + 0.24))
        await wait_until(lambda: not siren._tasks)
        assert await wait_for_commands(tmp_path, 0) == []


def pause_node_at_spawn(monkeypatch, delivery, is_before_spawn):
    """Block the event loop until `delivery` has expired. Return the list of the spawned processes."""

    async def spawn_with_pause(*arguments, **options):
        time.sleep(is_before_spawn * max(0, delivery.deadline + 0.05 - time.monotonic()))
        processes.append(await spawn(*arguments, **options))
        time.sleep(max(0, delivery.deadline + 0.05 - time.monotonic()))
        return processes[-1]

    spawn, processes = asyncio.create_subprocess_exec, []
    monkeypatch.setattr("asyncio.create_subprocess_exec", spawn_with_pause)
    return processes


@pytest.mark.parametrize("is_before_spawn", [False, True])
async def test_command_is_stopped_after_a_pause_only_if_it_started_late(
    tmp_path, monkeypatch, is_before_spawn
):
    siren = Siren(SirenConfig(("sleep", "5")), SCHOOL, SirenHistory(tmp_path))
    processes = pause_node_at_spawn(monkeypatch, delivery := Network().issue_alert(age_s=28), is_before_spawn)
    siren.handle_delivery(delivery)
    await wait_until(lambda: processes and not siren._tasks)
    assert await processes[0].wait() == (-signal.SIGTERM if is_before_spawn else 0)
    assert siren.failure is None


@pytest.mark.xfail(reason="no system call checks a clock and spawns", strict=True, raises=AssertionError)
async def test_alert_that_expires_while_the_node_spawns_the_command_starts_none(tmp_path, monkeypatch):
    async with open_siren(tmp_path) as siren:
        processes = pause_node_at_spawn(monkeypatch, delivery := Network().issue_alert(age_s=28), True)
        siren.handle_delivery(delivery)
        await wait_until(lambda: not siren._tasks)
        assert not processes


async def test_node_does_not_fork_to_start_a_command(tmp_path):
    """A fork would wait for the pick log's thread, which can be in a page fault on an unresponsive disk."""
    marker_files = [marker_file := tmp_path / "forked"]
    os.register_at_fork(after_in_child=lambda: [path.touch() for path in marker_files])
    async with open_siren(tmp_path) as siren:
        siren.handle_delivery(Network().issue_alert())
        await wait_for_commands(tmp_path, 1)
    marker_files.clear()
    assert not marker_file.exists()


async def test_timeout_kills_the_children_of_the_command(tmp_path):
    def has_player_exited():
        with contextlib.suppress(psutil.NoSuchProcess):
            return psutil.Process(int(pid_file.read_text())).status() == psutil.STATUS_ZOMBIE
        return True

    pid_file = tmp_path / "pid"
    config = SirenConfig(("sh", "-c", 'sleep 90 & echo $! > "$0"; wait', str(pid_file)), timeout_s=2)
    await Siren(config, SCHOOL, SirenHistory(tmp_path)).run_test()
    await wait_until(has_player_exited)


def test_missing_program_is_refused_at_start_up(tmp_path):
    with pytest.raises(InputError, match="not an executable"):
        Siren(SirenConfig((str(tmp_path / "absent"),)), SCHOOL, SirenHistory(tmp_path))


async def test_alarm_that_is_cancelled_while_it_waits_does_not_sound(tmp_path):
    network = Network()
    async with open_siren(tmp_path) as siren:
        siren.handle_delivery(network.issue_alert("a", drill=True))
        await wait_until(lambda: not siren._tasks)
        for event_id, status in (("a", "cancelled"), ("b", "active"), ("b", "cancelled")):
            siren.handle_delivery(network.issue_alert(event_id, drill=True, status=status))
        await wait_until(lambda: not siren._tasks)
    assert "sound b 1" not in await wait_for_commands(tmp_path, 3)


async def test_deferred_cancellation_does_not_stop_a_later_drill(tmp_path):
    network = Network()
    async with open_siren(tmp_path) as siren:
        for fields in ({"event_id": "real"}, {"drill": True}, {"drill": True, "status": "cancelled"}):
            siren.handle_delivery(network.issue_alert(**fields))
        await asyncio.sleep(0.6)
        siren.handle_delivery(network.issue_alert("later", drill=True))
        await wait_for_commands(tmp_path, 3)
        siren._activations[0].start_time -= 3600
        await asyncio.sleep(0.5)
        assert "cancel a 1" not in await wait_for_commands(tmp_path, 3)


@pytest.mark.parametrize(
    ("sound_s", "cancel_s", "next_fields", "expected_line"),
    [
        (0.1, 0.1, {"drill": True}, "sound b"),
        (0, 2, {"age_s": -100}, "sound b"),
        (3, 0, None, "cancel a"),
    ],
)
async def test_siren_ends_in_the_state_of_the_last_action(
    tmp_path, sound_s, cancel_s, next_fields, expected_line
):
    command = ("sh", "-c", 'sleep $2; echo "$1 $QUAKEMESH_EVENT_ID" >> "$0"', str(tmp_path / "log"))
    config = SirenConfig((*command, "sound", str(sound_s)), (*command, "cancel", str(cancel_s)))
    network, siren = Network(), Siren(config, SCHOOL, SirenHistory(tmp_path))
    for status in ("active", "cancelled"):
        siren.handle_delivery(network.issue_alert(drill=True, status=status))
    if next_fields is not None:
        if "drill" not in next_fields:
            await wait_until(lambda: siren._cancellation_count)
        siren.handle_delivery(network.issue_alert("b", **next_fields))
    await wait_until(lambda: not siren._tasks)
    assert (tmp_path / "log").read_text().splitlines()[-1] == expected_line


async def test_withheld_warning_sounds_once_released_unless_it_was_cancelled(tmp_path):
    network, is_released = Network(), asyncio.Event()
    async with open_siren(tmp_path) as siren:
        for event_id in "ab":
            siren.withhold_delivery(network.issue_alert(event_id), is_released.is_set)
        await asyncio.sleep(0.2)
        siren.handle_delivery(network.issue_alert("a", status="cancelled"))
        is_released.set()
        await wait_until(lambda: not siren._tasks)
        assert await wait_for_commands(tmp_path, 1) == ["sound b 0"]


async def start_alarm_during_cancellation(tmp_path, monkeypatch):
    """Return the siren, the alarm's cancellation, and each command's name and exit event, in start order."""

    async def run_command(command, *_arguments):
        runs.append((command[1], exit_event := asyncio.Event()))
        await exit_event.wait()

    network, runs = Network(), []
    siren = Siren(SirenConfig(("true", "sound"), ("true", "cancel")), SCHOOL, SirenHistory(tmp_path))
    monkeypatch.setattr(siren, "_run_command", run_command)
    for status in ("active", "cancelled"):
        siren.handle_delivery(network.issue_alert(drill=True, status=status))
    await wait_until(lambda: len(runs) == 2)
    runs[0][1].set()
    siren.handle_delivery(network.issue_alert("b", age_s=-100))
    await wait_until(lambda: len(runs) == 3)
    return siren, network.issue_alert("b", age_s=-100, status="cancelled"), runs


async def test_cancellation_waits_for_a_repeated_command(tmp_path, monkeypatch):
    siren, cancellation, runs = await start_alarm_during_cancellation(tmp_path, monkeypatch)
    monkeypatch.setattr("quakemesh.node.siren._COMMAND_WAIT_S_MAX", 3600)
    for _, exit_event in runs:
        exit_event.set()
    await wait_until(lambda: len(runs) == 4)
    siren.handle_delivery(cancellation)
    await asyncio.sleep(0.1)
    assert [name for name, _ in runs[3:]] == ["sound"]
    runs[3][1].set()
    await wait_until(lambda: runs[-1][0] == "cancel")
    runs[-1][1].set()
    await wait_until(lambda: not siren._tasks)


@pytest.mark.parametrize("suffix", ["", "; wait"], ids=["background", "foreground"])
async def test_repeat_does_not_overlap_a_running_command(tmp_path, suffix):
    def list_player_states():
        return [os.path.exists(f"/proc/{process_id}/fd/1") for process_id in pid_file.read_text().split()]

    (pid_file := tmp_path / "pids").touch()
    os.mkfifo(pipe := tmp_path / "pipe")
    script = f'[ $QUAKEMESH_DRILL = 1 ] && exit; sleep 60 & echo $! >> "$0"{suffix}'
    config = SirenConfig(("sh", "-c", script, str(pid_file)), ("cat", str(pipe)))
    network, siren = Network(), Siren(config, SCHOOL, SirenHistory(tmp_path))
    for status in ("active", "cancelled"):
        siren.handle_delivery(network.issue_alert(drill=True, status=status))
    await wait_until(lambda: siren._cancellation_count)
    siren.handle_delivery(network.issue_alert("b", age_s=-100))
    await wait_until(list_player_states)
    await asyncio.to_thread(pipe.write_text, "")
    await wait_until(lambda: list_player_states() == [False, True], timeout_s=30)
    psutil.Process(int(pid_file.read_text().split()[-1])).kill()
    await wait_until(lambda: not siren._tasks)
