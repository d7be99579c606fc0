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
