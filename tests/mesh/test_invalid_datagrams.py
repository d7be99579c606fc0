"""Forged, replayed, malformed and excessive datagrams are dropped and counted."""

import gc
import random
import sys
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.effects import Effects
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.protocol import wire
from quakemesh.protocol.alerts import Ballot, Epoch
from quakemesh.protocol.messages import (
    Announcement,
    Heartbeat,
    Inventory,
    PickReport,
    Ping,
    Prepare,
    Reject,
    Role,
    Summary,
)
from quakemesh.protocol.observations import pack_observation
from quakemesh.protocol.picks import sign_pick
from quakemesh.seismology.types import Observation, Trigger
from quakemesh.simulation.scenario import KillFault
from support.mesh.harness import FIRST_P_S, ScriptedCluster
from support.mesh.impostor import Impostor
from support.protocol.signing import (
    NOW,
    build_alert,
    build_members,
    derive_key,
    encode_datagram,
    sign_certificate,
    sign_evidence,
    sign_roster,
)

RECEIVER, SENDER, REVOKED_MEMBER = 9, 10, 11
ROSTER = sign_roster(build_members(12, revoked={REVOKED_MEMBER}))
SENDER_ADDRESS = ROSTER.get_address(SENDER)
OTHER_ADDRESS = ("127.0.0.2", 1)
INSTANT = Instant(0.0, NOW)
ANNOUNCEMENT = Announcement(Role.MEMBER, sign_certificate(build_alert()))
DATAGRAM = encode_datagram(SENDER, RECEIVER, ANNOUNCEMENT)

UNAUTHENTICATED_DATAGRAMS = {
    "truncated": [DATAGRAM[:length] for length in range(len(DATAGRAM))],
    "extended": [DATAGRAM + bytes(length) for length in (1, 1200, 64_000)],
    "changed": [DATAGRAM[:i] + bytes([DATAGRAM[i] ^ 1]) + DATAGRAM[i + 1 :] for i in range(len(DATAGRAM))],
    "oversized with a valid tag": [encode_datagram(SENDER, RECEIVER, [0, bytes(1380)])],
    "key of another member": [encode_datagram(SENDER, RECEIVER, ANNOUNCEMENT, key=derive_key(3))],
    "unknown member": [encode_datagram(index, RECEIVER, ANNOUNCEMENT) for index in (12, 2**32 - 1)],
    "forged revoked member": [encode_datagram(REVOKED_MEMBER, RECEIVER, ANNOUNCEMENT, key=derive_key(99))],
    "for another receiver": [encode_datagram(SENDER, 3, ANNOUNCEMENT)],
    "reflected": [encode_datagram(RECEIVER, SENDER, ANNOUNCEMENT)],
}


@pytest.fixture
def node():
    node = MeshNode(ROSTER, RECEIVER, derive_key(RECEIVER), seed=1)
    node.start(INSTANT)
    return node


def receive_datagram(node, payload, source=SENDER_ADDRESS):
    return node.receive_datagram(payload, source, INSTANT)


def is_ping_answered(node, counter, sender=SENDER):
    datagrams = receive_datagram(node, encode_datagram(sender, RECEIVER, Ping(), counter)).datagrams
    return any(datagram.message_type != "RevocationNotice" for datagram in datagrams)


@pytest.mark.parametrize("name", UNAUTHENTICATED_DATAGRAMS)
def test_unauthenticated_datagrams_have_no_effect(node, name):
    payloads = UNAUTHENTICATED_DATAGRAMS[name]
    assert is_ping_answered(node, counter=2)
    for payload in payloads:
        assert receive_datagram(node, payload) == Effects()
    assert node.counters["dropped.unauthenticated"] == len(payloads)
    assert len(receive_datagram(node, DATAGRAM).deliveries) == 1


