"""Stored picks in the columns of a picks file. Whole columns are converted at once, for speed."""

import csv
import io
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from quakemesh.catalog.pick_store import StoredPick
from quakemesh.formats.csv_table import escape_formulas
from quakemesh.formats.picks_csv import build_pick_row, format_pick_with_update

Column = Sequence[str | float]


def build_pick_columns(picks: Sequence[StoredPick], get_node_id: Callable[[int], str]) -> list[Column]:
    """Return the columns in the order of `PICK_COLUMNS`."""
    return [
        [get_node_id(item.pick.node_index) for item in picks],
        [item.pick.sequence for item in picks],
        _format_times([item.pick.arrival_time_ms for item in picks]),
        [item.pick.peak_amplitude for item in picks],
        [item.pick.quality for item in picks],
        _format_times([item.received_time_ms for item in picks]),
    ]


def build_update_columns(picks: Sequence[StoredPick], get_node_id: Callable[[int], str]) -> list[Column]:
    """Return `PICK_COLUMNS_WITH_UPDATES`. `received_time` is when the node measured the row."""
    rows = (
        build_pick_row(get_node_id(item.pick.node_index), item.pick.sequence, *timed_observation)
        for item in picks
        for timed_observation in item.list_observations()
    )
    return list(zip(*map(format_pick_with_update, rows), strict=True))


def encode_pick_columns(node_ids: Column, *columns: Column) -> bytes:
    """Return CSV rows. Only `node_ids` is text of the user's, which could be a formula."""
    return encode_csv_rows(zip(escape_formulas(node_ids), *columns, strict=True))


def encode_csv_rows(rows: Iterable[Sequence[str | float]]) -> bytes:
    text = io.StringIO()
    csv.writer(text, lineterminator="\n").writerows(rows)
    return text.getvalue().encode()


def _format_times(times_ms: list[int]) -> list[str]:
    texts: list[str] = np.datetime_as_string(np.array(times_ms, "datetime64[ms]"), timezone="UTC").tolist()
    return texts
