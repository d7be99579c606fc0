"""The one executor of a siren's commands. It brings the device to the desired state.

Nothing shows when a command takes effect. A command is therefore stopped when the opposite one starts. If its
effect may still be under way, the opposite one runs a second time.
"""

import contextlib
import errno
import logging
import math
import os
import signal
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from quakemesh.node.siren_config import Command, SirenCommands
from quakemesh.node.siren_player import SILENCE_LINE
from quakemesh.protocol.health import FAILURE_LENGTH_MAX
from quakemesh.uptime import get_uptime_s

EFFECT_DELAY_S_MAX = 3.0
"""A command has taken effect once it has exited, or has run for this long."""

_RUN_S_MIN = 0.5
"""`command` gets this long before a cancellation stops it."""
_EXIT_WAIT_S_MAX = 0.25
# The child itself compares the uptime with $0, since the node can be paused between its check and the spawn.
_GUARD_SCRIPT = '[ "$0" ] && read -r u _ </proc/uptime && [ "${u%.*}${u#*.}" -gt "$0" ] && exit 0; exec "$@"'

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class Request:
    """The environment of a command, which must not start after the uptime `deadline`."""

    warning_id: str
    variables: dict[str, str]
    deadline: float = math.inf

    @property
    def is_drill(self) -> bool:
        return self.variables["QUAKEMESH_DRILL"] == "1"


class DesiredState(NamedTuple):
    """`alarm` is the latest. The siren is on until the uptime `on_until`, and then `cancellation` is due."""

    alarm: Request | None = None
    on_until: float = -math.inf
    cancellation: Request | None = None
    cancelled_ids: frozenset[str] = frozenset()
    """The event IDs of all warnings that `cancellation` serves."""
    has_later_warning: bool = False
    """Whether a warning that began after those is open."""


@dataclass(eq=False)
class Run:
    """One start of a command, whose process leads a group."""

    request: Request
    is_alarm: bool
    process: subprocess.Popen[bytes]
    start_time: float
    stop_time: float = math.inf
    has_exited: bool = False
    has_taken_effect: bool = False
    has_reported_failure: bool = False
    is_silent: bool = False
    """The built-in outputs have reported that nothing can be heard, although they still run."""


