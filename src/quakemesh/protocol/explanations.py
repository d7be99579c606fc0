"""The organizer's explanation of an alert, or general notice, signed with the network's key."""

from typing import Annotated

import msgspec
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.keys import Signature, sign_value, verify_value
from quakemesh.protocol.orders import ORDER_AGE_S_MAX
from quakemesh.protocol.picks import TimeMs
from quakemesh.protocol.roster import Roster

EXPLANATION_LIFETIME_S = 24 * 3600.0
EXPLANATION_LENGTH_MAX = 500
NOTICE_ID = "notice"
"""The `event_id` of a notice, so each replaces the last. No event has an ID of this length."""

_Text = Annotated[str, msgspec.Meta(min_length=1, max_length=EXPLANATION_LENGTH_MAX)]


class Explanation(msgspec.Struct, frozen=True):
    """`texts` is keyed by language code. The first text serves the languages that have none."""

    event_id: EventId
    issued_time_ms: TimeMs
    texts: Annotated[dict[str, _Text], msgspec.Meta(min_length=1)]

    @property
    def is_notice(self) -> bool:
        return self.event_id == NOTICE_ID

    @property
    def issued_time(self) -> float:
        return self.issued_time_ms / 1000

    @property
    def expiry_time(self) -> float:
        return self.issued_time + EXPLANATION_LIFETIME_S

    def get_text(self, language: str) -> str:
        return self.texts.get(language) or next(iter(self.texts.values()))


class SignedExplanation(msgspec.Struct, frozen=True):
    explanation: Explanation
    signature: Signature

    def replaces(self, other: "SignedExplanation | None") -> bool:
        return other is None or self.explanation.issued_time_ms > other.explanation.issued_time_ms


class RenewedExplanation(SignedExplanation, frozen=True):
    """An earlier explanation, signed again after a rotation of the key."""

    def replaces(self, other: SignedExplanation | None) -> bool:
        return (
            other is not None
            and other.explanation.texts == self.explanation.texts
            and super().replaces(other)
        )


def list_renewed_explanations(roster: Roster) -> list[RenewedExplanation]:
    return [msgspec.msgpack.decode(item, type=RenewedExplanation) for item in roster.renewed_explanations]


def sign_explanation(network_signing_key: SigningKey, explanation: Explanation) -> SignedExplanation:
    return SignedExplanation(explanation, sign_value(network_signing_key, "explanation", explanation))


def verify_explanation(current_key: bytes, signed: SignedExplanation, now: float) -> None:
    """Raise VerificationError unless it is signed by `Roster.current_key` and is valid at `now`."""
    explanation = signed.explanation
    verify_value(current_key, "explanation", explanation, signed.signature)
    if not explanation.issued_time - ORDER_AGE_S_MAX <= now <= explanation.expiry_time:
        raise VerificationError(
            f"the explanation's age is {now - explanation.issued_time:.0f} s; "
            f"expected {-ORDER_AGE_S_MAX:.0f} to {EXPLANATION_LIFETIME_S:.0f} s"
        )
