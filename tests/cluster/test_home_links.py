"""The home links and the damage that both simulators share."""

from collections import Counter

import pytest
from msgspec.structs import replace

from quakemesh.mesh.effects import Datagram
from quakemesh.simulation.cluster.nat import AddressTranslator, list_public_addresses
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import HOME_LINKS, KillFault, OfflineFault, load_scenario
from support.mesh.harness import ScriptedCluster

SOCKET_ADDRESSES = [("127.64.0.1", port) for port in (9000, 9001, 9002)]
PUBLIC_ADDRESSES = list_public_addresses(SOCKET_ADDRESSES)


def build_cluster():
    return ScriptedCluster(quakes=(), node_count=30, links=replace(HOME_LINKS, loss=0, dropouts_per_hour=0))


def record_arrival_times(cluster, member):
    """The members are killed, so only the test sends."""
    cluster.run_until(0)
    for host in cluster.hosts:
        host.kill()
    cluster.run_until(40)
    times = []
    cluster.network.receivers[member] = lambda payload, source: times.append(cluster.network.now)
    return times


def send_datagram(cluster, sender, receiver, byte_count=10):
    network = cluster.network
    datagram = Datagram(receiver, network.get_public_address(receiver), bytes(byte_count), "Ping")
    network.transmit_datagram(sender, network.get_local_address(sender), datagram)


def test_roster_lists_only_the_forwarded_homes_as_reachable():
    cluster = build_cluster()
    kinds = cluster.plan.router_kinds
    assert Counter(kinds) == {"forwarded": 3, "cone": 18, "symmetric": 9}
    assert cluster.roster.is_reachable.tolist() == [kind == "forwarded" for kind in kinds] + [True, True]


@pytest.mark.parametrize(("kind", "counts"), [("forwarded", [1, 2]), ("cone", [0, 1]), ("symmetric", [0, 0])])
def test_virtual_home_admits_datagrams_at_its_roster_address_by_its_router(kind, counts):
    cluster = build_cluster()
    home, gateway = cluster.plan.router_kinds.index(kind), cluster.gateways[0]
    times = record_arrival_times(cluster, home)
    for count in counts:
        send_datagram(cluster, gateway, home)
        cluster.run_for(1)
        assert len(times) == count
        send_datagram(cluster, home, gateway)


def test_virtual_uplink_queues_one_second_and_drops_the_rest():
    cluster = build_cluster()
    times = record_arrival_times(cluster, cluster.gateways[0])
    for _ in range(200):
        send_datagram(cluster, 0, cluster.gateways[0], byte_count=1172)
    cluster.run_for(3)
    assert (len(times), cluster.network.drop_counts[0]) == (105, 95)
    assert max(times) == pytest.approx(41.05, abs=0.03)


@pytest.mark.parametrize("kind", ["cone", "symmetric"])
def test_real_home_admits_only_answers(kind):
    kinds = (kind, "forwarded", "forwarded")
    translators = [AddressTranslator(member, item, SOCKET_ADDRESSES) for member, item in enumerate(kinds)]

    def transmit(sender, receiver, address):
        received = []
        datagram = translators[sender].translate_outbound(Datagram(receiver, address, b"data", "Ping"))
        assert datagram.address == SOCKET_ADDRESSES[receiver]
        translators[receiver].receive_datagram(
            lambda *arguments: received.append(arguments), datagram.payload, SOCKET_ADDRESSES[sender]
        )
        return received

    assert transmit(1, 0, PUBLIC_ADDRESSES[0]) == []
    ((_, source),) = transmit(0, 1, PUBLIC_ADDRESSES[1])
    assert (source == PUBLIC_ADDRESSES[0]) == (kind == "cone")
    assert transmit(1, 0, source) == [(b"data", PUBLIC_ADDRESSES[1])]
    assert transmit(2, 0, source) == []


@pytest.mark.parametrize("seed", range(4))
def test_disaster_fails_sites_with_the_s_wave_and_returns_them_in_waves(seed):
    scenario = load_scenario("disaster")
    plan = Plan(RunSettings(scenario, 200, "citywide", seed))
    specs = {member: fault.spec for fault in plan.faults if not fault.is_dropout for member in fault.members}
    nodes = [member for member in specs if member < plan.node_count]
    assert scenario.links == HOME_LINKS
    assert 0.3 <= len(nodes) / plan.node_count <= 0.75
    assert len(specs.keys() & set(plan.roster.initial_epoch.members)) >= 3
    assert specs.keys() - set(nodes) == {plan.roster.gateway_indexes[0], plan.catalog}
    assert {type(specs[node]) for node in nodes} == {KillFault, OfflineFault}
    s_arrivals_s = plan.world.compute_shaking(0)[1]
    assert all(abs(specs[node].at_s - s_arrivals_s[node]) < 0.25 for node in nodes)
    return_times_s = {round(spec.at_s + spec.duration_s, 3) for spec in specs.values()}
    assert return_times_s == set(scenario.damage.return_times_s)
