"""The conditions that the promises and the threat model demand, whatever the probability of a quake."""

import statistics

import numpy as np

from quakemesh.seismology.classification.features import CandidateContext
from quakemesh.seismology.picking.amplitude import UPDATE_DURATIONS_S
from quakemesh.seismology.quorum import select_quorum
from quakemesh.seismology.types import BoolArray

FORGED_NODE_COUNT_MAX = 10

_QUORUM_SEARCH_SITE_COUNTS = (8, 128)
# The smaller the area, the more strongly a local source can shake most of it.
_FOOTPRINT_RADII_KM = (0.2, 0.5)
_FOOTPRINT_SHAKING_RATIOS = (1.5, 1.0)
_REACHED_NODE_COUNT_MIN = FORGED_NODE_COUNT_MAX + 4
_OUTER_OBSERVER_COUNT_MIN = 3
_OBSERVER_TIMEOUT_S = 0.85
# In a sparser network the observers come later, and waiting would break the promise of a timely alert.
_WAIT_SITE_COUNTS = (30, 90, 120)
_WAITS_S = (0.35, 0.8, 1.2)
_APPARENT_VELOCITY_KM_S = 7.5
_TRIGGERING_AMPLITUDE_M_S2 = 0.03


def has_quorum(context: CandidateContext) -> bool:
    return any(
        select_quorum(context.stations, context.picks.get_all_observations(context.candidate.rows[:count]))
        for count in _QUORUM_SEARCH_SITE_COUNTS
    )


def is_weak_within_footprint(context: CandidateContext) -> bool:
    """Return whether one bus can reach all the picks, and most sites lack strong, sustained shaking."""
    if not context.fits_one_footprint:
        return False
    ratio_min = float(np.interp(context.candidate.radius_km, _FOOTPRINT_RADII_KM, _FOOTPRINT_SHAKING_RATIOS))
    if 2 * context.pick_count <= context.sites.count_working_sites() + len(context.sites.muted_nodes):
        return True
    # A record that is received late has decayed, but a node extends one only if its shaking has lasted.
    lasting_peaks = [
        item.peak_amplitude * (item.duration_s > UPDATE_DURATIONS_S[-1])
        for item in context.picks.get_first_observations(context.candidate.rows)
    ]
    amplitude = max(context.shaking.compute_sustained_amplitude(), statistics.median_low(lasting_peaks))
    return amplitude < ratio_min * context.settings.strong_shaking_m_s2


def lacks_corroboration(context: CandidateContext) -> bool:
    """Return whether stolen keys could have signed all the picks, while further sites can still refute them.

    An observer is a site that the wave has passed, or reaches soon enough for a timely alert.
    """
    candidate = context.candidate
    observations = context.picks.get_all_observations(candidate.rows[: FORGED_NODE_COUNT_MAX + 1])
    node_count, can_wait = len(observations), context.age_s < _OBSERVER_TIMEOUT_S
    if node_count > FORGED_NODE_COUNT_MAX:
        return False
    if _is_chatter_spreading(context, node_count, can_wait):
        return True
    is_reached = _find_reached_sites(context)
    if np.count_nonzero(is_reached) + node_count - context.pick_count < _REACHED_NODE_COUNT_MIN:
        return False
    # After the timeout, only silence that neither weak shaking nor a few noisy sensors explain counts.
    peaks = sorted(max(item.peak_amplitude, item.recent_amplitude) for item in observations)
    is_outer = candidate.site_arrivals > candidate.site_arrivals[candidate.sites].max()
    return can_wait or bool(
        peaks[node_count // 2] >= _TRIGGERING_AMPLITUDE_M_S2
        and np.count_nonzero(is_reached & is_outer) >= _OUTER_OBSERVER_COUNT_MIN
    )


def _find_reached_sites(context: CandidateContext) -> BoolArray:
    candidate, positions = context.candidate, context.sites.positions[:2]
    # The fit explains silence by a slow and shallow wave, so a typical front from each pick counts too.
    distances_km = np.hypot(*(positions[:, :, None] - positions[:, None, candidate.sites]))
    front_arrivals = (candidate.times + distances_km / _APPARENT_VELOCITY_KM_S).min(axis=1)
    wait_s = float(np.interp(context.sites.live_site_count, _WAIT_SITE_COUNTS, _WAITS_S))
    end_time = max(context.now - context.age_s + wait_s, candidate.horizon_time)
    is_reached: BoolArray = np.minimum(candidate.site_arrivals, front_arrivals) < end_time
    return is_reached & context.is_available


def _is_chatter_spreading(context: CandidateContext, node_count: int, can_wait: bool) -> bool:
    """Return whether several nodes have just begun to repeat their picks, so `node_count` more may follow."""
    sites, picks = context.sites, context.picks
    wave_nodes = [item.node_index for item in picks.get_all_observations(context.candidate.rows)]
    return (
        picks.has_amplitude_updates
        and picks.chatter.count_suspects(context.now, can_wait, wave_nodes) > 1
        and node_count + len(sites.muted_nodes) < _REACHED_NODE_COUNT_MIN <= sites.live_site_count
    )
