"""The detector on its default settings, and PyOcto, on real records and real picks."""

import time
from pathlib import Path

import numpy as np

from benchmarks.detection import recordings
from benchmarks.detection.baselines import PyOcto
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.quorum import select_quorum

P_RESIDUAL_S_MAX = 1.0
MATCH_TIME_S = 3.0
MATCH_DISTANCE_KM = 20.0
SPLIT_TIME_S = 10.0
PYOCTO_PICK_COUNTS = (4, 6, 8, 12, 16)


def find_quorate_quakes(recording):
    """Return which catalog quakes have a quorum of picks near their predicted P arrivals."""
    stations, observations = recording.stations, [pick.observation for pick in recording.picks]
    nodes = np.array([item.node_index for item in observations])
    times = np.array([item.arrival_time for item in observations])
    is_quorate = []
    for quake in recording.quakes:
        distances_km = compute_distance_km(
            quake.latitude, quake.longitude, stations.latitude, stations.longitude
        )
        arrivals = quake.origin_time + np.hypot(distances_km, quake.depth_km) / P_VELOCITY_KM_S
        rows = np.flatnonzero(np.abs(times - arrivals[nodes]) < P_RESIDUAL_S_MAX)
        is_quorate.append(select_quorum(stations, [observations[row] for row in rows]) is not None)
    return np.array(is_quorate)


def describe_events(recording, is_quorate, events):
    """Match `events` one to one with the catalog. Any other event just after a matched quake is a split."""
    catalog = np.array([(q.origin_time, q.latitude, q.longitude, q.magnitude) for q in recording.quakes]).T
    errors_km, others = np.full(len(is_quorate), np.nan), []
    for origin_time, latitude, longitude in events:
        distances_km = compute_distance_km(latitude, longitude, catalog[1], catalog[2])
        is_open = np.isnan(errors_km) & (distances_km < MATCH_DISTANCE_KM)
        offsets_s = np.where(is_open, np.abs(catalog[0] - origin_time), np.inf)
        if offsets_s.min() < MATCH_TIME_S:
            errors_km[offsets_s.argmin()] = distances_km[offsets_s.argmin()]
        else:
            others.append(origin_time)
    is_found = ~np.isnan(errors_km)
    delays_s = np.subtract.outer(others, catalog[0, is_found])
    split_count = ((delays_s > -MATCH_TIME_S) & (delays_s < SPLIT_TIME_S)).any(axis=1).sum()
    recalls = [
        f"{label} {(is_found & group).sum()}/{group.sum()}"
        for label, magnitude_min in (("all", -9), ("M2+", 2), ("M4+", 4))
        if (group := is_quorate & (catalog[3] >= magnitude_min)).any()
    ]
    return (
        f"recall {', '.join(recalls)}; splits {split_count}; unmatched {len(others) - split_count}; "
        f"median error {np.nanmedian(errors_km):.1f} km"
    )


def compare_associators(name, recording, include_pyocto):
    is_quorate = find_quorate_quakes(recording)
    start_time = time.process_time()
    final = {alert.event_id: alert.solution for alert in replay_picks(recording.stations, recording.picks)}
    elapsed_s = time.process_time() - start_time
    events = [(item.origin_time, item.latitude, item.longitude) for item in final.values()]
    print(
        f"{name}, quakemesh: {describe_events(recording, is_quorate, events)}; CPU {elapsed_s:.0f} s",
        flush=True,
    )
    for pick_count in PYOCTO_PICK_COUNTS if include_pyocto else ():
        start_time = time.process_time()
        associator = PyOcto(recording.stations, 1.0, pick_count, margin_km=20.0, pick_match_tolerance=1.0)
        events = associator.find_events([pick.observation for pick in recording.picks])
        elapsed_s = time.process_time() - start_time
        description = describe_events(recording, is_quorate, events)
        print(f"{name}, PyOcto with {pick_count} picks: {description}; CPU {elapsed_s:.0f} s", flush=True)


def report_pleasant_hill(recording):
    (quake,) = recording.quakes
    first_pick_time = min(pick.observation.arrival_time for pick in recording.picks)
    for alert in replay_picks(recording.stations, recording.picks):
        solution = alert.solution
        error_km = compute_distance_km(solution.latitude, solution.longitude, quake.latitude, quake.longitude)
        print(
            f"Pleasant Hill (M{quake.magnitude}), {alert.issued_time - first_pick_time:.2f} s after the "
            f"first pick: {alert.event_id}, {solution.site_count} sites, error {error_km:.1f} km, "
            f"depth {solution.depth_km:.0f} km, M{solution.magnitude:.2f}"
        )


def main(data_directory: Path = Path("../shared/data"), pyocto: bool = True):
    report_pleasant_hill(recordings.load_pleasant_hill(data_directory / "pleasant-hill-2019"))
    stations, picks, _ = recordings.load_openeew(data_directory / "openeew-mexico-2020")
    pick_count = sum(not pick.observation.duration_s for pick in picks)
    print(f"OpenEEW: {pick_count} picks, {len(list(replay_picks(stations, picks)))} alerts")
    compare_associators("Italy", recordings.load_italy(data_directory / "italy-2016-picks"), pyocto)
    compare_associators(
        "Ridgecrest", recordings.load_ridgecrest(data_directory / "ridgecrest-2019-picks"), pyocto
    )
