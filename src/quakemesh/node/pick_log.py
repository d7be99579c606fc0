"""The node's durable log of picks, certificates, reports and epoch changes. All calls block."""

import contextlib
import hashlib
import logging
import secrets
import sqlite3
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.formats.atomic_file import replace_file
from quakemesh.node.log_frames import decode_frame, encode_frame
from quakemesh.node.log_salvage import salvage_frames
from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.catalog_requests import UPLOAD_BYTES_MAX
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.peak_reports import PeakReport
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import (
    INITIAL_RECEIPT,
    RECORD_COUNT_MAX,
    SNAPSHOT_COUNT_MAX,
    UPLOADS,
    LivenessSnapshot,
    LogRecord,
    Receipt,
)
from quakemesh.protocol.upload_measurements import MeasuredPick

LOG_FILE_NAME = "picks.sqlite"
RETENTION_MS = 7 * 86_400_000
"""Delivered entries are kept this long, to refill a catalog that was restored from a backup."""
UNBACKED_RETENTION_MS = 90 * 86_400_000
"""For the entries that no backup has. Each boot verifies the whole log, so this has a limit too."""
BATCH_BYTES_MAX = UPLOAD_BYTES_MAX // 2

LOG_ERRORS = (sqlite3.Error, OSError, UnicodeDecodeError)
"""UnicodeDecodeError occurs when SQLite's error message quotes a damaged schema."""

_ENVIRONMENT_ERROR_CODES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_PROTOCOL,
)
_READ_ERROR_CODES = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS)
_WAL_FILE_NAME = f"{LOG_FILE_NAME}-wal"
_COPY_FILE_NAME = f"{LOG_FILE_NAME}-frames"
_FILE_NAMES = (_COPY_FILE_NAME, LOG_FILE_NAME, _WAL_FILE_NAME)
"""In the order of their records' age."""
_LATEST_ENTRY_COUNT = 4096
# SQLite would fill 2 MiB with pages that are read at most once.
_CACHE_KIB = 128
_SCHEMA_VERSION = 1
# `entry_id` is random because a disk restored from an old image assigns the same `position` again.
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE entries (
    position INTEGER PRIMARY KEY,
    entry_id INTEGER NOT NULL UNIQUE,
    frame BLOB NOT NULL,
    delivered_time_ms INTEGER
);
CREATE INDEX entries_delivered_time ON entries (delivered_time_ms);
CREATE TABLE epoch_changes (number INTEGER PRIMARY KEY, frame BLOB NOT NULL);
CREATE TABLE last_receipt (id INTEGER PRIMARY KEY CHECK (id = 0), body BLOB NOT NULL);
PRAGMA user_version = {_SCHEMA_VERSION};
COMMIT;
"""

logger = logging.getLogger(__name__)


class SequenceAllocator:
    """Consecutive numbers below 2**53 from a random start.

    Neither a stored counter nor the time is safe on a node with an old disk and a wrong clock. After B boots
    and N picks, the probability that any number was reused is about B * N / 2**53.
    """

    def __init__(self) -> None:
        self._sequence = secrets.randbelow(2**53 - 2**32)

    def allocate_sequence(self) -> int:
        self._sequence += 1
        return self._sequence


@dataclass(frozen=True)
class Batch:
    """Consecutive log entries. `remaining_count` more follow `last_entry_id`."""

    last_entry_id: int | None
    picks: tuple[Pick, ...] = ()
    certificates: tuple[Certificate, ...] = ()
    remaining_count: int = 0
    snapshots: tuple[LivenessSnapshot, ...] = ()
    byte_count: int = 0
    measured_picks: tuple[MeasuredPick, ...] = ()
    peak_reports: tuple[PeakReport, ...] = ()
    siren_receipts: tuple[SirenReceipt, ...] = ()


def is_corruption(error: Exception) -> bool:
    """Return whether the file's content caused `error`. A damaged header or schema gives many error codes."""
    code = getattr(error, "sqlite_errorcode", 0)
    is_environment_error = code & 0xFF in _ENVIRONMENT_ERROR_CODES and code not in _READ_ERROR_CODES
    return not (isinstance(error, OSError) or is_environment_error)


