import numpy as np
import pytest

from benchmarks.quakes.records import load_events
from quakemesh.seismology.geometry import KM_PER_DEGREE
from quakemesh.seismology.ground_motion import (
    P_VERTICAL_SOIL,
    S_HORIZONTAL_SOIL,
    compute_intensity,
    compute_peak_acceleration,
    predict_shaking,
)
from quakemesh.seismology.types import Solution
from quakemesh.simulation.accelerograms.records import read_samples


@pytest.mark.parametrize(
    ("relation", "expected_cm_s2"),
    [(P_VERTICAL_SOIL, [1.7, 8.8, 38, 114]), (S_HORIZONTAL_SOIL, [4, 20, 78, 201])],
)
def test_peak_acceleration_at_10_km(relation, expected_cm_s2):
    assert 100 * compute_peak_acceleration(relation, [3, 4, 5, 6], 10) == pytest.approx(
        expected_cm_s2, rel=0.04
    )


def test_intensity_thresholds_and_limits():
    assert compute_intensity([0, 0.06, 0.27, 0.61, 1.13, 100]) == pytest.approx([1, 3, 4, 5, 6, 10], abs=0.02)


def test_shaking_forecast_uses_the_depth_for_the_s_arrival():
    solution = Solution(100.0, 37.0, -122.0, 24.0, 5.0, 1.0, 1.0, 0.3, 10)
    shaking = predict_shaking(solution, 37.0 + 10 / KM_PER_DEGREE, -122.0)
    assert shaking.s_arrival_time == pytest.approx(100 + 26 / 3.5)
    assert shaking.intensity == pytest.approx(5.05, abs=0.05)


def test_forecast_at_the_epicenter_falls_with_depth():
    intensities = [
        predict_shaking(
            Solution(100.0, 37.0, -122.0, depth_km, 4.5, 1.0, 1.0, 0.3, 10), 37.0, -122.0
        ).intensity
        for depth_km in (2.0, 10.0, 100.0, 600.0)
    ]
    assert intensities == pytest.approx([6.9, 6.9, 2.9, 1.0], abs=0.05)


def test_median_peak_of_each_real_quake_below_40_km_is_predicted_within_a_factor_of_1_5():
    events = [event for event in load_events().values() if event.quake.depth_km > 40.0]
    assert len(events) == 4
    for event in events:
        distances_km = [record.epicentral_km for record in event.records]
        peaks = [np.abs(read_samples(record)[:2]).max() for record in event.records]
        quake = event.quake
        predicted = compute_peak_acceleration(
            S_HORIZONTAL_SOIL, quake.magnitude, distances_km, quake.depth_km
        )
        assert 1 / 1.5 < np.median(peaks / predicted) < 1.5
