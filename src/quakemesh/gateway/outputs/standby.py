"""Keeps the gateways that write to one topic from sending each message twice.

Each gateway reads the topic and announces itself there. The last to do so is the primary, and sends at once.
The others wait, and send only what has not appeared. A gateway that cannot read the topic acts as a primary,
so a failure can repeat a message but never loses one. One that starts reads the recent messages first, so
that it does not repeat its own either.
"""

import asyncio
import random
import secrets
import time
from collections.abc import Hashable, Iterable

from cachetools import LRUCache

from quakemesh.gateway.history import EVENT_COUNT_MAX
from quakemesh.waiting import wait_for_event

DELAY_RANGE_S = (0.7, 1.2)
"""The delay is random, so that two standbys seldom take over together."""


class Standby:
    def __init__(self) -> None:
        self.gateway_id = secrets.token_hex(8)
        self.primary_id = self.gateway_id
        self.is_reading = False
        self.has_history = asyncio.Event()
        self._history_deadline = 0.0
        self._sent_keys: LRUCache[Hashable, None] = LRUCache(4 * EVENT_COUNT_MAX)

    @property
    def is_primary(self) -> bool:
        return self.primary_id == self.gateway_id or not self.is_reading

    def expect_history(self) -> None:
        """Hold messages until `has_history` is set, but no longer than a standby would."""
        self.has_history.clear()
        self._history_deadline = time.monotonic() + DELAY_RANGE_S[1]

    def record_message(self, key: Hashable) -> None:
        self._sent_keys[key] = None

    async def must_send(self, keys: Iterable[Hashable]) -> bool:
        """Wait for this gateway's turn, and return whether the topic has no message with any of `keys`."""
        await wait_for_event(self.has_history, self._history_deadline - time.monotonic())
        if not self.is_primary:
            await asyncio.sleep(random.uniform(*DELAY_RANGE_S))
        return not any(key in self._sent_keys for key in keys)
