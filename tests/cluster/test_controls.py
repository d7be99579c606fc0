import pytest

from quakemesh.simulation.cluster.controls import choose_bus
from quakemesh.simulation.plan import RunSettings
from quakemesh.simulation.scenario import Scenario


@pytest.mark.parametrize("seed", range(5))
def test_bus_passes_several_nodes_of_a_sparse_demo(seed):
    bus = choose_bus(RunSettings(Scenario(30), 160, "citywide", seed), 40.0)
    assert bus.kind == "bus"
    assert 40.0 <= bus.start_time < 41.0
    assert len(bus.node_indexes) >= 3
