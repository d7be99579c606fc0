"""Homes with IPv6, in virtual time."""

import pytest

from quakemesh.protocol.frames import is_ipv6
from quakemesh.simulation.scenario import KillFault, LinkSpec
from support.nat.virtual_homes import build_homes

HOME_COUNT = 20
GATEWAYS = {HOME_COUNT: "open", HOME_COUNT + 1: "open"}
FILTERED = dict.fromkeys(range(HOME_COUNT), "filtered")
LOSSLESS_LINKS = LinkSpec(loss=0, dropouts_per_hour=0)


def assert_all_warned(homes):
    homes.start_sensors()
    homes.assert_promises()
    assert len(homes.get_event_ids()) == 1
    assert homes.get_warning_counts() == {1}


def find_ipv6_use(homes):
    """Return whether each validated path between two homes is an IPv6 one, keyed by sender and receiver."""
    return {
        (node, link.peer): is_ipv6(link.address)
        for node in homes.nodes
        for link in homes.get_node(node)._links.table.links.values()
        if link.peer in homes.nodes and link.validated_time > 0
    }


@pytest.mark.parametrize("kind", ["symmetric", "cone"])
def test_homes_behind_nat_settle_on_direct_paths(kind):
    homes = build_homes([kind] * HOME_COUNT, first_p_s=60, ipv6_kinds=FILTERED, links=LOSSLESS_LINKS)
    homes.run_until(25)
    assert homes.count_during(20)["sent.RelayRequest"] == 0
    paths = find_ipv6_use(homes)
    assert any(paths.values())
    assert all(paths.get(pair[::-1], uses_ipv6) == uses_ipv6 for pair, uses_ipv6 in paths.items())
    assert_all_warned(homes)


def test_ipv6_paths_across_symmetric_routers_outlive_every_relay():
    homes = build_homes(["symmetric"] * HOME_COUNT, first_p_s=100, ipv6_kinds=FILTERED)
    homes.add_fault(KillFault(at_s=30), homes.gateways)
    homes.start_sensors()
    homes.run_until(105)
    assert homes.get_warning_counts(homes.nodes) == {1}


@pytest.mark.parametrize("failure_s", [0, 30, 44])
def test_homes_whose_ipv6_fails_use_ipv4(failure_s):
    homes = build_homes(["cone", "symmetric"] * (HOME_COUNT // 2), first_p_s=45, ipv6_kinds=FILTERED)
    homes.schedule_call(failure_s + 0.1, homes.network.ipv6_firewalls.clear)
    assert_all_warned(homes)


@pytest.mark.parametrize("routers", [["cone"] * 4, ["forwarded", "cone", "symmetric", "cone"]])
def test_homes_without_ipv4_and_homes_without_ipv6_form_one_network(routers):
    ipv6_kinds = dict.fromkeys(range(1, HOME_COUNT, 2), "only") | GATEWAYS
    assert_all_warned(build_homes(routers * (HOME_COUNT // 4), first_p_s=30, ipv6_kinds=ipv6_kinds))


def test_home_relays_for_those_without_ipv4_after_the_gateways_have_failed():
    ipv6_kinds = dict.fromkeys(range(1, HOME_COUNT, 2), "only") | {0: "open"} | GATEWAYS
    homes = build_homes(["forwarded", "cone"] * (HOME_COUNT // 2), first_p_s=50, ipv6_kinds=ipv6_kinds)
    homes.add_fault(KillFault(at_s=20), homes.gateways)
    homes.start_sensors()
    homes.run_until(55)
    assert homes.get_warning_counts(homes.nodes) == {1}


def test_home_without_ipv4_is_found_again_under_a_new_prefix():
    homes = build_homes(["forwarded", "cone"] * (HOME_COUNT // 2), 60, ipv6_kinds={1: "only"} | GATEWAYS)
    homes.schedule_call(20, homes.network.ipv6_firewalls[1].restart, "2001:2:0:1::2")
    assert_all_warned(homes)
