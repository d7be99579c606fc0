"""Decides whether buses, construction sites and the like can have caused the picks of a wave."""

import math

import numpy as np

from quakemesh.seismology.burst_scan import (
    LARGE_NETWORK_NODE_COUNT,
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
_BLURRED_EVIDENCE_MARGIN = 50.0
_BLURRED_SIGMAS_S = (0.22, 0.3)
_SECOND_NODE_EVIDENCE = 6.0

_SHAKING_WEIGHT = 2.0
_EARLY_SHAKING_EVIDENCE = 10.0
_LATE_SHAKING_EVIDENCE = 4.0
_LARGE_NETWORK_SHAKING_EVIDENCE = 8.0  # About one bus in a million reaches this.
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
# Rounded from a logistic regression. Weak shaking counts less than strong, since the quake may be far away.
_FRAGMENT_SHAKING_WEIGHTS = (0.1, 0.6)
_FRAGMENT_MOVEOUT_WEIGHT = 1 / 3
_FRAGMENT_MOVEOUT_EVIDENCE_MAX = 10.0
_FRAGMENT_CLUSTERING_WEIGHT = 3.0
_FRAGMENT_COST_PER_LOG_SITE = 1.25

_FREQUENCY_EVIDENCE_MIN = 7.0
_EARLY_FREQUENCY_MARGIN = 3.0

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
    is_shaken = _is_widely_shaken(features) or _is_distant_shaking(features)
    scan = scan_bursts(sites, candidate, evidence_min, allows_wide_bursts=not is_shaken)
    evidence = scan.evidence + _compute_second_node_evidence(features, scan.strongest_sites)
    if features.is_small_fragment:
        evidence += max(features.shaking_evidence + features.frequency_evidence, 0)
    if evidence < evidence_min:
        return _is_saturated(features, scan.strongest_sites)
    if is_shaken:
        return True
    # While there is time, picks that do not grow like a P wave need more company.
    # So does a blurred front, which may be a burst joined to the first picks of a quake.
    margin_min = np.interp(
        candidate.wave.sigma_s, _BLURRED_SIGMAS_S, (_EARLY_EVIDENCE_MARGIN_MIN, _BLURRED_EVIDENCE_MARGIN)
    ).item()
    margin = max(_EARLY_EVIDENCE_MARGIN * features.strictness, margin_min * features.earliness)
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
        if features.sites.live_site_count > LARGE_SITE_COUNT:
            evidence_min, credit = _LARGE_NETWORK_SHAKING_EVIDENCE, 0.0
        else:
            # One engine can give every site the same low frequency, so that only decides a close case.
            credit = min(features.frequency_evidence - _EARLY_FREQUENCY_MARGIN * features.earliness, _LATE_SHAKING_EVIDENCE)
        evidence_min += (_EARLY_SHAKING_EVIDENCE - evidence_min) * features.strictness - max(credit, 0)
    return candidate.radius_km > _SHAKEN_RADIUS_KM_MIN and features.shaking_evidence >= evidence_min


def _is_distant_shaking(features: Features) -> bool:
    """Return whether low frequencies rule out a wide burst, where a quake is slow to outgrow one."""
    sites = features.sites
    if (
        sites.live_site_count > LARGE_SITE_COUNT
        or not is_wide_burst_plausible(sites)
        or features.frequency_evidence <= 0
    ):
        return False
    if sites.live_site_count < _FRAGMENT_LIVE_SHARE_MAX * sites.site_count:
        return _compute_fragment_evidence(features, _UNCOVERED_PICK_COUNT_MIN) >= 0
    return (
        features.candidate.radius_km > _SHAKEN_RADIUS_KM_MIN
        and features.has_sharp_front
        and features.frequency_evidence
        >= _FREQUENCY_EVIDENCE_MIN + _EARLY_FREQUENCY_MARGIN * features.earliness
    )


def _compute_fragment_evidence(features: Features, uncovered_count_max: float = math.inf) -> float:
    """Return the log odds of a quake against one or two bursts, in a fragment of a large network.

    A fragment may see only the weak side of a quake, and lasts too briefly to meet many bursts.
    """
    single_count, pair_count = (min(count, uncovered_count_max) for count in features.uncovered_counts)
    return (
        max(features.frequency_evidence, -_FREQUENCY_EVIDENCE_MIN)
        + max(weight * features.shaking_evidence for weight in _FRAGMENT_SHAKING_WEIGHTS)
        + _FRAGMENT_MOVEOUT_WEIGHT * min(features.moveout.evidence, _FRAGMENT_MOVEOUT_EVIDENCE_MAX)
        + single_count
        + pair_count / 2
        - _FRAGMENT_CLUSTERING_WEIGHT * max(features.clustering, 0)
        - _FRAGMENT_COST_PER_LOG_SITE * math.log(max(features.sites.live_site_count / QUORUM_SITE_COUNT, 1))
        - _EARLY_FREQUENCY_MARGIN * features.earliness
    )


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
        and features.uncovered_counts[0] >= 2 * _UNCOVERED_PICK_COUNT_MIN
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
    single_count, pair_count = features.uncovered_counts
    # One burst can also be joined to the first few picks of a quake, or of a second burst.
    is_like_traffic = max(features.frequency_evidence, features.shaking_evidence) < 0
    if single_count < _UNCOVERED_PICK_COUNT_MIN * (2 if is_like_traffic else 1):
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
        and features.growth_evidence + features.frequency_evidence > _TWO_BURST_GROWTH_EVIDENCE_MIN
        and features.clustering < _TWO_BURST_CLUSTERING_MAX
        and features.slow_front_share < _TWO_BURST_SLOW_FRONT_SHARE_MAX
    )


def _is_burst_in_fragment(features: Features) -> bool:
    """Return whether one burst explains every pick in a fragment of a large network."""
    sites = features.sites
    if sites.network_node_count < LARGE_NETWORK_NODE_COUNT:
        return False
    if features.picks.has_amplitude_updates:
        return _compute_fragment_evidence(features) < 0
    return (
        not features.uncovered_counts[0]
        and sites.live_site_count >= _FRAGMENT_SITE_COUNT_MIN
        and features.pick_count < _FRAGMENT_PICK_SHARE_MIN * sites.live_site_count
    )
