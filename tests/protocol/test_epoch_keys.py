"""A restored server has given the index of member 5 to another key, and index 12 to that member."""

from copy import copy

import pytest
from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.certificates import verify_public_certificate
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.epoch_keys import build_key_ids
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.links import apply_links
from quakemesh.protocol.redaction import redact_certificate
from quakemesh.protocol.roster_header import RosterTimeline
from quakemesh.protocol.versions import compute_next_version
from support.protocol.signing import (
    INITIAL_EPOCH,
    NETWORK_KEY,
    build_alert,
    build_member,
    build_members,
    derive_key,
    sign_certificate,
    sign_epoch_change,
    sign_evidence,
    sign_links,
    sign_roster,
)

EPOCH = Epoch(1, (5, 1, 2, 3, 4))
KEY_IDS = build_key_ids(sign_roster(build_members()), EPOCH)
CHANGE = sign_epoch_change(INITIAL_EPOCH, EPOCH, key_ids=KEY_IDS)
ALERT = build_alert(evidence=sign_evidence((6, 7, 8, 9)))
NEW_OWNER = 20


def build_chain(source, recovered_members):
    members = [*build_members(), *recovered_members]
    members[5] = build_member(NEW_OWNER)
    if source == "change":
        roster = sign_roster(members)
    else:
        roster = sign_roster(members, EPOCH, root_epochs=(INITIAL_EPOCH, EPOCH), key_ids={EPOCH: KEY_IDS})
    chain = EpochChain(KeyDirectory.from_bytes(roster.export_key_directory(), NETWORK_KEY))
    chain.restore_changes([CHANGE] if source == "change" else [])
    return chain


def sign_alert(signer):
    return sign_certificate(ALERT, EPOCH, get_key=lambda index: derive_key(signer if index == 5 else index))


@pytest.mark.parametrize("source", ["change", "checkpoint"])
def test_index_stands_for_the_appointed_key_or_its_present_owner(source):
    chain = build_chain(source, [build_member(5)])
    verify_public_certificate(chain, sign_alert(5))
    verify_public_certificate(chain, sign_alert(NEW_OWNER))
    with pytest.raises(VerificationError):
        verify_public_certificate(chain, sign_alert(6))


@pytest.mark.parametrize("members", [[], [build_member(5, is_revoked=True)]], ids=["absent", "revoked"])
def test_appointed_key_must_belong_to_a_member(members):
    with pytest.raises(VerificationError):
        verify_public_certificate(build_chain("change", members), sign_alert(5))


@pytest.mark.parametrize("key_ids", [b"", bytes(8) + KEY_IDS[8:]], ids=["removed", "replaced"])
def test_votes_sign_the_key_ids(key_ids):
    with pytest.raises(VerificationError):
        EpochChain(sign_roster(build_members())).add_change(replace(CHANGE, key_ids=key_ids))


def build_recovered_chain(*revoked_indexes):
    members = [*build_members(), build_member(5)]
    members[5] = build_member(NEW_OWNER)
    for index in revoked_indexes:
        members[index] = replace(members[index], is_revoked=True)
    roster = sign_roster(members, timeline=RosterTimeline(former_indexes=((12, 5),)))
    return EpochChain(KeyDirectory.from_bytes(roster.export_key_directory(), NETWORK_KEY))


def sign_emergency_alert(members=(5, 6, 7, 8, 9), signers=None):
    alert = build_alert(
        "b", evidence=sign_evidence((5, 6, 7, 8)), version=compute_next_version(0, "active", True)
    )
    return sign_certificate(
        alert, Epoch(0, members, True), get_key=lambda index: derive_key((signers or {}).get(index, index))
    )


@pytest.mark.parametrize("convert", [copy, redact_certificate], ids=["whole", "redacted"])
def test_emergency_alert_verifies_under_the_former_index_of_its_voter(convert):
    verify_public_certificate(build_recovered_chain(), convert(sign_emergency_alert()))


def test_emergency_alert_under_a_former_index_can_be_linked_under_the_present_ones():
    links = sign_links(("a", "b"))
    linked = redact_certificate(apply_links(sign_emergency_alert(), links))
    assert linked.link_proof is not None
    verify_public_certificate(build_recovered_chain(), linked)
    forged_links = sign_links(("a", "b"), get_key=lambda index: derive_key(index + 1))
    with pytest.raises(VerificationError):
        verify_public_certificate(build_recovered_chain(), apply_links(sign_emergency_alert(), forged_links))


@pytest.mark.parametrize(
    ("members", "signers", "revoked_indexes"),
    [
        pytest.param((5, 12, 7, 8, 9), {12: 5}, (), id="one key at both indexes"),
        pytest.param((5, 6, 7, 8, 9), {5: 10}, (), id="another member's key"),
        pytest.param((5, 6, 7, 8, 9), {}, (12, 6), id="revoked voters"),
        pytest.param((5, 0, 1), {}, (), id="two voters"),
    ],
)
def test_former_index_gives_no_further_vote(members, signers, revoked_indexes):
    certificate = redact_certificate(sign_emergency_alert(members, signers))
    with pytest.raises(VerificationError):
        verify_public_certificate(build_recovered_chain(*revoked_indexes), certificate)
