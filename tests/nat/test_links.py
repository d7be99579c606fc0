"""Path selection and the relay's limits, between `Links` objects that are joined in memory."""

import random
from collections import Counter

import msgspec
import pytest

from quakemesh.mesh.clock import Clock, Instant
from quakemesh.mesh.transport.links import Links
from quakemesh.protocol import frames, wire
from quakemesh.protocol.messages import Announcement, Ping, Poll, Role
from quakemesh.protocol.relay_assignment import RelayAssignment
from support.protocol.signing import (
    build_alert,
    build_member,
    derive_key,
    derive_link_key,
    encode_datagram,
    sign_certificate,
    sign_roster,
)

MEMBER_COUNT = 8
SENDER, TARGET, OTHER, REVOKED = 0, 1, 2, 3
ROSTER = sign_roster(
    [
        build_member(index, is_reachable=index > REVOKED, is_revoked=index == REVOKED)
        for index in range(MEMBER_COUNT)
    ]
)
RELAYS = RelayAssignment(ROSTER).select_relays(TARGET)
RELAY = RELAYS[0]
OUTSIDER_ADDRESS = ("127.0.0.9", 9)
ANNOUNCEMENT = Announcement(Role.MEMBER, sign_certificate(build_alert()))
PING_DATAGRAM = encode_datagram(SENDER, TARGET, Ping())


class Members:
    """No datagram passes directly between `SENDER` and `TARGET`, or to the members in `failed`."""

    def __init__(self, roster=ROSTER):
        self.clock, self.counters, self.failed = Clock(), Counter(), set()
        self.links = {
            index: Links(roster, index, derive_key(index), self.clock, random.Random(index), self.counters)
            for index in roster.sensor_indexes.tolist()
        }

    def advance_clock(self, duration_s):
        self.clock.advance(Instant(self.clock.monotonic + duration_s, 0.0))

    def register_all(self):
        for links in self.links.values():
            links.paths.run_round()
        self.deliver_all()

    def take_outbox(self, member):
        datagrams, self.links[member].table.outbox = self.links[member].table.outbox, []
        return datagrams

    def deliver_all(self):
        """Return the sender, receiver and `received_via` of each message that arrives."""
        receipts = []
        while sent := [(member, datagram) for member in self.links for datagram in self.take_outbox(member)]:
            self.advance_clock(0.015)
            for member, datagram in sent:
                if {member, datagram.peer} != {SENDER, TARGET} and datagram.peer not in self.failed:
                    links = self.links[datagram.peer]
                    if received := links.receive_datagram(datagram.payload, ROSTER.get_address(member)):
                        receipts.append((received[0].sender, datagram.peer, links.received_via))
        return receipts

    def receive_frame(self, sender, receiver, frame, counter=1, source=None):
        """Return the datagrams that `receiver` sends in response."""
        payload = wire.encode_frame(
            derive_link_key(derive_key(sender), derive_key(receiver)), sender, counter, frame
        )
        assert self.links[receiver].receive_datagram(payload, source or build_member(sender).address) is None
        return self.take_outbox(receiver)


@pytest.fixture
def members():
    members = Members()
    members.register_all()
    return members


@pytest.mark.parametrize("failed_relays", [(), RELAYS[:2], RELAYS[1:]])
def test_first_datagram_arrives_once_while_any_relay_works(members, failed_relays):
    members.failed.update(failed_relays)
    members.links[SENDER].send_message(TARGET, Ping(), needs_ack=False)
    assert members.deliver_all() == [(SENDER, TARGET, None)]


def test_relayed_path_uses_one_relay_until_an_answer_is_overdue(members):
    def send_ping():
        members.links[SENDER].send_message(TARGET, Ping(), needs_ack=True)
        return {datagram.peer for datagram in members.take_outbox(SENDER)}

    members.links[TARGET].send_message(SENDER, Ping(), needs_ack=False)
    members.deliver_all()
    assert len(send_ping()) == 1
    members.advance_clock(0.12)
    assert send_ping() == {TARGET, *RELAYS}


