"""Finds mistyped positions before they enter the registry."""

from collections.abc import Sequence

from msgspec.structs import replace

from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.network_extent import DISTANCE_LIMIT_KM_MIN, NetworkExtent
from quakemesh.seismology.types import Station, StationTable

_POSITION_DECIMAL_COUNT = 3
POSITION_STEP_DEGREES = 10.0**-_POSITION_DECIMAL_COUNT


def find_wrong_positions(
    stations: Sequence[Station], known_stations: Sequence[Station], allow_distant: bool
) -> dict[Station, str]:
    """Return the cause for each of `stations` that lies outside the network.

    Without `known_stations`, the majority of `stations` defines the network.
    """
    causes = {
        station: "which is a placeholder for a missing position"
        for station in stations
        if station.latitude == station.longitude == 0
    }
    located_stations = [station for station in stations if station not in causes]
    if located_stations and not allow_distant:
        causes |= _find_distant_positions(located_stations, known_stations)
    return {
        station: f"{station.node_id!r} is at latitude {station.latitude}, longitude {station.longitude}, "
        f"{causes[station]}"
        for station in stations
        if station in causes
    }


def _find_distant_positions(
    stations: Sequence[Station], known_stations: Sequence[Station]
) -> dict[Station, str]:
    new, known = StationTable.from_stations(stations), StationTable.from_stations(known_stations)
    reference = known if known_stations else new
    extent = NetworkExtent.from_positions(reference.latitude, reference.longitude)
    distances_km = extent.compute_distance_km(new.latitude, new.longitude)
    causes = {}
    for index in (distances_km > extent.radius_km).nonzero()[0].tolist():
        position = (stations[index].latitude, stations[index].longitude)
        if correction := extent.find_correction(*position):
            advice = "Did you mean {}, {}?".format(*correction)
        elif extent.is_distant(*position) and not _has_member_nearby(known, *position):
            advice = "Check its digits."
        else:
            continue
        causes[stations[index]] = (
            f"{distances_km[index]:,.0f} km from the other members. {advice} "
            "If the position is right, pass --allow-distant."
        )
    return causes


def _has_member_nearby(known: StationTable, latitude: float, longitude: float) -> bool:
    distances_km = compute_distance_km(latitude, longitude, known.latitude, known.longitude)
    return bool((distances_km <= DISTANCE_LIMIT_KM_MIN).any())


def round_position(station: Station) -> Station:
    """Every member gets the roster, so it names a block of about 100 m and not a house.

    That moves a P arrival by at most 13 ms, which is less than the error of the clocks.
    """
    return replace(
        station,
        latitude=round(station.latitude, _POSITION_DECIMAL_COUNT),
        longitude=round(station.longitude, _POSITION_DECIMAL_COUNT),
        elevation_m=round(station.elevation_m, -1),
    )
