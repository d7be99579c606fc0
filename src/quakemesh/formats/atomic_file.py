"""Replaces a file so that a reader, or a restart after a power cut, sees the old or the new content."""

import contextlib
import fcntl
import glob
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

_STAGING_SUFFIX = ".staged"


@contextlib.contextmanager
def stage_replacement(path: Path, mode: int) -> Iterator[Path]:
    """Yield a temporary path to write, which is renamed to `path` unless the block raises.

    What a killed process had staged for `path` is deleted first.
    """
    prefix = f".{path.name}."
    for abandoned_directory in path.parent.glob(f"{glob.escape(prefix)}*{_STAGING_SUFFIX}"):
        # An empty directory may be a new one that its owner is about to lock.
        with contextlib.suppress(OSError), lock_directory(abandoned_directory, is_blocking=False):
            if any(abandoned_directory.iterdir()):
                shutil.rmtree(abandoned_directory)
    with (
        tempfile.TemporaryDirectory(_STAGING_SUFFIX, prefix, path.parent) as temporary_directory,
        lock_directory(Path(temporary_directory)),
    ):
        temporary_path = Path(temporary_directory, path.name)
        yield temporary_path
        temporary_path.chmod(mode)
        move_file(temporary_path, path)


def move_file(source: Path, destination: Path) -> None:
    """Rename within one file system. Both the content and the new name are durable on return."""
    sync_path(source)
    source.replace(destination)
    sync_path(destination.parent)


@contextlib.contextmanager
def lock_directory(directory: Path, is_blocking: bool = True) -> Iterator[None]:
    """Exclude other holders of this lock, for example between the check for a file and its creation."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX if is_blocking else fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)


def replace_file(path: Path, content: bytes, mode: int) -> None:
    with stage_replacement(path, mode) as temporary_path:
        temporary_path.write_bytes(content)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
