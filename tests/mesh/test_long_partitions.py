"""Duplicate IDs are merged although a partition has outlasted the event table."""

import pytest

from quakemesh.mesh.dissemination.event_archive import EventArchive
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.protocol import wire
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.delivery import REMEMBERED_EVENT_COUNT_MAX
from quakemesh.protocol.epoch_chain import EPOCHS_PER_ROOT
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.simulation.scenario import OfflineFault, PartitionFault, PauseFault
from support.gateway.network import Network
from support.mesh.harness import ScriptedCluster
from support.mesh.impostor import Signers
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


def reset_committee(cluster, committee):
    previous = cluster.get_node(cluster.gateways[0]).roster
    root = Epoch(previous.initial_epoch.number + EPOCHS_PER_ROOT, tuple(committee))
    members, key = list(map(previous.get_member, cluster.members)), cluster.plan.derive_key("network")
    data = build_roster(key, members, previous.version + 1, root, root_epochs=(*previous.root_epochs, root))
    cluster.hosts[cluster.gateways[0]].replace_roster(Roster(data, cluster.plan.network_key))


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
        reset_committee(cluster, keys.members[-5:])
    elif event == "reset to each side":
        reset_committee(cluster, keys.members[-5:])
        cluster.run_for(130)
        reset_committee(cluster, regular_epoch.members)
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


def test_merges_evict_no_remembered_event_that_waits_for_its_own_merge():
    network, archive = Network(), EventArchive()

    def add_version(event_id):
        archive.add_entry(TableEntry(network.issue_alert(event_id).certificate, is_trusted=True))

    for index in range(REMEMBERED_EVENT_COUNT_MAX):
        add_version(f"{index}a")
    for index in range(REMEMBERED_EVENT_COUNT_MAX):
        assert f"{index}a" in {entry.alert.event_id for entry in archive}
        add_version(f"{index}a")
        add_version(f"{index}b")
