"""The archived certificates that link batches of IDs."""

from collections.abc import Iterator
from typing import NamedTuple

from cachetools import FIFOCache

from quakemesh.protocol.alerts import Certificate, LinkCertificate
from quakemesh.protocol.links import apply_links, compute_batch_id
from quakemesh.protocol.messages import InventoryEntry

_REFUSED_COUNT_MAX = 256


class LinkRecord(NamedTuple):
    sequence: int
    item: InventoryEntry
    certificate: LinkCertificate


class LinkTable:
    """Holds the latest batches, with at most `group_count_max` groups. The largest group of an ID counts."""

    def __init__(self, group_count_max: int) -> None:
        self._group_count_max = group_count_max
        self._group_count = 0
        self._records: dict[str, LinkRecord] = {}
        self._groups: dict[str, tuple[tuple[str, ...], LinkCertificate]] = {}
        self._refused_ids: FIFOCache[str, None] = FIFOCache(_REFUSED_COUNT_MAX)

    def __iter__(self) -> Iterator[LinkRecord]:
        return iter(self._records.values())

    def __contains__(self, batch_id: str) -> bool:
        return batch_id in self._records or batch_id in self._refused_ids

    def get_record(self, batch_id: str) -> LinkRecord | None:
        return self._records.get(batch_id)

    def get_group(self, event_id: str) -> tuple[str, ...]:
        """Return the IDs that are linked with `event_id`, itself included, or none."""
        return self._groups[event_id][0] if event_id in self._groups else ()

    def apply_links(self, certificate: Certificate) -> Certificate:
        known = self._groups.get(certificate.alert.event_id)
        return certificate if known is None else apply_links(certificate, known[1])

    def refuse_certificate(self, certificate: LinkCertificate) -> None:
        """Only remember the batch, so that a reader can pass the page that lists it."""
        self._refused_ids[compute_batch_id(certificate.batch)] = None

    def add_certificate(self, sequence: int, certificate: LinkCertificate) -> None:
        batch_id = compute_batch_id(certificate.batch)
        self._records[batch_id] = LinkRecord(sequence, InventoryEntry(batch_id, False, 1), certificate)
        self._group_count += len(certificate.batch.groups)
        for group in certificate.batch.groups:
            for event_id in group:
                if len(group) > len(self.get_group(event_id)):
                    self._groups[event_id] = group, certificate
        while self._group_count > self._group_count_max:
            self._remove_record(next(iter(self)))

    def _remove_record(self, record: LinkRecord) -> None:
        del self._records[record.item.event_id]
        self._group_count -= len(record.certificate.batch.groups)
        for group in record.certificate.batch.groups:
            for event_id in group:
                if self._groups.get(event_id) == (group, record.certificate):
                    del self._groups[event_id]
