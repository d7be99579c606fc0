"""The decoders return a value or raise VerificationError, and every message fits one datagram."""

import contextlib
import typing

import msgspec
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st
from nacl.public import Box

from quakemesh.errors import VerificationError
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.roles.aggregator import OBSERVATION_COUNT_MAX, SIGNED_PICK_COUNT_MAX
from quakemesh.mesh.roles.associator import PROPOSAL_OBSERVATION_COUNT
from quakemesh.protocol import alerts, messages, wire
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.links import BATCH_EVENT_COUNT_MAX
from quakemesh.protocol.observations import OBSERVATION_BYTES, pack_observation, unpack_observation
from quakemesh.protocol.picks import AMPLITUDE_UM_S2_MAX, Pick
from quakemesh.protocol.roster_transfer import DeltaEncoder, decode_delta, encode_roster_request
from quakemesh.seismology.alarm_area import SIGNED_ZONE_COUNT_MAX, ZONE_BYTES
from quakemesh.seismology.types import Observation, PhaseHint
from support.protocol.signing import (
    NETWORK_KEY,
    NOW,
    build_members,
    build_solution,
    derive_key,
    derive_link_key,
    sign_roster,
)
from tests.protocol.strategies import build_strategy, mutate_bytes

LINK_KEY = bytes(range(32))
HEADER = wire.Header(sender=3, counter=2**40, needs_ack=True)
PING_DATAGRAM = wire.encode_datagram(LINK_KEY, HEADER, messages.Ping())
ROSTER = sign_roster(build_members(5))
ROSTER_REQUEST = encode_roster_request(derive_key(0), ROSTER)
SIGNED_FORMATS = {
    "key directory": (ROSTER.export_key_directory(), lambda data: KeyDirectory.from_bytes(data, NETWORK_KEY)),
    "roster request": (ROSTER_REQUEST, DeltaEncoder(ROSTER).encode_delta),
    "roster delta": (
        DeltaEncoder(ROSTER).encode_delta(ROSTER_REQUEST),
        lambda data: list(decode_delta(derive_key(0), ROSTER, data)),
    ),
}


def decode_body(body):
    return wire.decode_message(PING_DATAGRAM[:14] + body + PING_DATAGRAM[-16:])


@pytest.mark.parametrize("message_type", typing.get_args(messages.Message))
@settings(max_examples=15)
@given(st.data())
def test_message_survives_a_round_trip_and_its_mutations_raise_no_other_error(message_type, data):
    message = data.draw(build_strategy(message_type))
    body = msgspec.msgpack.encode(message)
    decoded = wire.decode_message(wire.encode_datagram(LINK_KEY, HEADER, message))
    assert type(decoded) is message_type
    assert msgspec.msgpack.encode(decoded) == msgspec.msgpack.encode(decode_body(body)) == body
    with contextlib.suppress(VerificationError):
        assert isinstance(decode_body(data.draw(mutate_bytes(body))), messages.Message)


@pytest.mark.parametrize(
    "body",
    [b"", b"\x91\x63", b"\x91" * 1100, b"\x92\x00" + b"\x91" * 1100, b"\x94\x10\x00\xdd\xff\xff\xff\xff"],
    ids=["empty", "unknown tag", "nested tag", "nested extra field", "array of 2**32 entries"],
)
def test_malformed_message_is_rejected(body):
    with pytest.raises(VerificationError):
        decode_body(body)


def test_trailing_fields_of_a_later_release_are_ignored():
    assert decode_body(msgspec.msgpack.encode([0, "new field"])) == messages.Ping()


def test_tag_covers_every_bit_of_the_datagram():
    assert wire.decode_header(PING_DATAGRAM) == HEADER
    wire.verify_tag(LINK_KEY, PING_DATAGRAM)
    for bit in range(8 * len(PING_DATAGRAM)):
        with pytest.raises(VerificationError):
            wire.verify_tag(LINK_KEY, (int.from_bytes(PING_DATAGRAM) ^ 1 << bit).to_bytes(len(PING_DATAGRAM)))


@pytest.mark.parametrize("peer", range(1, 9))
def test_link_key_equals_that_of_libsodium(peer):
    key, peer_key = derive_key(0), derive_key(peer)
    box = Box(key.to_curve25519_private_key(), peer_key.verify_key.to_curve25519_public_key())
    assert derive_link_key(key, peer_key) == box.shared_key()


@pytest.mark.parametrize("y", [0, 1, 2**255 - 20])
def test_public_key_of_small_order_gives_no_link_key(y):
    with pytest.raises(VerificationError):
        wire.derive_link_key(derive_key(0).to_curve25519_private_key(), y.to_bytes(32, "little"))


def test_link_key_is_shared_by_exactly_one_pair():
    first, second, third = map(derive_key, range(3))
    assert derive_link_key(first, second) == derive_link_key(second, first) != derive_link_key(third, second)


@pytest.mark.parametrize("name", SIGNED_FORMATS)
@given(st.data())
def test_signed_format_rejects_arbitrary_and_mutated_input(name, data):
    valid_input, decode = SIGNED_FORMATS[name]
    invalid_input = data.draw(st.binary() | mutate_bytes(valid_input))
    assume(invalid_input != valid_input)
    assert decode(valid_input)
    with pytest.raises(VerificationError):
        decode(invalid_input)


