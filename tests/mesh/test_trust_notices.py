"""Two replicas vouch for an emergency event to the tier below them, and to nobody else."""

import pytest
from msgspec.structs import replace

from quakemesh.protocol.messages import Announcement, Role, TrustNotice
from quakemesh.simulation.scenario import KillFault
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, Signers

LOSSLESS_LINKS = replace(LINKS, loss=0)


def send_forgery(cluster, senders, vouched_id="forged", voters=None):
    """Return the members that are warned, although the committee answers."""
    keys, impostors = Signers(cluster), [Impostor(cluster, sender) for sender in senders]
    keys.emergency_epoch = replace(keys.emergency_epoch, members=voters or keys.emergency_epoch.members)
    cluster.run_until(8)
    receivers = [member for member in cluster.members if member not in (*senders, *keys.members)]
    for impostor in impostors:
        impostor.send_message(receivers, TrustNotice(vouched_id))
    impostors[0].send_message(
        receivers, Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert()))
    )
    cluster.run_for(3)
    return {member for member in receivers if cluster.list_receipts(member)}


@pytest.mark.parametrize(
    ("ranks", "vouched_id"), [((0,), "forged"), ((0, 3), "forged"), ((3, 4, 5), "forged"), ((0, 1), "other")]
)
def test_notices_of_fewer_than_two_aggregators_warn_nobody(ranks, vouched_id):
    cluster = ScriptedCluster(quakes=(), links=LOSSLESS_LINKS)
    ranking = cluster.roster.topology.rank_aggregators(0)
    assert send_forgery(cluster, [ranking[rank] for rank in ranks], vouched_id) == set()


def test_two_aggregators_are_believed_only_by_the_ordinary_nodes_of_their_cell():
    cluster = ScriptedCluster(quakes=(), node_count=80, links=LOSSLESS_LINKS)
    ranking = cluster.roster.topology.rank_aggregators(0)
    expected = set(ranking).intersection(cluster.ordinary_nodes).difference(Signers(cluster).members)
    assert send_forgery(cluster, ranking[:2]) == expected != set()


@pytest.mark.parametrize(
    ("node_count", "witness_count", "is_believed"), [(220, 3, True), (220, 2, False), (80, 3, False)]
)
def test_three_witnesses_replace_one_aggregator_only_in_a_large_network(
    node_count, witness_count, is_believed
):
    cluster = ScriptedCluster(quakes=(), node_count=node_count, links=LOSSLESS_LINKS)
    topology, ranking = cluster.roster.topology, cluster.roster.topology.rank_aggregators(0)
    ordinary_nodes = sorted(cluster.ordinary_nodes, key=lambda node: (node in ranking, node))
    witnesses = [node for node in ordinary_nodes if node in topology.witnesses][:witness_count]
    others = [node for node in ordinary_nodes if node not in topology.witnesses]
    warned = send_forgery(cluster, ranking[:1], voters=(*witnesses, *others)[:5])
    expected = set(ranking).intersection(ordinary_nodes).difference(Signers(cluster).members)
    assert warned.difference(witnesses, others[:3]) == (expected if is_believed else set())


def test_keys_of_witnesses_warn_nobody_on_lossy_links_while_a_bare_majority_answers():
    cluster = ScriptedCluster(quakes=(), node_count=220, links=replace(LINKS, round_trip_ms=100, loss=0.02))
    keys = Signers(cluster)
    witnesses = [node for node in cluster.roster.topology.witnesses if node in cluster.ordinary_nodes][-5:]
    keys.emergency_epoch = replace(keys.emergency_epoch, members=tuple(witnesses))
    impostor = Impostor(cluster, witnesses[0])
    receivers = [member for member in cluster.members if member not in witnesses]
    cluster.add_fault(KillFault(at_s=3), cluster.committee[:2])
    cluster.run_until(8)
    for attempt in range(3):
        certificate = keys.forge_certificate(keys.forge_alert(f"forged{attempt}"))
        impostor.send_message(receivers, Announcement(Role.MEMBER, certificate))
        cluster.run_for(1)
    assert cluster.get_warning_counts(receivers) == {0}


@pytest.mark.parametrize(("role", "is_believed"), [(Role.ASSOCIATOR, True), (Role.MEMBER, False)])
def test_associators_vouch_to_another_district_by_relaying_but_not_by_a_repair(role, is_believed):
    cluster = ScriptedCluster(quakes=(), node_count=100, links=LOSSLESS_LINKS, district_size_max=48)
    keys, rank_associators = Signers(cluster), cluster.roster.topology.rank_associators
    impostors, receiver = (
        [Impostor(cluster, node) for node in rank_associators(0)[:2]],
        rank_associators(1)[0],
    )
    cluster.run_until(8)
    announcement = Announcement(role, keys.forge_certificate(keys.forge_alert()), is_vouched=True)
    for impostor in impostors:
        impostor.send_message([receiver], announcement)
    cluster.run_for(1)
    assert bool(cluster.list_receipts(receiver)) == is_believed


def test_associator_and_aggregator_do_not_add_up():
    cluster = ScriptedCluster(quakes=(), links=LOSSLESS_LINKS)
    senders = [cluster.list_holders(role)[0] for role in ("aggregator", "associator")]
    assert send_forgery(cluster, senders) == set()


@pytest.mark.parametrize("is_one_district", [True, False])
def test_two_associators_are_believed_in_every_district_only_if_they_share_one(is_one_district):
    cluster = ScriptedCluster(quakes=(), node_count=100, links=LOSSLESS_LINKS, district_size_max=48)
    rank_associators = cluster.roster.topology.rank_associators
    warned = send_forgery(cluster, [rank_associators(0)[0], rank_associators(0 if is_one_district else 1)[1]])
    nodes = set(cluster.ordinary_nodes).difference(Signers(cluster).members)
    assert warned >= nodes if is_one_district else warned == set()
    assert warned.isdisjoint(cluster.gateways + cluster.committee)


def test_ordinary_nodes_are_warned_without_probing_a_lost_committee():
    cluster = ScriptedCluster(node_count=80, links=LOSSLESS_LINKS)
    cluster.add_fault(KillFault(at_s=FIRST_P_S), cluster.committee)
    topology = cluster.roster.topology
    nodes = set(cluster.ordinary_nodes).difference(topology.committee_ranking[:30])
    sent = [cluster.record_datagrams(node) for node in nodes]
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 5)
    assert cluster.get_warning_counts(nodes) == {1}
    probed_peers = {item.peer for datagrams in sent for item in datagrams if item.message_type == "Ping"}
    assert probed_peers.isdisjoint(cluster.committee)
