"""Decides whether buses, construction sites and the like can have caused the picks of a wave."""

import math

import numpy as np

from quakemesh.seismology.burst_scan import (
    LARGE_NETWORK_NODE_COUNT,
    count_uncovered_picks,
    is_wide_burst_plausible,
    scan_bursts,
)
from quakemesh.seismology.features import Features
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT, fits_one_footprint
from quakemesh.seismology.shaking import measure_shaking
from quakemesh.seismology.site_map import LARGE_SITE_COUNT
from quakemesh.seismology.types import IndexArray
from quakemesh.seismology.wave_shape import WIDESPREAD_RADIUS_KM

COMPACT_RADIUS_KM = 1.2
_COMPACT_PICK_COUNT_MIN = 12
WIDESPREAD_PICK_COUNT = 150
_CONCLUSIVE_MOVEOUT_EVIDENCE = 20.0
_CONCLUSIVE_CLUSTERING_MAX = 0.12

_EARLY_EVIDENCE_MARGIN = 30.0
_EARLY_EVIDENCE_MARGIN_MIN = 8.0
_SECOND_NODE_EVIDENCE = 6.0

_SHAKING_WEIGHT = 2.0
_EARLY_SHAKING_EVIDENCE = 10.0
_LATE_SHAKING_EVIDENCE = 4.0
_SHAKEN_RADIUS_KM_MIN = 2.0
# The wider the area, the less strongly a local source can shake most of it.
_FOOTPRINT_RADII_KM = (0.45, 0.65)
_FOOTPRINT_SHAKING_RATIOS = (2.0, 4 / 3)

_UNCOVERED_PICK_COUNT_MIN = 4
_TWO_BURST_CLUSTERING_MAX = 0.12
_TWO_BURST_SLOW_FRONT_SHARE_MAX = 0.2
_TWO_BURST_GROWTH_EVIDENCE_MIN = -15.0
_THIRD_BURST_PICK_COUNT = 16
_IRREGULARITY_MAX = 0.2

_FRAGMENT_SITE_COUNT_MIN = 16
_FRAGMENT_PICK_SHARE_MIN = 0.4
_FRAGMENT_LIVE_SHARE_MAX = 0.8
_FRAGMENT_SHAKING_ALLOWANCE_PER_PICK = 0.45
_FRAGMENT_EVIDENCE_RANGE = (-1.5, 7.0)
_FRAGMENT_MOVEOUT_EVIDENCE_MAX = 3.5
_DECAYING_GROWTH_EVIDENCE_PER_PICK = -0.5
_EVIDENCE_PER_UNCOVERED_PICK = 2.0

_SATURATED_SHARE_MIN = 0.3
_SATURATED_CORRELATION_MAX = 0.3
_WEAK_SATURATED_PICK_COUNT_MIN = 100
_COMPLETE_PROBABILITY = 0.75


def excludes_local_sources(features: Features) -> bool:
    """Return whether the extent of the picks, or else their strength, rules out local sources."""
    sites, candidate = features.sites, features.candidate
    if (
        features.pick_count >= WIDESPREAD_PICK_COUNT
        and candidate.radius_km > WIDESPREAD_RADIUS_KM
        and features.moveout.evidence > _CONCLUSIVE_MOVEOUT_EVIDENCE
        and features.clustering < _CONCLUSIVE_CLUSTERING_MAX
    ):
        return True
    if fits_one_footprint(*sites.positions[:2, candidate.sites]):
        return is_shaken_throughout(features)
    is_compact = candidate.radius_km < COMPACT_RADIUS_KM and features.pick_count >= _COMPACT_PICK_COUNT_MIN
    evidence_min = math.inf if is_compact else features.evidence_floor
    is_shaken = _is_widely_shaken(features)
    scan = scan_bursts(sites, candidate, evidence_min, allows_wide_bursts=not is_shaken)
    evidence = scan.evidence + _compute_second_node_evidence(features, scan.strongest_sites)
    if evidence < evidence_min:
        return _is_saturated(features, scan.strongest_sites)
    if is_shaken:
        return True
    # While there is time, picks that do not grow like a P wave need more company.
    margin = max(
        _EARLY_EVIDENCE_MARGIN * features.strictness, _EARLY_EVIDENCE_MARGIN_MIN * features.earliness
    )
    if evidence + _SHAKING_WEIGHT * features.earliness * features.shaking_evidence < evidence_min + margin:
        return False
    return (
        _exceeds_two_bursts(features)
        if is_wide_burst_plausible(sites)
        else not _is_burst_in_fragment(features)
    )


def is_shaken_throughout(features: Features) -> bool:
    """Return whether the wave has crossed the network, and most sites shake more than a local source can."""
    candidate, is_available = features.candidate, features.is_available
    return bool(
        min(candidate.site_passed[is_available].min(), candidate.site_has_pick[is_available].mean()) > 0.5
        and features.sustained_shaking_ratio
        >= np.interp(candidate.radius_km, _FOOTPRINT_RADII_KM, _FOOTPRINT_SHAKING_RATIOS)
    )


def _compute_second_node_evidence(features: Features, burst_sites: IndexArray) -> float:
    """The smallest quorum has three sites. It must alert if two of its nodes lie outside any one burst."""
    candidate = features.candidate
    if features.pick_count > QUORUM_SITE_COUNT or not len(burst_sites):
        return 0.0
    rows = candidate.rows[(candidate.sites[:, None] != burst_sites).all(axis=1)]
    return _SECOND_NODE_EVIDENCE * (len(features.picks.get_all_observations(rows)) > len(rows))


