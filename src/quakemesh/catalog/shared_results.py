"""Lets the many requests that follow a quake share the computation of each event's summaries."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

from cachetools import LRUCache

from quakemesh.catalog.context import Catalog

_SMALL_NODE_COUNT_MAX, _CITY_NODE_COUNT = 1000, 38_000
_RESULT_COUNT_MAX = 8

_ResultT = TypeVar("_ResultT")


class SharedResults(Generic[_ResultT]):
    """A result lasts `city_lifetime_s` in a city. In a small network, only concurrent requests share it."""

    def __init__(self, catalog: Catalog, city_lifetime_s: float) -> None:
        self._lifetime_s_per_node = city_lifetime_s / (_CITY_NODE_COUNT - _SMALL_NODE_COUNT_MAX)
        self._catalog = catalog
        self._results: LRUCache[Hashable, tuple[float, asyncio.Task[_ResultT]]] = LRUCache(_RESULT_COUNT_MAX)

    async def fetch_result(
        self, key: Hashable, compute: Callable[[], Coroutine[Any, Any, _ResultT]]
    ) -> _ResultT:
        now = time.monotonic()
        expiry_time, task = self._results.get(key, (0.0, None))
        if task is None or (task.done() and now > expiry_time):
            task = asyncio.create_task(compute())
            lifetime_s = self._lifetime_s_per_node * (len(self._catalog.roster) - _SMALL_NODE_COUNT_MAX)
            self._results[key] = now + lifetime_s, task
        return await asyncio.shield(task)
