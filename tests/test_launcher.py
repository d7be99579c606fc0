"""The launcher of the tests' and benchmarks' processes."""

import signal
import subprocess
import sys

import psutil
import pytest

from support.pilot.launcher import Launcher
from support.pilot.machine import PilotError
from support.processes import open_process
from support.waiting import wait_until

PARENT_PROGRAM = """
from support.processes import open_process
with open_process("sleep", 600) as process:
    print(process.pid, flush=True)
    process.wait()
"""


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


async def test_child_ends_when_its_parent_is_killed(pytestconfig):
    options = {"cwd": pytestconfig.rootpath, "stdout": subprocess.PIPE}
    with open_process(sys.executable, "-c", PARENT_PROGRAM, **options) as parent:
        child = psutil.Process(int(parent.stdout.readline()))
        parent.kill()
    await wait_until(lambda: has_exited(child))


async def test_grandchild_ends_with_the_context():
    with open_process("sh", "-c", "sleep 600 & echo $!; wait", stdout=subprocess.PIPE) as process:
        grandchild = psutil.Process(int(process.stdout.readline()))
    await wait_until(lambda: has_exited(grandchild))


async def test_service_that_cannot_start_is_reported_with_its_log(tmp_path):
    launcher = Launcher(tmp_path)
    with pytest.raises(PilotError, match=r"(?s)catalog has exited with code [1-9].*catalog\.toml"):
        await launcher.start_machine(launcher.catalog)


async def test_service_is_paused_killed_and_restarted(tmp_path):
    launcher = Launcher(tmp_path)
    await launcher.create_network()
    registrar = launcher.registrar
    try:
        await launcher.start_machine(registrar)
        first_process = psutil.Process(registrar.process.pid)
        with registrar.pause_process():
            await wait_until(lambda: first_process.status() == psutil.STATUS_STOPPED)
        assert registrar.fetch_text("/health")
        await launcher.stop_machines([registrar], signal.SIGKILL)
        assert has_exited(first_process)
        await launcher.start_machine(registrar)
        second_process = psutil.Process(registrar.process.pid)
        assert registrar.fetch_text("/health")
    finally:
        await launcher.kill_processes()
    assert has_exited(second_process)
