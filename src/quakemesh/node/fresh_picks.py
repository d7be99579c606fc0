"""A node's latest picks, for the next process on the same boot of the host. All calls block.

The file is not synced: after a power cut, no clock can prove that a pick is under 30 s old.
"""

import contextlib
import os
import zlib
from collections.abc import Sequence
from pathlib import Path

import msgspec

from quakemesh.mesh.saved_pick import SavedPick

_FILE_NAME = "fresh-picks.bin"


def write_fresh_picks(data_directory: Path, boot_id: str | None, picks: Sequence[SavedPick]) -> None:
    """Overwrite the file in one system call, which a kill cannot interrupt."""
    with contextlib.suppress(OSError):  # The pick log reports a failed disk.
        descriptor = os.open(data_directory / _FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            # This adds only a length and a checksum.
            os.write(descriptor, zlib.compress(msgspec.msgpack.encode((boot_id, picks)), 0))
        finally:
            os.close(descriptor)


def read_fresh_picks(data_directory: Path, boot_id: str | None) -> list[SavedPick]:
    try:
        content = zlib.decompress((data_directory / _FILE_NAME).read_bytes())
        stored_boot_id, picks = msgspec.msgpack.decode(content, type=tuple[str, list[SavedPick]])
    except (OSError, zlib.error, msgspec.DecodeError):
        return []
    return list(picks) if stored_boot_id == boot_id else []
