"""The magnitude for which residents are alarmed."""

import numpy as np
import pytest

from quakemesh.seismology.alarm_rule import compute_alarm_magnitude, select_rule


@pytest.mark.parametrize(("magnitude", "uncertainty"), [(3.0, 0.5), (3.5, 0.4), (3.9, 1.0)])
def test_possibly_small_quake_alarms_at_most_its_epicenter(magnitude, uncertainty):
    assert compute_alarm_magnitude(magnitude, uncertainty) < 3.4


@pytest.mark.parametrize("magnitude", [2.0, 4.0, 6.0])
def test_exactly_known_quake_gets_no_margin(magnitude):
    assert compute_alarm_magnitude(magnitude, 0.0) == magnitude


def test_quake_that_cannot_be_small_is_alarmed_above_its_estimate():
    assert compute_alarm_magnitude(4.8, 0.7) > 5.3


@pytest.mark.parametrize("uncertainty", [-1.0, 0.3, 1.0, 50.0])
def test_alarm_magnitude_never_decreases_and_has_a_bounded_margin(uncertainty):
    magnitudes = np.arange(0.0, 9.0, 0.01)
    alarm_magnitudes = compute_alarm_magnitude(magnitudes, uncertainty)
    assert (np.diff(alarm_magnitudes) >= 0).all()
    assert (alarm_magnitudes <= magnitudes + 2).all()


def test_uncertain_source_alarms_less_in_a_large_network():
    pilot_magnitude, city_magnitude = (
        compute_alarm_magnitude(4.7, 0.7, select_rule(count)) for count in (30, 38_000)
    )
    assert city_magnitude < 4.2 < 5.0 < pilot_magnitude
    assert compute_alarm_magnitude(6.0, 0.7, select_rule(38_000)) > 6.0
