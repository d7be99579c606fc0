"""Keeps the review process running."""

import asyncio
import contextlib
import logging
import sys

import msgspec

from quakemesh.catalog.config import CatalogConfig

# The delay limits the restart rate, and at start-up leaves the CPU to the first uploads.
_START_DELAY_S = 2.0

logger = logging.getLogger(__name__)


async def supervise_review(config: CatalogConfig) -> None:
    """Run the review process until cancelled, and restart it if it exits."""
    while True:
        await asyncio.sleep(_START_DELAY_S)
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-P", "-m", "quakemesh.catalog.review", stdin=asyncio.subprocess.PIPE
        )
        assert process.stdin is not None
        try:
            process.stdin.write(msgspec.json.encode(config, enc_hook=str) + b"\n")
            logger.error("restarting the review process: exit_code=%d", await process.wait())
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
