"""Two associators vouch for an emergency event with signatures that every receiver verifies."""

import pytest
from msgspec.structs import replace

from quakemesh.protocol.messages import Announcement, Role, TrustNotice
from quakemesh.protocol.trust_signatures import sign_trust
from quakemesh.simulation.scenario import KillFault
from quakemesh.simulation.virtual.network import Anomalies, Impairment
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, Signers

LOSSLESS_LINKS = replace(LINKS, loss=0)
FORGERY_S = 8


def build_notice(cluster, signers, alert):
    signatures = tuple(sign_trust(cluster.plan.derive_key(signer), signer, alert) for signer in signers)
    return TrustNotice(alert.event_id, signatures, is_vouched=True)


def send_forgery(cluster, senders, signers=None, voters=None, change_notice=lambda notice: notice):
    """Return the members that are warned, although the committee answers. By default, each sender signs."""
    keys, impostors = Signers(cluster), [Impostor(cluster, sender) for sender in senders]
    keys.emergency_epoch = replace(keys.emergency_epoch, members=voters or keys.emergency_epoch.members)
    cluster.run_until(FORGERY_S)
    receivers = [member for member in cluster.members if member not in (*senders, *keys.members)]
    alert = keys.forge_alert()
    for impostor in impostors:
        notice = change_notice(build_notice(cluster, signers or [impostor.member], alert))
        impostor.send_message(receivers, notice)
        impostor.send_message(
            receivers, Announcement(Role.MEMBER, keys.forge_certificate(alert), notice=notice)
        )
    cluster.run_for(3)
    return {member for member in receivers if cluster.list_receipts(member)}


@pytest.mark.parametrize("node_count", [80, 220])
@pytest.mark.parametrize("ranks", [(0,), (0, 1), (0, 1, 2), (0, 3), (3, 4, 5)])
def test_aggregators_vouch_for_nothing(node_count, ranks):
    cluster = ScriptedCluster(quakes=(), node_count=node_count, links=LOSSLESS_LINKS)
    ranking = cluster.roster.topology.rank_aggregators(0)
    assert send_forgery(cluster, [ranking[rank] for rank in ranks]) == set()


@pytest.mark.parametrize("role", ["aggregator", "associator"])
def test_votes_of_witnesses_replace_no_signature(role):
    cluster = ScriptedCluster(quakes=(), node_count=220, links=LOSSLESS_LINKS)
    witnesses = [node for node in cluster.roster.topology.witnesses if node in cluster.ordinary_nodes][:5]
    warned = send_forgery(cluster, cluster.list_holders(role)[:1], voters=tuple(witnesses))
    assert warned <= set(witnesses[:3])


@pytest.mark.parametrize("node_count", [80, 220])
def test_signatures_that_an_aggregator_forwards_convince_the_lower_tiers(node_count):
    cluster = ScriptedCluster(quakes=(), node_count=node_count, links=LOSSLESS_LINKS)
    associators = cluster.list_holders("associator")
    warned = send_forgery(cluster, cluster.list_holders("aggregator")[:1], signers=associators[:2])
    assert warned >= set(cluster.ordinary_nodes).difference(Signers(cluster).members)
    assert warned.isdisjoint(cluster.gateways + cluster.committee + associators)


def change_signatures(**fields):
    def change_notice(notice):
        return replace(notice, signatures=tuple(replace(item, **fields) for item in notice.signatures))

    return change_notice


@pytest.mark.parametrize(
    "change_notice",
    [
        change_signatures(signature=bytes(64)),
        change_signatures(expiry_time_ms=2**47),
        lambda notice: replace(notice, signatures=notice.signatures[:1] * 2),
        lambda notice: replace(notice, event_id="other"),
    ],
    ids=["invalid signature", "changed expiry", "one signer twice", "other event"],
)
def test_altered_notice_warns_nobody(change_notice):
    cluster = ScriptedCluster(quakes=(), node_count=80, links=LOSSLESS_LINKS)
    senders, signers = cluster.list_holders("aggregator")[:2], cluster.list_holders("associator")[:2]
    assert send_forgery(cluster, senders, signers, change_notice=change_notice) == set()


def test_replayed_signatures_do_not_cover_later_evidence():
    cluster = ScriptedCluster(quakes=(), node_count=80, links=LOSSLESS_LINKS)
    senders, signers = cluster.list_holders("aggregator")[:2], cluster.list_holders("associator")[:2]
    earlier_notice = build_notice(cluster, signers, Signers(cluster).forge_alert())
    assert send_forgery(cluster, senders, change_notice=lambda _: earlier_notice) == set()


