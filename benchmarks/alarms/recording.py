"""Replays a case once, and records the inputs of both forecasts, so that a fit can try any rule on them."""

import pickle
from typing import NamedTuple

import numpy as np

from benchmarks.alarms.cases import build_city_case
from benchmarks.alarms.scoring import Truth, build_truth
from quakemesh.protocol.topology import Topology
from quakemesh.replay.engine import Replay
from quakemesh.seismology.alarm_field import FieldRule, ShakingField
from quakemesh.seismology.alarm_rule import measure_support
from quakemesh.seismology.types import LEVEL_MAX

FIELD_RULES = (
    FieldRule(24, 0.7, 0.5),
    FieldRule(24, 0.7, 0.35),
    FieldRule(24, 0.6, 0.5),
    FieldRule(24, 0.8, 0.5),
    FieldRule(36, 0.7, 0.5),
)

_LEVEL_MIN = 0.05
_STEP_TIMES_S = (*np.arange(0.4, 3.0, 0.05), *np.arange(3.0, 10.0, 0.25))
# In a whole city, a rupture has alarmed everyone by then, and further picks only cost time.
_LARGE_NODE_COUNT, _LARGE_DURATION_S = 10_000, 6.5


class Recording(NamedTuple):
    """Times are seconds after the first P arrival.

    A row of `sources` has a time, latitude, longitude, magnitude, its uncertainty, and a `Support`. For each
    of `FIELD_RULES`, a row of `peaks` has a time, latitude, longitude, radius and level.
    """

    truth: Truth
    sources: np.ndarray
    peaks: list[np.ndarray]


def load_recording(cache_directory, key):
    path = cache_directory / f"{'-'.join(map(str, key))}.pickle"
    if not path.exists():
        path.write_bytes(pickle.dumps(_record_case(key)))
    return pickle.loads(path.read_bytes())


def _record_case(key):
    case, residents = build_city_case(*key)
    start_time, picks = case.quakes[0].first_p_time, case.picks
    if key[2] >= _LARGE_NODE_COUNT:
        picks = [pick for pick in picks if pick.received_time < start_time + _LARGE_DURATION_S]
    sources = np.array(_list_sources(case.stations, picks)).reshape(-1, 7)
    sources[:, 0] -= start_time
    peaks = [np.array(rows).reshape(-1, 5) for rows in _list_peaks(case.stations, picks, start_time)]
    for rows in peaks:
        # Only a confirmed quake alarms.
        rows[:, 0] = rows[:, 0].clip(min=sources[:, 0].min(initial=np.inf))
    return Recording(build_truth(key, case, residents), sources, peaks)


def _list_sources(stations, picks):
    """Pair each published solution with the support of the detections that follow it."""
    replay, rows, detections = Replay(stations), [], {}
    add_detection, solutions = replay._planner.add_detection, []

    def add_row(now):
        solution = solutions[-1]
        support = max(measure_support(stations, solution, item.observations) for item in detections.values())
        uncertainty = solution.magnitude_uncertainty
        rows.append((now, solution.latitude, solution.longitude, solution.magnitude, uncertainty, *support))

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


def _list_peaks(stations, picks, start_time):
    topology = Topology(stations, np.arange(len(stations.site_index)))
    nodes = np.array([pick.observation.node_index for pick in picks], dtype=int)
    rule_rows = [[] for _ in FIELD_RULES]
    for district in range(len(topology.district_cells)):
        members = topology.get_covered_nodes(district)
        pending = [picks[index] for index in np.flatnonzero(np.isin(nodes, members))[::-1]]
        fields = {rule.site_count: ShakingField(stations, members, rule) for rule in FIELD_RULES}
        known_peaks = [set() for _ in FIELD_RULES]
        for elapsed_s in _STEP_TIMES_S:
            while pending and pending[-1].received_time <= start_time + elapsed_s:
                observation = pending.pop().observation
                for field in fields.values():
                    field.add_observation(observation)
            for rule, rows, known in zip(FIELD_RULES, rule_rows, known_peaks, strict=True):
                if len(topology.district_cells) > 1 and any(item[3] == LEVEL_MAX for item in known):
                    continue
                (field := fields[rule.site_count])._rule = rule
                peaks = field.find_peaks(
                    start_time + elapsed_s, _LEVEL_MIN, 2 if len(topology.district_cells) > 1 else 8
                )
                values = {(peak.latitude, peak.longitude, peak.radius_km, peak.level) for peak in peaks}
                rows += ((elapsed_s, *item) for item in values - known)
                known |= values
    return rule_rows
