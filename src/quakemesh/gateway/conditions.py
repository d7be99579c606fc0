"""Which failures the operator has been told of. They are stored, so that a restart loses no recovery."""

import asyncio
import logging
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.atomic_file import replace_file
from quakemesh.gateway.feed import PublishUpdate
from quakemesh.gateway.notices import OperatorNotice

_logger = logging.getLogger(__name__)


class Conditions:
    def __init__(self, path: Path | None, publish: PublishUpdate) -> None:
        self._path = path
        self._publish = publish
        self._is_failing: dict[str, bool | None] = {}
        """By key. None is a state of an earlier process, whose notice may not have been sent."""
        self._recoveries: dict[str, OperatorNotice] = {}
        """By key. If one still holds, the next process offers it to the outputs that have not sent it."""
        self._has_changed = asyncio.Event()

    def is_change(self, notice: OperatorNotice) -> bool:
        return notice.is_failure != self._is_failing.get(notice.key, False)

    def publish_notice(self, notice: OperatorNotice) -> None:
        self._is_failing[notice.key] = notice.is_failure
        if notice.is_failure:
            self._recoveries.pop(notice.key, None)
        else:
            notice = self._recoveries.setdefault(notice.key, notice)
        self._has_changed.set()
        self._publish(notice)

    async def run(self) -> None:
        """Restore the failing keys and the recoveries, and then save them after each change."""
        if self._path is None:
            return
        try:
            content = await run_in_daemon_thread(self._path.read_bytes)
            for entry in msgspec.json.decode(content, type=list[str | OperatorNotice]):
                if isinstance(entry, str):
                    self._is_failing.setdefault(entry, None)
                elif entry.key not in self._is_failing:
                    self._is_failing[entry.key], self._recoveries[entry.key] = None, entry
        except FileNotFoundError:
            pass
        except (OSError, ValueError, msgspec.DecodeError) as error:
            _logger.warning("cannot read %s: %r", self._path, error)
        while await self._has_changed.wait():
            self._has_changed.clear()
            entries = [self._recoveries.get(key, key) for key in self._is_failing]
            try:
                await run_in_daemon_thread(
                    partial(replace_file, self._path, msgspec.json.encode(entries), mode=0o600)
                )
            except OSError as error:
                _logger.warning("cannot write %s: %s", self._path, error)
