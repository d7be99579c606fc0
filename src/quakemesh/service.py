"""Runs a long-lived component as the main task of a process."""

import asyncio
import contextlib
import logging
import signal
from collections.abc import Coroutine
from typing import Any

import uvloop


def run_service(service: Coroutine[Any, Any, None], log_level: int = logging.INFO) -> None:
    """Run `service` on uvloop until it returns. SIGINT and SIGTERM cancel it, so that it can clean up."""

    async def run_until_signal() -> None:
        task = asyncio.create_task(service)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    logging.basicConfig(level=log_level, format="%(asctime)s %(levelname)s %(name)s %(message)s")
    uvloop.run(run_until_signal())
