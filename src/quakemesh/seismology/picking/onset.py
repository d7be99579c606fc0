"""Measurements that the picker makes on the samples around a threshold crossing."""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise, repeat
from operator import add, mul

from quakemesh.seismology.picking.sta_lta import Vector, compute_energies
from quakemesh.seismology.types import PhaseHint

# A median of this many samples ignores one spike.
_SEGMENT_LENGTH_MIN = 3
_SPIKE_COUNT_MAX = 2
_ISOLATED_JUMP_RATIO = 3.0
# In real records, the vertical axis has over half of the energy of P, and under a fifth of that of S.
_P_VERTICAL_SHARE_MIN = 1 / 3


def measure_peak(samples: Sequence[Vector]) -> float:
    """Return the largest absolute value on any axis: usually the vertical in P and a horizontal in S."""
    return max(measure_axis_peaks(samples))


def measure_axis_peaks(samples: Sequence[Vector]) -> tuple[float, float]:
    """Return the largest absolute values of the horizontal axes and of the vertical one."""
    # The comparisons take a third of the time of `max` and `abs`.
    horizontal_high = horizontal_low = vertical_high = vertical_low = 0.0
    for east, north, vertical in samples:
        if east > horizontal_high:
            horizontal_high = east
        elif east < horizontal_low:
            horizontal_low = east
        if north > horizontal_high:
            horizontal_high = north
        elif north < horizontal_low:
            horizontal_low = north
        if vertical > vertical_high:
            vertical_high = vertical
        elif vertical < vertical_low:
            vertical_low = vertical
    return (
        horizontal_high if horizontal_high >= -horizontal_low else -horizontal_low,
        vertical_high if vertical_high >= -vertical_low else -vertical_low,
    )


def measure_deglitched_energy(raw_samples: Sequence[Vector], recent_count: int) -> float:
    """Return the mean energy of the last `recent_count` samples that steps and two spikes cannot explain.

    Ground motion oscillates, so most of its energy remains. An electrical glitch or a sudden tilt leaves
    only the background noise. The samples are unfiltered, since a high-pass spreads a glitch over time.
    """
    if len(raw_samples) < 2 * _SEGMENT_LENGTH_MIN:
        return 0.0
    jump_indexes = frozenset(_find_isolated_jumps(raw_samples))
    # A spike can attract the least-squares step, and is then explained better without it.
    candidates = {jump_indexes, jump_indexes.union(_find_small_step(raw_samples))}
    return min(_measure_residual_energy(raw_samples, sorted(indexes), recent_count) for indexes in candidates)


def find_onset_index(energies: Sequence[float], background_energy: float, index_max: int) -> int:
    """Return the most likely index, up to `index_max`, at which the energy rose above `background_energy`.

    This is the variance change point of Gaussian samples, as in an AIC picker with a known noise level.
    """
    best_index, best_likelihood = index_max, 0.0
    index, length = len(energies), 0.0
    for energy_sum in accumulate(reversed(energies)):
        index, length = index - 1, length + 1.0
        ratio = energy_sum / (length * background_energy)
        # The first product bounds the likelihood, and saves most logarithms.
        if index <= index_max and length * (ratio - 1.0) > best_likelihood:
            likelihood = length * (ratio - 1.0 - math.log(ratio))
            if likelihood > best_likelihood:
                best_index, best_likelihood = index, likelihood
    return best_index


def measure_frequency_hz(samples: Sequence[Vector], sample_rate_hz: float) -> float:
    """Return the dominant frequency of `samples`, or 0 if they are too few or do not oscillate.

    A sinusoid satisfies x[i-1] + x[i+1] = 2 cos(ω) x[i]. Fitting that needs only a fraction of a cycle.
    """
    product_sum = energy_sum = 0.0
    for axis in zip(*samples, strict=True):
        interior = axis[1:-1]
        product_sum += sum(map(mul, interior, map(add, axis, axis[2:])))
        energy_sum += math.hypot(*interior) ** 2
    if abs(product_sum) >= 2 * energy_sum:
        return 0.0
    return math.acos(product_sum / (2 * energy_sum)) * sample_rate_hz / math.tau


def measure_phase_hint(samples: Sequence[Vector]) -> PhaseHint:
    vertical_energy, energy = (
        sum(vertical**2 for _, _, vertical in samples),
        sum(compute_energies(samples)),
    )
    return PhaseHint.P if vertical_energy > _P_VERTICAL_SHARE_MIN * energy else PhaseHint.S


def _measure_residual_energy(
    raw_samples: Sequence[Vector], step_indexes: list[int], recent_count: int
) -> float:
    energies = []
    for start, stop in pairwise([0, *step_indexes, len(raw_samples)]):
        if recent_samples := raw_samples[max(start, len(raw_samples) - recent_count) : stop]:
            level = _compute_level(raw_samples[start:stop])
            energies += [distance**2 for distance in map(math.dist, recent_samples, repeat(level))]
    kept_energies = sorted(energies)[:-_SPIKE_COUNT_MAX]
    return math.fsum(kept_energies) / len(kept_energies)


def _find_isolated_jumps(samples: Sequence[Vector]) -> list[int]:
    """Return each index whose change from the previous sample far exceeds the two changes on either side."""
    jumps = [0.0, 0.0, *map(math.dist, samples, samples[1:]), 0.0, 0.0]
    return [
        index - 1
        for index in range(2, len(jumps) - 2)
        if jumps[index] > _ISOLATED_JUMP_RATIO * jumps[index + 1]
        and jumps[index] > _ISOLATED_JUMP_RATIO * max(jumps[index - 2], jumps[index - 1], jumps[index + 2])
    ]


def _find_small_step(samples: Sequence[Vector]) -> list[int]:
    """Return the index of the least-squares split into two levels, unless the change is gradual."""
    count = len(samples)
    sums = list(zip(*map(accumulate, zip(*samples, strict=True)), strict=True))
    east_mean, north_mean, vertical_mean = (total / count for total in sums[-1])

    def compute_explained_energy(index: int) -> float:
        expected_sum = (index * east_mean, index * north_mean, index * vertical_mean)
        return math.dist(sums[index - 1], expected_sum) ** 2 / (index * (count - index))

    index = max(range(_SEGMENT_LENGTH_MIN, count - _SEGMENT_LENGTH_MIN + 1), key=compute_explained_energy)
    height = math.dist(_compute_level(samples[:index]), _compute_level(samples[index:]))
    # The first half cycle of a P wave also has two levels, but takes several samples to change.
    return [index] if math.dist(samples[index - 1], samples[index]) >= height / 2 else []


def _compute_level(samples: Sequence[Vector]) -> Vector:
    """Return the median of each axis."""
    east, north, vertical = map(sorted, zip(*samples, strict=True))
    low, high = (len(samples) - 1) // 2, len(samples) // 2
    return (east[low] + east[high]) / 2, (north[low] + north[high]) / 2, (vertical[low] + vertical[high]) / 2
