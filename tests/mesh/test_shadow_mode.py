"""Members whose roster lacks the latest change of mode."""

import pytest

from quakemesh.protocol.messages import Announcement, Role
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.protocol.roster_header import RosterTimeline
from support.mesh.harness import FIRST_P_S, ScriptedCluster
from support.mesh.impostor import Impostor


def publish_mode_change(cluster, members):
    previous, now = cluster.get_node(members[0]).roster, cluster.wall_time
    data = build_roster(
        cluster.plan.derive_key("network"),
        list(map(previous.get_member, cluster.members)),
        previous.version + 1,
        previous.initial_epoch,
        is_shadow_mode=not previous.is_shadow_mode,
        timeline=RosterTimeline(now, (), (*previous.timeline.mode_change_times, now)),
    )
    for member in members:
        cluster.hosts[member].replace_roster(Roster(data, cluster.plan.network_key))


@pytest.mark.parametrize("role", ["ordinary", "aggregator", "committee", "gateway"])
def test_member_that_missed_the_start_of_shadow_mode_delivers_only_with_the_new_roster(role):
    cluster = ScriptedCluster(duration_s=45, node_count=20)
    member = cluster.gateways[0] if role == "gateway" else cluster.plan.roles.index(role)
    cluster.run_until(4)
    (host := cluster.hosts[member]).kill()
    publish_mode_change(cluster, [other for other in cluster.members if other != member])
    cluster.start_sensors(set(cluster.nodes) - {member})
    cluster.run_until(FIRST_P_S + 10)
    host.installs_peer_rosters = False
    host.start()
    cluster.run_for(5)
    assert cluster.list_receipts(member) == []
    cluster.start_drill("drill", cluster.gateways[1])
    assert cluster.run_until_warned(member) == "drill"
    host.replace_roster(cluster.get_node(cluster.gateways[1]).roster)
    cluster.run_for(5)
    assert cluster.get_warning_counts() == {2}


def test_peers_that_missed_the_end_of_shadow_mode_withhold_no_warning():
    cluster = ScriptedCluster(node_count=20)
    cluster.block_roster_exchange()
    cluster.schedule_call(4, publish_mode_change, cluster, cluster.members)
    cluster.schedule_call(6, publish_mode_change, cluster, cluster.ordinary_nodes)
    cluster.start_sensors()
    cluster.assert_promises()


def test_false_claim_of_shadow_mode_withholds_no_warning():
    cluster = ScriptedCluster(node_count=20)
    victim, impostor = cluster.ordinary_nodes[0], Impostor(cluster, cluster.ordinary_nodes[1])
    cluster.schedule_call(4, cluster.hosts[victim].kill)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 4)
    cluster.hosts[victim].start()
    (certificate,) = cluster.get_node(cluster.gateways[0]).list_trusted_certificates()
    impostor.send_message([victim], Announcement(Role.MEMBER, certificate, withholding_cause=9))
    cluster.run_for(3)
    assert cluster.get_warning_counts([victim]) == {1}
