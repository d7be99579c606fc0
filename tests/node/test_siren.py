"""The siren with real processes and files. `test_siren_sequences.py` has its decisions."""

import asyncio
import contextlib
import functools
import os
import subprocess
import threading
import time

import psutil
import pytest
from msgspec.structs import astuple, replace

from quakemesh.errors import InputError
from quakemesh.node.siren import Siren, SirenConfig
from quakemesh.node.siren_history import FILE_NAME, decode_history
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import WarningState
from support.virtual_siren import SCHOOL, Committee
from support.waiting import cancel_task, wait_until


@pytest.fixture
def send_version():
    def send(siren, *arguments, **fields):
        committee.now = get_uptime_s()
        version = committee.issue_version(*arguments, **fields)
        siren.handle_state(WarningState(version.alert.event_id, (version,)))
        return version

    committee = Committee()
    return send


@contextlib.asynccontextmanager
async def open_siren(directory, config=None):
    """By default, each command appends a line to a log in `directory`."""
    (log_file := directory / "siren.log").touch()
    command = ("sh", "-c", 'echo "$1 $QUAKEMESH_EVENT_ID $QUAKEMESH_DRILL" >> "$0"', str(log_file))
    siren = Siren(config or SirenConfig((*command, "sound"), (*command, "cancel")), directory)
    task = asyncio.create_task(siren.run())
    try:
        await siren.store.wait_until_loaded()
        siren.set_station(SCHOOL)
        yield siren
    finally:
        await cancel_task(task)


async def read_commands(directory, siren):
    await wait_until(lambda: siren.is_idle)
    return (directory / "siren.log").read_text().splitlines()


def has_exited(process_id):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(int(process_id)).status() == psutil.STATUS_ZOMBIE
    return True


async def test_cancellation_is_announced_to_the_picker_like_a_drill(tmp_path, send_version):
    async with open_siren(tmp_path) as siren:
        starts = []
        siren.on_start = starts.append
        send_version(siren)
        await wait_until(lambda: siren.is_idle)
        send_version(siren, status="cancelled")
        assert await read_commands(tmp_path, siren) == ["sound a 0", "cancel a 0"]
        assert starts == [False, True]


async def test_restart_does_not_repeat_a_drill_but_cancels_it(tmp_path, send_version):
    async with open_siren(tmp_path) as siren:
        send_version(siren, drill=True)
        assert await read_commands(tmp_path, siren) == ["sound a 1"]
    async with open_siren(tmp_path) as siren:
        for status in ("active", "cancelled"):
            send_version(siren, status=status)
        await wait_until(lambda: siren.is_idle)
        send_version(siren, "b")
        assert await read_commands(tmp_path, siren) == ["sound a 1", "cancel a 1", "sound b 0"]


@pytest.mark.parametrize(
    "damage_file",
    [lambda path: path.write_bytes(b"\x91\xc1"), os.mkdir, os.mkfifo],
    ids=["corrupt", "unwritable", "unresponsive"],
)
async def test_siren_sounds_without_its_history(tmp_path, damage_file, caplog, send_version):
    damage_file(tmp_path / FILE_NAME)
    async with open_siren(tmp_path) as siren:
        send_version(siren)
        assert await read_commands(tmp_path, siren) == ["sound a 0"]
    assert "cannot read" in caplog.text


async def test_finished_command_is_recorded_without_a_delay(tmp_path, send_version, monkeypatch):
    """A node that is killed before the write sounds again."""
    sleep = asyncio.sleep
    monkeypatch.setattr(asyncio, "sleep", lambda delay_s: sleep(delay_s if delay_s < 0.5 else 3600))
    async with open_siren(tmp_path) as siren:
        send_version(siren)
        path = siren.store.path
        await wait_until(path.exists)
        await wait_until(lambda: not decode_history(path.read_bytes()).starting_processes)
        assert any(decode_history(path.read_bytes()).applied.values())


async def test_alarm_starts_at_once_and_needs_no_fork_or_thread(tmp_path, send_version, monkeypatch):
    """A fork would wait for the pick log's thread, which can be in a page fault on an unresponsive disk."""
    marker_files = [marker_file := tmp_path / "forked"]
    os.register_at_fork(after_in_child=lambda: [path.touch() for path in marker_files])
    async with open_siren(tmp_path) as siren:
        monkeypatch.setattr(threading.Thread, "start", lambda _thread: pytest.fail("a thread has started"))
        starts = []
        siren.on_start = starts.append
        send_version(siren)
        assert starts == [False] and not siren.store.path.exists()
        await wait_until(siren.store.path.exists)
        monkeypatch.undo()
    marker_files.clear()
    assert not marker_file.exists()


