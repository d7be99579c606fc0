"""The planner alone: how long a wider area waits after the previous version."""

import pytest

from quakemesh.mesh.consensus.event_merging import KnownEvent
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.seismology.alarm_rule import forecast_shaking_area
from quakemesh.seismology.types import ShakingPeak
from support.protocol.signing import NOW, build_alert, build_solution
from tests.seismology.networks import PROJECTION, draw_stations


@pytest.mark.parametrize(
    ("level", "expected_delay_s"),
    [(2.5, 0.01), (0.48, 0.11), (0.33, 0.31)],
    ids=["all", "a third", "a tenth"],
)
def test_version_waits_less_the_more_nodes_it_alarms(level, expected_delay_s):
    latitude, longitude = map(float, PROJECTION.to_degrees(0, 0))
    solution = build_solution(origin_time=NOW - 2, latitude=latitude, longitude=longitude)
    area = forecast_shaking_area(ShakingPeak(latitude, longitude, 2.0, 0.28, 0.2, NOW))
    alert = build_alert(solution=solution, alarm_area=area, issued_time_ms=round(1000 * NOW))
    planner = EventPlanner(draw_stations(400, 40.0))
    planner.set_events([KnownEvent(alert)])

    planner.add_shaking(0, [ShakingPeak(latitude, longitude, 2.0, level, 0.2, NOW)], (), NOW)

    delays_s = (0.01, 0.09, 0.11, 0.29, 0.31)
    assert next(delay_s for delay_s in delays_s if planner.plan_alerts(NOW + delay_s)) == expected_delay_s
