"""Tells which partners do not deliver, so that the backups of their pages are not written last.

A gateway that has lost its power, or its upstream, closes no connection. So the watch holds a stream to each
partner, which must repeat every live version that this gateway has.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence

import aiohttp
import msgspec
from cachetools import LRUCache

from quakemesh.gateway import api
from quakemesh.gateway.connector import create_connector
from quakemesh.gateway.feed import PartnersUpdate, PublishUpdate
from quakemesh.gateway.subscription import GATEWAY_ERRORS, read_events
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import AlertVersion, WarningState
from quakemesh.warning.tables import WARNING_COUNT_MAX

ECHO_TIMEOUT_S = 0.3
"""About half of a pass over the first streams, so that promoted backups still end with it."""
_RETRY_DELAY_S = 1.0
_CONNECT_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


class _Echo(msgspec.Struct, array_like=True):
    """The start of a packed alert."""

    event_id: str
    version: int


class PartnerWatch:
    def __init__(self, urls: Sequence[str], publish: PublishUpdate, can_warn: Callable[[], bool]) -> None:
        self._publish = publish
        self._can_warn = can_warn
        self._echoes = {url: LRUCache[str, int](WARNING_COUNT_MAX) for url in urls}
        self._overdue: LRUCache[str, AlertVersion] = LRUCache(WARNING_COUNT_MAX)
        self._ready_urls: set[str] = set()
        self._down_urls: frozenset[str] | None = None

    def expect_echoes(self, state: WarningState) -> None:
        for version in state.versions:
            if self._echoes and version.is_live(get_uptime_s()):
                asyncio.get_running_loop().call_later(ECHO_TIMEOUT_S, self._add_overdue_version, version)

    async def run(self) -> None:
        if not self._echoes:
            return
        self._publish_change()
        timeout = aiohttp.ClientTimeout(connect=_CONNECT_TIMEOUT_S, sock_read=api.HEARTBEAT_TIMEOUT_S)
        async with (
            aiohttp.ClientSession(
                connector=create_connector(), timeout=timeout, raise_for_status=True
            ) as session,
            asyncio.TaskGroup() as tasks,
        ):
            for url in self._echoes:
                tasks.create_task(self._watch_partner(session, url))

    async def _watch_partner(self, session: aiohttp.ClientSession, url: str) -> None:
        while True:
            with contextlib.suppress(*GATEWAY_ERRORS):
                await self._read_stream(session, url)
            self._ready_urls.discard(url)
            self._publish_change()
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _read_stream(self, session: aiohttp.ClientSession, url: str) -> None:
        """No certificate is verified, since an impostor can change only the order of the writes."""
        query = {"format": "packed", "chained": "true"}
        async with session.get(url + api.ALERTS_PATH, params=query, ssl=False) as response:
            async for event_type, data in read_events(response.content):
                if event_type in ("alert", "expired"):
                    echo = msgspec.json.decode(data, type=_Echo)
                    self._echoes[url][echo.event_id] = echo.version
                    if url not in (self._down_urls or ()):
                        continue
                elif event_type == "status":
                    # While neither gateway can warn, the backups here are no better than the first streams.
                    is_ready = msgspec.json.decode(data, type=api.Heartbeat).can_warn or not self._can_warn()
                    (self._ready_urls.add if is_ready else self._ready_urls.discard)(url)
                self._publish_change()

    def _add_overdue_version(self, version: AlertVersion) -> None:
        self._overdue[version.alert.event_id] = version
        self._publish_change()

    def _publish_change(self) -> None:
        alerts = [item.alert for item in list(self._overdue.values()) if item.is_live(get_uptime_s())]
        down_urls = frozenset(
            url
            for url, echoes in self._echoes.items()
            if url not in self._ready_urls
            or any(echoes.get(alert.event_id, -1) < alert.version for alert in alerts)
        )
        if down_urls != self._down_urls:
            self._down_urls = down_urls
            self._publish(PartnersUpdate(down_urls))
            _logger.info("partners that do not deliver: %s", ", ".join(sorted(down_urls)) or "none")
