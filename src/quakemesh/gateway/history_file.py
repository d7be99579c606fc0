"""Keeps a gateway's history across restarts. A failed or stalled disk delays no alert."""

import asyncio
import logging
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.atomic_file import replace_file
from quakemesh.gateway.feed import FeedState, PublishUpdate, Update
from quakemesh.gateway.history import RestoredDelivery, RestoredExplanation, WithheldAlert
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.explanations import SignedExplanation

_logger = logging.getLogger(__name__)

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
        try:
            await self._restore_history()
        except FileNotFoundError:
            pass
        except (OSError, ValueError, msgspec.DecodeError) as error:
            _logger.warning("cannot read %s: %r", self._path, error)
        history = self._state.history
        while await self._has_changed.wait():
            self._has_changed.clear()
            tables = (history.deliveries, history.explanations.values(), history.withheld.values())
            content = msgspec.msgpack.encode([list(table) for table in tables])
            try:
                await run_in_daemon_thread(partial(replace_file, self._path, content, mode=0o600))
            except OSError as error:
                _logger.warning("cannot write %s: %s", self._path, error)

    async def _restore_history(self) -> None:
        content = await run_in_daemon_thread(self._path.read_bytes)
        deliveries, explanations, withheld_alerts = msgspec.msgpack.decode(content, type=_Content)
        for withheld in withheld_alerts:
            self._publish(withheld)
        for delivery in deliveries:
            self._publish(RestoredDelivery(delivery.certificate, delivery.warning_id))
        for explanation in explanations:
            self._publish(RestoredExplanation(explanation.explanation, explanation.signature))
