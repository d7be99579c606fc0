"""A sensor that picks seconds late is no witness against a quake, but it still counts as working."""

import pytest
from msgspec.structs import replace

from support.mesh.harness import QUAKE, ScriptedCluster
from tests.mesh.test_silent_test import run_silent_test


def test_network_of_late_sensors_passes_the_silent_test():
    cluster = ScriptedCluster(quakes=())
    cluster.run_until(3)
    for node in cluster.nodes:
        cluster.hosts[node].apply_input(lambda node, now: node.set_sensing(False, now, is_late=True))
    assert run_silent_test(cluster).get_proof() is not None


@pytest.mark.parametrize(
    ("layout", "is_late", "event_count"),
    [("district", False, 1), ("district", True, 0), ("citywide", True, 1)],
    ids=["all working sites", "a few adjacent sites", "beyond one footprint"],
)
def test_late_sensors_count_against_a_local_source_only(layout, is_late, event_count):
    cluster = ScriptedCluster(quakes=[replace(QUAKE, magnitude=6.0)], layout=layout, node_count=20)
    shaken_nodes = cluster.select_neighbors(6)
    cluster.start_sensors(shaken_nodes)
    cluster.run_until(1)
    for node in set(cluster.nodes) - set(shaken_nodes):
        cluster.hosts[node].apply_input(lambda node, now: node.set_sensing(False, now, is_late))
    cluster.run_until(20)
    assert len(cluster.get_event_ids()) == event_count


def build_cluster_with_late_stations():
    cluster = ScriptedCluster(quakes=[replace(QUAKE, magnitude=6.0)], layout="district", node_count=20)
    cluster.start_sensors(shaken_nodes := cluster.select_neighbors(6))
    cluster.run_until(1)
    late_hosts = [cluster.hosts[node] for node in cluster.nodes if node not in shaken_nodes]
    for host in late_hosts:
        host.apply_input(lambda node, now: node.set_sensing(False, now, is_late=True))
    return cluster, late_hosts


@pytest.mark.parametrize("delay_s", [4, 10, 20])
def test_quake_alerts_once_late_sensors_are_found_dead(delay_s):
    cluster, late_hosts = build_cluster_with_late_stations()
    cluster.run_until(QUAKE.first_p_s + delay_s)
    for host in late_hosts:
        host.apply_input(lambda node, now: node.set_sensing(False, now))
    cluster.run_until(QUAKE.first_p_s + delay_s + 1.5)
    assert len(cluster.get_event_ids()) == 1


@pytest.mark.xfail(
    reason="a dead feed looks like a late one for up to 10 s", strict=True, raises=AssertionError
)
def test_adjacent_homes_alert_in_time_when_late_feeds_stop():
    cluster, _ = build_cluster_with_late_stations()
    cluster.run_until(QUAKE.first_p_s + 3)
    assert cluster.get_event_ids()


@pytest.mark.xfail(
    reason="earlier releases take late nodes for dead ones", strict=True, raises=AssertionError
)
def test_late_sensors_count_against_a_local_source_during_an_upgrade(monkeypatch):
    monkeypatch.setattr("quakemesh.mesh.roles.aggregator.Aggregator._find_late_nodes", lambda _: set())
    cluster, _ = build_cluster_with_late_stations()
    cluster.run_until(20)
    assert not cluster.get_event_ids()
