import msgspec
import pytest
from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Certificate, Epoch
from quakemesh.protocol.certificates import UnknownEpochError, verify_certificate, verify_public_certificate
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.issues import list_earlier_issues
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.links import apply_links, remove_links
from quakemesh.protocol.redaction import redact_certificate
from quakemesh.protocol.versions import compute_next_version
from support.protocol.signing import (
    NETWORK_KEY,
    NOW,
    build_alert,
    build_members,
    sign_certificate,
    sign_links,
    sign_roster,
)

ROSTER = sign_roster(build_members())
EMERGENCY_EPOCH = Epoch(0, (7, 8, 9, 10, 11), emergency=True)
BASE = sign_certificate(build_alert("b"), EMERGENCY_EPOCH)
LINKS = sign_links(("a", "b"), ("c", "d"))
LINKED = apply_links(BASE, LINKS)


def verify_as_subscriber(certificate, roster=ROSTER):
    chain = EpochChain(KeyDirectory.from_bytes(roster.export_key_directory(), NETWORK_KEY))
    data = msgspec.msgpack.encode(redact_certificate(certificate))
    verify_public_certificate(chain, msgspec.msgpack.decode(data, type=Certificate))


@pytest.mark.parametrize(
    ("event_id", "expected"), [("a", ("active", None, ("b",))), ("b", ("merged", "a", ("a",)))]
)
def test_linked_version_follows_its_base_and_verifies_by_itself(event_id, expected):
    base = sign_certificate(build_alert(event_id, revision=3))
    linked = apply_links(base, LINKS)
    alert = linked.alert
    assert (alert.status, alert.merged_into, alert.linked_event_ids) == expected
    assert list_earlier_issues(alert) == [base.alert.get_issue()]
    assert remove_links(linked) == base
    verify_certificate(EpochChain(ROSTER), linked)
    verify_as_subscriber(linked)


@pytest.mark.parametrize("event_id", "ab")
def test_larger_group_and_then_a_signed_version_outrank_a_linked_one(event_id):
    base = sign_certificate(build_alert(event_id))
    pair, group = (apply_links(base, sign_links(tuple(ids))).alert for ids in ("ab", "abcdefghi"))
    signed_version = compute_next_version(base.alert.version, pair.status, adds_links=True)
    assert base.alert.version < pair.version < group.version < signed_version


def test_two_bases_of_one_id_give_two_version_numbers():
    bases = [sign_certificate(build_alert("b", revision)) for revision in (1, 2)]
    assert len({apply_links(base, LINKS).alert.version for base in bases}) == 2


@pytest.mark.parametrize(
    ("alert", "links"),
    [
        (build_alert("e"), LINKS),
        (build_alert("b", status="cancelled"), LINKS),
        (build_alert("b", linked_event_ids=("e",)), LINKS),
        (build_alert("b", evidence=(), drill=True), LINKS),
        (build_alert("b"), sign_links(("a", "b"), issued_time=NOW + 10)),
    ],
    ids=["not listed", "cancelled", "linked", "drill", "live"],
)
def test_batch_does_not_apply(alert, links):
    base = sign_certificate(alert)
    assert apply_links(base, links) is base


INVALID_CERTIFICATES = {
    "other survivor": replace(LINKED, alert=replace(LINKED.alert, merged_into="c")),
    "other version": replace(LINKED, alert=replace(LINKED.alert, version=LINKED.alert.version + 1)),
    "other area": replace(LINKED, alert=replace(LINKED.alert, alarm_area=b"")),
    "no proof": replace(LINKED, link_proof=None),
    "batch without the ID": replace(
        LINKED, link_proof=replace(LINKED.link_proof, links=sign_links(("c", "d")))
    ),
    "altered batch": apply_links(BASE, replace(LINKS, batch=replace(LINKS.batch, groups=(("b", "c"),)))),
    "minority": apply_links(BASE, sign_links(("a", "b"), voters=(0, 1))),
    "emergency epoch": apply_links(BASE, sign_links(("a", "b"), epoch=EMERGENCY_EPOCH)),
    "repeated ID": apply_links(BASE, sign_links(("a", "b"), ("b", "c"))),
    "unsigned base": apply_links(replace(BASE, votes=BASE.votes[:1]), LINKS),
}


@pytest.mark.parametrize("certificate", INVALID_CERTIFICATES.values(), ids=INVALID_CERTIFICATES)
def test_invalid_linked_version_is_refused(certificate):
    with pytest.raises(VerificationError):
        verify_certificate(EpochChain(ROSTER), certificate)
    with pytest.raises(VerificationError):
        verify_as_subscriber(certificate)


def test_epoch_of_the_batch_must_be_known():
    epoch = Epoch(1, (1, 2, 3, 4, 5))
    linked = apply_links(BASE, sign_links(("a", "b"), epoch=epoch))
    assert epoch in linked.epochs
    with pytest.raises(UnknownEpochError):
        verify_as_subscriber(linked)


def test_subscriber_refuses_the_batch_of_revoked_members():
    roster = sign_roster(build_members(revoked={0, 1}))
    verify_as_subscriber(BASE, roster)
    with pytest.raises(VerificationError, match="revoked"):
        verify_as_subscriber(LINKED, roster)
