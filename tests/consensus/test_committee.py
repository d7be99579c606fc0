"""Restarts, reconfiguration and elections in a whole mesh."""

import pytest

from quakemesh.mesh.consensus import driver
from quakemesh.mesh.consensus.core import replica
from quakemesh.mesh.liveness.local_health import TIMEOUT_S_MIN
from quakemesh.protocol import wire
from quakemesh.protocol.alerts import Epoch
from quakemesh.simulation.scenario import KillFault, OfflineFault, QuakeSpec
from support.mesh.harness import FIRST_P_S, ScriptedCluster
from support.protocol.signing import sign_epoch_change

NODE_COUNT = 20


def record_first_epochs(cluster):
    """Return a dictionary that receives the epoch of the first certificate of each event ID."""
    epochs = {}

    def record_epoch(datagram):
        if datagram.message_type == "Announcement" and not wire.has_frame(datagram.payload):
            certificate = wire.decode_message(datagram.payload).certificate
            epochs.setdefault(certificate.alert.event_id, certificate.epoch)

    for host in cluster.hosts:
        host.send_hooks.append(record_epoch)
    return epochs


def run_signer_restart_on_the_other_side():
    """Members A, B and C certify an ID. C restarts and reaches only D and E, which then detect the quake."""
    cluster = ScriptedCluster(duration_s=18, node_count=40)
    first_side = {*cluster.committee[:3], *cluster.ordinary_nodes[::2], cluster.gateways[0]}
    groups = dict.fromkeys(first_side, 0)
    cluster.schedule_call(8, cluster.network.partitions.append, groups)
    cluster.start_sensors(set(cluster.nodes) & first_side)
    cluster.start_sensors(set(cluster.nodes) - first_side, release_s=FIRST_P_S + 4)
    cluster.add_fault(KillFault(at_s=FIRST_P_S + 2.5, duration_s=0.1, disk="wiped"), cluster.committee[2:3])
    cluster.schedule_call(FIRST_P_S + 2.5, groups.pop, cluster.committee[2])
    epochs = record_first_epochs(cluster)
    cluster.run_until(18)
    assert cluster.get_warning_counts(cluster.gateways + cluster.ordinary_nodes) == {1}
    groups.clear()
    return epochs.values(), cluster.run_to_convergence().verdicts["consensus"]


def test_restarted_signer_gives_the_other_side_an_emergency_certificate():
    epochs, verdict = run_signer_restart_on_the_other_side()
    assert [epoch.emergency for epoch in epochs] == [False, True]
    assert verdict.passed


def test_virtual_run_catches_a_member_that_votes_straight_after_its_restart(monkeypatch):
    monkeypatch.setattr(driver, "RETENTION_S", 0.0)
    monkeypatch.setattr(replica, "has_caught_up", lambda confirmations: True)
    _, verdict = run_signer_restart_on_the_other_side()
    assert list(verdict.violation_counts) == ["two_regular_ids"]


def test_committee_recovers_from_a_power_cut_that_one_member_does_not_survive():
    cluster = ScriptedCluster(
        140, [QuakeSpec(20, magnitude=5.5), QuakeSpec(135, magnitude=5.5)], (), NODE_COUNT
    )
    cluster.add_fault(KillFault(at_s=3, duration_s=1), cluster.members)
    cluster.add_fault(KillFault(at_s=3), cluster.committee[:1])
    cluster.start_sensors()
    cluster.schedule_call(6, cluster.start_drill, "drill")
    cluster.schedule_call(7, cluster.cancel_event, "drill")
    epochs = record_first_epochs(cluster).values()
    cluster.run_until(8)
    assert cluster.get_statuses(cluster.gateways[1]) == {"drill": "cancelled"}
    cluster.assert_promises()
    assert [(epoch.number, epoch.emergency) for epoch in epochs] == [(0, False), (0, True), (1, False)]


def test_five_restarted_members_issue_regular_certificates_at_once():
    cluster = ScriptedCluster(duration_s=16, node_count=NODE_COUNT)
    cluster.add_fault(KillFault(at_s=FIRST_P_S - 2, duration_s=0.5, disk="wiped"), cluster.committee)
    cluster.start_sensors()
    epochs = record_first_epochs(cluster).values()
    cluster.assert_promises()
    assert list(epochs) == [cluster.roster.initial_epoch]


def test_failed_member_is_replaced_within_seconds_of_a_quake():
    cluster = ScriptedCluster(70, [QuakeSpec(63, magnitude=5.5)], node_count=NODE_COUNT)
    cluster.add_fault(KillFault(at_s=5), cluster.committee[-1:])
    cluster.start_sensors()
    cluster.assert_promises()
    assert (cluster.get_node(cluster.gateways[0]).chain.current.number, len(cluster.get_event_ids())) == (
        1,
        1,
    )


@pytest.mark.parametrize("duration_s", [1, 8])
def test_member_that_returns_from_a_dropout_deposes_no_leader(duration_s):
    cluster = ScriptedCluster(quakes=(), node_count=NODE_COUNT)
    cluster.add_fault(OfflineFault(at_s=5, duration_s=duration_s), cluster.committee[1:2])
    cluster.run_until(5)
    datagrams = [cluster.record_datagrams(node) for node in cluster.nodes]
    cluster.run_until(20)
    assert "Promise" not in {datagram.message_type for sent in datagrams for datagram in sent}
    assert cluster.sum_counters()["ballots.emergency"] == 0


