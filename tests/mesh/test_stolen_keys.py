"""Ten stolen keys of ordinary members raise no alert at a member that reaches its committee's majority."""

import itertools

import pytest
from msgspec.structs import replace

from quakemesh.administration.committee import select_new_committee
from quakemesh.protocol import messages
from quakemesh.protocol.alerts import Ballot, Epoch
from quakemesh.protocol.messages import Announcement, Heartbeat, Role
from quakemesh.protocol.observations import pack_observation, split_records, unpack_observation
from quakemesh.protocol.orders import sign_drill
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.protocol.votes import sign_vote
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.quorum import select_quorum
from quakemesh.seismology.types import Observation
from quakemesh.simulation.scenario import KillFault, OfflineFault, PartitionFault, QuakeSpec
from quakemesh.simulation.virtual.host import START_TIME
from support.mesh.harness import FIRST_P_S, QUAKE, ScriptedCluster
from support.mesh.impostor import Impostor, StolenKeys
from support.protocol.signing import build_solution, sign_certificate, sign_epoch_change, sign_evidence

FORGERY_S = 8.0


@pytest.fixture
def cluster():
    """The sensors are not started, so the scenario's quake only supplies realistic arrival times."""
    cluster = ScriptedCluster()
    cluster.run_until(FORGERY_S)
    return cluster


@pytest.fixture
def keys(cluster):
    return StolenKeys(cluster)


def forge_summary(cluster, keys):
    """Return a summary in which every node has picked one wave, with a quorum of validly signed picks."""
    arrivals_s = cluster.plan.world.true_quakes[0].p_arrival_times
    times = [round(cluster.wall_time + arrival_s - max(arrivals_s), 3) for arrival_s in arrivals_s]
    records = [
        pack_observation(Observation(node, times[node], 1.0, 0.9, 1.0, 1.0, 8.0)) for node in cluster.nodes
    ]
    picks = [sign_evidence([node], times[node], cluster.plan.derive_key)[0] for node in keys.members[:5]]
    return messages.Summary(round(cluster.wall_time * 1000), b"".join(records), tuple(picks))


def forge_summary_with_late_quorum(cluster, keys):
    """Sign the quorum that the detector would cite, since it can set the earliest picks aside."""
    summary = forge_summary(cluster, keys)
    observations = [
        unpack_observation(item, summary.reference_time_ms) for item in split_records(summary.observations)
    ]
    picks = [
        sign_evidence([item.node_index], item.arrival_time, cluster.plan.derive_key)[0]
        for item in select_quorum(cluster.roster.stations, observations)
    ]
    return replace(summary, signed_picks=tuple(picks))


def forge_proposal(cluster, keys):
    alert = keys.forge_alert()
    return messages.Proposal(1, round(cluster.wall_time * 1000), alert.solution, b"", alert.evidence)


@pytest.mark.parametrize(
    ("role", "forge_message"),
    [("aggregator", forge_summary_with_late_quorum), ("associator", forge_proposal)],
)
def test_forged_report_is_believed_only_from_two_real_holders(cluster, keys, role, forge_message):
    keys.broadcast_message(Heartbeat(Role.COMMITTEE, 0, 0, is_urgent=True))
    holders = [holder for holder in cluster.list_holders(role) if cluster.plan.roles[holder] == role]
    for holder, expected_warning_count in zip(holders, (0, 1), strict=False):
        keys.impostors.append(Impostor(cluster, holder))
        keys.broadcast_message(forge_message(cluster, keys))
        cluster.run_for(2)
        assert cluster.get_warning_counts(cluster.gateways + cluster.committee) == {expected_warning_count}
    assert cluster.history.receipts


