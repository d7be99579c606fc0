"""Later waves whose polarization, delay or amplitude alone suggests the wrong source."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.detection.waveform_picks import pick_blocks, sort_picks
from benchmarks.quakes import identity, pairs
from benchmarks.quakes.later_waves import turn_block
from benchmarks.quakes.swarms import build_waveform_case
from quakemesh.replay.engine import ReceivedPick, replay_picks
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import Observation, PhaseHint
from quakemesh.simulation.accelerograms.cases import build_quake
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.virtual.shaking_trials import build_shaking_cluster
from tests.seismology.networks import ORIGIN_TIME, build_stations, draw_stations, stream_observations
from tests.seismology.test_identity import add_quake, build_signals, observe_polarized_wave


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


def test_main_shock_outside_a_network_of_sideways_sensors_gets_its_own_id():
    def rotate_block(node_index, block):
        return turn_block(block) if node_index else block

    city = generate_city_in_area(10, 50.0, 0)
    quakes = [build_quake(city, np.array([35.0, 0.0]), 8.0, *item) for item in ((4.6, 0.0), (5.2, 20.0))]
    case = build_waveform_case("sideways", 0, city, quakes, rotate_block)
    assert (1, "missed") not in identity.list_faults(case, replay_picks(case.stations, case.picks))


def test_rupture_with_a_weak_start_under_a_city_gets_one_id():
    assert identity.run_seed("inside", (300, 3000), 7_800_011)[1] == [(0, "due")]


def test_second_of_two_crossing_quakes_in_a_city_gets_its_own_id_in_time():
    assert pairs.run_seed(6000, "citywide", 3.0, 15.0, True, 1_300_021)[0] <= 1.5


def test_small_quake_that_shares_the_id_of_its_foreshock_stays_under_m5():
    rng = np.random.default_rng(38)
    city = generate_city_in_area(int(rng.integers(12, 41)), rng.uniform(30, 170), 38)
    position_km, depth_km = city.side_km * rng.uniform(-0.4, 0.4, 2), rng.uniform(4, 9)
    quakes = [
        build_quake(city, position_km, depth_km, 2.6, 0.0),
        build_quake(city, position_km + rng.normal(0, 1, 2), depth_km, 3.4, 4.0),
    ]
    case = build_waveform_case("foreshock", 38, city, quakes)
    assert max(alert.solution.magnitude for alert in replay_picks(case.stations, case.picks)) < 5.0


@pytest.mark.parametrize("value", [-5, 0, 10**9])
def test_certified_solution_with_absurd_uncertainties_does_not_hide_a_much_later_quake(value):
    stations = draw_stations(20, side_km=15)
    first_wave = observe_polarized_wave(stations, 0.0, 0.2, PhaseHint.P)
    (first,) = stream_observations(Detector(stations, np.arange(20)), first_wave)
    detector = Detector(stations, np.arange(20))
    detector.set_known_events([replace(first.solution, horizontal_uncertainty_km=value, site_count=value)])
    assert len(stream_observations(detector, observe_polarized_wave(stations, 45.0, 0.3, PhaseHint.P))) == 1


@pytest.mark.parametrize(
    ("source_km", "delay_s", "quake_count"),
    [((25.0, 0.0, 8.0), 3.5, 1), ((35.0, 5.0, 8.0), 2.5, 2), ((25.0, 0.0, 8.0), 15.0, 2)],
)
def test_wave_after_the_loss_of_the_first_sites_is_a_new_quake_unless_it_begins_with_the_p_wave(
    source_km, delay_s, quake_count
):
    """The first case has the predicted onset, but the moveout of another hypocenter, as if mislocated."""
    positions_km = np.random.default_rng(0).uniform(-5, 5, (40, 2))
    positions_km[20:, 0] += 40
    stations, node_indexes = build_stations(positions_km), np.arange(40)
    detector = Detector(stations, node_indexes)
    first_wave = observe_polarized_wave(stations, 0.0, 0.05, PhaseHint.P, (-4.0, 0.0, 3.0))
    detector.set_live(node_indexes, node_indexes < 20)
    first_picks = [item for item in first_wave if item.node_index < 20 and item.duration_s < 1]
    assert len(stream_observations(detector, first_picks)) == 1
    later_wave = observe_polarized_wave(stations, delay_s, 0.2, PhaseHint.P, source_km)
    detector.set_live(node_indexes, node_indexes >= 20)
    later_picks = [item for item in later_wave if item.node_index >= 20]
    assert len(stream_observations(detector, later_picks)) == quake_count


@pytest.mark.parametrize(("receipt_delay_s", "quake_count"), [(0.0, 2), (4.0, 1)], ids=["live", "backlog"])
def test_wave_is_no_new_quake_if_a_known_p_wave_passed_its_sites_before_its_confirmation(
    receipt_delay_s, quake_count
):
    """Ten sites pick 2.5 s before the P wave. In a backlog, its shaking is already in their records."""
    positions_km = np.random.default_rng(0).uniform(-5, 5, (40, 2))
    positions_km[30:] = 0.3 * positions_km[30:] + (30, 0)
    stations, lead_s = build_stations(positions_km), 2.5
    wave = observe_polarized_wave(stations, 0.0, 0.3, PhaseHint.P, (-4.0, 0.0, 5.0))
    start_time = min(item.arrival_time for item in wave if item.node_index >= 30) - lead_s
    pending = []
    for item in wave:
        received_time = item.arrival_time + item.duration_s
        if item.node_index >= 30:
            time, peak = start_time + 0.01 * (item.node_index - 30), 0.03 if item.duration_s < lead_s else 0.3
            item = replace(item, arrival_time=time, peak_amplitude=peak, recent_amplitude=peak)
            received_time = max(time + item.duration_s, start_time + receipt_delay_s)
        pending.append((received_time, item))
    pending.sort(key=lambda pair: -pair[0])
    detector = Detector(stations, np.arange(40))
    for now in np.arange(pending[-1][0], start_time + 9, 0.1).tolist():
        while pending and pending[-1][0] <= now:
            detector.add_observation(pending.pop()[1])
        detections = detector.evaluate(now).detections
    assert len(detections) == quake_count


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(9_500_026, id="unclaimed S wave"),
        pytest.param(
            9_500_017,
            id="unclaimed P wave",
            marks=pytest.mark.xfail(reason="both hypocenters drift", raises=AssertionError, strict=True),
        ),
    ],
)
def test_two_simultaneous_quakes_in_the_picks_file_of_a_city_get_two_ids(seed):
    assert pairs.run_seed(12_000, "citywide", 0.0, 30.0, False, seed)[1] == 0


@pytest.mark.xfail(
    reason="the first quake is refused, and then confirmed with picks of the second",
    raises=AssertionError,
    strict=True,
)
def test_small_quake_under_one_town_is_not_confirmed_by_the_picks_of_another():
    violations = build_shaking_cluster("two-towns", 413).run_scenario().violations
    assert "duplicate_id" not in {violation.kind for violation in violations}
