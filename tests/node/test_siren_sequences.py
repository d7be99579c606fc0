"""The siren's desired state and its executor, in virtual time."""

import math
import random

import pytest
from msgspec.structs import replace

from support.virtual_siren import SCHOOL, VirtualSiren

DELAYS_S = (0.01, 0.3, 0.7, 2.9)
SOUNDS_TWICE = pytest.mark.xfail(
    reason="no record shows that the first command took effect", strict=True, raises=AssertionError
)


@pytest.fixture
def siren(monkeypatch):
    return VirtualSiren(monkeypatch)


def raise_alarm(siren, event_id="a", **fields):
    version = siren.send_version(event_id, **fields)
    siren.run_for(5)
    return version


def test_commands_run_once_for_each_warning(siren):
    for fields in ({"magnitude": 2.5}, {}, {}, {"status": "cancelled"}, {"status": "cancelled"}):
        raise_alarm(siren, **fields)
    assert siren.commands == ["sound a", "cancel a"]


def test_shadow_alert_and_its_cancellation_run_no_command(siren):
    versions = [raise_alarm(siren, status=status, is_shadow=True) for status in ("active", "cancelled")]
    siren.restart(has_disk=False)
    siren.receive_versions(*versions)
    siren.run_for(5)
    assert siren.commands == []


@pytest.mark.parametrize("age_s", [29.8, 31])
def test_alert_that_may_have_expired_by_the_true_time_neither_sounds_nor_is_cancelled(siren, age_s):
    for status in ("active", "cancelled"):
        raise_alarm(siren, status=status, age_s=age_s)
    assert siren.commands == []


def test_second_quake_under_one_id_sounds_again(siren):
    raise_alarm(siren, magnitude=4.4)
    siren.run_for(55)
    siren.restart()
    for magnitude in (4.4, 6.5, 7.0):
        raise_alarm(siren, age_s=1, magnitude=magnitude)
    assert siren.commands == ["sound a", "sound a"]


def test_backlog_of_old_merges_does_not_make_a_current_warning_sound_again(siren):
    raise_alarm(siren)
    for index in range(600):
        siren.send_version(f"old{index}", age_s=3600 + 100 * index, linked_event_ids=(f"z{index}",))
    raise_alarm(siren)
    assert siren.commands == ["sound a"]


def test_siren_follows_a_move_and_does_not_repeat_a_warning(siren):
    raise_alarm(siren)
    siren.siren.set_station(replace(SCHOOL, latitude=SCHOOL.latitude - 0.05))
    raise_alarm(siren)
    siren.siren.set_station(replace(SCHOOL, latitude=SCHOOL.latitude + 3))
    raise_alarm(siren, "south")
    siren.run_for(100)
    siren.siren.set_station(SCHOOL)
    raise_alarm(siren, "later")
    assert siren.commands == ["sound a", "sound later"]


@pytest.mark.parametrize("event_id", ["a", "duplicate"])
def test_restart_does_not_repeat_a_warning_but_can_cancel_it(siren, event_id):
    raise_alarm(siren)
    siren.restart()
    raise_alarm(siren, event_id, age_s=5)
    raise_alarm(siren, event_id, status="cancelled")
    raise_alarm(siren, "later")
    assert siren.commands == ["sound a", f"cancel {event_id}", "sound later"]


def test_restarted_siren_ignores_a_version_below_a_cancellation(siren):
    first = siren.issue_version()
    siren.restart()
    raise_alarm(siren, status="cancelled")
    siren.restart()
    siren.receive_versions(first)
    assert siren.commands == ["cancel a"]


@pytest.mark.parametrize("last_magnitude", [6.0, 2.0])
@pytest.mark.parametrize("fault", ["lost file", "failed write", "slow read"])
def test_alarm_without_a_record_is_cancelled_once(siren, fault, last_magnitude):
    earlier_content = siren.save_history()
    raise_alarm(siren)
    content = siren.save_history()
    siren.restart(has_disk=False)
    if fault == "failed write":
        siren.load_history(earlier_content)
    cancellation = siren.send_version(status="cancelled", magnitude=last_magnitude)
    if fault == "slow read":
        siren.load_history(content)
    siren.run_for(5)
    siren.restart()
    siren.receive_versions(cancellation)
    siren.run_for(5)
    assert siren.commands == ["sound a", "cancel a"]


