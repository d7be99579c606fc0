"""Error handling that all live sensor inputs share."""

import asyncio
import contextlib
import logging
import math
import socket
import time
from collections.abc import AsyncGenerator, Callable

from quakemesh.seismology.types import SampleBlock

BlockStream = AsyncGenerator[SampleBlock, None]

RETRY_DELAY_S_MIN = 0.25
RETRY_DELAY_S_MAX = 2.0
KEEPALIVE_SOCKET_OPTIONS = (
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 60),
)
"""A server that has lost its power resets the connection only in answer to a packet, such as a probe."""
UNIX_TIME_MAX = 2**32

_WARNING_INTERVAL_S = 60.0

_logger = logging.getLogger(__name__)


class ReceiptDatedBlock(SampleBlock, frozen=True):
    """A block whose device gave only whole seconds. A loss or a delay can misdate it by one block."""


class WarningLog:
    """Logs at most one warning a minute, because a misconfigured sensor fails on every sample."""

    def __init__(self, source_name: str) -> None:
        self._source_name = source_name
        self._next_time = -math.inf

    def log_warning(self, cause: object) -> None:
        if time.monotonic() >= self._next_time:
            self._next_time = time.monotonic() + _WARNING_INTERVAL_S
            _logger.warning("%s: %.300s", self._source_name, cause)


async def stream_with_reconnect(
    source_name: str, connect: Callable[[], BlockStream], error_types: tuple[type[Exception], ...]
) -> BlockStream:
    """Yield the blocks of `connect()`, and call it again with exponential backoff when it fails or ends."""
    warning_log = WarningLog(source_name)
    delay_s = RETRY_DELAY_S_MIN
    while True:
        try:
            async with contextlib.aclosing(connect()) as blocks:
                async for block in blocks:
                    delay_s = RETRY_DELAY_S_MIN
                    yield block
        except error_types as error:
            # A connection that fails to close during cancellation replaces the CancelledError with its own.
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError from error
            warning_log.log_warning(f"reconnecting after {type(error).__name__}: {error}")
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, RETRY_DELAY_S_MAX)


def compute_start_time(end_time: float, sample_count: int, sample_rate_hz: float) -> float:
    """Return the time of a block's first sample from that of its last."""
    return end_time - (sample_count - 1) / sample_rate_hz
