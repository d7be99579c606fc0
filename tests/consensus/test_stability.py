"""Dropouts do not change the committee, and failures still do."""

import pytest

from quakemesh.simulation.scenario import KillFault, OfflineFault
from support.mesh.harness import ScriptedCluster


def start_cluster_with_dropouts(duration_s):
    """The members have seen a dropout of 20 s, so one of up to 2 minutes is ordinary."""
    cluster = ScriptedCluster(duration_s, quakes=(), node_count=12)
    cluster.add_fault(OfflineFault(at_s=3, duration_s=20), cluster.committee[1:2])
    return cluster


def get_epoch(cluster):
    return cluster.get_node(cluster.gateways[0]).chain.current


def test_member_is_replaced_only_after_far_longer_than_an_earlier_dropout():
    cluster = start_cluster_with_dropouts(170)
    cluster.add_fault(KillFault(at_s=30), cluster.committee[-1:])
    cluster.run_until(130)
    assert get_epoch(cluster).number == 0
    cluster.run_until(169)
    assert get_epoch(cluster).number == 1


@pytest.mark.parametrize("cause", ["second failure", "missing witnesses", "revocation"])
def test_earlier_dropout_delays_no_urgent_replacement(cause):
    cluster = start_cluster_with_dropouts(100)
    member = cluster.committee[-1]
    others = [node for node in cluster.nodes if node not in cluster.committee]
    further_nodes = {"second failure": cluster.committee[2:3], "missing witnesses": others[1:]}.get(cause, [])
    cluster.add_fault(KillFault(at_s=30), [member, *further_nodes])
    if cause == "revocation":
        cluster.schedule_revocation({member}, 30, 31)
    cluster.run_until(99)
    assert member not in get_epoch(cluster).members


def test_replaced_member_does_not_return_with_the_next_change():
    cluster = ScriptedCluster(140, quakes=(), node_count=12)
    cluster.add_fault(OfflineFault(at_s=3, duration_s=67), cluster.committee[:1])
    cluster.add_fault(KillFault(at_s=72), cluster.committee[1:2])
    cluster.run_until(139)
    assert get_epoch(cluster).number == 2
    assert set(get_epoch(cluster).members).isdisjoint(cluster.committee[:2])
