import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from quakemesh.protocol.alerts import COMMITTEE_SIZE
from quakemesh.protocol.topology import COMMITTEE_CANDIDATE_COUNT, REPLICA_COUNT, Topology
from quakemesh.seismology.types import Station, StationTable
from quakemesh.simulation.city import generate_city

POSITIONS = st.one_of(
    st.tuples(st.floats(-90, 90), st.floats(-180, 180)),
    st.tuples(st.floats(37.7, 37.9), st.floats(-122.3, -122.1)),
    st.just((37.8, -122.2)),
)


@pytest.fixture(scope="module")
def stations():
    return StationTable.from_stations(generate_city(8000, "citywide", seed=1).stations)


@pytest.fixture(scope="module")
def topology(stations):
    return Topology(stations, np.arange(8000))


def get_cells(topology):
    return {frozenset(members.tolist()) for members in topology.cell_members}


@given(st.lists(POSITIONS, min_size=1, max_size=80), st.integers(0, 2**64 - 1))
def test_any_positions_give_bounded_groups_and_complete_rankings(positions, seed):
    nodes = list(range(len(positions)))
    stations = [Station(str(node), str(node // 2), *positions[node], 0.0) for node in nodes]
    topology = Topology(
        StationTable.from_stations(stations), np.array(nodes), seed, cell_size_max=3, district_size_max=8
    )
    assert sorted(np.concatenate(topology.cell_members)) == nodes
    for cell, members in enumerate(topology.cell_members):
        assert 1 <= len(members) <= 3
        assert {topology.get_cell(member) for member in members} == {cell}
        assert sorted(topology.rank_aggregators(cell)) == members.tolist()
        assert topology.get_district(members[0]) in topology.get_covering_districts(cell)
    for district in range(len(topology.district_cells)):
        members = [node for node in nodes if topology.get_district(node) == district]
        assert 1 <= len(members) <= 8
        assert sorted(topology.rank_associators(district)) == members
        assert len(topology.get_covered_nodes(district)) >= min(8, len(nodes))
    assert sorted(topology.committee_ranking) == nodes


def test_replicas_are_in_different_failure_domains(stations, topology):
    for cell, members in enumerate(topology.cell_members):
        sites = stations.site_index[list(topology.rank_aggregators(cell)[:REPLICA_COUNT])]
        assert len(set(sites)) == min(REPLICA_COUNT, len(set(stations.site_index[members])))
    for district, cells in enumerate(topology.district_cells):
        associators = topology.rank_associators(district)[:REPLICA_COUNT]
        assert len(set(map(topology.get_cell, associators))) == min(REPLICA_COUNT, len(cells))
    committee = topology.committee_ranking[:COMMITTEE_SIZE]
    assert len(set(map(topology.get_district, committee))) == COMMITTEE_SIZE
    assert len(set(topology.committee_ranking)) == COMMITTEE_CANDIDATE_COUNT


@pytest.mark.parametrize("added_node", [0, 1234, 7999])
def test_added_node_changes_only_its_own_cell(stations, topology, added_node):
    previous = Topology(stations, np.delete(np.arange(8000), added_node))
    assert previous.get_cell(added_node) is None
    assert previous.get_district(added_node) is None
    assert len(get_cells(previous) - get_cells(topology)) <= 1


def test_seed_changes_the_rankings_but_not_the_cells(stations, topology):
    reseeded = Topology(stations, np.arange(8000), seed=2)
    assert get_cells(reseeded) == get_cells(topology)
    assert not set(reseeded.committee_ranking[:5]) & set(topology.committee_ranking[:5])


def test_roles_go_to_reachable_nodes_at_different_sites(stations):
    is_reachable = np.random.default_rng(1).random(8000) < 0.1
    topology = Topology(stations, np.arange(8000), is_reachable=is_reachable)
    for cell, members in enumerate(topology.cell_members):
        holders = topology.rank_aggregators(cell)[:REPLICA_COUNT]
        reserved = topology.list_reserved_nodes(topology.get_district(members[0]))
        holders, members = np.setdiff1d(holders, reserved), np.setdiff1d(members, reserved)
        sites = stations.site_index[members]
        assert is_reachable[holders].sum() == min(REPLICA_COUNT, len(set(sites[is_reachable[members]])))
        assert len(set(stations.site_index[holders])) == min(REPLICA_COUNT, len(set(sites)))
    for district in range(len(topology.district_cells)):
        assert is_reachable[list(topology.rank_associators(district)[:REPLICA_COUNT])].all()
    assert is_reachable[list(topology.committee_ranking)].all()
