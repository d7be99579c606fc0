"""A node and a catalog in child processes that send themselves SIGKILL at a given step."""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import signal
import sys
import threading

import sqlalchemy as sa

from quakemesh.catalog.server import run_catalog
from quakemesh.cli import catalog as catalog_cli
from quakemesh.formats.toml_file import write_toml
from quakemesh.node import forwarder, pick_log, recorder
from tests.catalog.nodes import deliver_picks

_NODE_FILES = {module.__file__ for module in (forwarder, pick_log, recorder)}


@contextlib.contextmanager
def start_process(function, *arguments):
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__, "pytest"])
    process = context.Process(target=function, args=arguments)
    process.start()
    try:
        yield process
    finally:
        process.kill()
        process.join()


def _build_step_counter(crash_step):
    steps = itertools.count()

    def count_step():
        if next(steps) == crash_step:
            os.kill(os.getpid(), signal.SIGKILL)

    return count_step


def run_crashing_node(crash_step, acknowledgement_path, *node_arguments):
    """A step is the first execution of a source line of the pick log, the recorder or the forwarder."""
    count_step, executed_lines = _build_step_counter(crash_step), set()

    def trace_line(frame, _event, _argument):
        if frame.f_code.co_filename not in _NODE_FILES:
            return None
        if (line := (frame.f_code.co_filename, frame.f_lineno)) not in executed_lines:
            executed_lines.add(line)
            count_step()
        return trace_line

    with acknowledgement_path.open("w") as file:
        threading.settrace(trace_line)
        sys.settrace(trace_line)
        asyncio.run(deliver_picks(*node_arguments, lambda pick: print(pick.sequence, file=file, flush=True)))


def run_crashing_catalog(crash_step, config):
    """A step precedes each SQL statement and commit of ingest, or follows a commit before its receipt."""
    count_step = _build_step_counter(crash_step)

    def handle_event(*_arguments):
        if threading.current_thread().name.startswith("ingest"):
            count_step()

    for target, name in ((sa.Engine, "before_cursor_execute"), (sa.Engine, "commit"), (sa.Pool, "checkin")):
        sa.event.listen(target, name, handle_event)
    asyncio.run(run_catalog(config))


def run_crashing_command(crash_step, config, *arguments):
    """A step precedes and follows each commit, and precedes each creation, renaming and removal of a file."""
    count_step = _build_step_counter(crash_step)

    def handle_audit_event(name, event_arguments):
        is_write = name in ("os.rename", "os.remove", "os.mkdir") or (
            name == "open" and event_arguments[2] & os.O_CREAT
        )
        if is_write and str(event_arguments[0]).startswith(str(config.roster_file.parent)):
            count_step()

    write_toml(config_file := config.roster_file.with_name("catalog.toml"), config)
    sys.addaudithook(handle_audit_event)
    for target, name in ((sa.Engine, "commit"), (sa.Pool, "checkin")):
        sa.event.listen(target, name, lambda *_: count_step())
    with config_file.with_name("output").open("w") as file, contextlib.redirect_stdout(file):
        catalog_cli.build_group()([*map(str, arguments), "--config", str(config_file)])
