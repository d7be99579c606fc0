"""What the siren has done, kept on disk so that a restart neither repeats a warning nor hides a failure.

Best effort: if the disk has failed, the siren may sound twice, but it never waits or stays silent.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.atomic_file import replace_file
from quakemesh.mesh.effects import Delivery
from quakemesh.node.process_info import read_boot_id, read_process_identity
from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.types import PICK_AGE_S_MAX

_FILE_NAME = "siren-history.msgpack"
_DELIVERY_COUNT_MAX = 64
_LOAD_TIMEOUT_S = 0.5

_logger = logging.getLogger(__name__)


class _Content(msgspec.Struct):
    deliveries: list[Delivery]
    failure: str | None = None
    silent_event_ids: list[str] = []
    starting_processes: dict[str, tuple[int, str | None]] = {}
    """By warning ID, the process ID and identity of each command that may not have taken effect."""
    boot_id: str | None = None
    start_times: dict[str, float] = {}
    """By warning ID, each command's latest start on the monotonic clock of the host's boot `boot_id`."""


class SirenHistory:
    def __init__(self, data_directory: Path) -> None:
        self.path = data_directory / _FILE_NAME
        self.deliveries: deque[Delivery] = deque(maxlen=_DELIVERY_COUNT_MAX)
        self.failure: str | None = None
        self._silent_event_ids: deque[str] = deque(maxlen=_DELIVERY_COUNT_MAX)
        self._starting_processes: dict[str, tuple[int, str | None]] = {}
        self._start_times: dict[str, float] = {}
        self._last_alarm_time = math.inf
        """When the last stored alarm began. Any write of an earlier boot after that may have failed."""
        self._has_command_run = False
        self._has_changed = asyncio.Event()
        self._load_task: asyncio.Task[None] | None = None
        self.on_loaded: Callable[[list[Delivery]], None] = lambda _deliveries: None

    async def load_deliveries(self) -> None:
        """If the disk is slow, return early. The read continues, and ends with a call of `on_loaded`."""
        self._last_alarm_time = -math.inf
        self._load_task = asyncio.create_task(self._read_file())
        _, pending = await asyncio.wait([self._load_task], timeout=_LOAD_TIMEOUT_S)
        if pending:
            _logger.warning("cannot read %s within %g s", self.path, _LOAD_TIMEOUT_S)

    async def _read_file(self) -> None:
        try:
            content = await run_in_daemon_thread(self.path.read_bytes)
            stored = msgspec.msgpack.decode(content, type=_Content | list[Delivery])
        except FileNotFoundError:
            return
        except (OSError, ValueError, msgspec.DecodeError) as error:
            _logger.warning("cannot read %s: %r", self.path, error)
            return
        if isinstance(stored, list):  # Written by release 0.1.
            stored = _Content(stored)
        if not self._has_command_run:
            self.failure = stored.failure
        if stored.boot_id is not None and stored.boot_id == read_boot_id():
            self._start_times = stored.start_times | self._start_times
        deliveries = stored.deliveries
        for warning_id, (process_id, identity) in stored.starting_processes.items():
            if identity is None or identity != read_process_identity(process_id):
                self._starting_processes.setdefault(warning_id, (process_id, None))
            else:
                self._has_changed.set()  # The next boot must not mistake a later exit for an interruption.
        self.deliveries = deque([*deliveries, *self.deliveries], _DELIVERY_COUNT_MAX)
        self._silent_event_ids = deque(
            [*stored.silent_event_ids, *self._silent_event_ids], _DELIVERY_COUNT_MAX
        )
        for delivery in deliveries:
            if (alert := delivery.certificate.alert).status != "cancelled":
                self._last_alarm_time = alert.expiry_time - PICK_AGE_S_MAX
        self.on_loaded(deliveries)

    def is_interrupted(self, delivery: Delivery) -> bool:
        """Return whether the command of the stored `delivery` may have been killed before it sounded."""
        return self._starting_processes.get(delivery.warning_id, (0, ""))[1] is None

    def get_start_time(self, delivery: Delivery) -> float:
        """Return the monotonic time at which its command started, or infinity if the host has rebooted."""
        return self._start_times.get(delivery.warning_id, math.inf)

    def may_omit_alarm(self, alert: Alert) -> bool:
        """Return whether an earlier boot may have sounded `alert` and left no record of that."""
        recorded_ids = {item.certificate.alert.event_id for item in self.deliveries}
        is_recorded = alert.event_id in recorded_ids or alert.event_id in self._silent_event_ids
        return not is_recorded and alert.expiry_time >= self._last_alarm_time

    def add_silent_event(self, event_id: str) -> None:
        """Record a cancelled event that has not sounded."""
        self._silent_event_ids.append(event_id)
        self._has_changed.set()

    def add_starting_alarm(self, delivery: Delivery, process_id: int) -> None:
        """Until `confirm_alarm`, a later boot counts it as sounded only if `process_id` is still running."""
        self._starting_processes[delivery.warning_id] = process_id, read_process_identity(process_id)
        self._start_times[delivery.warning_id] = time.monotonic()
        self.add_delivery(delivery)

    def confirm_alarm(self, warning_id: str) -> None:
        if self._starting_processes.pop(warning_id, None) is not None:
            self._has_changed.set()

    def add_delivery(self, delivery: Delivery) -> None:
        self.deliveries.append(delivery)
        self._has_changed.set()

    def set_failure(self, failure: str | None) -> None:
        self._has_command_run = True
        if failure != self.failure:
            self.failure = failure
            self._has_changed.set()

    async def run_writer(self) -> None:
        """Save the history after each change, until cancelled."""
        if self._load_task is not None:
            await self._load_task
        while await self._has_changed.wait():
            self._has_changed.clear()
            for records in (self._starting_processes, self._start_times):
                for warning_id in records.keys() - {item.warning_id for item in self.deliveries}:
                    del records[warning_id]
            silent_ids = list(self._silent_event_ids)
            content = msgspec.msgpack.encode(
                _Content(
                    list(self.deliveries),
                    self.failure,
                    silent_ids,
                    self._starting_processes,
                    read_boot_id(),
                    self._start_times,
                )
            )
            try:
                await run_in_daemon_thread(partial(replace_file, self.path, content, mode=0o600))
            except OSError as error:
                _logger.warning("cannot write %s: %s", self.path, error)
