"""The planner alone, given the duplicate IDs of a healed partition."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.consensus.event_merging import KnownEvent
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.protocol.alerts import LINKED_EVENT_COUNT_MAX
from quakemesh.seismology.tracking.solutions import mark_separation
from support.protocol.signing import NOW, build_alert, build_solution
from tests.seismology.networks import build_stations


def merge_alerts(alerts):
    """Return the latest version of each ID after a minute of planning."""
    planner, latest = EventPlanner(build_stations([(0, 0)])), {alert.event_id: alert for alert in alerts}
    for elapsed_s in range(60):
        planner.set_events(map(KnownEvent, latest.values()))
        latest |= {alert.event_id: alert for alert in planner.plan_alerts(NOW + elapsed_s)}
    return latest


@pytest.mark.parametrize("id_count", [2, LINKED_EVENT_COUNT_MAX + 1, 14])
def test_every_id_leads_to_the_earliest_even_if_its_links_do_not_fit(id_count):
    survivor, *duplicates = merge_alerts(build_alert(f"{index:02}") for index in range(id_count)).values()
    assert survivor.status == "active"
    assert len(survivor.linked_event_ids) == min(len(duplicates), LINKED_EVENT_COUNT_MAX)
    assert {alert.merged_into for alert in duplicates} == {survivor.event_id}


def test_rough_solution_of_a_fragment_does_not_join_two_separate_quakes():
    foreshock = build_solution(
        onset_time=NOW, onset_latitude=37.8, onset_longitude=-122.2, depth_uncertainty_km=8.0
    )
    main_shock = mark_separation(replace(foreshock, onset_time=NOW + 5), NOW)
    fragment = replace(foreshock, onset_time=NOW + 3.5, onset_latitude=38.0)
    solutions = {"a": foreshock, "b": fragment, "c": main_shock}
    latest = merge_alerts(
        build_alert(event_id, solution=solution) for event_id, solution in solutions.items()
    )
    assert [alert.merged_into for alert in latest.values()] == [None, "a", None]


@pytest.mark.parametrize("rough_delay_s", [-0.5, 0.5])
def test_rough_solution_does_not_join_a_later_quake_to_its_well_located_duplicate(rough_delay_s):
    first = build_solution(
        onset_time=NOW, onset_latitude=37.8, onset_longitude=-122.2, horizontal_uncertainty_km=1.7
    )
    rough = replace(first, onset_time=NOW + rough_delay_s, horizontal_uncertainty_km=35.0)
    solutions = {"a": first, "b": rough, "c": replace(first, onset_time=NOW + 15)}
    latest = merge_alerts(
        build_alert(event_id, solution=solution) for event_id, solution in solutions.items()
    )
    assert [alert.merged_into for alert in latest.values()] == [None, "a", None]


ROUGH_PAIR = pytest.mark.xfail(
    reason="a rough solution can be the S wave of another, up to 30 s later",
    raises=AssertionError,
    strict=True,
)


def merge_after_rough_solution(delay_s, origin_time, uncertainty_km):
    """Return the ID into which a solution `delay_s` after a rough one is merged, or None."""
    position = {"onset_latitude": 37.8, "onset_longitude": -122.2}
    rough = build_solution(NOW - 1.5, onset_time=NOW, horizontal_uncertainty_km=35.0, **position)
    later = build_solution(
        origin_time, onset_time=NOW + delay_s, horizontal_uncertainty_km=uncertainty_km, **position
    )
    return merge_alerts([build_alert("a", solution=rough), build_alert("b", solution=later)])["b"].merged_into


@pytest.mark.parametrize("uncertainty_km", [1.8, 10.0, pytest.param(25.0, marks=ROUGH_PAIR)])
def test_quake_with_only_a_rough_solution_is_not_merged_with_the_next_one(uncertainty_km):
    assert merge_after_rough_solution(13.0, NOW + 11.5, uncertainty_km) is None


@pytest.mark.parametrize(
    ("delay_s", "origin_time"), [(4.0, NOW + 2.5), (13.0, NOW - 1.5)], ids=["taken for P", "fitted as S"]
)
def test_s_wave_of_a_rough_solution_is_merged(delay_s, origin_time):
    assert merge_after_rough_solution(delay_s, origin_time, 1.8) == "a"
