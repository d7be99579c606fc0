"""Serves the archive: every certificate to the committee, and the merges to any other member."""

import heapq
from collections.abc import Iterable
from functools import cached_property
from itertools import islice

from cachetools import TTLCache

from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.messages import (
    ARCHIVE_PAGE_SIZE,
    Announcement,
    ArchiveNotice,
    ArchivePage,
    ArchiveQuery,
    LinkAnnouncement,
    Role,
)

POLL_INTERVAL_S = 10.0

_NOTICE_INTERVAL_S = 0.2
_NOTICE_COUNT = 3
_READER_COUNT_MAX = 64
# Several readers must neither delay an alert, nor time out and ask again.
_QUEUE_S_MAX = 0.1


class ArchiveServer:
    def __init__(
        self, member: LocalMember, scheduler: Scheduler, channel: Channel, events: EventTable
    ) -> None:
        self._member = member
        self._clock = clock = scheduler.clock
        self._channel = channel
        self._events = events
        self._readers: TTLCache[int, None] = TTLCache(
            _READER_COUNT_MAX, 1.5 * POLL_INTERVAL_S, lambda: clock.monotonic
        )
        self._remaining_notice_count = 0
        self._notice_timer = scheduler.create_timer(self._notify_readers)

    @cached_property
    def _archive_id(self) -> int:
        return self._clock.wall_ms

    def handle_query(self, sender: int, query: ArchiveQuery) -> None:
        for event_id in query.event_ids:
            if (record := self._events.archive.links.get_record(event_id)) is not None:
                self._channel.send(sender, LinkAnnouncement(record.certificate))
            for entry in self._events.list_entries(event_id):
                announcement = Announcement(Role.MEMBER, entry.certificate, is_archived=True)
                self._channel.send(sender, announcement)
            if self._channel.uplink.queue_s > _QUEUE_S_MAX:
                break
        if query.event_ids:
            page = ArchivePage(self._archive_id, self._events.archive.last_sequence, 0, ())
        else:
            self._readers[sender] = None
            page = self._build_page(
                query.sequence if query.archive_id == self._archive_id else 0, query.lists_all
            )
        self._channel.send(sender, page)

    def handle_record_added(self) -> None:
        self._remaining_notice_count = _NOTICE_COUNT
        self._notice_timer.start(_NOTICE_INTERVAL_S)

    def notify_committee(self) -> None:
        """The committee cannot know who has issued IDs without it, so signers and gateways report."""
        member = self._member
        if member.cell is None or any(
            member.node_index in item.epoch_members for item in self._events.archive
        ):
            self._send_notices(member.chain.current.members)

    def _notify_readers(self) -> None:
        member, peers = self._member, list(self._readers)
        if member.node_index in member.chain.current.members and any(self._events.archive.links):
            # A gateway that has restarted has no archive, and so does not poll.
            peers += member.roster.gateway_indexes
        self._send_notices(dict.fromkeys(peers))
        self._remaining_notice_count -= 1
        if self._remaining_notice_count:
            self._notice_timer.start(_NOTICE_INTERVAL_S)

    def _send_notices(self, peers: Iterable[int]) -> None:
        for peer in peers:
            if peer != self._member.node_index:
                self._channel.send(peer, ArchiveNotice(self._archive_id, self._events.archive.last_sequence))

    def _build_page(self, sequence: int, lists_all: bool) -> ArchivePage:
        archive = self._events.archive
        versions = (
            (record.sequence, record.item)
            for record in archive
            if record.sequence > sequence and (lists_all or (record.is_trusted and record.has_links))
        )
        batches = ((record.sequence, record.item) for record in archive.links if record.sequence > sequence)
        records = list(islice(heapq.merge(versions, batches), ARCHIVE_PAGE_SIZE))
        end_sequence = records[-1][0] if len(records) == ARCHIVE_PAGE_SIZE else archive.last_sequence
        items = tuple(item for _, item in records)
        return ArchivePage(self._archive_id, archive.last_sequence, end_sequence, items)
