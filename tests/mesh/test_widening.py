"""A failure after the first version delays the version that widens the alarm by one failover."""

import statistics

import pytest

from quakemesh.mesh import local_member
from quakemesh.seismology.types import AmplitudeUpdate
from quakemesh.simulation.checker.strong_shaking import compute_alarm_mask
from quakemesh.simulation.scenario import KillFault, QuakeSpec
from quakemesh.simulation.virtual.sensors import PickerOutput
from support.mesh.harness import FIRST_P_S, ScriptedCluster

GROWTH_TIME_S = FIRST_P_S + 3.0


def schedule_growth(cluster, node):
    """Replace the picker's outputs from `GROWTH_TIME_S` on by strong shaking."""
    outputs = [item for item in cluster.get_picker_outputs(node) if item.emitted_s < GROWTH_TIME_S]
    if outputs:
        arrival_time = outputs[-1].value.arrival_time
        for time_s in (GROWTH_TIME_S, GROWTH_TIME_S + 1, GROWTH_TIME_S + 2):
            update = AmplitudeUpdate(arrival_time, time_s - arrival_time, 2.0, 2.0, 3.0, level=2.0)
            outputs.append(PickerOutput(time_s, update))
    cluster.schedule_picker_outputs(node, outputs)


@pytest.mark.parametrize("role", ["aggregator", "associator"])
def test_alarm_widens_soon_although_a_role_fails_after_the_first_version(monkeypatch, role):
    monkeypatch.setattr(local_member, "_SMALL_NETWORK_SIZE", 0)
    cluster = ScriptedCluster(quakes=[QuakeSpec(FIRST_P_S, 3.7)])
    for node in cluster.nodes:
        schedule_growth(cluster, node)
    cluster.add_fault(KillFault(at_s=GROWTH_TIME_S - 0.01), cluster.list_holders(role))
    shares = []
    for time_s in (GROWTH_TIME_S, GROWTH_TIME_S + 1.5):
        cluster.run_until(time_s)
        alert = cluster.list_receipts(cluster.gateways[0])[-1].alert
        shares.append(
            statistics.mean(compute_alarm_mask(alert, cluster.history.stations[: len(cluster.nodes)]))
        )
    assert shares[0] < 1
    assert shares[1] == 1
