"""One detector, and the combination of several, on exact synthetic arrivals."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.errors import InputError
from quakemesh.seismology.classification.decision_rule import Verdict
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.ground_motion import P_VERTICAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.settings import DEFAULT_SETTINGS, SETTING_RANGES, DetectorSettings
from quakemesh.seismology.tracking.events import find_same_quake, is_same_quake
from quakemesh.seismology.tracking.joint_solution import refine_solution, sample_observations
from quakemesh.seismology.tracking.versions import is_significant_change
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
# The amplitudes (m/s²) at the trigger and after 0.25, 0.5 and 1 s.
RUPTURE = (0.03, 0.15, 0.3, 0.4)
BUS = (0.02, 0.04, 0.05, 0.05)
BUZZER = (0.1, 0.1, 0.1, 0.1)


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


@pytest.mark.parametrize(
    ("recent_amplitude", "expected"), [(0.2, True), (0.01, False)], ids=["quake", "doors"]
)
def test_few_strong_picks_among_many_silent_sites_ask_for_liveness(recent_amplitude, expected):
    stations = draw_stations(1700, side_km=8)
    detector, observations = Detector(stations, np.arange(1700)), observe_wave(stations, amplitude=0.2)
    for observation in observations[::340]:
        detector.add_observation(replace(observation, duration_s=0.5, recent_amplitude=recent_amplitude))
    assert detector.evaluate(observations[-1].arrival_time + 0.6).needs_poll == expected


@pytest.mark.parametrize(("sites", "expected_count"), [([0, 1, 2, 2], 1), ([0, 0, 2, 2], 0)])
def test_four_nodes_need_three_sites(sites, expected_count):
    stations = build_stations(np.array([(0, 0), (5, 0), (0, 5)])[sites], sites)
    assert len(detect_quakes(stations, observe_wave(stations))) == expected_count


@pytest.mark.parametrize(
    ("third_site_km", "delay_s"), [((0, 5), 0.6), ((5.5, 0), 0.0)], ids=["late sensor", "adjacent sites"]
)
def test_second_node_of_a_site_completes_the_smallest_quorum(third_site_km, delay_s):
    stations = build_stations([(0, 0), (0, 0), (5, 0), third_site_km], [0, 0, 1, 2])
    observations = [
        replace(item, arrival_time=item.arrival_time + delay_s * (item.node_index == 1))
        for item in observe_wave(stations)
    ]
    (detection,) = detect_quakes(stations, observations)
    assert len(detection.observations) == 4


def test_earlier_noise_at_unreachable_sites_does_not_hide_a_quake_from_a_fragment():
    stations, nodes = build_stations([(0, 0), (5, 0), (0, 5), (5, 5), (9, 9), (9, 9.5)]), np.arange(6)
    detector = Detector(stations, nodes)
    detector.set_live(nodes, nodes < 4)
    observations = [
        item if item.node_index < 4 else replace(item, arrival_time=ORIGIN_TIME - 2.5)
        for item in observe_wave(stations)
    ]
    assert len(stream_observations(detector, observations)) == 1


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


def add_growth(observations, amplitudes):
    """Return the triggers with the first of `amplitudes`, and updates with the others."""
    return [
        replace(
            item,
            duration_s=duration_s,
            peak_amplitude=peak,
            recent_amplitude=peak * (duration_s > 0),
            frequency_hz=10.0,
        )
        for item in observations
        for duration_s, peak in zip((0.0, 0.25, 0.5, 1.0), amplitudes, strict=True)
    ]


def evaluate_batch(stations, observations, now, settings=DEFAULT_SETTINGS):
    detector = Detector(stations, np.arange(len(stations.latitude)), settings)
    for observation in observations:
        if observation.arrival_time + observation.duration_s <= now:
            detector.add_observation(observation)
    return detector.evaluate(now)


@pytest.mark.parametrize(("amplitudes", "expected_count"), [(RUPTURE, 1), (BUS, 0)], ids=["rupture", "bus"])
def test_growing_shaking_confirms_fewer_picks_than_a_burst_has(amplitudes, expected_count):
    observations = observe_wave(CITY, (18, 18, 4))[:25]
    evaluation = evaluate_batch(
        CITY, add_growth(observations, amplitudes), observations[-1].arrival_time + 0.1
    )
    assert len(evaluation.detections) == expected_count


@pytest.mark.parametrize(
    ("amplitudes", "expected_count"), [(RUPTURE, 1), (BUZZER, 0)], ids=["rupture", "buzzer"]
)
@pytest.mark.parametrize("has_triggers", [True, False], ids=["all versions", "updates only"])
def test_picks_without_moveout_need_growing_shaking(amplitudes, expected_count, has_triggers):
    times = np.random.default_rng(2).normal(ORIGIN_TIME, 0.15, 300).tolist()
    versions = add_growth([Observation(node, time, 0.0, 0.8) for node, time in enumerate(times)], amplitudes)
    if not has_triggers:
        versions = [replace(item, first_amplitude=amplitudes[0]) for item in versions if item.duration_s]
    assert len(detect_quakes(draw_stations(300, 3.5), versions)) == expected_count


@pytest.mark.parametrize(
    ("amplitudes", "frequency_hz", "expected_count"),
    [(BUS, 6.0, 1), (BUS, 16.0, 0), (RUPTURE, 16.0, 1)],
    ids=["distant quake", "bus", "near quake"],
)
def test_fragment_refuses_a_high_frequency_only_if_the_shaking_is_weak(
    amplitudes, frequency_hz, expected_count
):
    observations, detector = observe_wave(CITY, (18, 18, 6))[:32:4], Detector(CITY, NODES)
    detector.set_live(NODES, np.isin(NODES, [item.node_index for item in observations]))
    versions = [replace(item, frequency_hz=frequency_hz) for item in add_growth(observations, amplitudes)]
    assert len(stream_observations(detector, versions)) == expected_count


def test_burst_elsewhere_does_not_delay_a_quake():
    quake = observe_wave(CITY, (-12, -12, 6))
    burst = [
        replace(item, arrival_time=item.arrival_time - 0.5) for item in observe_wave(CITY, (10, 10, 6))[:36]
    ]
    observations = add_growth(quake, RUPTURE) + add_growth(burst, BUS)
    (detection,) = evaluate_batch(CITY, observations, quake[3].arrival_time + 0.5).detections
    assert get_epicenter_km(detection.solution) == pytest.approx((-12, -12), abs=1.5)


@pytest.mark.parametrize("source_km", [(2, -3, 8), (-10, 8, 12), (9, 9, 5)])
def test_ten_adjacent_nodes_cannot_forge_a_wave_that_their_neighbors_lack(source_km):
    stations = draw_stations(120, 37.0)
    observations = observe_wave(stations, source_km)
    times = observations[0].arrival_time + np.arange(0, 3, 0.05)
    for count, is_expected in ((10, False), (120, True)):
        versions = add_growth(observations[:count], RUPTURE)
        assert (
            any(evaluate_batch(stations, versions, now).detections for now in times.tolist()) == is_expected
        )


def test_bus_in_a_dense_network_is_reported_as_a_rejection():
    stations = draw_stations(1000, 6.0)
    observations = observe_wave(stations, (1, 2, 0), velocity_km_s=2.0)[:30]
    rejection = evaluate_batch(stations, observations, ORIGIN_TIME + 0.5).rejection
    assert (rejection.verdict, rejection.site_count) == (Verdict.LOCAL_SOURCES, 30)
    assert rejection.time == observations[0].arrival_time
    assert get_epicenter_km(rejection) == pytest.approx((1, 2), abs=0.2)
    assert 0.2 < rejection.radius_km < 0.7


def test_stricter_settings_refuse_what_the_defaults_confirm():
    square = build_stations([(0, 0), (5, 0), (0, 5), (5, 5)])
    street = build_stations([(0.05 * index, 0) for index in range(12)])
    cases = {
        "evidence_margin": (square, observe_wave(square)),
        "strong_shaking_m_s2": (street, add_growth(observe_wave(street), RUPTURE)),
        "magnitude_min": (CITY, add_growth(observe_wave(CITY), (0.002, 0.004, 0.006, 0.008))),
        "picking_share_min": (CITY, observe_wave(CITY)[::4]),
    }
    for name, (stations, observations) in cases.items():
        strictest = DetectorSettings(**{name: SETTING_RANGES[name][1]})
        assert evaluate_batch(stations, observations, ORIGIN_TIME + 3.5).detections, name
        assert not evaluate_batch(stations, observations, ORIGIN_TIME + 3.5, strictest).detections, name


@pytest.mark.parametrize("value", [-1.0, 1000.0, float("nan")])
@pytest.mark.parametrize("name", DetectorSettings.__struct_fields__)
def test_setting_outside_its_range_is_refused(name, value):
    with pytest.raises(InputError, match=name):
        DetectorSettings(**{name: value})


def test_magnitude_ignores_a_few_wrong_sensors():
    peaks = compute_peak_acceleration(
        P_VERTICAL_SOIL, 5.0, np.hypot(EAST_KM - EPICENTER_KM[0], NORTH_KM - EPICENTER_KM[1])
    )
    magnitudes = []
    for amplitudes in (peaks, np.where(NODES % 10, peaks, 20.0)):
        observations = [
            replace(item, duration_s=1.0, peak_amplitude=amplitudes[item.node_index])
            for item in observe_wave(CITY)
        ]
        magnitudes.append(detect_quakes(CITY, observations)[0].solution.magnitude)
    # After 1 s, the peaks of a complete M5 may also be the start of a larger rupture.
    assert 5.0 < magnitudes[0] < 5.6
    assert magnitudes[1] == pytest.approx(magnitudes[0], abs=0.05)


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


def test_small_rise_is_significant_if_it_alarms_a_new_area(solution):
    published = replace(solution, magnitude=4.2, magnitude_uncertainty=0.8)
    assert is_significant_change(published, replace(published, magnitude=4.32))


def test_only_a_large_change_is_significant(solution):
    solution = replace(solution, magnitude_uncertainty=0.3)
    assert not is_significant_change(
        solution, replace(solution, magnitude=solution.magnitude + 0.05, site_count=9999)
    )
    assert is_significant_change(solution, replace(solution, magnitude=solution.magnitude + 0.3))
    assert is_significant_change(solution, replace(solution, latitude=solution.latitude + 0.02))


@pytest.mark.parametrize("sites", [[0, 1, 2, 2], [0, 1, 2, 3]], ids=["shared site", "own site"])
@pytest.mark.parametrize("delay_s", [5, 20, 27])
def test_late_pick_completes_the_quorum_and_the_decayed_quake_is_not_refuted(sites, delay_s):
    stations = build_stations(np.array([(0, 0), (5, 0), (0, 5), (5, 5)])[sites], sites)
    detector, observations = Detector(stations, np.arange(4)), observe_wave(stations)
    amplitudes = {0.5: (0.3, 0.3), 1.0: (0.5, 0.5), 3.0: (0.5, 0.2), 6.0: (0.5, 0.02)}
    observations += [
        replace(item, duration_s=duration_s, peak_amplitude=peak, recent_amplitude=recent)
        for duration_s, (peak, recent) in amplitudes.items()
        for item in observations
        if duration_s < delay_s - 4
    ]
    assert stream_observations(detector, [item for item in observations if item.node_index != 3]) == []
    for item in observations:
        detector.add_observation(item)
    for elapsed_s in np.arange(0, 4.4, 0.1).tolist():
        (detection,) = detector.evaluate(ORIGIN_TIME + delay_s + elapsed_s).detections
        assert not detection.solution.is_refuted


def test_network_within_one_footprint_detects_a_strong_quake_from_decayed_records():
    stations = draw_stations(20, side_km=1.2)
    detector = Detector(stations, np.arange(20))
    for item in observe_wave(stations):
        detector.add_observation(
            Observation(item.node_index, item.arrival_time, 0.9, 0.8, 12.0, 0.08, 4.0, 0.03)
        )
    assert len(detector.evaluate(ORIGIN_TIME + 19).detections) == 1


def test_late_node_that_was_enrolled_after_the_detector_was_built_is_ignored():
    stations = draw_stations(21, side_km=10)
    detector = Detector(stations, np.arange(20))
    detector.set_late(np.arange(21), {20})
    assert len(stream_observations(detector, observe_wave(stations))) == 1
