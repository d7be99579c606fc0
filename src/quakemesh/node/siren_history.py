"""The deliveries for which a siren command ran, kept on disk so that a restart does not repeat them.

Best effort: if the disk has failed, the siren may sound twice, but it never waits or stays silent.
"""

import asyncio
import logging
from collections import deque
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.formats.atomic_file import replace_file
from quakemesh.mesh.effects import Delivery
from quakemesh.node.daemon_thread import run_in_daemon_thread

_FILE_NAME = "siren-history.msgpack"
_DELIVERY_COUNT_MAX = 8
_LOAD_TIMEOUT_S = 0.5

_logger = logging.getLogger(__name__)


class SirenHistory:
    def __init__(self, data_directory: Path) -> None:
        self.path = data_directory / _FILE_NAME
        self.deliveries: deque[Delivery] = deque(maxlen=_DELIVERY_COUNT_MAX)
        self._has_changed = asyncio.Event()

    async def load_deliveries(self) -> None:
        try:
            content = await asyncio.wait_for(run_in_daemon_thread(self.path.read_bytes), _LOAD_TIMEOUT_S)
            self.deliveries.extend(msgspec.msgpack.decode(content, type=list[Delivery]))
        except FileNotFoundError:
            pass
        except (OSError, ValueError, msgspec.DecodeError) as error:
            _logger.warning("cannot read %s: %r", self.path, error)

    def add_delivery(self, delivery: Delivery) -> None:
        self.deliveries.append(delivery)
        self._has_changed.set()

    async def run_writer(self) -> None:
        """Save the deliveries after each change, until cancelled."""
        while await self._has_changed.wait():
            self._has_changed.clear()
            content = msgspec.msgpack.encode(list(self.deliveries))
            try:
                await run_in_daemon_thread(partial(replace_file, self.path, content, mode=0o600))
            except OSError as error:
                _logger.warning("cannot write %s: %s", self.path, error)
