"""One detector, and the combination of several, on exact synthetic arrivals."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.seismology.detector import Detector
from quakemesh.seismology.events import (
    find_same_quake,
    is_same_quake,
    is_significant_change,
    refine_solution,
    sample_observations,
)
from quakemesh.seismology.ground_motion import P_VERTICAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.types import Detection, Observation
from tests.seismology.networks import (
    ORIGIN_TIME,
    PROJECTION,
    build_stations,
    draw_stations,
    observe_wave,
    stream_observations,
)

CITY = draw_stations(600, 37.0)
NODES = np.arange(600)
EAST_KM, NORTH_KM, _ = PROJECTION.locate_nodes(CITY, NODES)
EPICENTER_KM = (2.0, -3.0)


def detect_quakes(stations, observations):
    return stream_observations(Detector(stations, np.arange(len(stations.latitude))), observations)


def add_updates(observations, peak_amplitude, recent_amplitude):
    update = {"duration_s": 0.5, "peak_amplitude": peak_amplitude, "recent_amplitude": recent_amplitude}
    return observations + [replace(item, **update) for item in observations]


def get_epicenter_km(solution):
    return PROJECTION.to_km(solution.latitude, solution.longitude)


@pytest.fixture(scope="module")
def solution():
    return detect_quakes(CITY, observe_wave(CITY))[0].solution


def test_p_and_s_waves_give_one_located_detection():
    p_picks = observe_wave(CITY)
    (detection,) = detect_quakes(CITY, p_picks + observe_wave(CITY, velocity_km_s=3.5))
    assert get_epicenter_km(detection.solution) == pytest.approx(EPICENTER_KM, abs=0.3)
    assert detection.solution.depth_km == pytest.approx(8.0, abs=1.0)
    assert detection.solution.origin_time == pytest.approx(ORIGIN_TIME, abs=0.2)
    assert set(detection.observations) <= set(p_picks)


def test_order_and_repetition_of_a_late_batch_do_not_matter():
    observations = add_updates(observe_wave(CITY), 0.2, 0.2)
    results = []
    for batch in (observations, observations[::-1] * 2):
        detector = Detector(CITY, NODES)
        for observation in batch:
            detector.add_observation(observation)
        results.append(detector.evaluate(ORIGIN_TIME + 20).detections)
    assert len(results[0]) == 1
    assert results[0] == results[1]


@pytest.mark.parametrize("offset_s", [40, -10], ids=["stale", "future"])
def test_picks_far_from_the_present_are_not_detected(offset_s):
    detector = Detector(CITY, NODES)
    for observation in observe_wave(CITY):
        detector.add_observation(observation)
    assert detector.evaluate(ORIGIN_TIME + offset_s).detections == []


def test_fragment_confirms_once_the_unreachable_nodes_are_known():
    detector, is_live = Detector(CITY, NODES), NODES % 25 == 0
    for observation in observe_wave(CITY):
        if is_live[observation.node_index]:
            detector.add_observation(observation)
    before = detector.evaluate(ORIGIN_TIME + 6)
    detector.set_live(NODES, is_live)
    assert (before.detections, before.needs_poll) == ([], True)
    assert len(detector.evaluate(ORIGIN_TIME + 6.3).detections) == 1


@pytest.mark.parametrize(("sites", "expected_count"), [([0, 1, 2, 2], 1), ([0, 0, 2, 2], 0)])
def test_four_nodes_need_three_sites(sites, expected_count):
    stations = build_stations(np.array([(0, 0), (5, 0), (0, 5)])[sites], sites)
    assert len(detect_quakes(stations, observe_wave(stations))) == expected_count


def test_burst_with_the_exact_moveout_of_a_quake_is_refused():
    assert detect_quakes(CITY, observe_wave(CITY, (18, 18, 4))[:30]) == []


@pytest.mark.parametrize(
    ("peak", "recent", "expected_count"),
    [(0.4, 0.3, 1), (0.05, 0.05, 0), (2.0, 0.2, 0)],
    ids=["quake", "bus", "impact"],
)
def test_one_street_needs_strong_sustained_shaking(peak, recent, expected_count):
    street = build_stations([(0.05 * index, 0) for index in range(12)])
    assert len(detect_quakes(street, add_updates(observe_wave(street), peak, recent))) == expected_count


def test_isolated_bus_route_is_refused_but_a_quake_under_it_is_not():
    stations = build_stations(
        [(0.05 * index, 0) for index in range(30)] + [(6, 1), (7, -4), (-5, 5), (-3, -7)]
    )
    observations = observe_wave(stations, (0.7, 0, 8))
    assert detect_quakes(stations, observations[:30]) == []
    assert len(detect_quakes(stations, observations)) == 1


def test_magnitude_ignores_a_few_wrong_sensors():
    peaks = compute_peak_acceleration(
        P_VERTICAL_SOIL, 5.0, np.hypot(EAST_KM - EPICENTER_KM[0], NORTH_KM - EPICENTER_KM[1])
    )
    peaks[::10] = 20.0
    observations = [
        replace(item, duration_s=1.0, peak_amplitude=peaks[item.node_index]) for item in observe_wave(CITY)
    ]
    assert detect_quakes(CITY, observations)[0].solution.magnitude == pytest.approx(5.0, abs=0.2)


def test_quake_too_small_to_be_felt_is_not_reported():
    assert detect_quakes(CITY, add_updates(observe_wave(CITY, amplitude=1e-4), 5e-4, 5e-4)) == []


def test_quake_is_detected_after_more_picks_than_the_buffer_holds():
    detector = Detector(CITY, NODES)
    for index in range(10_000):
        detector.add_observation(Observation(0, ORIGIN_TIME - index, 1, 1))
    assert len(stream_observations(detector, observe_wave(CITY))) == 1


def test_separate_districts_agree_on_one_quake_whichever_phase_they_see():
    detections = {6.0: [], 3.5: []}
    for east_km, north_km in ((0, 0), (18, 18), (-18, 18), (-18, -18), (18, -5)):
        nodes = np.hypot(EAST_KM - east_km, NORTH_KM - north_km).argsort()[:20]
        for velocity_km_s, found in detections.items():
            (detection,) = stream_observations(
                Detector(CITY, nodes), observe_wave(CITY, velocity_km_s=velocity_km_s)
            )
            found.append(Detection(detection.solution, sample_observations(CITY, detection, 10)))
    for first, second in combinations(detections[6.0] + detections[3.5], 2):
        assert is_same_quake(first.solution, second.solution)
        assert is_same_quake(second.solution, first.solution)
    joint = refine_solution(CITY, detections[6.0][1].solution, detections[6.0])
    assert get_epicenter_km(joint) == pytest.approx(EPICENTER_KM, abs=0.5)


def test_later_quake_at_the_same_position_is_another_event(solution):
    def shift_solution(delay_s):
        return replace(
            solution, origin_time=solution.origin_time + delay_s, onset_time=solution.onset_time + delay_s
        )

    events = {"foreshock": solution, "main shock": shift_solution(4)}
    assert not is_same_quake(*events.values())
    assert find_same_quake(shift_solution(2.1), events.items()) == "main shock"
    assert find_same_quake(shift_solution(20), events.items()) is None


def test_only_a_large_change_is_significant(solution):
    assert not is_significant_change(
        solution, replace(solution, magnitude=solution.magnitude + 0.05, site_count=9999)
    )
    assert is_significant_change(solution, replace(solution, magnitude=solution.magnitude + 0.3))
    assert is_significant_change(solution, replace(solution, latitude=solution.latitude + 0.02))
