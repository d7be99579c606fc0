"""The shaking level that follows a pick, and the picks of shaking that grows slowly."""

import numpy as np
import pytest

from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import LEVEL_MAX, AmplitudeUpdate
from support.seismology.signals import Signal, pick_arrival_times, run_picker


def build_signal(times_s, amplitudes, axis, duration_s=10):
    signal = Signal(duration_s)
    # A pure sine would be withheld as a test tone.
    carrier = np.sin(2 * np.pi * 8 * signal.times + np.sin(2 * np.pi * 2.3 * signal.times))
    signal.samples[axis] += np.interp(signal.times, times_s, amplitudes, left=0) * carrier
    return signal


def find_highest_level(signal):
    return max(item.level for item in run_picker(signal.build_blocks()) if isinstance(item, AmplitudeUpdate))


@pytest.mark.parametrize(("axis", "expected_level"), [(2, 0.4), (0, 0.2)])
def test_level_of_steady_shaking_is_the_vertical_peak_or_half_of_the_horizontal_one(axis, expected_level):
    assert find_highest_level(build_signal([5, 9], [0.4, 0.4], axis)) == pytest.approx(
        expected_level, rel=0.15
    )


@pytest.mark.parametrize(("axis", "expected_level"), [(2, LEVEL_MAX), (0, 0.2)])
def test_growth_raises_the_level_of_a_p_wave_only(axis, expected_level):
    signal = build_signal([5, 5.2, 5.9], [0.05, 0.05, 0.4], axis)
    assert find_highest_level(signal) == pytest.approx(expected_level, rel=0.15)


def test_rise_between_two_updates_is_reported_within_100_ms():
    picker, signal = Picker(), build_signal([5, 5.6, 5.61], [0.1, 0.1, 0.19], 2)
    emission_time = next(
        block.start_time
        for block in signal.build_blocks(1)
        if any(getattr(output, "level", 0) > 0.15 for output in picker.process_block(block))
    )
    assert 5.6 < emission_time <= 5.7


def test_shaking_that_grows_for_a_minute_always_has_a_fresh_pick():
    times_s = np.arange(10, 101)
    signal = build_signal(times_s, 0.02 * 1.06 ** (times_s - 10), 0, duration_s=100)
    strong_time_s = np.interp(0.27, 0.02 * 1.06 ** (times_s - 10), times_s)
    arrival_times = [time for time in pick_arrival_times(signal.build_blocks()) if time > strong_time_s - 12]
    assert np.diff([strong_time_s - 12, *arrival_times, 100]).max() < 12


def test_strong_growing_shaking_is_picked_at_the_same_times_at_all_sites():
    times_s = np.arange(10, 71)
    for growth_ratio in (1.02, 1.03, 1.05):
        signal = build_signal(times_s, 0.3 * growth_ratio ** (times_s - 10), 0, duration_s=70)
        arrival_times = np.array(pick_arrival_times(signal.build_blocks()))
        assert np.abs(arrival_times[:, None] - np.arange(35, 70, 5)).min(axis=0).max() < 0.9


@pytest.mark.parametrize("final_amplitude", [0.5, 0.0], ids=["machine", "coda"])
def test_strong_shaking_that_does_not_grow_is_picked_once(final_amplitude):
    signal = build_signal([15, 90], [0.5, final_amplitude], 0, duration_s=90)
    assert len(pick_arrival_times(signal.build_blocks())) == 1
