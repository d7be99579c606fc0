"""Whether two published solutions are one quake."""

import math
from collections.abc import Iterable
from functools import lru_cache
from typing import TypeVar

from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.tracking.solutions import Onset, get_onset, mark_separation
from quakemesh.seismology.types import Solution

KeyT = TypeVar("KeyT")

ONSET_INTERVAL_S_MAX = 75.0
"""Onsets that are further apart are never one quake. An S wave travels over 200 km in this time."""

_SLOWEST_S_VELOCITY_KM_S = 3.0
_P_VELOCITY_RANGE_KM_S = (5.0, 7.5)
_S_MINUS_P_S_PER_KM_MAX = 0.14
_ONSET_TOLERANCE_S = 1.0
_SAME_P_WAVE_RESIDUAL_S_MAX = 1.5
_PATH_SIGMA_COUNT = 3.0
# A wrong depth changes two paths alike, so only this share of it enters their difference.
_DEPTH_ERROR_SHARE = 0.33
_PATH_KM_MAX = 220.0
# With fewer sites, an associator that has missed some picks can be confidently wrong.
_RELIABLE_SITE_COUNT = 100
_SAME_NOISE_INTERVAL_S_MAX = 2.0
# An S wave that was fitted as a local source has been up to 3 s later than the quake's estimate predicted.
_LOCAL_S_WAVE_MARGIN_S = 5.0


def is_same_quake(a: Solution, b: Solution) -> bool:
    """Return whether the later onset can be the P or the S wave of the quake that caused the earlier one.

    First solutions can be tens of kilometers and several seconds apart, but their onsets are measured.
    """
    first, second = sorted((a, b), key=lambda item: (get_onset(item), item.horizontal_uncertainty_km))
    interval_s = get_onset(second).time - get_onset(first).time
    # Noise has no later phases, so a refuted wave cannot absorb the next quake.
    interval_s_max = _SAME_NOISE_INTERVAL_S_MAX if a.is_refuted or b.is_refuted else ONSET_INTERVAL_S_MAX
    if interval_s > interval_s_max or are_marked_separate(a, b):
        return False
    if are_proven_separate(a, b):
        return False
    s_travel_s = _compute_onset_distance_km(a, b) / _SLOWEST_S_VELOCITY_KM_S
    return interval_s <= compute_s_delay_s_max(first) + s_travel_s + _ONSET_TOLERANCE_S


def are_proven_separate(a: Solution, b: Solution) -> bool:
    """Return whether the two solutions are contradictory, and many sites have located one of them."""
    return (_is_reliable(a) or _is_reliable(b)) and are_contradictory(a, b)


def are_contradictory(a: Solution, b: Solution, sigma_count: float = _PATH_SIGMA_COUNT) -> bool:
    """Return whether each began before the P wave of the other arrived.

    If either hypocenter is within `sigma_count` uncertainties, the onset of the other is none of its phases.
    """
    return _precedes_p_wave(a, b, sigma_count) and _precedes_p_wave(b, a, sigma_count)


def mark_proven_separation(solution: Solution, others: Iterable[Solution]) -> Solution:
    """Mark `solution` as separate from each of `others` that provably is, so no rough update merges them."""
    for other in others:
        if not are_marked_separate(solution, other) and are_proven_separate(solution, other):
            marked = mark_separation(solution, get_onset(other).time)
            solution = marked if are_marked_separate(marked, other) else solution
    return solution


def are_separate_sources(a: Solution, b: Solution) -> bool:
    """Return whether the later solution is a P wave, long after the S wave of the earlier one.

    That S wave could be so late only if its source were more distant than the later solution allows.
    """
    first, second = sorted((a, b), key=get_onset)
    s_delay_s = _S_MINUS_P_S_PER_KM_MAX * _compute_path_km(first, get_onset(second))
    s_delay_s = max(s_delay_s, compute_s_delay_s_max(second))
    s_travel_s = _compute_onset_distance_km(a, b) / _SLOWEST_S_VELOCITY_KM_S
    return (
        _begins_with_p_wave(second)
        and get_onset(second).time - get_onset(first).time > s_delay_s + s_travel_s + _LOCAL_S_WAVE_MARGIN_S
    )


def is_same_p_wave(event: Solution, other: Solution) -> bool:
    """Return whether `other` began with the P wave of `event`. An event that warns nobody matches no more."""
    return compute_onset_residual_s(event, other) < _SAME_P_WAVE_RESIDUAL_S_MAX


def select_p_wave_events(events: Iterable[Solution], other: Solution) -> list[Solution]:
    """Return the `events` with whose P wave `other` began. Where two waves cross, the origin time decides."""
    matches = [event for event in events if is_same_p_wave(event, other)]
    best = min(matches, key=lambda event: abs(event.origin_time - other.origin_time), default=other)
    return [event for event in matches if event is best or is_same_quake(event, best)]


def are_marked_separate(a: Solution, b: Solution) -> bool:
    """Return whether one solution is the quake from which a detector has separated the other."""
    return _is_marked_separate_from(a, b) or _is_marked_separate_from(b, a)


