"""An aggregator's copies of picks, in one append-only file for each day. Calls block, and raise OSError."""

import contextlib
import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from quakemesh.formats.atomic_file import sync_path
from quakemesh.node.log_frames import decode_frame, encode_frame, find_frames
from quakemesh.protocol.picks import Pick

RETENTION_DAYS = 7
STORED_BYTES_MAX = 64 * 2**20

_SUFFIX = ".frames"
_OFFSETS_FILE_NAME = "delivered.json"
_DAYS_FILE_NAME = "delivery-days.json"
_FRAME_BYTES_MAX = 128


@dataclass(frozen=True)
class CopyBatch:
    """The picks of `file_name` before `end_offset`. `remaining_bytes` of all files are still undelivered."""

    picks: tuple[Pick, ...] = ()
    file_name: str | None = None
    end_offset: int = 0
    remaining_bytes: int = 0


class PickCopyFiles:
    """The delivered length of each file is not synced, because its loss only repeats an upload."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / "pick-copies"
        self._offsets: dict[str, int] | None = None

    def append_picks(self, picks: Sequence[Pick], now: float) -> int:
        """Return the number of bytes, which are durable. A day's first call deletes expired files."""
        day = int(now // 86_400)
        path = self._directory / f"{day:06d}{_SUFFIX}"
        if is_new := not path.exists():
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._delete_old_files(day)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC, 0o600)
        with open(descriptor, "wb") as file:
            byte_count = file.write(b"".join(map(encode_frame, picks)))
        if is_new:
            sync_path(self._directory)
        return byte_count

    def read_batch(self, byte_count_max: int) -> CopyBatch:
        """Return the intact picks in the next undelivered bytes of the newest file that has any."""
        offsets, sizes = self._read_offsets(), self._read_sizes()
        pending = {name: size - offsets.get(name, 0) for name, size in sizes.items()}
        name = max((name for name, byte_count in pending.items() if byte_count), default=None)
        if name is None or byte_count_max <= _FRAME_BYTES_MAX:
            return CopyBatch(remaining_bytes=sum(pending.values()))
        with (self._directory / name).open("rb") as file:
            file.seek(offset := offsets.get(name, 0))
            data = file.read(byte_count_max)
        # The last frame may be cut off, and then starts the next batch.
        byte_count = len(data) if len(data) >= pending[name] else len(data) - _FRAME_BYTES_MAX
        frames = [
            data[start : start + size] for start, size in find_frames(memoryview(data)) if start < byte_count
        ]
        picks = tuple(record for record in map(decode_frame, frames) if isinstance(record, Pick))
        return CopyBatch(picks, name, offset + byte_count, sum(pending.values()) - byte_count)

    def mark_delivered(self, batch: CopyBatch) -> None:
        if batch.file_name is not None:
            self._write_offsets(self._read_offsets() | {batch.file_name: batch.end_offset})

    def mark_all_pending(self) -> None:
        self._offsets = {}
        (self._directory / _DAYS_FILE_NAME).unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            (self._directory / _OFFSETS_FILE_NAME).unlink()
            sync_path(self._directory)

    def _delete_old_files(self, day: int) -> None:
        """An undelivered file stays until its space is needed. The first call after a delivery dates it."""
        offsets, sizes, known_days = (
            self._read_offsets(),
            self._read_sizes(),
            self._read_table(_DAYS_FILE_NAME),
        )
        days = {name: known_days.get(name, day) for name, size in sizes.items() if offsets.get(name) == size}
        for name in sorted(sizes):
            is_expired = name < f"{day - RETENTION_DAYS:06d}" and days.get(name, day) < day - RETENTION_DAYS
            if is_expired or sum(sizes.values()) > STORED_BYTES_MAX:
                (self._directory / name).unlink()
                del sizes[name]
        self._write_offsets({name: offset for name, offset in offsets.items() if name in sizes})
        days = {name: item for name, item in days.items() if name in sizes}
        (self._directory / _DAYS_FILE_NAME).write_bytes(msgspec.json.encode(days))

    def _read_sizes(self) -> dict[str, int]:
        return {path.name: path.stat().st_size for path in self._directory.glob(f"*{_SUFFIX}")}

    def _read_offsets(self) -> dict[str, int]:
        if self._offsets is None:
            offsets, sizes = self._read_table(_OFFSETS_FILE_NAME), self._read_sizes()
            self._offsets = {name: item for name, item in offsets.items() if 0 <= item <= sizes.get(name, -1)}
        return self._offsets

    def _read_table(self, file_name: str) -> dict[str, int]:
        try:
            return msgspec.json.decode((self._directory / file_name).read_bytes(), type=dict[str, int])
        except (OSError, msgspec.DecodeError, UnicodeDecodeError):
            return {}

    def _write_offsets(self, offsets: dict[str, int]) -> None:
        self._offsets = offsets
        (self._directory / _OFFSETS_FILE_NAME).write_bytes(msgspec.json.encode(offsets))
