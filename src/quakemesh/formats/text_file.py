"""Text files that users write."""

from pathlib import Path

from quakemesh.errors import InputError, report_file_errors


def read_text(path: Path) -> str:
    """Return the content of the UTF-8 file `path`, or raise InputError."""
    try:
        with report_file_errors(path):
            return path.read_text("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: the file is not UTF-8 text; save it as UTF-8") from error
