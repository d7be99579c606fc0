"""The operator's list of facilities, such as schools, hospitals and bridges."""

import itertools
from pathlib import Path

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.csv_table import read_table

DEFAULT_DAMAGE_INTENSITY = 7.0
FACILITY_COUNT_MAX = 50_000


class Facility(msgspec.Struct, frozen=True):
    name: str
    latitude: float
    longitude: float
    damage_intensity: float
    """The Modified Mercalli intensity from which it is expected to be damaged."""


def read_facilities(path: Path | None) -> list[Facility]:
    """Raises InputError."""
    rows = () if path is None else read_table(path, ("name", "latitude", "longitude"))
    facilities = [
        Facility(
            row.get_text("name"),
            row.get_float("latitude", -90, 90),
            row.get_float("longitude", -180, 180),
            row.get_float("damage_intensity", 1, 12)
            if row.get_optional_text("damage_intensity")
            else DEFAULT_DAMAGE_INTENSITY,
        )
        for row in itertools.islice(rows, FACILITY_COUNT_MAX + 1)
    ]
    if len(facilities) > FACILITY_COUNT_MAX:
        raise InputError(f"{path}: expected at most {FACILITY_COUNT_MAX} facilities")
    return facilities
