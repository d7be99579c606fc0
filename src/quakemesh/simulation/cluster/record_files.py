"""The file in which a supervisor stores its host's records."""

import gzip
import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from quakemesh.errors import InputError
from quakemesh.simulation.checker.history import AlertRecord
from quakemesh.simulation.cluster.records import DECODER, ENCODER, Delivered, Record, Redelivered

RECORDS_FILE_NAME = "records.jsonl"
LOG_FILE_NAME = "warnings.log"


class RecordFile:
    """Appends to the records in `directory`, which a previous boot of this host may have begun."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / RECORDS_FILE_NAME
        self._alerts: dict[tuple[str, int], AlertRecord] = {}
        self._file = self._path.open("ab", buffering=0)
        self._file.truncate(len(_drop_partial_line(self._path.read_bytes())))

    def append_records(self, records: list[Record]) -> None:
        self._file.write(ENCODER.encode_lines(map(self._abbreviate_record, records)))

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


def archive_records(directory: Path, records: list[Record]) -> None:
    """Replace the record file of a finished run with a compressed one that holds `records`."""
    path = directory / RECORDS_FILE_NAME
    Path(f"{path}.gz").write_bytes(gzip.compress(ENCODER.encode_lines(records), compresslevel=6))
    path.unlink()


def delete_records(directory: Path) -> None:
    for name in (RECORDS_FILE_NAME, f"{RECORDS_FILE_NAME}.gz", LOG_FILE_NAME):
        (directory / name).unlink(missing_ok=True)


def read_records(directory: Path) -> list[Record]:
    path = directory / RECORDS_FILE_NAME
    try:
        data = path.read_bytes() if path.exists() else gzip.decompress(Path(f"{path}.gz").read_bytes())
        return list(_restore_deliveries(DECODER.decode_lines(_drop_partial_line(data))))
    except (OSError, EOFError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}") from error


def _restore_deliveries(records: list[Record]) -> Iterator[Record]:
    alerts: dict[tuple[str, int], AlertRecord] = {}
    for record in records:
        if isinstance(record, Delivered):
            alerts[record.alert.event_id, record.alert.version] = record.alert
        if isinstance(record, Redelivered):
            alert = alerts[record.event_id, record.version]
            yield Delivered(record.member, record.time, alert, record.warning_id)
        else:
            yield record


def _drop_partial_line(data: bytes) -> bytes:
    """A supervisor that was killed in the middle of a write leaves part of a line."""
    return data[: data.rfind(b"\n") + 1]
