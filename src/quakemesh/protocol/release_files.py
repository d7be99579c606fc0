"""The layout of a release repository, which the catalog serves and `quakemesh.upgrade` writes and reads."""

from pathlib import Path

from tuf.api.exceptions import RepositoryError
from tuf.api.metadata import Metadata, Root, Targets

ROOT_FILE_NAME = "root.json"


def has_release(directory: Path, release: str) -> bool:
    """Return whether `directory` offers all of `release`, unexpired. This verifies no signature."""
    try:
        targets = Metadata[Targets].from_bytes((directory / "targets.json").read_bytes()).signed
        return (
            get_requirements_path(release) in targets.targets
            and not targets.is_expired()
            and all(
                (directory / path).stat().st_size == item.length for path, item in targets.targets.items()
            )
        )
    except (OSError, RepositoryError):
        return False


def find_root_file(directory: Path, version: int) -> Path | None:
    """A version above that of `root.json` is left from an earlier repository that was copied over."""
    try:
        latest_version = Metadata[Root].from_bytes((directory / ROOT_FILE_NAME).read_bytes()).signed.version
    except (OSError, RepositoryError):
        return None
    return directory / f"{version}.{ROOT_FILE_NAME}" if version <= latest_version else None


def get_requirements_path(release: str) -> str:
    return f"{release}/requirements.txt"
