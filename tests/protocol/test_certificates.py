import math

import pytest
from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Ballot, Epoch
from quakemesh.protocol.certificates import (
    UnknownEpochError,
    has_authority,
    verify_certificate,
    verify_evidence,
    verify_public_certificate,
)
from quakemesh.protocol.epoch_chain import EPOCHS_PER_ROOT, EpochChain
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.votes import NULL_BALLOT
from support.protocol.signing import (
    INITIAL_EPOCH,
    NETWORK_KEY,
    NOW,
    build_alert,
    build_member,
    build_members,
    build_solution,
    derive_key,
    sign_certificate,
    sign_epoch_change,
    sign_evidence,
    sign_roster,
    sign_votes,
)

SCHOOL_NODES = (12, 13, 14)
DISTANT_NODE = 15
ROSTER = sign_roster(
    [
        *build_members(12),
        *(build_member(node, site_id="school") for node in SCHOOL_NODES),
        build_member(DISTANT_NODE, latitude=37.96),
    ]
)
EPOCH_1 = Epoch(1, (1, 2, 3, 4, 5))
EPOCH_2 = Epoch(2, (2, 3, 4, 5, 6))
EMERGENCY_EPOCH = Epoch(0, (7, 8, 9, 10, 11), emergency=True)
ALERT = build_alert()
CERTIFICATE = sign_certificate(ALERT)

VALID_CERTIFICATES = {
    "first majority": CERTIFICATE,
    "last majority": sign_certificate(ALERT, voters=(2, 3, 4)),
    "three sites": sign_certificate(build_alert(evidence=sign_evidence((5, 6, *SCHOOL_NODES[:2])))),
    "distant fifth pick": sign_certificate(build_alert(evidence=sign_evidence((5, 6, 7, 8, DISTANT_NODE)))),
    "emergency": sign_certificate(ALERT, EMERGENCY_EPOCH),
    "merge": sign_certificate(build_alert(status="merged", merged_into="b")),
    "cancellation": sign_certificate(build_alert(status="cancelled")),
    "drill": sign_certificate(build_alert(evidence=(), drill=True)),
}
UNAUTHORIZED_CERTIFICATES = {
    "minority": sign_certificate(ALERT, voters=(0, 1)),
    "repeated voter": sign_certificate(ALERT, voters=(0, 1, 1)),
    "voter outside the epoch": sign_certificate(ALERT, voters=(0, 1, 9)),
    "votes of two ballots": replace(
        CERTIFICATE, votes=CERTIFICATE.votes[:2] + sign_votes(INITIAL_EPOCH, ALERT, [2], Ballot(2, 0, 1))
    ),
    "changed alert": replace(CERTIFICATE, alert=replace(ALERT, solution=build_solution(magnitude=8.0))),
    "changed epoch": replace(CERTIFICATE, epoch=replace(INITIAL_EPOCH, emergency=True)),
    "epoch outside the chain": sign_certificate(ALERT, replace(EMERGENCY_EPOCH, emergency=False)),
    "emergency cancellation": sign_certificate(build_alert(status="cancelled"), EMERGENCY_EPOCH),
    "emergency drill": sign_certificate(build_alert(evidence=(), drill=True), EMERGENCY_EPOCH),
    "emergency with the last revision": sign_certificate(build_alert(revision=9999), EMERGENCY_EPOCH),
}
ALERTS_WITHOUT_QUORUM = {
    "two sites": build_alert(evidence=sign_evidence((5, *SCHOOL_NODES))),
    "nodes 16 km apart": build_alert(evidence=sign_evidence((5, 6, 7, DISTANT_NODE))),
    "distant first pick": build_alert(evidence=sign_evidence((DISTANT_NODE, 5, 6, 7, 8))),
    "no common wave": build_alert(evidence=sign_evidence((5, 6, 7)) + sign_evidence([8], NOW + 3)),
}
INVALID_ALERTS = {
    "no evidence": build_alert(evidence=()),
    "three nodes": build_alert(evidence=sign_evidence((5, 6, 7))),
    "repeated node": build_alert(evidence=sign_evidence((5, 6, 7, 7))),
    "forged fifth pick": build_alert(
        evidence=sign_evidence() + sign_evidence([DISTANT_NODE], get_key=lambda _: derive_key(5))
    ),
    "picks signed with one key": build_alert(evidence=sign_evidence(get_key=lambda _: derive_key(5))),
    "origin after the picks": build_alert(solution=build_solution(NOW + 20)),
    "NaN magnitude": build_alert(solution=build_solution(magnitude=math.nan)),
    "latitude 91": build_alert(solution=build_solution(latitude=91.0)),
    "version of a cancellation": replace(build_alert(status="cancelled"), status="active"),
    "merge without a survivor": build_alert(status="merged"),
}