def test_revoked_member_causes_only_a_few_notices(node):
    payload = encode_datagram(REVOKED_MEMBER, RECEIVER, ANNOUNCEMENT)
    results = [receive_datagram(node, payload, OTHER_ADDRESS) for _ in range(1000)]
    assert all(effects == Effects(effects.datagrams) for effects in results)
    datagrams = [datagram for effects in results for datagram in effects.datagrams]
    assert [datagram.message_type for datagram in datagrams] == ["RevocationNotice"] * 16
    assert node.counters["dropped.unauthenticated"] == 1000
    assert len(receive_datagram(node, DATAGRAM).deliveries) == 1


def test_reordered_datagrams_are_accepted_once(node):
    counters = random.Random(1).sample(range(100), 100)
    assert all(is_ping_answered(node, counter) for counter in counters)
    assert not any(is_ping_answered(node, counter) for counter in counters)
    assert is_ping_answered(node, 10_000)
    assert not any(is_ping_answered(node, counter) for counter in counters)
    assert node.counters["dropped.replayed"] == 200


def test_restart_of_the_sender_does_not_readmit_its_earlier_datagrams(node):
    counters = [7 << 32, 3 << 32, 7 << 32]
    assert [is_ping_answered(node, counter) for counter in counters] == [True, True, False]


def test_datagram_from_another_address_does_not_divert_the_replies(node):
    effects = receive_datagram(node, encode_datagram(SENDER, RECEIVER, Ping()), OTHER_ADDRESS)
    assert SENDER_ADDRESS in {datagram.address for datagram in effects.datagrams}


def test_revocation_closes_an_open_link_and_an_older_roster_does_not_reopen_it(node):
    assert is_ping_answered(node, 1)
    node.replace_roster(sign_roster(build_members(12, revoked={SENDER}), version=2), INSTANT)
    node.replace_roster(ROSTER, INSTANT)
    assert not is_ping_answered(node, 2)


def test_forgeries_from_one_source_cause_few_key_derivations(node, monkeypatch):
    forged = encode_datagram(SENDER, RECEIVER, Ping(), key=derive_key(99))
    derive_link_key = Mock(wraps=wire.derive_link_key)
    monkeypatch.setattr(wire, "derive_link_key", derive_link_key)
    for _ in range(5000):
        receive_datagram(node, forged, OTHER_ADDRESS)
    assert 1 <= derive_link_key.call_count <= 50
    assert is_ping_answered(node, 1)


@pytest.mark.parametrize(
    ("message", "handled_count_max"),
    [
        (Ping(), 600),
        (["unknown tag"], 30),
        (
            Announcement(Role.MEMBER, sign_certificate(build_alert(), get_key=lambda _: derive_key(SENDER))),
            600,
        ),
    ],
    ids=["valid", "malformed", "forged votes"],
)
def test_flooding_member_exhausts_only_its_own_rate_limit(node, message, handled_count_max):
    for counter in range(2000):
        assert not receive_datagram(node, encode_datagram(SENDER, RECEIVER, message, counter)).deliveries
    assert node.counters["dropped.rate_limited"] >= 2000 - handled_count_max
    assert is_ping_answered(node, 1, sender=3)


def test_distinct_forged_certificates_are_charged_for_their_verification(node):
    for counter in range(500):
        certificate = replace(ANNOUNCEMENT.certificate, ballot=Ballot(2 + counter, 0, 0))
        receive_datagram(
            node, encode_datagram(SENDER, RECEIVER, Announcement(Role.MEMBER, certificate), counter)
        )
    assert 1 <= node.counters["dropped.invalid"] == node.counters["received.Announcement"] <= 30


def test_quake_is_alerted_in_time_while_a_member_floods_every_holder_with_picks():
    cluster = ScriptedCluster(duration_s=15)
    impostor = Impostor(cluster, cluster.select_neighbors(20)[-1])
    cluster.add_fault(KillFault(at_s=0), [impostor.member])  # It runs no node that could be warned.
    holders = [node for node in cluster.nodes if node not in cluster.ordinary_nodes]
    key = cluster.plan.derive_key(impostor.member)
    cluster.start_sensors()
    for sequence, time_s in enumerate(np.arange(FIRST_P_S - 0.5, FIRST_P_S + 1, 0.001).tolist()):
        cluster.run_until(time_s)
        pick = sign_pick(key, impostor.member, sequence, Trigger(cluster.wall_time, 20.0, 1.0))
        impostor.send_message(holders, PickReport(pick, 20.0))
    cluster.assert_promises()
    assert all(cluster.get_node(holder).counters["dropped.rate_limited"] > 400 for holder in holders)


