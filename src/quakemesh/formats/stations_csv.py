"""The stations file: one row per node."""

from collections.abc import Container, Iterable, Iterator
from pathlib import Path

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.csv_table import TableRow, read_table, write_table
from quakemesh.seismology.types import Station

STATION_COLUMNS = ("node_id", "site_id", "latitude", "longitude", "elevation_m")
ELEVATION_M_MIN = -11_000
ELEVATION_M_MAX = 9_000


def read_station_rows(path: Path) -> Iterator[tuple[Station, TableRow]]:
    """Yield each station with its row, from which the caller can read further columns."""
    row_numbers: dict[str, int] = {}
    for row in read_table(path, STATION_COLUMNS):
        station = Station(
            row.get_text("node_id"),
            row.get_text("site_id"),
            row.get_float("latitude", -90, 90),
            row.get_float("longitude", -180, 180),
            row.get_float("elevation_m", ELEVATION_M_MIN, ELEVATION_M_MAX),
        )
        first_row_number = row_numbers.setdefault(station.node_id, row.row_number)
        if first_row_number != row.row_number:
            raise row.build_error(f"node_id {station.node_id!r} duplicates row {first_row_number}")
        yield station, row
    if not row_numbers:
        raise InputError(f"{path}: no station rows below the header")


def read_stations(path: Path) -> list[Station]:
    return [station for station, _ in read_station_rows(path)]


def get_known_node_id(row: TableRow, node_ids: Container[str] | None) -> str:
    """Return the `node_id` of another file's `row`, which must be one of `node_ids` if those are given."""
    node_id = row.get_text("node_id")
    if node_ids is not None and node_id not in node_ids:
        raise row.build_error(f"node_id {node_id!r} is not in the stations file")
    return node_id


def write_stations(path: Path, stations: Iterable[Station]) -> None:
    write_table(path, STATION_COLUMNS, map(msgspec.structs.astuple, stations))
