"""Which playback of the built-in outputs a cancellation stops, in virtual time."""

import pytest

from quakemesh.node.siren_config import SirenCommands
from support.virtual_siren import VirtualSiren

DURATION_S = 90


@pytest.fixture
def siren(monkeypatch):
    commands = SirenCommands(("sound",), ("sound",), ("cancel",), is_exclusive=True)
    monkeypatch.setattr("quakemesh.node.siren.build_commands", lambda *_: commands)
    return VirtualSiren(
        monkeypatch, lambda name: (0, DURATION_S if name == "sound" else 8), duration_s=DURATION_S
    )


def send_and_run(siren, duration_s, *arguments, **fields):
    version = siren.send_version(*arguments, **fields)
    siren.run_for(duration_s)
    return version


def is_playing(siren):
    return any(process.name == "sound" and process.poll() is None for process in siren.processes)


@pytest.mark.parametrize("is_first_cancelled", [False, True])
def test_cancelled_later_event_plays_until_the_real_alarm_ends(siren, is_first_cancelled):
    send_and_run(siren, 35, "real")
    send_and_run(siren, 5, "false")
    send_and_run(siren, 20, "false", "cancelled")
    assert is_playing(siren)
    if is_first_cancelled:
        send_and_run(siren, 1, "real", "cancelled")
    else:
        siren.run_for(29)
        assert is_playing(siren)
        siren.run_for(2)
    assert not is_playing(siren) and siren.commands[-1].startswith("cancel")


def test_drill_after_a_finished_alarm_can_be_cancelled(siren):
    send_and_run(siren, DURATION_S + 15, "real")
    send_and_run(siren, 3, "drill", drill=True)
    send_and_run(siren, 1, "drill", "cancelled")
    assert not is_playing(siren) and siren.commands[-1] == "cancel drill"


@pytest.mark.parametrize("is_drill", [False, True])
def test_cancellation_of_an_earlier_alarm_leaves_the_current_one_alone(siren, is_drill):
    send_and_run(siren, DURATION_S + 15, "earlier")
    send_and_run(siren, 3, "current", drill=is_drill)
    send_and_run(siren, DURATION_S - 5, "earlier", "cancelled")
    assert is_playing(siren)
    siren.run_for(400)
    assert siren.commands == ["sound earlier", "sound current"] and siren.siren.is_idle


@pytest.mark.parametrize(("event_id", "expected_commands"), [("real", ["cancel real"]), ("drill", [])])
def test_drill_that_did_not_play_changes_no_cancellation(siren, event_id, expected_commands):
    send_and_run(siren, 5, "real")
    send_and_run(siren, 5, "drill", drill=True)
    send_and_run(siren, 1, event_id, "cancelled")
    assert is_playing(siren) == (event_id == "drill")
    siren.run_for(400)
    assert siren.commands == ["sound real", *expected_commands]


@pytest.mark.parametrize(("event_id", "expected_commands"), [("earlier", []), ("later", ["cancel later"])])
def test_only_the_last_alarms_cancellation_is_spoken_after_a_restart(siren, event_id, expected_commands):
    for alarm_id in ("earlier", "later"):
        send_and_run(siren, 400, alarm_id)
    siren.restart()
    send_and_run(siren, 400, event_id, "cancelled")
    assert siren.commands[2:] == expected_commands
