"""26 nodes run in a roster of 1,726, so most cells have no member that could report the others' failure."""

import random

import pytest
from msgspec.structs import replace

from quakemesh.simulation.scenario import OfflineFault, QuakeSpec
from quakemesh.simulation.virtual.sensors import compute_picker_outputs
from support.mesh.harness import ScriptedCluster

NODE_COUNT = 1726


class MostlyOfflineCluster(ScriptedCluster):
    def __init__(self, first_p_s, seed):
        self.online_nodes = random.Random(seed).sample(range(NODE_COUNT), 26)
        quakes = [QuakeSpec(first_p_s, magnitude=4.6)]
        super().__init__(first_p_s + 20, quakes, node_count=NODE_COUNT, layout="district", seed=2)
        self.online_members = self.online_nodes + self.gateways
        for node in set(self.nodes) - set(self.online_nodes):
            self.schedule_call(0, self.hosts[node].kill)
        for node in self.online_nodes:
            self.schedule_picker_outputs(node, compute_picker_outputs(self.plan, node))

    def build_roster(self, members, version):
        """Only the online nodes are reachable, so they hold the roles."""
        members = [
            replace(member, is_reachable=member.is_gateway or index in self.online_nodes)
            for index, member in enumerate(members)
        ]
        return super().build_roster(members, version)


@pytest.mark.parametrize("seed", range(3))
def test_quake_during_a_total_outage_warns_when_that_ends(seed):
    cluster = MostlyOfflineCluster(first_p_s=70, seed=seed)
    cluster.add_fault(OfflineFault(at_s=66, duration_s=16), cluster.online_members)
    cluster.run_until(82 + 1.5)
    assert cluster.get_warning_counts(cluster.online_members) == {1}
