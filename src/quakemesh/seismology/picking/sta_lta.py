"""A streaming high-pass filter and recursive STA/LTA over three axes: the picker's per-sample loop.

The averages are those of ObsPy's `recursive_sta_lta`, applied to the length of the filtered acceleration
vector. The one difference is that the LTA starts as a plain mean, so it is unbiased from the start.

During shaking, the loop also runs the `WhiteningFilter` and its STA.
"""

import math
from collections.abc import Iterable, Iterator
from itertools import compress
from operator import mul

import numpy as np

from quakemesh.seismology.picking.whitening import WhiteningFilter
from quakemesh.seismology.types import FloatArray

Vector = tuple[float, float, float]

HIGH_PASS_HZ = 1.0
# 100 g is beyond any accelerometer that records ground motion.
_ENERGY_MAX = 1000.0**2
_TRIMMED_COUNT = 32


def compute_energies(samples: Iterable[Vector]) -> list[float]:
    return [east * east + north * north + vertical * vertical for east, north, vertical in samples]


class StaLta:
    """`sta` and `lta` are mean energies in (m/s²)². `sta_peak` is the largest STA since it was last reset.

    `whitening` is updated only while `is_shaking`.
    """

    def __init__(self, sample_rate_hz: float, sta_length: int, lta_length: int, history_length: int) -> None:
        """The lengths are in samples."""
        self.sta = 0.0
        self.lta = 0.0
        self.previous_lta = 0.0
        self.sta_peak = 0.0
        self.whitening = WhiteningFilter(sample_rate_hz)
        self.is_shaking = False
        self.sample_count = 0
        self.is_above_threshold = False
        self._baseline_weight = 1 - math.exp(-math.tau * HIGH_PASS_HZ / sample_rate_hz)
        self._sta_weight = 1 / sta_length
        self._lta_length = float(lta_length)
        self._mean_length = 0.0
        """The `sample_count`, up to the LTA's length. Arithmetic is faster between floats."""
        self._baseline: Vector | None = None
        self._history_length = history_length
        # Lists, because a deque cannot be sliced.
        self._raw: list[Vector] = []
        self._filtered: list[Vector] = []

    def get_raw(self, sample_count: int) -> list[Vector]:
        """Return up to `sample_count` of the latest accepted samples, oldest first."""
        return self._get_latest(self._raw, sample_count)

    def get_filtered(self, sample_count: int) -> list[Vector]:
        """Return up to `sample_count` of the latest high-passed samples, oldest first."""
        return self._get_latest(self._filtered, sample_count)

    def compute_whitened(self, response: FloatArray, sample_count: int) -> list[Vector]:
        """Return up to `sample_count` of the latest vertical samples through `response`, oldest first."""
        values = [sample[2] for sample in self.get_raw(sample_count + len(response) - 1)]
        errors = np.convolve(values, response, "valid").tolist() if len(values) >= len(response) else []
        is_gap = map(math.isnan, self.whitening.differences)
        for age in compress(range(len(values)), is_gap):
            for index in range(max(0, len(errors) - 1 - age), min(len(errors), len(values) - 1 - age)):
                errors[index] = 0.0
        return [(0.0, 0.0, error) for error in errors]

    def restart_filter(self) -> None:
        """Take the next sample as the constant offset, so that a changed offset leaves no transient."""
        self._baseline = None
        self._raw.clear()
        self._filtered.clear()
        self.whitening.reset()

    def consume_samples(
        self,
        samples: Iterator[Vector],
        trigger_ratio: float,
        sta_min: float,
        whitened_sta_min: float = math.inf,
    ) -> int:
        """Consume `samples` and return how many were consumed.

        It returns early after a sample that puts the STA above both `trigger_ratio` times the LTA and
        `sta_min`, or the whitened STA above `whitened_sta_min`. That sets `is_above_threshold`, and
        `previous_lta` to the LTA before the sample. It also returns after a sample that is unusable: not
        finite, impossibly large, or equal to its predecessor on all axes. `sample_count` excludes those.
        """
        self.is_above_threshold = False
        if self._baseline is None:
            first_sample = next(samples)
            if compute_energies([first_sample])[0] < _ENERGY_MAX:
                self._baseline = first_sample
                self._raw.append(first_sample)
                self._filtered.append((0.0, 0.0, 0.0))
                self.sample_count += 1
                self._mean_length = min(self._mean_length + 1, self._lta_length)
            return 1

        # Local variables halve the cost of the loop, which runs for every sample of every node.
        east_baseline, north_baseline, vertical_baseline = self._baseline
        sta, lta, sta_peak = self.sta, self.lta, self.sta_peak
        baseline_weight, sta_weight, lta_length = self._baseline_weight, self._sta_weight, self._lta_length
        raw, filtered, mean_length = self._raw, self._filtered, self._mean_length
        if is_shaking := self.is_shaking:
            whitening = self.whitening
            differences, coefficients = whitening.differences, whitening.coefficients
            whitened_sta, whitened_weight = whitening.sta, 1 / whitening.sta_length
            previous_vertical = math.nan if whitening.follows_gap else raw[-1][2]
        previous_sample, previous_length, unusable_count = raw[-1], len(raw), 0
        for sample in samples:
            east, north, raw_vertical = sample
            east -= east_baseline
            north -= north_baseline
            vertical = raw_vertical - vertical_baseline
            energy = east * east + north * north + vertical * vertical
            if not energy < _ENERGY_MAX or sample == previous_sample:
                unusable_count = 1
                break
            raw.append(previous_sample := sample)
            filtered.append((east, north, vertical))
            east_baseline += baseline_weight * east
            north_baseline += baseline_weight * north
            vertical_baseline += baseline_weight * vertical
            sta += sta_weight * (energy - sta)
            if mean_length < lta_length:
                mean_length += 1.0
            previous_lta = lta
            lta += (energy - lta) / mean_length
            if sta > sta_peak:
                sta_peak = sta
            if is_shaking:
                differences.appendleft(raw_vertical - previous_vertical)
                previous_vertical = raw_vertical
                if coefficients:
                    error = sum(map(mul, coefficients, differences), 0.0)
                    if (error_energy := error * error) >= 0.0:  # It is NaN after a gap.
                        whitened_sta += whitened_weight * (error_energy - whitened_sta)
                if whitened_sta > whitened_sta_min:
                    self.is_above_threshold, self.previous_lta = True, previous_lta
                    break
            if sta > trigger_ratio * lta and sta > sta_min:
                self.is_above_threshold, self.previous_lta = True, previous_lta
                break
        self.sample_count += (accepted_count := len(raw) - previous_length)
        self._baseline = east_baseline, north_baseline, vertical_baseline
        self.sta, self.lta, self.sta_peak = sta, lta, sta_peak
        self._mean_length = mean_length
        if is_shaking and accepted_count:
            whitening.sta, whitening.follows_gap = whitened_sta, False
        if previous_length > self._history_length + _TRIMMED_COUNT:
            del raw[: -self._history_length], filtered[: -self._history_length]
        return accepted_count + unusable_count

    def _get_latest(self, history: list[Vector], sample_count: int) -> list[Vector]:
        if sample_count > self._history_length:
            return history[-self._history_length :]
        return history[-sample_count:] if sample_count else []
