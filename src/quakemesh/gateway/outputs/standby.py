"""Keeps the gateways that write to one topic from sending each message twice.

Each gateway reads the topic and announces itself there. The last to do so is the primary, and sends at once.
The others wait, and send only what has not appeared. The roles outlast a lost connection. A gateway that
cannot read the topic sees nothing appear, so a failure can repeat a message but never loses one. One that
starts reads the recent messages first, so that it does not repeat its own either.
"""

import asyncio
import random
import secrets
import time
from collections.abc import Awaitable, Callable, Hashable
from typing import Literal

from cachetools import LRUCache

from quakemesh.gateway.history import EVENT_COUNT_MAX
from quakemesh.waiting import wait_for_event

DELAY_RANGE_S = (0.7, 1.2)
"""The delay is random, so that two standbys seldom take over together."""

_DELAY_SEED = secrets.token_hex(8)


class Standby:
    def __init__(self) -> None:
        self.gateway_id = secrets.token_hex(8)
        self.primary_id = self.gateway_id
        self._has_new_key = asyncio.Event()
        self.has_history = asyncio.Event()
        self._history_deadline = 0.0
        self._sent_keys: LRUCache[Hashable, None] = LRUCache(4 * EVENT_COUNT_MAX)

    @property
    def is_primary(self) -> bool:
        return self.primary_id == self.gateway_id

    def expect_history(self) -> None:
        """Hold messages until `has_history` is set, but no longer than a standby would."""
        self.has_history.clear()
        self._history_deadline = time.monotonic() + DELAY_RANGE_S[1]

    def record_message(self, key: Hashable) -> None:
        self._sent_keys[key] = None
        self._has_new_key.set()

    def forget_message(self, key: Hashable) -> None:
        self._sent_keys.pop(key, None)

    def has_message(self, key: Hashable) -> bool:
        return key in self._sent_keys

    async def must_send(
        self,
        message_id: str,
        is_sent: Callable[[], bool],
        synchronize: Callable[[bool], Awaitable[None]],
        rank: Literal["first", "second"] | None = None,
    ) -> bool:
        """Wait for this gateway's turn, and return whether the message is still missing.

        `synchronize` makes a round trip to the server, or raises. Its argument is true before a takeover.
        Standbys that agree on their order pass `rank`. Each then leaves the one before it a primary's time.
        """
        await wait_for_event(self.has_history, self._history_deadline - time.monotonic())
        # After an outage, the delay starts when the server answers, as the primary's next attempt does.
        await synchronize(False)
        if not self.is_primary:
            # One delay for all topics, so that they share a request and fall to the same gateway.
            delay_s = random.Random(_DELAY_SEED + message_id).uniform(*DELAY_RANGE_S)
            delays_s = {None: delay_s, "first": DELAY_RANGE_S[0], "second": DELAY_RANGE_S[0] + delay_s}
            deadline = time.monotonic() + delays_s[rank]
            while not is_sent() and time.monotonic() < deadline:
                self._has_new_key.clear()
                await wait_for_event(self._has_new_key, deadline - time.monotonic())
            if not is_sent():
                await synchronize(True)
        return not is_sent()
