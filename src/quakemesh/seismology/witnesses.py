"""Keeps a few adjacent nodes, whose keys may be stolen, from confirming a wave that their neighbors lack."""

import numpy as np

from quakemesh.seismology.candidate import compute_residual_limit_s
from quakemesh.seismology.features import Features

FORGED_NODE_COUNT_MAX = 10

_WITNESS_COUNT_MIN = 4
_WAIT_S_MAX = 0.45
_ADJACENT_SHARE_MIN = 0.7
_TRIGGERING_AMPLITUDE_M_S2 = 0.005


def lacks_witnesses(features: Features) -> bool:
    """Return whether so few nodes could have forged the picks, while further sites can still refute them.

    A witness is a site that the wave has passed, or reaches soon enough for a timely alert.
    """
    candidate = features.candidate
    if features.pick_count > FORGED_NODE_COUNT_MAX:
        return False
    amplitudes = sorted(item.peak_amplitude for item in features.picks.get_all_observations(candidate.rows))
    if (
        len(amplitudes) > FORGED_NODE_COUNT_MAX
        or amplitudes[len(amplitudes) // 2] < _TRIGGERING_AMPLITUDE_M_S2
    ):
        return False
    arrivals = candidate.site_arrivals[features.is_available]
    # If many sites between the picks are silent, the silence of those beyond is no surprise.
    enclosed_count = np.count_nonzero(arrivals <= candidate.site_arrivals[candidate.sites].max())
    if features.pick_count < _ADJACENT_SHARE_MIN * enclosed_count and not features.earliness:
        return False
    end_time = max(
        features.quorum_time + _WAIT_S_MAX, candidate.horizon_time - compute_residual_limit_s(candidate.wave)
    )
    return bool(np.count_nonzero(arrivals < end_time) >= FORGED_NODE_COUNT_MAX + _WITNESS_COUNT_MIN)
