"""Runs a long-lived component as the main task of a process."""

import asyncio
import contextlib
import logging
import signal
import time
from collections.abc import AsyncIterator, Coroutine
from typing import Any

import uvloop
from logfmter.formatter import Logfmter

from quakemesh.background_log import BackgroundLogHandler
from quakemesh.errors import InputError


def configure_logging() -> None:
    """Log to standard error in logfmt, one record a line. The items of a call's `extra` become fields."""
    mapping = {"time": "asctime", "level": "levelname", "logger": "name"}
    formatter = Logfmter(keys=list(mapping), mapping=mapping)
    formatter.converter = time.gmtime
    formatter.default_time_format, formatter.default_msec_format = "%Y-%m-%dT%H:%M:%S", "%s.%03dZ"
    handler = BackgroundLogHandler()
    handler.setFormatter(formatter)
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)


@contextlib.asynccontextmanager
async def open_task_group() -> AsyncIterator[asyncio.TaskGroup]:
    """Open a task group that raises a task's `InputError` itself, and not an `ExceptionGroup`."""
    try:
        async with asyncio.TaskGroup() as tasks:
            yield tasks
    except ExceptionGroup as errors:
        # Before Python 3.11.4, as in Debian 12, `except*` would wrap the error in a group again.
        error: BaseException | None = errors.subgroup(InputError)
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error or errors from None


def run_service(service: Coroutine[Any, Any, None]) -> None:
    """Run `service` on uvloop until it returns. SIGINT and SIGTERM cancel it, so that it can clean up."""

    async def run_until_signal() -> None:
        task = asyncio.create_task(service)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    configure_logging()
    uvloop.run(run_until_signal())
