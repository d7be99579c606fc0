"""Reads many topics of an ntfy server in few requests, so that a long round trip does not add up."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence

import msgspec

_TOPIC_COUNT_MAX = 100
"""For each request. Its path then fits the 8 KiB that proxies allow."""
_COLLECTION_DELAY_S = 0.01


class TopicEvent(msgspec.Struct):
    event: str
    time: float = 0.0
    expires: float = 0.0
    sequence_id: str = ""
    title: str = ""
    message: str = ""
    priority: int = 3
    topic: str = ""


def join_topic_names(names: Sequence[str]) -> list[str]:
    """Return the first path segment of each request."""
    starts = range(0, len(names), _TOPIC_COUNT_MAX)
    return [",".join(names[start : start + _TOPIC_COUNT_MAX]) for start in starts]


class PollBatcher:
    """`poll` takes a result of `join_topic_names`. One batch is read at a time, while the next collects."""

    def __init__(self, poll: Callable[[str], Awaitable[list[TopicEvent]]]) -> None:
        self._poll = poll
        self._lock = asyncio.Lock()
        self._names: dict[str, None] = {}
        self._task: asyncio.Task[dict[str, list[TopicEvent]]] | None = None

    async def read_topic(self, name: str) -> list[TopicEvent]:
        self._names[name] = None
        self._task = self._task or asyncio.create_task(self._read_batch())
        return (await asyncio.shield(self._task)).get(name, [])

    async def _read_batch(self) -> dict[str, list[TopicEvent]]:
        await asyncio.sleep(_COLLECTION_DELAY_S)
        async with self._lock:
            names, self._names, self._task = list(self._names), {}, None
            results = await asyncio.gather(*map(self._poll, join_topic_names(names)))
        events = defaultdict(list)
        for result in results:
            # ntfy 2.21 shuffles the events of one second. An alarm precedes what ends it.
            for event in sorted(result, key=lambda item: (item.time, -item.priority)):
                events[event.topic].append(event)
        return events
