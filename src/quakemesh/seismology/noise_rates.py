"""The false-trigger rate that applies to a pick, given what happened around it just before."""

from collections.abc import Sequence

import numpy as np

from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.site_map import SiteMap
from quakemesh.seismology.types import FloatArray, IndexArray
from quakemesh.seismology.wave import Wave

_BIN_S = 0.25
_PRECURSOR_GAP_S = 0.8
_PRECURSOR_GAP_S_MAX = 8.0
_PRECURSOR_BIN_COUNT = 12
_PRECURSOR_COUNT_ALLOWANCE = 1.5
_CODA_RATE_HZ = 0.08
_CODA_DECAY_S = 6.0
_P_MARGIN_S = 1.0


def compute_precursor_rates(sites: SiteMap, picks: PickBuffer, rows: IndexArray) -> FloatArray:
    """Return the trigger rate per site (Hz) in the region of each of `rows`, in the 3 s before that pick.

    The interval ends early enough that one seismic wave cannot have caused both. Thunder, traffic and coda
    raise this rate ahead of themselves; a P wave arrives unannounced.
    """
    blocks = sites.blocks[picks.sites[rows]]
    gaps_s = np.minimum(
        _PRECURSOR_GAP_S + sites.region_radii_km[blocks] / P_VELOCITY_KM_S, _PRECURSOR_GAP_S_MAX
    )
    end_times = picks.times[rows] - gaps_s
    start_time = end_times.min() - _BIN_S * (_PRECURSOR_BIN_COUNT + 1.5)
    end_bins = ((end_times - start_time) / _BIN_S).astype(np.int64) - 1
    bin_count, block_count = int(end_bins.max()) + 1, len(sites.regions)
    bins = (picks.times - start_time) / _BIN_S
    is_counted = (picks.claims == UNCLAIMED) & sites.is_live[picks.sites]
    counted = np.flatnonzero((bins >= 0) & (bins < bin_count) & is_counted)
    cells = sites.blocks[picks.sites[counted]] * bin_count + bins[counted].astype(np.int64)
    totals = np.bincount(cells, minlength=block_count * bin_count).cumsum()
    regions = sites.regions[blocks]
    end_cells = regions * bin_count + end_bins[:, None]
    counts = (totals[end_cells] - totals[end_cells - _PRECURSOR_BIN_COUNT]).sum(axis=1)
    live_counts = np.bincount(sites.blocks, sites.is_live)[regions].sum(axis=1)
    exposure_s = np.maximum(live_counts, 1) * _BIN_S * _PRECURSOR_BIN_COUNT
    rates_hz: FloatArray = np.maximum(counts - _PRECURSOR_COUNT_ALLOWANCE, 0) / exposure_s
    return rates_hz


def compute_coda_rates(waves: Sequence[Wave], positions: FloatArray, times: FloatArray) -> FloatArray:
    """Return the rate (Hz) at which the shaking of earlier quakes is assumed to trigger a site again."""
    rates_hz = np.zeros(len(times))
    for wave in waves:
        p_times, s_times = wave.predict_phases(positions)
        decay = np.exp(-np.maximum(times - s_times, 0) / _CODA_DECAY_S)
        rates_hz = np.maximum(rates_hz, _CODA_RATE_HZ * decay * (times > p_times + _P_MARGIN_S))
    return rates_hz
