"""The operator's signature, and what revoked and retired keys can still sign."""

import msgspec
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.protocol import orders
from quakemesh.protocol.alerts import Certificate, Epoch
from quakemesh.protocol.certificates import has_authority, verify_certificate, verify_public_certificate
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.event_ids import build_event_id, get_event_time
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.orders import OrderRequest, sign_order, verify_order
from quakemesh.protocol.redaction import redact_certificate
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.protocol.roster_header import RosterTimeline
from support.protocol.signing import (
    INITIAL_EPOCH,
    NETWORK_KEY,
    NETWORK_SIGNING_KEY,
    NOW,
    build_alert,
    build_members,
    build_solution,
    derive_key,
    sign_certificate,
    sign_epoch_change,
    sign_evidence,
    sign_roster,
)

NOW_MS = round(NOW * 1000)
SIGNED_ORDER = sign_order(NETWORK_SIGNING_KEY, OrderRequest("a", NOW_MS))
KEY_CHAIN = KeyChain(NETWORK_KEY)
ROSTER = sign_roster(build_members())
PAST_ID, LATER_ID = build_event_id(NOW, 1), build_event_id(NOW + 200, 2**28 - 1)
REVOCATION_TIME = NOW + 100
DRILL = orders.sign_drill(NETWORK_SIGNING_KEY, KEY_CHAIN, "a", build_solution(), NOW)


def sign_cancellation(alert):
    return orders.sign_cancellation(NETWORK_SIGNING_KEY, KEY_CHAIN, alert, NOW + 5)


def verify_as_subscriber(roster, certificate, changes=()):
    chain = EpochChain(KeyDirectory.from_bytes(roster.export_key_directory(), NETWORK_KEY))
    chain.restore_changes(changes)
    content = msgspec.msgpack.encode(redact_certificate(certificate))
    verify_public_certificate(chain, msgspec.msgpack.decode(content, type=Certificate))


@pytest.mark.parametrize("sign", [-1, 1])
def test_request_is_valid_within_one_minute_of_its_issue(sign):
    verify_order(NETWORK_KEY, SIGNED_ORDER, NOW + sign * 59)
    with pytest.raises(VerificationError, match="age"):
        verify_order(NETWORK_KEY, SIGNED_ORDER, NOW + sign * 61)


@pytest.mark.parametrize(
    "signed_order",
    [sign_order(derive_key(0), SIGNED_ORDER.order), replace(SIGNED_ORDER, order=OrderRequest("b", NOW_MS))],
    ids=["key of a member", "changed event ID"],
)
def test_invalid_request_is_rejected(signed_order):
    with pytest.raises(VerificationError):
        verify_order(NETWORK_KEY, signed_order, NOW)


@pytest.mark.parametrize(
    "certificate", [DRILL, sign_cancellation(build_alert())], ids=["drill", "cancellation"]
)
def test_order_is_valid_for_members_and_subscribers_without_any_committee(certificate):
    roster = sign_roster(build_members(revoked=INITIAL_EPOCH.members))
    verify_certificate(EpochChain(roster), certificate)
    assert has_authority(roster, certificate)
    verify_as_subscriber(roster, certificate)


INVALID_ORDERS = {
    "key of a member": orders.sign_drill(derive_key(0), KEY_CHAIN, "a", build_solution(), NOW),
    "changed event ID": replace(DRILL, alert=replace(DRILL.alert, event_id="b")),
    "magnitude 13": orders.sign_drill(
        NETWORK_SIGNING_KEY, KEY_CHAIN, "a", build_solution(magnitude=13.0), NOW
    ),
    "real alert": orders.sign_next_version(NETWORK_SIGNING_KEY, KEY_CHAIN, build_alert(), NOW),
    "added members": replace(DRILL, epoch=INITIAL_EPOCH),
    "added votes": replace(DRILL, votes=sign_certificate(DRILL.alert).votes),
    "unknown rotation": replace(DRILL, epoch=Epoch(1, ())),
    "no signature": replace(DRILL, operator_signature=None),
    "emergency epoch without members": replace(
        sign_certificate(build_alert()), epoch=Epoch(0, (), True), votes=()
    ),
}


