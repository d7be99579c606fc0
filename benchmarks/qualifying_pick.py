"""The qualifying pick, from which an alert is due, for benchmarks that run the detector without a mesh.

The rule is the history checker's, which shares no code with the detector.
"""

import math

from quakemesh.seismology.types import Station
from quakemesh.simulation.checker.geometry import Geometry
from quakemesh.simulation.checker.ground_truth import P_WINDOW_S


def is_p_pick(observation, p_times):
    return P_WINDOW_S[0] <= observation.arrival_time - p_times[observation.node_index] <= P_WINDOW_S[1]


def select_p_picks(picks, p_times):
    return [pick for pick in picks if is_p_pick(pick.observation, p_times)]


def find_qualifying_time(stations, p_picks, from_receipt=False, allows_compact=False):
    """Return the arrival time of the first of `p_picks` that completes a quorum with enough neighbors.

    Return infinity if none does. With `from_receipt`, a pick counts from its `received_time`, as the checker
    counts that of a reconnected node. With `allows_compact`, the neighbors may fit one noise footprint.
    """
    first_picks = {}
    for pick in p_picks:
        first_picks.setdefault(pick.observation.node_index, pick)
    geometry = Geometry([_build_station(stations, node) for node in first_picks])
    arrival_times = dict(enumerate(pick.observation.arrival_time for pick in first_picks.values()))
    times = [pick.received_time for pick in first_picks.values()] if from_receipt else arrival_times
    indexes = sorted(arrival_times, key=times.__getitem__)
    for count, index in enumerate(indexes):
        if geometry.completes_quorum(
            index, indexes[:count], arrival_times, None if allows_compact else indexes
        ):
            return times[index]
    return math.inf


def _build_station(stations, node):
    site_id = str(stations.site_index[node])
    return Station(str(node), site_id, stations.latitude[node], stations.longitude[node], 0.0)
