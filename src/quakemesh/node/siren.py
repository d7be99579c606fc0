"""Runs a command when strong shaking is expected at the node. It needs no gateway.

Nothing shows when a command takes effect, so the result of opposite commands that overlap is unknown. The one
that should prevail therefore runs again, until it has started with no opposite command running.
"""

import asyncio
import contextlib
import logging
import math
import os
import shutil
import signal
import time
from asyncio.subprocess import Process
from collections import deque
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass
from typing import Annotated, Any, TypeVar

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.timestamps import format_time
from quakemesh.member.alarm import (
    DEFAULT_ALARM_INTENSITY,
    Alarm,
    AlarmAction,
    Intensity,
    predict_upper_intensity,
)
from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.mesh.effects import Delivery
from quakemesh.node.process_info import has_started_after
from quakemesh.node.siren_history import SirenHistory
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.delivery import DeliveryFilter
from quakemesh.seismology.ground_motion import Shaking, predict_shaking
from quakemesh.seismology.types import PICK_AGE_S_MAX, Station

_logger = logging.getLogger(__name__)

_ACTIVATION_COUNT_MAX = 64
_POLL_INTERVAL_S = 0.1
_DRILL_WAIT_S_MAX = 5.0
_COMMAND_WAIT_S_MAX = 0.5
"""A command gets this long to take effect before the opposite one starts."""
_EFFECT_DELAY_S_MAX = 3.0
"""A command that is killed sooner may not have sounded, so the next boot runs it again."""
_EXIT_WAIT_S_MAX, _EXIT_POLL_INTERVAL_S = 0.25, 0.01
_CATCH_UP_S = 2.0
"""After a boot, past alerts arrive in any order within this time."""

_ItemT = TypeVar("_ItemT")

Command = Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
"""A program and its arguments. No shell is involved."""


class SirenConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The `[siren]` table of a node. `cancel_command` runs if an alert that sounded is cancelled."""

    command: Command
    cancel_command: Command | None = None
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY
    timeout_s: Annotated[float, msgspec.Meta(gt=0)] = 300.0


@dataclass(slots=True, eq=False)
class _Activation:
    """An alarm's latest run. `start_time` is monotonic; if `is_restored`, it is only an upper limit."""

    delivery: Delivery
    start_time: float
    is_restored: bool = False
    task: asyncio.Task[None] | None = None
    process: Process | None = None
    is_cancelled: bool = False

    @property
    def deadline(self) -> float:
        """The latest start of the command. The clock that dated the alert's expiry may have been slow."""
        return self.delivery.deadline - CLOCK_TOLERANCE_S


@dataclass(slots=True, eq=False)
class _Cancellation:
    """A run of `cancel_command` that has not started. Both times are monotonic."""

    delivery: Delivery
    received_time: float
    repeat_count: int = 0
    earliest_time: float = -math.inf


