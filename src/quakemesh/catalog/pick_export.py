"""Stored picks in the columns of a picks file."""

import csv
import io
from collections.abc import Callable, Iterable, Sequence

from quakemesh.catalog.pick_store import StoredPick
from quakemesh.formats.csv_table import escape_formulas
from quakemesh.formats.picks_csv import PickRow, format_pick


def format_stored_pick(stored: StoredPick, get_node_id: Callable[[int], str]) -> Sequence[str | float]:
    pick, node_id = stored.pick, get_node_id(stored.pick.node_index)
    received_time = stored.received_time_ms / 1000
    return format_pick(
        PickRow(node_id, pick.sequence, pick.arrival_time, pick.peak_amplitude, pick.quality, received_time)
    )


def encode_csv_rows(rows: Iterable[Sequence[str | float]]) -> bytes:
    text = io.StringIO()
    csv.writer(text, lineterminator="\n").writerows(map(escape_formulas, rows))
    return text.getvalue().encode()
