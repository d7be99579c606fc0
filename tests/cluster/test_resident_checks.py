"""The verdicts on the residents of a group, each of whom has the deadlines of a single subscriber."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.history import Outage
from quakemesh.simulation.checker.verdict import Verdict
from quakemesh.simulation.cluster.alarms import QuakeAlarms
from quakemesh.simulation.cluster.resident_checks import check_group_alarms, check_group_warnings
from tests.checker.test_strong_shaking import build_shaken_history

NODE_COUNT, RESIDENTS = 12, range(100, 136)
LATE_ROW = NODE_COUNT + RESIDENTS.index(101)  # Its home is n5, where the alarm is due at 106.
PLAN = SimpleNamespace(
    node_count=NODE_COUNT,
    all_subscribers=RESIDENTS,
    resident_groups={0: RESIDENTS},
    member_ids=["group", "chained", "gateway"],
    get_home_node=lambda receiver: receiver % NODE_COUNT,
    list_chained_gateways=lambda _group: [1],
    list_gateways=lambda _gateway: [2],
)


def count_violations(check, late_time, outages=(), **options):
    """The first alert leaves at 101, and all residents but one get it at once."""
    history = build_shaken_history(**options)
    history.outages += outages
    truth, verdict = GroundTruth(history), Verdict()
    alarms = QuakeAlarms(truth.quakes[0], *np.zeros((2, NODE_COUNT + len(RESIDENTS))))
    for times in (alarms.warning_times, alarms.alarm_times):
        times[NODE_COUNT:], times[LATE_ROW] = 101.0, late_time
    check(PLAN, truth, [alarms], verdict)
    return verdict.violation_counts


@pytest.mark.parametrize(
    ("check", "late_time", "expected"),
    [
        (check_group_warnings, 102.9, {}),
        (check_group_warnings, 103.1, {"slow_warning": 1}),
        (check_group_warnings, 106.1, {"late_warning": 1}),
        (check_group_warnings, math.inf, {"unwarned_subscriber": 1}),
        (check_group_alarms, 105.9, {}),
        (check_group_alarms, 106.1, {"slow_alarm": 1}),
        (check_group_alarms, 109.1, {"late_alarm": 1}),
        (check_group_alarms, math.inf, {"unalarmed_receiver": 1}),
        (check_group_alarms, 60.0, {"unalarmed_receiver": 1}),
    ],
)
def test_one_late_resident_fails_the_verdict(check, late_time, expected):
    assert count_violations(check, late_time) == expected


@pytest.mark.parametrize("check", [check_group_warnings, check_group_alarms])
@pytest.mark.parametrize(("start_time", "is_excused"), [(100.5, True), (115.0, False)])
@pytest.mark.parametrize("gateway_id", ["chained", "gateway"])
def test_only_an_outage_before_the_deadline_is_an_excuse(check, gateway_id, start_time, is_excused):
    outages = [Outage(gateway_id, "kill", start_time, 200.0)]
    assert (count_violations(check, math.inf, outages) == {}) is is_excused


def test_resident_who_shakes_alone_needs_no_alarm():
    assert count_violations(check_group_alarms, math.inf, strong_nodes=[5]) == {}
