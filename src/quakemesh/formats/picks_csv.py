"""The picks file: one row per pick, and optionally one per amplitude update."""

from collections.abc import Container, Iterable
from pathlib import Path

import msgspec

from quakemesh.formats.csv_table import TableRow, read_table, write_table
from quakemesh.formats.stations_csv import get_known_node_id
from quakemesh.formats.timestamps import format_time
from quakemesh.seismology.types import Observation, PhaseHint

_REQUIRED_COLUMNS = ("node_id", "sequence", "arrival_time", "peak_amplitude", "quality")
PICK_COLUMNS = (*_REQUIRED_COLUMNS, "received_time")

_SEQUENCE_MAX = 2**53 - 1
# Far above any ground motion, because the picks of a broken sensor are valid input.
_PEAK_AMPLITUDE_MAX = 1e39
_UPDATE_COLUMN_MAXIMA = {
    "duration_s": 600.0,
    "recent_amplitude": _PEAK_AMPLITUDE_MAX,
    "frequency_hz": 500.0,
    "first_amplitude": _PEAK_AMPLITUDE_MAX,
}
# In the order of PhaseHint.
_PHASE_HINT_TEXTS = ("", "P", "S")
PICK_COLUMNS_WITH_UPDATES = (*PICK_COLUMNS, *_UPDATE_COLUMN_MAXIMA, "phase_hint", "input_index", "level")


class PickRow(msgspec.Struct, frozen=True):
    """Times are Unix seconds, amplitudes are m/s² and `quality` is 0 to 1. See `Observation`."""

    node_id: str
    sequence: int
    arrival_time: float
    peak_amplitude: float
    quality: float
    received_time: float
    duration_s: float = 0.0
    recent_amplitude: float = 0.0
    frequency_hz: float = 0.0
    first_amplitude: float = 0.0
    phase_hint: PhaseHint = PhaseHint.UNKNOWN
    input_index: int = 0
    """Orders the rows that have the same `received_time`."""
    level: float = 0.0

    def to_observation(self, node_index: int) -> Observation:
        onset = (self.arrival_time, self.peak_amplitude, self.quality)
        return Observation(node_index, *onset, *_get_update(self), self.phase_hint, self.level)


def build_pick_row(node_id: str, sequence: int, received_time: float, observation: Observation) -> PickRow:
    onset = (observation.arrival_time, observation.peak_amplitude, observation.quality)
    return PickRow(
        node_id,
        sequence,
        *onset,
        received_time,
        *_get_update(observation),
        observation.phase_hint,
        level=observation.level,
    )


def read_picks(path: Path, node_ids: Container[str] | None = None) -> list[PickRow]:
    """Return the picks in file order. If `node_ids` is given, a pick of any other node is an error."""
    return [_parse_pick(row, node_ids) for row in read_table(path, _REQUIRED_COLUMNS)]


def write_picks(path: Path, rows: Iterable[PickRow]) -> None:
    write_table(path, PICK_COLUMNS, map(format_pick, rows))


def write_picks_with_updates(path: Path, rows: Iterable[PickRow]) -> None:
    """Write the optional columns too. A further row of the same pick is an amplitude update."""
    write_table(path, PICK_COLUMNS_WITH_UPDATES, map(format_pick_with_update, rows))


def format_pick_with_update(row: PickRow) -> tuple[str | float, ...]:
    """Return the cells of `row` in the order of `PICK_COLUMNS_WITH_UPDATES`."""
    return *format_pick(row), *_get_update(row), _PHASE_HINT_TEXTS[row.phase_hint], row.input_index, row.level


def format_pick(row: PickRow) -> tuple[str | float, ...]:
    """Return the cells of `row` in the order of `PICK_COLUMNS`."""
    arrival_time, received_time = format_time(row.arrival_time), format_time(row.received_time)
    return row.node_id, row.sequence, arrival_time, row.peak_amplitude, row.quality, received_time


def _get_update(item: PickRow | Observation) -> tuple[float, float, float, float]:
    return item.duration_s, item.recent_amplitude, item.frequency_hz, item.first_amplitude


def _parse_phase_hint(row: TableRow) -> PhaseHint:
    text = row.get_optional_text("phase_hint")
    if text.upper() not in _PHASE_HINT_TEXTS:
        raise row.build_error(f"phase_hint {text!r} is not P, S or empty")
    return PhaseHint(_PHASE_HINT_TEXTS.index(text.upper()))


def _parse_pick(row: TableRow, node_ids: Container[str] | None) -> PickRow:
    node_id = get_known_node_id(row, node_ids)
    arrival_time = row.get_time("arrival_time")
    # Read before peak_amplitude, since a value under 1 establishes the file's decimal mark.
    quality = row.get_float("quality", 0, 1)
    return PickRow(
        node_id,
        row.get_integer("sequence", 0, _SEQUENCE_MAX),
        arrival_time,
        row.get_float("peak_amplitude", 0, _PEAK_AMPLITUDE_MAX),
        quality,
        row.get_time("received_time") if row.get_optional_text("received_time") else arrival_time,
        **{
            column: row.get_float(column, 0, maximum)
            for column, maximum in _UPDATE_COLUMN_MAXIMA.items()
            if row.get_optional_text(column)
        },
        phase_hint=_parse_phase_hint(row),
        input_index=row.get_integer("input_index", 0, _SEQUENCE_MAX)
        if row.get_optional_text("input_index")
        else 0,
        level=row.get_float("level", 0, _PEAK_AMPLITUDE_MAX) if row.get_optional_text("level") else 0.0,
    )
