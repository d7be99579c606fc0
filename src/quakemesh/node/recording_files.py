"""The recordings on a node's disk, one file for each event. All calls block, and raise OSError."""

import contextlib
import logging
from pathlib import Path

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.formats.atomic_file import replace_file
from quakemesh.node.recording_journal import JournalEntry, append_entry, read_entries
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.waveforms import Recording

FILE_COUNT_MAX = 256

_JOURNAL, _PENDING, _DELIVERED = ".journal", ".pending", ".delivered"

logger = logging.getLogger(__name__)


class RecordingFiles:
    """A delivered recording stays until its space is needed, to refill a restored catalog."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / "recordings"

    def save_recording(self, recording: Recording) -> None:
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        path = self._directory / (recording.event_id + _PENDING)
        content = msgspec.msgpack.encode(recording)
        saved = _read_file(path) if path.exists() else None
        if saved is not None and saved.segments[-1].end_time < recording.segments[0].start_time:
            content = path.read_bytes()  # The node has restarted since, and the saved part has the onset.
        if saved is None or path.read_bytes() != content:
            replace_file(path, content, 0o600)
        path.with_suffix(_JOURNAL).unlink(missing_ok=True)
        pending, delivered = self._list_files(_PENDING), self._list_files(_DELIVERED)
        if len(pending) + len(delivered) > FILE_COUNT_MAX:
            # Not the oldest pending one: during a long outage, that is the main shock's.
            (delivered[0] if delivered else min(pending, key=_read_peak)).unlink()

    def list_pending_ids(self) -> list[str]:
        return [path.stem for path in self._list_files(_PENDING)]

    def list_delivered_ids(self) -> list[str]:
        return [path.stem for path in self._list_files(_DELIVERED)]

    def read_recording(self, event_id: str) -> Recording | None:
        path = self._directory / (event_id + _PENDING)
        return _read_file(path if path.exists() else path.with_suffix(_DELIVERED))

    def append_to_journal(self, event_id: str, offset: int, entry: JournalEntry) -> int:
        return append_entry(self._directory / (event_id + _JOURNAL), offset, entry)

    def read_journals(self) -> dict[str, tuple[list[JournalEntry], int]]:
        """Return the entries and the next offset by event ID. Delete empty journals and finished ones."""
        journals = {}
        for path in self._list_files(_JOURNAL):
            with contextlib.suppress(OSError):
                entries, offset = read_entries(path)
                if not entries or any(path.with_suffix(name).exists() for name in (_PENDING, _DELIVERED)):
                    path.unlink()
                else:
                    journals[path.stem] = entries, offset
        return journals

    def mark_delivered(self, event_id: str) -> None:
        (self._directory / (event_id + _PENDING)).replace(self._directory / (event_id + _DELIVERED))

    def mark_all_pending(self) -> None:
        for path in self._list_files(_DELIVERED):
            path.replace(path.with_suffix(_PENDING))

    def _list_files(self, suffix: str) -> list[Path]:
        """Event IDs sort by time."""
        return sorted(self._directory.glob(f"*{suffix}"))


def _read_file(path: Path) -> Recording | None:
    try:
        return decode_untrusted(path.read_bytes(), Recording, "recording")
    except VerificationError as error:
        logger.warning("skipping a damaged file", extra={"path": path, "error": error})
        return None


def _read_peak(path: Path) -> float:
    with contextlib.suppress(OSError):
        if (recording := _read_file(path)) is not None:
            return recording.measure_strength()
    return 0.0
