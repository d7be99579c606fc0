"""The decision rule: whether a fitted wave is a quake. docs/detection.md explains each step."""

import math
import statistics
from enum import Enum, auto

import numpy as np

from quakemesh.seismology.burst_scan import scan_bursts
from quakemesh.seismology.candidate import Candidate, compute_residual_limit_s
from quakemesh.seismology.pick_buffer import NODE_NOISE_RATE_HZ, UNCLAIMED, PickBuffer
from quakemesh.seismology.quorum import (
    FOOTPRINT_RADIUS_KM,
    QUORUM_NODE_COUNT,
    QUORUM_SITE_COUNT,
    fits_one_footprint,
)
from quakemesh.seismology.site_map import SiteMap
from quakemesh.seismology.types import BoolArray
from quakemesh.seismology.wave_shape import (
    compute_clustering,
    compute_core_share,
    compute_moveout_evidence,
    compute_slow_front_share,
)

DECISION_DEADLINE_S = 1.1
"""The time after the fourth pick by which every threshold has fallen to its floor."""

_EVIDENCE_BASE = 15.0
_EVIDENCE_PER_LOG_SITE = 2.5
_EVIDENCE_FLOOR_MAX = 25.0
_EARLY_EVIDENCE_SURCHARGE = 30.0
_CAUTION_SITE_COUNTS = (10, 100)

_CORE_SHARE_MIN = 0.15
_CODA_CORE_SHARE_MIN = 0.3
_RECOVERY_S = 8.0

_CLUSTERING_MAX = 0.25
_CLUSTERING_PICK_COUNT_MIN = 12
_WIDESPREAD_PICK_COUNT = 150
_WIDESPREAD_RADIUS_KM = 3.0
_WIDESPREAD_MOVEOUT_PER_PICK = 0.4
_OVERWHELMING_PICK_COUNT = 450

_EARLY_MOVEOUT_EVIDENCE = 8.0
_LATE_MOVEOUT_EVIDENCE = -3.0
_SHAPE_TOLERANCE_PER_PICK = 0.015
_MOVEOUT_PER_PICK_MIN = 0.45
_FLAT_DEPTH_KM_MAX = 22.0
_FLAT_SIGMA_S_MAX = 0.32
_UNEXPLAINED_LEAD_S = 1.0
_UNEXPLAINED_AREAS_PER_PICK_MAX = 0.55
_SLOW_FRONT_SHARE_MAX = 0.5
_SLOW_FRONT_PICK_COUNT_MIN = 16
_S_ONLY_PATH_KM_MIN = 6.0

_SATURATED_SHARE_MIN = 0.3
_COMPACT_RADIUS_KM = 1.2
_WEAK_SATURATED_PICK_COUNT_MIN = 100
_STRONG_SHAKING_M_S2 = 0.09
_LOCAL_SHAKING_M_S2 = 0.15
_SHAKING_SITE_COUNT_MAX = 64
_SUSTAINED_DURATION_S = 0.45
_SUSTAINED_AMPLITUDE_RATIO = 0.25


class Verdict(Enum):
    """`QUAKE`, or the reason for a refusal."""

    QUAKE = auto()
    BACKGROUND = auto()
    FEW_SITES_PICKED = auto()
    LOCAL_SOURCES = auto()
    COMMON_CAUSE = auto()
    SLOW_FRONT = auto()
    NO_QUORUM = auto()


