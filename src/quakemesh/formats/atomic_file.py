"""Replaces a file so that a reader, or a restart after a power cut, sees the old or the new content."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def stage_replacement(path: Path, mode: int) -> Iterator[Path]:
    """Yield a temporary path to write, which is renamed to `path` unless the block raises.

    Existing memory maps of `path` keep the old content.
    """
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as temporary_directory:
        temporary_path = Path(temporary_directory, path.name)
        yield temporary_path
        temporary_path.chmod(mode)
        _sync_path(temporary_path)
        temporary_path.replace(path)
    _sync_path(path.parent)


def replace_file(path: Path, content: bytes, mode: int) -> None:
    with stage_replacement(path, mode) as temporary_path:
        temporary_path.write_bytes(content)


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
