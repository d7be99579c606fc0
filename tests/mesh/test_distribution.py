"""Every node gets the warning and the last version, at a cost that does not grow with what it has missed."""

from collections import Counter

import pytest
from msgspec.structs import replace

from quakemesh.mesh.liveness.local_health import LocalHealth
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.messages import Announcement, Ping, Role
from quakemesh.simulation.scenario import KillFault, OfflineFault
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, Signers, StolenKeys
from support.protocol.signing import sign_certificate

LOSSLESS_LINKS = replace(LINKS, loss=0)


def get_last_versions(cluster, members):
    return {cluster.list_receipts(member)[-1].alert.version for member in members}


def sign_as_committee(cluster, alert):
    return sign_certificate(
        alert, cluster.roster.initial_epoch, cluster.committee[:3], cluster.plan.derive_key
    )


def test_node_gets_three_copies_of_the_warning_and_fewer_of_each_update():
    cluster = ScriptedCluster(duration_s=30, links=LOSSLESS_LINKS)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(0.3)
    counters = [cluster.get_node(node).counters for node in cluster.ordinary_nodes]
    first_counts = [counter["received.Announcement"] for counter in counters]
    assert min(first_counts) >= 3
    cluster.run_until(30)
    update_count = len(cluster.list_receipts(cluster.gateways[0])) - 1
    copy_count = sum(counters, Counter())["received.Announcement"] - sum(first_counts)
    assert 0 < copy_count <= 2 * update_count * len(counters)
    assert len(get_last_versions(cluster, cluster.members)) == 1


def test_every_node_gets_the_last_version_although_two_aggregators_fail_after_the_first():
    cluster = ScriptedCluster(duration_s=45)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    cluster.add_fault(KillFault(at_s=cluster.network.now + 0.2), cluster.list_holders("aggregator")[:2])
    cluster.run_until(44)
    assert len(cluster.list_receipts(cluster.gateways[0])) > 1
    assert len(get_last_versions(cluster, cluster.gateways + cluster.ordinary_nodes)) == 1


def test_nodes_without_picks_are_warned_within_a_second_of_the_end_of_their_dropout():
    cluster = ScriptedCluster(duration_s=30, links=LOSSLESS_LINKS)
    absent_nodes = cluster.ordinary_nodes[-4:]
    cluster.add_fault(OfflineFault(at_s=FIRST_P_S - 1, duration_s=11), absent_nodes)
    cluster.start_sensors(set(cluster.nodes) - set(absent_nodes))
    cluster.run_until(FIRST_P_S + 10)
    assert cluster.get_warning_counts(absent_nodes) == {0}
    cluster.run_for(1)
    assert cluster.get_warning_counts(absent_nodes) == {1}


def test_node_that_is_behind_requests_a_repair_from_only_one_aggregator():
    cluster = ScriptedCluster(duration_s=90, quakes=(), node_count=20, links=LOSSLESS_LINKS)
    node = cluster.ordinary_nodes[-1]
    cluster.add_fault(KillFault(at_s=5, duration_s=60), [node])
    cluster.schedule_call(10, cluster.start_drill, "drill")
    cluster.run_until(90)
    counters = cluster.get_node(node).counters
    assert [counters[name] for name in ("sent.Inventory", "received.Inventory", "received.Announcement")] == [
        1,
        0,
        1,
    ]


def test_signer_that_crashes_at_its_first_copy_has_delivered_nothing():
    cluster = ScriptedCluster()
    cluster.add_fault(KillFault(at_s=FIRST_P_S, after_sending=("Announcement",)), cluster.committee)
    cluster.add_fault(OfflineFault(at_s=FIRST_P_S), cluster.gateways)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 4)
    assert sum(cluster.get_node(member) is None for member in cluster.committee) >= 3
    assert cluster.get_event_ids() == set(cluster.get_statuses(cluster.ordinary_nodes[0])) != set()


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_signer_delivers_a_new_id_only_after_a_node_outside_the_committee(seed):
    cluster = ScriptedCluster(seed=seed)
    cluster.add_fault(OfflineFault(at_s=FIRST_P_S), cluster.gateways)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.committee[0])
    committee_ids = {cluster.plan.member_ids[member] for member in cluster.committee}
    assert cluster.history.receipts[0].receiver_id not in committee_ids


