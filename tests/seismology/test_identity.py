"""One warning for each quake: in a swarm, after a burst, and for a rupture that starts weakly."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.detection.waveform_picks import pick_blocks, sort_picks
from benchmarks.quakes import distant, pairs
from benchmarks.quakes.identity import generate_case, list_faults, run_seed
from quakemesh.node.sensors.miniseed import split_block
from quakemesh.replay.engine import ReceivedPick, replay_picks
from quakemesh.seismology.association.candidate import associate_picks, build_window
from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.wave import Wave
from quakemesh.seismology.classification.features import CandidateContext
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.settings import DEFAULT_SETTINGS
from quakemesh.seismology.types import Observation, PhaseHint, SampleBlock, StationTable
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld
from quakemesh.simulation.wave_packet import WavePacket
from support.seismology.signals import Signal, join_samples
from tests.seismology.networks import (
    ORIGIN_TIME,
    build_stations,
    draw_stations,
    observe_wave,
    stream_observations,
)


@pytest.mark.parametrize("seed", range(3))
def test_each_quake_of_a_swarm_warns_once_and_in_time(seed):
    quake_count, faults = run_seed("pilot", (10, 150), seed)
    assert faults == [(index, "due") for index in range(quake_count)]


@pytest.mark.parametrize(("family", "seed"), [("deep", 20), ("deep", 57), ("outside", 90), ("outside", 100)])
def test_later_part_of_a_rupture_is_no_second_quake(family, seed):
    _, faults = run_seed(family, (10, 150), seed)
    assert {name for _, name in faults} <= {"due"}


@pytest.mark.parametrize(("certified_magnitude", "expected_count"), [(4.5, 2), (7.0, 1)])
def test_rupture_lasts_as_long_as_the_magnitude_from_all_districts_allows(
    certified_magnitude, expected_count
):
    stations = draw_stations(100, side_km=15)
    detector = Detector(stations, np.arange(100))

    def observe_growing_wave(delay_s):
        return [
            Observation(
                item.node_index,
                item.arrival_time + delay_s,
                peak,
                0.8,
                duration_s,
                peak,
                7.0,
                0.02,
                PhaseHint.P,
            )
            for item in observe_wave(stations)
            for duration_s, peak in {
                0.0: 0.02,
                0.25: 0.05,
                0.5: 0.06,
                1.0: 0.06,
                2.0: 0.06,
                3.0: 0.06,
            }.items()
        ]

    (first,) = stream_observations(detector, observe_growing_wave(0.0))
    detector.set_known_events([replace(first.solution, magnitude=certified_magnitude, site_count=1000)])
    assert len(stream_observations(detector, observe_growing_wave(12.0))) == expected_count


@pytest.mark.parametrize("seed", [10004, 10016, 10], ids=["its S wave", "its P wave", "crossing waves"])
def test_district_that_has_only_the_first_quake_gives_the_second_no_further_id(seed):
    latency_s, extra_event_count, _ = pairs.run_seed(6000, "citywide", 3.0, 15.0, True, seed)
    assert np.isfinite(latency_s)
    assert extra_event_count == 0


def test_short_quake_is_not_refuted_as_an_impulse_when_it_has_decayed():
    stations = draw_stations(30, side_km=8)
    recent_shares = {
        0.0: 0.0,
        0.25: 1.0,
        0.5: 1.0,
        1.0: 0.9,
        2.0: 0.6,
        3.0: 0.3,
        4.0: 0.07,
        6.0: 0.02,
        9.0: 0.01,
    }
    observations = [
        replace(
            item,
            duration_s=duration_s,
            peak_amplitude=(peak := min(0.05 + duration_s, 0.6)),
            recent_amplitude=share * peak,
            frequency_hz=7.0,
        )
        for item in observe_wave(stations)
        for duration_s, share in recent_shares.items()
    ]
    (detection,) = stream_observations(Detector(stations, np.arange(30)), observations)
    assert detection.solution.magnitude > 3.5
    assert not detection.solution.is_refuted


@pytest.mark.parametrize(("spacing_km", "expected_s"), [(0.1, 0.2), (4.0, 1.7)], ids=["burst", "dispersed"])
def test_picks_of_a_leading_burst_do_not_lower_the_threshold(spacing_km, expected_s):
    positions_km = [(spacing_km * index, 0) for index in range(4)] + [(0, 5), (5, 5), (-5, 5), (0, -5)]
    stations, now = build_stations(positions_km), ORIGIN_TIME + 1.7
    picks = PickBuffer(sites := SiteMap(stations, np.arange(8)))
    for node in range(8):
        picks.add_observation(Observation(node, ORIGIN_TIME + (0.0 if node < 4 else 1.5), 0.05, 0.8))
    rows = np.array(picks.admit_rows(now))
    window = build_window(sites, picks, rows, picks.noise_rates_hz, now, now)
    candidate = associate_picks(sites, window, Wave(0.0, 0.0, 60.0, ORIGIN_TIME - 9.3, sigma_s=0.4))
    context = CandidateContext(stations, sites, picks, DEFAULT_SETTINGS, candidate, now, 0.0)
    assert context.pick_count == 8
    assert context.threshold_age_s == pytest.approx(expected_s, abs=1e-3)


def list_alerts(stations, signals):
    picks = sort_picks(
        pick
        for node, signal in enumerate(signals)
        for pick in pick_blocks(node, signal.build_blocks(5, ORIGIN_TIME - 5))
    )
    return list(replay_picks(stations, picks))


def count_event_ids(stations, signals):
    return len({alert.event_id for alert in list_alerts(stations, signals)})


def add_quake(
    signals, stations, source_km, peak, seed, delay_s=0.0, p_shares=(0.5, 1.0), frequencies_hz=(8.0, 4.0)
):
    """Add a short P and S wave. `p_shares` are the horizontal and the vertical share of `peak` in P."""
    p_hz, s_hz = frequencies_hz
    for item in observe_wave(stations, source_km):
        key, travel_s = 1000 * seed + item.node_index, item.arrival_time - ORIGIN_TIME
        signal, origin_s = signals[item.node_index], 5 + delay_s
        for packet in (
            WavePacket(origin_s + travel_s, *(peak * np.array(p_shares)), p_hz, 0.4, 0.3, 0.5, 1.3, key),
            WavePacket(
                origin_s + 1.71 * travel_s, 2.2 * peak, 0.9 * peak, s_hz, 0.4, 0.3, 0.6, 1.4, key + 500
            ),
        ):
            signal.samples += packet.compute_acceleration(signal.times)
    return signals


def build_signals(stations, source_km, peak, seed, duration_s=25, **options):
    signals = [Signal(duration_s, seed=1000 * seed + node) for node in range(len(stations.latitude))]
    return add_quake(signals, stations, source_km, peak, seed, **options)


@pytest.mark.parametrize("distance_km", [170.0, 220.0])
def test_s_wave_of_a_regional_quake_gets_no_second_id(distance_km):
    stations = draw_stations(12, side_km=14)
    for seed in range(4):
        assert (
            count_event_ids(stations, build_signals(stations, (distance_km, 0.0, 10.0), 0.3, seed, 75)) == 1
        )


@pytest.mark.parametrize("delay_s", [9.0, 12.0])
def test_main_shock_after_a_foreshock_with_a_horizontal_p_wave_gets_its_own_id(delay_s):
    stations = draw_stations(8, side_km=4)
    for seed in range(4):
        signals = build_signals(stations, (10.0, 5.0, 3.0), 0.06, seed, p_shares=(1.0, 0.4))
        add_quake(signals, stations, (3.0, -2.0, 10.0), 3.0, seed + 10, delay_s)
        assert count_event_ids(stations, signals) == 2


@pytest.mark.parametrize("delay_s", [12.0, 16.0])
def test_foreshock_does_not_take_the_magnitude_of_a_main_shock_with_its_own_id(delay_s):
    stations = draw_stations(12, side_km=8)
    for seed in range(4):
        signals = build_signals(stations, (-6.0, 2.0, 8.0), 0.05, seed, 30)
        alerts = list_alerts(
            stations, add_quake(signals, stations, (0.0, -2.0, 8.0), 3.0, seed + 10, delay_s)
        )
        versions = [alert for alert in alerts if alert.event_id == alerts[0].event_id]
        earlier = [
            alert.solution.magnitude for alert in versions if alert.issued_time < ORIGIN_TIME + delay_s
        ]
        assert len(versions) < len(alerts)
        assert max(alert.solution.magnitude for alert in versions) < max(earlier) + 0.5


@pytest.mark.parametrize("sideways_count", [8, 16])
def test_s_wave_at_sideways_sensors_gets_no_second_id(sideways_count):
    stations = draw_stations(16, side_km=6)
    for seed in range(6):
        signals = build_signals(stations, (35.0, 0.0, 12.0), 0.7, seed)
        for signal in signals[:sideways_count]:
            signal.samples = (signal.samples - [[0], [0], [9.81]])[::-1]  # Without gravity to level by.
        assert count_event_ids(stations, signals) == 1


@pytest.mark.parametrize(("end_s", "spread_s"), [(79.0, 0.0), (80.0, 0.0), (79.0, 0.3), (79.0, 1.0)])
def test_sensors_that_stop_during_shaking_give_the_quake_no_second_id(end_s, spread_s):
    """From `end_s` on, each sensor repeats its last sample."""
    world = SyntheticWorld(Scenario(80.0, quakes=(QuakeSpec(75.0),)), 300, "district", 6423, 0.2)
    picks = []
    for node, delay_s in enumerate(np.random.default_rng(0).uniform(0, spread_s, 300)):
        block = next(world.generate_blocks(node, 69.0, 16.0, lambda: ([], [])))
        samples, index = join_samples([block]), round((end_s + delay_s - 69.0) * block.sample_rate_hz)
        samples[:, index:] = samples[:, index, None] + np.arange(samples.shape[1] - index) % 2 * 1e-6
        picks += pick_blocks(node, split_block(SampleBlock(69.0, block.sample_rate_hz, *samples.tolist()), 5))
    alerts = replay_picks(StationTable.from_stations(world.stations), sort_picks(picks))
    assert len({alert.event_id for alert in alerts}) == 1


@pytest.mark.parametrize("seed", [1, 3], ids=["outside", "deep"])
def test_s_wave_of_a_distant_quake_in_the_picks_file_of_a_city_gets_no_second_id(seed):
    assert distant.count_event_ids(38_000, "citywide", seed) == 1


def test_tiny_quake_is_not_reported_for_the_prior_in_its_first_estimate():
    stations = draw_stations(12, side_km=10)
    for seed in range(6):
        signals = build_signals(stations, (0.0, 0.0, 5.0), 0.035, seed)
        for signal in signals:
            signal.samples /= 7.5
        assert count_event_ids(stations, signals) == 0


def observe_polarized_wave(stations, delay_s, peak, hint, source_km=(2.0, -3.0, 8.0), velocity_km_s=6.0):
    return [
        Observation(
            item.node_index,
            item.arrival_time + delay_s,
            share * peak,
            0.8,
            duration_s,
            recent_share * peak,
            7.0,
            0.0,
            hint,
        )
        for item in observe_wave(stations, source_km, velocity_km_s)
        for duration_s, share, recent_share in [(0.0, 0.2, 0), (0.25, 0.6, 0.6), (0.5, 1, 1), (3.0, 1, 0.15)]
    ]


@pytest.mark.parametrize("delay_s", [25.0, 45.0])
def test_horizontal_p_wave_of_a_shallow_quake_is_detected_after_an_earlier_quake(delay_s):
    stations = draw_stations(20, side_km=15)
    observations = observe_polarized_wave(stations, 0.0, 0.2, PhaseHint.P)
    observations += observe_polarized_wave(stations, delay_s, 0.3, PhaseHint.S, (9.0, 6.0, 4.0))
    detections = stream_observations(Detector(stations, np.arange(20)), observations)
    assert sum(item.solution.onset_time > ORIGIN_TIME + delay_s for item in detections) == 1


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize(
    ("peak", "velocity_km_s", "expected_count"), [(0.1, 3.5, 0), (3.0, 6.0, 1)], ids=["S wave", "main shock"]
)
def test_strong_wave_is_not_absorbed_by_a_weak_quake_whose_alert_is_expiring(
    peak, velocity_km_s, expected_count, has_restarted
):
    stations = build_stations([(east_km, 0.1 * (east_km % 2)) for east_km in range(-4, 4)])
    detector, source_km = Detector(stations, np.arange(8)), (60.0, 0.0, 8.0)
    (first,) = stream_observations(
        detector, observe_polarized_wave(stations, 0.0, 0.04, PhaseHint.P, source_km)
    )
    if has_restarted:
        detector = Detector(stations, np.arange(8))
    detector.set_known_events([replace(first.solution, horizontal_uncertainty_km=100.0)])
    # At either velocity, the wave reaches the network 29 s after the first one.
    delay_s = 29.0 + 57.0 / 6.0 - 57.0 / velocity_km_s
    observations = observe_polarized_wave(stations, delay_s, peak, PhaseHint.S, source_km, velocity_km_s)
    assert len(stream_observations(detector, observations)) == expected_count


def test_rupture_that_has_shaken_for_long_can_outlast_its_estimate():
    assert run_seed("inside", (10, 150), 28)[1] == [(0, "due")]


@pytest.mark.parametrize("seed", [8, 10, 14])
def test_wave_in_a_picks_file_that_has_its_own_s_wave_is_not_the_s_wave_of_the_previous_quake(seed):
    case = generate_case("swarm", (10, 150), seed)
    picks = [
        ReceivedPick(
            time, sequence, Observation(item.node_index, item.arrival_time, item.peak_amplitude, item.quality)
        )
        for time, sequence, item in case.picks
        if not item.duration_s
    ]
    alerts = list(replay_picks(case.stations, picks))
    assert {name for _, name in list_faults(case, alerts)} <= {"due", "late"}
    last_magnitudes = {alert.event_id: alert.solution.magnitude for alert in alerts}
    assert max(last_magnitudes.values()) < max(truth.quake.magnitude for truth in case.quakes) + 0.9


def test_long_rupture_under_a_city_gets_one_id():
    assert run_seed("inside", (5000, 6000), 87)[1] == [(0, "due")]


@pytest.mark.parametrize("seed", [2, 4, 14, 34])
def test_quake_that_begins_before_the_previous_shaking_has_decayed_gets_its_own_id(seed):
    assert {name for _, name in run_seed("swarm", (10, 150), seed)[1]} == {"due"}


@pytest.mark.parametrize("delay_s", [25.0, 32.0])
def test_shallow_quake_at_the_epicenter_of_a_local_one_is_not_its_regional_s_wave(delay_s):
    stations = draw_stations(8, side_km=8)
    for seed in range(3):
        signals = build_signals(stations, (2.0, 3.0, 3.0), 0.4, seed, 45)
        add_quake(signals, stations, (2.0, 3.0, 3.0), 1.2, seed + 10, delay_s, p_shares=(1.0, 0.4))
        assert count_event_ids(stations, signals) == 2
