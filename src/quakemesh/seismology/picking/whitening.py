"""The prediction error filter that lets the picker see a new P wave in the shaking of an earlier quake.

An autoregressive model of the vertical axis predicts the shaking of the last seconds. A new source has
another spectrum, so it raises the prediction error even if it is much weaker than that shaking.

The model applies to the differences between successive samples. In those, a step is one impulse, and a spike
or a rectangular pulse is two.
"""

import math
import struct
from collections import deque
from functools import lru_cache

import numpy as np

from quakemesh.seismology.types import FloatArray

_STA_S = 0.2
_STA_LENGTH_MIN = 16
_FILTER_S = 0.12
_TAP_INTERVAL_S = 0.01
_ORDER_MIN = 2
_P_FREQUENCIES_HZ = np.geomspace(4.0, 20.0, 12)
_HISTORY_S = 5.0
# The latest samples may already hold the beginning of an emergent arrival.
_EXCLUDED_S = 0.5
# The fit assumes this much noise at every frequency, so that it does not amplify a band without signal.
_FLOOR_M_S2 = 1e-4
_FLOOR_ENERGY_SHARE = 1e-4
_EPSILON = 1e-12


@lru_cache(maxsize=2)
def _compute_growth(sta_length: int, sample_count: int) -> FloatArray:
    return np.asarray((1 - 1 / sta_length) ** -np.arange(sample_count), np.float64)


class WhiteningFilter:
    """`StaLta` appends to `differences`, and updates `sta` while there are `coefficients`.

    `differences` has the latest first. The one across a gap is NaN, and so is every error that depends on it.
    """

    def __init__(self, sample_rate_hz: float) -> None:
        self.differences: deque[float] = deque(maxlen=round(_HISTORY_S * sample_rate_hz))
        self.coefficients: list[float] = []
        self._taps = np.empty(0)
        """The `coefficients` as an array."""
        self.follows_gap = False
        self._stride = max(1, round(_TAP_INTERVAL_S * sample_rate_hz))
        self._sample_rate_hz = sample_rate_hz
        self.sta = 0.0
        self.sta_length = max(round(_STA_S * sample_rate_hz), _STA_LENGTH_MIN)
        self._order = max(round(_FILTER_S * sample_rate_hz / self._stride), _ORDER_MIN)
        self._excluded_count = math.ceil(_EXCLUDED_S * sample_rate_hz)

    def reset(self) -> None:
        self.differences.clear()
        self.coefficients, self.sta = [], 0.0

    def fit_shaking(self) -> float:
        """Fit the filter, and return the peak STA of the fitted samples, or infinity if they are too few."""
        values = self._get_values()
        if 2 * len(values) < (self.differences.maxlen or 0) or len(values) < 2 * self.sta_length:
            return math.inf
        # At high sample rates, each coefficient applies to the sum of `_stride` differences.
        sums, stride, order = values[: -self._excluded_count], self._stride, self._order
        if stride > 1:
            sums = np.convolve(sums, np.ones(stride), "valid")
        # Row i is delayed by i * stride. This is `sliding_window_view`, which costs as much as the fit.
        fitted_count, size = len(sums) - order * stride, sums.itemsize
        shape, strides = (order + 1, fitted_count), (-stride * size, size)
        lagged = np.ndarray(shape, np.float64, sums.data, order * stride * size, strides).copy()
        if math.isnan(sums.dot(sums)):
            lagged = lagged[:, ~np.isnan(lagged).any(axis=0)]
        if 2 * lagged.shape[1] < fitted_count:
            return math.inf
        covariance = lagged @ lagged.T / lagged.shape[1]
        floor_energy = _FLOOR_M_S2**2 + _FLOOR_ENERGY_SHARE * covariance.item(0)
        covariance.flat[:: len(lagged) + 1] += floor_energy
        response = -covariance[0]
        response[0], response[1:] = 1.0, np.linalg.solve(covariance[1:, 1:], response[1:])
        self._taps = response = response.repeat(stride)
        self.coefficients = response.tolist()
        sta_peak = self._update_sta(values)[:fitted_count].max()
        return float(sta_peak + floor_energy * response @ response)

    def compute_response(self) -> FloatArray:
        """Return the impulse response for raw samples, scaled to a mean gain of 1 in the band of a P wave."""
        response = np.convolve(self.coefficients, [1.0, -1.0])
        phases = np.outer(_P_FREQUENCIES_HZ / self._sample_rate_hz, np.arange(len(response)))
        return response / float(np.abs(np.exp(1j * math.tau * phases) @ response).mean())

    def compute_errors(self, sample_count: int) -> FloatArray:
        """Return up to `sample_count` of the latest prediction errors, oldest first."""
        return self._filter_values(self._get_values())[-sample_count:]

    def measure_deglitched_energy(self, sample_count: int) -> float:
        """Return the mean energy of the latest `sample_count` errors that two impulses cannot explain."""
        return float(np.mean(self._fit_glitch(sample_count)[0] ** 2))

    def remove_glitch(self, sample_count: int) -> None:
        """Subtract the two impulses that best explain the latest `sample_count` errors."""
        for age, size in self._fit_glitch(sample_count)[1].items():
            self.differences[age] -= size
        self._update_sta(self._get_values())

    def _get_values(self) -> FloatArray:
        """NumPy's own conversions take three times as long."""
        return np.frombuffer(struct.pack(f"{len(self.differences)}d", *self.differences))[::-1].copy()

    def _filter_values(self, values: FloatArray) -> FloatArray:
        errors = np.convolve(values, self._taps, "valid")
        return np.nan_to_num(errors) if math.isnan(errors.dot(errors)) else errors

    def _update_sta(self, values: FloatArray) -> FloatArray:
        """Set `sta` from `values`, and return its course."""
        energies = self._filter_values(values) ** 2
        growth = _compute_growth(self.sta_length, self.differences.maxlen or 0)[: len(energies)]
        stas: FloatArray = (energies * growth).cumsum() / growth / self.sta_length
        self.sta = stas.item(-1)
        return stas

    def _fit_glitch(self, sample_count: int) -> tuple[FloatArray, dict[int, float]]:
        """Return the residuals and the sizes of the two impulses, both indexed like `differences`."""
        errors = self.compute_errors(sample_count)[::-1]
        responses = np.zeros((len(errors) + len(self.coefficients) - 1, len(errors)))
        for age in range(len(errors)):
            responses[age : age + len(self.coefficients), age] = self.coefficients
        gram, products = responses @ responses.T, responses @ errors
        norms = gram.diagonal() * (1 + _EPSILON) + _EPSILON
        # Cramer's rule for every pair: the size of the row's impulse, given the column's.
        sizes = (np.outer(products, norms) - gram * products) / (np.outer(norms, norms) - gram**2)
        np.fill_diagonal(sizes, 0.0)
        explained = sizes * products[:, None]
        first, second = divmod(int((explained + explained.T).argmax()), len(sizes))
        impulses = {first: sizes.item(first, second), second: sizes.item(second, first)}
        residuals = errors - sum(size * responses[age] for age, size in impulses.items())
        return residuals, impulses
