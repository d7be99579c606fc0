"""Committee signatures: voting, the chain of epochs, and certificate verification."""

import math
from collections.abc import Sequence
from functools import lru_cache

import msgspec
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Alert, Ballot, Certificate, Epoch, EpochChange, Vote
from quakemesh.protocol.key_directory import KeySource
from quakemesh.protocol.keys import sign_value, verify_value
from quakemesh.protocol.picks import Pick, verify_pick
from quakemesh.protocol.versions import is_valid_version
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT, satisfies_quorum
from quakemesh.seismology.types import Solution, StationTable

NULL_BALLOT = Ballot(0, 0, 0)
"""Lower than any leader's ballot. A vote under it endorses a successor epoch, and decides nothing."""

_ORIGIN_ERROR_S_MAX = 10.0
_TRAVEL_TIME_S_MAX = 600.0

# Proposals and alerts share picks. Only successful verifications are cached.
_verify_evidence_pick = lru_cache(maxsize=64)(verify_pick)
# A committee member checks each vote when it arrives, and again in the certificate.
_verify_signed_value = lru_cache(maxsize=16)(verify_value)


class UnknownEpochError(VerificationError):
    """The certificate's epoch is later than the chain's. Fetch the missing changes and verify again."""


def sign_vote(key: SigningKey, node_index: int, epoch: Epoch, ballot: Ballot, value: Alert | Epoch) -> Vote:
    return Vote(node_index, sign_value(key, "vote", (epoch, ballot, value)))


def verify_vote(keys: KeySource, vote: Vote, epoch: Epoch, ballot: Ballot, value: Alert | Epoch) -> None:
    if vote.node_index not in epoch.members:
        raise VerificationError(f"voter {vote.node_index} is not a member of epoch {epoch.number}")
    public_key = keys.get_public_key(vote.node_index, allow_revoked=True)
    _verify_signed_value(public_key, "vote", (epoch, ballot, value), vote.signature)


def verify_majority(
    keys: KeySource, votes: Sequence[Vote], epoch: Epoch, ballot: Ballot, value: Alert | Epoch
) -> None:
    """One of three voters may be revoked: the signers may not have had that roster version yet."""
    voters = {vote.node_index for vote in votes}
    revoked_count = sum(map(keys.is_revoked, voters))
    voter_count = len(voters) - revoked_count + (revoked_count > 0 and epoch.majority > 2)
    if voter_count < epoch.majority:
        raise VerificationError(
            f"{len(voters)} distinct voters, {revoked_count} revoked; the epoch needs {epoch.majority}"
        )
    for vote in votes:
        verify_vote(keys, vote, epoch, ballot, value)


class EpochChain:
    """The regular epochs from the roster's `initial_epoch` on, each signed by its predecessor."""

    def __init__(self, keys: KeySource) -> None:
        self.keys = keys
        self.changes: list[EpochChange] = []

    @property
    def current(self) -> Epoch:
        return self.changes[-1].successor if self.changes else self.keys.initial_epoch

    def get_changes_after(self, epoch_number: int) -> list[EpochChange]:
        return self.changes[max(0, epoch_number - self.keys.initial_epoch.number) :]

    def add_change(self, change: EpochChange) -> bool:
        """Append `change` and return True, or return False if it is not the next one.

        Raises VerificationError if it is the next one and the current majority did not sign it.
        """
        if change.successor.number != self.current.number + 1 or change.successor.emergency:
            return False
        if change.ballot == NULL_BALLOT:
            raise VerificationError(f"epoch {change.successor.number} is endorsed but not decided")
        if len(change.votes) > self.current.majority:
            raise VerificationError(f"epoch {change.successor.number} has more votes than a datagram allows")
        verify_majority(self.keys, change.votes, self.current, change.ballot, change.successor)
        self.changes.append(change)
        return True

    def __contains__(self, epoch: Epoch) -> bool:
        offset = epoch.number - self.keys.initial_epoch.number
        if offset == 0:
            return epoch == self.keys.initial_epoch
        return 0 < offset <= len(self.changes) and epoch == self.changes[offset - 1].successor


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


def verify_evidence(keys: KeySource, evidence: Sequence[Pick], stations: StationTable | None) -> None:
    """Verify the picks' signatures and count, and with `stations` also the geometry of the quorum."""
    quorum = evidence[:QUORUM_NODE_COUNT]
    node_count = len({pick.node_index for pick in quorum})
    if node_count < QUORUM_NODE_COUNT:
        raise VerificationError(f"a quorum of {node_count} nodes; expected {QUORUM_NODE_COUNT}")
    for pick in evidence:
        # A revocation reaches members minutes apart, and must not cost an alert meanwhile.
        _verify_evidence_pick(keys.get_public_key(pick.node_index, allow_revoked=True), pick)
    if stations is not None and not satisfies_quorum(stations, [pick.to_observation() for pick in quorum]):
        raise VerificationError("the sites, distances or arrival times of the evidence do not form a quorum")


def verify_alert(
    keys: KeySource,
    alert: Alert,
    epoch: Epoch,
    stations: StationTable | None,
    verified_evidence: tuple[Pick, ...] = (),
) -> None:
    """Raise VerificationError unless `alert` is self-consistent and `epoch` may issue it.

    `verified_evidence` has passed with the same `keys` and `stations`, usually in an earlier version.
    """
    if epoch.emergency and (alert.status == "cancelled" or alert.drill):
        raise VerificationError("an emergency epoch cannot cancel an event or start a drill")
    if epoch.emergency and sum(keys.is_revoked(pick.node_index) for pick in alert.quorum) > 1:
        raise VerificationError("the evidence of an emergency alert has several revoked nodes")
    if not is_valid_version(alert.version, alert.status, epoch.emergency):
        raise VerificationError(f"version {alert.version} is outside the range of status {alert.status!r}")
    if (alert.status == "merged") != (alert.merged_into is not None):
        raise VerificationError(f"status {alert.status!r} contradicts merged_into={alert.merged_into!r}")
    verify_solution(alert.solution)
    if alert.evidence or not alert.drill:
        if not verified_evidence or alert.evidence != verified_evidence:
            verify_evidence(keys, alert.evidence, stations)
        if alert.solution.origin_time > alert.evidence[0].arrival_time + _ORIGIN_ERROR_S_MAX:
            raise VerificationError("origin_time is later than the arrival times of the evidence")


def verify_certificate(
    chain: EpochChain,
    certificate: Certificate,
    stations: StationTable | None = None,
    verified_evidence: tuple[Pick, ...] = (),
) -> None:
    """Raise VerificationError unless a majority of the certificate's epoch signed an alert with a quorum.

    Public clients have no `stations`. Any members can form an emergency epoch, so a node or gateway acts
    on an emergency certificate only while the regular committee's majority is unreachable.
    """
    alert, epoch = certificate.alert, certificate.epoch
    if not epoch.emergency and epoch not in chain:
        error_type = UnknownEpochError if epoch.number > chain.current.number else VerificationError
        raise error_type(f"epoch {epoch.number} with members {epoch.members} is not in the signed chain")
    verify_majority(chain.keys, certificate.votes, epoch, certificate.ballot, alert)
    verify_alert(chain.keys, alert, epoch, stations, verified_evidence)
