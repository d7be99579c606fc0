"""The receipts by which sirens, pages and push notifications report an alarm. See docs/after-an-alert.md."""

import math
from typing import Annotated, Literal

import msgspec

from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.picks import TimeMs

RECEIPTS_PATH = "/v1/receipts"
SAMPLE_SIZE = 400
"""The streams of one worker, or the subscriptions of one push sender, that are asked for a receipt."""
WEIGHT_MAX = 4096

Outcome = Literal["sounded", "silent", "missed"]
"""`silent`: in time, but the page's sound was off or the siren's command failed. `missed`: it had expired."""


class SirenReceipt(msgspec.Struct, frozen=True, array_like=True):
    """A node logs it, and repeats its latest in health reports. `time_ms` is when the command started."""

    event_id: EventId
    outcome: Outcome
    time_ms: TimeMs


class ResidentReceipt(msgspec.Struct, frozen=True):
    """It is anonymous, and stands for `weight` residents. `receipt_id` is random, and makes a retry safe."""

    receipt_id: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{16}\Z")]
    event_id: EventId
    channel: Literal["page", "push"]
    outcome: Outcome
    time_ms: TimeMs
    weight: Annotated[int, msgspec.Meta(ge=1, le=WEIGHT_MAX)]
    area: (
        tuple[Annotated[float, msgspec.Meta(ge=-90, le=90)], Annotated[float, msgspec.Meta(ge=-180, le=180)]]
        | None
    ) = None
    """The rounded position that the gateway already has."""


class ReceiptResponse(msgspec.Struct, frozen=True):
    """The catalog has stored all receipts, except those of the events that it does not have yet."""

    unknown_event_ids: frozenset[str]


def compute_receipt_weight(recipient_count: int) -> int:
    """Return N such that one in N recipients sends a receipt."""
    return min(WEIGHT_MAX, max(1, math.ceil(recipient_count / SAMPLE_SIZE)))
