"""Runs a command when strong shaking is expected at the node. It needs no gateway."""

import asyncio
import contextlib
import logging
import math
import os
import shutil
import signal
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Annotated, Any

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.timestamps import format_time
from quakemesh.member.alarm import DEFAULT_ALARM_INTENSITY, Alarm, AlarmAction, Intensity
from quakemesh.mesh.effects import Delivery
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

Command = Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
"""A program and its arguments. No shell is involved."""


class SirenConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The `[siren]` table of a node. `cancel_command` runs if an alert that sounded is cancelled."""

    command: Command
    cancel_command: Command | None = None
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY
    timeout_s: Annotated[float, msgspec.Meta(gt=0)] = 300.0


@dataclass(slots=True)
class _Activation:
    """One run of `command`. `start_time` is monotonic; if `is_restored`, it is only an upper limit."""

    delivery: Delivery
    start_time: float
    is_restored: bool = False
    task: asyncio.Task[None] | None = None
    is_cancelled: bool = False


class Siren:
    def __init__(self, config: SirenConfig, station: Station, history: SirenHistory) -> None:
        for command in filter(None, (config.command, config.cancel_command)):
            if shutil.which(command[0]) is None:
                raise InputError(f"siren command {command[0]!r} is not an executable file or on PATH")
        self._config = config
        self._cancellation_count = 0
        self._tasks: set[asyncio.Task[None]] = set()
        self._cancel_tasks: set[asyncio.Task[None]] = set()
        self._withheld_tasks: dict[asyncio.Task[None], Delivery] = {}
        self._history = history
        self._restored_warnings = DeliveryFilter()
        self._station = station
        self._alarm = Alarm(station.latitude, station.longitude, config.alarm_intensity)
        self._activations: deque[_Activation] = deque(maxlen=_ACTIVATION_COUNT_MAX)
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
        if delivery.certificate.alert.status == "cancelled":
            for task, withheld in self._withheld_tasks.items():
                if withheld.event_ids & delivery.event_ids:
                    task.cancel()
        for cause, action in self._alarm.list_actions(self._assign_warning_id(delivery)):
            self._start_action(action, cause)

    def withhold_delivery(self, delivery: Delivery, is_released: Callable[[], bool]) -> None:
        """Handle `delivery` if `is_released` becomes true before it expires."""

        async def wait_for_release() -> None:
            while not delivery.is_expired:
                if is_released():
                    return self.handle_delivery(delivery)
                await asyncio.sleep(_POLL_INTERVAL_S)

        self._withheld_tasks[task := self._start_task(wait_for_release())] = delivery
        task.add_done_callback(self._withheld_tasks.pop)

    def handle_undelivered_certificate(self, certificate: Certificate) -> None:
        """It never sounds, but may cancel a warning that sounded before a restart."""
        self.handle_delivery(Delivery(certificate, certificate.alert.event_id, -math.inf))

    async def run_test(self) -> None:
        """Run the command as for a drill, and update `failure`."""
        shaking = Shaking(self._config.alarm_intensity, time.time())
        await self._sound_siren(_format_variables("test", True, 0.0, shaking), lambda: None)

    def _restore_deliveries(self, deliveries: Iterable[Delivery]) -> None:
        for stored in deliveries:
            self._restored_warnings.admit(stored.certificate.alert, now=-math.inf)
            delivery = self._assign_warning_id(stored)
            self._alarm.record_action(stored)
            self._alarm.record_action(delivery)
            if delivery.certificate.alert.status == "cancelled":
                self._mark_cancelled(delivery)
            else:
                self._activations.append(_Activation(stored, time.monotonic(), is_restored=True))
        for cancellation in self._alarm.take_overdue_cancellations():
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
            task = self._start_task(self._sound_alert(delivery, set(self._cancel_tasks)))
            self._activations.append(_Activation(delivery, time.monotonic(), task=task))
            return
        self._mark_cancelled(delivery)
        if self._is_siren_needed(delivery, time.monotonic()):
            self._start_task(self._defer_cancellation(delivery, time.monotonic()))
        else:
            self._start_cancellation(delivery)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    def _mark_cancelled(self, cancellation: Delivery) -> None:
        for activation in self._activations:
            if activation.delivery.event_ids & cancellation.event_ids:
                activation.is_cancelled = True

    async def _sound_alert(self, delivery: Delivery, cancel_tasks: set[asyncio.Task[None]]) -> None:
        if cancel_tasks:
            # A `cancel_command` that has just started would stop this alarm too.
            timeout_s = _DRILL_WAIT_S_MAX if delivery.certificate.alert.drill else _COMMAND_WAIT_S_MAX
            _, running_tasks = await asyncio.wait(cancel_tasks, timeout=timeout_s)
            if any(item.delivery is delivery and item.is_cancelled for item in self._activations):
                return
            if running_tasks:
                self._start_task(self._repeat_alarm(delivery, running_tasks))
        variables = self._build_variables(delivery)
        if delivery.is_expired:
            self._mark_cancelled(delivery)
            _logger.error("warning %s expired before the siren command could start", delivery.warning_id)
        else:
            await self._sound_siren(variables, partial(self._history.add_delivery, delivery))

    async def _repeat_alarm(self, delivery: Delivery, cancel_tasks: set[asyncio.Task[None]]) -> None:
        """A `cancel_command` that ends after the alarm's start may have stopped it."""
        await asyncio.wait(cancel_tasks)
        if not any(item.delivery is delivery and item.is_cancelled for item in self._activations):
            self._activations.append(_Activation(delivery, time.monotonic(), task=asyncio.current_task()))
            await self._sound_alert(delivery, cancel_tasks)

    async def _defer_cancellation(self, cancellation: Delivery, received_time: float) -> None:
        """`cancel_command` stops the one siren that all warnings share, so it waits for any real alarm."""
        _logger.info("the cancellation of warning %s waits for another alarm", cancellation.warning_id)
        while self._is_siren_needed(cancellation, received_time):
            await asyncio.sleep(_POLL_INTERVAL_S)
        self._start_cancellation(cancellation)

    def _start_cancellation(self, cancellation: Delivery) -> None:
        self._cancel_tasks.add(task := self._start_task(self._cancel_alert(cancellation)))
        task.add_done_callback(self._cancel_tasks.discard)

    async def _cancel_alert(self, cancellation: Delivery) -> None:
        if self._config.cancel_command is None:
            return
        start_time = time.monotonic()
        for item in list(self._activations):
            remaining_s = item.start_time + _COMMAND_WAIT_S_MAX - time.monotonic()
            is_own = item.delivery.event_ids & cancellation.event_ids
            if is_own and item.task is not None and not item.task.done() and remaining_s > 0:
                await asyncio.wait([item.task], timeout=remaining_s)
                if self._is_siren_needed(cancellation, start_time):
                    self._start_task(self._defer_cancellation(cancellation, start_time))
                    return
        self._cancellation_count += 1
        await self._run_command(
            self._config.cancel_command, self._build_variables(cancellation), lambda: None
        )
        # Only now, so that the next boot repeats a command that was interrupted.
        self._history.add_delivery(cancellation)

    def _is_siren_needed(self, cancellation: Delivery, received_time: float) -> bool:
        return any(self._needs_siren(item, cancellation, received_time) for item in self._activations)

    def _needs_siren(self, activation: _Activation, cancellation: Delivery, received_time: float) -> bool:
        """A command that has exited may have latched the siren, so its alarm counts for `timeout_s`.

        If a later false alarm has taken the siren over, it counts only for the lifetime of an alert.
        """
        alert, cancelled_alert = activation.delivery.certificate.alert, cancellation.certificate.alert
        start_time, duration_s = activation.start_time, self._config.timeout_s
        is_running = activation.task is not None and not activation.task.done()
        # A cancellation that has been deferred must not stop a drill that began meanwhile.
        is_later = not activation.is_restored and start_time > received_time + _COMMAND_WAIT_S_MAX
        if activation.is_cancelled or (alert.drill and not is_later):
            return False
        if is_running:
            return True
        if activation.is_restored:
            start_time = min(start_time, received_time - (cancelled_alert.issued_time - alert.issued_time))
        if not cancelled_alert.drill and cancelled_alert.solution.origin_time > alert.solution.origin_time:
            duration_s = min(duration_s, PICK_AGE_S_MAX)
        return time.monotonic() < start_time + duration_s

    async def _sound_siren(self, variables: dict[str, str], on_started: Callable[[], None]) -> None:
        cancellation_count = self._cancellation_count
        failure = await self._run_command(self._config.command, variables, on_started)
        # The cancel command may have killed this one.
        if cancellation_count == self._cancellation_count:
            self._history.set_failure(failure)

    async def _run_command(
        self, command: Command, variables: dict[str, str], on_started: Callable[[], None]
    ) -> str | None:
        """Return why `command` failed, or None."""
        try:
            process = await asyncio.create_subprocess_exec(
                *command, stdin=asyncio.subprocess.DEVNULL, env=os.environ | variables, start_new_session=True
            )
            on_started()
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


async def _wait_for_exit(process: asyncio.subprocess.Process, timeout_s: float) -> str | None:
    try:
        exit_code = await asyncio.wait_for(process.wait(), timeout_s)
    except TimeoutError:
        return f"exceeded timeout_s={timeout_s:g}"
    finally:
        # Also when the node stops, since nothing would enforce `timeout_s` afterwards.
        if process.returncode is None:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(process.pid, signal.SIGKILL)
                await process.wait()
    return f"exited with code {exit_code}" if exit_code else None
