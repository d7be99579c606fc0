"""A member whose dropout ends on a small side of a partition gets that side's alert within seconds."""

import pytest
from msgspec.structs import replace

from quakemesh.simulation.scenario import OfflineFault, PartitionFault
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
