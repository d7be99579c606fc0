"""Writes one frame to many sockets."""

import math
import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from quakemesh.gateway.api import Area, StreamFormat
from quakemesh.gateway.frames import AlertFrames

BATCH_SIZE = 64
"""Also the number of writes after which the event loop gets control back: about 1 ms.

A new version needs three turns of the loop to reach the queue.
"""

Encrypt = Callable[[bytes], bytes]
Write = Callable[[bytes], object]


class Audience(NamedTuple):
    """What decides a stream's frames and their order."""

    area: Area | None = None
    stream_format: StreamFormat = "json"
    is_backup: bool = False
    is_chained: bool = False
    alarm_intensity: float | None = None
    """With one, only the versions that can change an alarm at that threshold are written at once."""
    first_url: str | None = None
    """Of a backup, the partner gateway that has its subscriber's first stream."""


@dataclass(slots=True, eq=False)
class Subscriber:
    """Encrypted frames go straight to the non-blocking socket `descriptor`, and `write` gets what it refuses.

    Neither function may block or raise. The owner must remove the subscriber from the fan-out while it has
    data buffered, and before the socket is closed. The last three fields belong to `Fanout`.
    """

    audience: Audience
    descriptor: int
    write: Write
    encrypt: Encrypt = bytes
    batch: "Batch | None" = None
    received: tuple[AlertFrames, ...] = ()
    since_time: float = math.inf


class Batch:
    __slots__ = ("_encrypt_functions", "_write_functions", "audience")

    def __init__(self, audience: Audience) -> None:
        self.audience = audience
        # By descriptor. `write_frame` touches no `Subscriber`, each of which would be a cache miss.
        self._encrypt_functions: dict[int, Encrypt] = {}
        self._write_functions: dict[int, Write] = {}

    def count_subscribers(self) -> int:
        return len(self._write_functions)

    def list_descriptors(self) -> list[int]:
        return list(self._write_functions)

    def add_subscriber(self, subscriber: Subscriber) -> None:
        self._encrypt_functions[subscriber.descriptor] = subscriber.encrypt
        self._write_functions[subscriber.descriptor] = subscriber.write

    def remove_subscriber(self, subscriber: Subscriber) -> None:
        del self._encrypt_functions[subscriber.descriptor], self._write_functions[subscriber.descriptor]

    def write_frame(self, frame: bytes) -> None:
        # Two passes, because a write to a full socket removes its subscriber from the batch.
        records = [(descriptor, encrypt(frame)) for descriptor, encrypt in self._encrypt_functions.items()]
        for descriptor, record in records:
            try:
                written_size = os.write(descriptor, record)
            except OSError:
                written_size = 0  # The transport meets the same error, and buffers the record or closes.
            if written_size < len(record):
                self._write_functions[descriptor](record[written_size:])
