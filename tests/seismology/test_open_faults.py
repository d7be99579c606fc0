"""One case of each known error of the detector and its estimates. journal/bugs/ has their causes."""

import numpy as np
import pytest

from benchmarks.alarms.cases import replay_case
from benchmarks.alarms.scoring import Residents, VersionTable
from benchmarks.decision.evaluate import DEADLINE_S, UNTIMED_FAMILIES, run_seed
from benchmarks.detection import cancellation
from benchmarks.detection.forgery import is_forgery_confirmed
from benchmarks.detection.waveform_picks import pick_blocks, sort_picks
from quakemesh.replay.engine import ReceivedPick, replay_picks
from quakemesh.seismology.alarm_rule import compute_alarm_magnitude
from quakemesh.seismology.settings import DEFAULT_SETTINGS
from quakemesh.seismology.types import Observation
from tests.seismology.networks import ORIGIN_TIME, draw_stations
from tests.seismology.test_identity import add_quake, build_signals


def mark_open_fault(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@mark_open_fault("without polarization, the P wave of a third quake resembles the S wave of the second")
def test_three_quakes_6_s_apart_in_a_picks_file_get_three_ids():
    stations = draw_stations(16, side_km=12)
    signals = build_signals(stations, (3.0, 1.0, 8.0), 0.25, 0, 30)
    add_quake(signals, stations, (-3.0, 2.0, 7.0), 0.25, 1, 6.0)
    add_quake(signals, stations, (0.0, -4.0, 9.0), 0.25, 2, 12.0)
    picks = sort_picks(
        ReceivedPick(time, sequence, Observation(node, item.arrival_time, item.peak_amplitude, item.quality))
        for node, signal in enumerate(signals)
        for time, sequence, item in pick_blocks(node, signal.build_blocks(5, ORIGIN_TIME - 5))
        if not item.duration_s
    )
    assert len({alert.event_id for alert in replay_picks(stations, picks)}) == 3


@mark_open_fault("in a sparse network, the alert is due before an eleventh node can refute ten stolen keys")
def test_ten_stolen_keys_among_40_nodes_cannot_forge_a_wave():
    assert not is_forgery_confirmed(40, "citywide", 0)


@mark_open_fault("a large rupture that starts weakly resembles a small quake for seconds")
def test_strongly_shaken_residents_are_alarmed_within_2_s_of_a_weak_start():
    case = replay_case("large", "test", 100, 8)
    assert VersionTable([case]).find_alarm_times(compute_alarm_magnitude).min() < 2.0


@mark_open_fault("the alarm allows for a rupture that still grows, and so can overshoot")
def test_moderate_quake_alarms_few_residents_who_feel_little():
    case = replay_case("moderate", "test", 100, 7)
    alarm_times = VersionTable([case]).find_alarm_times(compute_alarm_magnitude)
    assert Residents([case]).compute_needless_share(alarm_times, "moderate") < 0.01


@mark_open_fault("peak accelerations saturate in a large quake")
def test_last_magnitude_of_a_large_quake_is_within_0_4():
    case = replay_case("large", "test", 100, 2)
    assert case.versions[-1][1].magnitude == pytest.approx(case.magnitude, abs=0.4)


@mark_open_fault("noise that keeps triggering new sites is not refuted, since a quake may be among its picks")
def test_false_alert_from_thunder_is_cancelled():
    assert None not in cancellation.run_case("thunder", 1000, "citywide", True, 1)


@mark_open_fault("in a small network, a few picks of noise can fit a wave by the deadline")
@pytest.mark.parametrize(("case_set", "seed"), [("general", 23539), ("coda-noise", 1_000_067)])
def test_noise_in_a_small_network_is_no_quake(case_set, seed):
    assert all(item.latency_s is None for item in run_seed(DEFAULT_SETTINGS, case_set, seed) if item.is_noise)


@mark_open_fault("a P wave that triggers few sensors resembles noise")
def test_every_quake_with_a_quorum_is_detected_in_time():
    for item in run_seed(DEFAULT_SETTINGS, "general", 23668):
        assert item.is_noise or item.family in UNTIMED_FAMILIES or (item.latency_s or np.inf) <= DEADLINE_S
