"""The recent certificates of one node. Two tables merge by keeping the highest version of each event.

Any members can sign an emergency certificate, so those are kept apart from the regular ones and are inert
until they are marked trusted. They are still stored and exchanged: that is how the committee learns of the
IDs issued on the other side of a partition.
"""

import zlib
from collections.abc import Iterator

import msgspec

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.event_merging import KnownEvent, match_event
from quakemesh.mesh.dissemination.event_archive import EventArchive
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.protocol.alerts import Alert, Certificate
from quakemesh.protocol.messages import Accept, InventoryEntry

_RETENTION_S = 24 * 3600.0
# Keyed by `Epoch.emergency`. Together, the entries fit one Inventory datagram.
_ENTRY_COUNTS_MAX = {False: 24, True: 12}


def is_superseded(certificate: Certificate | Accept, versions: dict[tuple[str, bool], int]) -> bool:
    """Return whether `versions`, keyed by event ID and emergency flag, makes `certificate` obsolete."""
    alert = certificate.alert
    return alert.version <= _get_known_version(versions, alert.event_id, certificate.epoch.emergency)


def _get_known_version(versions: dict[tuple[str, bool], int], event_id: str, is_emergency: bool) -> int:
    return max(versions.get((event_id, False), 0), versions.get((event_id, is_emergency), 0))


class EventTable:
    def __init__(self) -> None:
        self._entries: dict[tuple[str, bool], TableEntry] = {}
        self.versions: dict[tuple[str, bool], int] = {}
        self.digest = 0
        self.archive = EventArchive()

    def __iter__(self) -> Iterator[TableEntry]:
        return iter(list(self._entries.values()))

    def list_entries(self, event_id: str) -> list[TableEntry]:
        """Include the archived entries."""
        entries = [entry for key, entry in self._entries.items() if key[0] == event_id]
        return entries + [record.decode_entry() for record in self.archive.list_records(event_id)]

    def list_unconfirmed_entries(self, clock: Clock) -> list[TableEntry]:
        """Return the live, untrusted entries of quakes of which this member has delivered no warning."""
        known_events = [
            KnownEvent(entry.alert) for entry in self if entry.warning_id and not entry.has_reused_time
        ]
        return [
            entry
            for entry in self
            if entry.has_authority
            and not entry.is_trusted
            and entry.can_start_warning(clock)
            and match_event(entry.alert.solution, known_events) is None
        ]

    def find_entry(self, certificate: Certificate) -> TableEntry | None:
        """Return the entry that holds the same version as `certificate`."""
        entry = self._entries.get((certificate.alert.event_id, certificate.epoch.emergency))
        return entry if entry is not None and entry.alert.version == certificate.alert.version else None

    def is_missing(self, item: InventoryEntry) -> bool:
        return item.version > _get_known_version(self.versions, item.event_id, item.is_emergency)

    def has_certificate(self, request: Accept) -> bool:
        """Return whether the version of `request`, or a higher one, is in the table or the archive."""
        alert = request.alert
        return is_superseded(request, self.versions) or any(
            record.is_trusted and record.item.version >= alert.version
            for record in self.archive.list_records(alert.event_id)
        )

    def is_too_old(self, alert: Alert, is_emergency: bool, now: float) -> bool:
        """Return whether `add_certificate` would evict a certificate of `alert` at once."""
        if alert.is_live(now) or any((alert.event_id, flag) in self._entries for flag in (False, True)):
            return False
        rank = _get_rank(alert)
        later_count = sum(
            entry.is_emergency == is_emergency and _get_rank(entry.alert) > rank for entry in self
        )
        return later_count >= _ENTRY_COUNTS_MAX[is_emergency] or now - alert.issued_time > _RETENTION_S

    def add_certificate(self, certificate: Certificate, now: float) -> TableEntry:
        """Store a verified certificate that is not superseded. The oldest entry may move to the archive."""
        alert, is_emergency = certificate.alert, certificate.epoch.emergency
        if self.versions.get((alert.event_id, True), 0) <= alert.version:
            self._entries.pop((alert.event_id, True), None)
        entry = self._entries[alert.event_id, is_emergency] = TableEntry(
            certificate, is_trusted=not is_emergency
        )
        self.archive.remove_superseded_entries(entry)
        entries = [entry for key, entry in self._entries.items() if key[1] == is_emergency]
        if len(entries) > _ENTRY_COUNTS_MAX[is_emergency]:
            evicted_id = _select_evicted_entry(entries, now).alert.event_id
            self.archive.add_entry(self._entries.pop((evicted_id, is_emergency)))
        self._update_digest()
        self.remove_old_entries(now)
        return entry

    def remove_old_entries(self, now: float) -> None:
        for entry in self:
            if entry.alert.issued_time < now - _RETENTION_S:
                self.archive_entry(entry)

    def archive_entry(self, entry: TableEntry) -> None:
        self.archive.add_entry(self._entries.pop((entry.alert.event_id, entry.is_emergency)))
        self._update_digest()

    def list_inventory(self) -> tuple[InventoryEntry, ...]:
        return tuple(sorted(InventoryEntry(*key, version) for key, version in self.versions.items()))

    def _update_digest(self) -> None:
        self.versions = {key: entry.alert.version for key, entry in self._entries.items()}
        self.digest = (
            zlib.crc32(msgspec.msgpack.encode(sorted(self.versions.items()))) if self._entries else 0
        )


def _get_rank(alert: Alert) -> tuple[float, str]:
    """A merge is as old as its quake, so it displaces no later quake, and no merged ID its survivor."""
    if alert.status == "merged":
        return alert.solution.origin_time, alert.event_id
    is_survivor = alert.status == "active" and alert.linked_event_ids
    return min(alert.issued_time, alert.expiry_time) if is_survivor else alert.issued_time, alert.event_id


def _select_evicted_entry(entries: list[TableEntry], now: float) -> TableEntry:
    # Trust differs between nodes, so it counts only while an alert is live; afterwards tables converge.
    ordered = sorted(entries, key=lambda entry: _get_rank(entry.alert))
    return next(
        (entry for entry in ordered if not (entry.is_trusted and entry.alert.is_live(now))), ordered[0]
    )
