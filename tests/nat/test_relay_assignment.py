import itertools
from collections import Counter

import pytest

from quakemesh.protocol.relay_assignment import RELAY_COUNT, RelayAssignment
from quakemesh.protocol.topology import CELL_SIZE_MAX, REPLICA_COUNT
from support.nat.city_roster import build_city_roster

NODE_COUNT = 8000


def list_relays(roster):
    return list(map(RelayAssignment(roster).select_relays, range(NODE_COUNT)))


@pytest.mark.parametrize("reachable_share", [0.3, 0.02, 0.002, 0])
def test_every_node_has_reachable_relays_and_no_node_serves_many_cells(reachable_share):
    roster = build_city_roster(NODE_COUNT, reachable_share)
    relay_lists = list_relays(roster)
    assert all(1 <= len(set(relays)) == len(relays) <= RELAY_COUNT for relays in relay_lists)
    for relay, client_count in Counter(itertools.chain.from_iterable(relay_lists)).items():
        assert roster.is_reachable[relay]
        assert relay in roster.gateway_indexes or client_count <= 10 * CELL_SIZE_MAX


def test_relays_of_a_city_are_not_gateways_and_outlive_the_cell_and_its_aggregators():
    roster = build_city_roster(NODE_COUNT, 0.3)
    for node, relays in enumerate(list_relays(roster)):
        cell = roster.topology.get_cell(node)
        assert sum(roster.topology.get_cell(relay) not in (cell, None) for relay in relays) >= 2
        assert len(set(relays) - set(roster.topology.rank_aggregators(cell)[:REPLICA_COUNT])) >= 2
        assert set(relays).isdisjoint(roster.gateway_indexes)


def test_small_network_has_two_gateways_and_two_homes_as_relays():
    roster = build_city_roster(400, 0.1)
    for relays in map(RelayAssignment(roster).select_relays, range(400)):
        assert [relay in roster.gateway_indexes for relay in relays] == [True, True, False, False]


def test_revocation_of_a_relay_leaves_its_clients_their_other_relays():
    before = list_relays(build_city_roster(NODE_COUNT, 0.3))
    revoked = before[0][1]
    after = list_relays(build_city_roster(NODE_COUNT, 0.3, revoked={revoked}))
    assert set(before[0]) - set(after[0]) == {revoked}
    assert sum(map(tuple.__ne__, before, after)) <= 4 * CELL_SIZE_MAX


@pytest.mark.parametrize("node_count", [250, NODE_COUNT])
def test_every_cell_with_a_reachable_home_has_a_relay_of_its_own(node_count):
    roster = build_city_roster(node_count, 0.06)
    assignment = RelayAssignment(roster)
    for members in roster.topology.cell_members:
        has_own_relay = not set(assignment.select_relays(int(members[0]))).isdisjoint(members.tolist())
        assert has_own_relay == roster.is_reachable[members].any()
