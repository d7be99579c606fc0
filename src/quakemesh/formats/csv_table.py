"""CSV tables as people and spreadsheets save them. Every CSV format is read and written through this module.

The header row is found by its column names, which also identifies the separator. Letter case, column order,
extra columns, padding, empty rows and title rows above the header do not matter.
"""

import contextlib
import csv
import gzip
import math
import re
import unicodedata
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain, count, islice
from pathlib import Path
from types import SimpleNamespace

from quakemesh.errors import InputError, report_file_errors
from quakemesh.formats.timestamps import parse_time

HEADER_ROW_NUMBER_MAX = 50

_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f]")
_SEPARATORS = ",;\t|"
_FORMULA_PREFIXES = ("=", "+", "-", "@", "'")
_GROUPED_NUMBER = re.compile(
    r"[+-]?[1-9]\d{0,2}(?P<mark>[.,'\s])\d{3}((?P=mark)\d{3})*((?!(?P=mark))[.,]\d+)?"
)


@dataclass
class _Table:
    path: Path
    separator: str
    header_row_number: int
    column_indexes: dict[str, list[int]]
    column_count: int
    decimal_mark: str | None = None

    def get_column_index(self, column: str) -> int | None:
        """Only a column that is read must be unique."""
        indexes = self.column_indexes.get(column, [])
        if len(indexes) > 1:
            raise InputError(f"{self.path}, row {self.header_row_number}: the header repeats column {column}")
        return indexes[0] if indexes else None


@dataclass(frozen=True, slots=True)
class TableRow:
    """One data row. Each getter raises an `InputError` that names the file, row, column and value."""

    _table: _Table
    row_number: int
    _cells: list[str]

    def build_error(self, cause: str) -> InputError:
        return InputError(f"{self._table.path}, row {self.row_number}: {cause}")

    def get_optional_text(self, column: str) -> str:
        """Return the cell's text, or "" if the cell is empty or the file has no such column."""
        index = self._table.get_column_index(column)
        text = self._cells[index] if index is not None and index < len(self._cells) else ""
        return text[1:] if text.startswith("'") and text.startswith(_FORMULA_PREFIXES, 1) else text

    def get_text(self, column: str) -> str:
        text = self.get_optional_text(column)
        if not text:
            raise self.build_error(f"{column} is empty")
        if _CONTROL_CHARACTER.search(text):
            raise self.build_error(f"{column} {text!r} contains a control character")
        return text

    def get_float(self, column: str, minimum: float, maximum: float) -> float:
        text = self.get_text(column).replace("\N{MINUS SIGN}", "-")
        grouped = _GROUPED_NUMBER.fullmatch(text)
        if grouped and max(-minimum, maximum) >= 1000 and self._is_thousands_mark(column, grouped["mark"]):
            text = text.replace(grouped["mark"], "")
        if "," in text or "." in text:
            self._table.decimal_mark = "," if "," in text else "."
        try:
            value = float(text.replace(",", "."))
        except ValueError:
            value = math.nan
        if not minimum <= value <= maximum:
            cell = self.get_text(column)
            raise self.build_error(f"{column} {cell!r} is not a number from {minimum} to {maximum}")
        return value

    def get_integer(self, column: str, minimum: int, maximum: int) -> int:
        """Return a whole number. The bounds must lie within ±2^53, where floats are exact."""
        text, value = self.get_text(column), self.get_float(column, minimum, maximum)
        # Spreadsheets save long integers as 1.23457E+15, which has lost digits.
        if not value.is_integer() or "e" in text.lower():
            raise self.build_error(f"{column} {text!r} is not an integer written with all its digits")
        return int(value)

    def get_time(self, column: str) -> float:
        text = self.get_text(column)
        try:
            return parse_time(text)
        except ValueError as error:
            raise self.build_error(f"{column} {error}") from None

    def _is_thousands_mark(self, column: str, mark: str) -> bool:
        """Resolve a number such as 1,234 by the decimal mark of the file's preceding numbers."""
        text = self.get_text(column)
        if mark not in ".," or text.count(".") + text.count(",") > 1:
            return True
        if mark == "," and self._table.decimal_mark is None:
            raise self.build_error(f"{column} {text!r} is ambiguous: remove the comma or use a decimal point")
        return mark != (self._table.decimal_mark or ".")


def read_table(
    path: Path,
    required_columns: Sequence[str],
    aliases: Mapping[str, Sequence[str]] | None = None,
    on_error: Callable[[InputError], None] | None = None,
) -> Iterator[TableRow]:
    """Yield the data rows of the UTF-8 file `path`. Columns are addressed in lower case with underscores.

    A column that the header lacks is read from the first of its `aliases` that the header has.
    With `on_error`, a malformed row is passed to it and skipped, and invalid bytes are read as U+FFFD.
    """
    try:
        with report_file_errors(path), _open_table(path, "replace" if on_error else "strict") as lines:
            yield from _read_rows(*_read_header(path, lines, required_columns, aliases or {}), on_error)
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: the file is not UTF-8 text; save it as CSV UTF-8") from error
    except csv.Error as error:
        raise InputError(f"{path}: {error}") from error


