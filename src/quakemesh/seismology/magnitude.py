"""Magnitude from peak accelerations, by inverting the ground motion relations at each site."""

from collections.abc import Sequence

import numpy as np

from quakemesh.seismology.ground_motion import P_VERTICAL_SOIL, S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.types import FloatArray, Observation
from quakemesh.seismology.wave import Wave

_MAGNITUDES = np.arange(0.0, 8.01, 0.05)
_DISTANCES_KM = np.geomspace(1.0, 400.0, 80)
_LOG_P_AMPLITUDES = np.log10(compute_peak_acceleration(P_VERTICAL_SOIL, _MAGNITUDES, _DISTANCES_KM[:, None]))
_LOG_S_AMPLITUDES = np.log10(
    compute_peak_acceleration(S_HORIZONTAL_SOIL, _MAGNITUDES, _DISTANCES_KM[:, None])
)
_DISTANCE_EDGES_KM = np.sqrt(_DISTANCES_KM[1:] * _DISTANCES_KM[:-1])

# How far (log10) the peak after each duration falls short of the peak of the whole P wave.
_DURATIONS_S = (0.25, 0.5, 1.0)
_LOG_SHORTFALLS = (0.5, 0.15, 0.0)
# At the trigger, a small peak says little more than that the threshold was crossed. A large one comes from an
# impulsive onset, which is already near its maximum.
_TRIGGER_LOG_AMPLITUDES = (-2.0, -1.0, 0.0)
_TRIGGER_LOG_SHORTFALLS = (0.95, 0.2, 0.05)
# The part of the uncertainty that more sites do not reduce: the rupture may still be growing.
_SYSTEMATIC_DURATIONS_S = (0.0, 0.25, 0.5, 1.0, 3.0)
_SYSTEMATIC_UNCERTAINTIES = (0.9, 0.6, 0.45, 0.35, 0.25)
_SOURCE_LOG10_SIGMA = 0.07
_GUTENBERG_RICHTER_LOG_PRIORS = -np.log(10) * _MAGNITUDES
_SITE_UNCERTAINTY = 0.45
_S_RISE_S = 0.6


def estimate_magnitude(
    wave: Wave, positions: FloatArray, observations: Sequence[Observation]
) -> tuple[float, float]:
    """Return the magnitude and its standard deviation. `positions` has one column per observation.

    The estimate is a weighted median, so a few wrong sensors do not move it. Longer records weigh more, so
    it keeps growing with the rupture while new sites are still reporting their first samples.
    """
    arrival_times, amplitudes, durations_s = np.array(
        [(item.arrival_time, item.peak_amplitude, item.duration_s) for item in observations]
    ).T
    log_amplitudes = np.log10(np.maximum(amplitudes, 1e-9))
    log_amplitudes += np.where(
        durations_s > 0,
        np.interp(durations_s, _DURATIONS_S, _LOG_SHORTFALLS),
        np.interp(log_amplitudes, _TRIGGER_LOG_AMPLITUDES, _TRIGGER_LOG_SHORTFALLS),
    )
    p_times, s_times = wave.predict_phases(positions)
    s_share = ((arrival_times + durations_s - s_times) / _S_RISE_S).clip(0, 1)
    s_share[arrival_times > (p_times + s_times) / 2] = 1
    rows = np.searchsorted(_DISTANCE_EDGES_KM, wave.compute_distances_km(positions))
    predicted = _LOG_P_AMPLITUDES[rows] + s_share[:, None] * (
        _LOG_S_AMPLITUDES[rows] - _LOG_P_AMPLITUDES[rows]
    )
    # Near the source, amplitude saturates with magnitude. The prior keeps a little excess from meaning M8.
    misfits = 0.5 * ((predicted - log_amplitudes[:, None]) / _SOURCE_LOG10_SIGMA) ** 2
    magnitudes = _MAGNITUDES[(_GUTENBERG_RICHTER_LOG_PRIORS - misfits).argmax(axis=1)]
    systematic = np.interp(durations_s, _SYSTEMATIC_DURATIONS_S, _SYSTEMATIC_UNCERTAINTIES)
    weights = systematic**-4 / (systematic**-4).sum()
    order = magnitudes.argsort()
    cumulative = weights[order].cumsum() - weights[order] / 2
    uncertainty = np.hypot(weights @ systematic, _SITE_UNCERTAINTY * np.linalg.norm(weights))
    return float(np.interp(0.5, cumulative, magnitudes[order])), float(uncertainty)
