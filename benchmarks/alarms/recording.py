"""Replays a case once, and records the inputs of both forecasts, so that a fit can try any rule on them."""

import pickle
from typing import NamedTuple

import numpy as np

from benchmarks.alarms.samples import build_sample_case
from benchmarks.alarms.scoring import Truth, build_truth
from quakemesh.replay.engine import Replay
from quakemesh.seismology.alarm_field import ShakingField, select_levels
from quakemesh.seismology.alarm_rule import measure_support
from quakemesh.seismology.alarm_score import DEFAULT_SCORE_RULE, get_level
from quakemesh.seismology.geometry import compute_distance_km

_STEP_TIMES_S = (*np.arange(0.4, 3.0, 0.05), *np.arange(3.0, 10.0, 0.15))
# A neighborhood gets a row when one of its statistics has risen by this ratio, and is at least this high.
_RISE_RATIO, _LEVEL_MIN = 1.1, 0.04
_NEIGHBORHOOD_COUNT_MAX = 96
# In a large network, the source adds little after this time, and its replay is slow.
_LARGE_NODE_COUNT, _LOCAL_DURATION_S, _DISTANT_DURATION_S = 5000, 3.5, 6.0


class FieldRecording(NamedTuple):
    """A row of `records` has the number of its site's pick, and its level, peak, frequency and duration.

    Row 0 stands for no record. Each *state* of a neighborhood has a time, the index of the neighborhood, its
    measured level without the gain, the rank among its first picks, and those picks' latest records.
    `distances_km` has a row for each neighborhood and a column for each resident.
    """

    records: np.ndarray
    states: np.ndarray
    first_records: np.ndarray
    distances_km: np.ndarray
    radii_km: np.ndarray


class Recording(NamedTuple):
    """Times are seconds after the first P arrival.

    A row of `sources` has a time, latitude, longitude, magnitude, its uncertainty, a `Support` and a depth.
    """

    truth: Truth
    sources: np.ndarray
    field: FieldRecording


def load_recording(cache_directory, key):
    path = cache_directory / f"{'-'.join(map(str, key))}.pickle"
    if not path.exists():
        path.write_bytes(pickle.dumps(_record_case(key)))
    return pickle.loads(path.read_bytes())


def _record_case(key):
    case, residents = build_sample_case(key)
    start_time, picks, truth = case.quakes[0].first_p_time, case.picks, build_truth(key, case, residents)
    if key.node_count >= _LARGE_NODE_COUNT:
        duration_s = _DISTANT_DURATION_S if key.family in ("outside", "real") else _LOCAL_DURATION_S
        picks = [pick for pick in picks if pick.received_time < start_time + duration_s]
    sources = np.array(_list_sources(case.stations, picks)).reshape(-1, 8)
    sources[:, 0] -= start_time
    return Recording(truth, sources, record_field(case.stations, case.picks, start_time, truth))


def _list_sources(stations, picks):
    """Pair each published solution with the support of the detections that follow it."""
    replay, rows, detections = Replay(stations), [], {}
    add_detection, solutions = replay._planner.add_detection, []

    def add_row(now):
        solution = solutions[-1]
        support = max(measure_support(stations, solution, item.observations) for item in detections.values())
        uncertainty = solution.magnitude_uncertainty
        position = solution.latitude, solution.longitude
        rows.append((now, *position, solution.magnitude, uncertainty, *support, solution.depth_km))

    def record_detection(district, detection, evidence, now):
        add_detection(district, detection, evidence, now)
        if len(detections) < 6 or district in detections:
            detections[district] = detection
        if rows and now - rows[-1][0] >= 0.1:
            add_row(now)

    replay._planner.add_detection = record_detection
    for alert in replay.process_picks(picks):
        if alert.status == "active":
            solutions.append(alert.solution)
            add_row(alert.issued_time)
    return rows


def record_field(stations, picks, start_time, truth):
    """One field covers the network. Of many neighborhoods, it takes an even sample."""
    field, pending = ShakingField(stations, np.arange(len(stations.site_index))), picks[::-1]
    count, is_live = len(field._neighborhoods), field.find_live_sites()
    rows = np.linspace(0, count - 1, min(count, _NEIGHBORHOOD_COUNT_MAX)).round().astype(int)
    records, states, first_records = [(0, 0, 0, 0, 0)], [], []
    site_records, highest = np.zeros(len(is_live), np.int32), np.full((3, len(rows)), _LEVEL_MIN)
    for elapsed_s in _STEP_TIMES_S:
        now = start_time + elapsed_s
        while pending and pending[-1].received_time <= now:
            item = pending.pop().observation
            if (site := field.add_observation(item)) is not None:
                number = field._pick_numbers.item(site)
                if item.level:
                    site_records[site] = len(records)
                    values = get_level(item), item.peak_amplitude, item.frequency_hz, item.duration_s
                    records.append((number, *values))
                elif records[site_records.item(site)][0] != number:
                    site_records[site] = 0
        first_picks = field.select_first_picks(rows, is_live, now)
        measured_levels = select_levels(field._measured_levels, field.select_strongest(rows, is_live, now))
        measured_levels /= DEFAULT_SCORE_RULE.measured_gain
        site_levels = field._reported_levels, np.minimum(field._reported_levels, field._amplitudes)
        levels = np.array([measured_levels, *(select_levels(item, first_picks) for item in site_levels)])
        indexes = np.flatnonzero((levels > _RISE_RATIO * highest).any(axis=0))
        highest[:, indexes] = np.maximum(highest, levels)[:, indexes]
        columns = (
            np.full(len(indexes), elapsed_s),
            indexes,
            measured_levels[indexes],
            first_picks.ranks[indexes],
        )
        states.append(np.column_stack(columns))
        first_records.append(site_records[first_picks.sites[indexes]])
    points = np.append(field._points, np.nan)[field._neighborhoods[rows]]
    centers = np.nanmean(points, axis=1, keepdims=True)
    center_degrees = field._projection.to_degrees(centers.real, centers.imag)
    return FieldRecording(
        np.array(records, np.float32),
        np.concatenate(states).astype(np.float32),
        np.concatenate(first_records),
        compute_distance_km(*center_degrees, truth.latitudes, truth.longitudes).astype(np.float32),
        np.nanmax(np.abs(points - centers), axis=1),
    )
