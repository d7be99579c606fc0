"""Keeps an error in a member's housekeeping from ending the process, and with it the warnings."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable

from quakemesh.errors import InputError

RESTART_DELAY_S = 10.0

_logger = logging.getLogger(__name__)
_log_times: dict[str, float] = {}


async def run_with_restart(run_job: Callable[[], Awaitable[None]]) -> None:
    """Run a job until it returns or is cancelled. Only an `InputError`, which is deliberate, is raised."""
    while True:
        try:
            return await run_job()
        except InputError:
            raise
        except Exception:
            _logger.exception("restarting a failed periodic job")
        await asyncio.sleep(RESTART_DELAY_S)


class log_exception:  # noqa: N801 - named like the context managers of `contextlib`, which cost five times more.
    """Suppress any exception, and log it at most once in `RESTART_DELAY_S` for each constant `message`."""

    def __init__(self, message: str) -> None:
        self._message = message

    def __enter__(self) -> None:
        pass

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> bool:
        if not isinstance(error, Exception):
            return False
        if time.monotonic() - _log_times.get(self._message, -math.inf) >= RESTART_DELAY_S:
            _log_times[self._message] = time.monotonic()
            _logger.error(self._message, exc_info=error)
        return True