@pytest.mark.parametrize(
    ("config", "message"),
    [
        (SirenConfig(("false",)), "exited with code 1"),
        (SirenConfig(("sleep", "5"), timeout_s=0.05), "timeout_s"),
    ],
)
async def test_failure_is_logged_and_stored(config, message, caplog, tmp_path, send_version):
    async with open_siren(tmp_path, config) as siren:
        send_version(siren)
        assert message in await wait_until(lambda: siren.failure)
    assert message in caplog.text
    assert message in decode_history(siren.store.path.read_bytes()).failure


@pytest.mark.parametrize("is_before_spawn", [False, True])
async def test_command_runs_after_a_pause_only_if_it_was_spawned_in_time(
    tmp_path, monkeypatch, send_version, is_before_spawn
):
    def spawn_with_pause(*arguments, spawn=subprocess.Popen, **options):
        time.sleep(1.6 * is_before_spawn)
        process = spawn(*arguments, **options)
        time.sleep(1.6 * (not is_before_spawn))
        return process

    monkeypatch.setattr(subprocess, "Popen", spawn_with_pause)
    async with open_siren(tmp_path) as siren:
        send_version(siren, age_s=28.5)
        assert await read_commands(tmp_path, siren) == ([] if is_before_spawn else ["sound a 0"])
        assert siren.failure is None


@pytest.mark.parametrize("cause", ["timeout", "cancellation", "node stops"])
async def test_children_of_the_command_are_killed_after_it_can_release_its_lock(
    tmp_path, send_version, monkeypatch, cause
):
    monkeypatch.setattr("quakemesh.node.siren_driver._EXIT_WAIT_S_MAX", 0.8)
    script = """cd "$0"; mkdir lock; trap 'rmdir lock; exit' TERM
        (trap '' TERM; sleep 90) & echo $! > pid; wait"""
    config = SirenConfig(
        ("sh", "-c", script, str(tmp_path)), ("true",), timeout_s=2 if cause == "timeout" else 60
    )
    (pid_file := tmp_path / "pid").touch()
    async with open_siren(tmp_path, config) as siren:
        send_version(siren)
        await wait_until(pid_file.read_text)
        if cause == "cancellation":
            send_version(siren, status="cancelled")
        if cause != "node stops":
            await wait_until(lambda: has_exited(pid_file.read_text()))
    await wait_until(lambda: has_exited(pid_file.read_text()))
    assert not (tmp_path / "lock").exists()


async def test_command_that_a_stop_of_the_node_interrupts_runs_again(tmp_path, send_version, monkeypatch):
    monkeypatch.setattr("quakemesh.node.siren_driver.EFFECT_DELAY_S_MAX", 3600)
    config = SirenConfig(("sh", "-c", 'echo $$ >> "$0"; exec sleep 60', str(tmp_path / "siren.log")))
    for start_count in (1, 2):
        async with open_siren(tmp_path, config) as siren:
            send_version(siren)
            await wait_until(lambda n=start_count: len((tmp_path / "siren.log").read_text().split()) == n)


@pytest.mark.parametrize("suffix", ["", "; wait"], ids=["background", "foreground"])
async def test_repeat_after_an_interrupted_cancel_command_has_one_player(tmp_path, suffix, send_version):
    def list_player_states():
        return [not has_exited(process_id) for process_id in pid_file.read_text().split()]

    (pid_file := tmp_path / "pids").touch()
    script = f'[ $QUAKEMESH_DRILL = 1 ] && exit; sleep 60 & echo $! >> "$0"{suffix}'
    async with open_siren(
        tmp_path, SirenConfig(("sh", "-c", script, str(pid_file)), ("sleep", "60"))
    ) as siren:
        send_version(siren, drill=True)
        await wait_until(lambda: siren.is_idle)
        send_version(siren, status="cancelled")
        send_version(siren, "b")
        await wait_until(lambda: list_player_states() == [False, True])
        psutil.Process(int(pid_file.read_text().split()[-1])).kill()


def test_missing_program_is_refused_at_start_up(tmp_path):
    with pytest.raises(InputError, match="not an executable"):
        Siren(SirenConfig((str(tmp_path / "absent"),)), tmp_path)


async def test_receipts_have_each_warnings_first_start_and_outlast_a_restart(tmp_path, send_version):
    script = '[ "$QUAKEMESH_EVENT_ID" != failed ]'
    async with open_siren(tmp_path, SirenConfig(("sh", "-c", script))) as siren:
        for network_time, event_id in enumerate(("played", "failed", "played"), start=1):
            siren.receipts.get_network_time = functools.partial(float, network_time)
            send_version(siren, event_id, drill=True)
            await wait_until(lambda: siren.is_idle)
        await siren.run_test()
        late = replace(Committee().issue_version("late", drill=True), deadline=0.0)
        siren.handle_state(WarningState("late", (late,)))
    async with open_siren(tmp_path) as siren:
        await siren.store.is_loaded.wait()
        receipts = list(map(astuple, siren.receipts.list_receipts()))
    assert receipts == [("played", "sounded", 1000), ("failed", "silent", 2000), ("late", "missed", 0)]
