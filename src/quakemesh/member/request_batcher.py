"""Lets many small HTTP requests share one transaction, or one request to the next server."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from aiohttp import web

_ItemT = TypeVar("_ItemT")
_ResultT = TypeVar("_ResultT")


class RequestBatcher(Generic[_ItemT, _ResultT]):
    def __init__(
        self, store_batch: Callable[[list[_ItemT]], Awaitable[_ResultT]], batch_size_max: int
    ) -> None:
        self._store_batch = store_batch
        self._batch_size_max = batch_size_max
        self._store_lock = asyncio.Lock()
        """A batch stays open until the previous one is stored."""
        self._batch: list[_ItemT] = []
        self._flush_task: asyncio.Task[_ResultT] | None = None

    async def add_items(self, items: list[_ItemT], interval_s: float) -> _ResultT:
        """Return the result of their batch, which is open for `interval_s`, or raise HTTP 429."""
        if len(self._batch) + len(items) > self._batch_size_max:
            raise web.HTTPTooManyRequests(
                text=f"the limit is {self._batch_size_max} items in {interval_s:g} s"
            )
        self._batch += items
        self._flush_task = self._flush_task or asyncio.create_task(self._flush_batch(interval_s))
        return await asyncio.shield(self._flush_task)

    async def _flush_batch(self, delay_s: float) -> _ResultT:
        await asyncio.sleep(delay_s)
        async with self._store_lock:
            batch, self._batch, self._flush_task = self._batch, [], None
            return await self._store_batch(batch)
