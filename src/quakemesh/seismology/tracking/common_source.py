"""Tests whether two waves are parts of one P front, whose source lies among unreachable sites.

The far side of a partition sees that front as separate arcs, each of which also fits a local source.
"""

import numpy as np

from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.trigger_counts import NODE_NOISE_RATE_HZ
from quakemesh.seismology.association.wave import WaveData
from quakemesh.seismology.association.wave_search import search_wave, thin_data
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.tracking.events import can_share_p_wave
from quakemesh.seismology.tracking.track import Track

_RESIDUAL_S_MAX = 0.5
_FITTING_SHARE_MIN = 0.75
# In a new partition, a detector still takes many unreachable sites for silent ones.
_UNREACHABLE_SHARE_MIN = 0.25


def have_unobserved_source(sites: SiteMap, first: Track, second: Track) -> bool:
    """Return whether one source fits the picks of both, and its earlier arrivals are at unreachable sites."""
    has_unreachable_sites = sites.site_count - sites.live_site_count >= QUORUM_SITE_COUNT
    if not (has_unreachable_sites and can_share_p_wave(first.solution, second.solution)):
        return False
    picked_sites = [np.flatnonzero(track.site_has_pick) for track in (first, second)]
    times = np.concatenate([first.site_times[picked_sites[0]], second.site_times[picked_sites[1]]])
    positions, ones = sites.positions[:, np.concatenate(picked_sites)], np.ones(len(times))
    data = WaveData(positions, times, ones / NODE_NOISE_RATE_HZ, ones.astype(np.bool_), ones)
    wave, _ = search_wave(thin_data(data))
    arrivals = wave.predict_arrivals(sites.positions)
    for track, indexes in zip((first, second), picked_sites, strict=True):
        if np.mean(np.abs(track.site_times - arrivals)[indexes] < _RESIDUAL_S_MAX) < _FITTING_SHARE_MIN:
            return False
    is_missing = (arrivals < second.onset.time) & ~(first.site_has_pick | second.site_has_pick)
    unreachable_count = np.count_nonzero(is_missing & ~sites.is_live)
    return bool(unreachable_count >= max(QUORUM_SITE_COUNT, _UNREACHABLE_SHARE_MIN * is_missing.sum()))
