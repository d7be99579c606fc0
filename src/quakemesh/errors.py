"""Exceptions shared by all components."""

import contextlib
from collections.abc import Iterator
from pathlib import Path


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
        if path is None and error.filename is None:
            raise
        raise InputError(f"{path or error.filename}: {error.strerror}") from error
