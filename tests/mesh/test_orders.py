"""Drills and cancellations, also concurrent with updates, merges and failures."""

import pytest

from quakemesh.protocol.certificates import verify_public_certificate
from quakemesh.simulation.scenario import KillFault, PartitionFault, QuakeSpec
from support.mesh.harness import FIRST_P_S, QUAKE, ScriptedCluster


def start_partitioned_quake(heal_s):
    """Return the cluster and the event IDs of the majority (gateway 0) and the minority (gateway 1)."""
    cluster = ScriptedCluster(duration_s=45)
    minority = [*cluster.ordinary_nodes[::2], cluster.gateways[1]]
    cluster.add_fault(PartitionFault(at_s=8, duration_s=heal_s - 8), minority)
    cluster.start_sensors()
    majority_id, minority_id = map(cluster.run_until_warned, cluster.gateways)
    assert majority_id != minority_id
    return cluster, majority_id, minority_id


def test_drill_reaches_every_member_once_and_can_be_cancelled():
    cluster = ScriptedCluster(quakes=())
    cluster.run_until(5)
    for gateway in cluster.gateways:
        cluster.start_drill("drill", gateway)
    cluster.run_for(1)
    cluster.cancel_event("drill")
    cluster.run_until(20)
    for member in cluster.members:
        alerts = [(receipt.alert.status, receipt.alert.drill) for receipt in cluster.list_receipts(member)]
        assert alerts == [("active", True), ("cancelled", True)]


def test_quake_during_a_drill_is_a_separate_warning():
    cluster = ScriptedCluster(duration_s=16)
    cluster.start_sensors()
    cluster.schedule_call(FIRST_P_S - 1, cluster.start_drill, "drill")
    cluster.assert_promises()
    assert cluster.get_warning_counts() == {2}
    assert list(cluster.get_statuses(cluster.gateways[0]).values()) == ["active", "active"]


def test_cancellation_of_an_unknown_event_has_no_effect():
    cluster = ScriptedCluster(duration_s=16)
    cluster.start_sensors()
    cluster.schedule_call(FIRST_P_S - 1, cluster.cancel_event, "unknown")
    cluster.assert_promises()
    assert list(cluster.get_statuses(cluster.gateways[0]).values()) == ["active"]


@pytest.mark.parametrize(("delay_s", "is_leader_killed"), [(0.0, False), (0.37, True), (2.0, False)])
def test_updates_and_later_picks_never_undo_a_cancellation(delay_s, is_leader_killed):
    cluster = ScriptedCluster(duration_s=45)
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(delay_s)
    if is_leader_killed:
        fault = KillFault(at_s=cluster.network.now, duration_s=1, after_sending=("Announcement",))
        cluster.add_fault(fault, cluster.committee[:1])
    cluster.cancel_event(event_id)
    cluster.assert_promises()
    for member in cluster.gateways + cluster.ordinary_nodes:
        assert cluster.get_statuses(member) == {event_id: "cancelled"}


@pytest.mark.parametrize("cancel_s", [14.0, 16.2, 22.0], ids=["before healing", "at healing", "after merge"])
@pytest.mark.parametrize("side", [0, 1], ids=["majority ID", "minority ID"])
def test_cancellation_of_either_id_ends_the_warning_on_both_sides(side, cancel_s):
    cluster, *event_ids = start_partitioned_quake(heal_s=16)
    cluster.schedule_call(cancel_s, cluster.cancel_event, event_ids[side], cluster.gateways[side])
    cluster.assert_promises()
    assert cluster.get_warning_counts() == {1}
    for member in cluster.members:
        assert set(cluster.get_statuses(member).values()) - {"merged"} == {"cancelled"}


def test_side_without_the_committee_gets_a_cancellation_and_a_drill():
    cluster, majority_id, minority_id = start_partitioned_quake(heal_s=30)
    cluster.run_for(2)
    cluster.cancel_event(minority_id, cluster.gateways[1])
    cluster.start_drill("drill", cluster.gateways[1])
    cluster.run_for(3)
    for member in [*cluster.ordinary_nodes[::2], cluster.gateways[1]]:
        assert cluster.get_statuses(member) == {minority_id: "cancelled", "drill": "active"}
    assert cluster.get_statuses(cluster.gateways[0]) == {majority_id: "active"}


@pytest.mark.parametrize("killed_count", [3, 5, 20])
def test_false_alarm_is_cancelled_after_the_committee_is_destroyed(killed_count):
    cluster = ScriptedCluster(duration_s=30)
    cluster.start_sensors()
    killed = cluster.roster.topology.committee_ranking[:killed_count]
    cluster.add_fault(KillFault(at_s=FIRST_P_S + 4), killed)
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.run_until(FIRST_P_S + 8)
    cluster.cancel_event(event_id)
    cluster.run_for(3)
    for member in set(cluster.members).difference(killed):
        assert cluster.get_statuses(member) == {event_id: "cancelled"}
    survivors = [cluster.hosts[node] for node in cluster.nodes if node not in killed]
    assert any(item.is_order for host in survivors for item in host.stored_certificates.values())


def test_new_quake_after_a_cancellation_is_a_new_warning():
    foreshock = QuakeSpec(QUAKE.first_p_s, magnitude=4.0)
    cluster = ScriptedCluster(duration_s=42, quakes=[foreshock, QuakeSpec(FIRST_P_S + 25, magnitude=6.5)])
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(0.5)  # A member that the cancellation reaches first is never warned.
    cluster.cancel_event(event_id)
    cluster.assert_promises()
    assert list(cluster.get_statuses(cluster.gateways[0]).values()) == ["cancelled", "active"]
    assert cluster.get_warning_counts() == {2}


def test_event_that_later_ones_have_moved_to_the_archive_is_cancelled_by_its_merged_id():
    cluster, *event_ids = start_partitioned_quake(heal_s=14)
    for index in range(26):
        cluster.schedule_call(43 + 0.2 * index, cluster.start_drill, f"drill{index}")
    cluster.run_until(50)
    statuses = cluster.get_statuses(cluster.gateways[0])
    survivor_id, merged_id = sorted(event_ids, key=statuses.get)
    cluster.cancel_event(merged_id)
    cluster.run_for(2)
    assert {cluster.get_statuses(member)[survivor_id] for member in cluster.members} == {"cancelled"}


def test_subscriber_can_verify_a_cancellation_after_the_committee_is_revoked():
    cluster = ScriptedCluster(duration_s=45, node_count=14)
    cluster.start_sensors()
    cluster.cancel_event(cluster.run_until_warned(cluster.gateways[0]))
    cluster.run_for(3)
    gateway, now = cluster.get_node(cluster.gateways[0]), cluster.network.now
    cluster.schedule_revocation(set(cluster.committee), now, now + 1)
    cluster.run_for(25)
    (cancellation,) = gateway.list_trusted_certificates()
    assert cancellation.alert.status == "cancelled"
    verify_public_certificate(gateway.chain, cancellation)
