"""Tests whether samples are one sinusoid, without estimating its frequency.

At any lag k, a sinusoid satisfies x[i-k] + x[i+k] = c x[i] with one c for all axes, and its Teager energy
x[i]² - x[i-k] x[i+k] is constant. Ground motion has many frequencies, and grows or decays.
`samples` has a row of three axes for each time, without an offset. `noise_energy` is the sum over the axes.
"""

import math

import numpy as np

from quakemesh.seismology.types import FloatArray

_NOISE_SIGMA_COUNT = 3.5
_DISTORTION_SHARE = 0.001
_NARROWBAND_DISTORTION_SHARE = 0.04
_AMPLITUDE_TOLERANCE = 0.03
_SEISMIC_FREQUENCY_HZ_MAX = 15.0
_SEISMIC_POWER_RATIO_MIN = 4.0
_SEISMIC_RESIDUAL_SHARE_MIN = 0.06
_SEISMIC_AXIS_RATIO_MIN = 2.0
_REMOVED_SINUSOID_COUNT = 2
_SPECTRUM_OVERSAMPLING = 4


def has_one_frequency(samples: FloatArray, noise_energy: float) -> bool:
    for lag in _list_lags(len(samples)):
        middle, sums = samples[lag:-lag], samples[: -2 * lag] + samples[2 * lag :]
        energy, product = float(np.vdot(middle, middle)), float(np.vdot(middle, sums))
        factor = max(-2.0, min(2.0, product / energy)) if energy else 0.0
        residual = float(np.vdot(sums, sums)) - 2 * factor * product + factor**2 * energy
        noise_sum = _bound_noise_sum(noise_energy, len(middle))
        if residual > (2 + factor**2) * (noise_sum + _DISTORTION_SHARE * energy):
            return False
    return True


def is_narrowband(samples: FloatArray, noise_energy: float) -> bool:
    """Like `has_one_frequency`, but the sinusoid may grow or decay, and is less pure."""
    for lag in _list_lags(len(samples)):
        latest = samples[2 * lag :].ravel()
        earlier = np.column_stack([samples[lag:-lag].ravel(), samples[: -2 * lag].ravel()])
        factors = np.linalg.lstsq(earlier, latest, rcond=None)[0]
        residual = latest - earlier @ factors
        noise_sum = (1 + factors @ factors) * _bound_noise_sum(noise_energy, len(samples) - 2 * lag)
        if residual @ residual > noise_sum + _NARROWBAND_DISTORTION_SHARE * latest @ latest:
            return False
    return True


def has_constant_amplitude(samples: FloatArray, noise_energy: float) -> bool:
    """Compare the Teager energies of the first and the second half."""
    count = len(samples)
    energies = max(
        (
            (samples[lag:-lag] ** 2 - samples[: -2 * lag] * samples[2 * lag :]).sum(axis=1)
            for lag in {1, max(1, count // 8), max(1, count // 4)}
        ),
        key=np.mean,
    )
    length = len(energies) // 2
    first, second = float(energies[:length].mean()), float(energies[-length:].mean())
    sigma = math.sqrt(4 * float(np.vdot(samples, samples)) / count * noise_energy / length)
    return abs(first - second) <= _NOISE_SIGMA_COUNT * sigma + _AMPLITUDE_TOLERANCE * (first + second)


def is_steady_tone(samples: FloatArray, noise_energy: float) -> bool:
    """Return whether `samples`, of which there are at least four, could be a steady tone with noise."""
    return has_one_frequency(samples, noise_energy) and has_constant_amplitude(samples, noise_energy)


def is_seismic(samples: FloatArray, sample_rate_hz: float) -> bool:
    """Return whether `samples` hold ground motion: many frequencies, mostly low, in all three dimensions.

    A sensor aliases a sound either to a few sinusoids, or to all frequencies alike.
    """
    window = np.hanning(len(samples) + 2)[1:-1, None]
    residual = signal = window * (samples - samples.mean(axis=0))
    for _ in range(_REMOVED_SINUSOID_COUNT):
        residual = _remove_sinusoid(residual, window)
    powers = (np.abs(np.fft.rfft(residual, axis=0)) ** 2).sum(axis=1)
    bands = np.fft.rfftfreq(len(samples), min(_SEISMIC_FREQUENCY_HZ_MAX / sample_rate_hz, 0.25))
    noise_power = powers[(bands > 1.5) & (bands < 3)].mean()
    low_spectrum = np.fft.rfft(signal, axis=0)[bands < 1]
    # A motor that spins up sweeps through the low frequencies too, but in one plane.
    axis_powers = np.linalg.eigvalsh((low_spectrum.conj().T @ low_spectrum).real) / len(low_spectrum)
    return bool(
        powers[bands < 1].mean() > _SEISMIC_POWER_RATIO_MIN * noise_power
        and np.vdot(residual, residual) > _SEISMIC_RESIDUAL_SHARE_MIN * np.vdot(signal, signal)
        and axis_powers.min() > _SEISMIC_AXIS_RATIO_MIN * noise_power / len(axis_powers)
    )


def _remove_sinusoid(signal: FloatArray, window: FloatArray) -> FloatArray:
    """Subtract the strongest sinusoid, with a linear envelope, from `signal`, which `window` has tapered."""
    length = _SPECTRUM_OVERSAMPLING * len(signal)
    index = (np.abs(np.fft.rfft(signal, length, axis=0)) ** 2).sum(axis=1).argmax()
    offsets = np.arange(len(signal))[:, None]
    phases = math.tau * index / length * offsets
    waves = window * np.hstack([np.cos(phases), np.sin(phases)])
    basis = np.hstack([waves, offsets * waves])
    residual: FloatArray = signal - basis @ np.linalg.lstsq(basis, signal, rcond=None)[0]
    return residual


def _list_lags(sample_count: int) -> list[int]:
    """The longest lag comes first, because it refutes the most."""
    return sorted({1, *(max(1, sample_count // divisor) for divisor in (3, 5, 8))}, reverse=True)


def _bound_noise_sum(noise_energy: float, sample_count: int) -> float:
    """The bound is that for one axis, since one can dominate the noise."""
    return noise_energy * (sample_count + _NOISE_SIGMA_COUNT * math.sqrt(2 * sample_count))
