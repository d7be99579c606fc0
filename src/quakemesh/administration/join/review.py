"""The organizer's decisions on applications. Each call applies to all of its applications, or to none."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from quakemesh.administration.join.applications import SITE_RADIUS_KM, Application
from quakemesh.administration.membership import add_entry
from quakemesh.administration.positions import POSITION_STEP_DEGREES, find_wrong_positions, round_position
from quakemesh.administration.registry import Entry, Registry
from quakemesh.errors import InputError
from quakemesh.formats.csv_table import read_table
from quakemesh.formats.stations_csv import ELEVATION_M_MAX, ELEVATION_M_MIN
from quakemesh.seismology.geometry import EARTH_RADIUS_KM, compute_distance_km
from quakemesh.seismology.types import FloatArray, Station, StationTable

_EDITABLE_COLUMNS = {
    "latitude": (-90, 90),
    "longitude": (-180, 180),
    "elevation_m": (ELEVATION_M_MIN, ELEVATION_M_MAX),
}


class StationIndex:
    """Finds the nearest of a growing list of stations."""

    def __init__(self, stations: Sequence[Station], added_count_max: int = 0) -> None:
        self._stations = list(stations)
        self._vectors = np.empty((len(stations) + added_count_max, 3))
        positions = np.reshape([(station.latitude, station.longitude) for station in stations], (-1, 2))
        self._vectors[: len(stations)] = _compute_unit_vectors(*positions.T).T

    def add_station(self, station: Station) -> None:
        self._vectors[len(self._stations)] = _compute_unit_vectors(station.latitude, station.longitude)
        self._stations.append(station)

    def find_nearest(self, latitude: float, longitude: float) -> tuple[Station, float] | None:
        """Return the station and its distance in km."""
        if not self._stations:
            return None
        cosines = self._vectors[: len(self._stations)] @ _compute_unit_vectors(latitude, longitude)
        index = int(cosines.argmax())
        return self._stations[index], EARTH_RADIUS_KM * float(np.arccos(np.clip(cosines[index], -1, 1)))


def _compute_unit_vectors(latitude: FloatArray | float, longitude: FloatArray | float) -> FloatArray:
    north, east = np.radians(latitude), np.radians(longitude)
    return np.array([np.cos(north) * np.cos(east), np.cos(north) * np.sin(east), np.sin(north)])


def get_application(registry: Registry, node_id: str) -> Application:
    application = registry.applications.find_by_id(node_id.lower())
    if application is None:
        raise InputError(
            f"no application has node_id {node_id!r}; `quakemesh network applications` lists them"
        )
    return application


def read_selection(registry: Registry, path: Path) -> list[Application]:
    """Return the applications in the rows of `path`, with the positions that the organizer left in them."""
    applications: dict[str, Application] = {}
    for row in read_table(path, ("node_id",)):
        node_id = row.get_text("node_id")
        try:
            application = get_application(registry, node_id)
        except InputError as error:
            raise row.build_error(str(error)) from error
        values = {
            column: row.get_float(column, *bounds)
            for column, bounds in _EDITABLE_COLUMNS.items()
            if row.get_optional_text(column)
        }
        application = replace(application, submission=replace(application.submission, **values))
        if applications.setdefault(application.node_id, application) != application:
            raise row.build_error(f"node_id {node_id!r} has another position in an earlier row")
    if not applications:
        raise InputError(f"{path}: no application rows below the header")
    return list(applications.values())


def approve_applications(
    registry: Registry, applications: Sequence[Application], allow_distant: bool
) -> list[Station]:
    """Add a member for each application that has none, and return their stations.

    A missing elevation is that of the nearest member.
    """
    known_stations = registry.list_active_stations()
    index, stations, edited_stations = StationIndex(known_stations, len(applications)), [], []
    submitted_stations = []
    # A restore recovers members from the roster, which has only their rounded positions.
    rounded_stations = [item for item in known_stations if item == round_position(item)]
    rounded_table = StationTable.from_stations(rounded_stations if registry.get_version_min() else [])
    for application in applications:
        stored = get_application(registry, application.node_id)
        if stored.state == "approved":
            continue
        station = _build_station(application, index)
        is_new_site = station.site_id == _get_own_site_id(station.node_id)
        if is_new_site and (row := _find_rounded_site(rounded_table, station)) is not None:
            station = replace(station, site_id=rounded_stations[row].site_id)
        add_entry(registry, Entry(station))
        index.add_station(station)
        stations.append(station)
        # The page has checked the position that was submitted.
        latitude, longitude = stored.submission.latitude, stored.submission.longitude
        submitted_stations.append(Station(station.node_id, station.site_id, latitude, longitude, 0.0))
        if (station.latitude, station.longitude) != (latitude, longitude):
            edited_stations.append(station)
    if causes := find_wrong_positions(edited_stations, known_stations or submitted_stations, allow_distant):
        summary = f"Nothing was approved. Rows with a wrong position: {len(causes)}"
        raise InputError(f"{next(iter(causes.values()))}\n{summary}")
    registry.log_action(f"approve {len(stations)} applications")
    return stations


def _find_rounded_site(rounded: StationTable, station: Station) -> int | None:
    """Return a row whose position before rounding may have been within `SITE_RADIUS_KM` of `station`."""
    error = POSITION_STEP_DEGREES / 2
    latitudes = np.clip(station.latitude, rounded.latitude - error, rounded.latitude + error)
    longitudes = np.clip(station.longitude, rounded.longitude - error, rounded.longitude + error)
    distances_km = compute_distance_km(station.latitude, station.longitude, latitudes, longitudes)
    return int(distances_km.argmin()) if (distances_km <= SITE_RADIUS_KM).any() else None


def _get_own_site_id(node_id: str) -> str:
    return f"site-{node_id.removeprefix('host-')}"


def _build_station(application: Application, index: StationIndex) -> Station:
    node_id, submission = application.node_id, application.submission
    site_id, elevation_m = _get_own_site_id(node_id), 0.0
    if nearest := index.find_nearest(submission.latitude, submission.longitude):
        neighbor, distance_km = nearest
        elevation_m = neighbor.elevation_m
        if distance_km <= SITE_RADIUS_KM:
            site_id = neighbor.site_id
    if submission.elevation_m is not None:
        elevation_m = submission.elevation_m
    return Station(node_id, site_id, submission.latitude, submission.longitude, elevation_m)


def reject_applications(registry: Registry, node_ids: Sequence[str]) -> list[str]:
    """Return the IDs of the earlier rejected applications that this deletes."""
    for node_id in node_ids:
        if get_application(registry, node_id).state == "approved":
            raise InputError(
                f"{node_id!r} is already a member; use `quakemesh network revoke`. Nothing was rejected."
            )
    registry.log_action(f"reject {len(node_ids)} applications")
    return registry.applications.save_rejections(node_ids)
