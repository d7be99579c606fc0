"""Drills and cancellations. The operator signs them with the network's key, so they need no committee.

An order is a `Certificate` with an `operator_signature`, and spreads like any other.
"""

from collections.abc import Collection, Iterable

import msgspec
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Alert, Ballot, Certificate, Epoch, EventId
from quakemesh.protocol.certificates import ORDER_DOMAIN
from quakemesh.protocol.issues import add_earlier_issues
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.keys import Signature, sign_value, verify_value
from quakemesh.protocol.picks import TimeMs
from quakemesh.protocol.site_drills import encode_sites
from quakemesh.protocol.versions import compute_issuer_id, compute_next_version
from quakemesh.protocol.votes import NULL_BALLOT, get_signed_value
from quakemesh.seismology.alarm_rule import forecast_source_area
from quakemesh.seismology.types import Solution

ORDERS_PATH = "/v1/orders"
ORDER_AGE_S_MAX = 60.0
"""A request is valid for this long, so a recorded one cannot be replayed later."""

_REQUEST_DOMAIN = "order"


class OrderRequest(msgspec.Struct, frozen=True, array_like=True):
    """Asks a gateway to spread `certificate`, if any, and for the current version of the event."""

    event_id: EventId
    issued_time_ms: TimeMs
    certificate: Certificate | None = None


class SignedOrder(msgspec.Struct, frozen=True, array_like=True):
    order: OrderRequest
    signature: Signature


class OrderReceipt(msgspec.Struct, frozen=True):
    """The state of a gateway or the catalog before the request. `certificate` has its evidence."""

    time: float
    can_warn: bool
    certificate: Certificate | None


def sign_order(network_signing_key: SigningKey, order: OrderRequest) -> SignedOrder:
    return SignedOrder(order, sign_value(network_signing_key, _REQUEST_DOMAIN, order))


def verify_order(current_key: bytes, signed_order: SignedOrder, now: float) -> None:
    """Raise VerificationError unless the request is signed by `Roster.current_key` and is valid at `now`."""
    order = signed_order.order
    verify_value(current_key, _REQUEST_DOMAIN, order, signed_order.signature)
    age_s = now - order.issued_time_ms / 1000
    if abs(age_s) > ORDER_AGE_S_MAX:
        raise VerificationError(f"the order's age is {age_s:.0f} s; the limit is {ORDER_AGE_S_MAX:.0f} s")


def find_current_certificate(certificates: Iterable[Certificate], event_id: str) -> Certificate | None:
    """Return the highest version of `event_id`, or of the event into which that was merged."""
    ordered = sorted(certificates, key=lambda certificate: certificate.alert.version)
    latest = {certificate.alert.event_id: certificate for certificate in ordered}
    linking = (item for item in reversed(ordered) if event_id in item.alert.linked_event_ids)
    certificate = latest.pop(event_id, None) or next(linking, None)
    while certificate and certificate.alert.merged_into in latest:
        certificate = latest.pop(certificate.alert.merged_into)
    return certificate


def sign_drill(
    key: SigningKey,
    key_chain: KeyChain,
    event_id: str,
    solution: Solution,
    now: float,
    site_ids: Collection[str] = (),
) -> Certificate:
    alert = Alert(
        event_id, 0, "active", 0, solution, (), drill=True, alarm_area=forecast_source_area(solution)
    )
    if site_ids:
        alert = replace(alert, alarm_area=b"", extension=encode_sites(event_id, site_ids))
    return sign_next_version(key, key_chain, alert, now)


def sign_cancellation(
    key: SigningKey, key_chain: KeyChain, alert: Alert, now: float, version_min: int = 0
) -> Certificate:
    cancellation = replace(alert, status="cancelled", merged_into=None, alarm_area=alert.get_alarm_area())
    return sign_next_version(key, key_chain, cancellation, now, version_min)


def sign_next_version(
    key: SigningKey, key_chain: KeyChain, draft: Alert, now: float, version_min: int = 0
) -> Certificate:
    """The version exceeds that of `draft`, and `version_min`."""
    epoch, issued_time_ms = Epoch(len(key_chain.rotations), ()), round(now * 1000)
    # Two commands must not give one version number to two contents.
    issuer_id = compute_issuer_id(epoch, Ballot(issued_time_ms, 0, 0))
    version = compute_next_version(max(draft.version, version_min), draft.status, issuer_id)
    alert = replace(draft, version=version, issued_time_ms=issued_time_ms)
    alert = add_earlier_issues(alert, draft if draft.version else None)
    # The round trip turns an int in a float field into the float that a receiver will encode and verify.
    alert = msgspec.msgpack.decode(msgspec.msgpack.encode(alert), type=Alert)
    return Certificate(alert, epoch, NULL_BALLOT, (), sign_value(key, ORDER_DOMAIN, get_signed_value(alert)))
