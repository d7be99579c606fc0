"""A member gets an alert within seconds if its dropout ends late, or if it can only receive."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.liveness.local_health import LocalHealth
from quakemesh.simulation.scenario import KillFault, OfflineFault, PartitionFault, QuakeSpec
from quakemesh.simulation.virtual.network import Anomalies, Impairment
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster

RETURN_TIME_S = FIRST_P_S + 19


@pytest.mark.parametrize("kind", ["node", "gateway"])
def test_member_without_a_pick_is_warned_within_3_s_of_its_return(kind):
    cluster = ScriptedCluster(40, node_count=150, links=replace(LINKS, loss=0))
    side, get_cell = cluster.select_neighbors(6), cluster.roster.topology.get_cell
    cells = set(map(get_cell, side))
    distant_nodes = (node for node in cluster.ordinary_nodes if get_cell(node) not in cells)
    returning = next(distant_nodes) if kind == "node" else cluster.gateways[0]
    cluster.add_fault(PartitionFault(at_s=FIRST_P_S - 1), [*side, returning])
    cluster.add_fault(OfflineFault(at_s=FIRST_P_S - 1, duration_s=RETURN_TIME_S - FIRST_P_S + 1), [returning])
    cluster.start_sensors(side)
    cluster.run_until(RETURN_TIME_S)
    assert (cluster.get_warning_counts(side), cluster.get_warning_counts([returning])) == ({1}, {0})
    cluster.run_for(3)
    assert cluster.get_warning_counts([returning]) == {1}


def test_member_that_returns_before_a_stretched_timeout_ends_is_warned_within_3_s(monkeypatch):
    cluster = ScriptedCluster(20, links=replace(LINKS, loss=0))
    returning = next(node for node in cluster.ordinary_nodes if node not in cluster.select_neighbors(8))
    cluster.add_fault(OfflineFault(at_s=FIRST_P_S - 1, duration_s=4), [returning])
    cluster.start_sensors(set(cluster.nodes) - {returning})
    cluster.run_until_warned(cluster.gateways[0])
    monkeypatch.setattr(LocalHealth, "own_penalty_s", 30.0)
    cluster.run_until(FIRST_P_S + 6)
    assert cluster.get_warning_counts([returning]) == {1}


def test_member_that_cannot_send_verifies_the_alert_of_a_new_epoch():
    options = {"quakes": [QuakeSpec(100, magnitude=5.5)], "node_count": 48, "links": replace(LINKS, loss=0)}
    plain = ScriptedCluster(103, **options)
    member = max(plain.ordinary_nodes, key=plain.roster.topology.committee_ranking.index)
    cluster = ScriptedCluster(
        103, anomalies=Anomalies(impairments=(Impairment(member, "no_outbound", 5, 200),)), **options
    )
    cluster.add_fault(KillFault(at_s=5), cluster.committee[:1])
    cluster.start_sensors()
    cluster.run_until(102)
    assert cluster.get_node(cluster.gateways[0]).chain.current.number == 1
    assert cluster.get_warning_counts([member]) == {1}