class PickLog:
    """Raises one of `LOG_ERRORS` when the disk fails. Use an instance from one thread only.

    A corrupt log is rebuilt. If the disk allows neither that nor opening it, `write_error` is the cause, and
    the instance serves the files' intact records from memory and refuses new ones.
    """

    def __init__(self, data_directory: Path) -> None:
        self.allocate_sequence = SequenceAllocator().allocate_sequence
        self.write_error: str | None = None
        self.has_unreadable_sectors = False
        """Whether a later instance may salvage more records."""
        try:
            try:
                self._open_files(data_directory)
            except LOG_ERRORS as error:
                if not is_corruption(error):
                    raise
                quarantine_log(data_directory, error)
                self._open_files(data_directory)
        except LOG_ERRORS as error:
            paths = [*_list_quarantined_files(data_directory), *_list_files(data_directory)]
            if not (frames := salvage_frames(paths).frames):
                raise
            self._load_into_memory(frames)
            self.write_error = str(error)

    def close(self) -> None:
        self._connection.close()

    def append_picks(self, picks: Iterable[Pick]) -> None:
        self.append_records(picks)

    def append_records(self, records: Iterable[LogRecord]) -> None:
        """Append `records` in one transaction, which is durable on return."""
        if self.write_error is not None:
            raise OSError(self.write_error)
        with self._connection:
            for record in records:
                self._insert_record(record, secrets.randbits(53))

    def delete_epoch_changes(self, last_number: int) -> None:
        with self._connection:
            self._connection.execute("DELETE FROM epoch_changes WHERE number <= ?", (last_number,))

    def read_epoch_changes(self) -> list[EpochChange]:
        rows = self._connection.execute("SELECT CAST(frame AS BLOB) FROM epoch_changes ORDER BY number")
        records = [_decode_stored_frame(frame) for (frame,) in rows.fetchall()]
        return [record for record in records if isinstance(record, EpochChange)]

    def read_latest_certificates(self) -> list[Certificate]:
        """Return the last stored certificate of each event among the latest entries."""
        query = "SELECT CAST(frame AS BLOB) FROM entries ORDER BY position DESC LIMIT ?"
        certificates: dict[str, Certificate] = {}
        with contextlib.closing(self._connection.execute(query, (_LATEST_ENTRY_COUNT,))) as rows:
            for (frame,) in rows:
                if isinstance(record := _decode_stored_frame(frame), Certificate):
                    certificates.setdefault(record.alert.event_id, record)
        return list(certificates.values())

    def read_batch(self, after_entry_id: int | None, byte_count_max: int = BATCH_BYTES_MAX) -> Batch:
        """Return the entries that follow `after_entry_id`, or the first ones if it is not in the log.

        Only a batch of one entry exceeds `byte_count_max`.
        """
        position, entry_id = self._find_position(after_entry_id), after_entry_id
        query = (
            "SELECT position, entry_id, CAST(frame AS BLOB) FROM entries WHERE position > ? ORDER BY position"
        )
        records: list[LogRecord] = []
        snapshots, byte_count = [], 0
        with contextlib.closing(self._connection.execute(query, (position,))) as rows:
            for row in rows:
                record = _decode_stored_frame(frame := row[2])
                if records and byte_count + len(frame) > byte_count_max:
                    break
                position, entry_id, byte_count = row[0], row[1], byte_count + len(frame)
                records.append(record)
                if isinstance(record, LivenessSnapshot):
                    snapshots.append(record)
                if len(records) == RECORD_COUNT_MAX or len(snapshots) == SNAPSHOT_COUNT_MAX:
                    break
        return Batch(
            entry_id,
            tuple(record for record in records if isinstance(record, Pick)),
            tuple(record for record in records if isinstance(record, Certificate)),
            self._select_integer("SELECT count(*) FROM entries WHERE position > ?", position),
            tuple(snapshots),
            byte_count,
            tuple(record for record in records if isinstance(record, MeasuredPick)),
            tuple(record for record in records if isinstance(record, PeakReport)),
            tuple(record for record in records if isinstance(record, SirenReceipt)),
        )

    def count_backlog(self) -> int:
        return self._select_integer("SELECT count(*) FROM entries WHERE delivered_time_ms IS NULL")

    def read_receipt(self) -> Receipt:
        row = self._connection.execute("SELECT CAST(body AS BLOB) FROM last_receipt").fetchone()
        try:
            return UPLOADS.decode_response(row[0]) if row else INITIAL_RECEIPT
        except VerificationError:
            return INITIAL_RECEIPT  # The stored receipt only saves a round trip.

    def save_receipt(self, receipt: Receipt, local_time_ms: int) -> None:
        """Mark exactly the entries up to the receipt's cursor as delivered, and delete expired ones.

        An entry expires only when the clocks of both the node and the catalog say so.
        """
        position = self._find_position(receipt.cursor.entry_id)
        earlier_time_ms, later_time_ms = sorted((receipt.time_ms, local_time_ms))
        backup_time_ms = max(receipt.backup_time_ms, earlier_time_ms - UNBACKED_RETENTION_MS)
        with self._connection as connection:
            connection.execute(
                "UPDATE entries SET delivered_time_ms = ? WHERE delivered_time_ms IS NULL AND position <= ?",
                (later_time_ms, position),
            )
            connection.execute(
                "UPDATE entries SET delivered_time_ms = NULL"
                " WHERE position > ? AND delivered_time_ms IS NOT NULL",
                (position,),
            )
            connection.execute(
                "DELETE FROM entries WHERE delivered_time_ms < ?",
                (min(earlier_time_ms - RETENTION_MS, backup_time_ms),),
            )
            connection.execute("REPLACE INTO last_receipt VALUES (0, ?)", (msgspec.msgpack.encode(receipt),))

    def _find_position(self, entry_id: int | None) -> int:
        query = "SELECT coalesce(max(position), 0) FROM entries WHERE entry_id = ?"
        return self._select_integer(query, entry_id)

    def _select_integer(self, query: str, *parameters: object) -> int:
        return int(self._connection.execute(query, parameters).fetchone()[0])

    def _open_files(self, data_directory: Path) -> None:
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        copied_frames = _copy_frames_after_crash(data_directory)
        self._connection = sqlite3.connect(data_directory / LOG_FILE_NAME)
        try:
            self._initialize_schema()
            self._salvage_records(data_directory)
            self._append_missing_records(copied_frames)
            (data_directory / _COPY_FILE_NAME).unlink(missing_ok=True)
        except BaseException:
            self.close()
            raise

    def _load_into_memory(self, frames: list[bytes]) -> None:
        """An entry's ID is a hash of all frames up to it, so a cursor stays valid for the same content."""
        self._connection = sqlite3.connect(":memory:")
        self._connection.executescript(_SCHEMA)
        digest = hashlib.blake2b(digest_size=8)
        with self._connection:
            for frame in frames:
                digest.update(frame)
                if (record := decode_frame(frame)) is not None:
                    self._insert_record(record, int.from_bytes(digest.digest()) % 2**53)

    def _insert_record(self, record: LogRecord, entry_id: int) -> None:
        if isinstance(record, EpochChange):
            row = (record.successor.number, encode_frame(record))
            self._connection.execute("INSERT OR REPLACE INTO epoch_changes VALUES (?, ?)", row)
        else:
            row = (entry_id, encode_frame(record))
            self._connection.execute("INSERT INTO entries (entry_id, frame) VALUES (?, ?)", row)

    def _initialize_schema(self) -> None:
        self._connection.execute("PRAGMA journal_mode = WAL")
        self._connection.execute("PRAGMA synchronous = FULL")
        self._connection.execute(f"PRAGMA cache_size = -{_CACHE_KIB}")
        # Otherwise a scan of the raw file would find the expired entries again.
        self._connection.execute("PRAGMA secure_delete = ON")
        version = self._select_integer("PRAGMA user_version")
        if version == 0:
            self._connection.executescript(_SCHEMA)
        elif version != _SCHEMA_VERSION:
            raise sqlite3.NotSupportedError(f"schema version is {version}; expected {_SCHEMA_VERSION}")
        # A damaged index can hide entries without raising an error.
        (result,) = self._connection.execute("PRAGMA integrity_check(1)").fetchone()
        if result != "ok":
            raise sqlite3.DatabaseError(f"integrity check failed: {result}")

    def _salvage_records(self, data_directory: Path) -> None:
        """Append the intact records of quarantined files. The catalog drops any duplicates.

        A read error can be transient, so a file with one stays quarantined. Its name then ends with the
        number of records that it has supplied, so that they are not appended again after their expiry.
        """
        for path in _list_quarantined_files(data_directory):
            frames, is_complete = salvage_frames([path])
            self.has_unreadable_sectors |= not is_complete
            partial_path = path.with_name(f"{path.name.partition('+')[0]}+{len(frames)}")
            if is_complete or (frames and path != partial_path):
                self._append_missing_records(frames)
                logger.warning("salvaged record_count=%d from path=%s", len(frames), path)
                path.replace(path.with_suffix(".salvaged") if is_complete else partial_path)

    def _append_missing_records(self, frames: list[bytes]) -> None:
        """Append the records of `frames` that the log lacks. This also verifies every stored frame."""
        missing = dict.fromkeys(filter(None, map(decode_frame, frames)))
        query = "SELECT CAST(frame AS BLOB) FROM entries"
        with contextlib.closing(self._connection.execute(query)) as rows:
            for (frame,) in rows:
                missing.pop(_decode_stored_frame(frame), None)
        epoch_numbers = {change.successor.number for change in self.read_epoch_changes()}
        self.append_records(
            record
            for record in missing
            if not (isinstance(record, EpochChange) and record.successor.number in epoch_numbers)
        )


