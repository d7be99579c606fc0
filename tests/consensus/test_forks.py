"""A lost disk does not fork the epoch chain, and a chain that has forked converges."""

from itertools import pairwise

import pytest

from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.messages import Announcement, EpochUpdate, Role
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.simulation.scenario import KillFault, PartitionFault, QuakeSpec
from support.mesh.harness import ScriptedCluster
from support.mesh.impostor import Impostor, StolenKeys
from support.protocol.signing import sign_certificate, sign_epoch_change


def build_branch(cluster, members, length):
    epochs = [cluster.roster.initial_epoch, *(Epoch(number + 1, tuple(members)) for number in range(length))]
    return [sign_epoch_change(*pair, get_key=cluster.plan.derive_key) for pair in pairwise(epochs)]


def get_current_epochs(cluster, members=None):
    return {cluster.get_node(member).chain.current for member in members or cluster.members}


@pytest.mark.parametrize(
    ("node_count", "east_count", "wiped_count"), [(14, 6, 1), (13, 6, 1), (10, 5, 1), (14, 10, 1), (14, 6, 3)]
)
def test_lost_disks_and_a_staged_return_of_power_decide_no_second_successor(
    node_count, east_count, wiped_count
):
    """The east misses the replacement of its two members, and later runs alone with the wiped ones."""
    cluster = ScriptedCluster(290, [QuakeSpec(280, magnitude=5.5)], node_count=node_count, layout="district")
    others = [node for node in cluster.nodes if node not in cluster.committee]
    east, wiped = cluster.committee[3:] + others[: east_count - 2], cluster.committee[:wiped_count]
    cluster.add_fault(KillFault(at_s=5, duration_s=76), east)
    cluster.add_fault(KillFault(at_s=80, duration_s=1, disk="wiped"), wiped + cluster.gateways)
    cluster.add_fault(KillFault(at_s=80, duration_s=190), set(cluster.nodes) - {*east, *wiped})
    cluster.start_sensors()
    cluster.assert_promises()
    assert cluster.get_warning_counts() == {1}
    assert len(get_current_epochs(cluster)) == 1


@pytest.mark.parametrize("wiped_count", [1, 2])
def test_replacement_without_witnesses_survives_lost_disks(wiped_count):
    """Four members replace the fifth alone. Later only two of them run, with everyone who missed that.

    With one lost disk, the other knows of the successor. With two, the chain forks and then converges.
    """
    cluster = ScriptedCluster(300, [QuakeSpec(290, magnitude=5.5)], node_count=20, layout="district")
    standby, *others = (node for node in cluster.roster.topology.committee_ranking[5:])
    cluster.add_fault(KillFault(at_s=5, duration_s=76), [cluster.committee[4], *others])
    wiped = [*cluster.committee[:wiped_count], *cluster.gateways]
    cluster.add_fault(KillFault(at_s=80, duration_s=1, disk="wiped"), wiped)
    cluster.add_fault(KillFault(at_s=80, duration_s=200), [*cluster.committee[2:4], standby])
    cluster.start_sensors()
    cluster.run_until(79)
    assert cluster.get_node(standby).chain.current.number == 1
    kinds = {violation.kind for violation in cluster.run_to_convergence().violations}
    assert kinds == (set() if wiped_count == 1 else {"forked_chain"})
    assert cluster.get_warning_counts() == {1}
    assert len(get_current_epochs(cluster)) == 1


@pytest.mark.parametrize(
    ("node_count", "first_count", "lengths"),
    [(14, 7, (2, 2)), (14, 4, (9, 6)), (14, 13, (1, 3)), (120, 60, (2, 3))],
)
def test_fork_on_disk_converges_and_stays_resolved_after_a_restart(node_count, first_count, lengths):
    cluster = ScriptedCluster(40, [QuakeSpec(30, magnitude=5.5)], node_count=node_count, layout="district")
    for side, length in zip((cluster.nodes[:first_count], cluster.nodes[first_count:]), lengths, strict=True):
        members = list(dict.fromkeys(side + cluster.nodes))[:5]
        for node in side:
            cluster.hosts[node].stored_changes = build_branch(cluster, members, length)
    cluster.start_sensors()
    cluster.run_until(29)
    (epoch,) = get_current_epochs(cluster)
    assert {violation.kind for violation in cluster.run_to_convergence().violations} == {"forked_chain"}
    assert cluster.get_warning_counts() == {1}
    for node in cluster.nodes:
        cluster.restart_member(node)
    assert get_current_epochs(cluster) == {epoch}


@pytest.mark.parametrize(("node_count", "unreported_count"), [(40, 0), (40, 27), (28, 9)])
def test_keys_of_a_past_epoch_cannot_make_members_follow_a_longer_branch(node_count, unreported_count):
    cluster = ScriptedCluster(node_count=node_count)
    for host in cluster.hosts:
        host.stored_changes = changes = build_branch(cluster, cluster.committee, 1)
    cluster.run_until(8)
    keys = StolenKeys(cluster)
    for _ in range(unreported_count):
        Impostor(cluster, keys.honest_members.pop(0))  # It acknowledges without an epoch.
    forged_changes = build_branch(cluster, keys.members[:5], 4)
    epoch = forged_changes[-1].successor
    for impostor in keys.impostors:
        impostor.epoch = epoch
    for _ in range(8):
        keys.broadcast_message(EpochUpdate(tuple(forged_changes)))
        cluster.run_for(1)
        certificate = sign_certificate(keys.forge_alert(), epoch, get_key=cluster.plan.derive_key)
        keys.broadcast_message(Announcement(Role.MEMBER, certificate))
    assert all(epoch in cluster.get_node(member).chain for member in keys.honest_members)
    assert get_current_epochs(cluster, keys.honest_members) == {changes[-1].successor}
    assert cluster.history.receipts == []


def test_keys_of_a_past_epoch_cannot_capture_nodes_that_are_cut_off_with_them():
    cluster = ScriptedCluster(quakes=())
    for host in cluster.hosts:
        host.stored_changes = changes = build_branch(cluster, cluster.committee, 1)
    cluster.run_until(8)
    keys = StolenKeys(cluster)
    nodes = [node for node in cluster.ordinary_nodes if node not in keys.members][:5]
    cluster.add_fault(PartitionFault(at_s=8), nodes + keys.members)
    forged_changes = build_branch(cluster, keys.members[:5], 2)
    for impostor in keys.impostors:
        impostor.epoch = forged_changes[-1].successor
    for _ in range(8):
        keys.broadcast_message(EpochUpdate(tuple(forged_changes)))
        cluster.run_for(1)
    assert all(forged_changes[-1].successor in cluster.get_node(node).chain for node in nodes)
    assert get_current_epochs(cluster, nodes) == {changes[-1].successor}


def test_appointment_of_a_rival_epoch_selects_its_whole_branch():
    cluster = ScriptedCluster(node_count=14)
    first, second = build_branch(cluster, range(5), 4), build_branch(cluster, range(5, 10), 3)
    chain = EpochChain(cluster.roster)
    chain.restore_changes(first + second)
    assert (chain.changes, chain.rival_changes, chain.is_forked) == (first, second, True)
    members = list(map(cluster.roster.get_member, cluster.members))
    data = build_roster(cluster.plan.derive_key("network"), members, 2, second[1].successor)
    chain.replace_keys(Roster(data, cluster.plan.network_key))
    assert (chain.changes, chain.rival_changes, chain.is_forked) == (second, first, False)
    assert chain.current == second[-1].successor
