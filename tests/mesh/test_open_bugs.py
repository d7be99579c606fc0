"""Known ways in which a member is warned late or stays outdated. docs/limits.md has their rates."""

import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.mesh import local_member
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.protocol.roster_datagrams import OFFERED_ROTATION_COUNT_MAX, RosterOffer
from quakemesh.simulation.scenario import KillFault
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, Signers
from support.protocol.signing import NETWORK_SIGNING_KEY, build_epoch_history, sign_certificate
from tests.mesh import test_roster_exchange as exchange
from tests.mesh.test_clocks import run_with_corrected_clocks
from tests.protocol.rotation import sign_rotated_roster

LOSSLESS_LINKS = replace(LINKS, loss=0)


def mark_open(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@mark_open("a node fetches four epoch changes in each round trip")
def test_node_with_an_empty_disk_is_warned_in_time_after_months_without_a_checkpoint():
    cluster = ScriptedCluster(node_count=10, links=replace(LOSSLESS_LINKS, round_trip_ms=100))
    epoch = cluster.roster.initial_epoch
    spare, node = [member for member in cluster.nodes if member not in epoch.members][:2]
    changes = build_epoch_history(epoch, spare, 1200, cluster.plan.derive_key)
    for member in set(cluster.members) - {node}:
        cluster.hosts[member].stored_changes.extend(changes)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(2)
    assert cluster.get_warning_counts([node]) == {1}


@mark_open("a failover needs several round trips")
def test_alert_is_in_time_without_the_whole_committee_at_a_round_trip_of_300_ms():
    for seed in range(1, 9):
        cluster = ScriptedCluster(node_count=50, seed=seed, links=replace(LINKS, round_trip_ms=300))
        cluster.add_fault(KillFault(at_s=FIRST_P_S), cluster.committee)
        cluster.start_sensors()
        cluster.assert_promises()


@mark_open("the second quake repeats the first one's place and wall time")
def test_second_quake_has_its_own_warning_after_all_clocks_have_stepped_back_by_25_s():
    cluster = run_with_corrected_clocks(25, second_first_p_s=FIRST_P_S + 25)
    cluster.run_until(FIRST_P_S + 29)
    assert cluster.get_warning_counts() == {2}


def forge_versions(cluster):
    keys = Signers(cluster)
    first = keys.forge_alert(alarm_area=b"")
    alerts = first, replace(first, version=keys.forge_alert(revision=2).version)
    epoch, get_key = cluster.roster.initial_epoch, cluster.plan.derive_key
    return [sign_certificate(alert, epoch, cluster.committee[:3], get_key) for alert in alerts]


@mark_open("a large network holds refinements back, to keep its uplinks free for alarms")
def test_version_that_starts_no_alarm_reaches_every_node_within_2_s(monkeypatch):
    monkeypatch.setattr(local_member, "_SMALL_NETWORK_SIZE", 0)
    cluster = ScriptedCluster(quakes=(), links=LOSSLESS_LINKS)
    sender = Impostor(cluster, cluster.gateways[0])
    cluster.run_until(5)
    for certificate in forge_versions(cluster):
        sender.send_message(cluster.committee, Announcement(Role.COMMITTEE, certificate))
        cluster.run_for(2)
    assert {len(cluster.list_receipts(node)) for node in cluster.ordinary_nodes} == {2}


@mark_open("a node stores only the warnings that have alarmed it")
def test_restarted_node_that_was_not_alarmed_delivers_no_lower_version():
    cluster = ScriptedCluster(quakes=(), links=LOSSLESS_LINKS)
    sender = Impostor(cluster, cluster.gateways[0])
    cluster.run_until(5)
    first, second = forge_versions(cluster)
    node = next(node for node in cluster.ordinary_nodes if node not in Signers(cluster).members)
    cluster.cut_links([node], cluster.nodes)
    for certificate in (second, first):
        sender.send_message([node], Announcement(Role.MEMBER, certificate))
        cluster.run_for(1)
        cluster.restart_member(node)
    assert [receipt.alert.version for receipt in cluster.list_receipts(node)] == [second.alert.version]


@mark_open("without half of the witnesses, a replacement could fork the chain")
def test_two_members_that_fail_together_are_replaced_while_most_nodes_are_offline():
    cluster = ScriptedCluster(320, quakes=(), node_count=10)
    others = [node for node in cluster.nodes if node not in cluster.committee]
    cluster.add_fault(KillFault(at_s=5), cluster.committee[3:] + others[:4])
    cluster.run_until(319)
    assert cluster.get_node(cluster.gateways[0]).chain.current.number > 0


@mark_open("an offer has room for eight rotations")
def test_peer_brings_a_roster_across_any_number_of_missed_key_rotations():
    later_keys = [SigningKey(bytes([index + 1]) * 32) for index in range(OFFERED_ROTATION_COUNT_MAX + 1)]
    roster, first = sign_rotated_roster(exchange.MEMBERS, [NETWORK_SIGNING_KEY, *later_keys]), exchange.FIRST
    receiver, newcomer = exchange.RECEIVER, exchange.NEWCOMER
    nodes = {receiver: exchange.start_node(first, receiver), newcomer: exchange.start_node(roster, newcomer)}
    offer = RosterOffer(first.version, first.digest, first.signature)
    datagrams = exchange.send_message(nodes[newcomer], receiver, offer).datagrams
    assert exchange.exchange_datagrams(nodes, datagrams) == roster.data
