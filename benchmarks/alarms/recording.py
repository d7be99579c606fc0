"""Replays a case once, and records the inputs of both forecasts, so that a fit can try any rule on them."""

import pickle
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.alarms.cases import RESIDENT_COUNT
from benchmarks.alarms.noise import NOISE_STEP_TIMES_S, iterate_noise_cases
from benchmarks.alarms.samples import build_sample_case, forge_picks
from benchmarks.alarms.scoring import Truth, build_truth
from quakemesh.protocol.observations import round_level
from quakemesh.replay.engine import Replay
from quakemesh.seismology.alarm_field import PEAK_LEVEL_MIN, ShakingField
from quakemesh.seismology.alarm_model import FACTOR_MAX
from quakemesh.seismology.alarm_rule import measure_support
from quakemesh.seismology.alarm_score import STRONG_AMPLITUDE_M_S2, compute_site_level
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT

STEP_TIMES_S = np.r_[0.4:1.59:0.05, 1.6:2.99:0.1, 3.0:4.99:0.25, 5.0:10.1:0.6]
# The replay of the whole city is too slow for hundreds of cases, so they have no source, and end early.
CITY_NODE_COUNT_MIN, CITY_DURATION_S = 20_000, 5.0

# Half of the recorded neighborhoods are the earliest ones, and half an even sample of the others.
_NEIGHBORHOOD_COUNT_MAX = 40
# In a large network, the source adds little after this time.
_LARGE_NODE_COUNT, _LOCAL_DURATION_S, _DISTANT_DURATION_S = 5000, 3.5, 6.0


class FieldRecording(NamedTuple):
    """The first five arrays have a row for each *state*: one neighborhood at one of `STEP_TIMES_S`.

    `distances_km` has a row for each neighborhood and a column for each resident.
    """

    steps: np.ndarray
    neighborhoods: np.ndarray
    measured_levels: np.ndarray
    base_levels: np.ndarray
    features: np.ndarray
    distances_km: np.ndarray
    radii_km: np.ndarray


class Recording(NamedTuple):
    """Times are seconds after the first P arrival.

    A row of `sources` has a time, latitude, longitude, magnitude, its uncertainty, a `Support` and a depth.
    """

    truth: Truth
    sources: np.ndarray
    field: FieldRecording


def load_recordings(cache_directory, key):
    """Return the recordings of one quake, or for the family `noise` those of one network's noise sources."""
    path = cache_directory / f"{'-'.join(map(str, key))}.pickle"
    if not path.exists():
        path.write_bytes(pickle.dumps(list((_record_noise if key.family == "noise" else _record_case)(key))))
    return pickle.loads(path.read_bytes())


def _record_noise(key):
    for case in iterate_noise_cases(key.split, key.seed):
        if (
            len({pick.observation.node_index for pick in case.picks if pick.observation.level})
            >= QUORUM_SITE_COUNT
        ):
            yield record_noise_case(case)


def record_noise_case(case):
    nodes = np.random.default_rng(0).choice(case.nodes, RESIDENT_COUNT)
    positions = case.stations.latitude[nodes], case.stations.longitude[nodes]
    truth, field = (
        Truth("noise", 0, 0.0, *positions, *np.zeros((2, RESIDENT_COUNT))),
        ShakingField(case.stations, case.nodes),
    )
    field.set_live(case.nodes, case.is_live)
    return Recording(
        truth, np.empty((0, 8)), record_field(field, case.picks, case.start_time, truth, NOISE_STEP_TIMES_S)
    )


def _record_case(key):
    is_city = key.node_count >= CITY_NODE_COUNT_MIN
    case, residents = build_sample_case(key, CITY_DURATION_S) if is_city else build_sample_case(key)
    start_time, picks, truth = case.quakes[0].first_p_time, case.picks, build_truth(key, case, residents)
    if key.node_count >= _LARGE_NODE_COUNT:
        duration_s = _DISTANT_DURATION_S if key.family in ("outside", "real") else _LOCAL_DURATION_S
        picks = [pick for pick in picks if pick.received_time < start_time + duration_s]
    sources = np.array([] if is_city else _list_sources(case.stations, picks)).reshape(-1, 8)
    sources[:, 0] -= start_time
    field = ShakingField(case.stations, np.arange(key.node_count))
    yield Recording(truth, sources, record_field(field, case.picks, start_time, truth))
    if key.family.endswith("small") and key.node_count < _LARGE_NODE_COUNT:
        yield record_forged_case(key, case.stations, case.picks, start_time, truth)


def record_forged_case(key, stations, picks, start_time, truth):
    """Every alarm counts as needless, and the quake as confirmed."""
    truth = truth._replace(family="forged", node_count=0, intensities=0 * truth.intensities)
    field, picks = ShakingField(stations, np.arange(key.node_count)), forge_picks(picks, start_time, key[2:])
    return Recording(truth, np.empty((0, 8)), record_field(field, picks, start_time, truth))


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


def record_field(field, picks, start_time, truth, step_times_s=STEP_TIMES_S):
    """Of the updates that change only the level, `field` gets the urgent ones, as in the mesh."""
    pending, is_live, rows = (
        picks[::-1],
        field.find_live_sites(),
        _sample_neighborhoods(field, picks, start_time),
    )
    durations_s, states = {}, []
    for step, elapsed_s in enumerate(step_times_s):
        now = start_time + elapsed_s
        while pending and pending[-1].received_time <= now:
            item = pending.pop().observation
            key = item.node_index, item.arrival_time
            if durations_s.get(key) != item.duration_s or compute_site_level(item) >= STRONG_AMPLITUDE_M_S2:
                durations_s[key] = item.duration_s
                field.add_observation(replace(item, level=round_level(item.level)) if item.level else item)
        selections = field.select_first_picks(rows, is_live, now), field.select_strongest(rows, is_live, now)
        inputs, measured_levels = field.reduce_selections(rows, *selections, now)
        indexes = np.flatnonzero(
            np.maximum(FACTOR_MAX * inputs.base_levels, measured_levels) >= PEAK_LEVEL_MIN
        )
        values = (array[indexes].astype(np.float32) for array in (measured_levels, *inputs))
        states.append((np.full(len(indexes), step), indexes, *values))
        if not pending and step:
            break
    centers = field._centers[rows, None]
    center_degrees = field._projection.to_degrees(centers.real, centers.imag)
    distances_km = compute_distance_km(*center_degrees, truth.latitudes, truth.longitudes).astype(np.float32)
    return FieldRecording(
        *map(np.concatenate, zip(*states, strict=True)), distances_km, field._radii_km[rows]
    )


def _sample_neighborhoods(field, picks, start_time):
    if (count := len(field._centers)) <= _NEIGHBORHOOD_COUNT_MAX:
        return np.arange(count)
    times, sites = (
        np.full(len(field._points) + 1, np.inf),
        dict(zip(field._nodes.tolist(), field._node_sites, strict=True)),
    )
    for received_time, _, item in reversed(picks):
        if not item.duration_s and item.arrival_time > start_time - 0.5 and item.node_index in sites:
            times[sites[item.node_index]] = received_time
    ordered = np.sort(times[field._neighborhoods])
    order, half_count = (
        ordered[:, min(11, ordered.shape[1] - 1)].argsort(kind="stable"),
        _NEIGHBORHOOD_COUNT_MAX // 2,
    )
    return np.append(order[:half_count], order[np.linspace(half_count, count - 1, half_count).astype(int)])