def verify_at_node(certificate, chain=None):
    verify_certificate(chain or EpochChain(ROSTER), certificate)


@pytest.mark.parametrize("name", VALID_CERTIFICATES)
def test_nodes_and_public_clients_accept_a_valid_certificate(name):
    certificate = VALID_CERTIFICATES[name]
    public_chain = EpochChain(KeyDirectory.from_bytes(ROSTER.export_key_directory(), NETWORK_KEY))
    verify_at_node(certificate)
    verify_public_certificate(public_chain, certificate)
    with pytest.raises(VerificationError):
        verify_public_certificate(public_chain, replace(certificate, votes=certificate.votes[1:]))


@pytest.mark.parametrize("name", UNAUTHORIZED_CERTIFICATES)
def test_certificate_needs_a_majority_of_an_authorized_epoch(name):
    with pytest.raises(VerificationError):
        verify_at_node(UNAUTHORIZED_CERTIFICATES[name])


@pytest.mark.parametrize("name", INVALID_ALERTS)
def test_majority_cannot_certify_an_invalid_alert(name):
    with pytest.raises(VerificationError):
        verify_at_node(sign_certificate(INVALID_ALERTS[name]))


@pytest.mark.parametrize("name", ALERTS_WITHOUT_QUORUM)
def test_evidence_without_a_quorum_is_refused_in_a_proposal_and_from_an_emergency_epoch(name):
    alert = ALERTS_WITHOUT_QUORUM[name]
    with pytest.raises(VerificationError, match="do not form a quorum"):
        verify_evidence(ROSTER, alert.evidence, ROSTER.stations)
    assert not has_authority(ROSTER, sign_certificate(alert, EMERGENCY_EPOCH))


@pytest.mark.parametrize(
    "members",
    [build_members(5), [*build_members(5), build_member(5, latitude=38.0), *build_members()[6:]]],
    ids=["before the enrollment", "after a move"],
)
def test_regular_certificate_warns_whichever_roster_has_its_evidence(members):
    roster = sign_roster(members)
    verify_certificate(EpochChain(roster), CERTIFICATE)
    assert has_authority(roster, CERTIFICATE)


def test_certificate_verifies_after_a_reset_and_the_revocation_of_all_its_signers_but_cannot_warn():
    root = Epoch(EPOCHS_PER_ROOT, (9, 10, 11))
    roster = sign_roster(build_members(revoked=range(9)), root, root_epochs=(INITIAL_EPOCH, root))
    chain, certificate = EpochChain(roster), sign_certificate(ALERT, EPOCH_1)
    assert chain.add_change(sign_epoch_change(INITIAL_EPOCH, EPOCH_1))
    verify_certificate(chain, certificate)
    assert not has_authority(roster, certificate)
    assert chain.current == root
    with pytest.raises(VerificationError, match="revoked"):
        verify_public_certificate(chain, certificate)


