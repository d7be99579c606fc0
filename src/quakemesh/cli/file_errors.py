"""Reports an unreadable or unwritable path as invalid input instead of a traceback."""

import contextlib
from collections.abc import Iterator

from quakemesh.errors import InputError


@contextlib.contextmanager
def report_file_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.filename is None:
            raise
        raise InputError(f"{error.filename}: {error.strerror}") from error
