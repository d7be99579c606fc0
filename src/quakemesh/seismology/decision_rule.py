"""The decision rule: whether a fitted wave is a quake. docs/detection.md explains each step.

Evidence is a natural log of a likelihood ratio.
"""

from enum import Enum, auto

import numpy as np

from quakemesh.seismology.common_cause import is_common_cause
from quakemesh.seismology.features import Features
from quakemesh.seismology.local_sources import WIDESPREAD_PICK_COUNT, excludes_local_sources
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.shaking import GROWING_SHAKING_EVIDENCE
from quakemesh.seismology.site_map import LARGE_SITE_COUNT
from quakemesh.seismology.wave_shape import WIDESPREAD_RADIUS_KM
from quakemesh.seismology.witnesses import lacks_witnesses

_SHAKING_CREDIT_MAX = 4.0

_CORE_PICK_COUNTS = (4, 20)
_QUORUM_CORE_SHARE_MIN = 0.45
_CODA_CORE_SHARE_MIN = 0.3
# With site delays, only the earliest sites have picked when their shaking already shows a quake.
_SHAKEN_CORE_SHARE_RATIO = 0.5

_CLUSTERING_MAX = 0.25
_CLUSTERING_PICK_COUNT_MIN = 12
_CONCLUSIVE_PICK_COUNT = 450

_SLOW_FRONT_SHARE_MAX = 0.5
_S_ONLY_PATH_KM_MIN = 8.0
_S_ONLY_PICK_PROBABILITY_MIN = 0.5
_RESIDUAL_CORRELATION_MAX = 0.55
_SMOOTHNESS_MAX = 0.6
_SPREAD_PICK_SHARE = 0.35


class Verdict(Enum):
    """`QUAKE`, or the reason for a refusal."""

    QUAKE = auto()
    BACKGROUND = auto()
    FEW_SITES_PICKED = auto()
    LOCAL_SOURCES = auto()
    COMMON_CAUSE = auto()
    SLOW_FRONT = auto()
    NO_QUORUM = auto()


def judge_candidate(features: Features) -> Verdict:
    """Apply the tests in order of cost, and return the first refusal."""
    pick_count = features.pick_count
    if pick_count < QUORUM_SITE_COUNT or _is_below_floor(features):
        return Verdict.BACKGROUND
    if _has_sparse_core(features) or lacks_witnesses(features):
        return Verdict.FEW_SITES_PICKED
    is_patchy = pick_count >= _CLUSTERING_PICK_COUNT_MIN and features.clustering > _CLUSTERING_MAX
    # Dead nodes that are believed live also leave gaps, but separate sources do not line up along a wave.
    is_conclusive = (
        pick_count >= _CONCLUSIVE_PICK_COUNT
        and features.has_sharp_front
        and not features.candidate.wave.is_s_wave
    )
    if is_patchy and not (is_conclusive or (pick_count >= WIDESPREAD_PICK_COUNT and features.is_widespread)):
        return Verdict.LOCAL_SOURCES
    if _is_slow_front(features, is_patchy):
        return Verdict.SLOW_FRONT
    if is_common_cause(features):
        return Verdict.COMMON_CAUSE
    return Verdict.QUAKE if excludes_local_sources(features) else Verdict.LOCAL_SOURCES


def _is_below_floor(features: Features) -> bool:
    """Growing shaking makes up for a deficit, as when a shallow quake has reached only three sites."""
    deficit = features.evidence_floor - features.candidate.evidence
    return deficit > 0 and min(features.shaking_evidence, _SHAKING_CREDIT_MAX) < deficit


def _has_sparse_core(features: Features) -> bool:
    share_min = features.settings.picking_share_min
    if features.shaking_evidence >= GROWING_SHAKING_EVIDENCE:
        share_min *= _SHAKEN_CORE_SHARE_RATIO
    share_min = float(np.interp(features.pick_count, _CORE_PICK_COUNTS, (_QUORUM_CORE_SHARE_MIN, share_min)))
    return features.core_share < max(share_min, _CODA_CORE_SHARE_MIN if features.is_in_strong_coda else 0.0)


def _is_slow_front(features: Features, is_patchy: bool) -> bool:
    sites, candidate, wave = features.sites, features.candidate, features.candidate.wave
    # A long air wave crosses a fitted S wave in a band, which is also wide and has a clear moveout.
    if features.is_widespread and not wave.is_s_wave:
        return False
    if (
        candidate.radius_km < WIDESPREAD_RADIUS_KM
        and features.is_partial
        and features.residual_correlation + features.slow_front_share / 2 > _SMOOTHNESS_MAX
    ):
        return True
    # Thunder is best fitted by a poor S wave from close by. So near a real source, P would have been picked.
    path_km = (candidate.times[0] - wave.origin_time) * wave.velocity_km_s
    if (
        wave.is_s_wave
        and path_km < _S_ONLY_PATH_KM_MIN
        and (is_patchy or features.pick_count < _CONCLUSIVE_PICK_COUNT)
    ):
        return True
    # A weak quake or smooth geology can also fail these tests, but it soon covers more of the network.
    can_spread = sites.live_site_count > max(LARGE_SITE_COUNT, features.pick_count / _SPREAD_PICK_SHARE)
    if (sites.has_other_districts or can_spread) and (
        (wave.is_s_wave and wave.pick_probability < _S_ONLY_PICK_PROBABILITY_MIN)
        or features.residual_correlation > _RESIDUAL_CORRELATION_MAX
    ):
        return True
    return features.slow_front_share > _SLOW_FRONT_SHARE_MAX