def test_new_epoch_has_a_leader_within_one_timeout():
    cluster, first_times_s = ScriptedCluster(70, quakes=(), node_count=NODE_COUNT), {}
    cluster.add_fault(KillFault(at_s=3), cluster.committee[-1:])
    cluster.run_until(60)
    for host in cluster.hosts:
        host.send_hooks.append(
            lambda datagram: first_times_s.setdefault(datagram.message_type, cluster.network.now)
        )
    cluster.run_until(70)
    assert 0 < first_times_s["Promise"] - first_times_s["EpochUpdate"] < TIMEOUT_S_MIN


def test_certificates_are_regular_again_after_two_lost_disks_and_a_revocation():
    cluster = ScriptedCluster(140, [QuakeSpec(135, magnitude=5.5)], node_count=NODE_COUNT)
    cluster.add_fault(KillFault(at_s=3, duration_s=2, disk="wiped"), cluster.committee[:2])
    cluster.schedule_revocation({cluster.committee[2]}, 3, 4)
    cluster.start_sensors()
    epochs = record_first_epochs(cluster).values()
    cluster.assert_promises()
    assert [(epoch.number, epoch.emergency) for epoch in epochs] == [(1, False)]


@pytest.mark.parametrize("spacing_s", [0.0, 0.15, 0.4])
@pytest.mark.parametrize("start_s", [0.0, 0.4, 0.8])
def test_three_brief_restarts_during_a_quake_give_it_one_id(start_s, spacing_s):
    cluster = ScriptedCluster(duration_s=18, node_count=NODE_COUNT)
    for index, member in enumerate(cluster.committee[:3]):
        cluster.add_fault(KillFault(at_s=FIRST_P_S + start_s + index * spacing_s, duration_s=0.1), [member])
    cluster.start_sensors()
    cluster.assert_promises()
    assert len(cluster.get_event_ids()) == 1


@pytest.mark.parametrize(("offline_count", "is_replaced"), [(5, True), (6, False)])
def test_two_failed_members_are_replaced_or_reported_while_many_nodes_are_offline(offline_count, is_replaced):
    """Without half of the witnesses, a replacement could fork the chain."""
    cluster = ScriptedCluster(320, quakes=(), node_count=10)
    others = [node for node in cluster.nodes if node not in cluster.committee]
    cluster.add_fault(KillFault(at_s=5), (cluster.committee[3:] + others)[:offline_count])
    cluster.run_until(74)
    gateway = cluster.get_node(cluster.gateways[0])
    assert (gateway.chain.current.number > 0) == is_replaced
    assert gateway.describe_committee_problem() == ("" if is_replaced else None)
    cluster.run_until(319)
    assert ("2 members do not answer" in str(gateway.describe_committee_problem())) != is_replaced


def test_members_that_fail_in_turn_are_replaced_without_witnesses():
    cluster = ScriptedCluster(215, quakes=(), node_count=30)
    others = [node for node in cluster.nodes if node not in cluster.committee]
    cluster.add_fault(KillFault(at_s=5), others[3:])
    for index, member in enumerate(cluster.committee[:3]):
        cluster.add_fault(KillFault(at_s=5 + 70 * index), [member])
    cluster.run_until(214)
    epoch = cluster.get_node(cluster.gateways[0]).chain.current
    assert set(epoch.members) == {*cluster.committee[3:], *others[:3]}


def test_alerts_are_regular_again_after_two_lost_disks_and_a_revocation():
    cluster = ScriptedCluster(148, [QuakeSpec(145, magnitude=5.5)], node_count=14, layout="district")
    cluster.schedule_revocation({cluster.committee[4]}, 7, 8)
    cluster.add_fault(KillFault(at_s=10, duration_s=1, disk="wiped"), cluster.committee[:2])
    cluster.start_sensors()
    cluster.assert_promises()
    assert {receipt.alert.is_emergency for receipt in cluster.history.receipts} == {False}


def test_member_that_a_restored_roster_lacks_does_not_stop_the_committee():
    cluster = ScriptedCluster(node_count=NODE_COUNT)
    successor = Epoch(1, (*cluster.committee[:4], len(cluster.roster) + 1))
    for host in cluster.hosts:
        host.stored_changes = [
            sign_epoch_change(cluster.roster.initial_epoch, successor, get_key=cluster.plan.derive_key)
        ]
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S - 1)
    assert cluster.get_node(cluster.gateways[0]).is_committee_reachable()


@pytest.mark.parametrize("seed", range(1, 7))
def test_committee_that_restarts_after_telling_only_the_gateways_keeps_the_id(seed):
    cluster = ScriptedCluster(duration_s=18, node_count=NODE_COUNT, seed=seed)
    cluster.add_fault(
        KillFault(at_s=FIRST_P_S - 1, duration_s=0.1, after_sending=("Announcement",)), cluster.committee
    )
    cluster.start_sensors()
    cluster.assert_promises()
    assert len(cluster.get_event_ids()) == 1
