"""The rounds of a home behind NAT are spread over time, and notice a router that has lost its mappings."""

from collections import Counter

import pytest

from quakemesh.mesh.transport import path_maintainer
from quakemesh.mesh.transport.path_maintainer import MAINTENANCE_INTERVAL_S
from quakemesh.protocol import wire
from support.mesh.harness import FIRST_P_S
from support.nat.virtual_homes import VirtualHomes, build_homes

ROUTER_KINDS = ["forwarded", "cone", "symmetric", "cone"] * 10


def test_homes_that_start_together_do_not_share_their_rounds():
    homes, counts = VirtualHomes(ROUTER_KINDS, quakes=()), Counter()
    homes.run_until(6)
    for host in homes.hosts:
        host.send_hooks.append(
            lambda datagram: wire.has_frame(datagram.payload) and counts.update([int(homes.network.now % 4)])
        )
    homes.run_for(5 * MAINTENANCE_INTERVAL_S)
    assert max(counts.values()) < counts.total() / 2


def count_warnings_after_router_restarts(lead_s):
    first_p_s = FIRST_P_S + 20
    homes = build_homes(ROUTER_KINDS, first_p_s)
    nodes = [node for node in homes.ordinary_nodes if ROUTER_KINDS[node] != "forwarded"][:12]
    homes.schedule_call(first_p_s - lead_s, homes.change_addresses, nodes)
    homes.disable_sensors(nodes)
    homes.start_sensors(set(homes.nodes).difference(nodes))
    homes.run_until(first_p_s)
    homes.run_until_warned(homes.gateways[0])
    homes.run_for(2)
    return homes.get_warning_counts(nodes)


def test_homes_whose_routers_restart_are_reachable_again_within_one_round():
    assert count_warnings_after_router_restarts(MAINTENANCE_INTERVAL_S + 0.5) == {1}


@pytest.mark.xfail(reason="an idle home sends only every 4 s", raises=AssertionError, strict=True)
def test_home_whose_router_has_just_restarted_is_warned_within_2_s():
    assert count_warnings_after_router_restarts(0.0) == {1}


def test_lookups_through_the_gateways_share_one_budget(monkeypatch):
    """The budget is scaled down, so that each of these homes has the share of one in a city."""
    monkeypatch.setattr(path_maintainer, "_GATEWAY_LOOKUP_RATE_PER_S", 2.0)
    homes = VirtualHomes(ROUTER_KINDS * 3, quakes=())
    node, topology = homes.ordinary_nodes[0], homes.roster.topology
    peers = [peer for peer in homes.nodes if topology.get_cell(peer) != topology.get_cell(node)]
    homes.run_until(6)
    paths = homes.get_node(node).paths
    fallback_relays = paths._table.relay_assignment.select_fallback_relays
    lookups = [paths._select_lookup_relays(peer)[len(paths._table.select_relays(peer)) :] for peer in peers]
    assert lookups[0] in ((), fallback_relays(peers[0])) and not any(lookups[1:])
