from types import SimpleNamespace

import numpy as np

from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone
from quakemesh.simulation.cluster.alarms import QuakeAlarms, summarize_alarms

CENTER = SimpleNamespace(latitude=37.8, longitude=-122.2)


def build_receipt(version, intensity):
    area = build_zone(CENTER.latitude, CENTER.longitude, [intensity] * len(ZONE_DISTANCES_KM))
    alert = SimpleNamespace(event_id="a", version=version, status="active", alarm_area=area)
    return SimpleNamespace(alert=alert, received_time=float(version))


def test_version_that_a_slow_gateway_skipped_ends_the_decision():
    receipts = [build_receipt(1, 3), build_receipt(2, 6), build_receipt(3, 7)]
    alarms = QuakeAlarms(SimpleNamespace(receipts=receipts, first_p_time=0.0), np.full(2, 6), np.full(2, 9))
    alarms.add_alarms(np.array([0]), np.array([3.5]), "a", 3)
    alarms.add_skipped_versions([CENTER], np.array([0, 0]))
    summary = summarize_alarms([alarms])
    assert alarms.issue_times.tolist() == [2.0, np.inf]
    assert summary["sounding_version_to_alarm_s"]["p50"] == 1.5
    assert summary["missed_count"] == 1
