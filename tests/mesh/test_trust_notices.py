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


@pytest.mark.parametrize(
    ("killed_count", "has_witnesses", "warning_count"), [(3, True, 1), (3, False, 0), (2, True, 0)]
)
def test_votes_of_witnesses_shorten_the_wait_to_one_missed_probe(killed_count, has_witnesses, warning_count):
    cluster = ScriptedCluster(quakes=(), node_count=220, links=LOSSLESS_LINKS)
    keys, witnesses = Signers(cluster), cluster.roster.topology.witnesses
    node, sender, *others = (
        node for node in cluster.ordinary_nodes if node not in (*witnesses, *keys.members)
    )
    keys.emergency_epoch = replace(
        keys.emergency_epoch, members=witnesses[5:10] if has_witnesses else tuple(others[:5])
    )
    impostor = Impostor(cluster, sender)
    cluster.add_fault(KillFault(at_s=7.9), cluster.committee[:killed_count])
    cluster.run_until(8)
    impostor.send_message([node], Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert())))
    cluster.run_for(0.15)
    assert cluster.get_warning_counts([node]) == {warning_count}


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
