"""Waits that end at a timeout without an exception."""

import asyncio
import contextlib


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> bool:
    """Return whether `event` was set within `timeout_s`."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            return await event.wait()
    return event.is_set()