class SirenDriver:
    def __init__(self, commands: SirenCommands, timeout_s: float, on_start: Callable[[bool], None]) -> None:
        self.runs: list[Run] = []
        """Those whose process group may still exist."""
        self.failure: str | None = None
        """Why a command has failed since the last alarm that succeeded."""
        self.last_alarm: Run | None = None
        self.finished_cancellation: Request | None = None
        self._on_start = on_start
        self._commands = commands
        self._timeout_s = timeout_s
        self._started_alarm: Request | None = None
        self._started_cancellation: Request | None = None
        self._is_on = False
        self._may_relay_be_closed = True
        """A run that is killed, in this boot or the last, cannot open the relay."""
        self._last_start_time = math.inf
        self._settle_times = {False: -math.inf, True: -math.inf}
        """By `is_alarm`, the uptime until which a command that was stopped may yet take effect."""

    @property
    def is_idle(self) -> bool:
        return not self.runs and not self._needs_repeat and not self._may_relay_be_closed

    @property
    def _needs_repeat(self) -> bool:
        """The built-in outputs act in the order of their starts, and need no repeat."""
        return not self._commands.is_exclusive and self._last_start_time < self._settle_times[not self._is_on]

    def apply_state(self, desired: DesiredState) -> None:
        """Call it after each change, and repeatedly while a cancellation is pending or not `is_idle`."""
        now, alarm, cancellation = get_uptime_s(), desired.alarm, desired.cancellation
        if alarm is not None and alarm is not self._started_alarm:
            self._started_cancellation = None
            self._stop_runs(self.runs, now, is_alarm=False)
            self._start_alarm(alarm)
        self.runs = [run for run in self.runs if self._supervise_run(run, now)]
        self._release_relay()
        is_repeat_due = self._needs_repeat and now >= self._settle_times[not self._is_on]
        if cancellation not in (None, self._started_cancellation) and now >= desired.on_until:
            if self._would_mislead(desired):
                self._started_cancellation = self.finished_cancellation = cancellation
            else:
                self._turn_off(cancellation, now)
        elif is_repeat_due and not self._is_on:
            self._turn_off(self._started_cancellation, now)
        elif is_repeat_due and (alarm is None or now > alarm.deadline):
            self._last_start_time = math.inf
        elif is_repeat_due and alarm is not None:
            # One alarm must not have two players, even if its command has left one in the background.
            self._stop_runs(players := [run for run in self.runs if run.request is alarm], now, is_alarm=True)
            if not players:
                self._start_alarm(alarm)

    def stop_running_commands(self) -> None:
        """Call it until it `is_idle`. Once the node has stopped, nothing would enforce `timeout_s`."""
        now, self._last_start_time = get_uptime_s(), math.inf
        for run in self.runs:
            self._read_reports(run)
        runs = [run for run in self.runs if run.process.poll() is None or run.stop_time < math.inf]
        for is_alarm in (False, True):
            self._stop_runs(runs, now, is_alarm)
        self.runs = [run for run in runs if self._supervise_run(run, now)]
        self._release_relay()

    def _release_relay(self) -> None:
        if self.runs or not self._may_relay_be_closed:
            return
        try:
            if self._commands.release_relay is not None:
                self._commands.release_relay()
        except OSError as error:
            if error.errno in (errno.EAGAIN, errno.ENXIO):
                return  # An alarm of the last boot is still playing, or a named pipe has no reader yet.
            self._record_result(True, f"could not write to relay_file: {error.strerror}")
        self._may_relay_be_closed = False

    def _turn_off(self, request: Request | None, now: float) -> None:
        if request is None or self._commands.cancellation is None:
            # `command` is left to finish, since it may have to release a relay.
            self._started_cancellation = self.finished_cancellation = request
            return
        if any(
            run.is_alarm and not run.has_exited and now < run.start_time + _RUN_S_MIN for run in self.runs
        ):
            return
        self._stop_runs(self.runs, now, is_alarm=True)
        # A process that SIGKILL has not ended, as on a hung disk, is not waited for.
        blocking = [run for run in self.runs if run.is_alarm or not run.has_exited]
        if all(now > run.stop_time + 2 * _EXIT_WAIT_S_MAX for run in blocking):
            self._started_cancellation = request
            self._on_start(True)  # Like a drill, it starts at all nodes together, and follows no quake.
            if self._start_command(self._commands.cancellation, request, is_alarm=False) is None:
                self.finished_cancellation = request

    def _would_mislead(self, desired: DesiredState) -> bool:
        """Listeners apply a spoken cancellation to the last alarm. The built-in outputs end by themselves."""
        if not self._commands.is_exclusive:
            return False
        if self.last_alarm is None:
            return desired.has_later_warning
        return self.last_alarm.request.variables["QUAKEMESH_EVENT_ID"] not in desired.cancelled_ids

    def _stop_runs(self, runs: list[Run], now: float, is_alarm: bool) -> None:
        """SIGTERM precedes SIGKILL, so that a script can release its lock or relay."""
        for run in runs:
            is_running = run.process.poll() is None
            if run.is_alarm == is_alarm and run.stop_time == math.inf and (is_alarm or is_running):
                if is_running:
                    effect_time = run.start_time + EFFECT_DELAY_S_MAX
                    self._settle_times[is_alarm] = max(self._settle_times[is_alarm], effect_time)
                run.stop_time = now
                _signal_group(run, signal.SIGTERM)

    def _start_alarm(self, request: Request) -> None:
        self._started_alarm, commands = request, self._commands
        if commands.is_exclusive:
            playing = [
                run
                for run in self.runs
                if run.is_alarm and run.stop_time == math.inf and run.process.poll() is None
            ]
            if request.is_drill and any(not run.request.is_drill for run in playing):
                return  # A drill never interrupts a real alarm.
            self._stop_runs(playing, get_uptime_s(), is_alarm=True)
        self._on_start(request.is_drill)
        self.last_alarm = self._start_command(
            commands.drill if request.is_drill else commands.alarm, request, is_alarm=True
        )

    def _start_command(self, command: Command, request: Request, is_alarm: bool) -> Run | None:
        self._is_on, self._last_start_time = is_alarm, get_uptime_s()
        try:
            # No `preexec_fn`: it needs a fork, which waits for another thread's page fault on a hung disk.
            process = subprocess.Popen(
                ("/bin/sh", "-c", _GUARD_SCRIPT, _format_deadline(request.deadline), *command),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE if self._commands.is_exclusive else None,
                bufsize=0,
                env=os.environ | request.variables,
                start_new_session=True,
            )
        except OSError as error:
            self._record_result(is_alarm, f"could not start: {error.strerror}")
            return None
        if self._commands.is_exclusive and process.stdout is not None:
            os.set_blocking(process.stdout.fileno(), False)
        self.runs.append(run := Run(request, is_alarm, process, get_uptime_s()))
        return run

    def _supervise_run(self, run: Run, now: float) -> bool:
        """Return whether to keep `run`."""
        exit_code, age_s, is_stopped = run.process.poll(), now - run.start_time, run.stop_time < math.inf
        self._read_reports(run)
        if not run.has_exited and not is_stopped:
            run.has_taken_effect |= age_s >= EFFECT_DELAY_S_MAX if exit_code is None else exit_code >= 0
            if exit_code is not None and not run.has_reported_failure:
                self._record_result(run.is_alarm, f"exited with code {exit_code}" if exit_code else None)
            elif exit_code is None and age_s >= self._timeout_s:
                self._record_result(run.is_alarm, f"exceeded timeout_s={self._timeout_s:g}")
                run.has_taken_effect = True
                self._stop_runs([run], now, run.is_alarm)
            if not run.is_alarm and (exit_code is not None or run.stop_time < math.inf):
                self.finished_cancellation = run.request
        run.has_exited = exit_code is not None
        if now >= run.stop_time + _EXIT_WAIT_S_MAX:
            _signal_group(run, signal.SIGKILL)
            return not run.has_exited
        is_tracked = is_stopped or age_s < self._timeout_s
        return not run.has_exited or (is_tracked and _signal_group(run, 0))

    def _read_reports(self, run: Run) -> None:
        """The built-in outputs report a failure at once, since one output can outlast the other's failure."""
        if not self._commands.is_exclusive or (output := run.process.stdout) is None or output.closed:
            return
        exit_code = run.process.poll()
        for line in (output.read() or b"").decode(errors="replace").splitlines():
            if line == SILENCE_LINE:
                run.is_silent = True
            else:
                run.has_reported_failure = True
                self._record_result(run.is_alarm, line)
        if exit_code is not None:
            output.close()
            self._may_relay_be_closed |= exit_code < 0

    def _record_result(self, is_alarm: bool, failure: str | None) -> None:
        if failure is not None:
            _logger.error("the siren's %s %s", "command" if is_alarm else "cancel_command", failure)
            self.failure = (failure if is_alarm else f"{failure} (at a cancellation)")[:FAILURE_LENGTH_MAX]
        elif is_alarm:
            self.failure = None


def _signal_group(run: Run, signal_number: int) -> bool:
    """Return whether the group exists."""
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(run.process.pid, signal_number)
        return True
    return False


def _format_deadline(deadline: float) -> str:
    """Return `deadline` in the centiseconds of /proc/uptime, which a container can offset, or else ""."""
    with contextlib.suppress(OSError, OverflowError):
        return str(
            round(100 * (float(Path("/proc/uptime").read_text().split()[0]) + deadline - get_uptime_s()))
        )
    return ""
