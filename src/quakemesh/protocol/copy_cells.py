"""Which other cell keeps copies of the picks of a cell that is too small to have three of its own."""

from functools import lru_cache

import numpy as np

from quakemesh.protocol.roster import Roster
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.seismology.geometry import compute_distance_km


@lru_cache(maxsize=4)
def find_copy_cell(roster: Roster, cell: int) -> int | None:
    """Return the nearest other cell with at least `REPLICA_COUNT` sites, or None if `cell` has more."""
    stations, cell_members = roster.stations, roster.topology.cell_members

    def count_sites(other: int) -> int:
        return len(set(stations.site_index[cell_members[other]].tolist()))

    if count_sites(cell) > REPLICA_COUNT:
        return None
    first_members = [members.item(0) for members in cell_members]
    latitude, longitude = stations.latitude[first_members], stations.longitude[first_members]
    order = np.argsort(
        compute_distance_km(latitude[cell], longitude[cell], latitude, longitude), kind="stable"
    )
    return next(
        (other for other in order.tolist() if other != cell and count_sites(other) >= REPLICA_COUNT), None
    )
