"""The operator's list of facilities, such as schools, hospitals and bridges."""

from pathlib import Path

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.csv_table import TableRow, read_table
from quakemesh.seismology.network_extent import NetworkExtent

DEFAULT_DAMAGE_INTENSITY = 7.0
FACILITY_COUNT_MAX = 50_000

_LISTED_ERROR_COUNT_MAX = 5
_CHECKED_POSITION_COUNT_MAX = 100


class Facility(msgspec.Struct, frozen=True):
    name: str
    latitude: float
    longitude: float
    damage_intensity: float
    """The Modified Mercalli intensity from which it is expected to be damaged."""


def read_facilities(path: Path | None) -> tuple[list[Facility], list[str]]:
    """Return the facilities of the valid rows, and the errors."""
    facilities: list[Facility] = []
    row_errors: list[InputError] = []
    file_errors = []
    try:
        rows = (
            ()
            if path is None
            else read_table(path, ("name", "latitude", "longitude"), on_error=row_errors.append)
        )
        for index, row in enumerate(rows):
            if index == FACILITY_COUNT_MAX:
                raise InputError(f"{path}: expected at most {FACILITY_COUNT_MAX} facilities")
            try:
                facilities.append(_parse_facility(row))
            except InputError as error:
                row_errors.append(error)
    except InputError as error:
        file_errors.append(f"{error}. The rest of the file was not read" if facilities else str(error))
    if name := next((item.name for item in facilities if "\N{REPLACEMENT CHARACTER}" in item.name), None):
        file_errors.append(f"{path}: the name {name!r} is not UTF-8 text; save the file as CSV UTF-8")
    errors = list(map(str, row_errors[:_LISTED_ERROR_COUNT_MAX]))
    return facilities, [*file_errors, *errors, *([f"Rows skipped: {len(row_errors)}"] if row_errors else [])]


def find_position_errors(facilities: list[Facility], extent: NetworkExtent) -> list[str]:
    """Return errors for the facilities farthest from `extent` that fit it with other signs or order."""
    positions = [item.latitude for item in facilities], [item.longitude for item in facilities]
    farthest_indexes = extent.compute_distance_km(*positions).argsort()[::-1][:_CHECKED_POSITION_COUNT_MAX]
    errors = []
    for item in map(facilities.__getitem__, farthest_indexes.tolist()):
        if correction := extent.find_correction(item.latitude, item.longitude):
            advice = "did you mean {}, {}?".format(*correction)
            errors.append(f"facility {item.name!r} is at {item.latitude}, {item.longitude}; {advice}")
    return errors[:_LISTED_ERROR_COUNT_MAX]


def _parse_facility(row: TableRow) -> Facility:
    return Facility(
        row.get_text("name"),
        row.get_float("latitude", -90, 90),
        row.get_float("longitude", -180, 180),
        row.get_float("damage_intensity", 1, 12)
        if row.get_optional_text("damage_intensity")
        else DEFAULT_DAMAGE_INTENSITY,
    )
