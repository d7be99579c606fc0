"""Decides whether buses, construction sites and the like can have caused the picks of a wave."""

import math
import statistics

import numpy as np

from quakemesh.seismology.burst_scan import (
    LARGE_NETWORK_NODE_COUNT,
    count_uncovered_picks,
    is_wide_burst_plausible,
    scan_bursts,
)
from quakemesh.seismology.candidate import Candidate
from quakemesh.seismology.pick_buffer import PickBuffer
from quakemesh.seismology.quorum import fits_one_footprint
from quakemesh.seismology.site_map import SiteMap
from quakemesh.seismology.types import BoolArray, IndexArray
from quakemesh.seismology.wave_shape import (
    WIDESPREAD_MOVEOUT_PER_PICK,
    WIDESPREAD_RADIUS_KM,
    compute_clustering,
    compute_moveout_evidence,
    compute_slow_front_share,
)

SUSTAINED_DURATION_S = 0.45

# The wider the area, the less strongly a local source can shake most of it.
_FOOTPRINT_RADII_KM = (0.45, 0.65)
_FOOTPRINT_SHAKING_RATIOS = (2.0, 4 / 3)
_SUSTAINED_AMPLITUDE_RATIO = 0.25
_SHAKING_SITE_COUNT_MAX = 64
_SPARSE_SHAKING_SITE_COUNT = 5
_COMPACT_RADIUS_KM = 1.2
_COMPACT_PICK_COUNT_MIN = 12
_UNCOVERED_PICK_COUNT_MIN = 4
_FRAGMENT_SITE_COUNT_MIN = 16
_FRAGMENT_PICK_SHARE_MIN = 0.4
_TWO_BURST_CLUSTERING_MAX = 0.12
_TWO_BURST_SLOW_FRONT_SHARE_MAX = 0.2
_SATURATED_SHARE_MIN = 0.3
_WEAK_SATURATED_PICK_COUNT_MIN = 100
_COMPLETE_PROBABILITY = 0.75


def excludes_local_sources(
    sites: SiteMap,
    picks: PickBuffer,
    candidate: Candidate,
    is_available: BoolArray,
    evidence_floor: float,
    early_margin: float,
    strong_shaking_m_s2: float,
) -> bool:
    """Return whether the extent of the picks, or else their strength, rules out local sources."""
    if fits_one_footprint(*sites.positions[:2, candidate.sites]):
        is_majority = (
            min(candidate.site_passed[is_available].min(), candidate.site_has_pick[is_available].mean()) > 0.5
        )
        return bool(is_majority) and measure_shaking(picks, candidate.rows, SUSTAINED_DURATION_S) >= float(
            strong_shaking_m_s2
            * np.interp(candidate.radius_km, _FOOTPRINT_RADII_KM, _FOOTPRINT_SHAKING_RATIOS)
        )
    is_compact = candidate.radius_km < _COMPACT_RADIUS_KM and len(candidate.sites) >= _COMPACT_PICK_COUNT_MIN
    evidence_min = math.inf if is_compact else evidence_floor
    scan = scan_bursts(sites, candidate, evidence_min)
    if scan.evidence < evidence_min:
        return _is_saturated(picks, candidate, is_available, scan.strongest_sites, strong_shaking_m_s2)
    if not is_wide_burst_plausible(sites):
        if _is_burst_in_fragment(sites, candidate):
            return False
        # Waiting brings few picks in a small network, so strong shaking at its first sites ends the wait.
        shaking = measure_shaking(picks, candidate.rows[:_SPARSE_SHAKING_SITE_COUNT])
        is_sparse = candidate.radius_km > WIDESPREAD_RADIUS_KM
        return scan.evidence >= evidence_min + early_margin or (is_sparse and shaking >= strong_shaking_m_s2)
    return scan.evidence >= evidence_min + early_margin and (
        _exceeds_two_bursts(sites, candidate, is_available)
        or measure_shaking(picks, candidate.rows) >= strong_shaking_m_s2
    )


def measure_shaking(picks: PickBuffer, rows: IndexArray, duration_s_min: float = 0.0) -> float:
    """Return the amplitude (m/s²) at which most of the first `rows` still shake.

    A site counts as 0 if its shaking has died down or it has sent no amplitude update, as in a picks file.
    """
    return statistics.median_low(
        item.recent_amplitude
        if item.duration_s >= duration_s_min
        and item.recent_amplitude >= _SUSTAINED_AMPLITUDE_RATIO * item.peak_amplitude
        else 0.0
        for item in picks.get_first_observations(rows[:_SHAKING_SITE_COUNT_MAX])
    )


def _is_saturated(
    picks: PickBuffer,
    candidate: Candidate,
    is_available: BoolArray,
    burst_sites: IndexArray,
    strong_shaking_m_s2: float,
) -> bool:
    """Decide for a network so small that a few bursts could cover it, once the wave has crossed all of it."""
    passed_min = candidate.site_passed[is_available].min()
    if passed_min < 0.5 or candidate.site_has_pick[is_available].mean() < _SATURATED_SHARE_MIN:
        return False
    if measure_shaking(picks, candidate.rows) >= strong_shaking_m_s2:
        return True
    if picks.has_amplitude_updates and len(candidate.sites) < _WEAK_SATURATED_PICK_COUNT_MIN:
        return False
    is_outside = is_available.copy()
    is_outside[burst_sites] = False
    outside_count_min = _SATURATED_SHARE_MIN * (is_outside.sum() - 1) + 1
    return bool(
        passed_min > _COMPLETE_PROBABILITY and candidate.site_has_pick[is_outside].sum() >= outside_count_min
    )


def _exceeds_two_bursts(sites: SiteMap, candidate: Candidate, is_available: BoolArray) -> bool:
    """Bursts are so frequent that some imitate a wave, mostly at the edge, where few sites refute it.

    Timing alone therefore never confirms the picks of one burst, and those of two only if nothing is amiss.
    """
    single_count, pair_count = count_uncovered_picks(sites, candidate)
    if single_count < _UNCOVERED_PICK_COUNT_MIN or pair_count >= _UNCOVERED_PICK_COUNT_MIN:
        return single_count >= _UNCOVERED_PICK_COUNT_MIN
    wave = candidate.wave
    is_inside = wave.compute_distances_km(sites.positions[:, candidate.sites]).min() < candidate.radius_km
    return bool(
        not wave.is_s_wave
        and (
            is_inside
            or compute_moveout_evidence(candidate) > WIDESPREAD_MOVEOUT_PER_PICK * len(candidate.sites)
        )
        and compute_clustering(sites, candidate, is_available) < _TWO_BURST_CLUSTERING_MAX
        and compute_slow_front_share(sites, candidate) < _TWO_BURST_SLOW_FRONT_SHARE_MAX
    )


def _is_burst_in_fragment(sites: SiteMap, candidate: Candidate) -> bool:
    """Return whether one burst covers every pick, while most of a large network's fragment is silent."""
    return (
        sites.network_node_count >= LARGE_NETWORK_NODE_COUNT
        and sites.live_site_count >= _FRAGMENT_SITE_COUNT_MIN
        and len(candidate.sites) < _FRAGMENT_PICK_SHARE_MIN * sites.live_site_count
        and count_uncovered_picks(sites, candidate)[0] == 0
    )