@pytest.mark.parametrize("failed_count", [0, 1, 2])
def test_substitutes_count_only_after_the_receivers_own_timeouts(failed_count):
    cluster = ScriptedCluster(quakes=(), node_count=220, links=LOSSLESS_LINKS)
    ranking = cluster.roster.topology.rank_associators(0)
    cluster.add_fault(KillFault(at_s=FORGERY_S), ranking[:failed_count])
    warned = send_forgery(cluster, ranking[3:5], signers=ranking[3:5])
    nodes = set(cluster.ordinary_nodes).difference(Signers(cluster).members, ranking[:6])
    assert warned >= nodes if failed_count == 2 else warned == set()


@pytest.mark.xfail(
    reason="a node probes failed associators only during an alert", raises=AssertionError, strict=True
)
def test_substitutes_of_an_old_outage_count_without_a_timeout():
    cluster = ScriptedCluster(80, quakes=(), node_count=220, links=LOSSLESS_LINKS)
    ranking, keys = cluster.roster.topology.rank_associators(0), Signers(cluster)
    cluster.add_fault(KillFault(at_s=3), ranking[:2])
    impostor = Impostor(cluster, keys.members[0])
    cluster.run_until(30)
    nodes, alert = set(cluster.ordinary_nodes).difference(keys.members, ranking[:6]), keys.forge_alert()
    notice = build_notice(cluster, ranking[3:5], alert)
    impostor.send_message(nodes, Announcement(Role.MEMBER, keys.forge_certificate(alert), notice=notice))
    cluster.run_for(0.1)
    assert cluster.get_warning_counts(nodes) == {1}


@pytest.mark.parametrize("has_new_roster", [False, True])
def test_substitutes_stop_counting_after_the_associators_have_returned(has_new_roster):
    cluster = ScriptedCluster(80, quakes=(), node_count=220, links=LOSSLESS_LINKS)
    ranking, keys = cluster.roster.topology.rank_associators(0), Signers(cluster)
    cluster.add_fault(KillFault(at_s=FORGERY_S, duration_s=4), ranking[:2])
    nodes = send_forgery(cluster, ranking[3:5], signers=ranking[3:5])
    impostor, roster = Impostor(cluster, ranking[3]), cluster.build_next_roster()
    for host in cluster.hosts if has_new_roster else ():
        host.replace_roster(roster)
    cluster.run_until(45)
    alert = keys.forge_alert("second")
    notice = build_notice(cluster, ranking[3:5], alert)
    impostor.send_message(nodes, Announcement(Role.MEMBER, keys.forge_certificate(alert), notice=notice))
    cluster.run_for(3)
    assert nodes and not any("second" in cluster.get_statuses(node) for node in nodes)


@pytest.mark.parametrize(("sender_role", "is_believed"), [("ordinary", False), ("aggregator", True)])
def test_node_that_can_only_receive_believes_only_its_replicas(sender_role, is_believed):
    options = {"quakes": (), "node_count": 30, "links": LOSSLESS_LINKS}
    plain = ScriptedCluster(**options)
    node = next(node for node in plain.ordinary_nodes if node not in Signers(plain).members)
    anomalies = Anomalies(impairments=(Impairment(node, "no_outbound", 5, 20),))
    cluster = ScriptedCluster(anomalies=anomalies, **options)
    keys = Signers(cluster)
    sender = keys.members[0] if sender_role == "ordinary" else cluster.list_holders("aggregator")[0]
    impostor = Impostor(cluster, sender)
    cluster.run_until(FORGERY_S)
    alert = keys.forge_alert()
    best_candidates = cluster.roster.topology.rank_associators(0)[:6]
    notice = build_notice(cluster, [node for node in keys.members if node not in best_candidates][:2], alert)
    announcement = Announcement(Role.MEMBER, keys.forge_certificate(alert), notice=notice)
    for _ in range(20):
        impostor.send_message([node], announcement)
        cluster.run_for(0.25)
    assert bool(cluster.list_receipts(node)) == is_believed


def test_node_that_can_only_receive_is_warned_after_its_replicas_have_failed():
    node = ScriptedCluster(node_count=30).ordinary_nodes[-1]
    anomalies = Anomalies(impairments=(Impairment(node, "no_outbound", FIRST_P_S - 1, FIRST_P_S + 8),))
    cluster = ScriptedCluster(node_count=30, links=LOSSLESS_LINKS, anomalies=anomalies)
    replicas = {*cluster.committee, *cluster.list_holders("aggregator"), *cluster.list_holders("associator")}
    cluster.add_fault(KillFault(at_s=FIRST_P_S - 1), replicas)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(2)
    assert cluster.get_warning_counts([node]) == {1}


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
    certificate = keys.forge_certificate(keys.forge_alert())
    notice = build_notice(cluster, [impostor.member for impostor in impostors], certificate.alert)
    announcement = Announcement(role, certificate, notice=notice)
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
