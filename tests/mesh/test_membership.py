"""The committee replaces failed members, and every member follows the chain of epochs."""

import pytest
from msgspec.structs import replace

from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.timeliness import check_timeliness
from quakemesh.simulation.scenario import KillFault, OfflineFault, PartitionFault, QuakeSpec
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster

NODE_COUNT = 20


def get_epochs(cluster):
    return {host.node.chain.current for host in cluster.hosts if host.node}


def test_member_is_replaced_after_a_long_outage_but_not_after_a_short_one():
    cluster = ScriptedCluster(100, [QuakeSpec(95, magnitude=5.5)], node_count=NODE_COUNT)
    leader, *others = cluster.committee
    cluster.add_fault(KillFault(at_s=5, duration_s=80, disk="wiped"), [leader])
    cluster.add_fault(KillFault(at_s=5, duration_s=45), others[:1])
    cluster.start_sensors()
    cluster.assert_promises()
    (epoch,) = get_epochs(cluster)
    assert (epoch.number, len(epoch.members)) == (1, 5)
    assert set(epoch.members) & set(cluster.committee) == set(others)
    assert cluster.get_warning_counts() == {1}


def test_members_that_missed_six_epochs_verify_an_alert_of_an_entirely_new_committee():
    cluster = ScriptedCluster(225, [QuakeSpec(220, magnitude=5.5)], node_count=NODE_COUNT)
    node = next(
        node for node in cluster.roster.topology.committee_ranking[::-1] if node in cluster.ordinary_nodes
    )
    absent_members = [cluster.gateways[0], node]
    cluster.add_fault(OfflineFault(at_s=4, duration_s=216), absent_members)
    cluster.start_sensors()
    for time_s in (5, 75, 145):
        cluster.run_until(time_s)
        epoch = cluster.get_node(cluster.gateways[1]).chain.current
        cluster.add_fault(KillFault(at_s=time_s), epoch.members[:2])
    cluster.run_until(219)
    assert [cluster.get_node(member).chain.current.number for member in absent_members] == [0, 0]
    cluster.run_until(224)
    (epoch,) = get_epochs(cluster)
    assert epoch.number == 6
    assert not set(epoch.members) & set(cluster.committee)
    assert cluster.get_warning_counts(absent_members) == {1}
    cluster.restart_member(node)
    assert cluster.get_node(node).chain.current == epoch


@pytest.mark.parametrize(
    ("message_type", "sent_count"),
    [("AcceptReconfiguration", 1), ("AcceptReconfiguration", 3), ("EpochUpdate", 1)],
)
def test_chain_does_not_fork_when_the_leader_is_paused_during_a_change(message_type, sent_count):
    cluster = ScriptedCluster(100, quakes=(), node_count=NODE_COUNT)
    leader, failed_member = cluster.hosts[cluster.committee[0]], cluster.hosts[cluster.committee[-1]]
    datagrams = cluster.record_datagrams(cluster.committee[0])

    def pause_leader(_datagram):
        if sum(datagram.message_type == message_type for datagram in datagrams) == sent_count:
            leader.send_hooks.clear()
            leader.pause()
            # Its return removes the reason for the change, so only the votes cast can carry it over.
            failed_member.start()
            cluster.schedule_call(cluster.network.now + 10, leader.resume)

    cluster.schedule_call(5, failed_member.kill)
    cluster.schedule_call(60, leader.send_hooks.append, pause_leader)
    cluster.run_until(95)
    cluster.start_drill("drill")
    cluster.run_until(100)
    assert leader.send_hooks == []
    assert [epoch.number for epoch in get_epochs(cluster)] == [1]
    assert cluster.get_warning_counts() == {1}


def test_only_the_side_with_the_majority_changes_the_epoch():
    cluster = ScriptedCluster(110, quakes=(), node_count=NODE_COUNT)
    minority = [*cluster.committee[:2], *cluster.ordinary_nodes[::2]]
    cluster.add_fault(PartitionFault(at_s=5, duration_s=80), minority)
    cluster.run_until(84)
    assert {cluster.get_node(node).chain.current.number for node in minority} == {0}
    cluster.run_until(110)
    (epoch,) = get_epochs(cluster)
    assert epoch.number == 2
    assert not set(epoch.members) & set(minority)


def test_members_that_missed_a_live_alert_and_two_epochs_are_still_warned():
    cluster = ScriptedCluster(90, [QuakeSpec(55, magnitude=4.5)], node_count=NODE_COUNT)
    absent_members = [cluster.gateways[0]]
    cluster.add_fault(KillFault(at_s=10), cluster.committee[-2:])
    cluster.add_fault(OfflineFault(at_s=50, duration_s=30), absent_members)
    cluster.start_sensors()
    cluster.run_until(69)
    assert {epoch.number for epoch in get_epochs(cluster)} == {0}
    cluster.run_until(84)
    assert {epoch.number for epoch in get_epochs(cluster)} >= {2}
    assert cluster.get_warning_counts(cluster.gateways) == {1}
    assert len(cluster.get_event_ids()) == 1


