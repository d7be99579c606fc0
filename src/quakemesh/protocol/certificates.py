"""Certificate verification.

`verify_certificate` checks only what no later roster can change, so a certificate stays valid for ever.
Whether it may also warn anybody depends on the receiver's roster, and is decided by `has_authority`.
"""

import math
from collections.abc import Callable, Collection, Sequence
from functools import lru_cache

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import (
    COMMITTEE_SIZE,
    Alert,
    Certificate,
    Epoch,
    LinkCertificate,
    Vote,
    has_regular_majority,
)
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.event_ids import get_event_time
from quakemesh.protocol.key_directory import KeyDirectory, KeysAtTime, KeySource, Revocations
from quakemesh.protocol.keys import verify_value
from quakemesh.protocol.links import apply_links, remove_links, verify_batch
from quakemesh.protocol.picks import Pick, verify_pick
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.versions import is_valid_version
from quakemesh.protocol.votes import NULL_BALLOT, get_signed_value, is_majority_revoked
from quakemesh.seismology.alarm_area import is_valid_area
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT, satisfies_quorum
from quakemesh.seismology.types import Solution, StationTable

ORDER_DOMAIN = "ordered alert"

_ORIGIN_ERROR_S_MAX = 10.0
_TRAVEL_TIME_S_MAX = 600.0

# Proposals and alerts share picks. Only successful verifications are cached.
_verify_evidence_pick = lru_cache(maxsize=64)(verify_pick)


class UnknownEpochError(VerificationError):
    """The certificate needs a later roster or more epoch changes. Fetch them and verify again."""


def verify_solution(solution: Solution) -> None:
    """Raise VerificationError unless every field of `solution` is finite and physically possible."""
    if not (
        all(math.isfinite(value) for value in msgspec.structs.astuple(solution))
        and 0 <= solution.origin_time < 2**37
        and (not solution.onset_time or abs(solution.onset_time - solution.origin_time) <= _TRAVEL_TIME_S_MAX)
        and max(abs(solution.latitude), abs(solution.onset_latitude)) <= 90
        and max(abs(solution.longitude), abs(solution.onset_longitude)) <= 180
        and -10 <= solution.depth_km <= 800
        and abs(solution.magnitude) <= 12
    ):
        raise VerificationError(f"solution out of range: {solution}")


def has_quorum(stations: StationTable, evidence: Sequence[Pick]) -> bool:
    """Return whether `stations` has every node of `evidence`, and its first picks form a quorum."""
    is_known = all(pick.node_index < len(stations.latitude) for pick in evidence)
    return is_known and satisfies_quorum(
        stations, [pick.to_observation() for pick in evidence[:QUORUM_NODE_COUNT]]
    )


def verify_evidence(keys: KeySource, evidence: Sequence[Pick], stations: StationTable) -> None:
    """Raise VerificationError unless known members signed `evidence`, and it begins with a quorum."""
    _verify_picks(keys, evidence)
    if not has_quorum(stations, evidence):
        raise VerificationError("the sites, distances or arrival times of the evidence do not form a quorum")


def verify_alert(keys: KeySource, alert: Alert, epoch: Epoch, verified_indexes: Collection[int] = ()) -> None:
    """Raise VerificationError unless `alert` is self-consistent, has its evidence, and `epoch` may issue it.

    A regular committee vouches for the picks of members that `keys` does not have yet.
    """
    _verify_fields(alert, epoch)
    if alert.redaction is not None:
        raise VerificationError(f"the evidence of event {alert.event_id} is redacted")
    if alert.drill and not alert.evidence:
        return
    node_count = len({pick.node_index for pick in alert.quorum})
    if node_count < QUORUM_NODE_COUNT:
        raise VerificationError(f"a quorum of {node_count} nodes; expected {QUORUM_NODE_COUNT}")
    if alert.solution.origin_time > alert.evidence[0].arrival_time + _ORIGIN_ERROR_S_MAX:
        raise VerificationError("origin_time is later than the arrival times of the evidence")
    known_picks = [pick for pick in alert.evidence if pick.node_index < len(keys)]
    if epoch.emergency and len(known_picks) < len(alert.evidence):
        raise UnknownEpochError(f"the evidence of event {alert.event_id} has an unknown node")
    _verify_picks(keys, [pick for pick in known_picks if pick.node_index not in verified_indexes])


