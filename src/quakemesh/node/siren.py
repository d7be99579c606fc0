"""Runs a command when strong shaking is expected at the node. It needs no gateway."""

import asyncio
import contextlib
import logging
import math
import os
import shutil
from typing import Annotated

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.timestamps import format_time
from quakemesh.mesh.effects import Delivery
from quakemesh.node.alarm import DEFAULT_ALARM_INTENSITY, Alarm, AlarmAction, Intensity
from quakemesh.node.siren_history import SirenHistory
from quakemesh.protocol.delivery import DeliveryFilter
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.types import Station

_logger = logging.getLogger(__name__)

Command = Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
"""A program and its arguments. No shell is involved."""


class SirenConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The `[siren]` table of a node. `cancel_command` runs if an alert that sounded is cancelled."""

    command: Command
    cancel_command: Command | None = None
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY
    timeout_s: Annotated[float, msgspec.Meta(gt=0)] = 300.0


class Siren:
    def __init__(self, config: SirenConfig, station: Station, history: SirenHistory) -> None:
        for command in filter(None, (config.command, config.cancel_command)):
            if shutil.which(command[0]) is None:
                raise InputError(f"siren command {command[0]!r} is not an executable file or on PATH")
        self._config = config
        self._station = station
        self._alarm = Alarm(station.latitude, station.longitude, config.alarm_intensity)
        self._tasks: set[asyncio.Task[None]] = set()
        self._history = history
        self._restored_warnings = DeliveryFilter()
        for delivery in history.deliveries:
            self._restored_warnings.admit(delivery.certificate.alert, now=-math.inf)
            self._select_action(delivery)

    def handle_delivery(self, delivery: Delivery) -> None:
        """Start the command that `delivery` calls for, if any, on the running event loop."""
        action = self._select_action(delivery)
        command = self._config.command if action == "sound" else self._config.cancel_command
        if action is not None and command is not None:
            task = asyncio.create_task(self._run_command(command, delivery))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    def _select_action(self, delivery: Delivery) -> AlarmAction | None:
        # After a restart, the mesh can deliver the same quake under another `warning_id`. An alert that is
        # admitted as expired continues a restored warning, and starts none.
        alert, restored = delivery.certificate.alert, self._restored_warnings
        restored.admit(alert, now=math.inf)
        warning_id = restored.get_warning_id(alert.event_id) or restored.get_warning_id(delivery.warning_id)
        return self._alarm.select_action(Delivery(delivery.certificate, warning_id or delivery.warning_id))

    def _build_variables(self, delivery: Delivery) -> dict[str, str]:
        alert = delivery.certificate.alert
        shaking = predict_shaking(alert.solution, self._station.latitude, self._station.longitude)
        return {
            "QUAKEMESH_EVENT_ID": alert.event_id,
            "QUAKEMESH_DRILL": "1" if alert.drill else "0",
            "QUAKEMESH_MAGNITUDE": f"{alert.solution.magnitude:.1f}",
            "QUAKEMESH_INTENSITY": f"{shaking.intensity:.1f}",
            "QUAKEMESH_S_ARRIVAL_TIME": format_time(shaking.s_arrival_time),
        }

    async def _run_command(self, command: Command, delivery: Delivery) -> None:
        try:
            process = await asyncio.create_subprocess_exec(
                *command, stdin=asyncio.subprocess.DEVNULL, env=os.environ | self._build_variables(delivery)
            )
        except OSError as error:
            _logger.error("cannot start siren command %r: %s", command[0], error)
            return
        self._history.add_delivery(delivery)
        try:
            exit_code = await asyncio.wait_for(process.wait(), self._config.timeout_s)
        except TimeoutError:
            _logger.error("siren command %r exceeded timeout_s=%g", command[0], self._config.timeout_s)
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
            return
        if exit_code != 0:
            _logger.error("siren command %r exited with code %d", command[0], exit_code)
