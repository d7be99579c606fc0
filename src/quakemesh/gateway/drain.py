"""Moves a gateway's pages to others before it stops. It serves them until each has its new stream."""

import asyncio
import logging
import math

from quakemesh.gateway.feed import DrainUpdate, FeedState, PublishUpdate
from quakemesh.uptime import get_uptime_s

MOVES_PER_S = 150
"""For each worker. The handshakes take about a sixth of a core at the other gateways."""
GRACE_S = 20.0
"""For a page whose first choice of a replacement does not answer."""
_POLL_INTERVAL_S = 0.1

_logger = logging.getLogger(__name__)


async def drain_gateway(worker_stream_count: float, state: FeedState, publish: PublishUpdate) -> None:
    """Return when the gateway may stop, which is never while an alert is live."""
    duration_s = math.ceil(worker_stream_count / MOVES_PER_S)
    _logger.info("draining: this gateway stops in %g s", duration_s + GRACE_S)
    publish(DrainUpdate(duration_s))
    await asyncio.sleep(duration_s + GRACE_S)
    while any(item.is_live(get_uptime_s()) for warning in state.warnings for item in warning.versions):
        await asyncio.sleep(_POLL_INTERVAL_S)
