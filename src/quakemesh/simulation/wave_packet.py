"""The one signal model of the generator: a random band-limited carrier under an envelope."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from quakemesh.seismology.types import FloatArray

# Fitted to the growth of the P amplitude in the Pleasant Hill records.
_RISE_EXPONENT = 1.3
# After this many time constants a packet of 1 g is below the noise of the best sensor.
_DECAY_CONSTANT_COUNT = 10
_TONE_COUNT = 12
_TONE_HZ_MAX = 42.0
# The median peak of a P or S packet over the RMS of its carrier.
_CREST_FACTOR = 2.3


@dataclass(frozen=True)
class WavePacket:
    """Shaking that grows for `rise_s`, stays level for `hold_s`, then decays with time constant `decay_s`.

    The peaks are medians per axis, in m/s². The carrier's frequencies are log-normal about `frequency_hz`,
    and `bandwidth` is the standard deviation of their natural logarithm.
    """

    start_time: float
    horizontal_peak: float
    vertical_peak: float
    frequency_hz: float
    bandwidth: float
    rise_s: float
    hold_s: float
    decay_s: float
    carrier_seed: int

    @property
    def end_time(self) -> float:
        return self.start_time + self.rise_s + self.hold_s + _DECAY_CONSTANT_COUNT * self.decay_s

    def compute_acceleration(self, times: FloatArray) -> FloatArray:
        """Return the rows east, north and vertical at `times`."""
        elapsed_s = np.maximum(times - self.start_time, 0.0)
        envelope = compute_envelope(elapsed_s, self.rise_s, self.hold_s, self.decay_s)
        angular_frequency, phase, tone_amplitude = self._carrier
        # numpy vectorizes the sine only in single precision.
        tones = np.sin(angular_frequency * elapsed_s + phase, dtype=np.float32)
        acceleration: FloatArray = tones.sum(axis=0) * tone_amplitude * envelope
        return acceleration

    def bound_horizontal_peak(self, start_time: float, end_time: float) -> float:
        """Return the acceleration of the interval's highest envelope with all tones in phase."""
        growth = math.pow(max(0.0, end_time - self.start_time) / self.rise_s, _RISE_EXPONENT)
        decay_s = max(0.0, start_time - self.start_time - self.rise_s - self.hold_s)
        envelope = min(growth, math.exp(-decay_s / self.decay_s))
        return envelope * self.horizontal_peak / _CREST_FACTOR * math.sqrt(2 * _TONE_COUNT)

    @cached_property
    def _carrier(self) -> tuple[FloatArray, FloatArray, FloatArray]:
        rng = np.random.default_rng(self.carrier_seed)
        shape = (_TONE_COUNT, 3, 1)
        frequency_hz = self.frequency_hz * rng.lognormal(0.0, self.bandwidth, shape)
        # Reflection at the limit keeps tones distinct, where clipping would make them equal.
        frequency_hz = np.minimum(frequency_hz, _TONE_HZ_MAX**2 / frequency_hz)
        peaks = np.array([[self.horizontal_peak], [self.horizontal_peak], [self.vertical_peak]])
        tone_amplitude = peaks / _CREST_FACTOR * math.sqrt(2 / _TONE_COUNT)
        return math.tau * frequency_hz, rng.uniform(0.0, math.tau, shape), tone_amplitude


def compute_envelope(
    elapsed_s: FloatArray, rise_s: float | FloatArray, hold_s: float | FloatArray, decay_s: float | FloatArray
) -> FloatArray:
    """Return the share of its peak that a `WavePacket` has after `elapsed_s`. The arguments broadcast."""
    growth = (elapsed_s / rise_s) ** _RISE_EXPONENT
    envelope: FloatArray = np.minimum(growth, np.exp(np.minimum(rise_s + hold_s - elapsed_s, 0.0) / decay_s))
    return envelope


def draw_carrier_seed(rng: np.random.Generator) -> int:
    return int(rng.integers(2**63))
