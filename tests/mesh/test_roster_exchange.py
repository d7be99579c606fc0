"""Members that exchange a message end up with the same roster, and nobody else learns or changes it."""

import itertools
import math
import zlib

import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.membership import roster_download
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.protocol import roster_datagrams
from quakemesh.protocol.roster import REVOCATION_GROUP_SIZE, Roster, build_roster
from quakemesh.protocol.roster_datagrams import (
    MANIFEST_INDEX,
    BlockFragment,
    BlockRequest,
    RevocationNotice,
    RosterOffer,
)
from quakemesh.protocol.wire import MESSAGE_DATAGRAM_BYTES_MAX
from quakemesh.seismology.types import Trigger
from quakemesh.simulation.scenario import LinkSpec, PartitionFault
from quakemesh.simulation.virtual.random_operations import build_operated_cluster
from support.mesh.harness import FIRST_P_S, ScriptedCluster
from support.protocol.signing import (
    NETWORK_SIGNING_KEY,
    NOW,
    build_members,
    derive_key,
    derive_link_key,
    sign_roster,
)
from tests.protocol.rotation import sign_rotated_roster

INSTANT = Instant(0.0, NOW)
SOURCE = ("127.0.0.1", 9)
MEMBER_COUNT = 1000
COUNTERS = itertools.count(1)
RECEIVER, REVOKED, NEWCOMER = 7, 8, MEMBER_COUNT
MEMBERS = build_members(MEMBER_COUNT + 1, revoked={REVOKED})
FIRST, SECOND = sign_roster(MEMBERS[:-1]), sign_roster(MEMBERS, version=2)
OFFER = RosterOffer(SECOND.version, SECOND.digest, SECOND.signature)


def start_node(roster, node_index):
    node = MeshNode(roster, node_index, derive_key(node_index), seed=1)
    node.start(INSTANT)
    return node


def send_message(node, sender, message, key=None):
    key = key or derive_key(sender)
    link_key = derive_link_key(key, derive_key(node.node_index))
    message = replace(message, counter=next(COUNTERS))
    payload = roster_datagrams.encode_datagram(link_key, sender, bytes(key.verify_key), message)
    return node.receive_datagram(payload, SOURCE, INSTANT)


def drain_fragments(node):
    """Return the fragments that wait for the uplink of `node`."""
    datagrams = []
    while node._roster_exchange._sender._timer.deadline < math.inf:
        time = node.get_next_deadline()
        datagrams += node.run_timers(Instant(time, NOW + time)).datagrams
    return [datagram for datagram in datagrams if datagram.message_type == "BlockFragment"]


def exchange_datagrams(nodes, datagrams):
    """Deliver `datagrams`, to which the answers are appended. Return the roster that was downloaded."""
    blocks = []
    for datagram in datagrams:
        node = nodes[datagram.peer]
        time = max(INSTANT.monotonic, node._clock.monotonic)
        effects = node.receive_datagram(datagram.payload, SOURCE, Instant(time, NOW + time))
        datagrams += effects.datagrams + drain_fragments(node)
        blocks += effects.roster_blocks
    return b"".join(blocks)


def test_newcomer_gives_a_peer_that_does_not_know_it_only_the_changed_blocks():
    nodes = {RECEIVER: start_node(FIRST, RECEIVER), NEWCOMER: start_node(SECOND, NEWCOMER)}
    datagrams = send_message(nodes[RECEIVER], NEWCOMER, OFFER).datagrams
    assert exchange_datagrams(nodes, datagrams) == SECOND.data
    assert sum(len(datagram.payload) for datagram in datagrams) < len(SECOND.data) / 15


def test_peer_fetches_only_the_changed_pages_of_a_large_roster(monkeypatch):
    """With these blocks, the roster has as many as that of 130,000 members."""
    monkeypatch.setattr("quakemesh.protocol.roster_transfer.BLOCK_BYTES", 64)
    members = MEMBERS.copy()
    members[500] = replace(members[500], address=SOURCE)
    roster = sign_roster(members, version=2)
    monkeypatch.setattr(roster_download, "decompress_block", zlib.decompress)
    nodes = {RECEIVER: start_node(FIRST, RECEIVER), NEWCOMER: start_node(roster, NEWCOMER)}
    datagrams = send_message(nodes[RECEIVER], NEWCOMER, RosterOffer.from_roster(roster)).datagrams
    assert exchange_datagrams(nodes, datagrams) == roster.data
    assert sum(len(datagram.payload) for datagram in datagrams) < len(roster.data) / 64 * 8 / 2


