"""Keeps a gateway's history across restarts. A failed or stalled disk delays no alert."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.atomic_file import replace_file
from quakemesh.gateway.feed import FeedState, PublishUpdate, Update
from quakemesh.gateway.history import RestoredDelivery, RestoredExplanation, WithheldAlert
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.waiting import wait_for_event

_logger = logging.getLogger(__name__)

_WRITE_RETRY_DELAY_S = 30.0
_FINAL_WRITE_TIMEOUT_S = 2.0

_Content = tuple[list[Delivery], list[SignedExplanation], list[WithheldAlert]]


class HistoryFile:
    """Restores the history through `publish`, and then saves that of `state` after each change."""

    def __init__(self, path: Path, state: FeedState, publish: PublishUpdate) -> None:
        self._path = path
        self._state = state
        self._publish = publish
        self._has_changed = asyncio.Event()

    def publish_update(self, update: Update) -> None:
        if isinstance(update, Delivery | SignedExplanation | WithheldAlert):
            self._has_changed.set()

    async def run(self) -> None:
        await _restore_file(self._path, self._restore_history)
        await _save_changes(self._path, self._has_changed, self._list_tables)

    def _list_tables(self) -> _Content:
        history = self._state.history
        return history.deliveries, list(history.explanations.values()), list(history.withheld.values())

    def _restore_history(self, content: bytes) -> None:
        deliveries, explanations, withheld_alerts = msgspec.msgpack.decode(content, type=_Content)
        for withheld in withheld_alerts:
            self._publish(withheld)
        for delivery in deliveries:
            self._publish(RestoredDelivery(delivery.certificate, delivery.warning_id))
        for explanation in explanations:
            self._publish(RestoredExplanation(explanation.explanation, explanation.signature))


async def _restore_file(path: Path, restore_content: Callable[[bytes], None]) -> None:
    try:
        restore_content(await run_in_daemon_thread(path.read_bytes))
    except FileNotFoundError:
        pass
    except (OSError, ValueError, msgspec.DecodeError) as error:
        _logger.warning("cannot read %s: %r", path, error)


async def _save_changes(path: Path, has_changed: asyncio.Event, get_value: Callable[[], object]) -> None:
    """Once cancelled, write the last changes, for at most `_FINAL_WRITE_TIMEOUT_S`."""

    async def write_changes() -> bool:
        async with lock:
            if not has_changed.is_set():
                return True
            has_changed.clear()
            content = msgspec.msgpack.encode(get_value())
            try:
                await run_in_daemon_thread(partial(replace_file, path, content, mode=0o600))
            except OSError as error:
                _logger.warning("cannot write %s: %s", path, error)
                return False
            return True

    lock = asyncio.Lock()
    try:
        while await has_changed.wait():
            # The thread cannot be cancelled, so `lock` stays held until it ends.
            if not await asyncio.shield(write_changes()):
                await wait_for_event(has_changed, _WRITE_RETRY_DELAY_S)
                has_changed.set()
    finally:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(write_changes(), _FINAL_WRITE_TIMEOUT_S)
