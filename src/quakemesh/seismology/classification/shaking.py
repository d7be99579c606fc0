"""How strong the shaking after a set of picks is, whether it grows and lasts, and its frequency."""

import math
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.wave_search import select_evenly
from quakemesh.seismology.types import FloatArray, IndexArray

_SAMPLE_COUNT_MAX = 40
_FIRST_UPDATE_AGE_S = 0.35
_SUSTAINED_DURATION_S = 0.45
_SUSTAINED_SHARE = 0.25
_EARLIER_SHAKING_DECAY_S = 8.0
# Growth and frequency mean different things early and late in a record, and noise just ahead of a quake has
# longer records than the quake.
_DURATION_RANGES_S = {"short": (0.0, 0.4), "medium": (0.4, 0.9), "long": (0.9, math.inf)}
# The amplitude at the trigger (m/s²), growth, recent share and frequency (Hz): typical values, which also
# stand for unknown ones, and limits.
_MEASURE_NAMES = ("amplitude", "growth", "persistence", "frequency")
_MEASURE_VALUES = np.array([(0.025, 2, 0.8, 12), (0.002, 0.5, 0.1, 3), (0.5, 30, 1, 30)])
_TYPICAL, _LOWEST, _HIGHEST = _MEASURE_VALUES[:, :, None]


class Shaking(NamedTuple):
    """The latest amplitude update of each pick. Unknown values are 0."""

    durations_s: FloatArray
    trigger_amplitudes: FloatArray
    peak_amplitudes: FloatArray
    recent_amplitudes: FloatArray
    frequencies_hz: FloatArray

    def compute_sustained_amplitude(self) -> float:
        """Return the peak (m/s²) that most picks have reached without dying down in half a second."""
        is_sustained = (self.durations_s >= _SUSTAINED_DURATION_S) & (
            self.recent_amplitudes >= _SUSTAINED_SHARE * self.peak_amplitudes
        )
        return float(np.sort(self.peak_amplitudes * is_sustained)[(len(is_sustained) - 1) // 2])

    def compute_measures(self) -> FloatArray:
        """Return the rows of `_MEASURE_NAMES` as logarithms over their typical values, or 0 if unknown."""
        first = np.where(self.trigger_amplitudes > 0, self.trigger_amplitudes, _TYPICAL[0])
        peaks, recent = self.peak_amplitudes + 1e-12, self.recent_amplitudes + 1e-12
        values = np.array([first, peaks / first, recent / peaks, self.frequencies_hz])
        # Before the first update, the amplitude mostly shows the noise level of the sensor.
        values[:3] *= self.durations_s > 0
        return np.where(values > 0, np.log(values.clip(_LOWEST, _HIGHEST) / _TYPICAL), 0.0)


def read_shaking(picks: PickBuffer, rows: IndexArray, now: float) -> Shaking:
    # A later pick continues a record only once its updates can have shown that it is no glitch.
    records = (picks.join_records(row, now - 2 * _FIRST_UPDATE_AGE_S)[0] for row in rows.tolist())
    values = [
        (item.duration_s, trigger_amplitude, item.peak_amplitude, item.recent_amplitude, item.frequency_hz)
        for item, trigger_amplitude in zip(records, picks.get_trigger_amplitudes(rows), strict=True)
    ]
    return Shaking(*np.array(values).T)


def sample_shaking(picks: PickBuffer, rows: IndexArray, now: float) -> Shaking:
    """Read a bounded sample of `rows`, which are in order of arrival, preferring those with an update."""
    count = max(int(np.count_nonzero(picks.times[rows] < now - _FIRST_UPDATE_AGE_S)), _SAMPLE_COUNT_MAX)
    return read_shaking(picks, select_evenly(rows[:count], _SAMPLE_COUNT_MAX), now)


def measure_shaking(shaking: Shaking) -> dict[str, float]:
    """Return means in which longer records weigh more, and no single sensor can be the extreme."""
    measures, durations_s = shaking.compute_measures(), np.minimum(shaking.durations_s, 3.0)
    ordered = np.sort(measures)
    measures = measures.clip(ordered[:, 1:2], ordered[:, -2:-1])
    weights = np.minimum(durations_s, 2 * _SUSTAINED_DURATION_S)
    means = measures @ weights / (weights.sum() + _SUSTAINED_DURATION_S / 2)
    features = dict(zip(_MEASURE_NAMES, means.tolist(), strict=True))
    for suffix, (shortest_s, longest_s) in _DURATION_RANGES_S.items():
        group = measures[:, (durations_s > shortest_s) & (durations_s <= longest_s)]
        features[f"record_count_{suffix}"] = math.log1p(group.shape[1])
        for name, total in zip(_MEASURE_NAMES, group.sum(axis=1).tolist(), strict=True):
            features[f"{name}_{suffix}"] = total / (group.shape[1] + 0.5)
    return features | {
        "sustained_amplitude": math.log(max(shaking.compute_sustained_amplitude(), _LOWEST.item(0))),
        "record_total": math.log1p(weights.sum()),
        "record_duration": math.sqrt(durations_s @ weights / (weights.sum() + 1e-9)),
        "onset_frequency": measures[-1].sum() / len(weights),
        "has_frequencies": float(shaking.frequencies_hz.any()),
    }


def measure_earlier_shaking(picks: PickBuffer, rows: IndexArray) -> dict[str, float]:
    """Describe how an earlier quake has shaken the sites of `rows`. All values are 0 if none has.

    The amplitudes of a pick include that coda, so there a weak source seems strong and seems to grow.
    """
    sample, totals = select_evenly(rows, _SAMPLE_COUNT_MAX), np.zeros(4)
    for row, item in zip(sample.tolist(), picks.get_first_observations(sample), strict=True):
        if picks.has_amplitude_updates and (earlier := picks.list_earlier_quake_picks(row)):
            peak = max(_LOWEST.item(0), *(other.peak_amplitude for other in earlier))
            lapse_s = item.arrival_time - max(other.arrival_time for other in earlier)
            totals += (
                1.0,
                math.log1p(peak / _TYPICAL.item(0)),
                math.exp(-lapse_s / _EARLIER_SHAKING_DECAY_S),
                peak / (peak + item.peak_amplitude),
            )
    names = ("earlier_site_share", "earlier_amplitude", "earlier_recency", "earlier_amplitude_share")
    return dict(zip(names, (totals / len(sample)).tolist(), strict=True))
