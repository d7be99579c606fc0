"""The operator's list of facilities, such as schools, hospitals and bridges."""

from pathlib import Path

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.csv_table import TableRow, read_table
from quakemesh.seismology.network_extent import NetworkExtent

DEFAULT_DAMAGE_INTENSITY = 7.0
FACILITY_COUNT_MAX = 50_000


class Facility(msgspec.Struct, frozen=True):
    name: str
    latitude: float
    longitude: float
    damage_intensity: float
    """The Modified Mercalli intensity from which it is expected to be damaged."""


def read_facilities(path: Path | None) -> tuple[list[Facility], str | None]:
    """Return the facilities of the valid rows, and the first error."""
    facilities, errors = [], []
    try:
        rows = () if path is None else read_table(path, ("name", "latitude", "longitude"))
        for index, row in enumerate(rows):
            if index == FACILITY_COUNT_MAX:
                raise InputError(f"{path}: expected at most {FACILITY_COUNT_MAX} facilities")
            try:
                facilities.append(_parse_facility(row))
            except InputError as error:
                errors.append(str(error))
    except InputError as error:
        return facilities, str(error)
    return facilities, f"{errors[0]}. Rows skipped: {len(errors)}" if errors else None


def find_position_error(facilities: list[Facility], extent: NetworkExtent) -> str | None:
    """Return an error if the facility farthest from `extent` fits it with other signs or order."""
    positions = [item.latitude for item in facilities], [item.longitude for item in facilities]
    farthest = facilities[extent.compute_distance_km(*positions).argmax()]
    if correction := extent.find_correction(farthest.latitude, farthest.longitude):
        advice = "did you mean {}, {}?".format(*correction)
        return f"facility {farthest.name!r} is at {farthest.latitude}, {farthest.longitude}; {advice}"
    return None


def _parse_facility(row: TableRow) -> Facility:
    return Facility(
        row.get_text("name"),
        row.get_float("latitude", -90, 90),
        row.get_float("longitude", -180, 180),
        row.get_float("damage_intensity", 1, 12)
        if row.get_optional_text("damage_intensity")
        else DEFAULT_DAMAGE_INTENSITY,
    )
