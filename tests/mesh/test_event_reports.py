"""The planner alone, given a detection near an event that is then cancelled."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.consensus.event_merging import KnownEvent
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.seismology.types import Detection
from support.protocol.signing import NOW, build_alert, build_solution, sign_evidence
from tests.seismology.networks import draw_stations


@pytest.mark.parametrize("has_merged_id", [False, True])
@pytest.mark.parametrize(("delay_s", "is_new_quake"), [(0.5, False), (2.2, True)])
def test_cancellation_covers_only_the_reports_of_its_own_p_wave(has_merged_id, delay_s, is_new_quake):
    solution = build_solution(onset_time=NOW, onset_latitude=37.8, onset_longitude=-122.2)
    alert, planner = build_alert("a", solution=solution), EventPlanner(draw_stations(12, 10.0))
    merged = [build_alert("b", status="merged", merged_into="a", solution=solution)] * has_merged_id
    planner.set_events(map(KnownEvent, [*merged, alert]))
    evidence = sign_evidence(arrival_time=NOW + delay_s)
    planner.add_detection(1, Detection(replace(solution, onset_time=NOW + delay_s), ()), evidence, NOW + 3)

    planner.set_events(map(KnownEvent, [*merged, replace(alert, status="cancelled")]))

    assert planner.has_unpublished_quake(NOW + 3, is_emergency=False) == is_new_quake