class Siren:
    def __init__(self, config: SirenConfig, station: Station, history: SirenHistory) -> None:
        for command in filter(None, (config.command, config.cancel_command)):
            if shutil.which(command[0]) is None:
                raise InputError(f"siren command {command[0]!r} is not an executable file or on PATH")
        self._config = config
        self._boot_time = time.monotonic()
        self._cancellation_count = 0
        self._pending_alarms: list[_Activation] = []
        self._pending_cancellations: list[_Cancellation] = []
        self._sound_tasks: set[asyncio.Task[None]] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._cancel_tasks: set[asyncio.Task[None]] = set()
        self._withheld_tasks: dict[asyncio.Task[None], Delivery] = {}
        self._history = history
        self._restored_warnings = DeliveryFilter()
        self._station = station
        self._alarm = Alarm(station.latitude, station.longitude, config.alarm_intensity)
        self._activations: deque[_Activation] = deque(maxlen=_ACTIVATION_COUNT_MAX)
        self._unrecorded_alarm = Alarm(station.latitude, station.longitude, -math.inf, cancels_unknown=True)
        self._unrecorded_activations: deque[_Activation] = deque(maxlen=_ACTIVATION_COUNT_MAX)
        self._restore_deliveries(history.deliveries)
        history.on_loaded = self._restore_deliveries

    @property
    def failure(self) -> str | None:
        """Why the command failed when it last ran."""
        return self._history.failure

    def set_station(self, station: Station) -> None:
        self._station = station
        self._alarm.set_position(station.latitude, station.longitude)

    def handle_delivery(self, delivery: Delivery) -> None:
        """Start the command that `delivery` calls for, if any, on the running event loop."""
        self._apply_delivery(delivery)
        alert = delivery.certificate.alert
        predates_boot = alert.status == "active" and delivery.deadline - PICK_AGE_S_MAX < self._boot_time
        if predates_boot or any(map(self._unrecorded_alarm.has_sounded, delivery.event_ids)):
            self._handle_unrecorded_delivery(msgspec.structs.replace(delivery, deadline=-math.inf))
        elif alert.status == "cancelled" and not any(map(self._alarm.has_sounded, delivery.event_ids)):
            self._history.add_silent_event(alert.event_id)

    def withhold_delivery(self, delivery: Delivery, is_released: Callable[[], bool]) -> None:
        """Handle `delivery` if `is_released` becomes true before it expires."""

        async def wait_for_release() -> None:
            while not delivery.is_expired:
                if is_released():
                    return self.handle_delivery(delivery)
                await asyncio.sleep(_POLL_INTERVAL_S)

        self._withheld_tasks[task := self._start_task(wait_for_release())] = delivery
        task.add_done_callback(self._withheld_tasks.pop)

    def handle_undelivered_certificate(self, certificate: Certificate, is_known_silent: bool = False) -> None:
        """It never sounds, but may cancel a warning that sounded before a restart."""
        self._apply_delivery(delivery := Delivery(certificate, certificate.alert.event_id, -math.inf))
        if not is_known_silent:
            self._handle_unrecorded_delivery(delivery)

    async def run_test(self) -> None:
        """Run the command as for a drill, and update `failure`."""
        shaking = Shaking(self._config.alarm_intensity, time.time())
        await self._sound_siren(_format_variables("test", True, 0.0, shaking), lambda _process: None)

    def _apply_delivery(self, delivery: Delivery) -> None:
        if delivery.certificate.alert.status == "cancelled":
            for task, withheld in self._withheld_tasks.items():
                if withheld.event_ids & delivery.event_ids:
                    task.cancel()
        for cause, action in self._alarm.list_actions(self._assign_warning_id(delivery)):
            self._start_action(action, cause)

    def _may_have_sounded_unrecorded(self, delivery: Delivery) -> bool:
        has_sounded = any(map(self._alarm.has_sounded, delivery.event_ids))
        return not has_sounded and self._history.may_omit_alarm(delivery.certificate.alert)

    def _restore_deliveries(self, deliveries: Iterable[Delivery]) -> None:
        for stored in deliveries:
            self._restored_warnings.admit(stored.certificate.alert, now=-math.inf)
            delivery = self._assign_warning_id(stored)
            is_cancellation = delivery.certificate.alert.status == "cancelled"
            is_interrupted = self._history.is_interrupted(stored) and not is_cancellation
            record = self._alarm.record_possible_alarm if is_interrupted else self._alarm.record_action
            record(stored)
            record(delivery)
            if is_cancellation:
                self._mark_cancelled(delivery)
            else:
                start_time = min(time.monotonic(), self._history.get_start_time(stored))
                self._activations.append(_Activation(stored, start_time, is_restored=True))
        for cancellation in self._alarm.take_overdue_cancellations():
            self._start_action("cancel", cancellation)

    def _handle_unrecorded_delivery(self, delivery: Delivery) -> None:
        """Any alert since the last recorded alarm may have sounded: its earlier versions are unknown."""
        alert, station = delivery.certificate.alert, self._station
        if not self._may_have_sounded_unrecorded(delivery):
            return
        for cancellation, _ in self._unrecorded_alarm.list_actions(delivery):
            self._start_task(self._cancel_unrecorded_alert(cancellation))
        is_recent = time.time() < alert.issued_time + self._config.timeout_s
        intensity = predict_upper_intensity(alert.solution, station.latitude, station.longitude)
        if alert.status == "active" and is_recent and intensity >= self._config.alarm_intensity:
            self._unrecorded_activations.append(_Activation(delivery, time.monotonic(), is_restored=True))

    async def _cancel_unrecorded_alert(self, cancellation: Delivery) -> None:
        await asyncio.sleep(_CATCH_UP_S)
        self._mark_cancelled(cancellation)
        if self._may_have_sounded_unrecorded(cancellation):  # A slow read may have ended meanwhile.
            self._start_action("cancel", cancellation)

    def _assign_warning_id(self, delivery: Delivery) -> Delivery:
        # After a restart, the mesh can deliver the same quake under another `warning_id`. An alert that is
        # admitted as expired continues a restored warning, and starts none.
        alert, restored = delivery.certificate.alert, self._restored_warnings
        restored.admit(alert, now=math.inf)
        warning_id = restored.get_warning_id(alert.event_id) or restored.get_warning_id(delivery.warning_id)
        return msgspec.structs.replace(delivery, warning_id=warning_id or delivery.warning_id)

    def _build_variables(self, delivery: Delivery) -> dict[str, str]:
        alert = delivery.certificate.alert
        shaking = predict_shaking(alert.solution, self._station.latitude, self._station.longitude)
        return _format_variables(alert.event_id, alert.drill, alert.solution.magnitude, shaking)

    def _start_action(self, action: AlarmAction, delivery: Delivery) -> None:
        if action == "sound":
            self._activations.append(activation := _Activation(delivery, time.monotonic()))
            self._queue_command(self._pending_alarms, activation)
        else:
            self._mark_cancelled(delivery)
            if self._is_siren_needed(delivery, time.monotonic()):
                _logger.info("the cancellation of warning %s waits for another alarm", delivery.warning_id)
            if self._config.cancel_command is not None:
                cancellation = _Cancellation(delivery, time.monotonic())
                restored = (item.delivery for item in self._activations if item.is_restored)
                is_undelivered = delivery.deadline == -math.inf
                if is_undelivered and any(item.event_ids & delivery.event_ids for item in restored):
                    # The alert of an alarm that the history omits can still arrive.
                    cancellation.earliest_time = cancellation.received_time + _CATCH_UP_S
                self._queue_command(self._pending_cancellations, cancellation)

    def _queue_command(self, queue: list[_ItemT], item: _ItemT) -> None:
        async def poll_queues() -> None:
            while item in queue:
                await asyncio.sleep(_POLL_INTERVAL_S)
                self._start_due_commands()

        queue.append(item)
        self._start_due_commands()
        self._start_task(poll_queues())

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    def _mark_cancelled(self, cancellation: Delivery) -> None:
        for activation in (*self._activations, *self._unrecorded_activations):
            if activation.delivery.event_ids & cancellation.event_ids:
                activation.is_cancelled = True

    def _start_due_commands(self) -> None:
        """Start each queued command that need not wait any longer. No other code decides their order."""
        now, is_cancellation_imminent = time.monotonic(), False
        is_sound_starting = any(
            item.task in self._sound_tasks and now < item.start_time + _COMMAND_WAIT_S_MAX
            for item in self._activations
        )
        # A first run replaces any repeat, so it comes later in this loop.
        for item in sorted(self._pending_cancellations, key=lambda item: not item.repeat_count):
            is_backing_off = self._sound_tasks and now < item.received_time + (2**item.repeat_count - 1)
            is_due = now >= item.earliest_time and not is_backing_off
            if not is_due or self._is_siren_needed(item.delivery, item.received_time):
                continue
            if is_sound_starting:
                is_cancellation_imminent = True
            else:
                self._start_cancel_command(item)
        for activation in list(self._pending_alarms):
            wait_s = _DRILL_WAIT_S_MAX if activation.delivery.certificate.alert.drill else _COMMAND_WAIT_S_MAX
            if (
                self._cancel_tasks or is_cancellation_imminent
            ) and now < activation.start_time + wait_s - _POLL_INTERVAL_S:
                continue
            self._pending_alarms.remove(activation)
            if not activation.is_cancelled:
                self._start_sound_command(activation)

    def _start_sound_command(self, activation: _Activation) -> None:
        if (previous_task := activation.task) is not None:
            previous_task.cancel()
        activation.start_time = time.monotonic()
        activation.task = self._track_command(self._sound_alert(activation, previous_task), self._sound_tasks)

    def _start_cancel_command(self, cancellation: _Cancellation) -> None:
        self._pending_cancellations.remove(cancellation)
        self._discard_repeats()
        self._cancellation_count += 1
        earlier_tasks = {item.task for item in self._activations}
        coroutine = self._cancel_alert(cancellation, bool(self._sound_tasks), earlier_tasks)
        self._track_command(coroutine, self._cancel_tasks)

    def _track_command(
        self, coroutine: Coroutine[Any, Any, None], running_tasks: set[asyncio.Task[None]]
    ) -> asyncio.Task[None]:
        def handle_exit(task: asyncio.Task[None]) -> None:
            running_tasks.discard(task)
            if not task.cancelled():
                self._start_due_commands()

        running_tasks.add(task := self._start_task(coroutine))
        task.add_done_callback(handle_exit)
        return task

    def _discard_repeats(self) -> None:
        """A later command now decides the siren's state."""
        for item in [item for item in self._pending_cancellations if item.repeat_count]:
            self._pending_cancellations.remove(item)
            self._history.add_delivery(item.delivery)

    async def _sound_alert(self, activation: _Activation, previous_task: asyncio.Task[None] | None) -> None:
        def record_start(process: Process) -> None:
            activation.process = process
            self._history.add_starting_alarm(delivery, process.pid)
            self._start_task(self._confirm_alarm(delivery.warning_id, process))
            # The node can be paused between its check of the deadline and the spawn.
            if delivery.is_expired and has_started_after(process.pid, delivery.deadline) and activation.task:
                _logger.error("stopping the siren command: warning %s had expired", delivery.warning_id)
                activation.task.cancel()

        variables = self._build_variables(delivery := activation.delivery)
        if previous_task is not None:
            # One alarm must not have two players, even if its command has left one in the background.
            await asyncio.wait([previous_task])
            if activation.process is not None:
                await _stop_group(activation.process)
            if activation.is_cancelled:
                return
        if time.monotonic() > activation.deadline:
            activation.is_cancelled = True
            _logger.error("warning %s expired before the siren command could start", delivery.warning_id)
        else:
            self._discard_repeats()
            await self._sound_siren(variables, record_start)

    async def _confirm_alarm(self, warning_id: str, process: Process) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(_EFFECT_DELAY_S_MAX, self._config.timeout_s)):
                if await process.wait() < 0:
                    return
        self._history.confirm_alarm(warning_id)

    async def _cancel_alert(
        self, cancellation: _Cancellation, needs_repeat: bool, earlier_tasks: set[asyncio.Task[None] | None]
    ) -> None:
        delivery, command = cancellation.delivery, self._config.cancel_command or ()
        await self._run_command(command, self._build_variables(delivery), lambda _process: None)
        later_alarms = [item for item in self._activations if item.task and item.task not in earlier_tasks]
        for activation in later_alarms:
            if not activation.is_cancelled and time.monotonic() <= activation.deadline:
                self._start_sound_command(activation)
        if needs_repeat and not later_alarms:
            self._discard_repeats()
            repeat = _Cancellation(delivery, time.monotonic(), cancellation.repeat_count + 1)
            self._queue_command(self._pending_cancellations, repeat)
        else:
            # Only now, so that the next boot repeats a command that was interrupted.
            self._history.add_delivery(delivery)

    def _is_siren_needed(self, cancellation: Delivery, received_time: float) -> bool:
        has_sounded = any(map(self._alarm.has_sounded, cancellation.event_ids))
        activations = (*self._activations, *self._unrecorded_activations)
        return any(self._needs_siren(item, cancellation, received_time, has_sounded) for item in activations)

    def _needs_siren(
        self, activation: _Activation, cancellation: Delivery, received_time: float, has_sounded: bool
    ) -> bool:
        """A command that has exited may have latched the siren, so its alarm counts for `timeout_s`.

        If a later false alarm `has_sounded` and taken the siren over, it counts only for an alert's lifetime.
        """
        alert, cancelled_alert = activation.delivery.certificate.alert, cancellation.certificate.alert
        start_time, duration_s = activation.start_time, self._config.timeout_s
        is_running = activation.task in self._sound_tasks
        # A cancellation that has been deferred must not stop a drill that began meanwhile.
        is_later = activation.task is not None and (
            start_time > received_time or alert.issued_time > cancelled_alert.issued_time
        )
        if activation.is_cancelled or (alert.drill and not is_later):
            return False
        if is_running:
            return True
        if activation.is_restored:
            start_time = min(start_time, received_time - (cancelled_alert.issued_time - alert.issued_time))
        is_earlier = alert.solution.origin_time < cancelled_alert.solution.origin_time
        if has_sounded and is_earlier and not cancelled_alert.drill:
            duration_s = min(duration_s, PICK_AGE_S_MAX)
        return time.monotonic() < start_time + duration_s

    async def _sound_siren(self, variables: dict[str, str], on_started: Callable[[Process], None]) -> None:
        cancellation_count = self._cancellation_count
        failure = await self._run_command(self._config.command, variables, on_started)
        # The cancel command may have killed this one.
        if cancellation_count == self._cancellation_count:
            self._history.set_failure(failure)

    async def _run_command(
        self, command: Command, variables: dict[str, str], on_started: Callable[[Process], None]
    ) -> str | None:
        """Return why `command` failed, or None."""
        try:
            # No `preexec_fn`: it needs a fork, which waits for another thread's page fault on a hung disk.
            process = await asyncio.create_subprocess_exec(
                *command, stdin=asyncio.subprocess.DEVNULL, env=os.environ | variables, start_new_session=True
            )
            on_started(process)
            failure = await _wait_for_exit(process, self._config.timeout_s)
        except OSError as error:
            failure = f"could not start: {error.strerror}"
        if failure is not None:
            _logger.error("siren command %r %s", command[0], failure)
        return failure