def test_epoch_that_a_later_roster_contradicts_is_discarded_with_its_successors():
    chain, appointed = EpochChain(ROSTER), Epoch(1, (9, 10, 11))
    chain.restore_changes([sign_epoch_change(INITIAL_EPOCH, EPOCH_1), sign_epoch_change(EPOCH_1, EPOCH_2)])
    chain.replace_keys(sign_roster(build_members(), appointed))
    assert (chain.current, chain.changes, INITIAL_EPOCH in chain) == (appointed, [], True)


def test_certificate_of_a_later_epoch_verifies_once_the_chain_has_it():
    chain, certificate = EpochChain(ROSTER), sign_certificate(ALERT, EPOCH_1)
    with pytest.raises(UnknownEpochError):
        verify_at_node(certificate, chain)
    assert chain.add_change(sign_epoch_change(INITIAL_EPOCH, EPOCH_1))
    verify_at_node(certificate, chain)
    verify_at_node(CERTIFICATE, chain)


def test_chain_accepts_each_change_once_and_in_order():
    chain = EpochChain(ROSTER)
    first, second = sign_epoch_change(INITIAL_EPOCH, EPOCH_1), sign_epoch_change(EPOCH_1, EPOCH_2)
    fork = sign_epoch_change(INITIAL_EPOCH, Epoch(1, (0, 1, 2, 3, 9)))
    results = [chain.add_change(change) for change in (second, first, first, fork, second)]
    assert results == [False, True, False, True, True]
    assert chain.current == EPOCH_2
    assert chain.rival_changes == [fork]
    assert chain.is_retired(fork.successor)
    assert [chain.get_changes_after(number) for number in range(4)] == [[first, second], [second], [], []]


def test_chain_starts_at_the_initial_epoch_of_the_roster():
    chain = EpochChain(sign_roster(build_members(), initial_epoch=EPOCH_1))
    assert not chain.add_change(sign_epoch_change(INITIAL_EPOCH, EPOCH_1))
    assert chain.add_change(change := sign_epoch_change(EPOCH_1, EPOCH_2))
    assert INITIAL_EPOCH not in chain
    assert chain.get_changes_after(1) == [change]


@pytest.mark.parametrize(
    "options",
    [{"voters": (0, 1)}, {"voters": (3, 4, 5)}, {"ballot": NULL_BALLOT}, {"voters": (0, 1, 2, 2)}],
    ids=["minority", "majority of the successor", "endorsements only", "padded votes"],
)
def test_epoch_change_needs_a_decision_of_the_previous_majority(options):
    chain = EpochChain(ROSTER)
    with pytest.raises(VerificationError):
        chain.add_change(sign_epoch_change(INITIAL_EPOCH, EPOCH_1, **options))
    assert chain.current == INITIAL_EPOCH


def test_emergency_epoch_never_enters_the_chain():
    change = sign_epoch_change(INITIAL_EPOCH, replace(EPOCH_1, emergency=True))
    assert not EpochChain(ROSTER).add_change(change)


def test_epoch_change_survives_one_revoked_voter_but_not_two():
    change = sign_epoch_change(INITIAL_EPOCH, EPOCH_1)
    assert EpochChain(sign_roster(build_members(revoked={0}))).add_change(change)
    with pytest.raises(VerificationError):
        EpochChain(sign_roster(build_members(revoked={0, 1}))).add_change(change)


def test_vote_of_a_revoked_member_still_needs_its_signature():
    change = sign_epoch_change(INITIAL_EPOCH, EPOCH_1, get_key=lambda voter: derive_key(max(voter, 1)))
    with pytest.raises(VerificationError, match="signature"):
        EpochChain(sign_roster(build_members(revoked={0}))).add_change(change)


def test_evidence_of_several_revoked_nodes_is_accepted_only_from_a_regular_epoch():
    chain = EpochChain(sign_roster(build_members(revoked={5, 6})))
    assert has_authority(chain.keys, CERTIFICATE)
    assert has_authority(ROSTER, VALID_CERTIFICATES["emergency"])
    assert not has_authority(chain.keys, VALID_CERTIFICATES["emergency"])
