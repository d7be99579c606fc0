"""Virtual runs in which computation takes time."""

from quakemesh.simulation.virtual.cpu import Hardware
from quakemesh.simulation.virtual.load import measure_load
from support.mesh.harness import ScriptedCluster

NODE_COUNT = 40


def run_quake(hardware):
    cluster = ScriptedCluster(node_count=NODE_COUNT, hardware=hardware)
    cluster.start_sensors()
    return cluster, measure_load(cluster, cluster.run_to_convergence().truth)


def test_seed_reproduces_a_run_on_shared_cores():
    (first, _), (second, _) = (run_quake(Hardware(nodes_per_core=20)) for _ in range(2))
    assert first.history.receipts == second.history.receipts != []


def test_slow_and_shared_cores_delay_the_sirens():
    loads = [run_quake(hardware)[1] for hardware in (None, Hardware(1, 20), Hardware(5, 20))]
    assert loads[0].siren_delay_s < loads[1].siren_delay_s < loads[2].siren_delay_s
    assert (loads[0].role_start_count, loads[0].emergency_ballot_count) == (0, 0)
