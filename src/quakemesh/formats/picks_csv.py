"""The picks file: one row per pick."""

from collections.abc import Container, Iterable
from pathlib import Path

import msgspec

from quakemesh.formats.csv_table import TableRow, read_table, write_table
from quakemesh.formats.timestamps import format_time

_REQUIRED_COLUMNS = ("node_id", "sequence", "arrival_time", "peak_amplitude", "quality")
PICK_COLUMNS = (*_REQUIRED_COLUMNS, "received_time")

_SEQUENCE_MAX = 2**53 - 1
# Far above any ground motion, because the picks of a broken sensor are valid input.
_PEAK_AMPLITUDE_MAX = 1e39


class PickRow(msgspec.Struct, frozen=True):
    """Times are Unix seconds, `peak_amplitude` is m/s² and `quality` is 0 to 1."""

    node_id: str
    sequence: int
    arrival_time: float
    peak_amplitude: float
    quality: float
    received_time: float


def read_picks(path: Path, node_ids: Container[str] | None = None) -> list[PickRow]:
    """Return the picks in file order. If `node_ids` is given, a pick of any other node is an error."""
    return [_parse_pick(row, node_ids) for row in read_table(path, _REQUIRED_COLUMNS)]


def write_picks(path: Path, rows: Iterable[PickRow]) -> None:
    write_table(path, PICK_COLUMNS, map(format_pick, rows))


def format_pick(row: PickRow) -> tuple[str | float, ...]:
    """Return the cells of `row` in the order of `PICK_COLUMNS`."""
    arrival_time, received_time = format_time(row.arrival_time), format_time(row.received_time)
    return row.node_id, row.sequence, arrival_time, row.peak_amplitude, row.quality, received_time


def _parse_pick(row: TableRow, node_ids: Container[str] | None) -> PickRow:
    node_id = row.get_text("node_id")
    if node_ids is not None and node_id not in node_ids:
        raise row.build_error(f"node_id {node_id!r} is not in the stations file")
    arrival_time = row.get_time("arrival_time")
    # Read before peak_amplitude, since a value under 1 establishes the file's decimal mark.
    quality = row.get_float("quality", 0, 1)
    return PickRow(
        node_id,
        row.get_integer("sequence", 0, _SEQUENCE_MAX),
        arrival_time,
        row.get_float("peak_amplitude", 0, _PEAK_AMPLITUDE_MAX),
        quality,
        row.get_time("received_time") if row.get_optional_text("received_time") else arrival_time,
    )