def test_busy_sender_keeps_using_a_direct_path_after_a_loss(members):
    links, targets = members.links[SENDER], []
    links.receive_datagram(encode_datagram(TARGET, SENDER, Ping()), ROSTER.get_address(TARGET))
    for _ in range(20):
        fill_uplink(members, SENDER)
        links.send_message(TARGET, Ping(), needs_ack=True)
        targets.append(TARGET in {datagram.peer for datagram in members.take_outbox(SENDER)})
        members.advance_clock(0.11)
    assert all(targets)


def test_copies_of_probes_for_a_silent_peer_back_off(members):
    counts = []
    for _ in range(40):
        members.links[SENDER].send_message(TARGET, Ping(), needs_ack=True)
        counts.append(len(members.take_outbox(SENDER)))
        members.advance_clock(0.75)
    assert Counter(counts) == {1 + len(RELAYS): 7, 1: 33}
    members.links[SENDER].send_message(TARGET, ANNOUNCEMENT, needs_ack=True)
    assert len(members.take_outbox(SENDER)) == 1 + len(RELAYS)


def fill_uplink(members, member):
    members.links[member].table.uplink.add_datagram(bytes(60_000))


def test_busy_sender_takes_one_path_at_a_time_and_tries_them_all(members):
    peers = []
    for _ in range(4):
        fill_uplink(members, SENDER)
        members.links[SENDER].send_message(TARGET, Ping(), needs_ack=True)
        peers += [datagram.peer for datagram in members.take_outbox(SENDER)]
        members.advance_clock(0.11)
    assert sorted(peers) == sorted([TARGET, *RELAYS])


@pytest.mark.parametrize(
    ("is_busy", "is_redundant", "expected_count"), [(True, True, 0), (True, False, 1), (False, True, 1)]
)
def test_busy_relay_drops_redundant_copies(members, is_busy, is_redundant, expected_count):
    if is_busy:
        fill_uplink(members, RELAY)
    request = frames.RelayRequest(TARGET, PING_DATAGRAM, False, is_redundant)
    assert len(members.receive_frame(SENDER, RELAY, request)) == expected_count


@pytest.mark.parametrize(
    ("message", "needs_ack", "expected_count"),
    [(Ping(), True, 1), (ANNOUNCEMENT, False, 1), (ANNOUNCEMENT, True, 5), (Poll(), True, 5)],
    ids=["probe", "refinement", "urgent version", "poll"],
)
def test_full_relay_limits_the_probes_and_refinements_of_each_sender(
    members, message, needs_ack, expected_count
):
    fill_uplink(members, RELAY)
    for sender in (SENDER, OTHER) * 5:
        members.links[sender].send_message(TARGET, message, needs_ack, via=RELAY)
    assert Counter(sender for sender, *_ in members.deliver_all()) == dict.fromkeys(
        (SENDER, OTHER), expected_count
    )


def test_full_relay_has_one_limit_for_the_probes_of_all_senders():
    roster = sign_roster([build_member(index) for index in range(150)])
    members, senders = Members(roster), range(2, len(roster))
    fill_uplink(members, 0)
    forwarded = [
        members.receive_frame(sender, 0, frames.RelayRequest(1, encode_datagram(sender, 1, Ping()), True))
        for sender in senders
    ]
    count = sum(item.message_type == "RelayedDatagram" for datagrams in forwarded for item in datagrams)
    assert 0 < count < len(senders) / 2


