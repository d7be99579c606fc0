"""The decision rule: whether a fitted wave is a quake. docs/detection.md explains each step.

Evidence is a natural log of a likelihood ratio.
"""

import math
from enum import Enum, auto

import numpy as np

from quakemesh.seismology.candidate import Candidate
from quakemesh.seismology.common_cause import compute_moveout_threshold, has_unexplained_picks, is_too_diffuse
from quakemesh.seismology.local_sources import (
    SUSTAINED_DURATION_S,
    excludes_local_sources,
    measure_shaking,
)
from quakemesh.seismology.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.seismology.settings import DetectorSettings
from quakemesh.seismology.site_map import SiteMap
from quakemesh.seismology.types import BoolArray
from quakemesh.seismology.wave_shape import (
    WIDESPREAD_MOVEOUT_PER_PICK,
    WIDESPREAD_RADIUS_KM,
    compute_clustering,
    compute_core_share,
    compute_moveout_evidence,
    compute_residual_correlation,
    compute_slow_front_share,
)

DECISION_DEADLINE_S = 0.85
"""The time after the fourth pick by which every threshold has fallen to its floor."""

_EVIDENCE_BASE = 15.0
_EVIDENCE_PER_LOG_SITE = 2.5
_EVIDENCE_FLOOR_MAX = 25.0
_EARLY_EVIDENCE_MARGIN = 30.0
_TINY_NETWORK_SITE_COUNT = 24
_STRICTNESS_SITE_COUNTS = (10, 100)

_CORE_PICK_COUNTS = (4, 20)
_QUORUM_CORE_SHARE_MIN = 0.45
_CODA_CORE_SHARE_MIN = 0.3
_RECOVERY_S = 8.0

_CLUSTERING_MAX = 0.25
_CLUSTERING_PICK_COUNT_MIN = 12
_WIDESPREAD_PICK_COUNT = 150
_CONCLUSIVE_PICK_COUNT = 450

_SLOW_FRONT_SHARE_MAX = 0.5
_S_ONLY_PATH_KM_MIN = 8.0
_S_ONLY_PICK_PROBABILITY_MIN = 0.5
_RESIDUAL_CORRELATION_MAX = 0.55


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
    sites: SiteMap,
    picks: PickBuffer,
    candidate: Candidate,
    now: float,
    is_in_coda: bool,
    settings: DetectorSettings,
) -> Verdict:
    """Apply the tests in order of cost, and return the first refusal."""
    pick_count = len(candidate.sites)
    evidence_floor = _compute_evidence_floor(sites) + settings.evidence_margin
    if pick_count < QUORUM_SITE_COUNT or candidate.evidence < evidence_floor:
        return Verdict.BACKGROUND
    is_available = _find_available_sites(sites, picks, candidate)
    core_share = compute_core_share(candidate, is_available)
    if core_share < max(
        _CODA_CORE_SHARE_MIN * is_in_coda,
        float(np.interp(pick_count, _CORE_PICK_COUNTS, (_QUORUM_CORE_SHARE_MIN, settings.picking_share_min))),
    ):
        return Verdict.FEW_SITES_PICKED
    is_patchy = (
        pick_count >= _CLUSTERING_PICK_COUNT_MIN
        and compute_clustering(sites, candidate, is_available) > _CLUSTERING_MAX
    )
    if is_patchy and pick_count < _WIDESPREAD_PICK_COUNT:
        return Verdict.LOCAL_SOURCES

    moveout_evidence = compute_moveout_evidence(candidate)
    is_widespread = (
        candidate.radius_km > WIDESPREAD_RADIUS_KM
        and moveout_evidence > WIDESPREAD_MOVEOUT_PER_PICK * pick_count
    )
    # Dead nodes that are believed live also leave gaps, but separate sources do not line up along a wave.
    if is_patchy and not is_widespread and pick_count < _CONCLUSIVE_PICK_COUNT:
        return Verdict.LOCAL_SOURCES
    if not is_widespread and _is_slow_front(sites, candidate, is_patchy):
        return Verdict.SLOW_FRONT

    strictness = (
        1.0 if is_in_coda and sites.has_other_districts else _compute_strictness(sites, candidate, now)
    )
    is_flat = moveout_evidence < compute_moveout_threshold(sites, candidate, strictness)
    if is_flat and strictness < 1:
        # An electrical glitch does not keep the ground shaking.
        shaking_min = (
            settings.strong_shaking_m_s2 if sites.live_site_count > _TINY_NETWORK_SITE_COUNT else 0.0
        )
        is_flat = measure_shaking(picks, candidate.rows, SUSTAINED_DURATION_S) <= shaking_min
    if (
        is_flat
        or is_too_diffuse(candidate, core_share, moveout_evidence)
        or has_unexplained_picks(sites, candidate)
    ):
        return Verdict.COMMON_CAUSE
    early_margin = _EARLY_EVIDENCE_MARGIN * strictness
    is_quake = excludes_local_sources(
        sites, picks, candidate, is_available, evidence_floor, early_margin, settings.strong_shaking_m_s2
    )
    return Verdict.QUAKE if is_quake else Verdict.LOCAL_SOURCES


def _compute_evidence_floor(sites: SiteMap) -> float:
    """More sites offer more chance coincidences, until their silence outweighs those."""
    log_site_count = math.log(max(sites.live_site_count, QUORUM_SITE_COUNT))
    return min(_EVIDENCE_BASE + _EVIDENCE_PER_LOG_SITE * log_site_count, _EVIDENCE_FLOOR_MAX)


def _compute_strictness(sites: SiteMap, candidate: Candidate, now: float) -> float:
    """Return 1 while waiting is cheap and brings much evidence, falling to 0 at the deadline."""
    age_s = now - float(candidate.times[:QUORUM_NODE_COUNT][-1])
    remaining_share = min(max(1 - age_s / DECISION_DEADLINE_S, 0.0), 1.0)
    return math.sqrt(remaining_share) * float(
        np.interp(sites.live_site_count, _STRICTNESS_SITE_COUNTS, (0.0, 1.0))
    )


def _is_slow_front(sites: SiteMap, candidate: Candidate, is_patchy: bool) -> bool:
    wave, pick_count = candidate.wave, len(candidate.sites)
    # Thunder is best fitted by a poor S wave from close by. So near a real source, P would have been picked.
    path_km = (candidate.times[0] - wave.origin_time) * wave.velocity_km_s
    if (
        wave.is_s_wave
        and path_km < _S_ONLY_PATH_KM_MIN
        and (is_patchy or pick_count < _CONCLUSIVE_PICK_COUNT)
    ):
        return True
    # A weak quake or smooth geology can also fail these tests, but in a city it soon becomes widespread.
    if sites.has_other_districts and (
        (wave.is_s_wave and wave.pick_probability < _S_ONLY_PICK_PROBABILITY_MIN)
        or compute_residual_correlation(sites, candidate) > _RESIDUAL_CORRELATION_MAX
    ):
        return True
    return compute_slow_front_share(sites, candidate) > _SLOW_FRONT_SHARE_MAX


def _find_available_sites(sites: SiteMap, picks: PickBuffer, candidate: Candidate) -> BoolArray:
    """Return the sites that could have picked. One that noise triggered shortly before may be unable to."""
    lead_s = candidate.site_arrivals[picks.sites] - picks.times
    is_available = sites.is_live.copy()
    is_earlier = (picks.times < candidate.times[0]) & (lead_s < _RECOVERY_S) & (picks.claims == UNCLAIMED)
    is_available[picks.sites[is_earlier]] = False
    return is_available | candidate.site_has_pick
