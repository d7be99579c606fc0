"""The datagrams that a busy member has read from its socket, and has not handled yet.

A quake's reports can queue for seconds. A certificate or a vote overtakes them. So do probes and
acknowledgements, whose delay would start a failover that adds to the load.
"""

from collections import deque

from quakemesh.protocol import messages, wire
from quakemesh.protocol.roster import Address

DATAGRAM_COUNT_MAX = 2000

_BULK_TAGS = frozenset(
    message_type.__struct_config__.tag
    for message_type in (
        messages.PickReport,
        messages.Summary,
        messages.Proposal,
        messages.Poll,
        messages.Heartbeat,
        messages.Inventory,
    )
)


class Inbox:
    """Each of the two queues keeps its order and has its own limit, so reports displace no certificate."""

    def __init__(self) -> None:
        self._urgent: deque[tuple[bytes, Address]] = deque()
        self._bulk: deque[tuple[bytes, Address]] = deque()

    def __len__(self) -> int:
        return len(self._urgent) + len(self._bulk)

    def add_datagram(self, payload: bytes, source: Address) -> None:
        queue = self._bulk if wire.peek_message_tag(payload) in _BULK_TAGS else self._urgent
        if len(queue) < DATAGRAM_COUNT_MAX:
            queue.append((payload, source))

    def pop_datagram(self) -> tuple[bytes, Address]:
        return (self._urgent or self._bulk).popleft()

    def clear(self) -> None:
        self._urgent.clear()
        self._bulk.clear()