@pytest.mark.parametrize(
    ("run_s", "kills_commands", "start_count"), [(1.5, True, 2), (1.5, False, 1), (4, True, 1)]
)
def test_restart_repeats_a_command_that_was_killed_as_it_started(siren, run_s, kills_commands, start_count):
    siren.get_delays_s = lambda _name: (2, 60)
    version = siren.send_version()
    siren.run_for(run_s)
    for _ in range(2):  # Only the first restart interrupts a command.
        siren.restart(kills_commands=kills_commands)
        siren.receive_versions(version)
        siren.run_for(5)
        kills_commands = True
    assert siren.commands == start_count * ["sound a"]


@pytest.mark.parametrize("start_count_max", [2, pytest.param(1, marks=SOUNDS_TWICE)])
def test_command_that_ends_while_its_node_is_down_sounds_once(siren, start_count_max):
    """Only a parent learns whether a process exited or was killed, and a repeat is the safer error."""
    siren.get_delays_s = lambda _name: (1.5, 1.5)
    version = siren.send_version()
    siren.run_for(2, is_paused=True)
    siren.restart()
    siren.receive_versions(version)
    assert 1 <= siren.commands.count("sound a") == len(siren.commands) <= start_count_max


@SOUNDS_TWICE
def test_restart_without_the_history_does_not_sound_again(siren):
    version = raise_alarm(siren)
    siren.restart(has_disk=False)
    siren.receive_versions(version)
    assert siren.commands == ["sound a"]


def test_restart_does_not_repeat_a_cancellation_that_stopped_a_starting_command(siren):
    siren.get_delays_s = lambda name: (0, 60 if name == "sound" else 0)
    siren.send_version()
    cancellation = raise_alarm(siren, status="cancelled")
    commands = list(siren.commands)
    siren.restart()
    siren.receive_versions(cancellation)
    siren.run_for(5)
    assert siren.commands == commands and not siren.is_on


def test_interrupted_cancel_command_runs_again_after_a_restart(siren):
    raise_alarm(siren)
    siren.get_delays_s = lambda _name: (2, 2)
    cancellation = siren.send_version(status="cancelled")
    siren.restart()
    siren.receive_versions(cancellation)
    siren.run_for(5)
    assert not siren.is_on


@pytest.mark.parametrize("restart", [None, "with the file", "without the file"])
@pytest.mark.parametrize("is_drill", [False, True])
@pytest.mark.parametrize("is_real_alarm_cancelled", [False, True])
def test_cancellation_waits_for_a_later_real_alarm(siren, is_drill, restart, is_real_alarm_cancelled):
    raise_alarm(siren, drill=is_drill)
    siren.run_for(100)
    real = raise_alarm(siren, "real")
    siren.run_for(30)
    if restart:
        siren.restart(has_disk=restart == "with the file")
    siren.send_version(status="cancelled")
    siren.run_for(1)
    siren.receive_versions(real)
    siren.run_for(255)
    assert siren.is_on
    if is_real_alarm_cancelled:
        siren.send_version("real", "cancelled")
    siren.run_for(3 if is_real_alarm_cancelled else 10)
    assert not siren.is_on


def test_cancellation_at_boot_waits_for_an_unrecorded_alarm_whose_alert_is_slow(siren):
    raise_alarm(siren, drill=True)
    content = siren.save_history()
    real = raise_alarm(siren, "real")
    siren.run_for(30)
    siren.restart(has_disk=False)
    siren.load_history(content)
    siren.is_catching_up = True
    siren.send_version(status="cancelled")
    siren.run_for(20)
    siren.receive_versions(real)
    siren.is_catching_up = False
    siren.run_for(60)
    assert siren.is_on


