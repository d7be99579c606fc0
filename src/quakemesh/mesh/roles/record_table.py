"""A bounded table of packed observations. An associator has hundreds, so it keeps no object per record."""

import struct
from collections.abc import Callable, Iterable
from itertools import chain

from quakemesh.errors import VerificationError
from quakemesh.protocol.observations import (
    OBSERVATION_BYTES,
    PICK_KEY_BYTES,
    rank_value,
    read_node_index,
    split_records,
)

RECORD_COUNT_MAX = 128

_ITEM = struct.Struct(f"{PICK_KEY_BYTES}s{OBSERVATION_BYTES - PICK_KEY_BYTES}s")

RecordItem = tuple[bytes, bytes]
"""A record in two parts: the key that identifies its pick, and a value whose rank grows with each update."""


def iterate_items(records: bytes) -> Iterable[RecordItem]:
    try:
        return _ITEM.iter_unpack(records)
    except struct.error as error:
        raise VerificationError(f"{len(records)} bytes of observations: {error}") from error


class RecordTable:
    """The latest update of each pick. The oldest pick is evicted first."""

    __slots__ = ("_data",)

    def __init__(self) -> None:
        self._data = b""

    def get_records(self) -> bytes:
        return self._data

    def to_dict(self) -> dict[bytes, bytes]:
        return dict(_ITEM.iter_unpack(self._data))

    def collect_node_indexes(self) -> set[int]:
        return set(map(read_node_index, split_records(self._data)))

    def add_items(self, items: Iterable[RecordItem]) -> dict[bytes, bytes]:
        """Store and return those `items` that are new picks or later updates."""
        values, changes = self.to_dict(), {}
        for key, value in items:
            previous = values.get(key)
            if previous is None or (value != previous and rank_value(value) > rank_value(previous)):
                values[key] = changes[key] = value
        if changes:
            data = b"".join(chain.from_iterable(values.items()))
            self._data = data[-RECORD_COUNT_MAX * OBSERVATION_BYTES :]
        return changes

    def retain_records(self, predicate: Callable[[bytes], bool]) -> None:
        self._data = b"".join(record for record in split_records(self._data) if predicate(record))
