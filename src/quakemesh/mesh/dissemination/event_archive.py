"""The certificates for which the event table has no room, kept so that late duplicates can be merged."""

from collections.abc import Iterator

from cachetools import FIFOCache

from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.protocol.alerts import Alert, Certificate
from quakemesh.protocol.delivery import REMEMBERED_EVENT_COUNT_MAX

# Each merge adds the other side's ID, which must not evict an event that still waits for its own merge.
_TRUSTED_COUNT_MAX = 2 * REMEMBERED_EVENT_COUNT_MAX
# Anybody can fill this part, and its entries are needed only until they are merged or offered again.
_UNTRUSTED_COUNT_MAX = 64
_ORIGIN_DIFFERENCE_S_MAX = 60.0


class EventArchive:
    """Holds both IDs of as many quakes as a receiver remembers. Only the catalog merges earlier ones."""

    def __init__(self) -> None:
        self._trusted: FIFOCache[str, TableEntry] = FIFOCache(_TRUSTED_COUNT_MAX)
        self._untrusted: FIFOCache[str, TableEntry] = FIFOCache(_UNTRUSTED_COUNT_MAX)

    def __iter__(self) -> Iterator[TableEntry]:
        return iter([*self._trusted.values(), *self._untrusted.values()])

    def find_superseding_entry(self, certificate: Certificate, is_trusted: bool) -> TableEntry | None:
        """Return an entry that has at least the version and the trust of `certificate`."""
        alert = certificate.alert
        for entries in (self._trusted,) if is_trusted else (self._trusted, self._untrusted):
            if (entry := entries.get(alert.event_id)) is not None and entry.alert.version >= alert.version:
                return entry
        return None

    def add_entry(self, entry: TableEntry) -> None:
        if self.find_superseding_entry(entry.certificate, entry.is_trusted) is None:
            self.remove_superseded_entries(entry)
            (self._trusted if entry.is_trusted else self._untrusted)[entry.alert.event_id] = entry

    def remove_superseded_entries(self, successor: TableEntry) -> None:
        alert = successor.alert
        for entries in (self._trusted, self._untrusted) if successor.is_trusted else (self._untrusted,):
            if (entry := entries.get(alert.event_id)) is not None and entry.alert.version <= alert.version:
                del entries[alert.event_id]

    def list_nearby_entries(self, alert: Alert) -> list[TableEntry]:
        """Return the entries that are close enough in time to be the quake of `alert`."""
        origin_time = alert.solution.origin_time
        return [
            entry
            for entry in self
            if abs(entry.alert.solution.origin_time - origin_time) <= _ORIGIN_DIFFERENCE_S_MAX
        ]