@pytest.mark.parametrize(("has_second_id", "expected_duration_s"), [(False, 30), (True, 295)])
def test_cancellation_waits_for_a_later_real_alarm_after_a_power_cut_of_all_peers(
    siren, has_second_id, expected_duration_s
):
    """Stored certificates have no age. Only a second ID, which the restarted committee may issue, has one."""
    raise_alarm(siren)
    siren.run_for(100)
    raise_alarm(siren, "real")
    siren.restart()
    siren.receive_versions(replace(siren.issue_version(status="cancelled"), deadline=-math.inf))
    if has_second_id:
        siren.send_version("second", age_s=5, linked_event_ids=("real",))
    siren.run_for(expected_duration_s - 1)
    assert siren.is_on
    siren.run_for(7)
    assert not siren.is_on


def test_cancellation_at_boot_does_not_wait_for_ever_for_the_peers(siren):
    raise_alarm(siren)
    siren.restart()
    siren.is_catching_up = True
    siren.send_version(status="cancelled")
    siren.run_for(31)
    assert not siren.is_on


@pytest.mark.parametrize("has_disk", [False, True])
@pytest.mark.parametrize(("elapsed_s", "clock_step_s"), [(700, 0), (0, 700), (700, -700)])
def test_only_its_age_decides_whether_an_earlier_boots_alarm_needs_the_siren(
    siren, elapsed_s, clock_step_s, has_disk
):
    raise_alarm(siren, drill=True)
    real = raise_alarm(siren, "real")
    siren.run_for(30 + elapsed_s)
    siren.wall_offset_s += clock_step_s
    siren.restart(has_disk)
    siren.receive_versions(real)
    raise_alarm(siren, status="cancelled")
    assert siren.is_on == (elapsed_s == 0)


@pytest.mark.parametrize("restart", [None, "with the file"])
@pytest.mark.parametrize("is_player_running", [False, True])
def test_later_false_alarm_takes_the_siren_over_from_a_finished_command(siren, restart, is_player_running):
    siren.get_delays_s = lambda name: (0, 200 if is_player_running and name == "sound" else 0)
    real = raise_alarm(siren, "real")
    siren.run_for(90)
    raise_alarm(siren)
    if restart:
        siren.restart(has_disk=restart == "with the file")
        siren.receive_versions(real)
    raise_alarm(siren, status="cancelled")
    assert siren.is_on == (is_player_running and not restart)


