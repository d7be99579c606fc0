"""One case of each known error of the detector and its estimates. journal/bugs/ has their causes."""

import numpy as np
import pytest

from benchmarks import forged_picks
from benchmarks.alarms import cases
from benchmarks.alarms.scoring import replay_case
from benchmarks.decision.evaluate import DEADLINE_S, find_alert_time, run_seed
from benchmarks.decision.overlaps import generate_case_set
from benchmarks.detection import cancellation, daily_sources
from benchmarks.detection.forgery import is_forgery_confirmed
from benchmarks.quakes import identity
from benchmarks.qualifying_pick import find_qualifying_time, select_p_picks
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.settings import DEFAULT_SETTINGS
from quakemesh.simulation.city import generate_city_in_area
from tests.seismology.networks import draw_stations
from tests.seismology.test_identity import build_signals, count_event_ids


def mark_open_fault(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@mark_open_fault("in a sparse network, the alert is due before an eleventh node can refute ten stolen keys")
def test_ten_stolen_keys_among_40_nodes_cannot_forge_a_wave():
    assert not is_forgery_confirmed(40, "citywide", 0)


def test_strongly_shaken_residents_are_alarmed_within_2_s_of_a_weak_start():
    assert replay_case("large", "test", 100, 8)[1].min() < 2.0


@mark_open_fault("the alarm allows for a rupture that still grows, and so can overshoot")
def test_moderate_quake_alarms_few_residents_who_feel_little():
    truth, alarm_times = replay_case("moderate", "test", 100, 7)
    assert np.isfinite(alarm_times[truth.intensities < 3]).sum() < 0.01 * len(alarm_times)


@mark_open_fault("peak accelerations saturate in a large quake")
def test_last_magnitude_of_a_large_quake_is_within_0_4():
    case, _ = cases.build_city_case("large", "test", 100, 2)
    alerts = [alert for alert in replay_picks(case.stations, case.picks) if alert.status == "active"]
    assert alerts[-1].solution.magnitude == pytest.approx(case.quakes[0].quake.magnitude, abs=0.4)


@mark_open_fault("noise that keeps triggering new sites is not refuted, since a quake may be among its picks")
def test_false_alert_from_thunder_is_cancelled():
    assert None not in cancellation.run_case("thunder", 1000, "citywide", True, 1)


@mark_open_fault("glitches as weak as a sharp P wave are judged before their records can show a decay")
def test_forced_alert_from_a_weak_power_dip_alarms_under_half_of_the_city():
    outcome = daily_sources.run_case("power-dip", 38_000, "citywide", 1.0, 4.0, 9_810_005)
    assert (outcome.alarmed_share or 0.0) < 0.5


FEW_PICKS_FIT_A_WAVE = mark_open_fault(
    "in a small network, a few picks of noise can fit a wave by the deadline"
)


@pytest.mark.parametrize(
    ("case_set", "seed"),
    [("general", 23539), pytest.param("coda-noise", 1_000_067, marks=FEW_PICKS_FIT_A_WAVE)],
)
def test_noise_in_a_small_network_is_no_quake(case_set, seed):
    assert all(item.latency_s is None for item in run_seed(DEFAULT_SETTINGS, case_set, seed) if item.is_noise)


@mark_open_fault("a P wave that triggers few sensors resembles noise")
def test_every_quake_with_a_quorum_is_detected_in_time():
    """The quorum fits one noise footprint, and a fifth node picks the P wave 96 km away."""
    case = next(case for case in generate_case_set("general", "test", 23668) if case.family == "quake")
    p_picks = select_p_picks(case.picks, case.p_times)
    due_time = find_qualifying_time(case.stations, p_picks, allows_compact=True) + DEADLINE_S
    assert find_alert_time(case, DEFAULT_SETTINGS) <= due_time < np.inf


def find_dense_alarm_times(monkeypatch, family, seed):
    """Return the residents and their alarm times, for 1,000 nodes at the density of the full city."""
    monkeypatch.setattr(
        cases, "generate_city", lambda count, _, *options: generate_city_in_area(count, 37.0, *options)
    )
    return replay_case(family, "test", 1000, seed)


def test_dense_district_is_alarmed_before_the_s_wave(monkeypatch):
    truth, alarm_times = find_dense_alarm_times(monkeypatch, "large", 8)
    assert np.mean((alarm_times > truth.s_times)[truth.intensities >= 5]) < 0.1


def test_small_quake_under_a_dense_district_alarms_few_residents_who_feel_little(monkeypatch):
    truth, alarm_times = find_dense_alarm_times(monkeypatch, "small", 8)
    assert np.isfinite(alarm_times[truth.intensities < 3]).sum() < 0.01 * len(alarm_times)


@mark_open_fault("the first picks of ten stolen keys can form a wave before any key is muted")
def test_ten_stolen_keys_that_send_occasional_random_picks_raise_no_alert(monkeypatch):
    monkeypatch.setattr(forged_picks, "PICK_RATE_HZ", 0.5)
    assert all(forged_picks.run_seed(40, 10, seed) != "false alert" for seed in (3005, 3007, 3015))


@mark_open_fault("the first picks of a real S wave can be vertical")
def test_s_wave_of_a_real_record_gets_no_second_id():
    assert (0, "doubled") not in identity.run_seed("real", (8, 80), 7_700_047)[1]


@mark_open_fault("a small network puts the quake over five times too near")
def test_s_wave_of_a_quake_280_km_from_a_small_network_gets_no_second_id():
    stations = draw_stations(8, side_km=8)
    assert count_event_ids(stations, build_signals(stations, (0.0, -280.0, 10.0), 0.3, 0, 90)) == 1


@mark_open_fault(
    "the weights for a coda take a weak or scattered P wave for noise, or the first quake absorbs it"
)
@pytest.mark.parametrize(
    ("family", "node_counts", "seed"),
    [
        ("aftershock", (8, 40), 8_200_012),
        ("pair", (8, 40), 8_200_014),
    ],
)
def test_second_quake_in_a_coda_gets_its_own_id_in_time(family, node_counts, seed):
    assert identity.run_seed(family, node_counts, seed)[1] == [(0, "due"), (1, "due")]


def test_burst_in_a_coda_that_masks_its_observers_is_no_second_quake():
    outcomes = run_seed(DEFAULT_SETTINGS, "overlaps", 1010163)
    assert all(item.latency_s is None for item in outcomes if item.is_noise)
