"""The combination of the solutions of several districts."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.quakes import pairs
from quakemesh.seismology.tracking.events import is_same_quake
from quakemesh.seismology.tracking.joint_solution import refine_solution
from quakemesh.seismology.tracking.solutions import mark_separation
from quakemesh.seismology.tracking.versions import is_significant_change
from quakemesh.seismology.types import Detection, Solution
from tests.seismology.networks import ORIGIN_TIME, PROJECTION, draw_stations, observe_wave

SOLUTION = Solution(ORIGIN_TIME, PROJECTION.latitude, PROJECTION.longitude, 8.0, 4.5, 1.0, 3.0, 0.5, 300)


@pytest.mark.parametrize(("uncertainty_km", "expected"), [(3.3, True), (1.0, False)])
def test_simultaneous_distant_fronts_are_two_quakes_only_if_located(uncertainty_km, expected):
    south = replace(SOLUTION, horizontal_uncertainty_km=uncertainty_km)
    assert is_same_quake(south, replace(south, latitude=south.latitude + 0.2)) == expected


def test_depth_is_not_inflated_while_only_the_early_picks_have_arrived():
    stations, rng = draw_stations(3000, 37.0), np.random.default_rng(2)
    picks = [
        replace(item, arrival_time=rng.normal(item.arrival_time, 0.2))
        for item in observe_wave(stations, (0.0, 0.0, SOLUTION.depth_km))
    ]
    picks = sorted(
        (item for item in picks if item.arrival_time < ORIGIN_TIME + 1.6), key=lambda item: item.arrival_time
    )
    detections = [Detection(SOLUTION, tuple(picks[start::4])) for start in range(4)]
    assert refine_solution(stations, SOLUTION, detections).depth_km == pytest.approx(8.0, abs=2.5)


def test_uncertain_magnitude_is_raised_sooner_than_it_is_lowered():
    assert is_significant_change(SOLUTION, replace(SOLUTION, magnitude=4.7))
    assert not is_significant_change(SOLUTION, replace(SOLUTION, magnitude=4.3))
    assert is_significant_change(SOLUTION, replace(SOLUTION, magnitude=4.3, magnitude_uncertainty=0.2))


def test_change_of_the_uncertainty_alone_is_significant_if_it_would_alarm_a_new_area():
    uncertain = replace(SOLUTION, magnitude_uncertainty=1.2)
    assert is_significant_change(uncertain, SOLUTION)
    assert not is_significant_change(SOLUTION, uncertain)


def test_mark_of_a_second_quake_survives_an_uncertain_update():
    first = replace(SOLUTION, onset_time=ORIGIN_TIME + 1.3, onset_latitude=40.0, onset_longitude=10.0)
    second = replace(first, onset_time=first.onset_time + 3, latitude=40.135, onset_latitude=40.135)
    second = replace(second, horizontal_uncertainty_km=8.0)
    assert is_same_quake(first, second)
    assert not is_same_quake(first, mark_separation(second, first.onset_time))


@pytest.fixture(scope="module")
def simultaneous_outcome():
    return pairs.run_seed(6000, "citywide", 0.0, 30.0, True, 9_600_005)


def test_two_simultaneous_quakes_on_opposite_sides_of_a_city_keep_their_ids_and_epicenters(
    simultaneous_outcome,
):
    _, extra_event_count, are_located = simultaneous_outcome
    assert (extra_event_count, are_located) == (0, True)


def test_second_of_two_simultaneous_quakes_in_a_city_gets_its_own_id_in_time(simultaneous_outcome):
    assert simultaneous_outcome[0] < 1.5


def test_reports_of_another_quake_do_not_move_an_event():
    stations = draw_stations(1000, 37.0)
    own = replace(SOLUTION, longitude=SOLUTION.longitude - 0.16)
    other = replace(SOLUTION, longitude=SOLUTION.longitude + 0.16, horizontal_uncertainty_km=0.5)
    detections = []
    for solution, count in ((own, 30), (other, 120)):
        source_km = (*PROJECTION.to_km(solution.latitude, solution.longitude), solution.depth_km)
        picks = sorted(observe_wave(stations, source_km), key=lambda item: item.arrival_time)
        detections.append(Detection(solution, tuple(picks[:count])))
    assert refine_solution(stations, own, detections).longitude == pytest.approx(own.longitude, abs=0.03)


@pytest.mark.parametrize(("site_count", "is_kept"), [(300, True), (20, False)])
def test_located_event_ignores_a_solution_whose_origin_follows_its_onset(site_count, is_kept):
    previous = replace(SOLUTION, site_count=site_count)
    later = replace(SOLUTION, origin_time=ORIGIN_TIME + 3, longitude=SOLUTION.longitude + 0.1)
    solution = refine_solution(draw_stations(10, 37.0), previous, [Detection(later, ())])
    assert solution.origin_time == (previous if is_kept else later).origin_time