def verify_certificate(chain: EpochChain, certificate: Certificate) -> None:
    """Raise VerificationError unless a majority of its epoch, or the operator, signed a valid alert."""
    _verify_votes(chain, certificate)
    verify_alert(chain.keys, certificate.alert, certificate.epoch)


def verify_past_certificate(
    chain: EpochChain, certificate: Certificate, find_signers: Callable[[Sequence[Pick]], Collection[int]]
) -> None:
    """Like `verify_certificate`, but a regular committee's evidence may have a member's former node index.

    `find_signers` returns the indexes of the picks that it has verified. It runs only after the votes pass.
    """
    _verify_votes(chain, certificate)
    verified_indexes = () if certificate.epoch.emergency else find_signers(certificate.alert.evidence)
    verify_alert(chain.keys, certificate.alert, certificate.epoch, verified_indexes)


def verify_links(chain: EpochChain, links: LinkCertificate) -> None:
    """Raise VerificationError unless the majority of a regular epoch signed a valid batch."""
    if not links.epoch.is_regular:
        raise VerificationError("only a regular epoch can link a batch of IDs")
    verify_batch(links.batch)
    _verify_signers(chain, links.epoch, links.votes)
    chain.verify_majority(links.votes, links.epoch, NULL_BALLOT, links.batch)


def have_links_authority(chain: EpochChain, links: LinkCertificate, keys: Revocations) -> bool:
    return chain.has_authority(links.epoch, keys) and not is_majority_revoked(keys, links.votes, links.epoch)


def has_authority(roster: Roster, certificate: Certificate) -> bool:
    """Return whether the verified `certificate` may warn a receiver that has `roster`.

    A regular committee has checked the quorum under the roster of its time. Any members can form an
    emergency epoch, so a receiver checks that quorum itself, and must also find the regular majority missing.
    A rotation does not undo the operator's cancellation of an earlier event, which may not have spread yet.
    """
    alert, quorum = certificate.alert, certificate.alert.quorum
    is_cancellation = certificate.is_order and alert.status == "cancelled"
    keys = KeysAtTime(roster, _get_latest_event_time(alert)) if is_cancellation else roster
    if _are_signers_revoked(keys, certificate):
        return False
    return not certificate.epoch.emergency or (
        sum(roster.is_revoked(pick.node_index) for pick in quorum) <= 1
        and has_quorum(roster.stations, quorum)
    )


def verify_public_certificate(chain: EpochChain, certificate: Certificate) -> None:
    """The check of a subscriber, which has no positions, and relies on its gateway for the evidence."""
    try:
        _verify_public_signatures(chain, certificate)
    except VerificationError:
        # Any members can form an emergency epoch, so their indexes grant nothing, unless they are too few.
        if not (
            certificate.epoch.emergency
            and _count_voters(certificate) > COMMITTEE_SIZE // 2
            and isinstance(chain.keys, KeyDirectory)
            and chain.keys.former_indexes
        ):
            raise
        _verify_public_signatures(chain, certificate, EpochChain(chain.keys.restore_former_indexes()))


def _verify_public_signatures(
    chain: EpochChain, certificate: Certificate, signer_chain: EpochChain | None = None
) -> None:
    """`signer_chain` replaces `chain` for the alert's votes and evidence, but not for a `link_proof`."""
    signer_chain = signer_chain or chain
    _verify_votes(signer_chain, base := _verify_link_proof(chain, certificate))
    # Revoked keys can sign any date, so they speak only for the events that began while they were valid.
    keys = KeysAtTime(chain.keys, _get_latest_event_time(certificate.alert))
    if _are_signers_revoked(KeysAtTime(signer_chain.keys, keys.time), base):
        raise VerificationError(
            f"event {certificate.alert.event_id} has too few signers that are not revoked"
        )
    if not chain.has_authority(certificate.epoch, keys):
        raise VerificationError(f"epoch {certificate.epoch.number} was appointed by revoked members")
    if (proof := certificate.link_proof) and not have_links_authority(chain, proof.links, keys):
        raise VerificationError(f"event {certificate.alert.event_id} was linked by revoked members")
    if certificate.alert.redaction is None or certificate.alert.evidence:
        verify_alert(signer_chain.keys, certificate.alert, certificate.epoch)
        return
    _verify_fields(certificate.alert, certificate.epoch)
    # With no picks to forge, one gateway could otherwise name itself an emergency epoch.
    voter_count = _count_voters(certificate)
    if voter_count <= COMMITTEE_SIZE // 2 and not has_regular_majority(certificate, chain.current):
        raise VerificationError(f"a redacted emergency certificate has only {voter_count} voters")


