"""Replay from a stations file and a picks file to an alerts file."""

import json
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from quakemesh.errors import InputError
from quakemesh.formats.evaluations_csv import read_evaluation_times
from quakemesh.formats.liveness_csv import read_liveness
from quakemesh.formats.picks_csv import PickRow, read_picks
from quakemesh.formats.stations_csv import read_stations
from quakemesh.formats.toml_file import read_toml
from quakemesh.protocol.alerts import build_alert_record
from quakemesh.replay.engine import LivenessChange, ReceivedPick, Replay
from quakemesh.replay.rejections import build_rejection_record
from quakemesh.seismology.association.pick_buffer import CLOCK_LEAD_S_MAX
from quakemesh.seismology.settings import DEFAULT_SETTINGS, DetectorSettings
from quakemesh.seismology.types import PICK_AGE_S_MAX, Station, StationTable

_NEIGHBORHOOD_DEGREES = 0.01


class ReplayPaths(NamedTuple):
    stations: Path
    picks: Path
    output: Path
    liveness: Path | None = None
    settings: Path | None = None
    rejections: Path | None = None
    evaluations: Path | None = None


class ReplaySummary(NamedTuple):
    pick_count: int
    event_count: int
    alert_count: int
    rejection_count: int
    ignored_delays_s: list[float]
    """`received_time` minus `arrival_time` of each pick that was ignored because of that difference."""


def replay_files(
    paths: ReplayPaths, track_progress: Callable[[Sequence[PickRow]], Iterable[PickRow]] = iter
) -> ReplaySummary:
    """Write `paths.output` and `paths.rejections`, which are left untouched if the input is invalid."""
    _check_output_paths(paths)
    stations = read_stations(paths.stations)
    node_indexes = {station.node_id: index for index, station in enumerate(stations)}
    settings = read_toml(paths.settings, DetectorSettings) if paths.settings else DEFAULT_SETTINGS
    liveness = [
        LivenessChange(row.time, node_indexes[row.node_id], row.is_live)
        for row in (read_liveness(paths.liveness, node_indexes) if paths.liveness else ())
    ]
    evaluation_times = read_evaluation_times(paths.evaluations) if paths.evaluations else []
    rows = read_picks(paths.picks, node_indexes)
    rows.sort(key=lambda row: (row.received_time, row.input_index, row.node_id, row.sequence))
    if not any(row.duration_s for row in rows):
        stations = merge_colocated_sites(stations)
    picks = (
        ReceivedPick(row.received_time, row.sequence, row.to_observation(node_indexes[row.node_id]))
        for row in track_progress(rows)
    )
    replay, event_ids = Replay(StationTable.from_stations(stations), settings), []
    with ExitStack() as stack:
        # Neither file is truncated until both have been opened.
        for path in filter(None, (paths.output, paths.rejections)):
            stack.enter_context(path.open("ab"))
        rejections_file = paths.rejections and stack.enter_context(
            paths.rejections.open("w", encoding="utf-8")
        )
        output = stack.enter_context(paths.output.open("w", encoding="utf-8"))
        for alert in replay.process_picks(picks, liveness, evaluation_times):
            print(json.dumps(build_alert_record(alert, lambda index: stations[index].node_id)), file=output)
            event_ids.append(alert.event_id)
        rejections = replay.list_rejections()
        if rejections_file:
            rejections_file.writelines(f"{json.dumps(build_rejection_record(item))}\n" for item in rejections)
    return ReplaySummary(
        len(rows), len(set(event_ids)), len(event_ids), len(rejections), _list_ignored_delays(rows)
    )


def _list_ignored_delays(rows: Sequence[PickRow]) -> list[float]:
    """A pick counts if any of its rows does."""
    delays_s = defaultdict(list)
    for row in rows:
        delays_s[row.node_id, row.sequence, row.arrival_time].append(row.received_time - row.arrival_time)
    return [
        items[0]
        for items in delays_s.values()
        if not any(-CLOCK_LEAD_S_MAX <= delay_s <= PICK_AGE_S_MAX for delay_s in items)
    ]


def merge_colocated_sites(stations: Sequence[Station]) -> list[Station]:
    """Give one `site_id` to the sensors of a seismic station, which another network's files list separately.

    Their picks are not independent, so three such stations would fit any wave. They have one position and
    no neighbor, whereas a roster's rounding gives equal positions only to buildings among others.
    """

    def get_cell(station: Station) -> tuple[float, float]:
        return station.latitude // _NEIGHBORHOOD_DEGREES, station.longitude // _NEIGHBORHOOD_DEGREES

    positions, site_ids = defaultdict(set), {}
    for station in stations:
        positions[get_cell(station)].add((station.latitude, station.longitude, station.elevation_m))
        site_ids[get_cell(station)] = station.site_id
    merged_ids = {
        item.site_id: site_ids[get_cell(item)] for item in stations if len(positions[get_cell(item)]) == 1
    }
    return [replace(item, site_id=merged_ids.get(item.site_id, item.site_id)) for item in stations]


def _check_output_paths(paths: ReplayPaths) -> None:
    used_paths = [
        path
        for path in (paths.stations, paths.picks, paths.liveness, paths.settings, paths.evaluations)
        if path
    ]
    for path in filter(None, (paths.output, paths.rejections)):
        if any(
            path.samefile(other) if path.exists() and other.exists() else path.resolve() == other.resolve()
            for other in used_paths
        ):
            raise InputError(f"{path}: the output would overwrite another file of this replay")
        used_paths.append(path)