@pytest.mark.parametrize(
    ("sender", "message", "key"),
    [
        (NEWCOMER, replace(OFFER, digest=bytes(64)), None),
        (NEWCOMER, BlockRequest(1, (0,)), None),
        (REVOKED, BlockRequest(1, (0,)), None),
        (0, BlockRequest(1, (0,)), SigningKey(b"x" * 32)),
    ],
    ids=["offer without a signed roster", "stranger", "revoked member", "member's index with another key"],
)
def test_only_members_get_an_answer(sender, message, key):
    node = start_node(FIRST, RECEIVER)
    assert send_message(node, sender, message, key).datagrams == []
    assert node.counters["dropped.unauthenticated"] == 1
    assert send_message(node, 0, BlockRequest(1, (0,))).datagrams


def test_requests_cannot_fill_the_uplink_or_direct_fragments_to_another_address():
    node, request = start_node(FIRST, RECEIVER), BlockRequest(1, (1, 2, 3, 4))
    peers = sorted(set(range(100, 200)).difference(FIRST.topology.committee_ranking))
    datagrams = [datagram for peer in peers for datagram in send_message(node, peer, request).datagrams]
    assert len(datagrams) < 6
    datagrams += drain_fragments(node)
    assert 60 < len(datagrams) < 75
    assert all(datagram.address == FIRST.get_address(datagram.peer) for datagram in datagrams)


def test_damaged_fragment_is_dropped():
    node = start_node(FIRST, RECEIVER)
    send_message(node, 0, OFFER)
    assert send_message(node, 0, BlockFragment(2, MANIFEST_INDEX, 0, 1, b"damaged")).roster_blocks == []
    assert node.counters["dropped.unauthenticated"] == 1


def test_roster_reaches_every_member_over_lossy_links_and_after_a_partition_but_no_revoked_one():
    cluster = ScriptedCluster(60, quakes=(), node_count=60, links=LinkSpec(loss=0.05, dropouts_per_hour=0))
    revoked, *cut_off = cluster.ordinary_nodes[:20]
    cluster.add_fault(PartitionFault(at_s=4, duration_s=16), cut_off)
    cluster.schedule_call(
        5, cluster.hosts[cluster.gateways[0]].replace_roster, cluster.build_next_roster({revoked})
    )

    def list_outdated_members():
        return {member for member in cluster.members if cluster.get_node(member).roster.version == 1}

    cluster.run_until(19)
    assert list_outdated_members() == {revoked, *cut_off}
    cluster.run_until(45)
    assert list_outdated_members() == {revoked}


@pytest.mark.parametrize(
    "names",
    [("enrollment", "restart of all nodes", "move"), ("committee reset", "key rotation", "lost committee")],
    ids=", ".join,
)
def test_each_quake_has_one_id_during_the_organizers_operations(names):
    result = build_operated_cluster(1, names)[0].run_scenario()
    assert result.violations == []
    assert [len(quake.event_ids) for quake in result.truth.quakes] == [1, 1, 1]


@pytest.mark.parametrize("rotation_count", [1, 8])
@pytest.mark.parametrize("is_genuine", [True, False])
def test_newcomer_brings_a_roster_across_missed_key_rotations(rotation_count, is_genuine):
    first_key = NETWORK_SIGNING_KEY if is_genuine else SigningKey(b"x" * 32)
    later_keys = [SigningKey(bytes([index + 1]) * 32) for index in range(rotation_count)]
    roster = sign_rotated_roster(MEMBERS, [first_key, *later_keys])
    nodes = {RECEIVER: start_node(FIRST, RECEIVER), NEWCOMER: start_node(roster, NEWCOMER)}
    outdated_offer = RosterOffer(FIRST.version, FIRST.digest, FIRST.signature)
    datagrams = send_message(nodes[NEWCOMER], RECEIVER, outdated_offer).datagrams
    assert exchange_datagrams(nodes, datagrams) == (roster.data if is_genuine else b"")


def test_replayed_request_gets_no_answer():
    server, client = start_node(SECOND, 0), start_node(FIRST, RECEIVER)
    (request,) = send_message(client, 0, OFFER).datagrams
    answers = [server.receive_datagram(request.payload, SOURCE, INSTANT).datagrams for _ in range(3)]
    assert list(map(bool, answers)) == [True, False, False]
    assert server.counters["dropped.replayed"] == 2


def test_roster_datagrams_of_one_peer_are_rate_limited():
    node = start_node(SECOND, RECEIVER)
    for _ in range(700):
        send_message(node, 0, OFFER)
    assert node.counters["dropped.rate_limited"] == 100


def test_serving_a_roster_keeps_the_queue_of_a_home_uplink_short():
    cluster = ScriptedCluster(quakes=(), node_count=200)
    cluster.run_until(5)
    cluster.limit_uplinks(1000, cluster.nodes)
    roster = cluster.build_next_roster(revoked := cluster.ordinary_nodes[::20])
    cluster.hosts[cluster.list_holders("aggregator")[0]].replace_roster(roster)
    queues_s = []
    for _ in range(200):
        cluster.run_for(0.02)
        queues_s += [uplink._idle_time - cluster.network.now for uplink in cluster.network.uplinks.values()]
    assert {cluster.get_node(member).roster.version for member in set(cluster.members) - set(revoked)} == {2}
    assert max(queues_s) < 0.2


