import numpy as np
import pytest

from benchmarks.quakes import onsets
from benchmarks.quakes.cases import draw_network, generate_quake_case
from benchmarks.quakes.records import TEST_EVENT_IDS, list_events
from benchmarks.qualifying_pick import find_qualifying_time
from quakemesh.simulation.accelerograms.crust import LayeredCrust
from quakemesh.simulation.accelerograms.ruptures import draw_impulsive_rupture, draw_rupture


def test_layered_crust_matches_the_direct_wave_and_the_head_wave():
    crust = LayeredCrust(np.array([0.0, 30.0]), np.array([6.0, 8.0]), 1.73)
    head_wave_s = 200 / 8 + 50 * np.sqrt(1 / 36 - 1 / 64)
    times_s = crust.compute_p_travel_s(10.0, np.array([0.0, 40.0, 200.0]))
    assert times_s == pytest.approx([10 / 6, np.hypot(40, 10) / 6, head_wave_s], abs=0.002)


def test_splits_share_no_event():
    assert {event.name for event in list_events("test")} == TEST_EVENT_IDS
    assert TEST_EVENT_IDS.isdisjoint(event.name for event in list_events("train"))


@pytest.mark.parametrize("family", ["inside", "recorded"])
def test_case_is_reproducible_and_its_picks_follow_the_p_wave(family):
    city = draw_network(1, 20, 20)
    case = generate_quake_case(family, "train", 1, city)
    (truth,) = case.quakes
    delays_s = [item.arrival_time - truth.p_times[item.node_index] for _, _, item in truth.p_picks]
    assert 0 < np.median(delays_s) < 0.5
    qualifying_time = find_qualifying_time(case.stations, truth.p_picks, allows_compact=True)
    assert truth.first_p_time < qualifying_time < truth.p_times.max() + 1
    assert generate_quake_case(family, "train", 1, city).picks == case.picks


def test_impulsive_ruptures_begin_like_the_real_records_of_the_test_split():
    recorded = onsets.measure_split("test")
    errors = {
        draw: np.abs(np.median(onsets.measure_split("test", draw) - recorded, axis=0))[:2]
        for draw in (draw_rupture, draw_impulsive_rupture)
    }
    assert errors[draw_impulsive_rupture].max() < np.log10(2.5) < errors[draw_rupture].min()
