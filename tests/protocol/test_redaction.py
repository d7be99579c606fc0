import msgspec
import pytest
from msgspec.structs import astuple, replace

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Certificate, Epoch, Vote
from quakemesh.protocol.certificates import verify_certificate, verify_public_certificate
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.keys import sign_value
from quakemesh.protocol.redaction import redact_alert, redact_certificate
from support.protocol.signing import (
    BALLOT,
    INITIAL_EPOCH,
    NETWORK_KEY,
    NOW,
    build_alert,
    build_members,
    build_solution,
    derive_key,
    sign_certificate,
    sign_evidence,
    sign_roster,
)

ROSTER = sign_roster(build_members())
PUBLIC_CHAIN = EpochChain(KeyDirectory.from_bytes(ROSTER.export_key_directory(), NETWORK_KEY))
SOLUTION = build_solution(onset_time=NOW + 0.123, onset_latitude=37.81, onset_longitude=-122.19)
ALERT = build_alert(
    evidence=sign_evidence(arrival_time=NOW + 0.123), solution=SOLUTION, issued_time_ms=round(NOW + 1) * 1000
)
CERTIFICATE = sign_certificate(ALERT)
REDACTED = redact_certificate(CERTIFICATE)


def test_public_certificate_verifies_without_any_value_of_a_pick():
    content = msgspec.msgpack.encode(REDACTED)
    verify_certificate(EpochChain(ROSTER), CERTIFICATE)
    verify_public_certificate(PUBLIC_CHAIN, msgspec.msgpack.decode(content, type=Certificate))
    pick = ALERT.evidence[0]
    for value in (pick.signature, pick.arrival_time_ms, SOLUTION.onset_time, SOLUTION.onset_latitude):
        assert msgspec.msgpack.encode(value) in msgspec.msgpack.encode(CERTIFICATE)
        assert msgspec.msgpack.encode(value) not in content
    assert REDACTED.alert.expiry_time == NOW + 30.1
    assert redact_certificate(REDACTED) == REDACTED


@pytest.mark.parametrize(
    "alert",
    [
        replace(REDACTED.alert, redaction=replace(REDACTED.alert.redaction, arrival_time_ms=2**46)),
        replace(REDACTED.alert, solution=replace(REDACTED.alert.solution, magnitude=8.0)),
        replace(ALERT, evidence=sign_evidence((1, 2, 3, 4), NOW + 0.123)),
        replace(ALERT, solution=replace(SOLUTION, onset_latitude=37.8)),
        replace(ALERT, redaction=replace(REDACTED.alert.redaction, arrival_time_ms=2**46)),
        replace(REDACTED.alert, alarm_area=ALERT.get_alarm_area()),
        replace(REDACTED.alert, is_shadow=True),
        replace(REDACTED.alert, extension=b"x"),
    ],
    ids=[
        "expiry",
        "magnitude",
        "evidence",
        "onset",
        "expiry beside the evidence",
        "area",
        "shadow",
        "extension",
    ],
)
def test_public_vote_covers_every_field(alert):
    with pytest.raises(VerificationError):
        verify_public_certificate(PUBLIC_CHAIN, replace(CERTIFICATE, alert=alert))


def test_redacted_emergency_certificate_needs_three_voters():
    def verify_epoch(*members):
        certificate = sign_certificate(ALERT, Epoch(0, members, emergency=True))
        verify_public_certificate(PUBLIC_CHAIN, redact_certificate(certificate))

    verify_epoch(5, 6, 7, 8)
    with pytest.raises(VerificationError, match="only 2 voters"):
        verify_epoch(5, 6, 7)


def test_member_refuses_a_certificate_without_its_evidence():
    with pytest.raises(VerificationError, match="redacted"):
        verify_certificate(EpochChain(ROSTER), REDACTED)


def test_certificate_of_the_first_release_is_public_only_with_its_evidence():
    content = (INITIAL_EPOCH, BALLOT, astuple(ALERT)[:9])
    votes = tuple(Vote(voter, sign_value(derive_key(voter), "vote", content)) for voter in range(3))
    certificate = replace(CERTIFICATE, votes=votes)
    verify_public_certificate(PUBLIC_CHAIN, redact_certificate(certificate))
    for alert in (redact_alert(ALERT), replace(ALERT, is_shadow=True)):
        with pytest.raises(VerificationError, match="needs public votes"):
            verify_public_certificate(PUBLIC_CHAIN, replace(certificate, alert=alert))


def test_stored_certificate_of_protocol_1_verifies():
    fields = astuple(redact_alert(ALERT))[:10]
    content = (INITIAL_EPOCH, BALLOT, fields)
    votes = [(voter, sign_value(derive_key(voter), "vote", content), True) for voter in range(3)]
    stored = msgspec.msgpack.encode((fields, INITIAL_EPOCH, BALLOT, votes))
    verify_public_certificate(PUBLIC_CHAIN, msgspec.msgpack.decode(stored, type=Certificate))


def test_extension_of_a_later_release_is_forwarded_and_verifies():
    certificate = sign_certificate(replace(ALERT, extension=b"later fields"))
    content = msgspec.msgpack.encode(redact_certificate(certificate))
    received = msgspec.msgpack.decode(content, type=Certificate)
    verify_public_certificate(PUBLIC_CHAIN, received)
    assert received.alert.extension == b"later fields"


def test_signed_alert_with_a_malformed_area_is_refused():
    with pytest.raises(VerificationError, match="malformed alarm_area"):
        verify_certificate(EpochChain(ROSTER), sign_certificate(replace(ALERT, alarm_area=b"short")))


def test_key_directory_has_no_node_ids():
    data = sign_roster(build_members()).export_key_directory()
    assert len(KeyDirectory.from_bytes(data, NETWORK_KEY)) == 12
    assert b"node-0" not in data
