"""Writes one frame to many sockets."""

import math
import os
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from quakemesh.gateway.api import Area, StreamFormat
from quakemesh.gateway.frames import AlertFrames
from quakemesh.gateway.tls import TlsBuffers, TlsTransport

BATCH_SIZE = 64
"""Also the number of writes after which the event loop gets control back: about 1 ms.

A new version needs three turns of the loop to reach the queue.
"""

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

    `write` must not block or raise. The owner must remove the subscriber from the fan-out while it has data
    buffered, and before the socket is closed. Either all subscribers of a fan-out have `tls`, with the same
    buffers, or none. The last four fields belong to `Fanout`.
    """

    audience: Audience
    descriptor: int
    write: Write
    tls: TlsTransport | None = None
    batch: "Batch | None" = None
    received: tuple[AlertFrames, ...] = ()
    since_time: float = math.inf
    backlog: tuple[AlertFrames, ...] = ()

    def write_frames(self, frames: bytes) -> None:
        self.write(frames if self.tls is None else self.tls.encrypt_data(frames))


class Batch:
    __slots__ = ("_sessions", "_tls_buffers", "_write_functions", "audience")

    def __init__(self, audience: Audience) -> None:
        self.audience = audience
        # By descriptor. `write_frame` touches no `Subscriber` or transport, since each is a cache miss.
        self._sessions: dict[int, ssl.SSLObject] = {}
        self._write_functions: dict[int, Write] = {}
        self._tls_buffers: TlsBuffers | None = None

    def count_subscribers(self) -> int:
        return len(self._write_functions)

    def list_descriptors(self) -> list[int]:
        return list(self._write_functions)

    def add_subscriber(self, subscriber: Subscriber) -> None:
        if subscriber.tls is not None:
            self._sessions[subscriber.descriptor] = subscriber.tls.session
            self._tls_buffers = subscriber.tls.buffers
        self._write_functions[subscriber.descriptor] = subscriber.write

    def remove_subscriber(self, subscriber: Subscriber) -> None:
        self._sessions.pop(subscriber.descriptor, None)
        del self._write_functions[subscriber.descriptor]

    def write_frame(self, frame: bytes) -> None:
        # Two passes, because a write to a full socket removes its subscriber from the batch.
        descriptors = self.list_descriptors()
        if self._tls_buffers is None:
            records = [frame] * len(descriptors)
        else:
            # The copy touches all sessions in one loop, so their cache misses overlap.
            records = self._tls_buffers.encrypt_data(list(self._sessions.values()), frame)
        for descriptor, record in zip(descriptors, records, strict=True):
            try:
                written_size = os.write(descriptor, record)
            except OSError:
                written_size = 0  # The transport meets the same error, and buffers the record or closes.
            if written_size < len(record):
                self._write_functions[descriptor](record[written_size:])
