"""Exceptions shared by all components."""

import contextlib
import errno
from collections.abc import Iterator
from pathlib import Path

_DISK_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO, errno.EROFS)


class InputError(ValueError):
    """A file or option supplied by the user is invalid. The command prints the message and exits 2."""


class VerificationError(ValueError):
    """Data from another process is malformed, or its signature or authentication tag is invalid."""


@contextlib.contextmanager
def report_file_errors(path: Path | None = None) -> Iterator[None]:
    """Raise InputError for an OSError about `path`, or else about the file that the error names."""
    try:
        yield
    except OSError as error:
        if path is not None or error.filename is not None:
            raise InputError(f"{path or error.filename}: {error.strerror}") from error
        if error.errno in _DISK_ERROR_NUMBERS:  # The error of a read, write or fsync names no file.
            raise InputError(f"disk error: {error.strerror}") from error
        raise