@pytest.mark.parametrize(
    ("role", "forge_message"), [("aggregator", forge_summary), ("associator", forge_proposal)]
)
@pytest.mark.parametrize("failed_count", [1, 2])
def test_silent_substitute_does_not_make_room_for_an_accomplice(
    cluster, keys, monkeypatch, role, forge_message, failed_count
):
    """With two failed replicas both impostors hold the role, which shows that the forgery can succeed."""
    believed_nodes, add_observation = set(), Detector.add_observation

    def record_observation(detector, observation):
        if observation.arrival_time > START_TIME:
            believed_nodes.add(observation.node_index)
        add_observation(detector, observation)

    monkeypatch.setattr(Detector, "add_observation", record_observation)
    topology = cluster.roster.topology
    ranking = (topology.rank_associators if role == "associator" else topology.rank_aggregators)(0)
    existing = {impostor.member: impostor for impostor in keys.impostors}
    impostors = [existing.get(node) or Impostor(cluster, node) for node in ranking[3:5]]
    impostors[0].unacknowledged_types = (object,)
    cluster.add_fault(OfflineFault(at_s=cluster.network.now, duration_s=5), ranking[:failed_count])
    receivers = cluster.list_holders("committee" if role == "associator" else "associator")
    for _ in range(6):
        message = forge_message(cluster, keys)
        for impostor in impostors:
            impostor.send_message(set(receivers) - {impostor.member}, message)
        cluster.run_for(0.5)
    is_believed = bool(cluster.history.receipts or believed_nodes - set(keys.members))
    assert is_believed == (failed_count == 2)


def test_proposal_that_cites_an_unknown_node_is_neither_believed_nor_penalized(cluster, keys):
    proposal = forge_proposal(cluster, keys)
    evidence = (*proposal.evidence[:-1], replace(proposal.evidence[-1], node_index=len(cluster.roster)))
    for holder in cluster.list_holders("associator")[:2]:
        receivers = set(cluster.committee) - {holder}
        Impostor(cluster, holder).send_message(receivers, replace(proposal, evidence=evidence))
    cluster.run_for(2)
    counters = cluster.sum_counters()
    assert counters["received.Proposal"] > 0 == counters["dropped.invalid"]
    assert cluster.history.receipts == []


@pytest.mark.parametrize("kind", ["regular", "successor", "emergency"])
def test_claimed_leader_gets_no_promise_and_no_vote(cluster, keys, kind):
    impostor = keys.impostors[0]
    ballot = Ballot(1000, impostor.member, 1)
    for node in set(cluster.nodes) - set(keys.members):
        epoch = Epoch(int(kind == "successor"), (impostor.member, node), emergency=kind == "emergency")
        impostor.send_message([node], messages.Prepare(epoch, ballot))
        impostor.send_message([node], messages.Accept(epoch, ballot, keys.forge_alert()))
    cluster.run_for(3)
    assert not {messages.Promise, messages.Accepted} & set(map(type, impostor.received_messages))
    assert cluster.history.receipts == []


def test_forged_epoch_change_certificate_and_order_are_dropped_and_counted(cluster, keys):
    successor = Epoch(1, keys.emergency_epoch.members)
    get_key = cluster.plan.derive_key
    change = sign_epoch_change(cluster.roster.initial_epoch, successor, keys.members[:3], get_key=get_key)
    solution, key_chain = build_solution(cluster.wall_time), cluster.roster.key_chain
    drill = sign_drill(get_key(keys.members[0]), key_chain, "drill", solution, cluster.wall_time)
    for message in (
        messages.EpochUpdate((change,)),
        Announcement(
            Role.COMMITTEE, keys.forge_certificate(keys.forge_alert(), replace(successor, number=0))
        ),
        Announcement(Role.COMMITTEE, drill),
    ):
        previous_count = cluster.sum_counters()["dropped.invalid"]
        keys.broadcast_message(message)
        cluster.run_for(0.5)
        assert cluster.sum_counters()["dropped.invalid"] >= previous_count + len(keys.honest_members)
    keys.broadcast_message(
        Announcement(Role.COMMITTEE, keys.forge_certificate(keys.forge_alert(), successor))
    )
    cluster.run_for(2)
    assert cluster.history.receipts == []
    assert {cluster.get_node(member).chain.current.number for member in keys.honest_members} == {0}


