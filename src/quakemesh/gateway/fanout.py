"""Decides which subscribers are written to next.

Subscribers of one audience form batches. Each event has a queue of the batches that need its newest version,
in order of priority, and a batch gets the version that is newest when its turn comes. So versions that wait
are skipped, and nothing is tracked per subscriber. A version that cannot change an audience's alarm is not
queued: it is appended to the batch's next heartbeat, which costs no further write.
"""

import asyncio
import itertools
import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from quakemesh.gateway.api import (
    BACKUP_HEARTBEAT_INTERVAL_S,
    HEARTBEAT_INTERVAL_S,
    REPLAY_DURATION_S,
    StreamFormat,
)
from quakemesh.gateway.batch import BATCH_SIZE, Audience, Batch, Subscriber
from quakemesh.gateway.frames import AlertFrames
from quakemesh.gateway.heartbeats import HeartbeatSchedule
from quakemesh.gateway.pacing import Pacer
from quakemesh.gateway.priority import Priority, Ranking, Urgency
from quakemesh.seismology.types import PICK_AGE_S_MAX
from quakemesh.uptime import get_uptime_s
from quakemesh.waiting import wait_for_event
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY
from quakemesh.warning.state import AlertVersion

EVENT_COUNT_MAX = 128
AUDIENCE_COUNT_MAX = 4096
"""Subscribers of further audiences are served as if they had given no area and no threshold."""

FULL_DELAY_STREAM_COUNT = 10_000
"""With fewer streams, the delays below shrink in proportion, since the writes then cost little."""
NOTICE_DELAYS_S = (2.0, 4.5)
"""From an event's first version. Most alarms of a large quake precede the notice, and so replace it."""
REFRESH_DELAYS_S = (0.7 * HEARTBEAT_INTERVAL_S, HEARTBEAT_INTERVAL_S)
BACKUP_NOTICE_DELAYS_S = (HEARTBEAT_INTERVAL_S / 2, 1.5 * HEARTBEAT_INTERVAL_S)
"""For the backup of a partner that is up, whose page may have lost that stream. It precedes the expiry."""
_PROMOTION_DELAYS_S = (0.0, HEARTBEAT_INTERVAL_S / 2)
_IDLE_S_MIN = 0.1
"""Heartbeats are written in groups, since a wake-up costs as much as 20 writes."""

EncodeFrame = Callable[[], bytes]


class Replay(NamedTuple):
    """The versions issued after `since_time`, except those whose `AlertFrames.key` is known."""

    since_time: float = math.inf
    known_keys: frozenset[str] = frozenset()


_DEFAULT_REPLAY = Replay()


@dataclass(slots=True, eq=False)
class _Event:
    newest: AlertFrames
    baseline: AlertFrames | None = None
    """The last version that is too early to repeat an alarm."""
    outdated: dict[Batch, AlertFrames | None] = field(default_factory=dict)
    """The batches that lack `newest`, and the version that each was sent last."""

    def get_sent_version(self, batch: Batch) -> AlertFrames | None:
        return self.outdated.get(batch, self.newest)

    def take_frames(self, batch: Batch, now: float) -> bytes:
        """Return the frames that bring `batch` up to date."""
        previous, baseline, audience = self.outdated.pop(batch, None), self.baseline, batch.audience
        frames = self.newest.get_frame(audience.stream_format, now)
        # Without the rise during its alarm, a subscriber would take `newest` for a second quake.
        if audience.alarm_intensity and previous and baseline and baseline is not self.newest:
            is_missing = previous.alert.version < baseline.alert.version
            return baseline.get_frame(audience.stream_format, now) + frames if is_missing else frames
        return frames