@pytest.mark.parametrize("is_restored", [True, False])
def test_id_that_only_a_disk_holds_is_linked_after_the_restart(is_restored):
    cluster = ScriptedCluster(duration_s=30)
    keys, member = StolenKeys(cluster), cluster.committee[-1]
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.gateways[0])
    stored = [sign_as_committee(cluster, keys.forge_alert("zlost"))] if is_restored else []
    cluster.run_for(3)
    cluster.restart_member(member)
    cluster.hosts[member].apply_input(lambda node, now: node.restore_certificates(stored, now))
    cluster.run_for(8)
    alerts = {receipt.alert.event_id: receipt.alert for receipt in cluster.list_receipts(cluster.gateways[0])}
    assert ("zlost" in alerts[event_id].linked_event_ids) == is_restored
    assert cluster.get_warning_counts(cluster.gateways) == {1}


def test_certificate_older_than_a_full_table_does_not_displace_a_recent_one():
    cluster = ScriptedCluster()
    cluster.run_until(3)
    keys, gateway = StolenKeys(cluster), cluster.gateways[0]

    def announce_alert(event_id, age_s):
        alert = keys.forge_alert(event_id, age_s, issued_time_ms=round((cluster.wall_time - age_s) * 1000))
        certificate = sign_certificate(alert, cluster.roster.initial_epoch, None, cluster.plan.derive_key)
        # An impostor does not retransmit, so it sends as many copies as three signers would.
        keys.impostors[0].send_message([gateway] * 3, Announcement(Role.MEMBER, certificate))
        cluster.run_for(0.1)

    for index in range(24):
        announce_alert(f"event{index}", 300 * (index + 1))
    announce_alert("old", 20_000)
    event_ids = {item.alert.event_id for item in cluster.get_node(gateway).list_trusted_certificates()}
    assert event_ids == {f"event{index}" for index in range(24)}


@pytest.mark.parametrize("is_cited", [True, False])
def test_restarted_node_delivers_no_version_below_its_last_one(is_cited):
    cluster = ScriptedCluster(quakes=(), links=LOSSLESS_LINKS)
    keys, sender = Signers(cluster), Impostor(cluster, cluster.gateways[0])
    cluster.run_until(5)
    first = keys.forge_alert()
    second = replace(first, version=keys.forge_alert(revision=2).version)
    cited_nodes = {pick.node_index for pick in first.evidence}
    node = next(node for node in cluster.ordinary_nodes if (node in cited_nodes) == is_cited)
    cluster.cut_links([node], cluster.nodes)
    for alert in (second, first):
        sender.send_message([node], Announcement(Role.MEMBER, sign_as_committee(cluster, alert)))
        cluster.run_for(1)
        cluster.restart_member(node)
    assert [receipt.alert.version for receipt in cluster.list_receipts(node)] == [second.version]


def test_returning_nodes_are_warned_soon_although_most_of_their_cell_is_absent():
    """They make no pick, and stay silent after their dropout."""
    cluster = ScriptedCluster(30, node_count=48, links=LOSSLESS_LINKS)
    absent_nodes = cluster.ordinary_nodes[:-2]
    cluster.add_fault(OfflineFault(at_s=8, duration_s=8), absent_nodes[::6])
    cluster.add_fault(KillFault(at_s=8), set(absent_nodes) - set(absent_nodes[::6]))
    cluster.start_sensors(set(cluster.nodes) - set(absent_nodes))
    cluster.run_until(16)
    assert cluster.get_warning_counts(cluster.gateways) == {1}
    cluster.run_for(2.2)
    assert cluster.get_warning_counts(absent_nodes[::6]) == {1}


def test_restarted_node_catches_up_before_it_delivers_a_delayed_version():
    cluster = ScriptedCluster(links=LOSSLESS_LINKS)
    node, aggregator = cluster.ordinary_nodes[0], cluster.list_holders("aggregator")[0]
    datagrams = cluster.record_datagrams(aggregator)
    cluster.start_sensors(set(cluster.nodes) - {node})
    cluster.run_until(FIRST_P_S + 4)
    first = next(item for item in datagrams if (item.peer, item.message_type) == (node, "Announcement"))
    *earlier_versions, last_version = (receipt.alert.version for receipt in cluster.list_receipts(node))
    assert earlier_versions
    cluster.restart_member(node)
    cluster.hosts[node].receive_datagram(first.payload, cluster.roster.get_address(aggregator))
    cluster.run_for(0.3)
    assert cluster.list_receipts(node)[len(earlier_versions) + 1].alert.version >= last_version


