"""What the siren has done, kept on disk so that a restart neither repeats a warning nor hides a failure.

Best effort: if the disk has failed, the siren may sound twice, but it never waits or stays silent.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.atomic_file import replace_file
from quakemesh.mesh.effects import Delivery

_FILE_NAME = "siren-history.msgpack"
_DELIVERY_COUNT_MAX = 64
_LOAD_TIMEOUT_S = 0.5

_logger = logging.getLogger(__name__)


class _Content(msgspec.Struct):
    deliveries: list[Delivery]
    failure: str | None = None


class SirenHistory:
    def __init__(self, data_directory: Path) -> None:
        self.path = data_directory / _FILE_NAME
        self.deliveries: deque[Delivery] = deque(maxlen=_DELIVERY_COUNT_MAX)
        self.failure: str | None = None
        self.is_missing = False
        """Whether the file is absent, unreadable or still being read."""
        self._has_changed = asyncio.Event()
        self._load_task: asyncio.Task[None] | None = None
        self.on_loaded: Callable[[list[Delivery]], None] = lambda _deliveries: None

    async def load_deliveries(self) -> None:
        """If the disk is slow, return early. The read continues, and ends with a call of `on_loaded`."""
        self.is_missing = True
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
        if not self._has_changed.is_set():
            self.failure = stored.failure
        self.deliveries = deque([*stored.deliveries, *self.deliveries], _DELIVERY_COUNT_MAX)
        self.is_missing = False
        self.on_loaded(stored.deliveries)

    def add_delivery(self, delivery: Delivery) -> None:
        self.deliveries.append(delivery)
        self._has_changed.set()

    def set_failure(self, failure: str | None) -> None:
        if failure != self.failure:
            self.failure = failure
            self._has_changed.set()

    async def run_writer(self) -> None:
        """Save the history after each change, until cancelled."""
        if self._load_task is not None:
            await self._load_task
        while await self._has_changed.wait():
            self._has_changed.clear()
            content = msgspec.msgpack.encode(_Content(list(self.deliveries), self.failure))
            try:
                await run_in_daemon_thread(partial(replace_file, self.path, content, mode=0o600))
            except OSError as error:
                _logger.warning("cannot write %s: %s", self.path, error)
