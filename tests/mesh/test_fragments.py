"""A fragment whose quorum lies in districts that are far apart."""

import pytest

from quakemesh.simulation.scenario import PartitionFault
from support.mesh.harness import ScriptedCluster


@pytest.mark.parametrize(("seed", "side"), [(1, [37, 130, 138, 17]), (3, [84, 24, 125, 56])])
def test_quorum_alerts_although_its_six_nearest_districts_have_no_common_node(seed, side):
    cluster = ScriptedCluster(node_count=150, district_size_max=6, seed=seed)
    topology = cluster.roster.topology
    nearest = (topology.find_fragment_districts(topology.get_cell(node))[:6] for node in side)
    assert not set(map(topology.get_district, side)).intersection(*nearest)
    cluster.add_fault(PartitionFault(at_s=6), side)
    cluster.start_sensors(side)
    cluster.run_until(max(map(cluster.get_pick_time_s, side)) + 1.5)
    assert cluster.get_warning_counts(side) == {1}
