"""The coverage preview, for planning a network before any node exists."""

import numpy as np

from quakemesh.cli.network.options import MembersFile, format_ids
from quakemesh.formats.stations_csv import read_stations
from quakemesh.seismology.coverage import COVERAGE_RADIUS_KM, CoverageLevel, CoverageModel
from quakemesh.seismology.quorum import FOOTPRINT_RADIUS_KM, QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.seismology.types import StationTable

_DESCRIPTIONS: dict[CoverageLevel, str] = {
    "full": "Covered",
    "reduced": f"Strong shaking only (all nearby nodes fit in a circle {2 * FOOTPRINT_RADIUS_KM:g} km wide)",
    "none": f"No quorum (needs {QUORUM_NODE_COUNT} nodes at {QUORUM_SITE_COUNT} sites "
    f"within {COVERAGE_RADIUS_KM:g} km)",
}


def preview_coverage(members_file: MembersFile) -> None:
    """Show at which members of a spreadsheet a quake could be confirmed, if every node worked."""
    stations = read_stations(members_file)
    model = CoverageModel(StationTable.from_stations(stations), np.arange(len(stations)))
    levels = {
        station.node_id: model.classify_position(station.latitude, station.longitude) for station in stations
    }
    for level, description in _DESCRIPTIONS.items():
        node_ids = [node_id for node_id in levels if levels[node_id] == level]
        print(f"{description}: {len(node_ids)} of {len(stations)} members")
        if node_ids and level != "full":
            print(f"  {format_ids(node_ids)}")
