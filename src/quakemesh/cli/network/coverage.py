"""The coverage preview, for planning a network before any node exists."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from quakemesh.cli.network.options import MembersFile, format_ids
from quakemesh.formats.stations_csv import read_stations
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


def preview_coverage(members_file: MembersFile) -> None:
    """Show at which members of a spreadsheet a quake could be confirmed, if every node worked."""
    stations = read_stations(members_file)
    levels = _classify_stations(stations)
    for level, description in _DESCRIPTIONS.items():
        node_ids = [station.node_id for station in stations if levels[station.node_id] == level]
        print(f"{description}: {len(node_ids)} of {len(stations)} members")
        if node_ids and level != "full":
            print(f"  {format_ids(node_ids)}")


def _classify_stations(stations: Sequence[Station]) -> dict[str, CoverageLevel]:
    """More nodes never lower a level, so a tile that its own nodes cover needs only one test."""
    table, tiles = StationTable.from_stations(stations), defaultdict(list)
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