def can_cause_onset(solution: Solution, onset: Onset) -> bool:
    """Return whether the P wave of `solution` reaches `onset` in time to have caused it."""
    path_km = _compute_path_km(solution, onset)
    return solution.origin_time + path_km / max(_P_VELOCITY_RANGE_KM_S) < onset.time + _ONSET_TOLERANCE_S


def can_share_p_wave(a: Solution, b: Solution) -> bool:
    """Return whether one P wave, from any direction, can have passed both onsets."""
    travel_s = _compute_onset_distance_km(a, b) / min(_P_VELOCITY_RANGE_KM_S)
    return abs(get_onset(a).time - get_onset(b).time) < travel_s + _SAME_P_WAVE_RESIDUAL_S_MAX


def compute_s_delay_s_max(solution: Solution) -> float:
    """Return an upper limit of the time from P to S at the onset of `solution`."""
    onset = get_onset(solution)
    sigma_km = math.hypot(solution.horizontal_uncertainty_km, solution.depth_uncertainty_km)
    # Beyond the network the front is nearly flat, and the epicenter can be twice as far as it seems.
    outside_km = _compute_scalar_distance_km(solution.latitude, solution.longitude, *onset[1:])
    path_km = _compute_path_km(solution, onset) + _PATH_SIGMA_COUNT * sigma_km + outside_km
    return _S_MINUS_P_S_PER_KM_MAX * min(path_km, _PATH_KM_MAX)


def compute_onset_residual_s(event: Solution, other: Solution) -> float:
    """Return how far the onset of `other` is from the P wave of `event`. The best match has the least."""
    interval_s = get_onset(other).time - get_onset(event).time
    return abs(interval_s - _compute_extra_path_km(event, other) / P_VELOCITY_KM_S)


def find_same_quake(solution: Solution, candidates: Iterable[tuple[KeyT, Solution]]) -> KeyT | None:
    """Return the key of the candidate that best matches `solution`, or None if none is the same quake."""
    matches = [(key, candidate) for key, candidate in candidates if is_same_quake(candidate, solution)]
    if not matches:
        return None
    return min(matches, key=lambda match: compute_onset_residual_s(match[1], solution))[0]


def _is_marked_separate_from(marked: Solution, other: Solution) -> bool:
    interval_s, separation_s = get_onset(marked).time - get_onset(other).time, marked.separation_ms / 1000
    if not separation_s or interval_s < (separation_s - _ONSET_TOLERANCE_S) / 2:
        return False
    # `other` may be the same P wave, observed earlier by another district. That is unlikely if it has the
    # onset time of the mark, so then an uncertain location does not undo the mark.
    is_named = abs(interval_s - separation_s) < _ONSET_TOLERANCE_S
    return _precedes_p_wave(other, marked, 0.0 if is_named else _PATH_SIGMA_COUNT)


def _is_reliable(solution: Solution) -> bool:
    """Return whether many sites have located the quake from its P wave."""
    return solution.site_count >= _RELIABLE_SITE_COUNT and _begins_with_p_wave(solution)


def _begins_with_p_wave(solution: Solution) -> bool:
    onset = get_onset(solution)
    p_time = solution.origin_time + _compute_path_km(solution, onset) / P_VELOCITY_KM_S
    return onset.time < p_time + _ONSET_TOLERANCE_S


def _precedes_p_wave(other: Solution, event: Solution, sigma_count: float = _PATH_SIGMA_COUNT) -> bool:
    """Return whether `other` began before the P wave of `event` can have reached its onset."""
    error_km = sigma_count * (
        event.horizontal_uncertainty_km + _DEPTH_ERROR_SHARE * event.depth_uncertainty_km
    )
    path_km = max(_compute_extra_path_km(event, other) - error_km, -_compute_onset_distance_km(event, other))
    travel_s = min(path_km / velocity_km_s for velocity_km_s in _P_VELOCITY_RANGE_KM_S)
    return get_onset(other).time < get_onset(event).time + travel_s - _ONSET_TOLERANCE_S


def _compute_extra_path_km(event: Solution, other: Solution) -> float:
    """Return how much further the waves of `event` travel to the onset of `other` than to its own."""
    return _compute_path_km(event, get_onset(other)) - _compute_path_km(event, get_onset(event))


@lru_cache(maxsize=64)
def _compute_scalar_distance_km(*coordinates: float) -> float:
    """One comparison of two solutions needs the same few distances many times."""
    return float(compute_distance_km(*coordinates))


def _compute_onset_distance_km(a: Solution, b: Solution) -> float:
    return _compute_scalar_distance_km(*get_onset(a)[1:], *get_onset(b)[1:])


def _compute_path_km(solution: Solution, onset: Onset) -> float:
    distance_km = _compute_scalar_distance_km(solution.latitude, solution.longitude, *onset[1:])
    return math.hypot(distance_km, solution.depth_km)