class Fanout:
    def __init__(
        self,
        get_wall_time: Callable[[], float],
        encode_heartbeat: EncodeFrame = bytes,
        pacer: Pacer | None = None,
        alarm_intensity: float = DEFAULT_ALARM_INTENSITY,
    ) -> None:
        self._get_wall_time = get_wall_time
        self._encode_heartbeat = encode_heartbeat
        self._pacer = pacer or Pacer()
        self._alarm_intensity = alarm_intensity
        self._batches: dict[Audience, list[Batch]] = {}
        self._stream_count = 0
        self._events: dict[str, _Event] = {}
        self._queues: dict[_Event, list[tuple[Priority, Batch | None]]] = {}
        """No list is empty, and each has its most urgent write last. None stands for the unranked backups."""
        self._background_queue: dict[tuple[Batch, EncodeFrame], None] = {}
        self._heartbeats = HeartbeatSchedule()
        self.down_urls: frozenset[str] = frozenset()
        self._has_work = asyncio.Event()
        self._has_first_alarm = False
        self._has_no_alarm = asyncio.Event()
        self._has_no_alarm.set()

    @property
    def has_work(self) -> bool:
        return bool(self._queues or self._background_queue) or self._heartbeats.next_time <= get_uptime_s()

    def add_subscriber(self, subscriber: Subscriber, replay: Replay = _DEFAULT_REPLAY) -> bytes:
        """Return the frames of the current warnings, which the caller must write at once.

        `take_backlog` then has the rest of the last `REPLAY_DURATION_S`, and the older ones of `replay`.
        """
        batch = subscriber.batch = self._find_open_batch(subscriber.audience)
        batch.add_subscriber(subscriber)
        self._stream_count += 1
        received, subscriber.received = subscriber.received, ()
        now, wall_time = get_uptime_s(), self._get_wall_time()
        recent_time = wall_time - REPLAY_DURATION_S
        # A subscriber that resumes keeps its start time, however long its socket was full.
        since_time = subscriber.since_time = min(subscriber.since_time, replay.since_time, recent_time)
        newest, sent = [event.newest for event in self._events.values()], set(received)
        sent.difference_update(subscriber.backlog)
        # A live version needs the other IDs of its warning, one of which may have cancelled it.
        live_ids = {key for item in newest if now <= item.version.deadline for key in item.warning_event_ids}
        current: list[AlertFrames] = []
        recent: list[AlertFrames] = []
        older: list[AlertFrames] = []
        for frames in (item for item in newest if item not in sent):
            issued_time, is_known = frames.alert.issued_time, frames.key in replay.known_keys
            if issued_time <= since_time or (is_known and issued_time <= recent_time):
                continue
            if frames.alert.event_id in live_ids or issued_time > wall_time - PICK_AGE_S_MAX:
                current.append(frames)
            elif not is_known:
                (recent if issued_time > recent_time else older).append(frames)
        subscriber.backlog = (*recent, *older)
        return b"".join(item.get_frame(batch.audience.stream_format, now) for item in current)

    def take_backlog(self, subscriber: Subscriber, size: int) -> bytes:
        """Return the next frames, up to about `size` bytes. A replaced version is left to the batch."""
        data, count = b"", 0
        for frames in subscriber.backlog:
            if len(data) >= size:
                break
            count += 1
            if (event := self._events.get(frames.alert.event_id)) is not None and event.newest is frames:
                data += frames.get_frame(subscriber.audience.stream_format, get_uptime_s())
        subscriber.backlog = subscriber.backlog[count:]
        return data

    def remove_subscriber(self, subscriber: Subscriber) -> None:
        """Stop writing to `subscriber`. If added again, it gets only the newest versions that it missed."""
        batch, subscriber.batch = subscriber.batch, None
        if batch is None:
            return
        subscriber.received = tuple(
            filter(None, (item.get_sent_version(batch) for item in self._events.values()))
        )
        batch.remove_subscriber(subscriber)
        self._stream_count -= 1
        if batch.count_subscribers() == 0:
            self._heartbeats.remove_batch(batch)
            for event in self._events.values():
                event.outdated.pop(batch, None)
            self._batches[batch.audience].remove(batch)
            if not self._batches[batch.audience]:
                del self._batches[batch.audience]

    def is_new(self, version: AlertVersion) -> bool:
        """Return whether `version` is higher than the queued one, or has proved live."""
        if (event := self._events.get(version.alert.event_id)) is None:
            return True
        known, now = event.newest.version, get_uptime_s()
        return (version.alert.version, version.is_live(now)) > (known.alert.version, known.is_live(now))

    def queue_alert(self, frames: AlertFrames) -> None:
        event, now = self._events.get(frames.alert.event_id), get_uptime_s()
        outdated: dict[Batch, AlertFrames | None] = dict.fromkeys(self._list_batches())
        if event is not None:
            outdated = {**dict.fromkeys(outdated, event.newest), **event.outdated}
        event = self._events.setdefault(frames.alert.event_id, _Event(frames))
        event.newest, event.outdated = frames, outdated
        if not frames.may_repeat_alarm:
            event.baseline = frames
        if len(self._events) > EVENT_COUNT_MAX:
            # Hundreds of old merges follow a long partition, and must not evict a live warning.
            versions = (event.newest.version for event in self._events.values())
            oldest = min(versions, key=lambda version: (version.is_live(now), version.alert.issued_time))
            self._queues.pop(self._events.pop(oldest.alert.event_id), None)
        # Last, because it derives the alarm flag from the queues that remain.
        if frames.alert.event_id in self._events:
            self._plan_writes(event, now)

    def queue_background(self, encode_frame: EncodeFrame, stream_format: StreamFormat | None = None) -> None:
        """Queue a frame behind all alerts, for the streams in `stream_format` or for all."""
        for batch in self._list_batches():
            if stream_format in (None, batch.audience.stream_format):
                self._background_queue[batch, encode_frame] = None
        self._has_work.set()

    def set_down_urls(self, urls: frozenset[str]) -> None:
        """Serve the backups of streams to `urls` as first streams."""
        new_urls, self.down_urls, now = urls - self.down_urls, urls, get_uptime_s()
        for batch in self._list_batches():
            if batch.audience.first_url in new_urls:
                self._heartbeats.advance_batch(batch, now, self._scale_delays(_PROMOTION_DELAYS_S))
        self._has_work.set()
        for event in self._events.values():
            if event.outdated:
                self._plan_writes(event, now)

    def has_alarm_writes(self) -> bool:
        return not self._has_no_alarm.is_set()

    async def wait_for_alarm_writes(self) -> None:
        """Return once no queued write can sound an alarm."""
        await self._has_no_alarm.wait()

    async def run(self) -> None:
        while True:
            write_count, delay_s = 0, 0.0
            while write_count < BATCH_SIZE and self.has_work:
                if delay_s := self._pacer.compute_delay_s(self._stream_count, time.monotonic()):
                    break
                write_count += self.write_next_batch()
                if not self._has_first_alarm:
                    break  # The next version must not wait for writes that alarm nobody.
            await asyncio.sleep(delay_s)
            if not self.has_work:
                self._has_work.clear()
                idle_s = min(self._heartbeats.next_time - get_uptime_s(), HEARTBEAT_INTERVAL_S)
                await wait_for_event(self._has_work, max(idle_s, _IDLE_S_MIN))

    def write_next_batch(self) -> int:
        """Write the most urgent batch, and return its size."""
        now = get_uptime_s()
        if (write := self._take_queued_write(now)) is not None:
            event, batch = write
            frame = event.take_frames(batch, now)
            if batch.audience.alarm_intensity and self._needs_refresh(batch.audience):
                # The frame shows that the gateway is alive, and one later write has all further versions.
                self._heartbeats.postpone_batch(batch, now, REFRESH_DELAYS_S)
        elif self._background_queue:
            del self._background_queue[key := next(iter(self._background_queue))]
            batch, frame = key[0], key[1]()
        elif (due_batch := self._heartbeats.take_due_batch(now)) is not None:
            batch, frame = due_batch, self._encode_heartbeat() + self._take_deferred_frames(due_batch, now)
            if not self._needs_refresh(batch.audience):
                self._heartbeats.postpone_batch(batch, now, 2 * (BACKUP_HEARTBEAT_INTERVAL_S,))
        else:
            return 0
        descriptors = batch.list_descriptors()
        self._pacer.add_writes(descriptors, time.monotonic())
        batch.write_frame(frame)
        return len(descriptors)

    def _take_queued_write(self, now: float) -> tuple[_Event, Batch] | None:
        while self._queues:
            event, queue = min(self._queues.items(), key=lambda item: item[1][-1][0])
            if (batch := queue.pop()[1]) is None:
                self._plan_writes(event, now, has_backups=True)
                continue
            if not queue:
                del self._queues[event]
            self._update_alarm_flag()
            return event, batch
        return None

    def _list_batches(self) -> Iterator[Batch]:
        return itertools.chain.from_iterable(self._batches.values())

    def _plan_writes(self, event: _Event, now: float, has_backups: bool = False) -> None:
        """Backups form four fifths of the batches, so they are ranked after the first streams' alarms."""
        areas = (audience.area for audience in self._batches)
        ranking = Ranking(event.newest, event.baseline, areas, self._alarm_intensity, now)
        queue: list[tuple[Priority, Batch | None]] = []
        if not has_backups:
            queue.append((Priority(Urgency.ALARM, event.newest.alert.drill, 0.0, True, -math.inf), None))
        for batch, previous in event.outdated.items():
            audience = batch.audience
            is_backup = audience.is_backup and audience.first_url not in self.down_urls
            if is_backup and not (has_backups or audience.is_chained):
                continue
            if (priority := ranking.rank_write(audience, previous, is_backup)).urgency < Urgency.DEFERRED:
                queue.append((priority, batch))
            elif self._needs_refresh(audience):
                delays_s = REFRESH_DELAYS_S if previous or is_backup else NOTICE_DELAYS_S
                self._heartbeats.advance_batch(batch, now, self._scale_delays(delays_s))
            elif previous is None and event.newest.version.is_live(now):
                self._heartbeats.advance_batch(batch, now, BACKUP_NOTICE_DELAYS_S)
        self._queues.pop(event, None)
        if queue:
            self._queues[event] = sorted(queue, key=lambda item: item[0])[::-1]
        self._update_alarm_flag()
        self._has_work.set()

    def _scale_delays(self, delays_s: tuple[float, float]) -> tuple[float, float]:
        scale = min(1.0, self._stream_count / FULL_DELAY_STREAM_COUNT)
        return scale * delays_s[0], scale * delays_s[1]

    def _update_alarm_flag(self) -> None:
        priority = min((queue[-1][0] for queue in self._queues.values()), default=None)
        has_alarm = priority is not None and priority.urgency <= Urgency.ALARM
        self._has_first_alarm = priority is not None and has_alarm and not priority.is_backup
        (self._has_no_alarm.clear if has_alarm else self._has_no_alarm.set)()

    def _needs_refresh(self, audience: Audience) -> bool:
        """A backup needs no revised estimate while the gateway of its first stream delivers."""
        return audience.first_url is None or audience.first_url in self.down_urls

    def _take_deferred_frames(self, batch: Batch, now: float) -> bytes:
        """Every stream gets one live version of an event, and the last one once that has expired."""
        needs_refresh = self._needs_refresh(batch.audience)
        return b"".join(
            event.take_frames(batch, now)
            for event in self._events.values()
            if batch in event.outdated
            and (needs_refresh or event.outdated[batch] is None or not event.newest.version.is_live(now))
        )

    def _find_open_batch(self, audience: Audience) -> Batch:
        """Return a batch that has every newest version, as a subscriber does after its replay."""
        if audience not in self._batches and len(self._batches) >= AUDIENCE_COUNT_MAX:
            audience = audience._replace(area=None, alarm_intensity=None, first_url=None)
        batches = self._batches.setdefault(audience, [])
        tables = [event.outdated for event in self._events.values() if event.outdated]
        for batch in reversed(batches):
            if batch.count_subscribers() < BATCH_SIZE and not any(batch in table for table in tables):
                return batch
        batches.append(Batch(audience))
        self._heartbeats.add_batch(batches[-1], get_uptime_s())
        self._has_work.set()
        return batches[-1]
