"""Real processes and a generated quake behind the kernel's NAT, in network namespaces."""

import contextlib

import pytest

from quakemesh.member.address_store import read_peer_addresses
from support.nat.namespaces import find_missing_requirement
from support.nat.pilot import FIRST_PORT, GATEWAY_ID, Pilot
from support.waiting import wait_until


@pytest.fixture
async def create_pilot(tmp_path):
    if reason := find_missing_requirement():
        pytest.skip(reason)
    async with contextlib.AsyncExitStack() as stack:

        async def create_pilot(router_kinds, **options):
            pilot = Pilot(stack, tmp_path, router_kinds, **options)
            await pilot.enroll_members()
            return pilot

        yield create_pilot


def list_reachable_nodes(pilot):
    roster = pilot.read_roster()
    members = map(roster.get_member, roster.sensor_indexes)
    return {member.station.node_id: member.address[0] for member in members if member.is_reachable}


async def test_20_homes_behind_nat_are_warned_although_their_seed_addresses_are_stale(create_pilot):
    # The last node shares the router of the first.
    pilot = await create_pilot(["cone"] * 14 + ["symmetric"] * 4 + ["unfiltered"] * 2 + [0])
    assert list_reachable_nodes(pilot) == {}
    for router in set(pilot.routers):
        router.change_address()
    await pilot.start_members([GATEWAY_ID, *pilot.node_ids])
    await pilot.wait_until_connected()
    delays_s = await pilot.play_quake()
    assert (len(delays_s), min(delays_s) > 0) == (21, True)
    assert pilot.count_relayed_datagrams() > 0


async def test_paths_are_punched_again_after_a_cold_restart_and_then_need_no_relay(create_pilot):
    # All five nodes are on the committee, so every pair has a path, including the two on one LAN.
    pilot = await create_pilot(["cone"] * 4 + [0])
    members = [GATEWAY_ID, *pilot.node_ids]

    def has_stored_every_peer(index):
        expected_addresses = {
            (router.public_host, FIRST_PORT + peer)
            for peer, router in enumerate(pilot.routers)
            if router is not pilot.routers[index]
        }
        lan_addresses = {0: {("192.168.1.3", FIRST_PORT + 4)}, 4: {("192.168.1.2", FIRST_PORT)}}
        stored_addresses = read_peer_addresses(pilot.directory / pilot.node_ids[index] / "member.peers.json")
        return set(stored_addresses.values()) == expected_addresses | lan_addresses.get(index, set())

    for _boot in range(2):
        for router in set(pilot.routers):
            router.change_address()
        await pilot.start_members(members)
        await wait_until(lambda: all(map(has_stored_every_peer, range(5))))
        await pilot.stop_members(members)
    await pilot.start_members(pilot.node_ids)
    await pilot.wait_until_connected()
    assert min(await pilot.play_quake()) > 0


async def test_ipv6_joins_homes_behind_symmetric_routers_and_one_without_ipv4(create_pilot):
    ipv6_kinds = {0: "filtered", 1: "filtered", 2: "filtered", 3: "only", 4: "open"}
    pilot = await create_pilot(["symmetric"] * 4 + ["forwarded"], ipv6_kinds=ipv6_kinds)
    node_ids, ipv6_hosts = pilot.node_ids, pilot.ipv6_hosts

    def get_listed_hosts():
        roster = pilot.read_roster()
        indexes = filter(roster.has_ipv6, range(len(roster)))
        return {roster.get_node_id(index): roster.get_ipv6_address(index)[0] for index in indexes}

    def has_ipv6_paths(node_id):
        stored_addresses = read_peer_addresses(pilot.directory / node_id / "member.peers.json")
        expected_hosts = {ipv6_hosts[peer_id] for peer_id in node_ids[:4] if peer_id != node_id}
        return expected_hosts <= {host for host, _ in stored_addresses.values()}

    await pilot.start_members([GATEWAY_ID, node_ids[4]])
    expected_hosts = {member_id: ipv6_hosts[member_id] for member_id in (GATEWAY_ID, *node_ids[3:])}
    await wait_until(lambda: get_listed_hosts() == expected_hosts)
    await pilot.start_members(node_ids[:4])
    await wait_until(lambda: all(map(has_ipv6_paths, node_ids[:4])))
    await pilot.stop_members([GATEWAY_ID])
    await pilot.wait_until_connected()
    assert min(await pilot.play_quake()) > 0


async def test_roster_and_roles_follow_the_forwarded_ports(create_pilot):
    pilot = await create_pilot(["forwarded", "forwarded", "cone", "symmetric", "cone"])
    node_ids, routers = pilot.node_ids, pilot.routers

    def assert_best_aggregators(indexes):
        roster = pilot.read_roster()
        assert set(map(roster.get_node_id, roster.topology.rank_aggregators(0)[:2])) == {
            node_ids[index] for index in indexes
        }

    assert list_reachable_nodes(pilot) == {node_ids[index]: routers[index].public_host for index in (0, 1)}
    assert_best_aggregators([0, 1])
    routers[0].forward_port(None)
    routers[1].change_address()
    routers[2].forward_port(FIRST_PORT + 2)
    await pilot.start_members(node_ids[:4])
    expected_hosts = {node_ids[index]: routers[index].public_host for index in (1, 2)}
    await wait_until(lambda: list_reachable_nodes(pilot) == expected_hosts)
    assert_best_aggregators([1, 2])
