"""Duplicate IDs are merged although a partition has outlasted the event table."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.dissemination.event_archive import EventArchive
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.protocol import wire
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.simulation.scenario import KillFault, OfflineFault, PartitionFault, PauseFault
from support.gateway.network import Network
from support.mesh.harness import LINKS, ScriptedCluster
from support.mesh.impostor import Signers, StolenKeys
from support.mesh.long_partition import PartitionedCluster
from support.protocol.signing import derive_link_key, sign_certificate

QUAKE_COUNT = 50
QUAKE_INTERVAL_S = 4000.0
HEAL_S = (QUAKE_COUNT + 1) * QUAKE_INTERVAL_S + 30


def certify_quakes(cluster, keys, sides):
    """Have the epoch of each side issue an ID for each quake, with all processes paused in between."""
    for index in range(QUAKE_COUNT):
        cluster.add_fault(
            PauseFault(at_s=cluster.network.now, duration_s=QUAKE_INTERVAL_S - 1), cluster.members
        )
        cluster.run_for(QUAKE_INTERVAL_S - 0.9)
        for name, epoch in sides.items():
            alert = keys.forge_alert(f"{index:02}{name}")
            announcement = Announcement(
                Role.COMMITTEE, sign_certificate(alert, epoch, None, cluster.plan.derive_key)
            )
            sender, receiver = epoch.members[:2]
            link_key = derive_link_key(cluster.plan.derive_key(sender), cluster.plan.derive_key(receiver))
            payload = wire.encode_datagram(link_key, wire.Header(sender, index, False), announcement)
            cluster.hosts[receiver].receive_datagram(payload, cluster.roster.get_address(sender))
        cluster.run_for(0.9)


@pytest.mark.parametrize("event", ["dropout", "restart of both committees", "reset", "reset to each side"])
def test_every_duplicate_of_two_days_is_merged_within_a_minute(event):
    cluster = ScriptedCluster(HEAL_S + 60, node_count=24)
    keys, regular_epoch = Signers(cluster), cluster.roster.initial_epoch
    cut_off = [*keys.members, cluster.gateways[0]]
    cluster.add_fault(PartitionFault(at_s=3, duration_s=HEAL_S - 3), cut_off)
    cluster.run_until(5)
    certify_quakes(cluster, keys, {"a": regular_epoch, "b": keys.emergency_epoch})
    assert list(cluster.get_statuses(cluster.gateways[0]).values()) == ["active"] * QUAKE_COUNT
    if event == "dropout":
        cluster.add_fault(OfflineFault(at_s=HEAL_S + 5, duration_s=20), keys.members[-1:])
    elif event == "restart of both committees":
        for member in (*regular_epoch.members, *keys.emergency_epoch.members):
            cluster.restart_member(member)
    elif event == "reset":
        cluster.reset_committee(keys.members[-5:])
    elif event == "reset to each side":
        cluster.reset_committee(keys.members[-5:])
        cluster.run_for(130)
        cluster.reset_committee(regular_epoch.members)
    cluster.run_for(15)
    cluster.add_fault(
        PauseFault(at_s=cluster.network.now, duration_s=HEAL_S - 10 - cluster.network.now), cluster.members
    )

    cluster.run_until(HEAL_S + 60)

    for statuses in map(cluster.get_statuses, cut_off[len(keys.emergency_epoch.members) :]):
        assert [statuses[f"{index:02}b"] for index in range(QUAKE_COUNT)] == ["merged"] * QUAKE_COUNT
    links = {
        item.alert.event_id: item.alert.linked_event_ids
        for item in cluster.list_receipts(cluster.gateways[1])
    }
    assert all(links[f"{index:02}a"] == (f"{index:02}b",) for index in range(QUAKE_COUNT))
    assert cluster.get_warning_counts(cluster.gateways) == {QUAKE_COUNT}


def test_backlog_of_many_event_tables_is_linked_at_every_member_within_a_minute():
    cluster = PartitionedCluster(150)
    cluster.limit_uplinks(1000, cluster.members)
    cluster.run_until(cluster.heal_s + 60)
    delays_s = cluster.measure_merge_delays(cluster.members)
    assert len(delays_s) == 150 * len(cluster.members)
    assert max(delays_s) < 60
    versions = {(item.alert.event_id, item.alert.version) for item in cluster.history.receipts}
    assert len(versions) == 4 * 150
    uploaded = cluster.hosts[cluster.committee[0]].stored_certificates.values()
    assert sum(bool(item.alert.linked_event_ids) for item in uploaded) == 2 * 150


def test_backlog_is_linked_despite_loss_and_failures_during_the_merge():
    cluster = PartitionedCluster(60, interval_s=9, node_count=70, links=replace(LINKS, loss=0.05))
    topology, cells = cluster.roster.topology, range(len(cluster.roster.topology.cell_members))
    assert len(cells) > 1
    roots = {node for cell in cells for node in topology.rank_aggregators(cell)[:2]} - set(cluster.committee)
    failed = {*roots, *cluster.committee[:2]}
    cluster.add_fault(KillFault(at_s=cluster.heal_s + 8), failed)
    cluster.add_fault(OfflineFault(at_s=cluster.heal_s, duration_s=35), cluster.keys.members[-1:])
    cluster.run_until(cluster.heal_s + 59.9)
    assert max(cluster.measure_merge_delays(set(cluster.members) - failed)) < 60


def test_nodes_that_restarted_pass_on_the_merges_of_events_which_they_never_had():
    cluster = PartitionedCluster(40, interval_s=2 * 86_400)
    survivors = [cluster.keys.members[-1], *cluster.gateways]
    for member in set(cluster.members).difference(survivors):
        cluster.hosts[member].stored_certificates.clear()
        cluster.restart_member(member)
    cluster.run_until(cluster.heal_s + 60)
    assert max(cluster.measure_merge_delays(survivors)) < 60


def test_more_ids_of_one_quake_than_the_event_table_holds_are_merged_while_it_is_live():
    cluster = ScriptedCluster(40, node_count=24)
    keys, event_ids = StolenKeys(cluster), [f"id{index:02}" for index in range(40)]
    cluster.run_until(5)
    first, *others = map(keys.forge_alert, event_ids)
    regular = sign_certificate(first, cluster.roster.initial_epoch, None, cluster.plan.derive_key)
    for certificate in (regular, *map(keys.forge_certificate, others)):
        keys.impostors[0].send_message(cluster.committee, Announcement(Role.MEMBER, certificate))
    cluster.run_for(29)
    latest = {item.alert.event_id: item.alert for item in cluster.list_receipts(cluster.gateways[0])}
    assert [latest[event_id].merged_into for event_id in event_ids] == [None] + [first.event_id] * 39
    assert cluster.get_warning_counts(keys.honest_members) == {1}


def test_signer_stores_a_certificate_once_although_the_table_evicts_it_at_once(monkeypatch):
    """A signer relays to itself, and would do so for ever if it did not recognize the certificate."""
    cluster = ScriptedCluster(node_count=24)
    cluster.run_until(3)
    keys = Signers(cluster)
    signer = keys.members[0]
    events = cluster.get_node(signer)._events
    old_fields = {"age_s": 3600, "issued_time_ms": round((cluster.wall_time - 3600) * 1000)}
    first = keys.forge_alert("old", **old_fields)
    regular = sign_certificate(first, cluster.roster.initial_epoch, None, cluster.plan.derive_key)
    later = [keys.forge_certificate(keys.forge_alert(f"later{index}", 100)) for index in range(12)]
    for certificate in (regular, *later):
        events.add_certificate(certificate, cluster.wall_time)
    add_certificate, added = events.add_certificate, []

    def add_once(certificate, now):
        assert certificate not in added
        added.append(certificate)
        return add_certificate(certificate, now)

    monkeypatch.setattr(events, "add_certificate", add_once)
    update = keys.forge_certificate(keys.forge_alert("old", revision=2, **old_fields))
    cluster.hosts[signer].apply_input(lambda node, now: node.restore_certificates([update], now))
    cluster.run_for(5)
    assert update in added


def test_untrusted_certificates_evict_no_trusted_one(monkeypatch):
    monkeypatch.setattr("quakemesh.mesh.dissemination.event_archive.APPLIED_EVENT_COUNT_MAX", 2)
    network, archive = Network(), EventArchive()
    for event_id in "abcdef":
        archive.add_entry(TableEntry(network.issue_alert(event_id).certificate, is_trusted=event_id < "d"))
    assert [record.decode_entry().alert.event_id for record in archive] == list("bcef")
