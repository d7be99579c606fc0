"""Replay from a stations file and a picks file to an alerts file."""

import json
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from quakemesh.errors import InputError
from quakemesh.formats.picks_csv import PickRow, read_picks
from quakemesh.formats.stations_csv import read_stations
from quakemesh.protocol.alerts import build_alert_record
from quakemesh.replay.engine import ReceivedPick, replay_picks
from quakemesh.seismology.types import Observation, StationTable


class ReplaySummary(NamedTuple):
    pick_count: int
    event_count: int
    alert_count: int


def replay_files(
    stations_path: Path,
    picks_path: Path,
    output_path: Path,
    track_progress: Callable[[Sequence[PickRow]], Iterable[PickRow]] = iter,
) -> ReplaySummary:
    """Write the alert stream to `output_path`, which is left untouched if the input is invalid."""
    for input_path in (stations_path, picks_path):
        if output_path.exists() and output_path.samefile(input_path):
            raise InputError(f"{output_path}: the output would overwrite an input file")
    stations = read_stations(stations_path)
    node_indexes = {station.node_id: index for index, station in enumerate(stations)}
    rows = read_picks(picks_path, node_indexes)
    rows.sort(key=lambda row: (row.received_time, row.node_id, row.sequence))
    picks = (
        ReceivedPick(
            row.received_time,
            row.sequence,
            Observation(node_indexes[row.node_id], row.arrival_time, row.peak_amplitude, row.quality),
        )
        for row in track_progress(rows)
    )
    event_ids = []
    with output_path.open("w", encoding="utf-8") as output:
        for alert in replay_picks(StationTable.from_stations(stations), picks):
            print(json.dumps(build_alert_record(alert, lambda index: stations[index].node_id)), file=output)
            event_ids.append(alert.event_id)
    return ReplaySummary(len(rows), len(set(event_ids)), len(event_ids))
