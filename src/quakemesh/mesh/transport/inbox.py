"""The datagrams that a busy member has read from its socket, and has not handled yet."""

from collections import deque

from quakemesh.mesh.transport.priority import Priority, get_priority
from quakemesh.protocol.roster import Address

DATAGRAM_COUNT_MAX = 2000

_STREAK_LENGTH_MAX = 4


class Inbox:
    """Each priority has a queue with its own limit, so a flood of one kind displaces no other.

    After a few datagrams in a row, a queue lets one of a lower priority pass, so a flood starves none either.
    """

    def __init__(self) -> None:
        self._queues: list[deque[tuple[bytes, Address]]] = [deque() for _ in Priority]
        self._streak_lengths = [0] * len(Priority)
        self._count = 0

    def __len__(self) -> int:
        return self._count

    def add_datagram(self, payload: bytes, source: Address) -> bool:
        """Return False if its queue is full."""
        queue = self._queues[get_priority(payload)]
        if has_room := len(queue) < DATAGRAM_COUNT_MAX:
            queue.append((payload, source))
            self._count += 1
        return has_room

    def pop_datagram(self) -> tuple[bytes, Address]:
        remaining_count = self._count
        for priority, queue in enumerate(self._queues):
            remaining_count -= len(queue)
            if queue and not (remaining_count and self._streak_lengths[priority] == _STREAK_LENGTH_MAX):
                self._streak_lengths[priority] = self._streak_lengths[priority] + 1 if remaining_count else 0
                self._count -= 1
                return queue.popleft()
            self._streak_lengths[priority] = 0
        raise IndexError("the inbox is empty")

    def clear(self) -> None:
        for queue in self._queues:
            queue.clear()
        self._count = 0
