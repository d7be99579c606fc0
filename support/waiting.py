"""Waits for conditions and tasks. The timeout only ends a failed test, so it is long."""

import asyncio
import contextlib
import inspect
import socket
import time

TIMEOUT_S = 60

_POLL_INTERVAL_S = 0.01
_PROCESS_POLL_INTERVAL_S = 0.1
_PROCESS_TIMEOUT_S = 120


async def wait_until(predicate, timeout_s=TIMEOUT_S):
    """Return the first true result of `predicate`, which may return an awaitable."""
    deadline = time.monotonic() + timeout_s
    while True:
        result = predicate()
        if inspect.isawaitable(result):
            result = await result
        if result:
            return result
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        await asyncio.sleep(_POLL_INTERVAL_S)


async def poll_until(predicate, description, timeout_s=_PROCESS_TIMEOUT_S):
    """Return the first true result of `predicate`, which queries another process. An OSError counts as false.

    It blocks and costs that process CPU time, so it runs in a thread and infrequently.
    """
    try:
        async with asyncio.timeout(timeout_s):
            while True:
                with contextlib.suppress(OSError):
                    if result := await asyncio.to_thread(predicate):
                        return result
                await asyncio.sleep(_PROCESS_POLL_INTERVAL_S)
    except TimeoutError:
        raise AssertionError(f"waited {timeout_s:g} s for {description}") from None


async def wait_for_port(port):
    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    await wait_until(is_listening)


async def cancel_task(task):
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
