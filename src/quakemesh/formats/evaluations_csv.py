"""The evaluations file: one row for each time at which a live detector ran."""

from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path

from quakemesh.formats.csv_table import read_table, write_table

_COLUMNS = ("time",)


def read_evaluation_times(path: Path) -> list[float]:
    return [row.get_time("time") for row in read_table(path, _COLUMNS)]


def write_evaluation_times(path: Path, times: Iterable[float]) -> None:
    """Write microseconds, because rounding can change whether one of the detector's timers is due."""
    write_table(path, _COLUMNS, ((datetime.fromtimestamp(time, UTC).isoformat(),) for time in times))
