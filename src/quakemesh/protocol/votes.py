"""The signatures of committee members on alerts, successor epochs and batches of links."""

from collections.abc import Sequence
from functools import lru_cache

from msgspec.structs import astuple
from msgspec.structs import fields as list_fields
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Alert, Ballot, Epoch, LinkBatch, Vote
from quakemesh.protocol.key_directory import PublicKeys, Revocations
from quakemesh.protocol.keys import sign_value, verify_value
from quakemesh.protocol.redaction import redact_alert

NULL_BALLOT = Ballot(0, 0, 0)
"""Lower than any leader's ballot. A vote under it endorses a successor epoch, or signs a batch of links."""

SignedValue = Alert | Epoch | tuple[Epoch, bytes] | LinkBatch
"""A decided successor is signed with its `KeyIds`."""

_PROTOCOL_1_FIELD_COUNT = Alert.__struct_fields__.index("alarm_area")
_LATER_FIELD_DEFAULTS = tuple(field.default for field in list_fields(Alert)[_PROTOCOL_1_FIELD_COUNT:])

# A committee member checks each vote when it arrives, and again in the certificate.
_verify_signed_value = lru_cache(maxsize=16)(verify_value)


def sign_vote(key: SigningKey, node_index: int, epoch: Epoch, ballot: Ballot, value: SignedValue) -> Vote:
    signature = sign_value(key, "vote", (epoch, ballot, get_signed_value(value)))
    return Vote(node_index, signature, is_public=True)


def verify_vote(keys: PublicKeys, vote: Vote, epoch: Epoch, ballot: Ballot, value: SignedValue) -> None:
    _verify_vote(keys, vote, epoch, ballot, get_signed_value(value, vote.is_public))


def _verify_vote(keys: PublicKeys, vote: Vote, epoch: Epoch, ballot: Ballot, signed_value: object) -> None:
    if vote.node_index not in epoch.members:
        raise VerificationError(f"voter {vote.node_index} is not a member of epoch {epoch.number}")
    public_key = keys.get_public_key(vote.node_index, allow_revoked=True)
    _verify_signed_value(public_key, "vote", (epoch, ballot, signed_value), vote.signature)


def verify_majority(
    keys: PublicKeys, votes: Sequence[Vote], epoch: Epoch, ballot: Ballot, value: SignedValue
) -> None:
    """Raise VerificationError unless a majority of `epoch`, revoked since or not, signed `value`."""
    voter_count = len({vote.node_index for vote in votes})
    if voter_count < epoch.majority:
        raise VerificationError(f"{voter_count} distinct voters; the epoch needs {epoch.majority}")
    signed_values = {flag: get_signed_value(value, flag) for flag in {vote.is_public for vote in votes}}
    for vote in votes:
        _verify_vote(keys, vote, epoch, ballot, signed_values[vote.is_public])


def is_majority_revoked(keys: Revocations, votes: Sequence[Vote], epoch: Epoch) -> bool:
    """One of three voters may be revoked: the signers may not have had that roster version yet."""
    voters = {vote.node_index for vote in votes if not keys.is_revoked(vote.node_index)}
    return len(voters) < min(2, epoch.majority)


def get_signed_value(value: SignedValue, is_public: bool = True) -> object:
    """Return what a signature on `value` covers. A stored alert of protocol 1 has fewer signed fields."""
    if not isinstance(value, Alert):
        return value
    fields = astuple(redact_alert(value) if is_public else value)
    has_later_fields = fields[_PROTOCOL_1_FIELD_COUNT:] != _LATER_FIELD_DEFAULTS
    if is_public:
        return fields if has_later_fields else fields[:_PROTOCOL_1_FIELD_COUNT]
    if has_later_fields or value.redaction is not None:
        raise VerificationError(f"this alert of event {value.event_id} needs public votes")
    return fields[: _PROTOCOL_1_FIELD_COUNT - 1]
