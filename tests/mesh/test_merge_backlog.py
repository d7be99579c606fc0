"""A partition leaves many duplicate IDs, which batches link as far as the event archive holds them."""

from functools import partial

import pytest
from msgspec.structs import replace

from quakemesh.mesh.consensus.batch_linker import BatchLinker
from quakemesh.mesh.dissemination import deliverer, event_archive
from quakemesh.protocol.alerts import LinkBatch
from quakemesh.protocol.certificates import verify_public_certificate
from quakemesh.protocol.event_ids import build_event_id
from quakemesh.protocol.messages import LinkRequest, Role
from quakemesh.protocol.redaction import redact_certificate
from quakemesh.simulation.checker.uniqueness import MERGE_DELAY_S_MAX
from quakemesh.warning.tables import AppliedTable
from support.mesh.harness import ScriptedCluster
from support.mesh.long_partition import PartitionedCluster


def test_latest_quakes_of_a_backlog_above_the_archive_capacity_are_linked(monkeypatch):
    monkeypatch.setattr(event_archive, "APPLIED_EVENT_COUNT_MAX", 96)
    cluster = PartitionedCluster(quake_count=144, node_count=20)
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    for member in cluster.members:
        assert max(cluster.measure_merge_delays([member])[-48:]) < MERGE_DELAY_S_MAX


def test_merges_evict_no_id_from_an_archive_that_holds_the_backlog(monkeypatch):
    monkeypatch.setattr(event_archive, "APPLIED_EVENT_COUNT_MAX", 96)
    monkeypatch.setattr(deliverer, "AppliedTable", partial(AppliedTable, 96))
    cluster = PartitionedCluster(quake_count=90, node_count=20)
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    assert max(cluster.measure_merge_delays(cluster.members)) < MERGE_DELAY_S_MAX


def test_backlog_takes_a_few_certificates_that_subscribers_verify():
    cluster = PartitionedCluster(quake_count=120, node_count=20)
    cluster.run_until(cluster.heal_s + 30)
    assert max(cluster.measure_merge_delays(cluster.members)) < 30
    node = cluster.get_node(cluster.committee[0])
    linked = [item for item in cluster.hosts[node.node_index].stored_certificates.values() if item.link_proof]
    assert len(linked) >= 2 * (120 - 24)
    assert len({item.link_proof.links for item in linked}) <= 12
    for certificate in linked:
        verify_public_certificate(node.chain, redact_certificate(certificate))


def test_restarted_gateway_passes_on_both_linked_versions():
    cluster = PartitionedCluster(quake_count=50, node_count=20)
    cluster.restart_member(gateway := cluster.gateways[0])
    queue, alerts = cluster.get_node(gateway)._effects, {}
    take_effects = queue.take_effects

    def record_warnings():
        for state in queue.pending.warnings:
            alerts.update({item.alert.event_id: item.alert for item in state.versions})
        return take_effects()

    queue.take_effects = record_warnings
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    for index in range(50):
        survivor, merged = alerts[f"{index:014}a"], alerts[f"{index:014}b"]
        assert (survivor.linked_event_ids, merged.merged_into) == ((merged.event_id,), survivor.event_id)


def test_third_id_joins_a_group_that_a_batch_has_linked():
    cluster = PartitionedCluster(quake_count=40, node_count=20)
    cluster.run_until(cluster.heal_s + 30)
    first_id, second_id, third_id = (f"{0:014}{suffix}" for suffix in "abc")
    signer = cluster.get_node(cluster.keys.emergency_epoch.members[0])
    alert = replace(signer._events.list_entries(second_id)[0].alert, event_id=third_id)
    certificate = cluster.keys.forge_certificate(alert)
    cluster.hosts[signer.node_index].apply_input(
        lambda node, now: node.restore_certificates([certificate], now)
    )
    cluster.run_for(29)
    latest = {item.alert.event_id: item.alert for item in cluster.list_receipts(cluster.gateways[1])}
    assert latest[first_id].linked_event_ids == (second_id, third_id)


@pytest.mark.parametrize(
    ("age_s", "is_from_leader", "vote_count"), [(100, True, 1), (1, True, 0), (100, False, 0)]
)
def test_member_votes_only_for_expired_ids_of_its_leader(age_s, is_from_leader, vote_count, monkeypatch):
    cluster = ScriptedCluster(node_count=12)
    cluster.run_until(5)
    leader = cluster.get_node(cluster.committee[0])._roles._machines[Role.COMMITTEE]._driver.leader_index
    voter, other = [member for member in cluster.committee if member != leader][:2]
    votes = []
    monkeypatch.setattr(BatchLinker, "handle_vote", lambda _, sender, __: votes.append(sender))
    group = ("a", build_event_id(cluster.wall_time - age_s, 0))
    request = LinkRequest(cluster.roster.initial_epoch, LinkBatch(round(cluster.wall_time * 1000), (group,)))
    cluster.get_node(leader if is_from_leader else other)._channel.send(voter, request)
    cluster.run_for(2)
    assert votes == [voter] * vote_count


@pytest.mark.xfail(reason="an ID that the archive has evicted is never merged", raises=AssertionError)
def test_backlog_above_the_archive_capacity_is_linked_at_every_member(monkeypatch):
    """The capacity is scaled down, because exceeding the real one takes over 4,096 quakes."""
    monkeypatch.setattr(event_archive, "APPLIED_EVENT_COUNT_MAX", 8)
    cluster = PartitionedCluster(quake_count=30)
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    assert max(cluster.measure_merge_delays(cluster.members)) < MERGE_DELAY_S_MAX