@given(st.integers(-60_000, 5000), st.floats(1e-4, 100))
def test_packed_observation_keeps_its_time_exactly_and_its_amplitude_within_4_percent(offset_ms, amplitude):
    now_ms = round(NOW * 1000)
    observation = Observation(37_999, (now_ms + offset_ms) / 1000, amplitude, 0.75, 0.5, 0.0, 12.25)
    unpacked = unpack_observation(pack_observation(observation), now_ms)
    assert unpacked.peak_amplitude == pytest.approx(amplitude, rel=0.04)
    assert msgspec.structs.replace(unpacked, peak_amplitude=amplitude) == observation


@pytest.mark.parametrize("phase_hint", PhaseHint)
@pytest.mark.parametrize("quality", [0.0, 0.5, 1.0])
def test_packed_observation_keeps_its_phase_hint_and_quality(phase_hint, quality):
    unpacked = unpack_observation(pack_observation(Observation(0, 0, 1, quality, phase_hint=phase_hint)), 0)
    assert (unpacked.phase_hint, unpacked.quality) == (phase_hint, quality)


@given(st.binary(min_size=OBSERVATION_BYTES, max_size=OBSERVATION_BYTES))
def test_any_record_unpacks_to_values_in_range(record):
    observation = unpack_observation(record, round(NOW * 1000))
    assert NOW - 61 < observation.arrival_time <= NOW + 5
    assert observation.peak_amplitude > 0
    assert 0 <= observation.quality <= 1


def build_largest_messages():
    """Every field has its longest encoding. A leader collects the votes of a bare majority."""
    node, integer, time_ms, event_id = 2**32 - 1, 2**53 - 1, 2**47 - 1, "z" * 16
    pick = Pick(node, integer, time_ms, AMPLITUDE_UM_S2_MAX, 100, bytes(64))
    evidence, links = (pick,) * alerts.EVIDENCE_COUNT_MAX, (event_id,) * alerts.LINKED_EVENT_COUNT_MAX
    solution = build_solution(site_count=node)
    ballot, votes = alerts.Ballot(integer, node, integer), (alerts.Vote(node, bytes(64)),) * 3
    epoch = alerts.Epoch(2**32 - 1, (node,) * alerts.COMMITTEE_SIZE)
    alert = alerts.Alert(event_id, integer, "cancelled", time_ms, solution, evidence, links, event_id)
    alert = msgspec.structs.replace(alert, alarm_area=bytes(SIGNED_ZONE_COUNT_MAX * ZONE_BYTES))
    alert = msgspec.structs.replace(
        alert, first_issue=alerts.Issue(integer, 2**32 - 1), shadow_roster_version=integer
    )
    records = (
        messages.EventRecord(ballot, event_id, integer, solution, True),
    ) * messages.EVENT_RECORD_COUNT_MAX
    key_ids = bytes(alerts.COMMITTEE_SIZE * alerts.KEY_ID_BYTES)
    batch = alerts.LinkBatch(time_ms, ((event_id, event_id),) * (BATCH_EVENT_COUNT_MAX // 2))
    table = EventTable()
    for index in range(200):
        numbered_alert = msgspec.structs.replace(alert, event_id=f"{index:016}")
        issuer = msgspec.structs.replace(epoch, emergency=index % 2 == 1)
        table.add_certificate(alerts.Certificate(numbered_alert, issuer, ballot, votes), NOW)
    cell_records = bytes(OBSERVATION_BYTES * OBSERVATION_COUNT_MAX)
    sample_records = bytes(OBSERVATION_BYTES * PROPOSAL_OBSERVATION_COUNT)
    return [
        messages.Summary(time_ms, cell_records, (pick,) * SIGNED_PICK_COUNT_MAX),
        messages.Summary(
            time_ms,
            cell_records[OBSERVATION_BYTES * 24 :],
            (pick,) * SIGNED_PICK_COUNT_MAX,
            (2**32 - 1,) * 48,
        ),
        messages.Proposal(integer, time_ms, solution, sample_records, evidence, event_id),
        messages.Promise(
            ballot, integer, True, True, records, ballot, messages.Reconfiguration(epoch, votes)
        ),
        messages.Lead(epoch, ballot, (integer,) * alerts.COMMITTEE_SIZE, records),
        messages.Accept(epoch, ballot, alert),
        messages.Accepted(messages.Accept(epoch, ballot, alert), votes),
        messages.Announcement(
            messages.Role.MEMBER, alerts.Certificate(alert, epoch, ballot, votes), is_untrusted=True
        ),
        messages.DeliveryReport(event_id, integer, (2**32 - 1,) * 48),
        messages.Inventory(integer, table.list_inventory(), True),
        messages.ArchivePage(time_ms, integer, integer, table.list_inventory()[: messages.ARCHIVE_PAGE_SIZE]),
        messages.EpochUpdate(
            (alerts.EpochChange(epoch, ballot, votes, key_ids),) * messages.EPOCH_CHANGE_COUNT_MAX
        ),
        messages.LinkAnnouncement(alerts.LinkCertificate(batch, epoch, votes)),
    ]


@pytest.mark.parametrize("message", build_largest_messages(), ids=lambda message: type(message).__name__)
def test_largest_message_fits_one_datagram(message):
    payload = wire.encode_datagram(LINK_KEY, HEADER, message)
    assert len(payload) <= 1380
    assert wire.decode_message(payload) == message