def test_summaries_for_an_outranked_associator_take_bounded_memory():
    cluster = ScriptedCluster(quakes=())
    target = cluster.roster.topology.rank_associators(0)[20]
    impostor = Impostor(cluster, next(node for node in cluster.ordinary_nodes if node != target))

    def send_summaries(count):
        for _ in range(count):
            observations = [Observation(node, cluster.wall_time, 0.1, 0.5) for node in cluster.nodes]
            records = b"".join(map(pack_observation, observations))
            impostor.send_message([target], Summary(round(cluster.wall_time * 1000), records, ()))
            cluster.run_for(0.005)
        gc.collect()
        return sys.getallocatedblocks()

    block_count = send_summaries(100)
    assert send_summaries(600) - block_count < 600 * len(cluster.nodes) / 2
    assert cluster.get_node(target).counters["received.Summary"] > 650


def test_repeated_inventories_do_not_multiply_the_certificates_sent(node):
    receive_datagram(node, encode_datagram(3, RECEIVER, ANNOUNCEMENT))
    for counter in range(100):
        receive_datagram(node, encode_datagram(SENDER, RECEIVER, Inventory(0, (), False), counter))
    assert node.counters["sent.Announcement"] == 1


def test_peer_that_keeps_offering_an_unverifiable_certificate_is_not_rate_limited(node):
    unknown_evidence = sign_evidence((5, 6, 7, len(ROSTER)))
    epoch = Epoch(0, (5, 6, 7, 8), emergency=True)
    announcement = Announcement(
        Role.MEMBER, sign_certificate(build_alert("b", evidence=unknown_evidence), epoch)
    )
    for counter in range(2, 100):
        assert not receive_datagram(node, encode_datagram(SENDER, RECEIVER, announcement, counter)).deliveries
    assert len(receive_datagram(node, DATAGRAM).deliveries) == 1


def test_one_peer_cannot_suppress_a_warning_by_marking_it_expired(node):
    marked = replace(ANNOUNCEMENT, age_ms=60_000)
    assert receive_datagram(node, encode_datagram(3, RECEIVER, marked)).deliveries == []
    assert len(receive_datagram(node, DATAGRAM).deliveries) == 1


def test_highest_possible_ballot_does_not_stop_the_committee():
    cluster = ScriptedCluster(duration_s=15)
    cluster.start_sensors()
    impostor = Impostor(cluster, cluster.committee[-1])
    cluster.add_fault(KillFault(at_s=0), [impostor.member])  # It runs no node that could be warned.
    ballot = Ballot(2**53 - 1, impostor.member, 1)
    for message in (Reject(ballot), Prepare(cluster.roster.initial_epoch, ballot)):
        cluster.schedule_call(5, impostor.send_message, cluster.committee[:-1], message)
    cluster.assert_promises()


def test_retransmission_ends_although_the_peer_acknowledges_other_messages():
    cluster = ScriptedCluster(quakes=())
    cluster.schedule_call(3, cluster.start_drill, "drill")
    cluster.run_until(4)
    impostor = Impostor(cluster, cluster.ordinary_nodes[0])
    impostor.unacknowledged_types = (Announcement,)
    impostor.send_message(cluster.committee[:1], Inventory(0, (), False))
    for _ in range(100):
        impostor.send_message(cluster.committee[:1], Heartbeat(Role.MEMBER, 0, event_digest=123))
        cluster.run_for(0.05)
    assert 2 <= sum(isinstance(message, Announcement) for message in impostor.received_messages) <= 20
