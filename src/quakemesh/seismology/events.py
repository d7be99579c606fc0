"""Combining the detections of several districts: identity of quakes, joint location, and when to update."""

import math
from collections.abc import Iterable, Sequence
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.geometry import LocalProjection, compute_distance_km
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.magnitude import estimate_magnitude
from quakemesh.seismology.solutions import Onset, build_p_wave, build_solution, get_onset
from quakemesh.seismology.types import Detection, Observation, Solution, StationTable
from quakemesh.seismology.wave import WaveData
from quakemesh.seismology.wave_fit import estimate_source, fit_wave
from quakemesh.seismology.wave_search import search_wave, select_evenly, thin_data

KeyT = TypeVar("KeyT")

_SLOWEST_S_VELOCITY_KM_S = 3.0
_FASTEST_P_VELOCITY_KM_S = 7.5
_S_MINUS_P_S_PER_KM = 0.14
_ONSET_TOLERANCE_S = 1.0
_SOURCE_DISTANCE_SIGMA_COUNT = 2.5
_PATH_KM_MAX = 120.0
_NEAR_SOURCE_KM = 5.0
_RELIABLE_SITE_COUNT = 100
_RELIABLE_UNCERTAINTY_KM = 1.5
_PRECEDENCE_S = 2.0
_LOCATED_SITE_COUNT = 12
_SAME_EPICENTER_KM_MAX = 14.0
_PASSING_P_RESIDUAL_S_MAX = 0.4

_JOINT_PICK_COUNT_MAX = 480
_OUTLIER_INTERVAL_S = 200.0
_EXPLAINED_SHARE_MIN = 0.8

_SIGNIFICANT_MAGNITUDE_CHANGE = 0.15
_SIGNIFICANT_SHIFT_KM_MIN = 0.3
_SIGNIFICANT_DEPTH_CHANGE_KM_MIN = 2.5
_SIGNIFICANT_UNCERTAINTY_RATIO = 3.0


def is_same_quake(a: Solution, b: Solution) -> bool:
    """Return whether the later onset can be the P or the S wave of the quake that caused the earlier one.

    First solutions can be tens of kilometers and several seconds apart, but their onsets are measured.
    """
    (first_onset, first), (second_onset, second) = sorted(
        ((get_onset(a), a), (get_onset(b), b)), key=lambda item: (item[0], item[1].horizontal_uncertainty_km)
    )
    if _are_located_apart(first, second):
        return False
    interval_s = second_onset.time - first_onset.time
    first_path_km = _compute_path_km(first, first_onset)
    extra_path_km = float(compute_distance_km(*first_onset[1:], *second_onset[1:]))
    if (
        first.site_count >= _RELIABLE_SITE_COUNT
        and first.horizontal_uncertainty_km <= _RELIABLE_UNCERTAINTY_KM
    ):
        predicted_km = _compute_path_km(first, second_onset) - first_path_km
        if interval_s < predicted_km / _FASTEST_P_VELOCITY_KM_S - _PRECEDENCE_S:
            return False
        extra_path_km = min(extra_path_km, max(predicted_km, 0.0) + 2 * _RELIABLE_UNCERTAINTY_KM)
    s_minus_p_s = _S_MINUS_P_S_PER_KM * _compute_longest_path_km(first, first_onset)
    return interval_s <= extra_path_km / _SLOWEST_S_VELOCITY_KM_S + s_minus_p_s + _ONSET_TOLERANCE_S


def compute_onset_residual_s(event: Solution, other: Solution) -> float:
    """Return how far the onset of `other` is from the P wave of `event`. The best match has the least."""
    event_onset, other_onset = get_onset(event), get_onset(other)
    extra_path_km = _compute_path_km(event, other_onset) - _compute_path_km(event, event_onset)
    return abs(other_onset.time - event_onset.time - extra_path_km / P_VELOCITY_KM_S)


def find_same_quake(solution: Solution, candidates: Iterable[tuple[KeyT, Solution]]) -> KeyT | None:
    """Return the key of the candidate that best matches `solution`, or None if none is the same quake."""
    matches = [(key, candidate) for key, candidate in candidates if is_same_quake(candidate, solution)]
    if not matches:
        return None
    return min(matches, key=lambda match: compute_onset_residual_s(match[1], solution))[0]


def is_significant_change(published: Solution, candidate: Solution) -> bool:
    """Return whether `candidate` differs enough from `published` to be worth a new alert version."""
    shift_km = compute_distance_km(
        published.latitude, published.longitude, candidate.latitude, candidate.longitude
    )
    depth_change_km = abs(candidate.depth_km - published.depth_km)
    uncertainty_km = candidate.horizontal_uncertainty_km
    return bool(
        abs(candidate.magnitude - published.magnitude) >= _SIGNIFICANT_MAGNITUDE_CHANGE
        or shift_km >= max(_SIGNIFICANT_SHIFT_KM_MIN, uncertainty_km / 2)
        or depth_change_km >= max(_SIGNIFICANT_DEPTH_CHANGE_KM_MIN, candidate.depth_uncertainty_km)
        or published.horizontal_uncertainty_km > _SIGNIFICANT_UNCERTAINTY_RATIO * uncertainty_km
    )


