"""Tests against a burst that is wider than a noise footprint, as one is in a large but sparse network."""

import math

from quakemesh.seismology.burst_scan import LARGE_NETWORK_NODE_COUNT, is_wide_burst_plausible
from quakemesh.seismology.features import Features
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.site_map import LARGE_SITE_COUNT

_EARLY_SHAKING_EVIDENCE = 10.0
_LATE_SHAKING_EVIDENCE = 4.0
_LARGE_NETWORK_SHAKING_EVIDENCE = 6.0  # About one generated bus in 50,000 reaches this.
_SHAKEN_RADIUS_KM_MIN = 2.0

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
_DISTANT_CLUSTERING_MAX = 0.5


def shaking_excludes_wide_bursts(features: Features) -> bool:
    return _is_widely_shaken(features) or _is_distant_shaking(features)


def extent_excludes_wide_bursts(features: Features) -> bool:
    if is_wide_burst_plausible(features.sites):
        return _exceeds_two_bursts(features)
    return not _is_burst_in_fragment(features)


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
            credit = min(
                features.frequency_evidence - _EARLY_FREQUENCY_MARGIN * features.earliness,
                _LATE_SHAKING_EVIDENCE,
            )
        evidence_min += (_EARLY_SHAKING_EVIDENCE - evidence_min) * features.strictness - max(credit, 0)
    return candidate.radius_km > _SHAKEN_RADIUS_KM_MIN and features.shaking_evidence >= evidence_min


def _is_distant_shaking(features: Features) -> bool:
    """Return whether low frequencies rule out a wide burst, where a quake is slow to outgrow one."""
    sites = features.sites
    if (
        sites.live_site_count > LARGE_SITE_COUNT
        or not is_wide_burst_plausible(sites)
        or features.frequency_evidence <= 0
        or features.clustering > _DISTANT_CLUSTERING_MAX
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
