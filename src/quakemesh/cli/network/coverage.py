"""The coverage preview, for planning a network before any node exists."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from quakemesh.cli.network.options import MembersFile, format_ids, print_table
from quakemesh.errors import InputError
from quakemesh.formats.population_csv import read_population
from quakemesh.formats.stations_csv import read_station_rows
from quakemesh.seismology import siting
from quakemesh.seismology.coverage import COVERAGE_RADIUS_KM, CoverageLevel, CoverageModel
from quakemesh.seismology.quorum import FOOTPRINT_RADIUS_KM, QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.seismology.types import Station, StationTable

_TILE_DEGREES = 0.04
"""The diagonal of a tile is at most 6.3 km, so each of its nodes is within COVERAGE_RADIUS_KM of the rest."""

_DESCRIPTIONS: dict[CoverageLevel, str] = {
    "full": "Covered",
    "reduced": f"Strong shaking only (all nearby nodes fit in a circle {2 * FOOTPRINT_RADIUS_KM:g} km wide)",
    "none": f"No quorum (needs {QUORUM_NODE_COUNT} nodes at {QUORUM_SITE_COUNT} sites "
    f"within {COVERAGE_RADIUS_KM:g} km)",
}


def preview_coverage(
    members_file: MembersFile,
    population_file: Annotated[
        Path | None, typer.Option("--population", help="CSV with latitude, longitude and population.")
    ] = None,
    count_column: Annotated[
        str | None, typer.Option("--population-column", help="The header of the counts, if it is another.")
    ] = None,
    position_count: Annotated[
        int, typer.Option("--positions", min=1, max=500, help="How many positions to rank.")
    ] = 10,
) -> None:
    """Show where a quake could be confirmed if every node worked, and where new nodes would help most."""
    if count_column is not None and population_file is None:
        raise InputError("--population-column needs --population")
    stations = _read_sensor_stations(members_file)
    table = StationTable.from_stations(stations)
    population = None if population_file is None else _read_residents(population_file, count_column, table)
    levels = _classify_stations(stations, table)
    for level, description in _DESCRIPTIONS.items():
        node_ids = [station.node_id for station in stations if levels[station.node_id] == level]
        print(f"{description}: {len(node_ids)} of {len(stations)} members")
        if node_ids and level != "full":
            print(f"  {format_ids(node_ids)}")
    if population is not None:
        model = siting.SitingModel(table, population)
        _print_resident_coverage(table, model.cells)
        _print_suggestions(model, position_count)


def _read_sensor_stations(path: Path) -> list[Station]:
    """The file of `network list` also has the gateways and the revoked members."""
    stations = [
        station
        for station, row in read_station_rows(path)
        if row.get_optional_text("kind") != "gateway" and row.get_optional_text("state") != "revoked"
    ]
    if not stations:
        raise InputError(f"{path}: every row is a gateway or a revoked member")
    return stations


def _read_residents(path: Path, count_column: str | None, table: StationTable) -> siting.Population:
    try:
        content = read_population(path, count_column)
    except InputError as error:
        if "the header lacks population;" in str(error):
            raise InputError(f"{error}. Name the column of the counts with --population-column.") from error
        raise
    population = siting.select_nearby_population(table, content.population)
    if not len(population.resident_count):
        raise InputError(
            f"{path}: nobody lives within {siting.REACH_KM:g} km of a member; "
            "check the order and the signs of latitude and longitude"
        )
    if row_numbers := content.skipped_row_numbers:
        print(
            f"Rows without a position or a count, skipped: {len(row_numbers):,}, first row {row_numbers[0]}"
        )
    if distant_count := round(content.population.resident_count.sum() - population.resident_count.sum()):
        print(f"Residents over {siting.REACH_KM:g} km from every member, not counted: {distant_count:,}")
    return population


def _print_resident_coverage(table: StationTable, cells: siting.Population) -> None:
    model = CoverageModel(table, np.arange(len(table.latitude)))
    levels = np.array(list(map(model.classify_position, cells.latitude, cells.longitude)))
    print()
    for level, description in _DESCRIPTIONS.items():
        count, total_count = cells.resident_count[levels == level].sum(), cells.resident_count.sum()
        print(f"{description.partition(' (')[0]}: {count:,.0f} of {total_count:,.0f} residents")


def _print_suggestions(model: siting.SitingModel, position_count: int) -> None:
    warning_time_s = model.compute_warning_time_s()
    print(f"Mean warning time within {siting.SHAKING_RADIUS_KM:g} km of a quake: {warning_time_s:.2f} s\n")
    rows = [("rank", "latitude", "longitude", "new_nodes", "gain_s", "warning_time_s")]
    for rank, (latitude, longitude, node_count, gain_s) in enumerate(
        model.add_best_positions(position_count), 1
    ):
        warning_time_s += gain_s
        position = (f"{latitude:.4f}", f"{longitude:.4f}")
        rows.append((str(rank), *position, str(node_count), f"{gain_s:.3f}", f"{warning_time_s:.2f}"))
    if len(rows) > 1:
        print(f"Where new nodes add the most, on a grid of {model.cell_size_km:.1f} km:")
        print_table(rows)
        print(f"Spread a group over separate buildings and more than {2 * FOOTPRINT_RADIUS_KM:g} km.")
    if len(rows) <= position_count:
        print(f"No further position adds {siting.GAIN_S_MIN:g} s.")


def _classify_stations(stations: Sequence[Station], table: StationTable) -> dict[str, CoverageLevel]:
    """More nodes never lower a level, so a tile that its own nodes cover needs only one test."""
    tiles = defaultdict(list)
    for index, station in enumerate(stations):
        tiles[station.latitude // _TILE_DEGREES, station.longitude // _TILE_DEGREES].append(index)
    model = CoverageModel(table, np.arange(len(stations)))
    levels: dict[str, CoverageLevel] = {}
    for indexes in tiles.values():
        first = stations[indexes[0]]
        tile_level = CoverageModel(table, np.array(indexes)).classify_position(
            first.latitude, first.longitude
        )
        for station in (stations[index] for index in indexes):
            position = (station.latitude, station.longitude)
            levels[station.node_id] = "full" if tile_level == "full" else model.classify_position(*position)
    return levels
