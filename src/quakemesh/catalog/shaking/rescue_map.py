"""The operators' map of one event: its grid, the ranked facilities and the silent sites."""

import itertools
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import asdict

from quakemesh.catalog.events import Event
from quakemesh.catalog.shaking.facilities import Facility, find_position_errors, read_facilities
from quakemesh.catalog.shaking.grid import (
    CELL_DEGREES,
    ShakingGrid,
    build_grid,
    is_near_sensors,
)
from quakemesh.catalog.shaking.sites import SitePeaks
from quakemesh.formats.timestamps import format_time
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.seismology.network_extent import NetworkExtent


class Cell(msgspec.Struct, frozen=True):
    """The position is its center. `site_count` and `measured_peak` are of the sites that have measured."""

    latitude: float
    longitude: float
    intensity: float
    is_estimated: bool
    site_count: int
    silent_count: int
    measured_peak: float | None


class RankedFacility(Facility, frozen=True):
    """The further fields are those of its cell. `silent_count` includes the eight cells around that."""

    intensity: float | None
    """None if no sensor is near. Its rank then follows from the source's forecast."""
    is_estimated: bool
    silent_count: int


class SilentSite(msgspec.Struct, frozen=True):
    """`intensity` and `is_estimated` are those of its cell."""

    site_id: str
    latitude: float
    longitude: float
    last_heard_time: str
    intensity: float
    is_estimated: bool


class RescueMap(msgspec.Struct, frozen=True):
    """`facilities` and `silent_sites` begin with the most urgent."""

    event_id: str
    area_degrees: float
    areas: list[Cell]
    facilities: list[RankedFacility]
    facilities_error: str | None
    silent_sites: list[SilentSite]


def build_rescue_map(
    roster: Roster, event: Event, sites: SitePeaks, facilities_file: Path | None
) -> RescueMap:
    facilities, errors = read_facilities(facilities_file)
    facility_positions = np.array([(item.latitude, item.longitude) for item in facilities]).reshape(-1, 2).T
    sensor_positions = np.stack((roster.stations.latitude, roster.stations.longitude))[
        :, roster.sensor_indexes
    ]
    if facilities and sensor_positions.size:
        errors += find_position_errors(facilities, NetworkExtent.from_positions(*sensor_positions))
    grid = build_grid(event.solution, sites, *np.hstack((sensor_positions, facility_positions)))
    cells = _list_cells(grid)
    known_positions = np.hstack((sensor_positions, (sites.latitude, sites.longitude)))
    is_known = is_near_sensors(grid.latitude, grid.longitude, known_positions).tolist()
    nearby_counts = grid.nearby_silent_count.tolist()
    ranking = sorted(
        zip(facilities, grid.find_cells(*facility_positions).tolist(), strict=True),
        key=lambda pair: (
            round(pair[0].damage_intensity - cells[pair[1]].intensity, 1),
            -nearby_counts[pair[1]],
        ),
    )
    ranked = [
        RankedFacility(
            **asdict(item),
            intensity=cells[index].intensity if is_known[index] else None,
            is_estimated=cells[index].is_estimated,
            silent_count=nearby_counts[index],
        )
        for item, index in ranking
    ]
    silent = sites.select_rows(grid.is_site_silent)
    silent_cells = grid.find_cells(silent.latitude, silent.longitude)
    columns = (silent.node_index, silent.latitude, silent.longitude, silent.silence_time, silent_cells)
    silent_sites = [
        SilentSite(
            roster.get_member(index).station.site_id,
            latitude,
            longitude,
            format_time(time),
            cells[cell].intensity,
            cells[cell].is_estimated,
        )
        for index, latitude, longitude, time, cell in zip(*(item.tolist() for item in columns), strict=True)
    ]
    silent_sites.sort(key=lambda site: -site.intensity)
    areas = list(itertools.compress(cells, is_known))
    return RescueMap(event.event_id, CELL_DEGREES, areas, ranked, ". ".join(errors) or None, silent_sites)


def _list_cells(grid: ShakingGrid) -> list[Cell]:
    columns = (
        grid.latitude.round(3),
        grid.longitude.round(3),
        compute_intensity(grid.peak).round(1),
        grid.is_estimated,
        grid.site_count,
        grid.silent_count,
        np.where(grid.site_count > 0, grid.measured_peak.round(4), None),  # type: ignore[call-overload]
    )
    return [Cell(*values) for values in zip(*(column.tolist() for column in columns), strict=True)]
