"""Keeps the formatting and writing of routine log lines out of a warning's first seconds."""

import asyncio
import logging
from collections.abc import Mapping

_RECORD_COUNT_MAX = 64


class DeferredLog:
    """A line has the time of its `add_info` call. The lines keep their order."""

    def __init__(self, logger: logging.Logger) -> None:
        self._logger = logger
        self._records: list[logging.LogRecord] = []
        self._timer: asyncio.TimerHandle | None = None

    def add_info(self, message: str, fields: Mapping[str, object], delay_s: float) -> None:
        """Write the line within `delay_s`."""
        logger = self._logger
        if not logger.isEnabledFor(logging.INFO):
            return
        self._records.append(
            logger.makeRecord(logger.name, logging.INFO, "", 0, message, (), None, extra=fields)
        )
        if not delay_s or len(self._records) >= _RECORD_COUNT_MAX:
            self.flush()
        elif self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(delay_s, self.flush)

    def flush(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        records, self._records, self._timer = self._records, [], None
        for record in records:
            self._logger.handle(record)
