"""The state that the catalog's request handlers and background tasks share."""

import asyncio
import time
from collections.abc import Callable

import sqlalchemy as sa
from aiohttp import web
from cachetools import TTLCache
from prometheus_client import CollectorRegistry, ProcessCollector

from quakemesh.catalog.audit_log import OperatorAction
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import ArgumentsT, Database, ResultT
from quakemesh.catalog.health_check import HealthCheck
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload_encryption import CatalogKeys

_RECENT_ACTION_COUNT_MAX = 4096
_RECENT_ACTION_AGE_S_MAX = 3600.0
_BARRIER_INTERVAL_S = 0.1
_WRITER_COUNT_MAX, _WRITER_TIMEOUT_S = 2, 30.0
_RECORDING_PART_COUNT_MAX = 16_384
_PARTIAL_RECORDING_AGE_S_MAX = 3 * 3600.0


class Catalog:
    def __init__(self, config: CatalogConfig, roster: Roster, database: Database) -> None:
        self.config = config
        self.roster = roster
        """Replaced when `config.roster_file` gets a higher version."""
        self.keys: CatalogKeys = {}
        self.database = database
        self.health_check = HealthCheck(database)
        self.recent_actions: TTLCache[tuple[str, str], None] = TTLCache(
            _RECENT_ACTION_COUNT_MAX, _RECENT_ACTION_AGE_S_MAX
        )
        """The operator names and requests that the audit log already has."""
        self.unsaved_actions: list[OperatorAction] = []
        self.recording_parts: TTLCache[tuple[int, bytes], dict[int, bytes]] = TTLCache(
            _RECORDING_PART_COUNT_MAX, _PARTIAL_RECORDING_AGE_S_MAX, getsizeof=len
        )
        """By node index and digest. A node sends the parts again until the whole recording is stored."""
        self._writer_semaphore = asyncio.Semaphore(_WRITER_COUNT_MAX)
        self._barrier_lock = asyncio.Lock()
        self._barrier_time = 0.0
        self.registry = CollectorRegistry()
        ProcessCollector(registry=self.registry)

    def get_node_id(self, node_index: int) -> str:
        """Raise HTTP 503 if `node_index` was stored by a catalog process with a newer roster."""
        if node_index >= len(self.roster):
            raise web.HTTPServiceUnavailable(text=f"roster version {self.roster.version} is out of date")
        return self.roster.get_node_id(node_index)

    async def read(
        self, function: Callable[[sa.Connection, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        """Run `Database.read` in a thread."""
        return await asyncio.to_thread(lambda: self.database.read(function, *arguments))

    async def write(
        self, function: Callable[[sa.Connection, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        """Run `Database.write` in a thread. Waiting callers leave the threads and connections to queries."""
        try:
            async with asyncio.timeout(_WRITER_TIMEOUT_S):
                await self._writer_semaphore.acquire()
        except TimeoutError:
            raise sa.exc.TimeoutError(f"earlier writes took over {_WRITER_TIMEOUT_S:g} s") from None
        try:
            return await asyncio.to_thread(lambda: self.database.write(function, *arguments))
        finally:
            self._writer_semaphore.release()

    async def wait_for_writers(self) -> None:
        """Return once every write that began before this call has ended.

        Callers share the write lock, and take it at a limited rate, so that they cannot delay the uploads.
        """
        call_time = time.monotonic()
        async with self._barrier_lock:
            if self._barrier_time < call_time:
                await asyncio.sleep(self._barrier_time + _BARRIER_INTERVAL_S - time.monotonic())
                self._barrier_time = await self.write(lambda _: time.monotonic())


CATALOG = web.AppKey("catalog", Catalog)