def judge_candidate(
    sites: SiteMap, picks: PickBuffer, candidate: Candidate, now: float, is_in_coda: bool
) -> Verdict:
    """Apply the tests from the cheapest to the dearest, and return the first refusal."""
    pick_count = len(candidate.sites)
    evidence_min = _compute_evidence_floor(sites)
    if (
        pick_count < QUORUM_SITE_COUNT
        or candidate.site_evidence.sum() + candidate.wave.log_prior < evidence_min
    ):
        return Verdict.BACKGROUND
    is_available = _find_available_sites(sites, picks, candidate)
    core_share = compute_core_share(candidate, is_available)
    if core_share < (_CODA_CORE_SHARE_MIN if is_in_coda else _CORE_SHARE_MIN):
        return Verdict.FEW_SITES_PICKED
    is_patchy = (
        pick_count >= _CLUSTERING_PICK_COUNT_MIN
        and compute_clustering(sites, candidate, is_available) > _CLUSTERING_MAX
    )
    if is_patchy and pick_count < _WIDESPREAD_PICK_COUNT:
        return Verdict.LOCAL_SOURCES

    if _count_unexplained_areas(sites, candidate) > _UNEXPLAINED_AREAS_PER_PICK_MAX * pick_count:
        return Verdict.COMMON_CAUSE
    caution = 1.0 if is_in_coda and sites.has_other_districts else _compute_caution(sites, candidate, now)
    moveout_evidence = compute_moveout_evidence(candidate)
    radius_km = math.sqrt(sites.positions[:2, candidate.sites].var(axis=1).sum())
    is_wide = (
        radius_km > _WIDESPREAD_RADIUS_KM and moveout_evidence > _WIDESPREAD_MOVEOUT_PER_PICK * pick_count
    )
    # Dead nodes that are believed live also leave gaps, but separate sources do not line up along a wave.
    if is_patchy and not (is_wide or pick_count >= _OVERWHELMING_PICK_COUNT):
        return Verdict.LOCAL_SOURCES
    if moveout_evidence < _compute_moveout_threshold(sites, candidate, radius_km, caution) and not (
        caution < 1
        and (_measure_shaking(picks, candidate, _SUSTAINED_DURATION_S) or 0) >= _STRONG_SHAKING_M_S2
    ):
        return Verdict.COMMON_CAUSE
    sigma_s = candidate.wave.sigma_s
    is_diffuse = core_share < 1.2 * sigma_s or (sigma_s > 0.37 and pick_count >= 20)
    if is_diffuse and moveout_evidence < _EARLY_MOVEOUT_EVIDENCE + 0.2 * pick_count:
        return Verdict.COMMON_CAUSE
    if not is_wide and _is_slow_front(sites, candidate):
        return Verdict.SLOW_FRONT

    is_compact = radius_km < _COMPACT_RADIUS_KM and pick_count >= _CLUSTERING_PICK_COUNT_MIN
    evidence_min = math.inf if is_compact else evidence_min + _EARLY_EVIDENCE_SURCHARGE * caution
    is_quake = _excludes_bursts(sites, picks, candidate, is_available, evidence_min)
    return Verdict.QUAKE if is_quake else Verdict.LOCAL_SOURCES


def _compute_evidence_floor(sites: SiteMap) -> float:
    """More sites offer more chance coincidences, until their silence outweighs those."""
    log_site_count = math.log(max(sites.live_site_count, QUORUM_SITE_COUNT))
    return min(_EVIDENCE_BASE + _EVIDENCE_PER_LOG_SITE * log_site_count, _EVIDENCE_FLOOR_MAX)


def _compute_caution(sites: SiteMap, candidate: Candidate, now: float) -> float:
    """Return 1 while waiting is cheap and brings much evidence, falling to 0 at the deadline."""
    age_s = now - float(candidate.times[:QUORUM_NODE_COUNT][-1])
    remaining_share = min(max(1 - age_s / DECISION_DEADLINE_S, 0.0), 1.0)
    return math.sqrt(remaining_share) * float(
        np.interp(sites.live_site_count, _CAUTION_SITE_COUNTS, (0.0, 1.0))
    )


def _compute_moveout_threshold(
    sites: SiteMap, candidate: Candidate, radius_km: float, caution: float
) -> float:
    """Above its source the front is flat. A small lone network must accept it; a city need not."""
    if sites.has_other_districts:
        return _EARLY_MOVEOUT_EVIDENCE
    wave, pick_count = candidate.wave, len(candidate.sites)
    if (
        radius_km < _WIDESPREAD_RADIUS_KM
        and wave.depth_km < _FLAT_DEPTH_KM_MAX
        and wave.sigma_s < _FLAT_SIGMA_S_MAX
    ):
        late_threshold = _LATE_MOVEOUT_EVIDENCE - _SHAPE_TOLERANCE_PER_PICK * pick_count
    else:
        late_threshold = _LATE_MOVEOUT_EVIDENCE + _MOVEOUT_PER_PICK_MIN * (pick_count - QUORUM_NODE_COUNT)
    return caution * _EARLY_MOVEOUT_EVIDENCE + (1 - caution) * min(late_threshold, _EARLY_MOVEOUT_EVIDENCE)