@pytest.mark.parametrize("certificate", INVALID_ORDERS.values(), ids=INVALID_ORDERS)
def test_invalid_order_is_rejected(certificate):
    with pytest.raises(VerificationError):
        verify_certificate(EpochChain(ROSTER), certificate)
    with pytest.raises(VerificationError):
        verify_as_subscriber(ROSTER, certificate)


def test_successor_without_members_is_ignored():
    assert not EpochChain(ROSTER).add_change(sign_epoch_change(INITIAL_EPOCH, Epoch(1, ())))


@pytest.mark.parametrize("event_id", ["a", "b", "c"])
def test_merged_id_leads_to_the_highest_version_of_its_survivor(event_id):
    alerts = [
        build_alert("a", 2),
        build_alert("a"),
        build_alert("b", status="merged", merged_into="a", linked_event_ids=("a", "c")),
    ]
    certificates = list(map(sign_certificate, alerts))
    assert orders.find_current_certificate(certificates, event_id) == certificates[0]
    assert orders.find_current_certificate(certificates, "d") is None


def test_event_id_has_its_time():
    assert (get_event_time(PAST_ID), get_event_time(LATER_ID)) == (NOW, NOW + 200)


LATER_ALERTS = {
    "later event": build_alert(LATER_ID, status="cancelled"),
    "link to a later event": build_alert(PAST_ID, status="cancelled", linked_event_ids=(LATER_ID,)),
    "later origin": build_alert(PAST_ID, status="cancelled", evidence=sign_evidence(arrival_time=NOW + 200)),
    "live after the revocation": build_alert(PAST_ID, evidence=sign_evidence(arrival_time=NOW + 80)),
}


@pytest.mark.parametrize("epoch", [INITIAL_EPOCH, Epoch(1, (4, 5, 6, 7, 8))], ids=["signers", "appointers"])
def test_subscriber_believes_revoked_members_only_about_earlier_events(epoch):
    changes = [sign_epoch_change(INITIAL_EPOCH, epoch)]
    timeline = RosterTimeline(revocation_times=((0, REVOCATION_TIME), (1, REVOCATION_TIME)))
    root = Epoch(1_000_000, (2, 3, 4, 5, 6))
    roster = sign_roster(
        build_members(revoked={0, 1}), root, root_epochs=(INITIAL_EPOCH, root), timeline=timeline
    )
    for status in ("active", "cancelled"):
        verify_as_subscriber(roster, sign_certificate(build_alert(PAST_ID, status=status), epoch), changes)
    for alert in LATER_ALERTS.values():
        with pytest.raises(VerificationError, match="revoked"):
            verify_as_subscriber(roster, sign_certificate(alert, epoch), changes)


def test_retired_network_key_cancels_only_earlier_events_and_starts_no_drill():
    key = SigningKey(b"r" * 32)
    key_chain = KeyChain(NETWORK_KEY).append_key(NETWORK_SIGNING_KEY, bytes(key.verify_key))
    timeline = RosterTimeline(rotation_times=((0, REVOCATION_TIME),))
    version = key_chain.roster_versions.start
    roster = Roster(
        build_roster(key, build_members(), version, key_chain=key_chain, timeline=timeline), NETWORK_KEY
    )
    verify_as_subscriber(roster, sign_cancellation(build_alert(PAST_ID)))
    assert has_authority(roster, sign_cancellation(build_alert(PAST_ID)))
    verify_as_subscriber(roster, orders.sign_drill(key, key_chain, LATER_ID, build_solution(), NOW + 200))
    drill = orders.sign_drill(NETWORK_SIGNING_KEY, KEY_CHAIN, PAST_ID, build_solution(), NOW + 200)
    for certificate in (drill, sign_cancellation(build_alert(LATER_ID))):
        assert not has_authority(roster, certificate)
        with pytest.raises(VerificationError, match="revoked"):
            verify_as_subscriber(roster, certificate)
