"""The certificates for which the event table has no room, kept so that late duplicates can be merged."""

import heapq
from bisect import bisect_left, insort
from collections.abc import Callable, Iterator
from itertools import islice
from typing import NamedTuple

import msgspec

from quakemesh.mesh.dissemination.link_table import LinkTable
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.protocol.alerts import Certificate, LinkCertificate
from quakemesh.protocol.messages import ARCHIVE_PAGE_SIZE, InventoryEntry
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.warning.tables import APPLIED_EVENT_COUNT_MAX, LINKED_EVENT_SIZE


class ArchiveRecord(NamedTuple):
    """`sequence` increases with each addition. Encoded, a certificate needs a quarter of the memory."""

    sequence: int
    item: InventoryEntry
    onset_time: float
    epoch_members: tuple[int, ...]
    has_links: bool
    is_trusted: bool
    has_authority: bool
    warning_id: str | None
    encoded_certificate: bytes

    @property
    def size(self) -> float:
        return LINKED_EVENT_SIZE if self.is_trusted and self.has_links else 1.0

    def decode_entry(self) -> TableEntry:
        certificate = msgspec.msgpack.decode(self.encoded_certificate, type=Certificate)
        return TableEntry(certificate, self.is_trusted, self.warning_id, has_authority=self.has_authority)


class EventArchive:
    """Holds as many quakes as a receiver remembers. Only the catalog merges earlier ones."""

    def __init__(self) -> None:
        # Keyed by `is_trusted`: anybody can sign an untrusted certificate, and must not evict a trusted one.
        self._records: dict[bool, dict[str, ArchiveRecord]] = {True: {}, False: {}}
        self._sizes = {True: 0.0, False: 0.0}
        self._onsets: list[tuple[float, str, bool]] = []
        self.links = LinkTable(2 * APPLIED_EVENT_COUNT_MAX)
        self.last_sequence = 0
        self.on_added: Callable[[], None] = lambda: None

    def __iter__(self) -> Iterator[ArchiveRecord]:
        """Yield the records in the order of their `sequence`."""
        return iter(heapq.merge(*(records.values() for records in self._records.values())))

    def list_records(self, event_id: str) -> list[ArchiveRecord]:
        return [records[event_id] for records in self._records.values() if event_id in records]

    def list_records_between(self, start_time: float, end_time: float) -> list[ArchiveRecord]:
        start, end = (bisect_left(self._onsets, (onset_time,)) for onset_time in (start_time, end_time))
        return [self._records[is_trusted][event_id] for _, event_id, is_trusted in self._onsets[start:end]]

    def is_missing(self, item: InventoryEntry) -> bool:
        return item.event_id not in self.links and not any(
            record.item.version >= item.version
            and (record.is_trusted or item.is_emergency or not record.item.is_emergency)
            for record in self.list_records(item.event_id)
        )

    def find_superseding_entry(self, certificate: Certificate, is_trusted: bool) -> TableEntry | None:
        """Return an entry that has at least the version and the trust of `certificate`."""
        for record in self.list_records(certificate.alert.event_id):
            if record.is_trusted >= is_trusted and record.item.version >= certificate.alert.version:
                return record.decode_entry()
        return None

    def add_entry(self, entry: TableEntry) -> None:
        if self.find_superseding_entry(entry.certificate, entry.is_trusted) is not None:
            return
        self.remove_superseded_entries(entry)
        alert, records = entry.alert, self._records[entry.is_trusted]
        self.last_sequence += 1
        records[alert.event_id] = record = ArchiveRecord(
            self.last_sequence,
            InventoryEntry(alert.event_id, entry.is_emergency, alert.version),
            get_onset(alert.solution).time,
            entry.certificate.epoch.members,
            bool(alert.linked_event_ids),
            entry.is_trusted,
            entry.has_authority,
            entry.warning_id,
            msgspec.msgpack.encode(entry.certificate),
        )
        self._sizes[entry.is_trusted] += record.size
        insort(self._onsets, (record.onset_time, alert.event_id, entry.is_trusted))
        while self._sizes[entry.is_trusted] > APPLIED_EVENT_COUNT_MAX:
            # Merges arrive in any order. The last page stays, so that its reader can pass it.
            candidate_count = max(1, len(records) - ARCHIVE_PAGE_SIZE) if entry.is_trusted else 1
            self._remove_record(
                min(islice(records.values(), candidate_count), key=lambda other: other.onset_time)
            )
        self.on_added()

    def add_links(self, certificate: LinkCertificate) -> None:
        self.last_sequence += 1
        self.links.add_certificate(self.last_sequence, certificate)
        self.on_added()

    def remove_superseded_entries(self, successor: TableEntry) -> None:
        alert = successor.alert
        for record in self.list_records(alert.event_id):
            if record.is_trusted <= successor.is_trusted and record.item.version <= alert.version:
                self._remove_record(record)

    def _remove_record(self, record: ArchiveRecord) -> None:
        del self._records[record.is_trusted][record.item.event_id]
        self._sizes[record.is_trusted] -= record.size
        del self._onsets[
            bisect_left(self._onsets, (record.onset_time, record.item.event_id, record.is_trusted))
        ]
