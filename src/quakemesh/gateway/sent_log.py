"""Which messages the receivers of a gateway's outputs have accepted, so that a restart repeats none."""

import asyncio

from cachetools import FIFOCache

_KEY_COUNT_MAX = 4096


class SentLog:
    """A key that is lost or evicted costs a repeat, never a message."""

    def __init__(self) -> None:
        self.keys: FIFOCache[bytes, None] = FIFOCache(_KEY_COUNT_MAX)
        self.is_restored = False
        """Whether `keys` includes those of the earlier processes. Release 0.2 stored none."""
        self.has_changed = asyncio.Event()

    def add_key(self, key: bytes) -> None:
        self.keys[key] = None
        self.has_changed.set()
