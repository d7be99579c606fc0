"""The population file: the number of residents at each point, from a census or a population grid."""

import re
from array import array
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from quakemesh.errors import InputError
from quakemesh.formats.csv_table import normalize_column_name, read_table
from quakemesh.seismology.siting import Population

ROW_COUNT_MAX = 10_000_000

_RESIDENT_COUNT_MAX = 10**9
_COLUMN_ALIASES = {
    "latitude": ("lat", "latitud", "intptlat", "intptlat20", "y"),
    "longitude": ("lon", "lng", "long", "longitud", "intptlong", "intptlon", "intptlon20", "x"),
    "population": (
        "pop",
        "pop20",
        "residents",
        "inhabitants",
        "people",
        "población",
        "poblacion",
        "habitantes",
    ),
}
_DIGIT = re.compile(r"\d")
_MISSING_VALUES = ("", "-", "*", "na", "n/a", "nan", "null")


@dataclass(frozen=True)
class PopulationFile:
    population: Population
    skipped_row_numbers: list[int]
    """The rows without a position, such as a total, or without a count."""


def read_population(path: Path, count_column: str | None = None) -> PopulationFile:
    """`count_column` is the header of the counts, if it is not a usual one."""
    aliases = dict(_COLUMN_ALIASES)
    if count_column is not None:
        del aliases["population"]
    column = normalize_column_name(count_column or "population")
    values, skipped_row_numbers = array("d"), []
    for row in read_table(path, ("latitude", "longitude", column), aliases):
        if row.row_number > ROW_COUNT_MAX:
            raise row.build_error(f"the limit is {ROW_COUNT_MAX:,} rows; crop the file to your region")
        has_position = _DIGIT.search(row.get_optional_text("latitude") + row.get_optional_text("longitude"))
        count_text = row.get_optional_text(column).lower()
        # Grids mark a cell without data by a negative number.
        if not has_position or count_text in _MISSING_VALUES or count_text.startswith("-"):
            skipped_row_numbers.append(row.row_number)
            continue
        values.append(row.get_float("latitude", -90, 90))
        values.append(row.get_float("longitude", -180, 180))
        values.append(row.get_float(column, 0, _RESIDENT_COUNT_MAX))
    population = Population(*np.frombuffer(values).reshape(-1, 3).T)
    if not population.resident_count.any():
        raise InputError(f"{path}: no row has a position and residents")
    return PopulationFile(population, skipped_row_numbers)
