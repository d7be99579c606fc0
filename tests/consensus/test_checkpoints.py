"""A start costs the same after any number of committee changes."""

from functools import cache

import pytest

from quakemesh.protocol import votes
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.epoch_chain import CHECKPOINT_INTERVAL, EpochChain, compute_epoch_id
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.simulation.scenario import KillFault
from support.mesh.harness import FIRST_P_S, ScriptedCluster
from support.protocol.signing import (
    INITIAL_EPOCH,
    build_epoch_history,
    build_members,
    sign_epoch_change,
    sign_roster,
)

CHANGE_COUNT = 20 * CHECKPOINT_INTERVAL + 10


@cache
def build_changes():
    return build_epoch_history(INITIAL_EPOCH, 5, CHANGE_COUNT)


def list_appointments(root, changes):
    return (root, *(change.successor for change in changes[CHECKPOINT_INTERVAL - 1 :: CHECKPOINT_INTERVAL]))


def sign_checkpoints(changes):
    epochs = list_appointments(INITIAL_EPOCH, changes)
    return sign_roster(build_members(), epochs[-1], root_epochs=epochs)


def test_restart_verifies_and_keeps_only_the_changes_after_the_last_checkpoints(monkeypatch):
    changes, signatures = build_changes(), []
    chain = EpochChain(sign_checkpoints(changes))
    monkeypatch.setattr(votes, "_verify_signed_value", lambda *arguments: signatures.append(arguments))
    chain.restore_changes(changes)
    assert chain.current == changes[-1].successor
    assert chain.changes == changes[-4 * CHECKPOINT_INTERVAL - 10 :]
    assert len(signatures) == 3 * len(chain.changes)


def test_checkpoint_discards_old_changes_and_rivals_of_a_running_chain():
    changes, chain = build_changes(), EpochChain(sign_roster(build_members()))
    fork = sign_epoch_change(INITIAL_EPOCH, Epoch(1, (6, 7, 8, 9, 10)))
    rivals = [fork, *build_epoch_history(fork.successor, 11, CHANGE_COUNT)]
    chain.restore_changes(changes + rivals)
    chain.replace_keys(sign_checkpoints(changes))
    assert (chain.changes, chain.rival_changes) == (changes[-4 * CHECKPOINT_INTERVAL - 10 :], [])
    assert not chain.add_change(changes[0])


def test_previous_checkpoint_is_retired_for_a_new_member():
    changes = build_changes()[: 2 * CHECKPOINT_INTERVAL]
    chain = EpochChain(sign_checkpoints(changes))
    assert chain.is_retired(changes[CHECKPOINT_INTERVAL - 1].successor)
    assert not chain.is_retired(changes[-2].successor)


def build_cluster(change_count, has_checkpoints):
    cluster = ScriptedCluster(node_count=12)
    root, key = cluster.roster.initial_epoch, cluster.plan.derive_key("network")
    spare = cluster.roster.topology.committee_ranking[5]
    changes = build_epoch_history(root, spare, change_count, cluster.plan.derive_key)
    epochs = list_appointments(root, changes) if has_checkpoints else (root,)
    members = list(map(cluster.roster.get_member, cluster.members))
    roster = Roster(build_roster(key, members, 2, epochs[-1], root_epochs=epochs), cluster.plan.network_key)
    for host in cluster.hosts:
        host.stored_changes = changes
        host.replace_roster(roster)
    return cluster


def test_members_with_empty_disks_warn_of_a_quake_three_seconds_after_their_start():
    cluster = build_cluster(63 * CHECKPOINT_INTERVAL - 1, has_checkpoints=True)
    members = [cluster.gateways[0], cluster.roster.topology.committee_ranking[-1]]
    cluster.add_fault(KillFault(at_s=5, duration_s=FIRST_P_S - 8, disk="wiped"), members)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 2)
    assert cluster.get_warning_counts() == {1}
    assert cluster.get_node(cluster.gateways[0]).describe_committee_problem() == ""


@pytest.mark.parametrize("change_count", [120, 123])
def test_gateway_reports_no_committee_until_it_has_the_current_epoch(change_count):
    cluster = build_cluster(change_count, has_checkpoints=False)
    cluster.add_fault(KillFault(at_s=3, duration_s=1, disk="wiped"), cluster.gateways[:1])
    cluster.run_until(4.01)
    gateway = cluster.get_node(cluster.gateways[0])
    while not gateway.is_committee_reachable():
        assert cluster.network.now < 10
        cluster.run_for(0.01)
    assert gateway.chain.current.number == change_count
    assert "since the last checkpoint" in gateway.describe_committee_problem()


def test_gateway_on_another_branch_has_not_reached_the_peers_epoch():
    chain = EpochChain(sign_roster(build_members()))
    chain.restore_changes(build_changes()[:2])
    assert chain.has_reached(compute_epoch_id(INITIAL_EPOCH))
    assert not chain.has_reached(compute_epoch_id(Epoch(2, (7, 8, 9))))
