"""The false-trigger rate that applies to a pick, given what happened around it just before."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.association.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.trigger_counts import NODE_NOISE_RATE_HZ
from quakemesh.seismology.association.wave import Wave
from quakemesh.seismology.geometry import compute_median
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray

_BIN_S = 0.25
_PRECURSOR_GAP_S = 0.8
_PRECURSOR_GAP_S_MAX = 8.0
_PRECURSOR_BIN_COUNT = 12
_PRECURSOR_COUNT_ALLOWANCE = 1.5
_CODA_RATE_HZ = 0.08
_CODA_DECAY_S = 6.0
_CODA_PRIOR_COUNT = 0.5
_S_WAVE_DECAY_S = 1.5
_P_MARGIN_S = 1.0
_S_MARGIN_S = 1.5
_AMPLITUDE_DECAY_S = 3.0


class Coda(NamedTuple):
    """The shaking behind `wave`. The pick buffer has all its picks from `observed_time` on.

    `is_excessive` marks the rows of the pick buffer that are too strong to be that shaking.
    """

    wave: Wave
    observed_time: float
    is_excessive: BoolArray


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


def compute_coda_rates(
    codas: Sequence[Coda], sites: SiteMap, picks: PickBuffer, rows: IndexArray
) -> FloatArray:
    """Return the rate (Hz) at which the shaking of earlier quakes triggers the site of each of `rows`."""
    positions, times = sites.positions[:, picks.sites[rows]], picks.times[rows]
    rates_hz = np.zeros(len(rows))
    for coda in codas:
        p_times, s_times = coda.wave.predict_phases(positions)
        lapse_s = np.maximum(times - s_times, 0)
        decay = np.maximum(
            np.exp(-lapse_s / _S_WAVE_DECAY_S),
            np.exp(-lapse_s / _CODA_DECAY_S) * _estimate_coda_share(coda, sites, picks, times.min()),
        )
        is_shaken = (times > p_times + _P_MARGIN_S) & ~coda.is_excessive[rows]
        rates_hz = np.maximum(rates_hz, _CODA_RATE_HZ * decay * is_shaken)
    return rates_hz


def _estimate_coda_share(coda: Coda, sites: SiteMap, picks: PickBuffer, end_time: float) -> float:
    """Return the share of `_CODA_RATE_HZ` that the picks behind the S wave have shown until `end_time`.

    Some pickers trigger repeatedly in a coda, whereas that of a node hardly ever does.
    """
    s_times = coda.wave.predict_phases(sites.positions)[1]
    start_times = np.minimum(np.maximum(s_times + _S_MARGIN_S, coda.observed_time), end_time)
    decays = np.exp(np.minimum(s_times - start_times, 0) / _CODA_DECAY_S) - np.exp(
        np.minimum(s_times - end_time, 0) / _CODA_DECAY_S
    )
    expected_count = _CODA_RATE_HZ * _CODA_DECAY_S * float(decays @ sites.is_live)
    is_counted = (
        (picks.times > start_times[picks.sites]) & (picks.times < end_time) & (picks.claims == UNCLAIMED)
    )
    noise_count = NODE_NOISE_RATE_HZ * float((end_time - start_times) @ sites.is_live)
    count = max(int(np.count_nonzero(is_counted)) - noise_count, 0)
    return min((count + _CODA_PRIOR_COUNT) / (expected_count + _CODA_PRIOR_COUNT), 1.0)


def find_masked_sites(picks: PickBuffer, rows: IndexArray) -> IndexArray:
    """Return the sites that an earlier quake still shakes more than the median peak of `rows`.

    Their pickers cannot trigger on such a wave, so their silence is no evidence against it.
    """
    claimed_rows = np.flatnonzero(picks.claims != UNCLAIMED)
    if not (len(claimed_rows) and picks.has_amplitude_updates):
        return claimed_rows[:0]
    end_times, amplitudes = np.array(
        [
            (item.arrival_time + item.duration_s, item.recent_amplitude or item.peak_amplitude)
            for item in picks.get_first_observations(claimed_rows)
        ]
    ).T
    lapses_s = np.maximum(compute_median(picks.times[rows]) - end_times, 0)
    peak = compute_median(np.array([item.peak_amplitude for item in picks.get_first_observations(rows)]))
    is_masked: BoolArray = amplitudes * np.exp(-lapses_s / _AMPLITUDE_DECAY_S) > peak
    return picks.sites[claimed_rows[is_masked]]
