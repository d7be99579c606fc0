"""Which messages the receivers of a gateway's outputs have accepted, so that a restart repeats none."""

import asyncio
import hashlib

import msgspec
from cachetools import FIFOCache

from quakemesh.gateway.history import RestoredExplanation
from quakemesh.protocol.explanations import RenewedExplanation, SignedExplanation

_KEY_COUNT_MAX = 4096


class SentKeys(msgspec.Struct, frozen=True):
    """The content of a `SentLog`, for the push senders in child processes."""

    keys: tuple[bytes, ...]
    is_restored: bool = True


def compute_sent_key(destination: str, message_id: str) -> bytes:
    return hashlib.blake2b(f"{destination} {message_id}".encode(), digest_size=16).digest()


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

    def restore_keys(self, sent: SentKeys) -> None:
        self.keys.update(dict.fromkeys(sent.keys))
        self.is_restored = sent.is_restored

    def is_presumed_sent(self, signed: SignedExplanation) -> bool:
        """Return whether `signed` counts as sent without a key. A repeat could undo a correction."""
        return isinstance(signed, RenewedExplanation) or (
            isinstance(signed, RestoredExplanation) and not self.is_restored
        )
