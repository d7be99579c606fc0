"""A late horizontal wave can be the S wave of a regional quake, or the P wave of a shallow one."""

import pytest

from tests.seismology.networks import draw_stations
from tests.seismology.test_identity import add_quake, build_signals, count_event_ids


@pytest.mark.parametrize("seed", [0, 2])
def test_shallow_main_shock_20_km_away_and_25_s_after_a_foreshock_gets_its_own_id(seed):
    stations = draw_stations(8, side_km=4)
    signals = build_signals(stations, (20.0, 3.0, 8.0), 0.4, seed, 45)
    add_quake(signals, stations, (20.0, 3.0, 3.0), 1.2, seed + 10, 25.0, p_shares=(1.0, 0.4))
    assert count_event_ids(stations, signals) == 2


@pytest.mark.parametrize("seed", [0, 2])
def test_s_wave_of_a_quake_220_km_from_a_small_network_gets_no_second_id(seed):
    stations = draw_stations(8, side_km=8)
    signals = build_signals(stations, (0.0, -220.0, 10.0), 0.3, seed, 75)
    assert count_event_ids(stations, signals) == 1


@pytest.mark.parametrize("source_km", [(-4.0, 0.7, 3.5), (20.0, 3.0, 3.0)], ids=["inside", "outside"])
def test_shallow_main_shock_with_a_lower_frequency_than_its_foreshock_gets_its_own_id(source_km):
    stations, p_shares = draw_stations(10, side_km=14), (1.0, 0.4)
    for seed in range(3):
        signals = build_signals(stations, source_km, 0.13, seed, 55, p_shares=p_shares)
        add_quake(signals, stations, source_km, 0.6, seed + 10, 32.0, p_shares, (5.5, 2.75))
        assert count_event_ids(stations, signals) == 2


def test_regional_s_wave_with_the_frequency_of_its_p_wave_gets_no_second_id():
    stations = draw_stations(10, side_km=8)
    for seed in range(3):
        signals = build_signals(stations, (169.0, 0.0, 17.0), 0.1, seed, 65, frequencies_hz=(5.3, 5.0))
        assert count_event_ids(stations, signals) == 1
