"""A file that reserves disk space for the maintenance commands. SQLite needs free space even to delete."""

import contextlib
import os
import shutil
from collections.abc import Iterator

from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import DATABASE_FILE_NAME

RESERVE_FILE_NAME = "reserved-space"

_RESERVE_BYTES_MIN, _RESERVE_BYTES_MAX = 2**20, 64 * 2**20


def allocate_reserve(config: CatalogConfig, released_bytes: int = 0) -> None:
    """Reserve as much as the database takes, within the limits, and at most half of the available space.

    Up to `released_bytes` are taken back in any case, or each command would halve the reserve.
    """
    path = config.data_directory / RESERVE_FILE_NAME
    # Without the reserve, or without a SQLite file, the catalog works all the same.
    with contextlib.suppress(OSError):
        database_bytes = path.with_name(DATABASE_FILE_NAME).stat().st_size
        with path.open("ab") as file:
            available_bytes = shutil.disk_usage(path).free + file.tell()
            byte_count = min(_RESERVE_BYTES_MIN + database_bytes, _RESERVE_BYTES_MAX, available_bytes // 2)
            os.posix_fallocate(file.fileno(), 0, max(byte_count, min(released_bytes, available_bytes)))


@contextlib.contextmanager
def release_reserve(config: CatalogConfig) -> Iterator[None]:
    """Free the reserved space for the duration of the block, if the disk has less than that left."""
    path = config.data_directory / RESERVE_FILE_NAME
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            if shutil.disk_usage(path).free < (reserve_bytes := path.stat().st_size):
                # Unlike a deletion, this keeps the file's owner.
                os.truncate(path, 0)
                stack.callback(allocate_reserve, config, reserve_bytes)
        yield
