"""The committee signs what a receiver that missed earlier versions or rosters cannot know."""

import pytest

from quakemesh.protocol.issues import list_earlier_issues
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.protocol.roster_header import RosterTimeline
from quakemesh.warning.policy import AppliedState, Position, plan_actions
from support.mesh.harness import FIRST_P_S, ScriptedCluster


def publish_modes(cluster, members, change_ages_s):
    """The network began live, and changed its mode `change_ages_s` ago."""
    previous = cluster.get_node(members[0]).roster
    change_times = tuple(cluster.wall_time - age_s for age_s in change_ages_s)
    data = build_roster(
        cluster.plan.derive_key("network"),
        list(map(previous.get_member, cluster.members)),
        previous.version + 1,
        previous.initial_epoch,
        is_shadow_mode=len(change_times) % 2 == 1,
        timeline=RosterTimeline(change_times[-1], (), change_times),
    )
    for member in members:
        cluster.hosts[member].replace_roster(Roster(data, cluster.plan.network_key))


def get_alert(cluster, member):
    (certificate,) = cluster.get_node(member).list_trusted_certificates()
    return certificate.alert


@pytest.mark.parametrize(
    ("change_ages_s", "is_shadow"),
    [((100,), True), ((100, 50), False), ((100, -3600), False)],
    ids=["shadow", "live again", "live, published with a fast clock"],
)
def test_member_with_an_outdated_roster_gets_the_committees_mode(change_ages_s, is_shadow):
    cluster = ScriptedCluster(node_count=20)
    member = cluster.ordinary_nodes[0]
    cluster.hosts[member].installs_peer_rosters = False
    cluster.run_until(2)
    publish_modes(cluster, [other for other in cluster.members if other != member], change_ages_s)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 6)
    assert get_alert(cluster, member).is_shadow == is_shadow


@pytest.mark.parametrize("is_shadow", [False, True])
def test_cancellation_keeps_the_mode_of_the_quake_and_names_its_earlier_versions(is_shadow):
    cluster = ScriptedCluster(node_count=20)
    gateway = cluster.gateways[0]
    cluster.run_until(2)
    publish_modes(cluster, cluster.members, (200,) if is_shadow else (200, 100))
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 6)
    publish_modes(cluster, cluster.members, (200, 1) if is_shadow else (200, 100, 1))
    first = cluster.list_receipts(gateway)[0].alert
    cluster.cancel_event(first.event_id, gateway)
    cluster.run_for(3)
    alert = get_alert(cluster, gateway)
    assert (alert.status, alert.is_shadow) == ("cancelled", is_shadow)
    versions = {receipt.alert.version for receipt in cluster.list_receipts(gateway)} - {alert.version}
    assert len(versions) > 1 and versions <= {issue.version for issue in list_earlier_issues(alert)}
    assert alert.first_issue.version == first.version


@pytest.mark.parametrize("role", ["ordinary", "aggregator", "committee", "gateway"])
def test_member_that_was_down_at_the_start_of_shadow_mode_gets_the_signed_mode(role):
    cluster = ScriptedCluster(duration_s=45, node_count=20)
    member = cluster.gateways[0] if role == "gateway" else cluster.plan.roles.index(role)
    cluster.run_until(4)
    (host := cluster.hosts[member]).kill()
    publish_modes(cluster, [other for other in cluster.members if other != member], (0,))
    cluster.start_sensors(set(cluster.nodes) - {member})
    cluster.run_until(FIRST_P_S + 10)
    host.installs_peer_rosters = False
    host.start()
    cluster.run_for(5)
    assert get_alert(cluster, member).is_shadow
    cluster.start_drill("drill", cluster.gateways[1])
    cluster.run_for(3)
    alerts = [certificate.alert for certificate in cluster.get_node(member).list_trusted_certificates()]
    assert [alert.is_shadow for alert in alerts if alert.drill] == [False]


def test_leader_that_missed_the_end_of_shadow_mode_silences_no_warning():
    cluster = ScriptedCluster(node_count=20)
    cluster.block_roster_exchange()
    cluster.run_until(2)
    publish_modes(cluster, cluster.members, (100,))
    cluster.run_until(5)
    leader = cluster.get_node(cluster.gateways[0]).chain.current.members[0]
    publish_modes(cluster, [member for member in cluster.members if member != leader], (100, 1))
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 3)
    assert not get_alert(cluster, cluster.gateways[0]).is_shadow


def record_states(cluster, member):
    """Return a list that receives the states that the member's siren or gateway would get."""

    def finish_input():
        states.extend((effects := finish()).warnings)
        return effects

    node = cluster.get_node(member)
    states, finish, node._finish_input = [], node._finish_input, finish_input
    return states


@pytest.mark.parametrize("publication_s", [3, FIRST_P_S + 6], ids=["before the alert", "after it"])
def test_committee_that_missed_the_end_of_shadow_mode_silences_no_member_that_knows_it(publication_s):
    cluster = ScriptedCluster(node_count=20)
    cluster.block_roster_exchange()
    cluster.run_until(2)
    states = record_states(cluster, member := cluster.ordinary_nodes[0])
    publish_modes(cluster, cluster.members, (100,))
    cluster.start_sensors()
    cluster.run_until(publication_s)
    publish_modes(cluster, [member], (100 + publication_s - 2, publication_s - 2))
    cluster.run_until(FIRST_P_S + 7)
    alert = get_alert(cluster, member)
    position = Position(alert.solution.latitude, alert.solution.longitude)
    assert alert.is_shadow
    assert (
        plan_actions(states[-1], AppliedState(), position, cluster.read_clock().monotonic)[0].kind == "sound"
    )


@pytest.mark.parametrize("case", ["missed the return to shadow mode", "went live after the quake"])
def test_roster_that_proves_nothing_releases_no_shadow_alert(case):
    cluster = ScriptedCluster(node_count=20)
    cluster.block_roster_exchange()
    cluster.run_until(2)
    states = record_states(cluster, member := cluster.ordinary_nodes[0])
    publish_modes(cluster, cluster.members, (300, 200))
    is_outdated = case == "missed the return to shadow mode"
    publish_modes(
        cluster, [item for item in cluster.members if item != member or not is_outdated], (300, 200, 100)
    )
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 6)
    if not is_outdated:
        publish_modes(cluster, [member], (300, 200, 100, 0))
    assert states and all(state.is_shadow for state in states)
