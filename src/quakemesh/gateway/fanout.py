"""Decides which subscribers are written to next.

Subscribers with one area and format form batches. Each event has a queue of the batches that lack its newest
version. A new version appends the batches that are not queued already, and a batch always gets the newest
version when its turn comes. So updates cannot starve distant areas, and nothing is tracked per subscriber.
"""

import asyncio
import math
import os
import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from quakemesh.gateway.api import Area, StreamFormat
from quakemesh.gateway.feed import EVENT_COUNT_MAX
from quakemesh.gateway.frames import AlertFrames
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import Solution

BATCH_SIZE = 256
"""Also the number of writes after which the event loop gets control back: about 2 ms."""

AREA_COUNT_MAX = 2048
"""Subscribers from further areas are served as if they had given none."""

REPLAY_DURATION_S = 900.0
"""A new subscriber gets an event's newest version for this long after it was issued."""

Write = Callable[[bytes], object]
EncodeFrame = Callable[[], bytes]


class _Audience(NamedTuple):
    area: Area | None
    stream_format: StreamFormat
    is_backup: bool


@dataclass(slots=True, eq=False)
class _Batch:
    audience: _Audience
    writers: dict["Subscriber", Write] = field(default_factory=dict)
    direct_writers: dict[int, Write] = field(default_factory=dict)
    """By file descriptor."""

    def count_subscribers(self) -> int:
        return len(self.writers) + len(self.direct_writers)

    def add_subscriber(self, subscriber: "Subscriber") -> None:
        if subscriber.descriptor is None:
            self.writers[subscriber] = subscriber.write
        else:
            self.direct_writers[subscriber.descriptor] = subscriber.write

    def remove_subscriber(self, subscriber: "Subscriber") -> None:
        if subscriber.descriptor is None:
            del self.writers[subscriber]
        else:
            del self.direct_writers[subscriber.descriptor]

    def write_frame(self, frame: bytes) -> None:
        # A write to a full socket removes its subscriber from the batch, hence the copies.
        for write in list(self.writers.values()):
            write(frame)
        frame_size = len(frame)
        # This loop touches none of a connection's objects, each of which would be a cache miss.
        for descriptor in list(self.direct_writers):
            try:
                written_size = os.write(descriptor, frame)
            except OSError:
                written_size = 0  # The transport meets the same error, and buffers the frame or closes.
            if written_size < frame_size:
                self.direct_writers[descriptor](frame[written_size:])


@dataclass(slots=True, eq=False)
class Subscriber:
    """`write` must neither block nor raise. `batch` and `received` belong to `Fanout`.

    With a `descriptor`, frames go straight to that non-blocking socket, and `write` gets what it refuses.
    The owner must remove the subscriber while it has data buffered, and before the socket is closed.
    """

    write: Write
    area: Area | None
    stream_format: StreamFormat
    is_backup: bool = False
    descriptor: int | None = None
    batch: _Batch | None = None
    received: tuple[AlertFrames, ...] = ()


@dataclass(slots=True)
class _Event:
    frames: AlertFrames
    queue: OrderedDict[_Batch, bool] = field(default_factory=OrderedDict)
    """The value is True if the write is the batch's first warning of the quake."""


