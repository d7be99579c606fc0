"""A node's latest picks, which its next process reports again if it can know their age.

On the same boot of the host, the monotonic clock gives that age. After a reboot, only a wall clock that NTP
has synchronized, both at the pick and since, does: a board without a real-time clock resumes at the time of
its power cut, and so do its peers.
"""

import contextlib
import os
import zlib
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.saved_pick import SavedPick

_FILE_NAME = "fresh-picks.bin"


class FreshPick(msgspec.Struct, frozen=True, array_like=True):
    saved: SavedPick
    boot_id: str | None
    was_clock_synchronized: bool

    def is_of_boot(self, boot_id: str | None) -> bool:
        return boot_id is not None and boot_id == self.boot_id

    def convert_to_boot(self, boot_id: str | None, now: Instant) -> "FreshPick":
        """Return the pick on the monotonic clock of `now`, whose wall clock must be synchronized."""
        wall = self.saved.emitted.wall
        emitted = Instant(now.monotonic - (now.wall - wall), wall)
        return replace(self, saved=replace(self.saved, emitted=emitted), boot_id=boot_id)


def write_fresh_picks(data_directory: Path, picks: Sequence[FreshPick], must_sync: bool) -> None:
    """Overwrite the file in one system call, which a kill cannot interrupt. Blocks."""
    with contextlib.suppress(OSError):  # The pick log reports a failed disk.
        flags = os.O_WRONLY | os.O_CREAT | (os.O_DSYNC if must_sync else 0)
        descriptor = os.open(data_directory / _FILE_NAME, flags, 0o600)
        try:
            # This adds only a length and a checksum.
            os.write(descriptor, zlib.compress(msgspec.msgpack.encode(picks), 0))
        finally:
            os.close(descriptor)


def read_fresh_picks(data_directory: Path) -> list[FreshPick]:
    """Blocks."""
    try:
        content = zlib.decompress((data_directory / _FILE_NAME).read_bytes())
        return msgspec.msgpack.decode(content, type=list[FreshPick])
    except (OSError, zlib.error, msgspec.DecodeError):
        return []
