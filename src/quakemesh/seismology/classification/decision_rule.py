"""Whether a fitted wave is a quake: the gates, then one probability against one threshold.

docs/detection.md explains the rule.
"""

import math
from enum import Enum, auto

import numpy as np

from quakemesh.seismology.classification import gates
from quakemesh.seismology.classification.features import CandidateContext, compute_features
from quakemesh.seismology.classification.model import load_model
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT

_EVIDENCE_MIN = 12.0

# The log odds that an alert needs, by live site count. They fall from early to late between two ages.
_LOG_SITE_COUNTS = np.log([3, 10, 30, 300, 2000])
_LIVE_THRESHOLDS = ((7.0, 7.0, 7.0, 7.5, 8.0), (0.0, 1.5, 2.5, 3.5, 7.5))
_FILE_THRESHOLDS = ((5.5, 5.5, 5.5, 5.5, 7.0), (-5.0, -0.5, 1.0, 4.0, 6.5))
_AGES_S = (0.3, 1.0)
_FOOTPRINT_AGE_S_MAX = 0.6  # No deadline applies within one footprint, so the threshold stops falling.


class Verdict(Enum):
    """`QUAKE`, or the reason for a refusal."""

    QUAKE = auto()
    BACKGROUND = auto()
    FEW_SITES_PICKED = auto()
    LOCAL_SOURCES = auto()
    COMMON_CAUSE = auto()
    SLOW_FRONT = auto()
    NO_QUORUM = auto()


NOISE_CLASSES = (Verdict.BACKGROUND, Verdict.LOCAL_SOURCES, Verdict.COMMON_CAUSE, Verdict.SLOW_FRONT)
"""The outputs of the model."""


def judge_candidate(context: CandidateContext) -> Verdict:
    """Return `QUAKE`, the gate that refuses the candidate, or its most probable other cause."""
    if verdict := find_failed_gate(context):
        return verdict
    model, features = load_model(), compute_features(context)
    (log_odds,) = model.compute_log_odds(np.array([[features[name] for name in model.feature_names]]))
    age_s = min(context.age_s, _FOOTPRINT_AGE_S_MAX) if context.fits_one_footprint else context.waited_s
    threshold = compute_threshold(context.sites.live_site_count, age_s, context.picks.has_amplitude_updates)
    if -np.logaddexp.reduce(-log_odds) >= threshold + context.settings.evidence_margin:
        return Verdict.QUAKE if gates.has_quorum(context) else Verdict.NO_QUORUM
    return NOISE_CLASSES[log_odds.argmin()]


def find_failed_gate(context: CandidateContext) -> Verdict | None:
    candidate, settings = context.candidate, context.settings
    if context.pick_count < QUORUM_SITE_COUNT or candidate.evidence < _EVIDENCE_MIN:
        return Verdict.BACKGROUND
    if gates.is_weak_within_footprint(context):
        return Verdict.LOCAL_SOURCES
    picking_share = max(context.core_share, candidate.wave.pick_probability)
    if picking_share < settings.picking_share_min or gates.lacks_witnesses(context):
        return Verdict.FEW_SITES_PICKED
    return None


def compute_threshold(live_site_count: int, age_s: float, has_amplitude_updates: bool) -> float:
    """Waiting is cheap at first. By the deadline, a small network has all the evidence that it can get."""
    rows = _LIVE_THRESHOLDS if has_amplitude_updates else _FILE_THRESHOLDS
    thresholds = [np.interp(math.log(max(live_site_count, 1)), _LOG_SITE_COUNTS, row) for row in rows]
    return float(np.interp(age_s, _AGES_S, thresholds))