def _count_unexplained_areas(sites: SiteMap, candidate: Candidate) -> float:
    """Return how many footprints picked ahead of the wave at about the same time, beyond the usual number."""
    data = candidate.data
    start_time = candidate.times[0] - _UNEXPLAINED_LEAD_S
    rows = np.flatnonzero((data.noise_intervals_s > 0) & (data.times > start_time))
    positions = data.positions[:, rows]
    lead_s = candidate.wave.predict_arrivals(positions) - data.times[rows]
    tiles = positions[:2, lead_s > compute_residual_limit_s(candidate.wave)] // (2 * FOOTPRINT_RADIUS_KM)
    usual_count = sites.live_site_count * NODE_NOISE_RATE_HZ * (candidate.horizon_time - start_time)
    return len(set(map(tuple, tiles.T.tolist()))) - float(usual_count)


def _is_slow_front(sites: SiteMap, candidate: Candidate) -> bool:
    wave, pick_count = candidate.wave, len(candidate.sites)
    # Thunder is best fitted by a poor S wave from close by. So near a real source, P would have been picked.
    path_km = (candidate.times[0] - wave.origin_time) * wave.velocity_km_s
    if wave.is_s_wave and path_km < _S_ONLY_PATH_KM_MIN and pick_count < _OVERWHELMING_PICK_COUNT:
        return True
    return (
        pick_count >= _SLOW_FRONT_PICK_COUNT_MIN
        and compute_slow_front_share(sites, candidate) > _SLOW_FRONT_SHARE_MAX
    )


def _find_available_sites(sites: SiteMap, picks: PickBuffer, candidate: Candidate) -> BoolArray:
    """Return the sites that could have picked. One that noise triggered shortly before may be unable to."""
    lead_s = candidate.site_arrivals[picks.sites] - picks.times
    is_available = sites.is_live.copy()
    is_earlier = (picks.times < candidate.times[0]) & (lead_s < _RECOVERY_S) & (picks.claims == UNCLAIMED)
    is_available[picks.sites[is_earlier]] = False
    return is_available | candidate.site_has_pick


def _excludes_bursts(
    sites: SiteMap, picks: PickBuffer, candidate: Candidate, is_available: BoolArray, evidence_min: float
) -> bool:
    """Return whether the extent of the picks, or else their strength, rules out local sources."""
    passed_min = candidate.site_passed[is_available].min()
    share = candidate.site_has_pick[is_available].mean()
    if fits_one_footprint(*sites.positions[:2, candidate.sites]):
        shaking = _measure_shaking(picks, candidate, _SUSTAINED_DURATION_S)
        return bool(min(passed_min, share) > 0.5 and shaking is not None and shaking >= _LOCAL_SHAKING_M_S2)
    scan = scan_bursts(sites, candidate, evidence_min)
    shaking = _measure_shaking(picks, candidate)
    is_outside = is_available.copy()
    is_outside[scan.strongest_sites] = False
    outside_count = np.count_nonzero(candidate.site_has_pick[is_outside])
    if scan.evidence >= evidence_min:
        is_one_burst = outside_count < _CLUSTERING_PICK_COUNT_MIN // 2 and scan.is_wide_burst_plausible
        return not is_one_burst or shaking is None or shaking >= _STRONG_SHAKING_M_S2
    # What remains is a network so small that a few bursts could cover it, once the wave has crossed it all.
    if passed_min < 0.5 or share < _SATURATED_SHARE_MIN:
        return False
    if shaking is not None and shaking >= _STRONG_SHAKING_M_S2:
        return True
    if shaking is not None and len(candidate.sites) < _WEAK_SATURATED_PICK_COUNT_MIN:
        return False
    return bool(passed_min > 0.9 and outside_count >= _SATURATED_SHARE_MIN * (is_outside.sum() - 1) + 1)


def _measure_shaking(picks: PickBuffer, candidate: Candidate, duration_s_min: float = 0.0) -> float | None:
    """Return the amplitude at which most of the earliest sites still shake, or None without any update.

    A picks file has no amplitude updates. A site whose shaking has died down counts as 0.
    """
    observations = picks.get_first_observations(candidate.rows[:_SHAKING_SITE_COUNT_MAX])
    if not picks.has_amplitude_updates:
        return None
    return statistics.median_low(
        item.recent_amplitude
        if item.duration_s >= duration_s_min
        and item.recent_amplitude >= _SUSTAINED_AMPLITUDE_RATIO * item.peak_amplitude
        else 0.0
        for item in observations
    )