def _is_widely_shaken(features: Features) -> bool:
    """Return whether the shaking grows over more than a footprint, as that of no single burst does."""
    candidate, evidence_min = features.candidate, _LATE_SHAKING_EVIDENCE
    if features.sites.network_node_count >= LARGE_NETWORK_NODE_COUNT:
        if not features.has_sharp_front:
            return False
        evidence_min += (_EARLY_SHAKING_EVIDENCE - _LATE_SHAKING_EVIDENCE) * features.strictness
        # A fragment may see only the weak side of a quake, and lasts too briefly to meet many bursts.
        is_fragment = features.sites.live_site_count < _FRAGMENT_LIVE_SHARE_MAX * features.sites.site_count
        if (
            is_fragment
            and not features.earliness
            and features.has_clear_moveout
            and features.growth_evidence > 0
        ):
            evidence_min -= _FRAGMENT_SHAKING_ALLOWANCE_PER_PICK * min(
                features.pick_count, _FRAGMENT_SITE_COUNT_MIN
            )
    return candidate.radius_km > _SHAKEN_RADIUS_KM_MIN and features.shaking_evidence >= evidence_min


def _is_saturated(features: Features, burst_sites: IndexArray) -> bool:
    """Decide for a network so small that a few bursts could cover it.

    Unless the shaking grows beyond one burst, the wave must have crossed all of it.
    """
    picks, candidate, is_available = features.picks, features.candidate, features.is_available
    passed_min = candidate.site_passed[is_available].min()
    if candidate.site_has_pick[is_available].mean() < _SATURATED_SHARE_MIN:
        return False
    if (
        features.shaking_evidence >= _EARLY_SHAKING_EVIDENCE
        and features.has_sharp_front
        and features.residual_correlation < _SATURATED_CORRELATION_MAX
        and count_uncovered_picks(features.sites, candidate)[0] >= 2 * _UNCOVERED_PICK_COUNT_MIN
    ):
        return True
    if passed_min < 0.5:
        return False
    if measure_shaking(picks, candidate.rows) >= features.settings.strong_shaking_m_s2:
        return True
    if picks.has_amplitude_updates and features.pick_count < _WEAK_SATURATED_PICK_COUNT_MIN:
        return False
    is_outside = is_available.copy()
    is_outside[burst_sites] = False
    outside_count_min = _SATURATED_SHARE_MIN * (is_outside.sum() - 1) + 1
    return bool(
        passed_min > _COMPLETE_PROBABILITY and candidate.site_has_pick[is_outside].sum() >= outside_count_min
    )


def _exceeds_two_bursts(features: Features) -> bool:
    """Bursts are so frequent that some imitate a wave, mostly at the edge, where few sites refute it.

    Timing alone therefore never confirms the picks of one burst, and those of two only if nothing is amiss.
    """
    sites, candidate, wave = features.sites, features.candidate, features.candidate.wave
    single_count, pair_count = count_uncovered_picks(sites, candidate)
    if single_count < _UNCOVERED_PICK_COUNT_MIN:
        return False
    if sites.live_site_count > LARGE_SITE_COUNT and pair_count < _THIRD_BURST_PICK_COUNT:
        # Adjacent bursts can pass each of these tests narrowly, but seldom all of them clearly.
        irregularity = 2 * features.clustering + features.slow_front_share + features.residual_correlation
        if irregularity > _IRREGULARITY_MAX and features.shaking_evidence < _LATE_SHAKING_EVIDENCE:
            return False
    if pair_count >= _UNCOVERED_PICK_COUNT_MIN:
        return True
    is_inside = wave.compute_distances_km(sites.positions[:, candidate.sites]).min() < candidate.radius_km
    return bool(
        not (wave.is_s_wave or features.is_in_strong_coda)
        and (is_inside or features.has_clear_moveout)
        and features.growth_evidence > _TWO_BURST_GROWTH_EVIDENCE_MIN
        and features.clustering < _TWO_BURST_CLUSTERING_MAX
        and features.slow_front_share < _TWO_BURST_SLOW_FRONT_SHARE_MAX
    )


def _is_burst_in_fragment(features: Features) -> bool:
    """Return whether one burst explains every pick in a fragment of a large network."""
    sites = features.sites
    if sites.network_node_count < LARGE_NETWORK_NODE_COUNT:
        return False
    uncovered_count = count_uncovered_picks(sites, features.candidate)[0]
    if features.picks.has_amplitude_updates:
        if features.growth_evidence < _DECAYING_GROWTH_EVIDENCE_PER_PICK * features.pick_count:
            return uncovered_count < _UNCOVERED_PICK_COUNT_MIN
        # A burst can imitate any moveout, which therefore only decides a close case at the deadline.
        moveout_max = 0.0 if features.earliness else _FRAGMENT_MOVEOUT_EVIDENCE_MAX
        evidence = (
            features.shaking_evidence
            + min(max(features.moveout.evidence, 0), moveout_max)
            + _EVIDENCE_PER_UNCOVERED_PICK * uncovered_count**2
        )
        return (
            uncovered_count < _UNCOVERED_PICK_COUNT_MIN
            and evidence < np.interp(features.earliness, (0, 1), _FRAGMENT_EVIDENCE_RANGE).item()
        )
    return (
        not uncovered_count
        and sites.live_site_count >= _FRAGMENT_SITE_COUNT_MIN
        and features.pick_count < _FRAGMENT_PICK_SHARE_MIN * sites.live_site_count
    )
