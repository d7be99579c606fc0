"""The samples of an unfinished recording, in an append-only file. All calls block, and raise OSError."""

import os
import struct
import zlib
from pathlib import Path
from typing import Annotated

import msgspec

from quakemesh.formats.atomic_file import sync_path
from quakemesh.node.peak_attribution import Arrival
from quakemesh.protocol.waveforms import Segment

_HEADER = struct.Struct("<II")  # content length, content CRC-32


class JournalEntry(msgspec.Struct, frozen=True, array_like=True):
    """The samples since the previous entry, and what a node needs to continue them after a restart."""

    origin_time: float
    arrival: Arrival
    segments: Annotated[tuple[Segment, ...], msgspec.Meta(min_length=1)]


def append_entry(path: Path, offset: int, entry: JournalEntry) -> int:
    """Write `entry` durably at `offset`, over the remains of any failed write. Return the next offset."""
    content = msgspec.msgpack.encode(entry)
    frame = _HEADER.pack(len(content), zlib.crc32(content)) + content
    if not offset:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
    try:
        if (byte_count := os.pwrite(descriptor, frame, offset)) < len(frame):
            raise OSError(f"wrote {byte_count} of {len(frame)} bytes to {path}")
    finally:
        os.close(descriptor)
    if not offset:
        sync_path(path.parent)
    return offset + len(frame)


def read_entries(path: Path) -> tuple[list[JournalEntry], int]:
    """Return the entries before the first damaged one, and the offset that follows them."""
    data, entries, offset = path.read_bytes(), [], 0
    while (start := offset + _HEADER.size) < len(data):
        length, checksum = _HEADER.unpack_from(data, offset)
        if not length or zlib.crc32(content := data[start : start + length]) != checksum:
            break
        try:
            entries.append(msgspec.msgpack.decode(content, type=JournalEntry))
        except msgspec.ValidationError:
            break
        offset = start + length
    return entries, offset
