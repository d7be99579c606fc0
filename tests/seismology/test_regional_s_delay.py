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