def quarantine_log(data_directory: Path, cause: Exception) -> None:
    """Rename a corrupt log. The next `PickLog` creates a new one and salvages the intact records.

    Call it before closing the log: SQLite then leaves the renamed files as they are.
    """
    # The write-ahead log goes first: SQLite deletes one that it finds without a database.
    for path in reversed(_list_files(data_directory)):
        with contextlib.suppress(FileNotFoundError):
            path.rename(f"{path}.corrupt-{secrets.token_hex(4)}")
    logger.error("rebuilding the pick log in %s: %s", data_directory, cause)


def _list_files(data_directory: Path) -> list[Path]:
    return [data_directory / name for name in _FILE_NAMES]


def _list_quarantined_files(data_directory: Path) -> list[Path]:
    return [path for name in _FILE_NAMES for path in sorted(data_directory.glob(f"{name}.corrupt-*"))]


def _copy_frames_after_crash(data_directory: Path) -> list[bytes]:
    """Return the intact frames of a log that was not closed, after saving them where SQLite does not write.

    SQLite silently discards all transactions after a damaged page of its write-ahead log. It then overwrites
    them with the next one, and copies the earlier pages over the database, even if that is newer.
    """
    copy_path, _, wal_path = paths = _list_files(data_directory)
    if not (wal_path.exists() or copy_path.exists()):
        return []
    frames, is_complete = salvage_frames(paths)
    if not is_complete:
        raise sqlite3.DatabaseError("a sector is unreadable")
    if frames:
        replace_file(copy_path, b"".join(frames), 0o600)
    return frames


def _decode_stored_frame(frame: bytes | None) -> LogRecord:
    record = decode_frame(frame or b"")
    if record is None:
        raise sqlite3.DatabaseError("a stored frame is invalid")
    return record