def test_committee_gets_a_roster_first_while_many_peers_download_it():
    node, request = start_node(FIRST, RECEIVER), BlockRequest(1, (1, 2, 3, 4))
    candidates = {RECEIVER, REVOKED, *FIRST.initial_epoch.members, *FIRST.topology.committee_ranking}
    *peers, last_peer = [index for index in range(100) if index not in candidates]
    for peer in peers:
        send_message(node, peer, request)
    assert send_message(node, last_peer, request).datagrams == []
    for member in FIRST.initial_epoch.members:
        send_message(node, member, BlockRequest(1, (MANIFEST_INDEX, 0)))
    receivers = list(dict.fromkeys(datagram.peer for datagram in drain_fragments(node)))
    assert tuple(receivers[:5]) == FIRST.initial_epoch.members
    assert last_peer not in receivers


@pytest.mark.parametrize("is_committee_member_revoked", [True, False])
def test_associators_get_a_roster_first_if_it_revokes_a_committee_member(is_committee_member_revoked):
    revoked = {REVOKED, *FIRST.initial_epoch.members[:is_committee_member_revoked]}
    members = build_members(MEMBER_COUNT, revoked)
    roster = Roster(build_roster(NETWORK_SIGNING_KEY, members, 2, FIRST.initial_epoch), FIRST.current_key)
    node, topology = start_node(roster, RECEIVER), roster.topology
    excluded = {RECEIVER, *revoked, *FIRST.initial_epoch.members, *topology.committee_ranking}
    ranking = topology.rank_associators(0)
    # The default associators may be behind a partition, so a standby needs the roster too.
    standby = next(peer for peer in ranking[3:] if peer not in excluded)
    *peers, last_peer = [index for index in range(100) if index not in {*excluded, *ranking[:16]}]
    for peer in (*peers, last_peer, standby):
        send_message(node, peer, BlockRequest(2, (1, 2, 3, 4)))
    receivers = [datagram.peer for datagram in drain_fragments(node)]
    assert (receivers[0] == standby) == (standby in receivers) == is_committee_member_revoked
    assert last_peer not in receivers


def test_revoked_nodes_without_a_catalog_do_not_alert_among_themselves():
    cluster = ScriptedCluster(duration_s=FIRST_P_S + 5)
    revoked = set(cluster.select_neighbors(8))
    cluster.schedule_call(
        3, cluster.hosts[cluster.gateways[0]].replace_roster, cluster.build_next_roster(revoked)
    )
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 5)
    assert cluster.get_warning_counts(set(cluster.members) - revoked) == {1}
    assert cluster.get_warning_counts(revoked) == {0}


ROTATED_KEYS = (NETWORK_SIGNING_KEY, SigningKey(b"y" * 32))


def build_notice(revoked=(RECEIVER,), keys=ROTATED_KEYS):
    return RevocationNotice.from_roster(sign_rotated_roster(build_members(12, revoked), keys), revoked[0])


def test_largest_revocation_notice_fits_a_datagram():
    keys = [NETWORK_SIGNING_KEY, *(SigningKey(bytes([index + 1]) * 32) for index in range(9))]
    notice = replace(
        build_notice(keys=keys), node_indexes=(2**32 - 1,) * REVOCATION_GROUP_SIZE, counter=2**63
    )
    assert (
        len(roster_datagrams.encode_datagram(bytes(32), 0, bytes(32), notice)) <= MESSAGE_DATAGRAM_BYTES_MAX
    )


@pytest.mark.parametrize(
    ("notice", "is_valid"),
    [
        pytest.param(build_notice(), True, id="after a rotation"),
        pytest.param(
            build_notice(keys=[SigningKey(b"x" * 32), SigningKey(b"y" * 32)]), False, id="another network"
        ),
        pytest.param(build_notice([REVOKED]), False, id="another member"),
        pytest.param(replace(build_notice([REVOKED]), node_indexes=(RECEIVER,)), False, id="changed index"),
        pytest.param(build_notice(keys=[NETWORK_SIGNING_KEY]), False, id="before the own roster"),
    ],
)
def test_only_its_own_signed_revocation_silences_a_node(notice, is_valid):
    node = start_node(sign_roster(build_members(12), version=5), RECEIVER)
    send_message(node, 0, notice)
    _, effects = node.report_trigger(Trigger(NOW, 0.2, 0.9), 1, INSTANT)
    assert any(datagram.message_type == "PickReport" for datagram in effects.datagrams) != is_valid
