"""The records of one host. Children send them through a pipe, and the supervisor writes them to a file."""

import fcntl
import gzip
import os
import select
import shutil
from pathlib import Path
from typing import Any

import msgspec

from quakemesh.errors import InputError
from quakemesh.simulation.checker.history import AlertRecord, PickRecord

RECORDS_FILE_NAME = "records.jsonl"
LOG_FILE_NAME = "warnings.log"

_PIPE_BYTES = 1024 * 1024


class BaseRecord(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    """`time` is on the true clock."""

    member: int
    time: float


class Ready(BaseRecord, frozen=True):
    """The member has bound its sockets or, if it is a subscriber, has connected."""


class Emitted(BaseRecord, frozen=True):
    pick: PickRecord
    clock_offset_s: float


class Saved(BaseRecord, frozen=True):
    sequence: int


class Delivered(BaseRecord, frozen=True):
    alert: AlertRecord
    warning_id: str


class Redelivered(BaseRecord, frozen=True):
    """In the file, a delivery whose alert equals the last one with that `event_id` and `version`."""

    event_id: str
    version: int
    warning_id: str


class AlertLine(BaseRecord, frozen=True):
    """The JSON object that a subscriber's client returned."""

    content: dict[str, Any]


class CancelOrdered(BaseRecord, frozen=True):
    event_id: str


class Sent(BaseRecord, frozen=True):
    """The first message of a run of messages of one type."""

    message_type: str


class Stopped(BaseRecord, frozen=True):
    """`counters` is the member's own account. The other fields are measured at its link."""

    sent_counts: dict[str, int]
    sent_bytes: int
    pick_peer_counts: dict[int, int]
    counters: dict[str, int]


class FaultChange(BaseRecord, frozen=True):
    """`member` is `ALL_MEMBERS`, except for a fault that a member triggered by sending a message."""

    fault_index: int
    is_active: bool


class Triggered(BaseRecord, frozen=True):
    """The member sent the message that a fault waits for, and stopped itself."""

    fault_index: int


class Killed(BaseRecord, frozen=True):
    """The member's process received SIGKILL from outside the run."""


class Failure(BaseRecord, frozen=True):
    """An exception was logged, or a process exited by itself."""

    message: str


class Usage(BaseRecord, frozen=True):
    """The resources of the process that holds `member_count` members, of which `member` is the first."""

    member_count: int
    cpu_cores: float
    rss_mib: float
    pss_mib: float


class Load(BaseRecord, frozen=True):
    """How busy the host's cores were, with any program, in the `interval_s` before `time`."""

    interval_s: float
    cpu_share: float


class Control(BaseRecord, frozen=True):
    """The user pressed one of the demo's controls."""

    name: str


class CatalogRead(BaseRecord, frozen=True):
    """`received_times` has one entry for each of `picks`."""

    picks: list[PickRecord]
    received_times: list[float]
    event_statuses: dict[str, str]


Record = (
    Ready
    | Emitted
    | Saved
    | Delivered
    | Redelivered
    | AlertLine
    | CancelOrdered
    | Sent
    | Stopped
    | FaultChange
    | Triggered
    | Killed
    | Failure
    | Usage
    | Load
    | Control
    | CatalogRead
)
ALL_MEMBERS = -1

_DECODER: msgspec.json.Decoder[Record] = msgspec.json.Decoder(Record)
_ENCODER = msgspec.json.Encoder()


class RecordPipe:
    """One pipe for all children. Writes are atomic, and block rather than lose a record when it is full."""

    def __init__(self) -> None:
        self._read_descriptor, self._write_descriptor = os.pipe()
        fcntl.fcntl(self._write_descriptor, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        os.set_blocking(self._read_descriptor, False)

    def write_record(self, record: Record) -> None:
        line = _ENCODER.encode_lines([record])
        if len(line) > select.PIPE_BUF:
            raise ValueError(f"a record of {len(line)} bytes exceeds the atomic write size {select.PIPE_BUF}")
        os.write(self._write_descriptor, line)

    def read_records(self) -> list[Record]:
        try:
            return _DECODER.decode_lines(os.read(self._read_descriptor, _PIPE_BYTES))
        except BlockingIOError:
            return []

    def close(self) -> None:
        os.close(self._read_descriptor)
        os.close(self._write_descriptor)


class RecordFile:
    """Appends to the records in `directory`, which a previous boot of this host may have begun."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / RECORDS_FILE_NAME
        self._alerts: dict[tuple[str, int], AlertRecord] = {}
        self._file = self._path.open("ab", buffering=0)
        self._file.truncate(len(_drop_partial_line(self._path.read_bytes())))

    def append_records(self, records: list[Record]) -> None:
        self._file.write(_ENCODER.encode_lines(map(self._abbreviate_record, records)))

    def mark_alive(self) -> None:
        """Update the modification time, from which the next boot learns when this one ended."""
        os.utime(self._file.fileno())

    def close(self) -> None:
        self._file.close()

    def _abbreviate_record(self, record: Record) -> Record:
        if isinstance(record, Delivered):
            key = (record.alert.event_id, record.alert.version)
            if self._alerts.get(key) == record.alert:
                return Redelivered(record.member, record.time, *key, record.warning_id)
            self._alerts[key] = record.alert
        return record


def compress_records(directory: Path) -> None:
    path = directory / RECORDS_FILE_NAME
    with path.open("rb") as source, gzip.open(f"{path}.gz", "wb", compresslevel=6) as target:
        shutil.copyfileobj(source, target)
    path.unlink()


def delete_records(directory: Path) -> None:
    for name in (RECORDS_FILE_NAME, f"{RECORDS_FILE_NAME}.gz", LOG_FILE_NAME):
        (directory / name).unlink(missing_ok=True)


def read_records(directory: Path) -> list[Record]:
    path = directory / RECORDS_FILE_NAME
    try:
        data = path.read_bytes() if path.exists() else gzip.decompress(Path(f"{path}.gz").read_bytes())
        return _DECODER.decode_lines(_drop_partial_line(data))
    except (OSError, EOFError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}") from error


def _drop_partial_line(data: bytes) -> bytes:
    """A supervisor that was killed in the middle of a write leaves part of a line."""
    return data[: data.rfind(b"\n") + 1]