LOOKS_LIKE_A_MISSED_ALERT = pytest.mark.xfail(
    reason="no record tells them apart", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("has_sounded", [True, pytest.param(False, marks=LOOKS_LIKE_A_MISSED_ALERT)])
def test_unrecorded_real_alert_defers_a_drills_cancellation_only_if_it_sounded(siren, has_sounded):
    real = raise_alarm(siren, "real") if has_sounded else siren.issue_version("real")
    siren.run_for(50)
    siren.restart(has_disk=False)
    siren.receive_versions(real)
    raise_alarm(siren, drill=True)
    raise_alarm(siren, status="cancelled")
    assert siren.is_on == has_sounded


@pytest.mark.parametrize("has_sounded", [False, pytest.param(True, marks=LOOKS_LIKE_A_MISSED_ALERT)])
def test_unrecorded_alert_takes_the_siren_from_a_real_alarm_only_if_it_sounded(siren, has_sounded):
    real = raise_alarm(siren, "real")
    content = siren.save_history()
    siren.run_for(90)
    (raise_alarm if has_sounded else VirtualSiren.issue_version)(siren)
    siren.restart(has_disk=False)
    siren.load_history(content)
    siren.receive_versions(real)
    raise_alarm(siren, status="cancelled")
    assert siren.is_on != has_sounded
    siren.run_for(310)
    assert not siren.is_on


@pytest.mark.parametrize("is_real", [True, False])
def test_lost_record_leaves_the_same_inputs_as_a_missed_alert(monkeypatch, is_real):
    """So no siren can pass both cases of either test above. Even the device is in the same state."""
    inputs = []
    for has_sounded in (True, False):
        siren = VirtualSiren(monkeypatch)
        if not is_real:
            raise_alarm(siren, "real")
        content = siren.save_history()
        siren.run_for(90)
        version = siren.issue_version()
        if has_sounded:
            siren.receive_versions(version)
        end_time = siren.now + 50
        siren.run_for(5)
        siren.now = end_time
        siren.restart(has_disk=False)
        siren.load_history(content)
        assert ("sound a" in siren.commands) == has_sounded
        if is_real:
            raise_alarm(siren, "drill", drill=True)
        inputs.append(
            (content, version, siren.is_on, [item for item in siren.processes if item.poll() is None])
        )
    assert inputs[0] == inputs[1]


def test_interrupted_false_alarm_has_taken_the_siren_over_from_a_real_one(siren):
    real = raise_alarm(siren, "real")
    siren.run_for(90)
    siren.get_delays_s = lambda name: (0, 60 if name == "sound" else 0)
    siren.send_version()
    siren.restart()
    siren.receive_versions(real)
    raise_alarm(siren, status="cancelled")
    assert not siren.is_on


def test_real_alert_that_was_missed_in_this_boot_does_not_defer_a_cancellation(siren):
    raise_alarm(siren, "real", age_s=50)
    raise_alarm(siren, drill=True)
    raise_alarm(siren, status="cancelled")
    assert siren.commands == ["sound a", "cancel a"]


def test_deferred_cancellation_does_not_stop_a_later_drill(siren):
    raise_alarm(siren, "real")
    raise_alarm(siren, drill=True)
    raise_alarm(siren, status="cancelled")
    siren.run_for(200)
    raise_alarm(siren, "later", drill=True)
    siren.run_for(200)
    assert siren.is_on


def test_cancellation_from_before_the_boot_does_not_stop_a_later_drill(siren):
    cancellation = siren.issue_version(drill=True, status="cancelled")
    siren.run_for(5)
    siren.restart(has_disk=False)
    raise_alarm(siren, "b", drill=True)
    siren.receive_versions(replace(cancellation, deadline=-math.inf))
    siren.run_for(60)
    assert siren.commands == ["sound b"]


def test_command_is_left_to_finish_without_a_cancel_command(monkeypatch):
    siren = VirtualSiren(monkeypatch, lambda _name: (0, 20), cancel_command=None)
    for status in ("active", "cancelled"):
        raise_alarm(siren, status=status)
    siren.run_for(20)
    assert [process.returncode for process in siren.processes] == [0]
    assert siren.siren.is_idle


@pytest.mark.parametrize("is_blocking", [False, True])
@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("seed", range(25))
def test_device_follows_the_warnings(monkeypatch, seed, is_remote, is_blocking):
    def draw_delays_s(name):
        effect_s = rng.choice(DELAYS_S)
        return effect_s, math.inf if is_blocking and name == "sound" else effect_s + rng.choice(DELAYS_S)

    rng, active, cancellations, false_time = random.Random(seed), {}, [], 0.0
    siren = VirtualSiren(monkeypatch, draw_delays_s, is_remote, timeout_s=3600)
    for step in range(25):
        if active and rng.random() < 0.6:
            is_drill, start_time = active.pop(event_id := rng.choice(list(active)))
            false_time = false_time if is_drill else max(false_time, start_time)
            cancellations.append(siren.send_version(event_id, "cancelled"))
        else:
            siren.now += 0.01
            active[event_id := f"e{step}"] = rng.random() < 0.4, siren.now
            siren.send_version(event_id, drill=active[event_id][0], clock_step_count=step)
            assert siren.commands[-1] == f"sound {event_id}", "an alarm has waited"
        siren.run_for(interval_s := rng.choice([0, 0, 0.2, 0.6, 2, 15]))
        if interval_s < 15:
            continue
        real_times = [start_time for is_drill, start_time in active.values() if not is_drill]
        assert active or not siren.is_on, f"the siren is on at {step=}"
        for start_time in real_times:
            is_replaced = siren.now > start_time + 30 and not is_blocking and start_time < false_time
            assert siren.is_on or is_replaced, f"the siren is off at {step=}"
        players = [
            name for name, item in zip(siren.commands, siren.processes, strict=True) if item.poll() is None
        ]
        assert len(players) == len(set(players)), "one alarm has two players"
        if not real_times and rng.random() < 0.5:
            siren.restart()
            siren.receive_versions(*cancellations)
