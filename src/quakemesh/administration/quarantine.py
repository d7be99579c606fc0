"""Excludes sites from detection until they are released.

A quarantine belongs to the building: it also covers a replacement device, and ends for a node that moves.
"""

from collections.abc import Collection, Sequence

import numpy as np

from quakemesh.administration.registry import Registry
from quakemesh.errors import InputError
from quakemesh.seismology.coverage import COVERAGE_RADIUS_KM, DETAILED_AREA_DEGREES, CoverageModel
from quakemesh.seismology.types import StationTable


def quarantine_sites(registry: Registry, site_ids: Sequence[str], reason: str) -> list[str]:
    """Return the IDs of the nodes at `site_ids`."""
    node_sites = {station.node_id: station.site_id for station in registry.list_active_stations()}
    if unknown_ids := set(site_ids).difference(node_sites.values()):
        site_id = min(unknown_ids)
        hint = (
            f"that is a node at site {node_sites[site_id]!r}"
            if site_id in node_sites
            else "`quakemesh network list` shows the sites"
        )
        raise InputError(f"no node has site_id {site_id!r}; {hint}")
    registry.save_quarantined_sites(registry.get_quarantined_sites().union(site_ids))
    registry.log_action(f"quarantine {', '.join(site_ids)}" + (f": {reason!r}" if reason else ""))
    return [node_id for node_id, site_id in node_sites.items() if site_id in site_ids]


def release_sites(registry: Registry, site_ids: Sequence[str]) -> None:
    quarantined_ids = registry.get_quarantined_sites()
    if unknown_ids := set(site_ids) - quarantined_ids:
        raise InputError(f"site {min(unknown_ids)!r} is not quarantined; see `quakemesh network list`")
    registry.save_quarantined_sites(quarantined_ids.difference(site_ids))
    registry.log_action(f"release {', '.join(site_ids)}")


def find_lost_quorum(registry: Registry, site_ids: Collection[str]) -> str | None:
    """Return the ID of an enrolled node whose area has a quorum only while `site_ids` count."""
    stations = [
        member.station
        for member in registry.list_roster_members()
        if not (member.is_gateway or member.is_revoked)
    ]
    table, other_ids = StationTable.from_stations(stations), registry.get_quarantined_sites() - set(site_ids)
    before, after = (
        CoverageModel(table, np.flatnonzero([station.site_id not in excluded_ids for station in stations]))
        for excluded_ids in (other_ids, other_ids.union(site_ids))
    )
    areas = {
        (station.latitude // DETAILED_AREA_DEGREES, station.longitude // DETAILED_AREA_DEGREES): station
        for station in stations
    }
    for station in areas.values():
        circle = (station.latitude, station.longitude, COVERAGE_RADIUS_KM)
        if not after.has_quorum_within(*circle) and before.has_quorum_within(*circle):
            return station.node_id
    return None
