"""Whether a fitted wave is a quake: the gates, then one probability against one threshold.

docs/detection.md explains the rule.
"""

import math
from enum import Enum, auto
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.association.site_map import SMALL_SITE_COUNT
from quakemesh.seismology.classification import gates, timing
from quakemesh.seismology.classification.features import CandidateContext, compute_features
from quakemesh.seismology.classification.impulses import may_be_impulse
from quakemesh.seismology.classification.model import CODA_FEATURE_NAME, CODA_WEIGHTS_PATH, Model, load_model
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT

_EVIDENCE_MIN = 12.0
_CLEAR_REFUSAL_MARGIN = 4.0

# The log odds that an alert needs, by live site count. They fall from early to late between two ages.
_LOG_SITE_COUNTS = np.log([3, 10, 30, 300, 2000])
_LIVE_THRESHOLDS = ((2.5, 2.5, 2.5, 3.0, 3.5), (-4.5, -3.0, -2.0, -1.0, 3.0))
_FILE_THRESHOLDS = ((0.3, 0.3, 0.3, 0.3, 1.8), (-10.2, -5.7, -4.2, -1.2, 1.3))
_AGES_S = (0.3, 1.0)

# No feature of the model describes the S wave. Among few sites, a false trigger seldom has its time.
_LOG_ODDS_PER_S_SITE = 1.5
_S_SITE_COUNT_MAX = 3
# Nor does one describe the amplitude before the first update. A sharp P wave gains this much in about 40 ms.
_IMPULSE_LOG_ODDS_PENALTY = 4.0

CODA_LOG_ODDS_GAIN_MAX = 5.0
"""The coda weights rest on fewer cases of noise, so their gain has a limit that fades with the coda."""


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


class Judgment(NamedTuple):
    """`is_clear` marks a refusal that only further picks are likely to reverse."""

    verdict: Verdict
    is_clear: bool = False


def judge_candidate(context: CandidateContext) -> Judgment:
    """Return `QUAKE`, the gate that refuses the candidate, or its most probable other cause."""
    if verdict := find_failed_gate(context):
        return Judgment(verdict, is_clear=verdict is Verdict.BACKGROUND)
    log_odds, noise_class = compute_log_odds(context)
    is_live = context.picks.has_amplitude_updates
    threshold = compute_threshold(context.sites.live_site_count, context.threshold_age_s, is_live)
    if log_odds >= threshold + context.settings.evidence_margin:
        return Judgment(Verdict.QUAKE if gates.has_quorum(context) else Verdict.NO_QUORUM)
    final_threshold = compute_threshold(context.sites.live_site_count, math.inf, is_live)
    return Judgment(noise_class, is_clear=log_odds < final_threshold - _CLEAR_REFUSAL_MARGIN)


def compute_log_odds(context: CandidateContext) -> tuple[float, Verdict]:
    """Return the log odds of a quake against all noise, and the most probable class of noise."""
    # Both are loaded by the warm-up, so that no decision waits for the disk.
    quiet_model, coda_model, features = load_model(), load_model(CODA_WEIGHTS_PATH), compute_features(context)
    log_odds, noise_class = _apply_model(quiet_model, features)
    if features[CODA_FEATURE_NAME]:
        coda_log_odds, noise_class = _apply_model(coda_model, features)
        # The quiet weights take most decayed records in a coda for chance, so they cannot limit a backlog.
        gain_max = math.inf if context.is_backlog else CODA_LOG_ODDS_GAIN_MAX * features[CODA_FEATURE_NAME]
        log_odds = min(coda_log_odds, log_odds + gain_max)
    if context.sites.live_site_count <= SMALL_SITE_COUNT:
        s_site_count = timing.count_s_wave_sites(context.sites, context.picks, context.candidate)
        log_odds += _LOG_ODDS_PER_S_SITE * min(s_site_count, _S_SITE_COUNT_MAX)
    if may_be_impulse(context):
        log_odds -= _IMPULSE_LOG_ODDS_PENALTY
    return log_odds, noise_class


def _apply_model(model: Model, features: dict[str, float]) -> tuple[float, Verdict]:
    (log_odds,) = model.compute_log_odds(np.array([[features[name] for name in model.feature_names]]))
    return float(-np.logaddexp.reduce(-log_odds)), NOISE_CLASSES[log_odds.argmin()]


def find_failed_gate(context: CandidateContext) -> Verdict | None:
    candidate, settings = context.candidate, context.settings
    if context.pick_count < QUORUM_SITE_COUNT or candidate.evidence < _EVIDENCE_MIN:
        return Verdict.BACKGROUND
    if gates.is_weak_within_footprint(context):
        return Verdict.LOCAL_SOURCES
    picking_share = max(context.core_share, candidate.wave.pick_probability)
    if picking_share < settings.picking_share_min or gates.lacks_corroboration(context):
        return Verdict.FEW_SITES_PICKED
    return None


def compute_threshold(live_site_count: int, age_s: float, has_amplitude_updates: bool) -> float:
    """Waiting is cheap at first. By the deadline, a small network has all the evidence that it can get."""
    rows = _LIVE_THRESHOLDS if has_amplitude_updates else _FILE_THRESHOLDS
    thresholds = [np.interp(math.log(max(live_site_count, 1)), _LOG_SITE_COUNTS, row) for row in rows]
    return float(np.interp(age_s, _AGES_S, thresholds))
