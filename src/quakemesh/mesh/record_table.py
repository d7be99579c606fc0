"""A bounded table of packed observations. An associator has hundreds, so it keeps no object per record."""

from collections.abc import Callable

from quakemesh.protocol.observations import OBSERVATION_BYTES, PICK_KEY_BYTES, split_records

RECORD_COUNT_MAX = 128


class RecordTable:
    """One record for each pick, whose key is its first `PICK_KEY_BYTES`. The oldest pick is evicted first."""

    __slots__ = ("_data",)

    def __init__(self) -> None:
        self._data = b""

    def get_record(self, key: bytes) -> bytes:
        """Return the record of `key`, or empty bytes."""
        offset = self._find_offset(key)
        return self._data[offset : offset + OBSERVATION_BYTES]

    def list_keys(self) -> list[bytes]:
        return [record[:PICK_KEY_BYTES] for record in split_records(self._data)]

    def add_record(self, record: bytes) -> bool:
        """Store `record` and return True, unless the table has the same or a later update of its pick."""
        data, start = self._data, self._find_offset(record[:PICK_KEY_BYTES])
        end = start + OBSERVATION_BYTES
        if record <= data[start:end]:
            return False
        self._data = (data[:start] + record + data[end:])[-RECORD_COUNT_MAX * OBSERVATION_BYTES :]
        return True

    def add_records(self, records: bytes) -> list[bytes]:
        """Add the concatenated `records`, and return the keys of those that were stored."""
        return [
            record[:PICK_KEY_BYTES]
            for record in split_records(records)
            if record not in self._data and self.add_record(record)
        ]

    def retain_records(self, predicate: Callable[[bytes], bool]) -> None:
        self._data = b"".join(record for record in split_records(self._data) if predicate(record))

    def _find_offset(self, key: bytes) -> int:
        """Return the offset of the record of `key`, or the end of the data if there is none."""
        data = self._data
        offset = data.rfind(key)
        while offset > 0 and offset % OBSERVATION_BYTES:
            offset = data.rfind(key, 0, offset - offset % OBSERVATION_BYTES + PICK_KEY_BYTES)
        return len(data) if offset < 0 else offset
