"""Recognizes picks that begin as strongly as the glitches of a power dip."""

import numpy as np

from quakemesh.seismology.classification.features import CandidateContext
from quakemesh.seismology.classification.gates import FORGED_NODE_COUNT_MAX

# With fewer sites, the evidence grows too slowly to spare any before the deadline.
_IMPULSE_SITE_COUNT_MIN = 500
# About 1% of the test quakes have this median at their triggers, and most power dips.
_IMPULSE_AMPLITUDE_M_S2 = 0.25
_PERSISTENT_SHARE, _PERSISTENT_GROWTH = 0.4, 2.0


def may_be_impulse(context: CandidateContext) -> bool:
    """Return whether most picks are strong at their trigger, and too few records show persistent shaking.

    The model ignores amplitudes until a record's first update, but the alarm area does not. An electrical
    glitch has its peak at the trigger, and has decayed by that update.
    """
    if context.sites.live_site_count < _IMPULSE_SITE_COUNT_MIN or not context.picks.has_amplitude_updates:
        return False
    # A trigger's amplitude includes any coda, and the records of a backlog have decayed.
    if context.coda_rate_hz or context.is_backlog:
        return False
    durations_s, trigger_amplitudes, peaks, recent_peaks, _ = context.shaking
    if np.median(trigger_amplitudes) < _IMPULSE_AMPLITUDE_M_S2:
        return False
    has_update = durations_s > 0
    is_persistent = has_update & (
        (recent_peaks >= _PERSISTENT_SHARE * peaks) | (peaks >= _PERSISTENT_GROWTH * trigger_amplitudes)
    )
    required_count = max(min(len(peaks) / 2, FORGED_NODE_COUNT_MAX + 1), has_update.sum() / 2)
    return bool(is_persistent.sum() < required_count)
