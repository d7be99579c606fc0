"""Decides which subscribers are written to next.

Subscribers of one audience form batches. Each event has a queue of the batches that lack its newest version,
in order of priority, and a batch gets the version that is newest when its turn comes. So versions that wait
are skipped, and nothing is tracked per subscriber.
"""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from quakemesh.gateway.api import REPLAY_DURATION_S, StreamFormat
from quakemesh.gateway.batch import BATCH_SIZE, Audience, Batch, Subscriber
from quakemesh.gateway.frames import AlertFrames
from quakemesh.gateway.priority import Forecast, Priority, Urgency
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY
from quakemesh.warning.state import AlertVersion

EVENT_COUNT_MAX = 128
AREA_COUNT_MAX = 2048
"""Subscribers from further areas are served as if they had given none."""

EncodeFrame = Callable[[], bytes]


class _QueuedWrite(NamedTuple):
    priority: Priority
    previous: Forecast | None


@dataclass(slots=True)
class _Event:
    newest: Forecast
    queue: OrderedDict[Batch, _QueuedWrite]

    def get_sent_version(self, batch: Batch) -> Forecast | None:
        return self.queue[batch].previous if batch in self.queue else self.newest

    def get_priority(self) -> Priority:
        return next(iter(self.queue.values())).priority


class Fanout:
    def __init__(
        self,
        get_wall_time: Callable[[], float],
        writes_per_s_max: float = math.inf,
        alarm_intensity: float = DEFAULT_ALARM_INTENSITY,
    ) -> None:
        self._get_wall_time = get_wall_time
        self._writes_per_s_max = writes_per_s_max
        self._alarm_intensity = alarm_intensity
        self._batches: dict[Audience, list[Batch]] = {}
        self._events: dict[str, _Event] = {}
        self._background_queue: OrderedDict[tuple[Batch, EncodeFrame], None] = OrderedDict()
        self._has_work = asyncio.Event()
        self._has_no_alarm = asyncio.Event()
        self._has_no_alarm.set()

    @property
    def has_work(self) -> bool:
        return self._has_work.is_set()

    def add_subscriber(self, subscriber: Subscriber, since_time: float = math.inf) -> bytes:
        """Return the frames that the caller must write to bring `subscriber` up to date.

        Those of the last `REPLAY_DURATION_S` come first, then any older ones issued after `since_time`.
        """
        batch = subscriber.batch = self._find_open_batch(subscriber.audience)
        batch.add_subscriber(subscriber)
        received, subscriber.received = subscriber.received, ()
        recent_time = self._get_wall_time() - REPLAY_DURATION_S
        # A subscriber that resumes keeps its start time, however long its socket was full.
        since_time = subscriber.since_time = min(subscriber.since_time, since_time, recent_time)
        versions = (event.newest.frames for event in self._events.values())
        return b"".join(
            frames.get_frame(batch.audience.stream_format, get_uptime_s())
            for frames in sorted(versions, key=lambda frames: frames.alert.issued_time <= recent_time)
            if frames not in received and frames.alert.issued_time > since_time
        )

    def remove_subscriber(self, subscriber: Subscriber) -> None:
        """Stop writing to `subscriber`. If added again, it gets only the newest versions that it missed."""
        batch, subscriber.batch = subscriber.batch, None
        if batch is None:
            return
        versions = (event.get_sent_version(batch) for event in self._events.values())
        subscriber.received = tuple(version.frames for version in versions if version is not None)
        batch.remove_subscriber(subscriber)
        if batch.count_subscribers() == 0:
            self._batches[batch.audience].remove(batch)
            if not self._batches[batch.audience]:
                del self._batches[batch.audience]

    def is_new(self, version: AlertVersion) -> bool:
        """Return whether `version` is higher than the queued one, or has proved live."""
        if (event := self._events.get(version.alert.event_id)) is None:
            return True
        known, now = event.newest.frames.version, get_uptime_s()
        return (version.alert.version, version.is_live(now)) > (known.alert.version, known.is_live(now))

    def queue_alert(self, frames: AlertFrames) -> None:
        event, now = self._events.get(frames.alert.event_id), get_uptime_s()
        areas = {audience.area for audience in self._batches if audience.area is not None}
        forecast = Forecast(frames, areas, self._alarm_intensity, now)
        writes = {}
        for audience, batches in self._batches.items():
            for batch in batches:
                previous = event.get_sent_version(batch) if event else None
                writes[batch] = _QueuedWrite(forecast.rank_write(audience, previous), previous)
        queue = OrderedDict(sorted(writes.items(), key=lambda item: item[1].priority))
        self._events[frames.alert.event_id] = _Event(forecast, queue)
        if len(self._events) > EVENT_COUNT_MAX:
            # Hundreds of old merges follow a long partition, and must not evict a live warning.
            versions = (event.newest.frames.version for event in self._events.values())
            oldest = min(versions, key=lambda version: (version.is_live(now), version.alert.issued_time))
            del self._events[oldest.alert.event_id]
        self._has_no_alarm.clear()
        self._has_work.set()

    def queue_background(self, encode_frame: EncodeFrame, stream_format: StreamFormat | None = None) -> None:
        """Queue a frame behind all alerts, for the streams in `stream_format` or for all."""
        for audience, batches in self._batches.items():
            if stream_format in (None, audience.stream_format):
                self._background_queue.update({(batch, encode_frame): None for batch in batches})
        self._has_work.set()

    async def wait_for_alarm_writes(self) -> None:
        """Return once no queued write can sound an alarm."""
        await self._has_no_alarm.wait()

    async def run(self) -> None:
        while await self._has_work.wait():
            write_count, start_time = 0, time.monotonic()
            while write_count < BATCH_SIZE and self.has_work:
                write_count += self.write_next_batch()
            await asyncio.sleep(start_time + write_count / self._writes_per_s_max - time.monotonic())

    def write_next_batch(self) -> int:
        """Write the most urgent batch, and return its size."""
        events = (event for event in self._events.values() if event.queue)
        event = min(events, key=_Event.get_priority, default=None)
        if event is None or event.get_priority().urgency > Urgency.ALARM:
            self._has_no_alarm.set()
        if event is not None:
            batch, _ = event.queue.popitem(last=False)
            frame = event.newest.frames.get_frame(batch.audience.stream_format, get_uptime_s())
        elif self._background_queue:
            (batch, encode_frame), _ = self._background_queue.popitem(last=False)
            frame = encode_frame()
        else:
            self._has_work.clear()
            return 0
        subscriber_count = batch.count_subscribers()
        batch.write_frame(frame)
        return subscriber_count

    def _find_open_batch(self, audience: Audience) -> Batch:
        """Return a batch that has every newest version, as a subscriber does after its replay."""
        if audience not in self._batches and len(self._batches) >= AREA_COUNT_MAX:
            audience = audience._replace(area=None)
        batches = self._batches.setdefault(audience, [])
        queues = [event.queue for event in self._events.values() if event.queue]
        for batch in reversed(batches):
            if batch.count_subscribers() < BATCH_SIZE and not any(batch in queue for queue in queues):
                return batch
        batches.append(Batch(audience))
        return batches[-1]
