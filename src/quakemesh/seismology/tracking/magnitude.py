"""The likelihood of each magnitude and hypocenter, given records of any length.

The peaks of P and S are those of Cua & Heaton. A larger or more distant quake takes longer to reach them, so
a short record shows only a part. Three means over the sites are compared with the model: the log of the peak,
its growth with the length of the record, and the recent amplitude as a share of it. The last two show whether
the rupture continues, even if it began weakly. Most of the errors are common to all sites, so many sites do
not make the estimate certain. Logarithms of amplitudes are base 10.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, Self, cast

import msgspec
import numpy as np

from quakemesh.seismology.ground_motion import (
    CRUSTAL_DEPTH_KM_MAX,
    P_VERTICAL_SOIL,
    S_HORIZONTAL_SOIL,
    S_MINUS_P_S_PER_KM,
    compute_peak_acceleration,
)
from quakemesh.seismology.types import BoolArray, FloatArray, Observation

MAGNITUDES = np.arange(0.0, 8.01, 0.25)
GROUP_COUNT_MAX = 16

_TRIGGER_DURATION_S = 0.06
_CODA_SHARE = 0.04
_SITE_SIGMA = 0.3
_OUTLIER_RESIDUAL = 3 * _SITE_SIGMA
_DEGREES_OF_FREEDOM = 6
# Longer records may hold the S wave, whose growth says nothing about the rupture.
_GROWTH_DURATION_S_MAX = 1.1
# A decay needs time to show, so a record's weight grows with the square of its duration, up to this one.
_DECAY_DURATION_S = 3.0
_DECAY_OFFSET = 0.01
# Groups are equal intervals of the natural log of the duration plus this multiple of the relative rank.
_GROUP_RANK_WEIGHT = 5.0


class AmplitudeModel(msgspec.Struct, frozen=True):
    """The weights that `benchmarks.quakes.fit_amplitudes` fits."""

    p_gain: float
    s_gain: float
    gain_ratio_per_magnitude: float
    depth_weight: float
    trigger_level_m_s2: float
    rise_s_at_m5: float
    rise_decades_per_magnitude: float
    rise_s_per_km: float
    rise_exponent: float
    s_rise_ratio: float
    hold_s_min: float
    hold_s_at_m5: float
    hold_decades_per_magnitude: float
    hold_s_per_km: float
    s_hold_ratio: float
    peak_sigma: float
    rising_peak_sigma: float
    growth_sigma: float
    decay_sigma: float
    decay_site_sigma: float


MODEL_FILE = Path(__file__).with_name("amplitude_model.json")
MODEL = msgspec.json.decode(MODEL_FILE.read_bytes(), type=AmplitudeModel)


class Records(NamedTuple):
    """One column or element per site. A decay is the log of the peak over the recent amplitude."""

    positions: FloatArray
    durations_s: FloatArray
    log_peaks: FloatArray
    decays: FloatArray
    has_decay: BoolArray

    @classmethod
    def from_observations(cls, positions: FloatArray, observations: Sequence[Observation]) -> Self:
        durations_s, peaks, recent_peaks = np.array(
            [(item.duration_s, item.peak_amplitude, item.recent_amplitude) for item in observations]
        ).T
        peaks = np.maximum(peaks, 1e-9)
        durations_s = np.maximum(durations_s, _TRIGGER_DURATION_S)
        decays = -np.log10(np.clip(recent_peaks / peaks, _CODA_SHARE, 1.0))
        return cls(positions, durations_s, np.log10(peaks), decays, recent_peaks > 0)


class Prediction(NamedTuple):
    """`risen` is the share of its final peak that the stronger phase has reached."""

    log_peak: FloatArray
    risen: FloatArray
    decay: FloatArray


class Groups(NamedTuple):
    """Records of similar duration, each group reduced to one site. The last axis is the group."""

    positions: FloatArray
    durations_s: FloatArray
    log_peaks: FloatArray
    decays: FloatArray
    site_counts: FloatArray
    decay_counts: FloatArray


def predict_records(
    model: AmplitudeModel,
    magnitudes: FloatArray,
    distances_km: FloatArray,
    depths_km: FloatArray,
    durations_s: FloatArray,
    is_s_wave: bool = False,
) -> Prediction:
    """The arrays broadcast, and `magnitudes` ascend along the last axis but one.

    `distances_km` are epicentral. The records begin with P, unless `is_s_wave`.
    """
    paths_km = np.hypot(distances_km, depths_km)
    effective_km = np.hypot(distances_km, model.depth_weight * np.minimum(depths_km, CRUSTAL_DEPTH_KM_MAX))
    gain = model.gain_ratio_per_magnitude ** (magnitudes - 5)
    p_peaks = (
        gain * model.p_gain * compute_peak_acceleration(P_VERTICAL_SOIL, magnitudes, effective_km, depths_km)
    )
    s_peaks = (
        gain
        * model.s_gain
        * compute_peak_acceleration(S_HORIZONTAL_SOIL, magnitudes, effective_km, depths_km)
    )
    rise_s = model.rise_s_at_m5 * 10 ** (model.rise_decades_per_magnitude * (magnitudes - 5))
    rise_s = rise_s + model.rise_s_per_km * paths_km
    s_durations_s = np.maximum(durations_s - (0.0 if is_s_wave else S_MINUS_P_S_PER_KM) * paths_km, 1e-3)
    p_risen, s_risen = (
        (1 + (phase_rise_s / phase_s) ** 2) ** (-model.rise_exponent / 2)
        for phase_rise_s, phase_s in ((rise_s, durations_s), (model.s_rise_ratio * rise_s, s_durations_s))
    )
    # However slowly a wave grows, its record begins at the level that triggers a sensor.
    onset_share = model.trigger_level_m_s2 / (model.trigger_level_m_s2 + p_peaks)
    p_energy = (p_peaks * _interpolate(p_risen, 1.0, onset_share)) ** 2
    s_energy = (s_peaks * s_risen) ** 2
    s_share = s_energy / (p_energy + s_energy)
    hold_s = model.hold_s_at_m5 * 10 ** (model.hold_decades_per_magnitude * (magnitudes - 5))
    hold_s = hold_s + model.hold_s_min + model.hold_s_per_km * paths_km
    p_remaining = 1 / (1 + (durations_s / hold_s) ** 2) ** 2
    s_remaining = np.exp(-((s_durations_s / model.s_hold_ratio / hold_s) ** 2))
    remaining = s_remaining * _interpolate(p_remaining, 1.0, s_share)
    return Prediction(
        # Ruptures of all sizes begin alike, so a larger one is never weaker at the same time.
        np.maximum.accumulate(np.log10(p_energy + s_energy) / 2, axis=-2),
        _interpolate(p_risen, s_risen, s_share),
        -np.log10(_interpolate(remaining, 1.0, _CODA_SHARE**2)) / 2,
    )


def compute_log_likelihood(model: AmplitudeModel, predicted: Prediction, groups: Groups) -> FloatArray:
    """The last axis of `predicted` is the group, and the others broadcast."""
    residuals = groups.log_peaks - predicted.log_peak
    return (
        _compare_peaks(model, residuals, predicted.risen, groups)
        + _compare_growth(model, residuals, groups)
        + _compare_decays(model, predicted.decay, groups)
    )


def compute_magnitude_likelihoods(hypocenters: FloatArray, records: Records, is_s_wave: bool) -> FloatArray:
    """Return the log-likelihood of each of `MAGNITUDES` (columns) at each column of `hypocenters` (rows)."""
    groups = group_records(MODEL, hypocenters[:, hypocenters.shape[1] // 2], records, is_s_wave)
    predicted = _predict_grid(MODEL, hypocenters, groups.positions, groups.durations_s, is_s_wave)
    return compute_log_likelihood(MODEL, predicted, groups)


def group_records(model: AmplitudeModel, hypocenter: FloatArray, records: Records, is_s_wave: bool) -> Groups:
    """A group is its middle site, with the mean residuals of all its sites from a fit at `hypocenter`."""
    grid = _predict_grid(model, hypocenter[:, None], records.positions, records.durations_s, is_s_wave)
    best_index = np.abs(records.log_peaks - grid.log_peak[0]).sum(axis=1).argmin()
    log_peaks, _, decays = (values[0, best_index] for values in grid)
    residuals = records.log_peaks - log_peaks
    # Tukey's biweight about the median, so that a sensor with a wrong gain does not count.
    deviations = (residuals - np.sort(residuals)[len(residuals) // 2]) / _OUTLIER_RESIDUAL
    weights = np.maximum(1 - deviations**2, 1e-6) ** 2
    decay_weights = weights * (records.has_decay + 1e-9)
    order = records.durations_s.argsort(kind="stable")
    keys = np.log(records.durations_s[order]) + np.linspace(0.0, _GROUP_RANK_WEIGHT, len(order))
    limits = np.linspace(keys[0], keys[-1], GROUP_COUNT_MAX, endpoint=False)
    starts = np.flatnonzero(np.bincount(keys.searchsorted(limits)))  # np.unique would import numpy.ma.
    middles = order[(starts + np.append(starts[1:], len(order))) // 2]
    columns = [weights, decay_weights, weights * residuals, decay_weights * (records.decays - decays)]
    counts, decay_counts, peak_sums, decay_sums = np.add.reduceat(np.array(columns)[:, order], starts, axis=1)
    return Groups(
        records.positions[:, middles],
        records.durations_s[middles],
        log_peaks[middles] + peak_sums / counts,
        decays[middles] + decay_sums / decay_counts,
        counts,
        decay_counts,
    )


def _compare_peaks(
    model: AmplitudeModel, residuals: FloatArray, risen: FloatArray, groups: Groups
) -> FloatArray:
    remaining = 1 - _compute_mean(risen, groups.site_counts)
    variance = model.peak_sigma**2 + (model.rising_peak_sigma * remaining) ** 2
    variance += _SITE_SIGMA**2 / groups.site_counts.sum(axis=-1)
    return _compute_student_log_density(_compute_mean(residuals, groups.site_counts), variance)


def _compare_growth(model: AmplitudeModel, residuals: FloatArray, groups: Groups) -> FloatArray:
    """Regress the residuals on the log duration. A weak or strong source has the same slope."""
    weights = groups.decay_counts * (groups.durations_s < _GROWTH_DURATION_S_MAX) + 1e-12
    offsets = np.log10(groups.durations_s)
    offsets -= _compute_mean(offsets, weights)[..., None]
    square_sum = np.vecdot(weights, offsets**2) + 1e-6
    slope = np.vecdot(residuals, weights * offsets) / square_sum
    return _compute_student_log_density(slope, model.growth_sigma**2 + _SITE_SIGMA**2 / square_sum)


def _compare_decays(model: AmplitudeModel, predicted: FloatArray, groups: Groups) -> FloatArray:
    """Compare square roots, since large decays vary most: a real M4.5 can end as abruptly as an M3."""
    site_weights = np.minimum(groups.durations_s, _DECAY_DURATION_S) ** 2
    weights = groups.decay_counts * site_weights
    site_count = weights.sum(axis=-1) ** 2 / np.vecdot(weights, site_weights)
    measured_root, predicted_root = (
        np.sqrt(np.maximum(_compute_mean(decays, weights), 0.0) + _DECAY_OFFSET)
        for decays in (groups.decays, predicted)
    )
    variance = model.decay_sigma**2 + model.decay_site_sigma**2 / site_count
    return _compute_student_log_density(measured_root - predicted_root, variance)


def _compute_mean(values: FloatArray, weights: FloatArray) -> FloatArray:
    mean: FloatArray = np.vecdot(values, weights) / weights.sum(axis=-1)
    return mean


def _interpolate(start: FloatArray, end: FloatArray | float, share: FloatArray | float) -> FloatArray:
    return start + share * (end - start)


def _predict_grid(
    model: AmplitudeModel,
    hypocenters: FloatArray,
    positions: FloatArray,
    durations_s: FloatArray,
    is_s_wave: bool,
) -> Prediction:
    """Return arrays indexed by hypocenter, magnitude and site, in single precision for speed."""
    east_km, north_km, depths_km = hypocenters[:, :, None, None]
    distances_km = np.hypot(east_km - positions[0], north_km - positions[1])
    magnitudes, distances_km, depths_km, durations_s = (
        cast(FloatArray, item.astype(np.float32))
        for item in (MAGNITUDES[:, None], distances_km, depths_km, durations_s)
    )
    return predict_records(model, magnitudes, distances_km, depths_km, durations_s, is_s_wave)


def _compute_student_log_density(residuals: FloatArray, variance: FloatArray) -> FloatArray:
    tail = np.log1p(residuals**2 / variance / _DEGREES_OF_FREEDOM)
    log_density: FloatArray = -((_DEGREES_OF_FREEDOM + 1) * tail + np.log(variance)) / 2
    return log_density
