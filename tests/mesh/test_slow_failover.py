"""A failover takes several timeouts in a row, and each grows with the round trip and the CPU's lag."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.timeliness import check_timeliness
from quakemesh.simulation.scenario import KillFault, PartitionFault
from quakemesh.simulation.virtual.cpu import Hardware
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, Signers

IS_LATE = pytest.mark.xfail(reason="a failover needs several timeouts", raises=AssertionError, strict=True)


@pytest.mark.parametrize("round_trip_ms", [80, 180, 300])
def test_alert_is_in_time_without_the_committee_on_slow_links(round_trip_ms):
    cluster = ScriptedCluster(node_count=30, links=replace(LINKS, round_trip_ms=round_trip_ms))
    cluster.add_fault(KillFault(at_s=FIRST_P_S + 0.5), cluster.committee[:3])
    cluster.start_sensors()
    cluster.assert_promises()


def test_timeout_on_a_slow_link_takes_two_round_trips_and_four_attempts():
    cluster = ScriptedCluster(quakes=(), links=replace(LINKS, round_trip_ms=300, jitter_ms=0, loss=0))
    cluster.run_until(8)
    node, peer = cluster.get_node(cluster.committee[0]), cluster.ordinary_nodes[0]
    cluster.hosts[peer].kill()
    datagrams = cluster.record_datagrams(node.node_index)

    def send_probe(node, now):
        node._begin_input(now)
        node._channel.send_probe(peer)
        return node._finish_input()

    cluster.hosts[node.node_index].apply_input(send_probe)
    cluster.run_for(0.8)
    assert not node._detector.is_suspected(peer)
    cluster.run_for(0.1)
    assert node._detector.is_suspected(peer)
    assert sum(datagram.peer == peer for datagram in datagrams) == 4


@pytest.mark.parametrize("slowdown", [1, pytest.param(16, marks=IS_LATE)])
def test_both_sides_of_a_partition_are_warned_in_time_on_one_shared_core(slowdown):
    cluster = ScriptedCluster(node_count=30, hardware=Hardware(32, slowdown))
    cluster.add_fault(PartitionFault(at_s=FIRST_P_S - 0.1), cluster.nodes[::2])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 4)
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("slowdown", [5, pytest.param(40, marks=IS_LATE)])
def test_both_sides_of_a_fresh_partition_alert_in_time_on_weak_boards(slowdown):
    links = replace(LINKS, loss=0.05)
    cluster = ScriptedCluster(node_count=60, seed=10, links=links, hardware=Hardware(1, slowdown))
    cluster.add_fault(PartitionFault(at_s=FIRST_P_S), [*cluster.nodes[::3], cluster.gateways[1]])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 5)
    assert check_timeliness(GroundTruth(cluster.history)).violations == []


@pytest.mark.parametrize(("slowdown", "seed_count"), [(1, 1), (6, 1), pytest.param(6, 24, marks=IS_LATE)])
def test_last_node_is_warned_soon_after_the_first_without_the_committee_on_one_shared_core(
    slowdown, seed_count
):
    for seed in range(1, seed_count + 1):
        cluster = ScriptedCluster(30, node_count=30, seed=seed, hardware=Hardware(32, slowdown))
        cluster.add_fault(KillFault(at_s=FIRST_P_S), cluster.committee)
        cluster.start_sensors()
        cluster.run_until_warned(cluster.gateways[0])
        cluster.run_for(1)
        assert cluster.get_warning_counts(set(cluster.nodes) - set(cluster.committee)) == {1}


@pytest.mark.parametrize(("killed_count", "warning_count"), [(3, 1), (2, 0)])
def test_starved_node_does_not_wait_for_its_stretched_timeout(killed_count, warning_count):
    cluster = ScriptedCluster(quakes=(), links=replace(LINKS, loss=0))
    keys, aggregator = Signers(cluster), Impostor(cluster, cluster.list_holders("aggregator")[0])
    node = next(node for node in cluster.ordinary_nodes if node not in keys.members)
    cluster.add_fault(KillFault(at_s=5), cluster.committee[:killed_count])

    def run_with_lag(duration_s):
        for _ in range(round(duration_s / 0.02)):
            cluster.run_for(0.02)
            cluster.hosts[node].apply_input(MeshNode.run_timers)
            cluster.get_node(node)._detector.health.add_lag(0.4)

    cluster.run_until(8)
    run_with_lag(1)
    assert cluster.get_node(node)._detector.health.timeout_s > 3
    aggregator.send_message([node], Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert())))
    run_with_lag(1.2)
    assert cluster.get_warning_counts([node]) == {warning_count}