def test_revoked_member_is_replaced_although_it_keeps_running():
    cluster = ScriptedCluster(90, [QuakeSpec(85, magnitude=5.5)], node_count=NODE_COUNT)
    cluster.schedule_revocation({cluster.committee[0]}, start_s=5, end_s=10)
    cluster.start_sensors()
    cluster.run_until(90)
    assert cluster.committee[0] not in cluster.get_node(cluster.gateways[0]).chain.current.members
    assert cluster.get_warning_counts(set(cluster.members) - {cluster.committee[0]}) == {1}


def test_gateways_accept_the_alert_of_a_committee_that_has_not_learned_of_a_revocation():
    cluster = ScriptedCluster(duration_s=16)
    cluster.block_roster_exchange()
    roster = cluster.build_next_roster(revoked={cluster.committee[0]})
    for gateway in cluster.gateways:
        cluster.schedule_call(8, cluster.hosts[gateway].replace_roster, roster)
    cluster.start_sensors()
    cluster.assert_promises()
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("delay_s", [0.3, 0.7])
def test_roster_update_at_every_member_during_a_quake_does_not_delay_the_alert(delay_s):
    cluster = ScriptedCluster(duration_s=15)
    cluster.schedule_revocation(set(), FIRST_P_S + delay_s, FIRST_P_S + delay_s + 0.01)
    cluster.start_sensors()
    cluster.assert_promises()
    assert cluster.get_warning_counts() == {1}


def test_member_with_a_reused_index_is_warned_by_peers_that_knew_its_former_owner():
    cluster = ScriptedCluster(node_count=14, layout="district")
    node, key = cluster.ordinary_nodes[0], cluster.plan.derive_key("new owner")
    members = list(map(cluster.roster.get_member, cluster.members))
    members[node] = replace(members[node], public_key=bytes(key.verify_key))
    roster = cluster.build_roster(members, version=2)
    cluster.run_until(8)
    cluster.hosts[node].kill()
    for host in cluster.hosts:
        host.replace_roster(roster)
    cluster.hosts[node]._key = key
    cluster.hosts[node].start()
    cluster.start_sensors()
    cluster.run_until(16)
    assert cluster.get_warning_counts() == {1}
    assert cluster.sum_counters()["dropped.unauthenticated"] == 0


def test_appointed_committee_gets_its_roster_straight_from_the_first_holder():
    cluster = ScriptedCluster(70, (), node_count=24, links=replace(LINKS, round_trip_ms=250, loss=0))
    cluster.run_until(60)
    cluster.reset_committee(committee := cluster.ordinary_nodes[:5])
    cluster.run_for(0.75)
    assert {cluster.get_node(member).roster.version for member in committee} == {2}


@pytest.mark.parametrize(("rank", "round_trip_count"), [(0, 5), (1, 4)])
def test_appointed_member_without_the_roster_delays_the_ballot_by_no_timeout(rank, round_trip_count):
    """The roster takes 2.5 round trips, and the promises one. A member that misses its turn adds one."""
    cluster = ScriptedCluster(quakes=(), node_count=24, links=replace(LINKS, round_trip_ms=250, loss=0))
    committee = cluster.ordinary_nodes[:5]
    cluster.hosts[committee[rank]].installs_peer_rosters = False
    cluster.run_until(10)
    datagrams = cluster.record_datagrams(committee[1 - rank])
    cluster.reset_committee(committee)
    cluster.run_for(round_trip_count * 0.25)
    assert "Lead" in {datagram.message_type for datagram in datagrams}


FIRST_MEMBER_LACKS_ROSTER = pytest.mark.xfail(
    reason="the old committee has stopped, and the second member takes its turn one round trip later",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("delay_s", [-5, 0.5])
def test_alert_is_in_time_when_a_lost_committee_is_reset_on_slow_links(delay_s):
    assert list_violations_after_reset(delay_s, is_roster_lost=False) == []


@FIRST_MEMBER_LACKS_ROSTER
def test_alert_is_in_time_whenever_a_reset_misses_the_first_member():
    delays_s = (0.2, 0.3, 0.4, 0.5, 0.6, 0.7)
    assert not any(list_violations_after_reset(delay_s, is_roster_lost=True) for delay_s in delays_s)


def list_violations_after_reset(delay_s, is_roster_lost):
    cluster = ScriptedCluster(node_count=24, links=replace(LINKS, round_trip_ms=250))
    cluster.hosts[cluster.ordinary_nodes[0]].installs_peer_rosters = not is_roster_lost
    cluster.add_fault(KillFault(at_s=3), cluster.committee[:3])
    cluster.schedule_call(FIRST_P_S + delay_s, cluster.reset_committee, cluster.ordinary_nodes[:5])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 5)
    return check_timeliness(GroundTruth(cluster.history)).violations
