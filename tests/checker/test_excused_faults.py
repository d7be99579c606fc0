"""Broken promises that the checker excuses. See journal/bugs/checker-excuses.md."""

import pytest

from quakemesh.simulation.checker.ground_truth import ALERT_LATENCY_S_MAX
from quakemesh.simulation.scenario import KillFault, QuakeSpec
from quakemesh.simulation.virtual.network import Anomalies, Impairment
from support.mesh.harness import FIRST_P_S, ScriptedCluster


def mark_excused(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@pytest.mark.parametrize("killed_count", [2, 3])
def test_node_that_can_only_receive_is_warned(killed_count):
    node = ScriptedCluster(node_count=30).ordinary_nodes[-1]
    impairment = Impairment(node, "no_outbound", FIRST_P_S - 1, FIRST_P_S + 8)
    cluster = ScriptedCluster(node_count=30, anomalies=Anomalies(impairments=(impairment,)))
    cluster.add_fault(KillFault(at_s=FIRST_P_S - 1), cluster.committee[:killed_count])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 6)
    assert cluster.get_warning_counts([node]) == {1}


@pytest.mark.parametrize(
    "magnitude", [5.0, pytest.param(4.0, marks=mark_excused("weak shaking within 1 km resembles a bus"))]
)
def test_quorum_within_one_noise_footprint_alerts_in_time(magnitude):
    quake = QuakeSpec(FIRST_P_S, magnitude=magnitude)
    cluster = ScriptedCluster(node_count=30, layout="district", quakes=[quake])
    cluster.start_sensors()
    truth = cluster.run_to_convergence().truth
    [quake_truth] = truth.quakes
    times = {node: observed.true_arrival_time for node, observed in quake_truth.p_picks.items()}
    nodes = sorted(times, key=times.get)
    [quorum_time, *_] = (
        times[node]
        for count, node in enumerate(nodes)
        if truth.geometry.find_quorum(node, nodes[:count], times)
    )
    assert any(item.received_time <= quorum_time + ALERT_LATENCY_S_MAX for item in quake_truth.receipts)
