import numpy as np
import pytest

from quakemesh.seismology.ground_motion import P_VERTICAL_SOIL, S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.tracking.location import Hypocenters
from quakemesh.seismology.tracking.source import estimate_source
from quakemesh.seismology.types import Observation

HYPOCENTER = Hypocenters(
    np.array([[0.0], [0.0], [10.0]]), np.ones(1), np.array([3.0, 0.0]), np.zeros(1), np.array([10.4]), False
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