def _count_voters(certificate: Certificate) -> int:
    return len({vote.node_index for vote in certificate.votes})


def _are_signers_revoked(keys: Revocations, certificate: Certificate) -> bool:
    if certificate.is_order:
        return keys.is_key_retired(certificate.epoch.number)
    if (proof := certificate.link_proof) and is_majority_revoked(keys, proof.links.votes, proof.links.epoch):
        return True
    return is_majority_revoked(keys, certificate.votes, certificate.epoch)


def _get_latest_event_time(alert: Alert) -> float:
    """Return the latest of the times by which a receiver matches `alert` to a warning, or starts one."""
    solution = alert.solution
    expiry_time = alert.expiry_time if alert.status == "active" else 0.0
    return max(
        expiry_time, solution.origin_time, solution.onset_time, *map(get_event_time, alert.related_event_ids)
    )


def _verify_operator_signature(keys: KeySource, certificate: Certificate, signature: bytes) -> None:
    alert, number, network_keys = certificate.alert, certificate.epoch.number, keys.key_chain.keys
    if (certificate.epoch, certificate.ballot, certificate.votes) != (Epoch(number, ()), NULL_BALLOT, ()):
        raise VerificationError(f"the order for event {alert.event_id} names a committee")
    if not alert.drill and alert.status != "cancelled":
        raise VerificationError(f"the order for event {alert.event_id} is no drill or cancellation")
    if number >= len(network_keys):
        raise UnknownEpochError(f"the order for event {alert.event_id} follows an unknown key rotation")
    verify_value(network_keys[number], ORDER_DOMAIN, get_signed_value(alert), signature)


def _verify_link_proof(chain: EpochChain, certificate: Certificate) -> Certificate:
    """Return the version from which `certificate` is derived, or itself if it has no `link_proof`."""
    if (proof := certificate.link_proof) is None:
        return certificate
    verify_links(chain, proof.links)
    if apply_links(base := remove_links(certificate), proof.links) != certificate:
        raise VerificationError(f"the version of event {base.alert.event_id} contradicts its link_proof")
    return base


def _verify_votes(chain: EpochChain, certificate: Certificate) -> None:
    certificate = _verify_link_proof(chain, certificate)
    if certificate.operator_signature is not None:
        _verify_operator_signature(chain.keys, certificate, certificate.operator_signature)
        return
    _verify_signers(chain, certificate.epoch, certificate.votes)
    chain.verify_majority(certificate.votes, certificate.epoch, certificate.ballot, certificate.alert)


def _verify_signers(chain: EpochChain, epoch: Epoch, votes: Sequence[Vote]) -> None:
    if not epoch.emergency and epoch not in chain:
        error_type = VerificationError if chain.is_root_number(epoch.number) else UnknownEpochError
        raise error_type(f"epoch {epoch.number} with members {epoch.members} is not in the signed chain")
    if any(vote.node_index >= len(chain.keys) for vote in votes):
        raise UnknownEpochError(f"epoch {epoch.number} with members {epoch.members} has an unknown voter")


def _verify_fields(alert: Alert, epoch: Epoch) -> None:
    if epoch.emergency and (alert.status == "cancelled" or alert.drill):
        raise VerificationError("an emergency epoch cannot cancel an event or start a drill")
    if not is_valid_version(alert.version, alert.status, epoch.emergency):
        raise VerificationError(f"version {alert.version} is outside the range of status {alert.status!r}")
    if (alert.status == "merged") != (alert.merged_into is not None):
        raise VerificationError(f"status {alert.status!r} contradicts merged_into={alert.merged_into!r}")
    verify_solution(alert.solution)
    if alert.alarm_area is not None and not is_valid_area(alert.alarm_area):
        raise VerificationError(f"malformed alarm_area {alert.alarm_area.hex()}")


def _verify_picks(keys: KeySource, picks: Sequence[Pick]) -> None:
    for pick in picks:
        _verify_evidence_pick(keys.get_public_key(pick.node_index, allow_revoked=True), pick)