def test_forged_emergency_certificate_deceives_only_members_cut_off_from_the_committee(cluster, keys):
    isolated_gateway = cluster.gateways[1]
    cluster.cut_links([isolated_gateway], cluster.committee[:3])
    cluster.cut_links([cluster.gateways[0]], cluster.committee[:2])
    for role in Role:
        keys.broadcast_message(Announcement(role, keys.forge_certificate(keys.forge_alert())))
    cluster.run_for(35)
    assert cluster.get_warning_counts([isolated_gateway]) == {1}
    assert cluster.get_warning_counts(set(cluster.members) - {isolated_gateway}) == {0}


def test_leader_that_was_deceived_while_cut_off_cannot_convince_the_committee(cluster, keys):
    cluster.add_fault(PartitionFault(at_s=FORGERY_S, duration_s=2), [cluster.committee[0], *keys.members])
    cluster.run_for(0.1)
    keys.broadcast_message(Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert())))
    cluster.run_for(35)
    assert cluster.get_warning_counts(cluster.committee[:1]) == {1}
    assert cluster.get_warning_counts(set(cluster.members) - {cluster.committee[0]}) == {0}


@pytest.mark.parametrize(
    "fields", [{"revision": 4999}, {"status": "merged", "merged_into": "0"}], ids=["update", "merge"]
)
def test_forged_version_does_not_change_a_real_event(cluster, keys, fields):
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.gateways[0])
    alert = keys.forge_alert(event_id, **fields)
    alert = replace(alert, solution=replace(alert.solution, magnitude=9.0))
    keys.broadcast_message(Announcement(Role.COMMITTEE, keys.forge_certificate(alert)))
    cluster.run_until(FIRST_P_S + 8)
    assert len(cluster.list_receipts(cluster.gateways[0])) > 2
    for receipt in cluster.history.receipts:
        assert (receipt.alert.event_id, receipt.alert.status) == (event_id, "active")
        assert receipt.alert.magnitude < 7


@pytest.mark.parametrize("age_s", [0, 30], ids=["live", "just expired"])
def test_linking_two_forged_ids_neither_warns_nor_stalls_the_committee(cluster, keys, age_s):
    cluster.hosts[cluster.gateways[0]].clock_offset_s = -0.2
    ballot_count = cluster.sum_counters()["ballots.regular"]
    for event_id in "ab":
        certificate = keys.forge_certificate(keys.forge_alert(event_id, age_s))
        keys.impostors[0].send_message(cluster.committee, Announcement(Role.MEMBER, certificate))
    cluster.run_for(55 - age_s)
    assert cluster.history.receipts == []
    assert cluster.sum_counters()["ballots.regular"] <= ballot_count + 1


def test_forged_event_that_matches_every_quake_does_not_hide_an_aftershock():
    cluster = ScriptedCluster(duration_s=50, quakes=[QUAKE, QuakeSpec(45, magnitude=6.0)])
    keys = StolenKeys(cluster)
    cluster.start_sensors()
    cluster.run_until(45)
    for index in range(40):
        antipode = build_solution(cluster.wall_time - 2, latitude=-37.8, longitude=57.8)
        certificate = keys.forge_certificate(keys.forge_alert(f"z{index}", solution=antipode))
        keys.impostors[0].send_message(cluster.committee, Announcement(Role.MEMBER, certificate))
        cluster.run_for(0.05)
    cluster.run_until(50)
    assert cluster.get_warning_counts(cluster.gateways) == {2}
    assert list(cluster.get_statuses(cluster.gateways[0]).values()).count("active") == 2


def test_acknowledgements_with_a_false_time_do_not_move_a_clock(cluster, keys):
    for impostor in keys.impostors:
        impostor.clock_offset_s = 3600
    for _ in range(3):
        keys.broadcast_message(Heartbeat(Role.MEMBER, 0, event_digest=123))
        cluster.run_for(0.2)
        assert all(abs(cluster.get_node(member).clock_offset_s or 0) < 1 for member in keys.honest_members)


def test_failed_aggregators_do_not_make_a_forged_certificate_credible(cluster, keys):
    cluster.add_fault(KillFault(at_s=FORGERY_S), cluster.list_holders("aggregator"))
    keys.broadcast_message(Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert())))
    cluster.run_for(5)
    assert cluster.history.receipts == []