def test_receiver_of_a_relayed_message_tries_the_known_address_before_it_sends_an_offer(members):
    def list_responses(counter):
        key, header = (
            derive_link_key(derive_key(SENDER), derive_key(TARGET)),
            wire.Header(SENDER, counter, False),
        )
        frame = frames.RelayedDatagram(wire.encode_datagram(key, header, Ping()), False)
        payload = members.links[RELAY].table.encode_frame(members.links[RELAY].table.links[TARGET], frame)
        members.links[TARGET].receive_datagram(payload, ROSTER.get_address(RELAY))
        return [(datagram.peer, datagram.message_type) for datagram in members.take_outbox(TARGET)]

    assert list_responses(1) == [(SENDER, "PathChallenge")]
    assert list_responses(2) == []
    members.advance_clock(1)
    assert list_responses(3) == [(RELAY, "RelayRequest")]


def test_explicit_relay_works_between_reachable_members_and_changes_no_path():
    members = Members(sign_roster([build_member(index) for index in range(MEMBER_COUNT)]))
    members.links[SENDER].send_message(TARGET, Ping(), needs_ack=True, via=OTHER)
    assert members.deliver_all() == [(SENDER, TARGET, OTHER)]
    members.links[TARGET].confirm_address(SENDER, ROSTER.get_address(OTHER))
    members.links[TARGET].send_message(SENDER, Ping(), needs_ack=True)
    assert [datagram.address for datagram in members.take_outbox(TARGET)] == [ROSTER.get_address(SENDER)]


def test_largest_message_fits_in_a_relay_frame(members):
    payload = encode_datagram(SENDER, TARGET, [*msgspec.to_builtins(Ping()), bytes(1000)])
    padding = bytes(1000 + wire.MESSAGE_DATAGRAM_BYTES_MAX - len(payload))
    payload = encode_datagram(SENDER, TARGET, [*msgspec.to_builtins(Ping()), padding])
    largest_request = wire.encode_frame(b"", 0, 0, frames.RelayRequest(2**32 - 1, payload, False))
    assert len(payload) == wire.MESSAGE_DATAGRAM_BYTES_MAX < len(largest_request) <= wire.DATAGRAM_BYTES_MAX
    (datagram,) = members.receive_frame(SENDER, RELAY, frames.RelayRequest(TARGET, payload, False))
    assert members.links[TARGET].receive_datagram(datagram.payload, ROSTER.get_address(RELAY))[1] == Ping()


@pytest.mark.parametrize(
    ("sender", "target", "payload"),
    [
        (REVOKED, TARGET, encode_datagram(REVOKED, TARGET, Ping())),
        (MEMBER_COUNT, TARGET, encode_datagram(MEMBER_COUNT, TARGET, Ping())),
        (SENDER, REVOKED, PING_DATAGRAM),
        (SENDER, MEMBER_COUNT, PING_DATAGRAM),
        (SENDER, RELAY, PING_DATAGRAM),
        (OTHER, TARGET, PING_DATAGRAM),
        (SENDER, TARGET, b"short"),
    ],
    ids=[
        "revoked sender",
        "unknown sender",
        "revoked target",
        "unknown target",
        "loop",
        "copy",
        "no datagram",
    ],
)
def test_invalid_request_is_not_forwarded(members, sender, target, payload):
    assert members.receive_frame(sender, RELAY, frames.RelayRequest(target, payload, False)) == []


def test_relay_forwards_only_to_an_address_that_has_answered_its_challenge():
    members, target_address = Members(), ROSTER.get_address(TARGET)

    def list_forwarded(*arguments):
        datagrams = members.receive_frame(*arguments)
        return [datagram.address for datagram in datagrams if datagram.message_type == "RelayedDatagram"]

    _, challenge = members.receive_frame(TARGET, RELAY, frames.PathChallenge(bytes(8)))
    response = frames.PathResponse(wire.decode_frame(challenge.payload).token, ROSTER.get_address(RELAY))
    assert list_forwarded(TARGET, RELAY, response, 2, OUTSIDER_ADDRESS) == []
    members.links[RELAY].confirm_address(TARGET, OUTSIDER_ADDRESS)
    assert list_forwarded(SENDER, RELAY, frames.RelayRequest(TARGET, PING_DATAGRAM, False)) == []
    assert list_forwarded(TARGET, RELAY, response, 3, target_address) == [target_address]


