"""Copies what this member lacks from the archives of its sources.

A cursor passes a page only when this member has all its certificates, so loss, restarts and changes of source
skip nothing. One query is outstanding at a time, so a slow link builds no queue that would delay an alert.
No message is acknowledged, because a busy source must not become a suspect and lose its roles.
"""

import math
from dataclasses import dataclass
from itertools import islice

from cachetools import LRUCache

from quakemesh.mesh.dissemination.archive_sources import iterate_ancestors
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.local_health import ATTEMPT_COUNT, LocalHealth
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.messages import (
    REQUESTED_EVENT_COUNT_MAX,
    ArchiveNotice,
    ArchivePage,
    ArchiveQuery,
    InventoryEntry,
)

# The time that a query takes at least for each answer, of which a link accepts 200 a second.
_ANSWER_INTERVAL_S = 0.008
_REORDERING_S = 0.01
_YIELD_S = 2.0
_SOURCE_COUNT_MAX = 256
_TURN_QUERY_COUNT = 128


@dataclass(slots=True)
class _Cursor:
    """This member has a source's records up to `sequence`, and all but `missing_items` to `end_sequence`."""

    archive_id: int = 0
    sequence: int = 0
    end_sequence: int = 0
    last_sequence: int = 0
    missing_items: tuple[InventoryEntry, ...] = ()
    is_poll_due: bool = False
    attempt_count: int = 0
    """The queries since the last progress."""
    has_news: bool = False
    """The latest page listed something that this member lacked."""

    @property
    def needs_query(self) -> bool:
        return self.is_poll_due or self.sequence < self.last_sequence


class ArchiveReader:
    """A committee member reads whoever notifies it. Others read their nearest ancestor that answers."""

    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        channel: Channel,
        health: LocalHealth,
        events: EventTable,
    ) -> None:
        self._member = member
        self._clock = scheduler.clock
        self._channel = channel
        self._health = health
        self._events = events
        self._cursors: LRUCache[int, _Cursor] = LRUCache(_SOURCE_COUNT_MAX)
        self.needs_bases = False
        """This gateway has links of events that it lacks, and its subscribers may have those."""
        self._lists_all = self._is_in_committee
        self._failed_ancestor_count = 0
        self._source: int | None = None
        self._query_count = 0
        self._next_query_time = self._resumption_time = -math.inf
        self._is_answer_awaited = False
        self._query_timer = scheduler.create_timer(self._send_query)

    @property
    def _is_in_committee(self) -> bool:
        return self._member.node_index in self._member.chain.current.members

    def poll_sources(self) -> None:
        for cursor in self._cursors.values():
            cursor.attempt_count = 0
        if self._is_in_committee:
            peers = [peer for peer in self._member.chain.current.members if peer != self._member.node_index]
        else:
            *peers, parent = self._list_ancestors()
            self._cursors.setdefault(parent, _Cursor()).is_poll_due = True
        for peer in peers:
            cursor = self._cursors.get(peer, _Cursor())
            self._channel.send(peer, ArchiveQuery((), cursor.archive_id, cursor.sequence, self._lists_all))
        self._query_timer.start()

    def yield_to_leader(self) -> None:
        """While the leader is linking what it reads, the other members leave their sources' uplinks to it."""
        if self._is_in_committee:
            self._resumption_time = self._clock.monotonic + _YIELD_S

    def handle_message(self, sender: int, message: ArchiveNotice | ArchivePage) -> None:
        if not self._is_in_committee:
            if sender not in (ancestors := self._list_ancestors()):
                return
            self._failed_ancestor_count = ancestors.index(sender)
        cursor = self._cursors.get(sender)
        if cursor is None or cursor.archive_id != message.archive_id:
            cursor = self._cursors[sender] = _Cursor(message.archive_id)
        if message.last_sequence > cursor.last_sequence or cursor.is_poll_due:
            cursor.last_sequence, cursor.attempt_count = message.last_sequence, 0
        if isinstance(message, ArchivePage):
            cursor.is_poll_due = False
            if message.end_sequence > cursor.end_sequence:
                cursor.end_sequence, cursor.missing_items = message.end_sequence, message.items
                cursor.attempt_count = 0
                self._advance_cursor(cursor)
                cursor.has_news = bool(cursor.missing_items)
            self._is_answer_awaited &= sender != self._source
        if not self._is_answer_awaited:
            self._query_timer.start(max(_REORDERING_S, self._next_query_time - self._clock.monotonic))

    def _list_ancestors(self) -> list[int]:
        """Return the ancestors that have failed, and then the one to read."""
        return list(islice(iterate_ancestors(self._member), self._failed_ancestor_count + 1))

    def _advance_cursor(self, cursor: _Cursor) -> None:
        events = self._events
        missing_items = tuple(
            item
            for item in cursor.missing_items
            if events.is_missing(item) and events.archive.is_missing(item)
        )
        sequence = cursor.sequence if missing_items else cursor.end_sequence
        if (sequence, missing_items) != (cursor.sequence, cursor.missing_items):
            cursor.sequence, cursor.missing_items, cursor.attempt_count = sequence, missing_items, 0

    def _select_notifier(self) -> int | None:
        """Sources take turns, so none can starve the others.

        Most hold the same certificates, so a turn also ends with a page that has nothing new.
        """
        for cursor in self._cursors.values():
            self._advance_cursor(cursor)
        attempt_counts = {
            peer: cursor.attempt_count
            for peer, cursor in self._cursors.items()
            if cursor.needs_query and cursor.attempt_count < ATTEMPT_COUNT
        }
        previous = self._member.node_index if self._source is None else self._source
        is_productive = previous in attempt_counts and self._cursors[previous].has_news
        if is_productive and self._query_count < _TURN_QUERY_COUNT:
            return previous
        self._query_count = 0
        return min(attempt_counts, key=lambda peer: (peer <= previous, peer), default=None)

    def _select_ancestor(self) -> int | None:
        parent = self._list_ancestors()[-1]
        cursor = self._cursors.setdefault(parent, _Cursor(is_poll_due=True))
        self._advance_cursor(cursor)
        if not cursor.needs_query:
            return None
        if cursor.attempt_count < ATTEMPT_COUNT:
            return parent
        self._failed_ancestor_count += 1
        if (ancestor := self._list_ancestors()[-1]) == parent:
            return None
        cursor = self._cursors.setdefault(ancestor, _Cursor())
        cursor.is_poll_due, cursor.attempt_count = True, 0
        return ancestor

    def _send_query(self) -> None:
        if self._clock.monotonic < self._resumption_time:
            self._query_timer.start(self._resumption_time - self._clock.monotonic + _REORDERING_S)
            return
        if self._lists_all != (self._is_in_committee or self.needs_bases):
            self._lists_all = not self._lists_all
            self._cursors.update({peer: _Cursor(is_poll_due=True) for peer in self._cursors})
        self._source = source = self._select_notifier() if self._is_in_committee else self._select_ancestor()
        self._is_answer_awaited = source is not None
        if source is not None:
            cursor = self._cursors[source]
            cursor.attempt_count += 1
            self._query_count += 1
            event_ids = tuple(item.event_id for item in cursor.missing_items[:REQUESTED_EVENT_COUNT_MAX])
            self._channel.send(
                source, ArchiveQuery(event_ids, cursor.archive_id, cursor.sequence, self._lists_all)
            )
            self._next_query_time = self._clock.monotonic + (len(event_ids) + 1) * _ANSWER_INTERVAL_S
            self._query_timer.start(self._health.timeout_s)
