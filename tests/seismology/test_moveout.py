"""A later wave is told from the S wave of a known quake by its moveout, where polarization fails."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.detection.waveform_picks import sort_picks
from benchmarks.quakes.accuracy import list_file_picks
from benchmarks.quakes.identity import generate_case, list_faults
from benchmarks.quakes.later_waves import turn_block
from benchmarks.quakes.swarms import build_waveform_case
from quakemesh.replay.engine import ReceivedPick, replay_picks
from quakemesh.seismology.types import Observation, PhaseHint
from quakemesh.simulation.accelerograms.cases import build_quake
from quakemesh.simulation.city import generate_city_in_area
from tests.seismology.networks import ORIGIN_TIME, draw_stations, observe_wave
from tests.seismology.test_open_faults import mark_open_fault

S_RESEMBLES_P = mark_open_fault("in a picks file, a small network can fit a late S wave with a P wave")


@pytest.mark.parametrize(
    ("family", "seed", "pick_format"),
    [
        ("real", 8_100_036, "live"),
        ("outside", 8_100_005, "hinted"),
        pytest.param("outside", 8_100_037, "minimal", marks=S_RESEMBLES_P),
        ("real", 8_100_039, "minimal"),
    ],
)
def test_s_wave_without_a_horizontal_onset_gets_no_second_id(family, seed, pick_format):
    case = generate_case(family, (8, 60), seed)
    picks = case.picks if pick_format == "live" else list_file_picks(case.picks)
    if pick_format == "minimal":
        picks = [
            pick._replace(observation=replace(pick.observation, phase_hint=PhaseHint.UNKNOWN))
            for pick in picks
        ]
    assert (0, "doubled") not in list_faults(case, replay_picks(case.stations, picks))


@pytest.mark.parametrize("delay_s", [9.0, 13.0])
def test_next_quake_in_a_picks_file_is_not_the_s_wave_of_a_distant_one(delay_s):
    stations = draw_stations(12, side_km=10)
    picks = sort_picks(
        ReceivedPick(time + 0.1, sequence, Observation(item.node_index, time, 0.05, 0.8))
        for sequence in range(2)
        for item in observe_wave(stations, (13.0, 0.0, 8.0))
        for time in [item.arrival_time + sequence * delay_s]
    )
    solutions = {alert.event_id: alert.solution for alert in replay_picks(stations, picks)}
    origin_times = [solution.origin_time - ORIGIN_TIME for solution in solutions.values()]
    assert origin_times == pytest.approx([0.0, delay_s], abs=3.0)


@pytest.mark.parametrize("seed", [1, 4, 5])
def test_main_shock_that_repeats_the_moveout_of_its_foreshock_at_sideways_sensors_gets_its_own_id(seed):
    def rotate_block(node_index, block):
        return turn_block(block) if node_index else block

    city = generate_city_in_area(10, 150.0, seed)
    quakes = [build_quake(city, np.array([35.0, 0.0]), 8.0, *item) for item in ((4.6, 0.0), (5.2, 20.0))]
    case = build_waveform_case("sideways", seed, city, quakes, rotate_block)
    assert list_faults(case, replay_picks(case.stations, case.picks)) == [(0, "due"), (1, "due")]


@pytest.mark.parametrize("seed", [72, 128])
def test_s_wave_of_a_real_record_with_a_mixed_polarization_gets_no_second_id(seed):
    case = generate_case("real", (10, 150), seed)
    assert (0, "doubled") not in list_faults(case, replay_picks(case.stations, case.picks))


@pytest.mark.parametrize("seed", [0, 13, 24])
def test_p_wave_of_a_quake_at_half_the_depth_is_not_the_s_wave_of_the_previous_one(seed):
    city = generate_city_in_area(12, 200.0, seed)
    quakes = [build_quake(city, np.array([3.0, 0.0]), *item) for item in ((12.0, 4.5, 0.0), (4.5, 4.8, 25.0))]
    case = build_waveform_case("depths", seed, city, quakes)
    assert list_faults(case, replay_picks(case.stations, case.picks)) == [(0, "due"), (1, "due")]
