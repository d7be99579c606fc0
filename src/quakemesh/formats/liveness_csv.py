"""The liveness file: one row for each time that a node went offline or came back."""

from collections.abc import Container, Iterable
from pathlib import Path
from typing import NamedTuple

from quakemesh.formats.csv_table import TableRow, read_table, write_table
from quakemesh.formats.stations_csv import get_known_node_id
from quakemesh.formats.timestamps import format_time

LIVENESS_COLUMNS = ("node_id", "time", "is_live")

_BOOLEANS = {"true": True, "yes": True, "1": True, "false": False, "no": False, "0": False}


class LivenessRow(NamedTuple):
    """From the Unix time `time` on, the silence of the node counts as evidence only if `is_live`."""

    node_id: str
    time: float
    is_live: bool


def read_liveness(path: Path, node_ids: Container[str] | None = None) -> list[LivenessRow]:
    """Return the rows in file order. If `node_ids` is given, a row of any other node is an error."""
    return [
        LivenessRow(get_known_node_id(row, node_ids), row.get_time("time"), _parse_is_live(row))
        for row in read_table(path, LIVENESS_COLUMNS)
    ]


def write_liveness(path: Path, rows: Iterable[LivenessRow]) -> None:
    cells = ((row.node_id, format_time(row.time), str(row.is_live).lower()) for row in rows)
    write_table(path, LIVENESS_COLUMNS, cells)


def _parse_is_live(row: TableRow) -> bool:
    text = row.get_text("is_live")
    if (is_live := _BOOLEANS.get(text.casefold())) is None:
        raise row.build_error(f"is_live {text!r} is neither true nor false")
    return is_live
