"""One case of each known miss, false alert or second ID that `test_open_faults.py` does not show."""

import numpy as np
from msgspec.structs import replace

from benchmarks.alarms.noise import count_noise_outcomes
from benchmarks.detection import daily_sources
from benchmarks.quakes import identity
from benchmarks.quakes.cases import draw_network, generate_quake_case
from benchmarks.quakes.swarms import build_waveform_case
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.detector import Detector
from quakemesh.simulation.accelerograms.cases import build_quake
from quakemesh.simulation.city import generate_city_in_area
from support.seismology.signals import Signal, pick_triggers
from tests.seismology.networks import draw_stations, observe_wave
from tests.seismology.test_artifact_filter import ONSET_S, add_quake, add_tone, run_with_siren
from tests.seismology.test_open_faults import mark_open_fault


@mark_open_fault("a sideways sensor that subtracts gravity picks P as horizontal")
def test_main_shock_at_sideways_sensors_gets_its_own_id():
    assert (1, "missed") not in identity.run_seed("sideways-pair", (10, 40), 50_060)[1]


@mark_open_fault("the picker needs 0.15 s of quiet before an onset")
def test_wave_that_arrives_as_the_picker_starts_is_picked():
    assert pick_triggers(Signal(5).add_wave(0.05, 1.0).build_blocks())


@mark_open_fault("a site that has started since a wave passed counts as silent against it")
def test_sites_that_were_down_during_a_quake_do_not_refute_its_late_picks():
    stations, nodes = draw_stations(100, side_km=12), np.arange(100)
    detector, observations = Detector(stations, nodes), observe_wave(stations)[::16]
    detector.set_live(nodes, np.isin(nodes, [item.node_index for item in observations]))
    detector.evaluate(observations[0].arrival_time)
    detector.set_live(nodes, np.ones(100, dtype=np.bool_))
    for observation in observations:
        detector.add_observation(observation)
    assert detector.evaluate(observations[0].arrival_time + 4).detections


@mark_open_fault("a few weak picks among many supposedly live sites are background noise")
def test_weak_quake_after_an_unnoticed_failure_of_most_cells_asks_for_liveness():
    stations = draw_stations(1700, side_km=8)
    detector, observations = Detector(stations, np.arange(1700)), observe_wave(stations, amplitude=0.05)
    for observation in observations[::340]:
        detector.add_observation(replace(observation, duration_s=0.5, recent_amplitude=0.05))
    assert detector.evaluate(observations[-1].arrival_time + 0.6).needs_poll


@mark_open_fault("among few sites, the appliances of a few homes can fit a wave")
def test_return_of_power_raises_no_alert_in_a_small_network():
    outcomes = (
        daily_sources.run_case("power-return", 30, "citywide", np.inf, 0.0, seed)
        for seed in (600_151, 600_320)
    )
    assert all(outcome.alarmed_share is None for outcome in outcomes)


@mark_open_fault("a tone under ten times the sensor's noise cannot be told from a slow onset")
def test_weak_tone_is_not_picked():
    assert not pick_triggers(add_tone(Signal(20), 0.02, 2).build_blocks())


@mark_open_fault("the first estimates of a tiny quake are mostly the prior")
def test_quake_under_magnitude_min_is_not_published():
    city = generate_city_in_area(12, 20.0, 4)
    city.sensor_noise[:] = 0.001
    case = build_waveform_case("tiny", 4, city, [build_quake(city, np.zeros(2), 3.0, 2.0)])
    assert not identity.replay_case(case)


@mark_open_fault("thunder can shake many homes as strongly, and for as long, as a later part of a quake")
def test_thunder_does_not_widen_the_alarm_of_a_recent_quake():
    assert not any(("thunder", "Widens a recent quake") in count_noise_outcomes(seed) for seed in (1, 8))


@mark_open_fault("without amplitude updates, nothing shows that a rupture continues")
def test_long_rupture_whose_updates_are_lost_gets_one_id():
    case = generate_quake_case("long", "test", 10, draw_network(10, 15, 30))
    picks = [pick for pick in case.picks if pick.observation.duration_s <= 0.5]
    assert len({alert.event_id for alert in replay_picks(case.stations, picks)}) == 1


@mark_open_fault("in a drill, a pick waits until its spectrum shows ground motion")
def test_quake_at_the_start_of_a_drill_is_picked_at_once():
    assert run_with_siren(add_quake(Signal(ONSET_S + 1.3), ONSET_S + 1, 0.5), is_drill=True)


@mark_open_fault("only a pick in the first 3 s of a drill is tested for ground motion")
def test_siren_that_starts_to_rattle_after_3_s_is_not_picked():
    signal = Signal(20)
    envelope = np.interp(signal.times, [ONSET_S, ONSET_S + 3.5, ONSET_S + 4], [0, 0, 0.1])
    signal.samples += envelope * np.random.default_rng(1).normal(size=signal.samples.shape)
    assert not run_with_siren(signal, is_drill=True)