class Fanout:
    def __init__(self, get_wall_time: Callable[[], float], writes_per_s_max: float = math.inf) -> None:
        self._writes_per_s_max = writes_per_s_max
        self._get_wall_time = get_wall_time
        self._batches: dict[_Audience, list[_Batch]] = {}
        self._events: dict[str, _Event] = {}
        self._background_queue: OrderedDict[tuple[_Batch, EncodeFrame], None] = OrderedDict()
        self._has_work = asyncio.Event()

    @property
    def has_work(self) -> bool:
        return self._has_work.is_set()

    def add_subscriber(self, subscriber: Subscriber) -> bytes:
        """Return the frames that the caller must write to bring `subscriber` up to date."""
        audience = _Audience(subscriber.area, subscriber.stream_format, subscriber.is_backup)
        batch = subscriber.batch = self._find_open_batch(audience)
        batch.add_subscriber(subscriber)
        received, subscriber.received = subscriber.received, ()
        now = self._get_wall_time()
        return b"".join(
            frames.get_frame(subscriber.stream_format, now)
            for frames in self._get_sent_frames(batch)
            if frames not in received and now < frames.alert.issued_time + REPLAY_DURATION_S
        )

    def remove_subscriber(self, subscriber: Subscriber) -> None:
        """Stop writing to `subscriber`. If added again, it gets only the newest versions that it missed."""
        batch, subscriber.batch = subscriber.batch, None
        if batch is None:
            return
        subscriber.received = self._get_sent_frames(batch)
        batch.remove_subscriber(subscriber)
        if batch.count_subscribers() == 0:
            self._batches[batch.audience].remove(batch)
            if not self._batches[batch.audience]:
                del self._batches[batch.audience]

    def queue_alert(self, frames: AlertFrames) -> None:
        warning_id = frames.delivery.warning_id
        is_first = all(event.frames.delivery.warning_id != warning_id for event in self._events.values())
        event = self._events.setdefault(frames.alert.event_id, _Event(frames))
        event.frames = frames
        solution = frames.alert.solution
        for audience in sorted(self._batches, key=lambda audience: _rank_audience(audience, solution)):
            for batch in self._batches[audience]:
                event.queue.setdefault(batch, is_first)
        if len(self._events) > EVENT_COUNT_MAX:
            del self._events[next(iter(self._events))]
        self._has_work.set()

    def queue_background(self, encode_frame: EncodeFrame, stream_format: StreamFormat | None = None) -> None:
        """Queue a frame behind all alerts, for the streams in `stream_format` or for all."""
        for audience, batches in self._batches.items():
            if stream_format in (None, audience.stream_format):
                self._background_queue.update({(batch, encode_frame): None for batch in batches})
        self._has_work.set()

    async def run(self) -> None:
        while await self._has_work.wait():
            write_count, start_time = 0, time.monotonic()
            while write_count < BATCH_SIZE and self.has_work:
                write_count += self.write_next_batch()
            await asyncio.sleep(start_time + write_count / self._writes_per_s_max - time.monotonic())

    def write_next_batch(self) -> int:
        """Write the most urgent batch: first warnings, then updates, then the rest. Return its size."""
        if events := [event for event in self._events.values() if event.queue]:
            event = max(events, key=_rank_event)
            batch, _ = event.queue.popitem(last=False)
            frame = event.frames.get_frame(batch.audience.stream_format, self._get_wall_time())
        elif self._background_queue:
            (batch, encode_frame), _ = self._background_queue.popitem(last=False)
            frame = encode_frame()
        else:
            self._has_work.clear()
            return 0
        subscriber_count = batch.count_subscribers()
        batch.write_frame(frame)
        return subscriber_count

    def _get_sent_frames(self, batch: _Batch) -> tuple[AlertFrames, ...]:
        return tuple(event.frames for event in self._events.values() if batch not in event.queue)

    def _find_open_batch(self, audience: _Audience) -> _Batch:
        if audience not in self._batches and len(self._batches) >= AREA_COUNT_MAX:
            audience = audience._replace(area=None)
        batches = self._batches.setdefault(audience, [])
        for batch in reversed(batches):
            if batch.count_subscribers() < BATCH_SIZE:
                return batch
        batches.append(_Batch(audience))
        return batches[-1]


def _rank_event(event: _Event) -> tuple[bool, bool, int]:
    """The highest is written first. The queue length keeps one event's updates from starving another's."""
    return next(iter(event.queue.values())), not event.frames.alert.drill, len(event.queue)


def _rank_audience(audience: _Audience, solution: Solution) -> tuple[bool, float]:
    """The lowest is written first. Chained gateways, which have subscribers everywhere, precede all areas."""
    area, stream_format, is_backup = audience
    if area is None:
        return is_backup, float("-inf") if stream_format == "signed" else float("inf")
    return is_backup, float(compute_distance_km(solution.latitude, solution.longitude, *area.center))
