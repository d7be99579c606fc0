"""The stored form of a pick log record.

SQLite does not checksum its pages. A frame has a marker, a length and a CRC, so that damage is detected
and intact records can be found in a database file whose structure is destroyed.
"""

import re
import struct
import zlib
from collections.abc import Iterator

import msgspec

from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.peak_reports import PeakReport
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import LivenessSnapshot, LogRecord
from quakemesh.protocol.upload_measurements import MeasuredPick, PackedRows

_RECORD_TYPES: tuple[type[LogRecord], ...] = (
    Pick,
    Certificate,
    EpochChange,
    LivenessSnapshot,
    PeakReport,
    SirenReceipt,
)
_MARKER = b"\xc1QMR"
_HEADER = struct.Struct("<4sHI")  # marker, content length, content CRC-32


class _ExtendedPick(Pick, frozen=True):
    """The stored `MeasuredPick`. After a rollback, an earlier release reads it as a duplicate of its pick."""

    rows: PackedRows


_EXTENDED_PICK_PREFIX = b"\x00\x97"  # The type index of a pick, and a MessagePack array of seven elements.


def encode_frame(record: LogRecord) -> bytes:
    if isinstance(record, MeasuredPick):
        content = b"\x00" + msgspec.msgpack.encode((*msgspec.structs.astuple(record.pick), record.rows))
    else:
        content = bytes([_RECORD_TYPES.index(type(record))]) + msgspec.msgpack.encode(record)
    return _HEADER.pack(_MARKER, len(content), zlib.crc32(content)) + content


def find_frames(data: memoryview) -> Iterator[tuple[int, int]]:
    """Yield the offset and the stated size of everything in `data` that starts like a frame."""
    for match in re.finditer(_MARKER, data):
        if match.start() + _HEADER.size < len(data):
            yield match.start(), _HEADER.size + _HEADER.unpack_from(data, match.start())[1]


def is_frame_intact(frame: bytes) -> bool:
    content = frame[_HEADER.size :]
    return (
        bool(content)
        and content[0] < len(_RECORD_TYPES)
        and _HEADER.unpack_from(frame) == (_MARKER, len(content), zlib.crc32(content))
    )


def decode_frame(frame: bytes) -> LogRecord | None:
    """Return None if `frame` is damaged."""
    if not is_frame_intact(frame):
        return None
    try:
        if frame.startswith(_EXTENDED_PICK_PREFIX, _HEADER.size):
            extended = msgspec.msgpack.decode(frame[_HEADER.size + 1 :], type=_ExtendedPick)
            return MeasuredPick(Pick(*msgspec.structs.astuple(extended)[:-1]), extended.rows)
        return msgspec.msgpack.decode(frame[_HEADER.size + 1 :], type=_RECORD_TYPES[frame[_HEADER.size]])
    except msgspec.ValidationError:
        return None  # A field is out of range: the catalog would refuse every upload containing it.


def decode_frames(data: bytes) -> Iterator[LogRecord]:
    """Yield the record of every intact frame at any offset of `data`."""
    for offset, frame_bytes in find_frames(memoryview(data)):
        if (record := decode_frame(data[offset : offset + frame_bytes])) is not None:
            yield record
