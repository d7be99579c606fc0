"""Virtual runs in which computation takes time."""

import pytest

from quakemesh.seismology.types import AmplitudeUpdate
from quakemesh.simulation.virtual.cpu import Hardware, Operations
from quakemesh.simulation.virtual.load import measure_load
from quakemesh.simulation.virtual.sensors import PickerOutput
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


def test_host_is_charged_for_the_samples_between_picker_outputs(monkeypatch):
    costs_us = Operations._make([0] * len(Operations._fields))._replace(sampled_second=1000)
    monkeypatch.setattr("quakemesh.simulation.virtual.charged_host.OPERATION_COSTS_US", costs_us)
    cluster = ScriptedCluster(node_count=8, hardware=Hardware())
    outputs = [PickerOutput(5 + delay_s, AmplitudeUpdate(5, delay_s, 0.1, 0.1)) for delay_s in (0.25, 0.5, 1)]
    cluster.schedule_picker_outputs(0, outputs)
    cluster.run_until(8)
    assert [host.cpu_s for host in cluster.hosts[:2]] == pytest.approx([0.00175, 0])
