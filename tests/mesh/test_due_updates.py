"""The rescuers' map takes a missing update for a failed node, so failed aggregators must not lose one."""

import pytest

from quakemesh.mesh import local_member
from quakemesh.protocol.observations import split_records, unpack_observation
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.simulation.scenario import KillFault
from support.mesh.harness import ScriptedCluster


@pytest.mark.parametrize("is_dense", [True, False])
def test_update_reaches_an_associator_after_the_aggregators_have_failed(monkeypatch, is_dense):
    monkeypatch.setattr(local_member, "_is_cell_dense", lambda roster, node: is_dense)
    cluster = ScriptedCluster(30, quakes=(), node_count=100)
    node, topology = cluster.ordinary_nodes[0], cluster.roster.topology
    failed = topology.rank_aggregators(topology.get_cell(node))[:3]
    cluster.add_fault(KillFault(at_s=17.9), failed)
    cluster.run_until(12)
    cluster.hosts[node].report_picker_output(Trigger(12.0, 0.01, 1.0))
    cluster.run_until(18)
    cluster.hosts[node].report_picker_output(AmplitudeUpdate(12.0, 6.0, 2.0, 2.0))
    cluster.run_for(2.5)
    observations = [
        unpack_observation(record, round(1000 * cluster.wall_time))
        for associator in set(cluster.list_holders("associator")) - set(failed)
        for table in cluster.get_node(associator).list_district_records()
        for record in split_records(table)
    ]
    assert (node, 6.0) in {(item.node_index, item.duration_s) for item in observations}
