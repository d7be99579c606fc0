"""A long rupture destroys 20 of 50 nodes, so its magnitude is underestimated while it still grows."""

import pytest

from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import KillFault, LinkSpec, QuakeSpec, Scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster

KILLED_NODES_BY_SECOND = {
    64: (24,),
    65: (12, 13, 16, 37),
    66: (7, 40, 42, 48),
    67: (25,),
    68: (47,),
    70: (2, 15, 18),
    71: (8, 34),
    72: (17,),
    73: (11, 14, 19),
}


@pytest.mark.parametrize("link_seed", [0, 1])
def test_rupture_and_its_aftershock_get_one_id_each(link_seed):
    scenario = Scenario(
        116,
        links=LinkSpec(dropouts_per_hour=0),
        quakes=(
            QuakeSpec(first_p_s=60, magnitude=6.9, finite_rupture=True),
            QuakeSpec(first_p_s=106.22, magnitude=4.9),
        ),
        faults=tuple(
            KillFault(at_s=at_s, node_indexes=nodes) for at_s, nodes in KILLED_NODES_BY_SECOND.items()
        ),
    )
    cluster = VirtualCluster(Plan(RunSettings(scenario, 50, "citywide", 45, subscriber_count=0)))
    cluster.network.rng.seed(link_seed)
    result = cluster.run_scenario()
    assert [len(quake.event_ids) for quake in result.truth.quakes] == [1, 1]
    assert result.violations == []
