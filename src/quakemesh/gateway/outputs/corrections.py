"""Keeps a gateway that has missed the correction of an explanation from sending the earlier text after it."""

import asyncio
import contextlib
from collections.abc import Sequence

import aiohttp
import msgspec
from aiohttp.http import HttpProcessingError

from quakemesh.errors import VerificationError
from quakemesh.gateway.api import ALERTS_PATH, REPLAY_DURATION_S
from quakemesh.gateway.connector import create_connector
from quakemesh.gateway.feed import FeedState, PublishUpdate
from quakemesh.gateway.subscription import read_events
from quakemesh.protocol.explanations import SignedExplanation, verify_explanation
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import WarningState

READ_DURATION_S = 2.0
RETRY_INTERVAL_S = 10.0

_READ_ERRORS = (aiohttp.ClientError, HttpProcessingError, TimeoutError, ValueError)


class CorrectionFetcher:
    """Holds the explanations from before the process, until it has read those of the gateways at `urls`."""

    def __init__(self, urls: Sequence[str], state: FeedState, publish: PublishUpdate) -> None:
        self._urls = urls
        self._state = state
        self._publish = publish
        self._start_uptime_s = get_uptime_s()
        self._is_needed = asyncio.Event()
        self._has_fetched = not urls

    def may_explain(self, warning: WarningState) -> bool:
        assert warning.explanation is not None
        age_s = self._state.get_time() - warning.explanation.explanation.issued_time
        if self._has_fetched or age_s < get_uptime_s() - self._start_uptime_s:
            return True
        self._is_needed.set()
        return False

    async def run(self) -> None:
        await self._is_needed.wait()
        async with aiohttp.ClientSession(connector=create_connector()) as session:
            urls, end_time = list(self._urls), get_uptime_s() + REPLAY_DURATION_S
            # A gateway that answers only later may have a correction, which then follows the earlier text.
            while urls and get_uptime_s() < end_time:
                results = await asyncio.gather(*(self._read_stream(session, url) for url in urls))
                self._has_fetched = True
                if urls := [url for url, has_read in zip(urls, results, strict=True) if not has_read]:
                    await asyncio.sleep(RETRY_INTERVAL_S)

    async def _read_stream(self, session: aiohttp.ClientSession, url: str) -> bool:
        """Return whether the gateway has sent any explanation. They end the replay of a stream."""
        has_explanation = False
        with contextlib.suppress(*_READ_ERRORS):
            async with (
                asyncio.timeout(READ_DURATION_S),
                session.get(url.rstrip("/") + ALERTS_PATH) as response,
            ):
                async for event_type, data in read_events(response.content):
                    if event_type == "explanation" and self._state.keys is not None:
                        with contextlib.suppress(msgspec.DecodeError, VerificationError):
                            signed = msgspec.json.decode(data, type=SignedExplanation)
                            verify_explanation(self._state.keys.current_key, signed, self._state.get_time())
                            self._publish(signed)
                            has_explanation = True
        return has_explanation