def test_refused_certificate_does_not_sound_at_a_later_dropout(cluster, keys):
    cluster.add_fault(OfflineFault(at_s=FORGERY_S + 5, duration_s=1), cluster.gateways)
    keys.broadcast_message(Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert())))
    cluster.run_for(8)
    assert cluster.history.receipts == []


def forge_votes(cluster, alert, epoch, ballot):
    """Return the vote of the first member of `epoch` on a request that `ballot.leader` never sent."""
    voter = epoch.members[0]
    vote = sign_vote(cluster.plan.derive_key(voter), voter, epoch, ballot, alert)
    return messages.Accepted(messages.Accept(epoch, ballot, alert), (vote,))


def test_forged_votes_do_not_exhaust_the_committees_rate_limit_at_a_gateway(cluster, keys):
    gateway, alert = cluster.gateways[0], keys.forge_alert()
    announcement = Announcement(Role.MEMBER, keys.forge_certificate(alert))
    votes = {
        (impostor, member): [
            forge_votes(cluster, alert, Epoch(7, (impostor.member, member, gateway)), Ballot(n, gateway, 1))
            for n in (1, 2)
        ]
        for impostor, member in itertools.product(keys.impostors, cluster.committee[:3])
    }
    for step in range(400):
        for (impostor, member), pair in votes.items():
            impostor.send_message([member], pair[step % 2])
        if step % 40 == 0:
            keys.impostors[0].send_message([gateway], announcement)
        cluster.run_for(0.005)
    assert cluster.get_node(gateway).counters["dropped.rate_limited"] == 0
    assert cluster.history.receipts == []


def test_forged_votes_do_not_depose_the_leader(cluster, keys):
    alert, ballot_count = keys.forge_alert(), cluster.sum_counters()["ballots.regular"]
    for member, leader in itertools.permutations(cluster.committee, 2):
        epoch = Epoch(0, (*keys.members[:3], member, leader), emergency=True)
        keys.impostors[0].send_message([member], forge_votes(cluster, alert, epoch, Ballot(1, leader, 1)))
    cluster.run_for(2)
    assert cluster.sum_counters()["ballots.regular"] == ballot_count


@pytest.mark.parametrize(("revoked_count", "expected_warning_count"), [(1, 1), (3, 0)])
def test_committee_that_was_revoked_and_reset_cannot_appoint_a_successor(
    cluster, keys, revoked_count, expected_warning_count
):
    get_key, previous = cluster.plan.derive_key, cluster.roster
    candidate = cluster.build_next_roster(revoked=previous.initial_epoch.members[:revoked_count])
    members, root = (
        list(map(candidate.get_member, cluster.members)),
        select_new_committee(previous, candidate),
    )
    data = build_roster(get_key("network"), members, 2, root, root_epochs=(previous.initial_epoch, root))
    for host in cluster.hosts:
        host.replace_roster(Roster(data, previous.network_key))
    successor = Epoch(1, (keys.members[0],))
    change = sign_epoch_change(previous.initial_epoch, successor, get_key=get_key)
    certificate = sign_certificate(keys.forge_alert(), successor, get_key=get_key)
    for message in (messages.EpochUpdate((change,)), Announcement(Role.MEMBER, certificate)):
        keys.broadcast_message(message)
        cluster.run_for(0.5)
    assert cluster.get_warning_counts(keys.honest_members) == {expected_warning_count}


def test_emergency_certificate_is_not_trusted_after_the_revocation_of_its_signers(cluster, keys):
    gateway = cluster.gateways[0]
    cluster.cut_links([gateway], cluster.committee)
    announcement = Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert()))
    for impostor in keys.impostors:
        impostor.send_message([gateway], announcement)
    cluster.run_for(0.05)
    assert cluster.get_node(gateway).counters["sent.Announcement"] and not cluster.list_receipts(gateway)
    cluster.hosts[gateway].replace_roster(cluster.build_next_roster(revoked=keys.members))
    cluster.run_for(5)
    assert cluster.list_receipts(gateway) == []
