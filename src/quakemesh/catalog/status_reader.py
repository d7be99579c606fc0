"""Reads the cursors for the nodes whose upload is a retry."""

import asyncio

from quakemesh.catalog.context import Catalog
from quakemesh.catalog.node_store import NodeStatus, select_node_statuses


class StatusReader:
    """Concurrent callers share a query. One for each retry would cost more than the upload that timed out."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._query_lock = asyncio.Lock()
        self._node_indexes: set[int] = set()
        self._next_query: asyncio.Task[dict[int, NodeStatus]] | None = None

    async def read_status(self, node_index: int) -> NodeStatus | None:
        """Return the result of a query that begins after this call."""
        self._node_indexes.add(node_index)
        self._next_query = self._next_query or asyncio.create_task(self._run_query())
        return (await asyncio.shield(self._next_query)).get(node_index)

    async def _run_query(self) -> dict[int, NodeStatus]:
        async with self._query_lock:
            node_indexes, self._node_indexes, self._next_query = self._node_indexes, set(), None
            statuses = await self._catalog.read(select_node_statuses, node_indexes)
        return {status.node_index: status for status in statuses}
