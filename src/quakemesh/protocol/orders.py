"""Operator orders to the committee, signed with the network's key: drills and cancellations."""

import msgspec
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.certificates import verify_solution
from quakemesh.protocol.keys import Signature, sign_value, verify_value
from quakemesh.protocol.picks import TimeMs
from quakemesh.seismology.types import Solution

ORDER_AGE_S_MAX = 60.0
"""An order is valid for this long, so a recorded one cannot be replayed later."""


class Cancellation(msgspec.Struct, frozen=True, array_like=True, tag="cancel"):
    """Cancels the event, or the event into which it was merged."""

    event_id: EventId
    issued_time_ms: TimeMs


class Drill(msgspec.Struct, frozen=True, array_like=True, tag="drill"):
    """Issues a drill. `event_id` must be new: see `event_ids.build_event_id`."""

    event_id: EventId
    issued_time_ms: TimeMs
    solution: Solution


class SignedOrder(msgspec.Struct, frozen=True, array_like=True):
    order: Cancellation | Drill
    signature: Signature


def sign_order(network_signing_key: SigningKey, order: Cancellation | Drill) -> SignedOrder:
    # The round trip turns an int in a float field into the float that a receiver will encode and verify.
    order = msgspec.msgpack.decode(msgspec.msgpack.encode(order), type=type(order))
    return SignedOrder(order, sign_value(network_signing_key, "order", order))


def verify_order(current_key: bytes, signed_order: SignedOrder, now: float) -> None:
    """Raise VerificationError unless the order is signed by `Roster.current_key` and is valid at `now`."""
    order = signed_order.order
    verify_value(current_key, "order", order, signed_order.signature)
    age_s = now - order.issued_time_ms / 1000
    if abs(age_s) > ORDER_AGE_S_MAX:
        raise VerificationError(f"the order's age is {age_s:.0f} s; the limit is {ORDER_AGE_S_MAX:.0f} s")
    if isinstance(order, Drill):
        verify_solution(order.solution)
