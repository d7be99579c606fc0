"""What the detectors of a network see of one case, with faults, for `separation_extract`.

One detector has the whole network, or a sample of it, and stands in for the committee: the others get its
solutions as certified events. Each of the others has a part of the nodes, a late start, or both.
"""

import math
from typing import NamedTuple

import numpy as np

from benchmarks.quakes.accuracy import list_file_picks
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import Observation

_EVALUATION_INTERVAL_S = 0.1
_CERTIFICATION_DELAY_S = 0.3
_NODE_COUNT_MAX = 1500
_REFERENCE_NODE_COUNT_MAX = 400
_FRAGMENT_NODE_COUNT_MIN = 6


class View(NamedTuple):
    """`picks` are the input of a detector for `nodes`, of which `is_live` seem to be live."""

    name: str
    nodes: np.ndarray
    is_live: np.ndarray
    picks: list


def draw_live_views(rng, case, node_count_max=_REFERENCE_NODE_COUNT_MAX):
    """Return the view of the whole network, and one of a district, a partition or a failover."""
    node_count = len(case.stations.site_index)
    nodes = np.sort(rng.permutation(node_count)[:node_count_max])
    return [_build_view("live", case.picks, nodes), _draw_fragment(rng, case)]


def draw_file_views(rng, case):
    """Return the view of a picks file, with or without polarization."""
    picks = list_file_picks(case.picks)
    if rng.random() < 0.75:
        picks = [pick._replace(observation=_strip_observation(pick.observation)) for pick in picks]
    return [_build_view("file", picks, find_nearest_nodes(rng, case.stations, _NODE_COUNT_MAX))]


def build_recording_view(case):
    """Return the view of real picks, in which a station without any pick is not live."""
    nodes = np.arange(len(case.stations.site_index))
    is_live = np.isin(nodes, [pick.observation.node_index for pick in case.picks])
    return _build_view("file", case.picks, nodes, is_live)


def run_views(case, views):
    """Yield each view just before its detector is evaluated."""
    detectors = [Detector(case.stations, view.nodes) for view in views]
    pending = [list(reversed(view.picks)) for view in views]
    liveness = sorted(getattr(case, "liveness", ()), reverse=True)
    for view, detector in zip(views, detectors, strict=True):
        detector.set_live(view.nodes, view.is_live)
    due_times, certificates, events = [math.inf] * len(views), [], {}
    now = -math.inf
    while (time := min([*due_times, *(picks[-1].received_time for picks in pending if picks)])) < math.inf:
        now = max(time, now + _EVALUATION_INTERVAL_S)
        while certificates and certificates[0][0] <= now:
            events |= {item.solution.onset_time: item.solution for item in certificates.pop(0)[1]}
        while liveness and liveness[-1].time <= now:
            node = liveness.pop().node_index
            for view, detector in zip(views, detectors, strict=True):
                if node in view.nodes:
                    detector.set_live(np.array([node]), np.array([False]))
        for index, (view, detector, picks) in enumerate(zip(views, detectors, pending, strict=True)):
            if min(due_times[index], picks[-1].received_time if picks else math.inf) > now:
                continue
            while picks and picks[-1].received_time <= now:
                detector.add_observation(picks.pop().observation)
            detector.set_known_events(list(events.values()))
            yield view, now
            evaluation = detector.evaluate(now)
            due_times[index] = evaluation.next_time or math.inf
            if index == 0 and evaluation.detections:
                certificates.append((now + _CERTIFICATION_DELAY_S, evaluation.detections))


def _build_view(name, picks, nodes, is_live=None):
    is_live = np.ones(len(nodes), dtype=np.bool_) if is_live is None else is_live
    senders = set(nodes[is_live].tolist())
    return View(name, nodes, is_live, [pick for pick in picks if pick.observation.node_index in senders])


def find_nearest_nodes(rng, stations, count):
    center = rng.integers(len(stations.latitude))
    position = stations.latitude[center], stations.longitude[center]
    return np.sort(compute_distance_km(stations.latitude, stations.longitude, *position).argsort()[:count])


def _draw_fragment(rng, case):
    node_count = len(case.stations.site_index)
    count = min(max(round(node_count * rng.uniform(0.2, 1.2)), _FRAGMENT_NODE_COUNT_MIN), _NODE_COUNT_MAX)
    if rng.random() < 0.5 or node_count > _NODE_COUNT_MAX:
        view = _build_view("fragment", case.picks, find_nearest_nodes(rng, case.stations, count))
    else:
        view = _build_view("fragment", case.picks, np.arange(node_count), rng.permutation(node_count) < count)
    if rng.random() < 0.2:
        # The liveness of the nodes that are cut off is not known yet.
        view.is_live[:] = True
    if rng.random() < 0.4 or not view.picks:
        return view
    first_time, last_time = case.quakes[0].p_times.min(), case.quakes[-1].s_times.max()
    start_time = rng.uniform(first_time, rng.choice([first_time + 3.0, max(last_time, first_time + 3.0)]))
    return view._replace(name="failover", picks=_interrupt_picks(rng, view.picks, start_time))


def _interrupt_picks(rng, picks, end_time):
    """Lose the picks before `end_time`, or those of a few seconds, or deliver them then as a backlog."""
    start_time = end_time - rng.uniform(1.0, 6.0) if rng.random() < 0.3 else -math.inf
    kept_share, signed_share = rng.choice([0.0, rng.random(), 1.0, 1.0]), rng.choice([0.0, rng.random()])
    node_count = 1 + max(pick.observation.node_index for pick in picks)
    is_kept, is_signed_only = rng.random((2, node_count)) < [[kept_share], [signed_share]]
    delivered = []
    for pick in picks:
        item = pick.observation
        if not start_time < pick.received_time < end_time:
            delivered.append(pick)
        elif is_kept[item.node_index] and not (is_signed_only[item.node_index] and item.duration_s):
            item = _strip_observation(item) if is_signed_only[item.node_index] else item
            delivered.append(pick._replace(received_time=end_time, observation=item))
    return delivered


def _strip_observation(item):
    return Observation(item.node_index, item.arrival_time, item.peak_amplitude, item.quality)
