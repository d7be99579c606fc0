"""Simulated accelerograms of finite ruptures, by the stochastic method with a Brune source spectrum.

It shares no relation with the detector. Amplitudes follow from the stress drop, geometric spreading and
absorption, and the envelope from the growth of the rupture, its asperities and scattering.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from quakemesh.seismology.types import FloatArray
from quakemesh.simulation.accelerograms.traces import (
    DISTANCE_STEP_RATIO,
    POST_S_WAVE_S,
    PRE_EVENT_S,
    S_MINUS_P_S_PER_KM,
    SAMPLE_RATE_HZ,
    TraceAssignment,
    count_distance_steps,
    count_samples,
)

_S_VELOCITY_KM_S = 3.4
_P_VELOCITY_KM_S = 1 / (1 / _S_VELOCITY_KM_S - S_MINUS_P_S_PER_KM)
_RUPTURE_VELOCITY_KM_S = 2.7
_FAULT_WIDTH_KM_MAX = 15.0
_ASPERITY_COUNT = 8
_NUCLEATION_POWER_SHARE = 0.02
_POINT_SOURCE_KM_MAX = 5.0
# The cosine of the angle between the direction of the rupture and the ray, in classes.
_DIRECTION_COSINES = np.array([0.0, -0.7, 0.55, 0.9])
_CODA_ENERGY_SHARE = 0.3
_IMPULSIVE_DIRECT_SHARE = 1.0  # From `benchmarks.quakes.onsets --fit`.
# Radiation pattern, free surface, and the amplification of the upper crust.
_SPECTRAL_GAIN = 0.55 * 2.0 * 2.5
# The velocity, the corner frequency over that of S, and the share on the east, north and vertical axes.
_PHASES = ((_P_VELOCITY_KM_S, 1.5, (0.4, 0.4, 0.85)), (_S_VELOCITY_KM_S, 1.0, (0.7, 0.7, 0.3)))


@dataclass(frozen=True)
class Rupture:
    """A rupture that runs horizontally in one direction. It radiates little for its first `nucleation_s`.

    `direct_share` of the energy ahead of its coda arrives without scattering.
    """

    seed: int
    magnitude: float
    stress_drop_pa: float
    nucleation_s: float
    kappa_s: float
    quality_factor: float
    scattering_s_per_km: float
    direct_share: float = 0.0

    @property
    def name(self) -> str:
        return f"{'impulsive' if self.direct_share else 'rupture'}-{self.seed}"

    @property
    def moment_n_m(self) -> float:
        return 10 ** (1.5 * self.magnitude + 9.05)

    @property
    def radius_km(self) -> float:
        return math.cbrt(7 / 16 * self.moment_n_m / self.stress_drop_pa) / 1000

    @property
    def length_km(self) -> float:
        return max(2 * self.radius_km, math.pi * self.radius_km**2 / _FAULT_WIDTH_KM_MAX)

    def assign_traces(self, rng: np.random.Generator, offsets_km: FloatArray) -> TraceAssignment:
        """Draw a direction of the rupture. `offsets_km` has a column per node."""
        distances_km, strike = np.linalg.norm(offsets_km, axis=0), rng.uniform(0.0, math.tau)
        cosines = np.array([math.sin(strike), math.cos(strike), 0.0]) @ offsets_km / distances_km
        cosines *= self.length_km > _POINT_SOURCE_KM_MAX
        steps = count_distance_steps(distances_km)
        trace_km = np.power(DISTANCE_STEP_RATIO, steps)
        keys = np.column_stack([np.abs(cosines[:, None] - _DIRECTION_COSINES).argmin(axis=1), steps])
        return TraceAssignment(keys, trace_km, trace_km / distances_km, S_MINUS_P_S_PER_KM * trace_km)

    def build_trace(self, direction_index: int, distance_step: int) -> FloatArray:
        rng = np.random.default_rng([self.seed, direction_index, distance_step])
        distance_km = DISTANCE_STEP_RATIO**distance_step
        times_s = np.arange(0.0, S_MINUS_P_S_PER_KM * distance_km + POST_S_WAVE_S, 1 / SAMPLE_RATE_HZ)
        frequencies_hz = np.fft.rfftfreq(len(times_s), 1 / SAMPLE_RATE_HZ).astype(float)
        samples = np.zeros((3, len(times_s)))
        for velocity_km_s, corner_ratio, axis_shares in _PHASES:
            spectrum = self._compute_spectrum(frequencies_hz, distance_km, velocity_km_s, corner_ratio)
            noise = rng.normal(0.0, math.sqrt(SAMPLE_RATE_HZ), samples.shape)
            carrier = np.fft.irfft(np.fft.rfft(noise) * spectrum, len(times_s))
            power = self._compute_power(
                times_s, distance_km, _DIRECTION_COSINES[direction_index], velocity_km_s
            )
            samples += np.outer(axis_shares, np.sqrt(power)) * carrier
        return np.pad(samples, [(0, 0), (count_samples(PRE_EVENT_S), 0)])

    def _compute_spectrum(
        self, frequencies_hz: FloatArray, distance_km: float, velocity_km_s: float, corner_ratio: float
    ) -> FloatArray:
        """Return the Fourier amplitudes of the acceleration, with the geometric spreading of 1 km."""
        corner_hz = corner_ratio * 0.37 * _S_VELOCITY_KM_S / self.radius_km
        level = _SPECTRAL_GAIN * self.moment_n_m / (4 * math.pi * 2700 * (1000 * velocity_km_s) ** 3 * 1000)
        source = level * (math.tau * frequencies_hz) ** 2 / (1 + (frequencies_hz / corner_hz) ** 2)
        path_exponents = frequencies_hz**0.55 * distance_km / (self.quality_factor * velocity_km_s)
        return source * np.exp(-math.pi * (self.kappa_s * frequencies_hz + path_exponents))

    def _compute_power(
        self, times_s: FloatArray, distance_km: float, cosine: float, velocity_km_s: float
    ) -> FloatArray:
        """Return the power (1/s) of one phase at `times_s` after P, as a share of its energy at 1 km."""
        rupture_times_s, energies = self._compute_radiation()
        along_km = _RUPTURE_VELOCITY_KM_S * rupture_times_s
        paths_km = np.sqrt(distance_km**2 + along_km**2 - 2 * cosine * distance_km * along_km)
        arrivals_s = rupture_times_s + paths_km / velocity_km_s - distance_km / _P_VELOCITY_KM_S
        spreading_km2 = paths_km**2 + (np.minimum(along_km, _FAULT_WIDTH_KM_MAX) / 2) ** 2
        direct = np.bincount(np.round(arrivals_s * SAMPLE_RATE_HZ).astype(int), energies / spreading_km2)
        pulse_s, coda_s = 0.1 + self.scattering_s_per_km * distance_km, 1.5 + 0.05 * distance_km
        response = (1 - _CODA_ENERGY_SHARE) * times_s / pulse_s**2 * np.exp(-times_s / pulse_s)
        response *= 1 - self.direct_share
        response[0] += self.direct_share * (1 - _CODA_ENERGY_SHARE) * SAMPLE_RATE_HZ
        response -= _CODA_ENERGY_SHARE / coda_s * np.exp(-times_s / coda_s) * np.expm1(-times_s / pulse_s)
        length = 1 << (len(direct) + len(response)).bit_length()
        power = np.fft.irfft(np.fft.rfft(direct, length) * np.fft.rfft(response, length))
        return np.maximum(power[: len(times_s)], 0.0)

    def _compute_radiation(self) -> tuple[FloatArray, FloatArray]:
        """Return the times of the rupture, and the share of the energy that the new fault area radiates."""
        duration_s = self.length_km / _RUPTURE_VELOCITY_KM_S
        times_s = np.arange(0.0, duration_s, 1 / SAMPLE_RATE_HZ)
        front_km = np.minimum(_RUPTURE_VELOCITY_KM_S * (times_s + 1 / SAMPLE_RATE_HZ), _FAULT_WIDTH_KM_MAX)
        asperities = np.random.default_rng(self.seed).lognormal(0.0, 0.9, _ASPERITY_COUNT)
        energies = front_km * asperities[(times_s / duration_s * _ASPERITY_COUNT).astype(int)]
        energies[times_s < min(self.nucleation_s, duration_s / 2)] *= _NUCLEATION_POWER_SHARE
        return times_s, energies / energies.sum()


def draw_rupture(seed: int, magnitude: float) -> Rupture:
    rng = np.random.default_rng([seed, 1])
    return Rupture(
        seed,
        magnitude,
        stress_drop_pa=7e6 * rng.lognormal(0.0, 0.6),
        nucleation_s=rng.choice([0.0, rng.uniform(0.0, 2.0)]),
        kappa_s=rng.uniform(0.02, 0.05),
        quality_factor=rng.uniform(120.0, 350.0),
        scattering_s_per_km=rng.uniform(0.008, 0.03),
    )


def draw_impulsive_rupture(seed: int, magnitude: float) -> Rupture:
    """Return a rupture whose first second is about as strong as that of real records, and grows as little."""
    return replace(draw_rupture(seed, magnitude), nucleation_s=0.0, direct_share=_IMPULSIVE_DIRECT_SHARE)
