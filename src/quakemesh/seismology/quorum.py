"""The quorum promise: 4 nodes within 15 km of each other, at 3 sites, consistent with one wave.

The quorum is a necessary condition that any receiver can check. It is not a noise test.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from itertools import compress, islice
from statistics import fmean

import numpy as np

from quakemesh.seismology.geometry import LocalProjection, compute_distance_km
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.types import (
    PICK_AGE_S_MAX,
    BoolArray,
    FloatArray,
    IndexArray,
    Observation,
    StationTable,
)

QUORUM_NODE_COUNT = 4
QUORUM_SITE_COUNT = 3
QUORUM_DISTANCE_KM_MAX = 15.0
EVIDENCE_COUNT_MAX = 6
FOOTPRINT_RADIUS_KM = 1.0
"""The reach of one local noise source, such as a bus or a construction site."""
BURST_GAP_S_MIN = 0.5
"""Picks that are this far ahead of the others may be those of a burst."""

# Pairs of (apparent velocity in km/s, tolerance in s), strictest first. The last one allows for site delays
# and late picks, and defines the quorum. Selection tries the stricter ones first.
_TIMING_LIMITS = ((6.5, 0.02), (6.0, 0.25), (6.0, 0.5), (6.0, 0.95))
_SELECTION_DISTANCE_KM_MAX = 14.9
_ROUNDING_MARGIN_S = 0.002
# In a sparse network, a burst of 30 adjacent nodes has this radius.
_PREFERRED_SPACING_KM = 5.0
# An alert expires with its oldest pick, so a corroborating pick must leave time for delivery.
_CORROBORATION_AGE_S_MAX = PICK_AGE_S_MAX / 2
# A quake would have been confirmed before its first quorum is this old, or its alert is late in any case.
_OVERDUE_AGE_S = 1.4
_LATER_QUORUM_TIMEOUT_S = 0.9
_TYPICAL_FREQUENCY_HZ = 12.0
# Among the picks of one wave, a high frequency is as much a sign of noise as an arrival this much earlier.
_LEAD_S_PER_LOG_FREQUENCY = 0.5
_EXHAUSTIVE_COUNT_MAX = 10
_CANDIDATE_COUNT_MAX = 64
_SEARCH_STEP_COUNT_MAX = 2000
_ENCLOSING_CIRCLE_STEP_COUNT = 150
# East and north of the first pick, as complex numbers.
_TRIAL_EPICENTERS_KM = np.outer([0, 1, 2, 4, 7, 12, 25, 300], np.exp(2j * np.pi * np.arange(32) / 32)).ravel()
_TRIAL_DEPTHS_KM = np.array([0.0, 4.0, 10.0, 30.0, 300.0])


def satisfies_quorum(stations: StationTable, observations: Sequence[Observation]) -> bool:
    """Return whether `observations` as a whole form a quorum: every pair must be consistent."""
    nodes = np.array([observation.node_index for observation in observations], dtype=np.int64)
    if len(set(nodes.tolist())) < QUORUM_NODE_COUNT:
        return False
    if len(set(stations.site_index[nodes].tolist())) < QUORUM_SITE_COUNT:
        return False
    distance_km, interval_s = _compute_separations(stations, observations)
    velocity_km_s, tolerance_s = _TIMING_LIMITS[-1]
    is_consistent = interval_s <= distance_km / velocity_km_s + tolerance_s + _ROUNDING_MARGIN_S
    return bool(is_consistent.all() and distance_km.max() <= QUORUM_DISTANCE_KM_MAX)


def select_evidence(
    stations: StationTable, observations: Sequence[Observation], now: float
) -> list[Observation] | None:
    """Return a quorum followed by up to two corroborating `observations`, or None if there is none yet.

    A wave can include the picks of a burst, and in a sparse network every quorum may need them. The picks
    that are furthest from the others, and latest, are not of the same local source. They may be beyond the
    distance of a quorum only if one burst could explain two of its picks, or if no nearer ones are left.
    """
    evidence = _select_ranked_quorum(stations, observations, _rank_observation)
    if (
        evidence is None
        or _is_later_quorum_due(stations, observations, now)
        or _is_corroboration_due(stations, observations, now)
    ):
        return None
    others = [item for item in observations if now - item.arrival_time < _CORROBORATION_AGE_S_MAX]
    distance_km = _compute_distances_km(stations, evidence, evidence)
    is_dispersed = distance_km[np.triu_indices(QUORUM_NODE_COUNT, 1)].min() > _PREFERRED_SPACING_KM
    while len(evidence) < EVIDENCE_COUNT_MAX:
        cited_nodes = {item.node_index for item in evidence}
        if not (others := [item for item in others if item.node_index not in cited_nodes]):
            break
        distance_km = _compute_distances_km(stations, evidence, others)
        is_near = distance_km.max(axis=0) <= _SELECTION_DISTANCE_KM_MAX
        indexes = np.flatnonzero(is_near | (not (is_dispersed and is_near.any())))
        ages_s = now - np.array([_rank_observation(item)[0] for item in others])
        scores_km = distance_km.min(axis=0) - P_VELOCITY_KM_S * ages_s
        evidence.append(others[indexes[scores_km[indexes].argmax()]])
    return evidence


def _is_later_quorum_due(stations: StationTable, observations: Sequence[Observation], now: float) -> bool:
    """Return whether picks have just resumed after a probable burst, from which a quorum needs several."""
    times = np.sort([item.arrival_time for item in observations])
    gaps_s = np.diff(times)
    resumed_time = times.item(gaps_s.argmax() + 1)
    if gaps_s.max() < BURST_GAP_S_MIN or resumed_time <= now - _LATER_QUORUM_TIMEOUT_S:
        return False
    quorum = select_quorum(stations, observations)
    if quorum is None or resumed_time <= quorum[1].arrival_time:
        return False
    return _has_older_quorum(stations, observations, now - _OVERDUE_AGE_S)


def _is_corroboration_due(stations: StationTable, observations: Sequence[Observation], now: float) -> bool:
    """Return whether a burst explains all picks but two, and the alert can still wait for a third.

    Such a burst fits one footprint, cannot reach those two picks, and has a higher frequency than they or a
    typical pick have. The wave can reach other sites before it, during it or after it.
    """
    # At least one of any three picks is the burst's.
    for is_near in _compute_distances_km(stations, observations[:3], observations) < 2 * FOOTPRINT_RADIUS_KM:
        if np.count_nonzero(~is_near) != 2:
            continue
        burst, others = (list(compress(observations, mask)) for mask in (is_near, ~is_near))
        if (
            fmean(map(_compute_log_frequency, burst)) > min(fmean(map(_compute_log_frequency, others)), 0)
            and _compute_distances_km(stations, burst, others).min() > 2 * FOOTPRINT_RADIUS_KM
            and _compute_distances_km(stations, burst, burst).max() < 2 * FOOTPRINT_RADIUS_KM
        ):
            return not _has_older_quorum(stations, observations, now - _LATER_QUORUM_TIMEOUT_S)
    return False


def _has_older_quorum(stations: StationTable, observations: Sequence[Observation], end_time: float) -> bool:
    return (
        select_quorum(stations, [item for item in observations if item.arrival_time < end_time]) is not None
    )


def select_quorum(stations: StationTable, observations: Sequence[Observation]) -> list[Observation] | None:
    """Return 4 of `observations` that form a quorum, in order of arrival, or None if none is found.

    It prefers the latest picks, since a false trigger that was taken for the wave is early, and among them
    those that are too far apart for one burst.
    """
    return _select_ranked_quorum(stations, observations, _get_arrival_order)


def _select_ranked_quorum(
    stations: StationTable,
    observations: Sequence[Observation],
    get_rank: Callable[[Observation], tuple[float, int]],
) -> list[Observation] | None:
    ordered = sorted(observations, key=get_rank)
    later_half = ordered[len(ordered) // 2 :][::-1]
    quorum = _search_quorum(stations, later_half) or _search_quorum(stations, ordered[::-1])
    if quorum is None and len(ordered) > _EXHAUSTIVE_COUNT_MAX:
        quorum = _search_quorum(stations, ordered)
    return quorum and sorted(quorum, key=_get_arrival_order)


def _get_arrival_order(observation: Observation) -> tuple[float, int]:
    return observation.arrival_time, observation.node_index


def _rank_observation(observation: Observation) -> tuple[float, int]:
    """Like `_get_arrival_order`, but a pick with a high frequency counts as earlier."""
    lead_s = _LEAD_S_PER_LOG_FREQUENCY * _compute_log_frequency(observation)
    return observation.arrival_time - lead_s, observation.node_index


def _compute_log_frequency(observation: Observation) -> float:
    """Return the log ratio of `frequency_hz` to that of a typical pick, or 0 if it is unknown."""
    return math.log(observation.frequency_hz / _TYPICAL_FREQUENCY_HZ) if observation.frequency_hz > 0 else 0.0


def _search_quorum(stations: StationTable, observations: Sequence[Observation]) -> list[Observation] | None:
    if len(observations) < QUORUM_NODE_COUNT:
        return None
    candidates = _select_candidates(stations, observations)
    nodes = np.array([candidate.node_index for candidate in candidates], dtype=np.int64)
    sites = stations.site_index[nodes]
    distance_km, interval_s = _compute_separations(stations, candidates)
    for distance_km_max in (_SELECTION_DISTANCE_KM_MAX, QUORUM_DISTANCE_KM_MAX):
        is_near = (distance_km <= distance_km_max) & (nodes[:, None] != nodes)
        for velocity_km_s, tolerance_s in _TIMING_LIMITS:
            is_compatible = is_near & (interval_s <= distance_km / velocity_km_s + tolerance_s)
            is_eligible = is_compatible.sum(axis=1) >= QUORUM_NODE_COUNT - 1
            cliques = _extend_clique([], is_eligible, is_compatible, distance_km, sites)
            for clique in islice(cliques, _SEARCH_STEP_COUNT_MAX):
                quorum = [candidates[index] for index in clique]
                if len(quorum) == QUORUM_NODE_COUNT and _has_common_source(stations, quorum):
                    return quorum
    return None


def _has_common_source(stations: StationTable, observations: Sequence[Observation]) -> bool:
    """Return whether one wave explains all `observations`. Each pair of a concave front is consistent too."""
    velocity_km_s, tolerance_s = _TIMING_LIMITS[-1]
    times, nodes = (
        np.array([item.arrival_time for item in observations]),
        [item.node_index for item in observations],
    )
    if np.ptp(times) <= tolerance_s:
        return True
    latitudes, longitudes = stations.latitude[nodes], stations.longitude[nodes]
    first = times.argmin()
    east_km, north_km = LocalProjection(latitudes[first], longitudes[first]).to_km(latitudes, longitudes)
    distances_km = np.abs((east_km + 1j * north_km)[:, None] - _TRIAL_EPICENTERS_KM)
    travel_s = np.hypot(distances_km[:, :, None], _TRIAL_DEPTHS_KM) / velocity_km_s
    return bool(np.ptp((times - times[first])[:, None, None] - travel_s, axis=0).min() <= tolerance_s)


def fits_one_footprint(east_km: FloatArray, north_km: FloatArray) -> bool:
    """Return whether one circle of `FOOTPRINT_RADIUS_KM` encloses all the positions, to within 1%."""
    points = east_km + 1j * north_km
    center = points.mean()
    # The Badoiu-Clarkson iteration converges to the center of the smallest enclosing circle.
    for step in range(2, _ENCLOSING_CIRCLE_STEP_COUNT):
        offset = points[np.abs(points - center).argmax()] - center
        if not FOOTPRINT_RADIUS_KM < abs(offset) <= 2 * FOOTPRINT_RADIUS_KM:
            break
        center += offset / step
    return bool(abs(offset) <= FOOTPRINT_RADIUS_KM)


def _select_candidates(stations: StationTable, observations: Sequence[Observation]) -> list[Observation]:
    """Of many observations return the first, from no more nodes of one site than a quorum can use."""
    if len(observations) <= _EXHAUSTIVE_COUNT_MAX:
        return list(observations)
    site_nodes: dict[int, set[int]] = {}
    candidates = []
    for observation in observations:
        nodes = site_nodes.setdefault(stations.site_index.item(observation.node_index), set())
        nodes.add(observation.node_index)
        if len(nodes) <= QUORUM_NODE_COUNT - QUORUM_SITE_COUNT + 1:
            candidates.append(observation)
            if len(candidates) == _CANDIDATE_COUNT_MAX:
                break
    return candidates


def _compute_separations(
    stations: StationTable, observations: Sequence[Observation]
) -> tuple[FloatArray, FloatArray]:
    """Return the matrices of pairwise distances (km) and arrival time differences (s)."""
    times = np.array([observation.arrival_time for observation in observations])
    return _compute_distances_km(stations, observations, observations), np.abs(times[:, None] - times)


def _compute_distances_km(
    stations: StationTable, rows: Sequence[Observation], columns: Sequence[Observation]
) -> FloatArray:
    row_nodes, nodes = ([item.node_index for item in items] for items in (rows, columns))
    latitude, longitude = stations.latitude, stations.longitude
    return compute_distance_km(
        latitude[row_nodes, None], longitude[row_nodes, None], latitude[nodes], longitude[nodes]
    )


def _extend_clique(
    clique: list[int],
    is_eligible: BoolArray,
    is_compatible: BoolArray,
    distance_km: FloatArray,
    sites: IndexArray,
) -> Iterator[list[int]]:
    """Yield, depth first, each extension of `clique` that can still reach the required site count."""
    yield clique
    if len(clique) == QUORUM_NODE_COUNT or len(clique) + is_eligible.sum() < QUORUM_NODE_COUNT:
        return
    spacing_km = distance_km[clique].min(axis=0, initial=_PREFERRED_SPACING_KM)
    order = np.argsort(-spacing_km, kind="stable")
    is_untried = is_eligible.copy()
    for index in order[is_eligible[order]].tolist():
        is_untried[index] = False
        extended = [*clique, index]
        if len(extended) - len(set(sites[extended].tolist())) <= QUORUM_NODE_COUNT - QUORUM_SITE_COUNT:
            yield from _extend_clique(
                extended, is_untried & is_compatible[index], is_compatible, distance_km, sites
            )