def sample_observations(stations: StationTable, detection: Detection, count: int) -> tuple[Observation, ...]:
    """Return at most `count` observations of `detection`, evenly spaced in order of arrival."""
    observations = detection.observations
    if len(observations) <= count:
        return observations
    sites = stations.site_index[[observation.node_index for observation in observations]]
    first_indexes = np.sort(np.unique(sites, return_index=True)[1])
    return tuple(observations[index] for index in select_evenly(first_indexes, count).tolist())


def refine_solution(stations: StationTable, previous: Solution, detections: Sequence[Detection]) -> Solution:
    """Return the estimate from the latest sampled detection of each district that has seen the quake."""
    if not detections:
        return previous
    solutions = [detection.solution for detection in detections]
    onset = get_onset(previous)
    best = min(solutions, key=lambda solution: solution.horizontal_uncertainty_km)
    best = replace(
        best, onset_time=onset.time, onset_latitude=onset.latitude, onset_longitude=onset.longitude
    )
    # Adjacent districts cover some of the same nodes.
    by_node = {item.node_index: item for detection in detections for item in detection.observations}
    if len(detections) == 1 or not by_node:
        return best
    observations, nodes = list(by_node.values()), np.array(list(by_node))
    projection = LocalProjection(onset.latitude, onset.longitude)
    positions = projection.locate_nodes(stations, nodes)
    times, ones = np.array([item.arrival_time for item in observations]), np.ones(len(nodes))
    # The sample has no silent sites, so no pick is counted against its site's silence either.
    data = WaveData(positions, times, _OUTLIER_INTERVAL_S * ones, np.zeros(len(nodes), dtype=np.bool_), ones)
    sample = thin_data(data, _JOINT_PICK_COUNT_MAX)
    fit = fit_wave(sample, build_p_wave(projection, previous).align_with(positions, times))
    if np.mean(np.less(*fit[0].compute_likelihoods(data))) < _EXPLAINED_SHARE_MIN:
        fit = max(fit, fit_wave(sample, search_wave(thin_data(data))[0]), key=lambda item: item[1])
    wave = fit[0]
    members = np.flatnonzero(np.less(*wave.compute_likelihoods(data)))
    if not len(members):
        return best
    source = estimate_source(sample, wave)
    magnitude = estimate_magnitude(
        source.wave, positions[:, members], [observations[index] for index in members]
    )
    site_count = max(
        len(set(stations.site_index[nodes[members]].tolist())), *(s.site_count for s in solutions)
    )
    return build_solution(projection, source, magnitude, site_count, onset)


def _are_located_apart(first: Solution, second: Solution) -> bool:
    """A curved front points to the true epicenter even if its phase, depth and velocity are all mistaken."""
    if min(first.site_count, second.site_count) < _LOCATED_SITE_COUNT:
        return False
    if max(first.horizontal_uncertainty_km, second.horizontal_uncertainty_km) > _RELIABLE_UNCERTAINTY_KM:
        return False
    distance_km = float(
        compute_distance_km(first.latitude, first.longitude, second.latitude, second.longitude)
    )
    s_minus_p_s = _S_MINUS_P_S_PER_KM * _compute_path_km(first, get_onset(second))
    residual_s = compute_onset_residual_s(first, second)
    # In a dense district, site delays can mislocate a passing wave. Its time of arrival gives it away.
    if (
        second.site_count >= _RELIABLE_SITE_COUNT
        and min(residual_s, abs(residual_s - s_minus_p_s)) < _PRECEDENCE_S
    ):
        return False
    # So can the first few picks at the edge of a district, even without site delays.
    if first.site_count >= _RELIABLE_SITE_COUNT and residual_s < _PASSING_P_RESIDUAL_S_MAX:
        return False
    first_onset, second_onset = (get_onset(replace(item, onset_time=0.0)) for item in (first, second))
    s_minus_p_s = _S_MINUS_P_S_PER_KM * _compute_longest_path_km(first, first_onset)
    interval_s_max = distance_km / _SLOWEST_S_VELOCITY_KM_S + s_minus_p_s + _ONSET_TOLERANCE_S
    return distance_km > _SAME_EPICENTER_KM_MAX or second_onset.time - first_onset.time > interval_s_max


def _compute_path_km(solution: Solution, onset: Onset) -> float:
    distance_km = compute_distance_km(solution.latitude, solution.longitude, onset.latitude, onset.longitude)
    return math.hypot(distance_km, solution.depth_km)


def _compute_longest_path_km(solution: Solution, onset: Onset) -> float:
    """Return an upper limit of the path. Errors are log-normal, because a flat front sets no upper limit."""
    distance_km = compute_distance_km(solution.latitude, solution.longitude, onset.latitude, onset.longitude)
    scales_km = np.array([distance_km + _NEAR_SOURCE_KM, max(solution.depth_km, 1.0)])
    log_sigmas = np.array([solution.horizontal_uncertainty_km, solution.depth_uncertainty_km]) / scales_km
    horizontal_km, depth_km = scales_km * np.exp(_SOURCE_DISTANCE_SIGMA_COUNT * np.minimum(log_sigmas, 1.0))
    path_km = min(math.hypot(horizontal_km - _NEAR_SOURCE_KM, depth_km), _PATH_KM_MAX)
    return max(path_km, _compute_path_km(solution, onset))