def test_relay_stops_forwarding_to_a_client_that_has_fallen_silent(members):
    members.advance_clock(120)
    assert members.receive_frame(SENDER, RELAY, frames.RelayRequest(TARGET, PING_DATAGRAM, False)) == []


def test_flood_through_a_relay_exhausts_only_the_limits_of_its_sender(members):
    for _ in range(3000):
        members.links[SENDER].send_message(TARGET, Poll(), needs_ack=False, via=RELAY)
    members.links[OTHER].send_message(TARGET, Ping(), needs_ack=False, via=RELAY)
    assert Counter(members.deliver_all()) == {(SENDER, TARGET, RELAY): 600, (OTHER, TARGET, RELAY): 1}
    assert members.counters["sent.RelayedDatagram"] == 1501
    members.links[RELAY].send_message(TARGET, Ping(), needs_ack=False)
    assert members.deliver_all() == [(RELAY, TARGET, None)]


def test_relay_cannot_forge_the_datagram_of_another_member(members):
    forged = encode_datagram(SENDER, TARGET, Ping(), key=derive_key(RELAY))
    assert members.receive_frame(RELAY, TARGET, frames.RelayedDatagram(forged, False)) == []
    assert members.counters["dropped.unauthenticated"] == 1


@pytest.mark.parametrize(
    ("frame", "challenge_count"),
    [
        (frames.AddressOffer(OUTSIDER_ADDRESS, ("127.0.0.10", 9), False), 1),
        (frames.AddressOffer(("host.invalid", 9), None, False), 0),
        (frames.AddressOffer(("127.0.0.256", 9), None, False), 0),
        (frames.RelayRequest(OTHER, PING_DATAGRAM, False), 0),
    ],
    ids=["local address of another LAN", "host name", "invalid address", "second relay hop"],
)
def test_relayed_frame_causes_at_most_one_challenge(members, frame, challenge_count):
    payload = wire.encode_frame(derive_link_key(derive_key(SENDER), derive_key(TARGET)), SENDER, 1, frame)
    datagrams = members.receive_frame(RELAY, TARGET, frames.RelayedDatagram(payload, False))
    assert [datagram.address for datagram in datagrams] == [OUTSIDER_ADDRESS] * challenge_count
    assert sum(len(datagram.payload) for datagram in datagrams) < len(payload)


def test_offer_of_an_ipv6_address_is_answered_but_not_challenged(members):
    offer = frames.AddressOffer(("2001:db8::9", 9), ("fe80::9", 9), needs_reply=True)
    payload = wire.encode_frame(derive_link_key(derive_key(SENDER), derive_key(TARGET)), SENDER, 1, offer)
    datagrams = members.receive_frame(RELAY, TARGET, frames.RelayedDatagram(payload, False))
    assert [(datagram.peer, datagram.message_type) for datagram in datagrams] == [(RELAY, "RelayRequest")]
    assert members.counters["dropped.invalid"] == 0


def test_node_stays_registered_with_the_relays_of_the_previous_roster_while_that_spreads(members):
    links = members.links[TARGET]
    links.replace_roster(
        sign_roster([build_member(index, is_reachable=index == OTHER) for index in range(MEMBER_COUNT)])
    )
    for delay_s, expected_relays in ((300, {OTHER, *RELAYS}), (400, {OTHER})):
        members.advance_clock(delay_s)
        links.paths.run_round()
        assert {datagram.peer for datagram in links.table.outbox} == expected_relays
        members.deliver_all()


def test_stored_addresses_of_unknown_and_revoked_members_are_ignored():
    paths = Members().links[SENDER].paths
    paths.restore_addresses(dict.fromkeys((SENDER, TARGET, REVOKED, MEMBER_COUNT), OUTSIDER_ADDRESS))
    assert paths.export_addresses() == {TARGET: OUTSIDER_ADDRESS}
