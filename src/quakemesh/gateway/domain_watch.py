"""Tells which failure domains do not deliver, so that the backups of their pages are not written last.

A domain that has lost its power, or its upstream, closes no connection. So the watch holds a stream to one of
each domain's gateways, which must repeat every live version that this gateway has.
"""

import asyncio
import contextlib
import logging
import random
from collections.abc import Sequence

import aiohttp
import msgspec
from cachetools import LRUCache

from quakemesh.gateway import api
from quakemesh.gateway.config import DomainConfig
from quakemesh.gateway.connector import create_connector
from quakemesh.gateway.feed import DomainsUpdate, PublishUpdate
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


class DomainWatch:
    def __init__(self, domains: Sequence[DomainConfig], publish: PublishUpdate) -> None:
        self._domains = domains
        self._publish = publish
        self._echoes = {domain.name: LRUCache[str, int](WARNING_COUNT_MAX) for domain in domains}
        self._overdue: LRUCache[str, AlertVersion] = LRUCache(WARNING_COUNT_MAX)
        self._ready_names: set[str] = set()
        self._down_names: frozenset[str] | None = None

    def expect_echoes(self, state: WarningState) -> None:
        for version in state.versions:
            if self._domains and version.is_live(get_uptime_s()):
                asyncio.get_running_loop().call_later(ECHO_TIMEOUT_S, self._add_overdue_version, version)

    async def run(self) -> None:
        if not self._domains:
            return
        self._publish_change()
        timeout = aiohttp.ClientTimeout(connect=_CONNECT_TIMEOUT_S, sock_read=api.HEARTBEAT_TIMEOUT_S)
        async with (
            aiohttp.ClientSession(
                connector=create_connector(), timeout=timeout, raise_for_status=True
            ) as session,
            asyncio.TaskGroup() as tasks,
        ):
            for domain in self._domains:
                tasks.create_task(self._watch_domain(session, domain))

    async def _watch_domain(self, session: aiohttp.ClientSession, domain: DomainConfig) -> None:
        while True:
            for url in random.sample(domain.urls, len(domain.urls)):
                with contextlib.suppress(*GATEWAY_ERRORS):
                    await self._read_stream(session, domain, url)
                was_ready = domain.name in self._ready_names
                self._ready_names.discard(domain.name)
                self._publish_change()
                await asyncio.sleep(0 if was_ready and len(domain.urls) > 1 else _RETRY_DELAY_S)

    async def _read_stream(self, session: aiohttp.ClientSession, domain: DomainConfig, url: str) -> None:
        """No certificate is verified, since an impostor can change only the order of the writes."""
        query = {"format": "packed", "relay": "true"}
        async with session.get(url.rstrip("/") + api.ALERTS_PATH, params=query, ssl=False) as response:
            async for event_type, data in read_events(response.content):
                if event_type in ("alert", "expired"):
                    echo = msgspec.json.decode(data, type=_Echo)
                    self._echoes[domain.name][echo.event_id] = echo.version
                elif event_type == "status":
                    can_warn = msgspec.json.decode(data, type=api.Heartbeat).can_warn
                    if not can_warn and len(domain.urls) > 1:
                        return
                    (self._ready_names.add if can_warn else self._ready_names.discard)(domain.name)
                self._publish_change()

    def _add_overdue_version(self, version: AlertVersion) -> None:
        self._overdue[version.alert.event_id] = version
        self._publish_change()

    def _publish_change(self) -> None:
        alerts = [item.alert for item in list(self._overdue.values()) if item.is_live(get_uptime_s())]
        down_names = frozenset(
            name
            for name, echoes in self._echoes.items()
            if name not in self._ready_names
            or any(echoes.get(alert.event_id, -1) < alert.version for alert in alerts)
        )
        if down_names != self._down_names:
            self._down_names = down_names
            self._publish(DomainsUpdate(down_names))
            _logger.info("failure domains that do not deliver: %s", ", ".join(sorted(down_names)) or "none")