def test_announcement_for_a_returning_suspect_outlives_the_timeout_of_its_predecessor():
    cluster = ScriptedCluster(quakes=(), links=LOSSLESS_LINKS)
    sender, peer = cluster.ordinary_nodes[0], Impostor(cluster, cluster.ordinary_nodes[1])
    peer.unacknowledged_types = (object,)
    cluster.run_until(5)
    announcements = [
        Announcement(Role.MEMBER, sign_as_committee(cluster, Signers(cluster).forge_alert(revision=revision)))
        for revision in (1, 2, 3)
    ]
    # The first makes `peer` a suspect. The third waits behind the second, which is no longer retransmitted.
    for announcement, delay_s in zip(announcements, (1.0, 0.15, 0.5), strict=True):
        cluster.get_node(sender)._channel.send_reliably(peer.member, "key", announcement)
        cluster.hosts[sender].apply_input(lambda node, now: node.run_timers(now))
        peer.send_message([sender], Ping())
        for _ in range(round(delay_s / 0.01)):
            cluster.run_for(0.01)
            cluster.hosts[sender].apply_input(lambda node, now: node.run_timers(now))
    assert replace(announcements[-1], age_ms=None) in peer.received_messages


def test_congested_aggregator_sends_no_digests_to_members_that_it_asked_for_no_acknowledgement(monkeypatch):
    cluster = ScriptedCluster(quakes=(), links=LOSSLESS_LINKS)
    cluster.run_until(5)
    aggregator, sender = cluster.list_holders("aggregator")[0], Impostor(cluster, cluster.gateways[0])
    datagrams = cluster.record_datagrams(aggregator)
    for revision in (1, 2):
        certificate = sign_as_committee(cluster, Signers(cluster).forge_alert(revision=revision))
        sender.send_message([aggregator], Announcement(Role.AGGREGATOR, certificate))
        cluster.run_for(0.2)
        monkeypatch.setattr(LocalHealth, "is_congested", True)
    cluster.run_for(6)
    counts = Counter(item.message_type for item in datagrams if item.peer in cluster.ordinary_nodes)
    assert counts["Announcement"] > len(cluster.ordinary_nodes)
    assert counts["Heartbeat"] < len(cluster.ordinary_nodes) / 3


def test_restarted_node_has_synchronized_once_it_holds_the_versions_of_its_replicas():
    cluster = ScriptedCluster(25, links=LOSSLESS_LINKS)
    node = cluster.ordinary_nodes[0]
    cluster.start_sensors(set(cluster.nodes) - {node})
    cluster.run_until(22)
    cluster.restart_member(node)
    while not cluster.get_node(node).has_synchronized_events:
        assert cluster.network.now < 25
        cluster.run_for(0.005)
    assert cluster.get_node(node).list_trusted_certificates()


def test_node_that_had_synchronized_still_has_when_a_new_version_arrives():
    cluster = ScriptedCluster(25, links=LOSSLESS_LINKS)
    node = cluster.ordinary_nodes[0]
    cluster.start_sensors(set(cluster.nodes) - {node})
    cluster.run_until(3)
    while not cluster.get_node(node).list_trusted_certificates():
        assert cluster.network.now < 25
        cluster.run_for(0.005)
    assert cluster.get_node(node).has_synchronized_events


def test_higher_version_of_signers_that_prove_revoked_does_not_hide_the_valid_one():
    cluster = ScriptedCluster(quakes=(), links=LOSSLESS_LINKS)
    keys, sender = Signers(cluster), Impostor(cluster, cluster.gateways[0])
    node, *others = sorted(set(cluster.ordinary_nodes) - set(keys.members))
    revoked_epoch = Epoch(0, tuple(others[:5]), emergency=True)
    cluster.run_until(5)
    revoked = sign_certificate(keys.forge_alert(revision=2), revoked_epoch, None, cluster.plan.derive_key)
    sender.send_message([node], Announcement(Role.MEMBER, revoked))
    cluster.run_for(0.3)
    cluster.hosts[node].replace_roster(cluster.build_next_roster(revoked=revoked_epoch.members))
    cluster.add_fault(KillFault(at_s=5.3), set(cluster.committee) - {node})
    sender.send_message([node], Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert())))
    cluster.run_for(1.5)
    assert cluster.get_warning_counts([node]) == {1}
