"""Starts programs that cannot outlive the test or benchmark, even if that is killed."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from functools import partial

from quakemesh.simulation.cluster.processes import bind_to_parent

COMMAND = (sys.executable, "-m", "quakemesh")


async def start_process(*command, **options):
    """Pass the result to `kill_process`. `options` are those of `subprocess.Popen`."""
    return await asyncio.create_subprocess_exec(*map(str, command), **_build_options(options))


async def kill_process(process):
    """Kill `process` and its process group, unless it has exited."""
    _kill_group(process)
    await process.wait()


@contextlib.contextmanager
def open_process(*command, **options):
    """Yield a `subprocess.Popen`, for a caller that blocks. On exit, kill it as `kill_process` does."""
    with subprocess.Popen(list(map(str, command)), **_build_options(options)) as process:
        try:
            yield process
        finally:
            _kill_group(process)


def _build_options(options):
    return {
        # Without cached bytecode, every process spends most of its start on compiling the package.
        "env": os.environ | {"PYTHONDONTWRITEBYTECODE": ""},
        "preexec_fn": partial(bind_to_parent, os.getpid()),
        "process_group": None if options.get("start_new_session") else 0,
        **options,
    }


def _kill_group(process):
    if process.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