@contextlib.contextmanager
def _open_table(path: Path, errors: str) -> Iterator[Iterator[str]]:
    open_file = gzip.open if path.suffix == ".gz" else open
    try:
        with open_file(path, "rt", encoding="utf-8-sig", errors=errors, newline="") as lines:
            yield lines
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise InputError(f"{path} is not a whole gzip file: {error}") from error


def write_table(path: Path, columns: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(columns)
        writer.writerows(map(escape_formulas, rows))


def format_rows(rows: Iterable[Sequence[str | float]]) -> list[str]:
    """Return each row as `write_table` writes it, without the line's end."""
    lines: list[str] = []
    csv.writer(SimpleNamespace(write=lines.append), lineterminator="\n").writerows(map(escape_formulas, rows))
    return [line[:-1] for line in lines]


def escape_formulas(cells: Sequence[str | float]) -> list[str | float]:
    """Prefix an apostrophe to text that a spreadsheet would evaluate. `TableRow` removes it again."""
    return [
        f"'{cell}" if isinstance(cell, str) and cell.startswith(_FORMULA_PREFIXES) else cell for cell in cells
    ]


def normalize_text(cell: str) -> str:
    """Make IDs that look alike equal. Two spellings of one `site_id` would count as two sites of a quorum."""
    return " ".join(unicodedata.normalize("NFC", cell).split())


def normalize_column_name(cell: str) -> str:
    return re.sub(r"[\W_]+", "_", cell.casefold()).strip("_")


def _read_header(
    path: Path, lines: Iterator[str], required_columns: Sequence[str], aliases: Mapping[str, Sequence[str]]
) -> tuple[_Table, Iterator[str]]:
    """Also return the lines after the header, whose quoted names can contain line breaks."""
    closest_row_number, closest_missing = 1, list(required_columns)
    first_lines = list(islice(lines, 2 * HEADER_ROW_NUMBER_MAX))
    for row_number in range(1, HEADER_ROW_NUMBER_MAX + 1):
        for separator in _SEPARATORS:
            remaining_lines = iter(first_lines[row_number - 1 :])
            cells = next(csv.reader(remaining_lines, delimiter=separator, skipinitialspace=True), [])
            column_indexes: dict[str, list[int]] = {}
            for index, cell in enumerate(cells):
                column_indexes.setdefault(normalize_column_name(cell), []).append(index)
            for column, names in aliases.items():
                for name in filter(column_indexes.__contains__, names):
                    column_indexes.setdefault(column, column_indexes[name])
            missing = [column for column in required_columns if column not in column_indexes]
            if not missing:
                wrapped_lines = [line for cell in cells for line in cell.splitlines()[1:]]
                if any(line.count(separator) >= len(required_columns) - 1 for line in wrapped_lines):
                    raise InputError(f"{path}, row {row_number}: a quote in the header is not closed")
                table = _Table(path, separator, row_number, column_indexes, len(cells))
                return table, chain(remaining_lines, lines)
            if len(missing) < len(closest_missing):
                closest_row_number, closest_missing = row_number, missing
    raise InputError(
        f"{path}, row {closest_row_number}: the header lacks {', '.join(closest_missing)}; "
        f"the required columns are {','.join(required_columns)}"
    )


def _read_rows(
    table: _Table, lines: Iterator[str], on_error: Callable[[InputError], None] | None
) -> Iterator[TableRow]:
    row_lines: list[str] = []
    unread_lines: deque[str] = deque()

    def read_line() -> str | None:
        if (line := unread_lines.popleft() if unread_lines else next(lines, None)) is not None:
            row_lines.append(line)
        return line

    def create_reader() -> Iterator[list[str]]:
        # Without `strict`, an unclosed quote would silently consume the remaining rows.
        return csv.reader(
            iter(read_line, None), delimiter=table.separator, skipinitialspace=True, strict=True
        )

    reader = create_reader()
    for row_number in count(table.header_row_number + 1):
        row_lines.clear()
        try:
            cells = [normalize_text(cell) for cell in next(reader)]
        except StopIteration:
            return
        except csv.Error as error:
            cause = f"malformed CSV: {error}"
        else:
            if not any(cells[table.column_count :]):
                if any(cells):
                    yield TableRow(table, row_number, cells)
                continue
            cause = (
                f"{len(cells)} cells, but the header has {table.column_count}; "
                f"quote values that contain {table.separator!r}"
            )
        row_error = TableRow(table, row_number, []).build_error(cause)
        if on_error is None:
            raise row_error
        on_error(row_error)
        unread_lines.extendleft(reversed(row_lines[1:]))  # An unclosed quote has consumed them.
        reader = create_reader()
