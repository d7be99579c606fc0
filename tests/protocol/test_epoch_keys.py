"""A restored server has given the index of member 5 to another key, and index 12 to that member."""

import pytest
from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.certificates import verify_public_certificate
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.epoch_keys import build_key_ids
from quakemesh.protocol.key_directory import KeyDirectory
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
