"""The committee has a majority only while the links of some flapping members are up."""

import random
from functools import partial

import pytest
from msgspec.structs import replace

from quakemesh.protocol.messages import Announcement, Role
from quakemesh.simulation.scenario import KillFault
from quakemesh.simulation.virtual.network import Anomalies, Impairment
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, Signers

DURATION_S = FIRST_P_S + 8


def run_flapping_committee(seed):
    """Return the kinds of violation with two dead members and three flapping ones."""
    rng = random.Random(seed)
    members = rng.sample(ScriptedCluster(node_count=30, seed=2).committee, 5)
    impairments = tuple(
        Impairment(
            member, "flapping", rng.uniform(6, FIRST_P_S), DURATION_S, rng.choice([0.2, 0.4, 0.5, 0.7])
        )
        for member in members[2:]
    )
    cluster = ScriptedCluster(DURATION_S, node_count=30, seed=2, anomalies=Anomalies(impairments=impairments))
    cluster.add_fault(KillFault(at_s=6), members[:2])
    cluster.start_sensors()
    return {violation.kind for violation in cluster.run_to_convergence().violations}


def test_standbys_alert_in_place_of_flapping_members():
    assert sum("late_alert" in run_flapping_committee(seed) for seed in range(10)) <= 1


@pytest.mark.parametrize("seed", [7, 13, 29, 31, 39])
def test_flapping_members_break_no_promise(seed):
    assert run_flapping_committee(seed) == set()


@pytest.mark.parametrize(("claiming_count", "warning_count"), [(2, 0), (3, 1)])
def test_emergency_certificate_warns_only_if_most_members_lack_a_majority(claiming_count, warning_count):
    cluster = ScriptedCluster(quakes=())
    keys, aggregator = Signers(cluster), Impostor(cluster, cluster.list_holders("aggregator")[0])
    node = next(node for node in cluster.ordinary_nodes if node not in keys.members)
    members = [Impostor(cluster, member) for member in cluster.committee]
    for member in members[:claiming_count]:
        member.lacks_majority = True
    cluster.run_until(8)
    aggregator.send_message([node], Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert())))
    cluster.run_until(12)
    assert cluster.get_warning_counts([node]) == {warning_count}


@pytest.mark.parametrize("seed", range(6))
def test_members_that_use_relays_do_not_count_as_flapping(seed):
    """All links within the committee fail, and two leaders crash as they send their first request."""
    cluster = ScriptedCluster(node_count=30, seed=2)
    cluster.network.rng.seed(seed)
    crashed_members = []

    def crash_leader(member, datagram):
        if datagram.message_type == "Accept" and len(crashed_members) < 2:
            crashed_members.append(member)
            cluster.hosts[member].kill()

    for member in cluster.committee:
        cluster.hosts[member].send_hooks.append(partial(crash_leader, member))
    cluster.schedule_call(FIRST_P_S + 0.8, cluster.cut_links, cluster.committee, cluster.committee)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    assert len(crashed_members) == 2
    assert cluster.sum_counters()["ballots.emergency"] == 0


def test_emergency_certificate_of_an_aggregator_warns_once_the_majority_is_lost_again():
    cluster = ScriptedCluster(quakes=())
    keys, aggregator = Signers(cluster), Impostor(cluster, cluster.list_holders("aggregator")[0])
    node = next(node for node in cluster.ordinary_nodes if node not in keys.members)
    cluster.run_until(8)
    aggregator.send_message([node], Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert())))
    cluster.add_fault(KillFault(at_s=12), cluster.committee[:3])
    cluster.run_until(12)
    assert cluster.get_warning_counts([node]) == {0}
    cluster.run_until(14)
    assert cluster.get_warning_counts([node]) == {1}


def test_emergency_leader_that_loses_two_members_keeps_its_turn():
    cluster = ScriptedCluster(node_count=30, seed=2)
    leader, *standbys = cluster.roster.topology.committee_ranking[5:10]
    cluster.add_fault(KillFault(at_s=FIRST_P_S + 0.9), cluster.committee)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S)
    while not cluster.get_node(leader).counters["ballots.emergency"]:
        assert cluster.network.now < DURATION_S
        cluster.run_for(0.001)
    cluster.add_fault(KillFault(at_s=(loss_time_s := cluster.network.now)), standbys[:2])
    cluster.run_until_warned(leader)
    assert cluster.network.now - loss_time_s < 0.42


@pytest.mark.parametrize("loss_times_s", [[FIRST_P_S - 0.5], [FIRST_P_S - 4, FIRST_P_S - 0.5]])
def test_emergency_leader_that_loses_a_member_between_quakes_keeps_its_turn(loss_times_s):
    cluster = ScriptedCluster(node_count=20, links=replace(LINKS, round_trip_ms=150))
    cluster.add_fault(KillFault(at_s=3), cluster.committee)
    for index, loss_time_s in enumerate(loss_times_s):
        cluster.add_fault(KillFault(at_s=loss_time_s), [cluster.roster.topology.committee_ranking[9 + index]])
    cluster.start_sensors()
    cluster.assert_promises()
