"""Which picks a confirmed wave takes from the search for further quakes."""

from typing import NamedTuple

import numpy as np

from quakemesh.seismology.association.candidate import compute_residual_limit_s
from quakemesh.seismology.association.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.association.wave import VP_VS_RATIO, Wave
from quakemesh.seismology.geometry import compute_median
from quakemesh.seismology.types import FloatArray, IndexArray

_MARGIN_S = 0.5
_S_PICK_COUNT_MIN = 8
# A late P pick may be late only because its sensor is noisy, so it delays the expected S wave less.
_SITE_DELAY_RANGE_SIGMAS = np.array([-2.0, 1.0])


class PhaseWindows(NamedTuple):
    """The times of P and S at every site. The time between them stays free for a second quake."""

    p_start: FloatArray
    p_end: FloatArray
    s_start: FloatArray
    s_end: FloatArray

    def find_unclaimed_rows(self, picks: PickBuffer, includes_p: bool) -> IndexArray:
        """A vertical onset is never taken for the S wave, and a horizontal one at any time after P."""
        rows = np.flatnonzero(picks.claims == UNCLAIMED)
        sites, times = picks.sites[rows], picks.times[rows]
        p_start, p_end, s_start, s_end = (limits[sites] for limits in self)
        s_start = np.choose(picks.phase_hints[rows], [s_start, np.inf, p_start])
        is_p, is_s = (times > p_start) & (times < p_end), (times > s_start) & (times < s_end)
        return rows[(is_p & includes_p) | is_s]


def build_phase_windows(
    wave: Wave, positions: FloatArray, site_times: FloatArray, picks: PickBuffer
) -> PhaseWindows:
    """`site_times` has each site's pick of `wave`, or infinity. The S window narrows once S is picked."""
    p_times, s_times = wave.predict_phases(positions)
    p_limit_s = compute_residual_limit_s(wave)
    s_limit_s = VP_VS_RATIO * p_limit_s + _MARGIN_S
    residuals_s = np.where(np.isfinite(site_times), site_times - wave.predict_arrivals(positions), -np.inf)
    site_delays_s = VP_VS_RATIO * residuals_s.clip(*wave.sigma_s * _SITE_DELAY_RANGE_SIGMAS)
    delays_s = picks.times - (s_times + site_delays_s)[picks.sites]
    delays_s = delays_s[(picks.times > site_times[picks.sites]) & (np.abs(delays_s) < s_limit_s)]
    s_start = s_times - s_limit_s
    if len(delays_s) >= _S_PICK_COUNT_MIN:
        s_times = s_times + compute_median(delays_s)
        s_start = s_times + site_delays_s - _MARGIN_S
    p_end = np.minimum(p_times + p_limit_s, site_times) + _MARGIN_S
    return PhaseWindows(p_times - p_limit_s, p_end, s_start, s_times + s_limit_s)
