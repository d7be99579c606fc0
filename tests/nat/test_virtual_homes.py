"""The whole mesh behind modelled routers, in virtual time. The history checker verifies every promise."""

import pytest
from msgspec.structs import replace

from quakemesh.protocol import frames
from quakemesh.simulation.scenario import KillFault, LinkSpec, PartitionFault
from support.mesh.harness import ScriptedCluster
from support.nat.virtual_homes import build_homes, build_slow_homes

HOME_COUNT = 20
# Nothing is retransmitted on these, so no peer is pinged through another as a test for one-way links.
LOSSLESS_LINKS = LinkSpec(loss=0, jitter_ms=0, dropouts_per_hour=0)
PILOTS = {
    "cone": ["cone"] * HOME_COUNT,
    "symmetric": ["symmetric"] * HOME_COUNT,
    "mixed": ["forwarded", "cone", "symmetric", "cone"] * (HOME_COUNT // 4),
}


def assert_all_warned(homes, members=None):
    homes.start_sensors()
    homes.assert_promises()
    assert len(homes.get_event_ids()) == 1
    assert homes.get_warning_counts(members) == {1}


@pytest.mark.parametrize("name", PILOTS)
def test_pilot_warns_every_home_after_a_cold_restart_with_changed_addresses(name):
    homes = build_homes(PILOTS[name], first_p_s=50)
    homes.run_until(8)
    homes.stop_members(homes.members)
    homes.change_addresses(homes.nodes)
    for member in homes.members:
        homes.schedule_call(10 + homes.network.rng.uniform(0, 3), homes.start_members, [member])
    assert_all_warned(homes)


@pytest.mark.parametrize(("name", "is_relayed"), [("cone", False), ("symmetric", True)])
def test_relays_carry_traffic_only_where_punching_fails(name, is_relayed):
    homes = build_homes(PILOTS[name], first_p_s=60, links=LOSSLESS_LINKS)
    homes.run_until(25)
    assert (homes.count_during(20)["sent.RelayRequest"] > 0) == is_relayed


def test_direct_paths_outlive_every_relay():
    homes = build_homes(PILOTS["cone"], first_p_s=100)
    homes.add_fault(KillFault(at_s=20), homes.gateways)
    homes.start_sensors()
    homes.run_until(105)
    assert homes.get_warning_counts(homes.nodes) == {1}


@pytest.mark.parametrize(("has_stored_addresses", "expected_counts"), [(True, {1}), (False, {0})])
def test_stored_addresses_reconnect_a_pilot_without_a_relay(has_stored_addresses, expected_counts):
    homes = build_homes(PILOTS["cone"], first_p_s=90)
    homes.run_until(20)
    homes.stop_members(homes.members)
    if not has_stored_addresses:
        for host in homes.hosts:
            host.stored_addresses.clear()
    for node in homes.nodes:
        homes.schedule_call(60 + homes.network.rng.uniform(0, 10), homes.start_members, [node])
    homes.start_sensors()
    homes.run_until(95)
    assert homes.get_warning_counts(homes.nodes) == expected_counts


def test_failure_of_one_relay_just_before_the_quake_breaks_no_promise():
    homes = build_homes(PILOTS["symmetric"], first_p_s=20)
    homes.add_fault(KillFault(at_s=19.9), homes.gateways[:1])
    assert_all_warned(homes, homes.nodes)


@pytest.mark.parametrize("name", PILOTS)
@pytest.mark.parametrize("role", ["aggregator", "associator"])
def test_failover_reaches_peers_that_were_never_contacted(name, role):
    homes = build_homes(PILOTS[name], first_p_s=20)
    holders = homes.list_holders(role)
    homes.add_fault(KillFault(at_s=19.9), holders)
    assert_all_warned(homes, set(homes.members) - set(holders))


@pytest.mark.parametrize("kind", ["cone", "symmetric", "forwarded"])
def test_nodes_behind_one_router_use_the_lan(kind):
    homes = build_homes([kind, 0, "cone", "cone", "cone"], first_p_s=60, links=LOSSLESS_LINKS)
    homes.run_until(20)
    for node, peer in ((0, 1), (1, 0)):
        assert homes.get_node(node).paths.export_addresses()[peer][0].startswith("192.168.")


def test_role_holders_that_have_lost_their_forwarded_ports_are_found_through_a_gateway():
    homes = build_homes(PILOTS["mixed"], first_p_s=45)
    for router in homes.routers.values():
        router.kind = router.kind.replace("forwarded", "cone")
    assert_all_warned(homes)


def test_running_nodes_recover_from_a_change_of_address():
    homes = build_homes(PILOTS["cone"], first_p_s=45)
    homes.schedule_call(15, homes.change_addresses, homes.nodes)
    assert_all_warned(homes)


@pytest.mark.parametrize("name", ["cone", "symmetric"])
def test_idle_ordinary_node_uses_under_10_megabytes_a_day(name):
    homes = build_homes(PILOTS[name], first_p_s=400)
    homes.run_until(60)
    megabytes = homes.measure_daily_megabytes(120)
    assert 1 < sum(megabytes[node] for node in homes.ordinary_nodes) / len(homes.ordinary_nodes) < 10


def test_foreshock_does_not_saturate_the_uplinks_of_a_few_relays():
    homes = build_slow_homes(100, forwarded_count=5, symmetric_share=0.5, seed=1, first_p_s=18)
    homes.start_sensors()
    homes.run_until(24)
    assert homes.get_warning_counts() == {1}
    assert homes.drop_counts.total() == 0
    assert homes.network.sent_counts[23] < homes.network.sent_counts[19]


def test_network_of_reachable_nodes_sends_no_transport_frame():
    cluster = ScriptedCluster(node_count=HOME_COUNT, links=LOSSLESS_LINKS)
    cluster.start_sensors()
    cluster.run_until(20)
    counters = cluster.sum_counters()
    assert counters["sent.Announcement"] > 0
    assert not any(counters["sent." + frame_type.__name__] for frame_type in frames.Frame.__args__)
    assert not any(cluster.get_node(member).paths.export_addresses() for member in cluster.members)


@pytest.mark.parametrize(("forwarded_count", "first_p_s"), [(2, 45), (8, 20)])
def test_committee_moves_to_nodes_that_have_become_reachable(forwarded_count, first_p_s):
    homes = build_homes(PILOTS["cone"], first_p_s)
    members = list(map(homes.roster.get_member, homes.members))
    for node in homes.ordinary_nodes[:forwarded_count]:
        homes.routers[node].kind = "forwarded"
        address = homes.routers[node].host, members[node].address[1]
        members[node] = replace(members[node], address=address, is_reachable=True)
    roster = homes.build_roster(members, version=2)
    for host in homes.hosts:
        homes.schedule_call(homes.network.rng.uniform(10, 17), host.replace_roster, roster)
    assert_all_warned(homes)
    homes.run_until(100)
    (epoch,) = {homes.get_node(gateway).chain.current for gateway in homes.gateways}
    assert roster.is_reachable[list(epoch.members)].sum() == epoch.number == min(forwarded_count, 5)


@pytest.mark.parametrize("seed", [11, 14])
def test_homes_behind_cone_routers_alert_without_a_relay_or_aggregator(seed):
    """The paths that their address exchanges opened have expired long before the quake."""
    homes = build_homes(["cone"] * 20, first_p_s=150, seed=seed)
    others = set(homes.nodes) - set(homes.list_holders("aggregator"))
    nodes = sorted(others, key=homes.plan.world.true_quakes[0].p_arrival_times.__getitem__)[:10]
    homes.add_fault(PartitionFault(at_s=149.9), nodes)
    homes.start_sensors()
    homes.run_until(156)
    assert homes.get_warning_counts(nodes) == {1}


@pytest.mark.parametrize("seed", [100, 108])
def test_home_that_is_cut_off_from_its_relays_is_warned_before_its_own_pick(seed):
    homes = build_homes(["cone"] * 20, first_p_s=150, seed=seed)
    others = set(homes.nodes) - set(homes.list_holders("aggregator"))
    nodes = sorted(others, key=homes.plan.world.true_quakes[0].p_arrival_times.__getitem__)[:10]
    homes.add_fault(PartitionFault(at_s=149.9), nodes)
    homes.start_sensors()
    homes.assert_promises()


@pytest.mark.xfail(
    reason="homes behind symmetric routers have no path to each other without a relay",
    raises=AssertionError,
    strict=True,
)
def test_side_of_a_partition_without_a_relay_alerts():
    homes = build_homes(PILOTS["symmetric"], first_p_s=20)
    nodes = sorted(homes.nodes, key=homes.plan.world.true_quakes[0].p_arrival_times.__getitem__)[:10]
    homes.add_fault(PartitionFault(at_s=19.9), nodes)
    homes.start_sensors()
    homes.run_until(24)
    assert homes.get_warning_counts(nodes) == {1}
