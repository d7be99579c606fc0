"""Decides from their picks whether two waves of one detector come from separate quakes."""

import math

import numpy as np

from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.geometry import compute_distance_km, compute_median
from quakemesh.seismology.tracking.events import compute_s_delay_s_max, is_located, is_same_quake
from quakemesh.seismology.tracking.track import Track
from quakemesh.seismology.types import Solution

_VP_VS_RATIOS = (1.6, 1.73, 1.88)
_P_SIGMA_COUNT = 2.0
_MARGIN_S = 0.25
_S_MARGIN_S = 1.0
_MODEL_ERROR_S = 0.15
# The median misfit of one phase is 0.7 sigma. This allows for the error of that median among few picks.
_SAMPLING_SIGMA_COUNT = 3.0
_COMMON_SITE_SHARE_MIN = 0.6
_EPICENTER_SIGMA_COUNT = 3.0
_CHANCE_SITE_COUNT_MAX = 16
_CHANCE_SITE_SHARE_MAX = 0.2
_RUPTURE_S_AT_M5 = 2.0
_RUPTURE_DECADES_PER_MAGNITUDE = 0.45
# Nodes report the decay of their shaking at doubling intervals.
_CONTINUED_RUPTURE_RATIO = 2.0
_RECEIPT_LAG_S_MAX = 10.0


def are_separate_quakes(sites: SiteMap, picks: PickBuffer, known: Track, new: Track) -> bool:
    """Return whether neither wave can be a phase of the other's quake."""
    if _is_on_wrong_clocks(sites, picks, known, new):
        return False
    first, second = sorted((known, new), key=lambda track: track.onset.time)
    is_testable = _can_predict_arrivals(first, second) and not _may_be_coda(first, second)
    if not is_testable and is_same_quake(first.solution, second.solution):
        return False
    if second.is_diffuse and second.onset.time - first.onset.time < _compute_rupture_s_max(first):
        return False
    return not _explains_picks(first, second) and not _explains_picks(second, first)


def _is_on_wrong_clocks(sites: SiteMap, picks: PickBuffer, known: Track, new: Track) -> bool:
    """Nodes with a wrong clock seemed silent when their neighbors picked."""
    # So did those behind a partition. In a live network, the time of receipt tells them apart.
    lag_s = new.start_time - known.site_arrivals[new.site_has_pick].max()
    if picks.has_amplitude_updates and lag_s > _RECEIPT_LAG_S_MAX and not new.is_from_backlog:
        return False
    has_passed = known.site_arrivals < max(known.updated_time, new.updated_time)
    share = known.site_has_pick[sites.is_live | known.site_has_pick].mean()
    return bool(
        share > 0.5
        and known.site_has_pick[new.site_has_pick].sum() < share / 3 * has_passed[new.site_has_pick].sum()
    )


def _can_predict_arrivals(track: Track, other: Track) -> bool:
    """Return whether the P wave of `track` is known at the sites of `other`, by location or by its picks."""
    # A fit to a backlog can join the S wave near the source and the P wave far from it in one false wave.
    if track.is_from_backlog or track.wave.is_s_wave:
        return False
    common_share = track.site_has_pick[other.site_has_pick].mean()
    return is_located(track.solution) or bool(common_share > _COMMON_SITE_SHARE_MIN)


def _may_be_coda(track: Track, other: Track) -> bool:
    """Return whether `other` may be picks in the coda of `track` that line up by chance."""
    site_count_min = min(_CHANCE_SITE_COUNT_MAX, _CHANCE_SITE_SHARE_MAX * track.solution.site_count)
    return other.is_diffuse or other.solution.site_count < site_count_min


def _may_share_epicenter(solution: Solution, other: Solution) -> bool:
    distance_km = compute_distance_km(solution.latitude, solution.longitude, other.latitude, other.longitude)
    return bool(distance_km < _EPICENTER_SIGMA_COUNT * solution.horizontal_uncertainty_km)


def _explains_picks(track: Track, other: Track) -> bool:
    """Return whether most picks of `other` are the P wave of `track`, or one later phase of its source.

    The times of a later phase are a linear function of the P times (the Wadati line), whatever the depth.
    Its slope is 1 for the P wave of a later part of the rupture, and the velocity ratio for an S wave.
    """
    arrivals_s, times_s = (
        times[other.site_has_pick] - track.onset.time for times in (track.site_arrivals, other.site_times)
    )
    is_later = np.abs(times_s - arrivals_s) > _P_SIGMA_COUNT * track.wave.sigma_s + _MARGIN_S
    if 2 * np.count_nonzero(is_later) <= len(is_later):
        return True
    slopes = np.array([1.0, *_VP_VS_RATIOS])
    delay_limits_s = _compute_rupture_s_max(track) + (slopes > 1) * _compute_s_delay_s_max(track)
    delays_s = times_s[is_later] - np.outer(slopes, arrivals_s[is_later])
    median_delays_s = compute_median(delays_s)
    # If the first picks were lost, the curvature of the front can be wrong, and then only the delay counts.
    is_in_time = (median_delays_s > 0) & (median_delays_s < delay_limits_s)
    if is_in_time.any() and _may_share_epicenter(track.solution, other.solution):
        return True
    misfits_s = compute_median(np.abs(delays_s - median_delays_s.clip(0, delay_limits_s)[:, None]))
    scatter_s = other.wave.sigma_s * (1 + _SAMPLING_SIGMA_COUNT / np.sqrt(is_later.sum()))
    return bool(misfits_s.min() < np.hypot(_MODEL_ERROR_S, scatter_s))


def _compute_s_delay_s_max(track: Track) -> float:
    """Return the largest time from P to S at the onset of `track`."""
    limit_s = compute_s_delay_s_max(track.solution)
    if track.origin is None:
        return limit_s
    return min(limit_s, (max(_VP_VS_RATIOS) - 1) * (track.onset.time - track.origin.time) + _S_MARGIN_S)


def _compute_rupture_s_max(track: Track) -> float:
    rupture_s = _RUPTURE_S_AT_M5 * math.pow(
        10, _RUPTURE_DECADES_PER_MAGNITUDE * (track.solution.magnitude - 5)
    )
    return max(rupture_s, _CONTINUED_RUPTURE_RATIO * track.sustained_s)
