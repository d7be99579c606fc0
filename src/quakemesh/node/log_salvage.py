"""Finds the intact frames in the raw bytes of a pick log's files, without SQLite. All calls block."""

import errno
import itertools
import os
import struct
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from quakemesh.node.log_frames import find_frames, is_frame_intact

_SECTOR_BYTES = 512
_READ_BYTES = 128 * _SECTOR_BYTES
_PROCESS_ERROR_NUMBERS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)

# See "B-tree Pages", "Cell Payload Overflow Pages" and "WAL File Format" in SQLite's file format.
_PAGE_BYTES = 4096
_POINTER_BYTES = 4
_LOCAL_BYTES_MIN, _LOCAL_BYTES_MAX = (_PAGE_BYTES - 12) * 32 // 255 - 23, _PAGE_BYTES - 35
_WAL_HEADER_BYTES = 32
_WAL_PAGE_HEADER = struct.Struct(">II16x")  # page number, database size after a commit or else 0
# The possible sizes of what precedes and what follows the frame in a row.
_ROW_PREFIX_SIZES, _ROW_SUFFIX_SIZES = range(4, 16), range(9)

_Pages = Mapping[int, memoryview]


class Salvage(NamedTuple):
    """`frames` are distinct. `is_complete` is false if a part of a file could not be read."""

    frames: list[bytes]
    is_complete: bool


def salvage_frames(paths: Iterable[Path]) -> Salvage:
    """Scan those of `paths` that exist. The name of a write-ahead log must contain "-wal"."""
    frames: dict[bytes, None] = {}
    is_complete = True
    for path in paths:
        content, is_readable = _read_sectors(path)
        is_complete &= is_readable
        split_content = _split_transactions if "-wal" in path.name else _split_database
        for data, pages in split_content(memoryview(content)):
            frames |= dict.fromkeys(_scan_frames(data, pages))
    return Salvage(list(frames), is_complete)


def _read_sectors(path: Path) -> tuple[bytearray, bool]:
    """Return the content of `path` with zeros for each unreadable sector, and whether there was none."""
    try:
        with path.open("rb", buffering=0) as file:
            content = bytearray(os.fstat(file.fileno()).st_size)
            return content, _read_range(file.fileno(), content, range(0, len(content), _READ_BYTES))
    except OSError as error:
        if error.errno in _PROCESS_ERROR_NUMBERS:
            raise
        return bytearray(), isinstance(error, FileNotFoundError)


def _read_range(descriptor: int, content: bytearray, offsets: range) -> bool:
    is_complete = True
    for offset in offsets:
        byte_count = min(offsets.step, offsets.stop - offset)
        try:
            data = os.pread(descriptor, byte_count, offset)
        except OSError:
            data = b""
        content[offset : offset + len(data)] = data
        if len(data) < byte_count:
            sector_offsets = range(offset, offset + byte_count, _SECTOR_BYTES)
            is_complete &= byte_count > _SECTOR_BYTES and _read_range(descriptor, content, sector_offsets)
    return is_complete


def _split_database(content: memoryview) -> Iterator[tuple[memoryview, _Pages]]:
    offsets = range(0, len(content), _PAGE_BYTES)
    yield (
        content,
        {number: content[offset : offset + _PAGE_BYTES] for number, offset in enumerate(offsets, 1)},
    )


def _split_transactions(content: memoryview) -> Iterator[tuple[memoryview, _Pages]]:
    """Yield the bytes of each transaction of a write-ahead log, with the pages as of its commit."""
    pages, start, step = {}, 0, _WAL_PAGE_HEADER.size + _PAGE_BYTES
    for end in range(_WAL_HEADER_BYTES + step, len(content) + 1, step):
        page_number, is_commit = _WAL_PAGE_HEADER.unpack_from(content, end - step)
        pages[page_number] = content[end - _PAGE_BYTES : end]
        if is_commit:
            yield content[start:end], pages
            start = end
    yield content[start:], pages


def _scan_frames(data: memoryview, pages: _Pages) -> Iterator[bytes]:
    for offset, frame_bytes in find_frames(data):
        head = bytes(data[offset : offset + frame_bytes])
        candidates = itertools.chain([head], _join_overflow_pages(head, frame_bytes, pages))
        yield from itertools.islice(filter(is_frame_intact, candidates), 1)


def _join_overflow_pages(head: bytes, frame_bytes: int, pages: _Pages) -> Iterator[bytes]:
    """Yield each possible content of a frame that starts with `head` and continues on a chain of pages."""
    for local_bytes in _list_local_sizes(frame_bytes):
        frame, pointer = head[:local_bytes], head[local_bytes : local_bytes + _POINTER_BYTES]
        while (
            len(frame) < frame_bytes and len(page := pages.get(int.from_bytes(pointer), b"")) > _POINTER_BYTES
        ):
            frame, pointer = frame + page[_POINTER_BYTES:], bytes(page[:_POINTER_BYTES])
        yield frame[:frame_bytes]


def _list_local_sizes(frame_bytes: int) -> set[int]:
    """Return how many bytes of a frame can precede the pointer to its first overflow page."""
    sizes = set()
    for prefix_bytes, suffix_bytes in itertools.product(_ROW_PREFIX_SIZES, _ROW_SUFFIX_SIZES):
        if (row_bytes := prefix_bytes + frame_bytes + suffix_bytes) > _LOCAL_BYTES_MAX:
            size = _LOCAL_BYTES_MIN + (row_bytes - _LOCAL_BYTES_MIN) % (_PAGE_BYTES - _POINTER_BYTES)
            sizes.add((size if size <= _LOCAL_BYTES_MAX else _LOCAL_BYTES_MIN) - prefix_bytes)
    return sizes
