"""The campaign attributes a late alert to the mesh unless an ideal detector would also have been late."""

from quakemesh.seismology.detector import Detector, Evaluation
from quakemesh.simulation.virtual.cpu import Hardware
from quakemesh.simulation.virtual.lateness import find_lateness_cause
from support.mesh.harness import ScriptedCluster


def run_quake(hardware=None):
    cluster = ScriptedCluster(node_count=40, hardware=hardware)
    cluster.start_sensors()
    return find_lateness_cause(cluster, cluster.run_to_convergence().truth)


def test_timely_alert_has_no_cause():
    assert run_quake() is None


def test_slow_hosts_count_against_the_mesh():
    assert run_quake(Hardware(nodes_per_core=40, slowdown=100)) == "mesh"


def test_quake_that_is_never_confirmed_counts_against_the_detector(monkeypatch):
    monkeypatch.setattr(Detector, "evaluate", lambda detector, now: Evaluation([], False, None))
    assert run_quake() == "detector"
