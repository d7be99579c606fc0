"""Merges the duplicate IDs of which some have left the event table, the latest quake first.

Those of a long partition are linked in batches. A group that a batch cannot express gets versions of its own.
"""

import heapq
import math
from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.batch_linker import BatchLinker
from quakemesh.mesh.consensus.event_merging import (
    PACED_MERGE_INTERVAL_S,
    PACED_VERSION_COUNT,
    KnownEvent,
    group_duplicates,
    is_expired_merge,
    is_long_expired,
    may_be_forged,
    merge_group,
    select_connected_events,
)
from quakemesh.mesh.consensus.known_events import KnownEvents, build_known_event
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.local_member import LocalMember
from quakemesh.protocol.alerts import LINKED_EVENT_COUNT_MAX, Alert
from quakemesh.protocol.event_ids import get_event_time
from quakemesh.protocol.links import can_link
from quakemesh.protocol.messages import Accept, ArchiveQuery, EventRecord
from quakemesh.protocol.versions import get_version_status
from quakemesh.seismology.tracking.events import ONSET_INTERVAL_S_MAX
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.seismology.types import PICK_AGE_S_MAX

# A merge is four datagrams from the leader to each member, which accepts 200 a second.
_STEP_INTERVAL_S = 0.04
_REVIEW_COUNT_MAX = 12
_FORGERY_RECHECK_S = 5.0
# Voters require half of it, which leaves room for the errors of their clocks.
_BATCH_AGE_S_MIN = 2 * PICK_AGE_S_MAX


class _EventKey(NamedTuple):
    onset_time: float
    event_id: str


class ArchiveMerger:
    def __init__(
        self, member: LocalMember, clock: Clock, channel: Channel, events: EventTable, linker: BatchLinker
    ) -> None:
        self._member = member
        self._clock = clock
        self._channel = channel
        self._events = events
        self._linker = linker
        self._queued_sequence = 0
        self._queued_versions: dict[tuple[str, bool], int] = {}
        # Both hold events that have changed since their last review.
        self._queue: set[_EventKey] = set()
        self._deferred: set[_EventKey] = set()
        self._step_time = self._recheck_time = -math.inf

    @property
    def is_busy(self) -> bool:
        return bool(self._queue) or self._linker.is_busy

    def is_justified(self, alert: Alert) -> bool:
        """Return whether `alert` links an archived event, and can neither warn nor newly cancel."""
        return (
            bool(alert.linked_event_ids)
            and is_long_expired(alert, self._clock.wall)
            and not alert.drill
            and any(
                alert.status != "cancelled" or get_version_status(record.item.version) == "cancelled"
                for record in self._events.archive.list_records(alert.event_id)
            )
        )

    def fetch_unknown_event(self, request: Accept) -> None:
        """A member that has restarted or joined since an event votes only once it has a certificate of it."""
        alert = request.alert
        if is_long_expired(alert, self._clock.wall) and not self._events.list_entries(alert.event_id):
            self._channel.send(request.ballot.leader, ArchiveQuery((alert.event_id,)))

    def plan_alerts(
        self, issuer_id: int, records: Sequence[EventRecord], rounds: Mapping[str, Accept]
    ) -> list[Alert]:
        """Return the next versions for a regular leader. `rounds` await votes, and are keyed by event ID."""
        if (
            self._clock.monotonic < self._step_time
            or not self._events.archive.last_sequence
            or len(rounds) > PACED_VERSION_COUNT
            or not all(is_expired_merge(request.alert) for request in rounds.values())
        ):
            return []
        self._queue_changed_events()
        now = self._clock.wall
        alerts: list[Alert] = []
        for key in heapq.nlargest(_REVIEW_COUNT_MAX, self._queue):
            if key.event_id not in rounds and not (alerts or self._linker.is_full):
                events = self._load_nearby_events(key.onset_time)
                drafts = self._review_event(key, events, rounds)
                alerts = [events.assign_version(draft, now, issuer_id, records) for draft in drafts]
        self._linker.send_request()
        # Each aggregator sends a version that enters the event table to its whole cell.
        is_distributed = not all(self._events.is_too_old(alert, False, now) for alert in alerts)
        self._step_time = self._clock.monotonic + (
            PACED_MERGE_INTERVAL_S if is_distributed else _STEP_INTERVAL_S
        )
        return alerts

    def _review_event(
        self, key: _EventKey, events: KnownEvents, busy_event_ids: Container[str]
    ) -> list[Alert]:
        """Return the next drafts for the quake of `key`, or remove `key` from the queue if none is needed."""
        connected = select_connected_events(events.list_merge_candidates(), key.event_id)
        if any(event.alert.event_id in busy_event_ids for event in connected):
            return []
        for group in group_duplicates(connected):
            if may_be_forged(group, self._clock.wall):
                self._deferred.add(key)
            elif not self._add_to_batch(group) and (drafts := merge_group(group, is_emergency=False)):
                return drafts[:PACED_VERSION_COUNT]
        self._queue.remove(key)
        return []

    def _add_to_batch(self, group: Sequence[KnownEvent]) -> bool:
        """Return whether a batch links `group`, or will. The event table spreads only whole versions."""
        links, cutoff_time = self._events.archive.links, self._clock.wall - _BATCH_AGE_S_MIN
        event_ids = {event.alert.event_id for event in group}
        linked_ids = {event_id: set(links.get_group(event_id)) for event_id in event_ids}
        event_ids.update(*linked_ids.values())
        if (
            len(event_ids) > LINKED_EVENT_COUNT_MAX + 1
            or max(map(get_event_time, event_ids)) > cutoff_time
            or any(event_id in event_ids for event_id, _ in self._events.versions)
            or not all(can_link(event.alert, cutoff_time) for event in group)
        ):
            return False
        if any(known_ids != event_ids for known_ids in linked_ids.values()):
            self._linker.add_group(tuple(sorted(event_ids)))
        return True

    def _queue_changed_events(self) -> None:
        events = self._events
        if self._queued_sequence < events.archive.last_sequence:
            self._queue.update(
                _EventKey(record.onset_time, record.item.event_id)
                for record in events.archive
                if record.sequence > self._queued_sequence
            )
        self._queue.update(
            _EventKey(get_onset(entry.alert.solution).time, entry.alert.event_id)
            for entry in events
            if self._queued_versions.get((entry.alert.event_id, entry.is_emergency)) != entry.alert.version
        )
        self._queued_sequence, self._queued_versions = events.archive.last_sequence, events.versions
        if self._clock.monotonic >= self._recheck_time:
            self._queue |= self._deferred
            self._deferred, self._recheck_time = set(), self._clock.monotonic + _FORGERY_RECHECK_S

    def _load_nearby_events(self, onset_time: float) -> KnownEvents:
        """Return the events that can be the quake of `onset_time`, or none if none is archived."""
        interval = onset_time - ONSET_INTERVAL_S_MAX, onset_time + ONSET_INTERVAL_S_MAX
        entries = [record.decode_entry() for record in self._events.archive.list_records_between(*interval)]
        if entries:
            entries += [
                entry
                for entry in self._events
                if abs(get_onset(entry.alert.solution).time - onset_time) <= ONSET_INTERVAL_S_MAX
            ]
        return KnownEvents(build_known_event(entry, self._member.chain.current) for entry in entries)
