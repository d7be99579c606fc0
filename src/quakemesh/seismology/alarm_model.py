"""The forecast from a neighborhood's first picks: an order statistic, times a fitted and bounded factor.

The statistic needs more sites than noise or stolen keys supply. The factor comes from medians over the same
picks, which show whether the wave is still growing as a large quake's does. `benchmarks.alarms fit` writes
the weights.
"""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.classification.model import Model
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray

WEIGHTS_PATH = Path(__file__).with_name("alarm_weights.json")
FACTOR_MAX = 15.0

FEATURE_NAMES = (
    *("level", "peak", "frequency", "recent_ratio", "growth"),
    *("onset_level", "duration", "s_share", "pick_count", "measured_level", "radius"),
)

_AMPLITUDE_MIN = 0.002
_LEVEL_MIN = 0.01
_FREQUENCY_HZ_MIN = 1.0
_DURATION_S_MIN = 0.1
_RADIUS_KM_MIN = 0.3


class SiteValues(NamedTuple):
    """The state of each site's latest pick. Levels and the peak are running maxima. All are 0 if unknown."""

    onset_level: FloatArray
    measured_level: FloatArray
    level: FloatArray
    peak: FloatArray
    first_peak: FloatArray
    recent_peak: FloatArray
    frequency_hz: FloatArray
    duration_s: FloatArray
    is_s_wave: FloatArray


class OnsetInputs(NamedTuple):
    """One row for each neighborhood. A base level of 0 means that its picks allow no forecast."""

    base_levels: FloatArray
    features: FloatArray


def compute_onset_inputs(
    picks: SiteValues,
    has_pick: BoolArray,
    ranks: IndexArray,
    measured_levels: FloatArray,
    radii_km: FloatArray,
) -> OnsetInputs:
    """`picks` and `has_pick` have a row for each neighborhood, of which `ranks` picks must reach a level."""
    rows, counts = np.arange(len(ranks)), has_pick.sum(axis=1).clip(1)
    onset_levels, peak_levels = np.sort([picks.onset_level, picks.peak])[:, rows, -ranks]
    logs = np.log(np.maximum([picks.level, picks.peak, picks.recent_peak, picks.first_peak], _AMPLITUDE_MIN))
    level, peak, recent_peak, first_peak = logs
    frequency = np.log(np.maximum(picks.frequency_hz, _FREQUENCY_HZ_MIN))
    values = np.array([level, peak, frequency, recent_peak - peak, peak - first_peak])
    ordered = np.sort(np.where(has_pick, values, values.max()))
    medians = (ordered[:, rows, (counts - 1) // 2] + ordered[:, rows, counts // 2]) / 2
    durations = np.log(np.maximum(picks.duration_s / _DURATION_S_MIN, 1.0)).sum(axis=1) / counts
    features = np.array(
        [
            *medians,
            np.log(np.maximum(onset_levels, _LEVEL_MIN)),
            durations,
            picks.is_s_wave.sum(axis=1) / counts,
            counts,
            np.log(np.maximum(measured_levels, _LEVEL_MIN)),
            np.log(np.maximum(radii_km, _RADIUS_KM_MIN)),
        ]
    )
    # A picks file has no amplitude updates, or no frequencies.
    is_complete = (durations > 0) & (medians[FEATURE_NAMES.index("frequency")] > 0)
    return OnsetInputs(is_complete * np.maximum(onset_levels, peak_levels), features.T)


def forecast_onset_levels(inputs: OnsetInputs, model: Model) -> FloatArray:
    # The model's one output is the logarithm of the factor.
    factors = np.exp(model.compute_log_odds(inputs.features)[:, 0])
    levels: FloatArray = inputs.base_levels * np.minimum(factors, FACTOR_MAX)
    return levels
