"""Keeps a receiver's warnings across restarts. A failed or stalled disk delays no alarm."""

import asyncio
import logging
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.atomic_file import replace_file
from quakemesh.protocol.alerts import Certificate
from quakemesh.waiting import wait_for_event
from quakemesh.warning.policy import AppliedState
from quakemesh.warning.state import AlertVersion, WarningState

LOAD_TIMEOUT_S = 0.5

_WRITE_RETRY_DELAY_S = 30.0
_FINAL_WRITE_TIMEOUT_S = 2.0

_logger = logging.getLogger(__name__)


class StoredWarnings(msgspec.Struct, kw_only=True, omit_defaults=True):
    """The content of every receiver's file. `states` must have no deadlines."""

    states: list[WarningState] = []
    applied: dict[str, list[AppliedState]] = {}
    """By the name of the receiver, since a gateway has many."""


class StoredDelivery(msgspec.Struct):
    """A version in the siren and gateway histories of earlier releases."""

    certificate: Certificate
    warning_id: str

    def build_state(self) -> WarningState:
        return WarningState(self.warning_id, (AlertVersion(self.certificate),))


_ContentT = TypeVar("_ContentT", bound=StoredWarnings)


def decode_warnings(data: bytes) -> StoredWarnings:
    return msgspec.msgpack.decode(data, type=StoredWarnings)


class WarningStore(Generic[_ContentT]):
    """While `run` runs, it passes the file to `on_loaded`, and then saves `get_content()` after each change.

    The read can end at any time, so `on_loaded` must merge. A write begins `write_delay_s` after a change, in
    a thread that exists from the start.
    """

    def __init__(
        self,
        path: Path,
        decode: Callable[[bytes], _ContentT],
        on_loaded: Callable[[_ContentT], None],
        get_content: Callable[[], _ContentT],
        write_delay_s: float = 0.0,
    ) -> None:
        self.path = path
        self.is_loaded = asyncio.Event()
        """Also set if the file is absent or invalid."""
        self._decode = decode
        self._on_loaded = on_loaded
        self._get_content = get_content
        self._write_delay_s = write_delay_s
        self._has_changed = asyncio.Event()
        self._data = b""
        self._is_closing = False
        self._is_write_due = threading.Event()

    def mark_changed(self) -> None:
        self._has_changed.set()

    def start_write(self) -> None:
        """Pass the content to the thread now, so that it is saved even if the event loop never runs again."""
        if not self.is_loaded.is_set():
            return self.mark_changed()
        self._has_changed.clear()
        self._data = msgspec.msgpack.encode(self._get_content())
        self._is_write_due.set()

    async def wait_until_loaded(self) -> None:
        """Return after at most `LOAD_TIMEOUT_S`. The read then continues."""
        if not await wait_for_event(self.is_loaded, LOAD_TIMEOUT_S):
            _logger.warning("cannot read %s within %g s", self.path, LOAD_TIMEOUT_S)

    async def run(self) -> None:
        """Once cancelled, write the last changes, for at most `_FINAL_WRITE_TIMEOUT_S`."""
        (writer := threading.Thread(target=self._write_changes, daemon=True)).start()
        try:
            await self._load_file()
            while await self._has_changed.wait():
                await asyncio.sleep(self._write_delay_s)
                self.start_write()
        finally:
            if self._has_changed.is_set():
                self.start_write()
            self._is_closing = True
            self._is_write_due.set()
            # It blocks, because a program that is ending can cancel this task a second time.
            writer.join(_FINAL_WRITE_TIMEOUT_S)

    async def _load_file(self) -> None:
        try:
            content = self._decode(await run_in_daemon_thread(self.path.read_bytes))
        except FileNotFoundError:
            pass
        except (OSError, ValueError, msgspec.DecodeError) as error:
            _logger.warning("cannot read %s: %r", self.path, error)
        else:
            self._on_loaded(content)
        self.is_loaded.set()

    def _write_changes(self) -> None:
        stored_data, is_closing = b"", False
        while not is_closing:
            self._is_write_due.wait(None if stored_data == self._data else _WRITE_RETRY_DELAY_S)
            self._is_write_due.clear()
            is_closing = self._is_closing
            if (data := self._data) != stored_data:
                try:
                    self.path.parent.mkdir(parents=True, exist_ok=True)
                    replace_file(self.path, data, mode=0o600)
                    stored_data = data
                except OSError as error:
                    _logger.warning("cannot write %s: %s", self.path, error)