def _format_variables(event_id: str, is_drill: bool, magnitude: float, shaking: Shaking) -> dict[str, str]:
    return {
        "QUAKEMESH_EVENT_ID": event_id,
        "QUAKEMESH_DRILL": "1" if is_drill else "0",
        "QUAKEMESH_MAGNITUDE": f"{magnitude:.1f}",
        "QUAKEMESH_INTENSITY": f"{shaking.intensity:.1f}",
        "QUAKEMESH_S_ARRIVAL_TIME": format_time(shaking.s_arrival_time),
    }


async def _stop_group(process: Process) -> None:
    """End the process group. SIGTERM comes first, so that a script can release its lock or relay."""
    if process.returncode is not None and os.path.exists(f"/proc/{process.pid}"):
        return  # Another process has reused the ID.
    with contextlib.suppress(ProcessLookupError, PermissionError):
        try:
            await _signal_group(process.pid, signal.SIGTERM)
        finally:
            await _signal_group(process.pid, signal.SIGKILL)


async def _signal_group(group_id: int, signal_number: int) -> None:
    """Raise ProcessLookupError once the group is empty, or return after `_EXIT_WAIT_S_MAX`."""
    os.killpg(group_id, signal_number)
    deadline = time.monotonic() + _EXIT_WAIT_S_MAX
    while time.monotonic() < deadline:
        await asyncio.sleep(_EXIT_POLL_INTERVAL_S)
        os.killpg(group_id, 0)


async def _wait_for_exit(process: Process, timeout_s: float) -> str | None:
    try:
        exit_code = await asyncio.wait_for(process.wait(), timeout_s)
    except TimeoutError:
        return f"exceeded timeout_s={timeout_s:g}"
    finally:
        # Also when the node stops, since nothing would enforce `timeout_s` afterwards.
        if process.returncode is None:
            await _stop_group(process)
    return f"exited with code {exit_code}" if exit_code else None
