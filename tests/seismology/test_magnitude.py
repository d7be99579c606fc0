from dataclasses import replace

import numpy as np
import pytest

from quakemesh.seismology.association.wave import Wave
from quakemesh.seismology.ground_motion import P_VERTICAL_SOIL, S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.tracking.location import Hypocenters
from quakemesh.seismology.tracking.magnitude import MAGNITUDES, MODEL, predict_records
from quakemesh.seismology.tracking.source import estimate_source
from quakemesh.seismology.types import Observation

HYPOCENTER = Hypocenters(
    Wave(0.0, 0.0, 10.0, 0.0),
    np.array([[0.0], [0.0], [10.0]]),
    np.ones(1),
    np.array([3.0, 0.0]),
    np.zeros(1),
    np.array([10.4]),
)
DISTANCES_KM = np.linspace(3, 30, 40)
POSITIONS = np.outer([1, 0, 0], DISTANCES_KM)


def estimate_from_peaks(peaks, duration_s, recent_share=0.0):
    rows = enumerate(zip(np.hypot(DISTANCES_KM, 10) / 6, peaks, strict=True))
    observations = [
        Observation(node, time, peak, 1.0, duration_s, recent_share * peak) for node, (time, peak) in rows
    ]
    source = estimate_source(HYPOCENTER, None, POSITIONS, observations)
    return source.magnitude, source.magnitude_uncertainty


@pytest.mark.parametrize("expected", [5.0, 6.0, 7.0])
def test_picks_without_updates_can_show_a_large_quake(expected):
    peaks = compute_peak_acceleration(P_VERTICAL_SOIL, expected, DISTANCES_KM)
    assert estimate_from_peaks(peaks, 0.0)[0] == pytest.approx(expected, abs=0.4)


@pytest.mark.parametrize("gain", [1e-6, 0.1, 9.8, 1e30])
def test_a_fifth_of_the_sensors_with_a_wrong_gain_do_not_move_the_magnitude(gain):
    peaks = compute_peak_acceleration(S_HORIZONTAL_SOIL, 5.0, DISTANCES_KM)
    expected = estimate_from_peaks(peaks, 10.0)[0]
    peaks[::5] *= gain
    assert estimate_from_peaks(peaks, 10.0)[0] == pytest.approx(expected, abs=0.05)


def test_the_same_peaks_in_a_shorter_record_mean_a_larger_and_less_certain_magnitude():
    peaks = compute_peak_acceleration(P_VERTICAL_SOIL, 4.0, DISTANCES_KM)
    assert np.all(np.greater(estimate_from_peaks(peaks, 0.25, 0.8), estimate_from_peaks(peaks, 1.0, 0.8)))


def test_records_that_still_grow_leave_room_for_a_large_quake():
    peaks = compute_peak_acceleration(P_VERTICAL_SOIL, 5.0, DISTANCES_KM)
    growing, decayed = (estimate_from_peaks(peaks, 1.0, recent_share) for recent_share in (1.0, 0.7))
    assert growing[0] > decayed[0] + 0.3
    assert growing[0] + 2 * growing[1] > 6.5


def test_long_strong_shaking_shows_a_large_quake_where_the_peaks_saturate():
    peaks = compute_peak_acceleration(S_HORIZONTAL_SOIL, 6.0, DISTANCES_KM)
    sustained, decayed = (estimate_from_peaks(peaks, 12.0, recent_share)[0] for recent_share in (0.8, 0.1))
    assert sustained > 6.5 > 5.9 > decayed


def estimate_from_growth(peak_m_s2, growth_exponent):
    """The records last 1, 0.5 and 0.25 s in turn, and have `peak_m_s2` at 10 km and 0.5 s."""
    durations_s = np.resize([1.0, 0.5, 0.25], len(DISTANCES_KM))
    peaks = peak_m_s2 * 10 / np.hypot(DISTANCES_KM, 5) * (durations_s / 0.5) ** growth_exponent
    observations = [
        Observation(node, 0.0, peak, 1.0, duration_s, 0.95 * peak)
        for node, (peak, duration_s) in enumerate(zip(peaks, durations_s, strict=True))
    ]
    return estimate_source(HYPOCENTER, None, POSITIONS, observations).magnitude


def test_peaks_that_grow_with_the_record_length_show_a_larger_quake():
    assert estimate_from_growth(0.08, 1.0) > estimate_from_growth(0.08, 0.0) + 0.7


def test_larger_rupture_is_never_weaker_at_the_same_time():
    durations_s = np.geomspace(0.06, 24.0, len(DISTANCES_KM))
    predicted = predict_records(MODEL, MAGNITUDES[:, None], DISTANCES_KM, np.array(10.0), durations_s)
    assert (np.diff(predicted.log_peak, axis=0) >= 0).all()


def test_association_error_widens_the_epicenter_uncertainty():
    observations = [Observation(node, 0.0, 0.1, 1.0) for node in range(len(DISTANCES_KM))]
    source = estimate_source(replace(HYPOCENTER, association_error_km=4.0), None, POSITIONS, observations)
    assert source.horizontal_uncertainty_km == pytest.approx(4.0, abs=0.01)
