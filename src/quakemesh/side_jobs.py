"""Keeps an error in a member's housekeeping from ending the process, and with it the warnings."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterator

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


@contextlib.contextmanager
def log_exception(message: str) -> Iterator[None]:
    """Suppress any exception, and log it at most once in `RESTART_DELAY_S` for each constant `message`."""
    try:
        yield
    except Exception:
        if time.monotonic() - _log_times.get(message, -math.inf) >= RESTART_DELAY_S:
            _log_times[message] = time.monotonic()
            _logger.exception(message)
