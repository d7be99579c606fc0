"""Sends a signed order to the committee through the gateways, and confirms it as a subscriber."""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Callable, Sequence
from functools import partial
from secrets import randbits

import msgspec
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.administration.network import Network
from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import InputError, VerificationError
from quakemesh.gateway.api import ORDERS_PATH, OrderReceipt
from quakemesh.http.client import send_request
from quakemesh.member.alarm import DEFAULT_ALARM_INTENSITY, predict_upper_intensity
from quakemesh.protocol.alerts import Alert, Certificate, EventId
from quakemesh.protocol.certificates import verify_solution
from quakemesh.protocol.event_ids import build_event_id
from quakemesh.protocol.orders import ORDER_AGE_S_MAX, Cancellation, Drill, sign_order
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.network_extent import NetworkExtent
from quakemesh.seismology.types import FloatArray, Solution

_RESEND_INTERVAL_S = 2.0
_RECEIPT_POLL_INTERVAL_S = 0.25


class UnconfirmedOrderError(Exception):
    """No alert that carries out the order was received. The committee may still have accepted it."""


def build_drill(latitude: float, longitude: float, depth_km: float, magnitude: float) -> Drill:
    now = time.time()
    solution = Solution(now, latitude, longitude, depth_km, magnitude, 0.0, 0.0, 0.0, site_count=0)
    try:
        verify_solution(solution)
    except VerificationError as error:
        raise InputError(str(error)) from error
    return Drill(build_event_id(now, randbits(32)), round(now * 1000), solution)


def can_sound_siren(roster: Roster, solution: Solution) -> bool:
    """Return whether the node nearest to the epicenter would sound with the default threshold."""
    latitude, longitude = _get_sensor_positions(roster)
    index = compute_distance_km(solution.latitude, solution.longitude, latitude, longitude).argmin()
    return bool(
        predict_upper_intensity(solution, latitude[index], longitude[index]) >= DEFAULT_ALARM_INTENSITY
    )


def validate_epicenter(roster: Roster, solution: Solution) -> None:
    """Raise InputError if the epicenter of a drill that would sound no siren looks mistyped."""
    epicenter = (solution.latitude, solution.longitude)
    extent = NetworkExtent.from_positions(*_get_sensor_positions(roster))
    correction = extent.find_correction(*epicenter)
    if not can_sound_siren(roster, solution) and (correction or extent.is_distant(*epicenter)):
        advice = "Did you mean {}, {}?".format(*correction) if correction else "Check its digits."
        distance_km = float(extent.compute_distance_km(*epicenter))
        raise InputError(f"the epicenter is {distance_km:,.0f} km away, so no siren would sound. {advice}")


def _get_sensor_positions(roster: Roster) -> tuple[FloatArray, FloatArray]:
    return roster.stations.latitude[roster.sensor_indexes], roster.stations.longitude[roster.sensor_indexes]


def build_cancellation(event_id: str) -> Cancellation:
    return Cancellation(parse_event_id(event_id), round(time.time() * 1000))


def parse_event_id(event_id: str) -> str:
    try:
        return str(msgspec.convert(event_id.strip().lower(), EventId))
    except msgspec.ValidationError as error:
        raise InputError(f"event_id is {event_id!r}; expected up to 16 letters and digits") from error


async def execute_order(
    network: Network, order: Cancellation | Drill, gateway_urls: Sequence[str], timeout_s: float
) -> Alert:
    """Return the verified alert that carries out `order`. The order is idempotent and is resent."""
    # Imported here because aiohttp would slow the start of every `quakemesh network` command.
    from quakemesh.gateway.subscription import Subscription
    from quakemesh.gateway.trust import TrustStore

    key = network.read_signing_key()
    description = f"order {type(order).__name__.lower()} {order.event_id}"
    log_task = asyncio.create_task(asyncio.to_thread(network.log_urgent_action, description))
    outcomes: dict[str, OrderReceipt | str] = dict.fromkeys(gateway_urls, "no response")
    trust = TrustStore(network.settings.network_key)
    # As a relay, it also receives the cancellation of an alert that has expired.
    subscription = Subscription(gateway_urls, trust, lambda _url: None, is_relay=True)
    # A late cancellation is still useful, but a drill must not sound after it was reported as failed.
    expiry_time = time.time() + timeout_s if isinstance(order, Drill) else math.inf
    senders = [
        asyncio.create_task(_resend_order(url, key, order, expiry_time, outcomes)) for url in gateway_urls
    ]
    try:
        async with subscription, asyncio.timeout(timeout_s):
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_RECEIPT_POLL_INTERVAL_S):
                        delivery, _ = await subscription.receive_delivery()
                    if _confirms_order(delivery.certificate.alert, order):
                        return delivery.certificate.alert
                if alert := _find_withheld_confirmation(order, outcomes, trust.verify_certificate):
                    return alert
    except TimeoutError:
        cause = _describe_failure(order, outcomes, timeout_s)
        if isinstance(order, Cancellation):
            cause += f". A received order can still take effect for {ORDER_AGE_S_MAX:.0f} s"
        raise UnconfirmedOrderError(f"event {order.event_id}: {cause}") from None
    finally:
        for sender in senders:
            sender.cancel()
        await log_task


async def _resend_order(
    url: str,
    key: SigningKey,
    order: Cancellation | Drill,
    expiry_time: float,
    outcomes: dict[str, OrderReceipt | str],
) -> None:
    """Sign each attempt anew: a gateway forwards a signature once, and the committee may lack a new key."""
    for attempt in itertools.count():
        issued_time_ms = round(min(time.time(), expiry_time - ORDER_AGE_S_MAX) * 1000) - attempt
        body = msgspec.msgpack.encode(sign_order(key, replace(order, issued_time_ms=issued_time_ms)))
        try:
            response = await run_in_daemon_thread(partial(send_request, url.rstrip("/") + ORDERS_PATH, body))
            outcomes[url] = msgspec.json.decode(response or b"{}", type=OrderReceipt)
        except (OSError, msgspec.DecodeError) as error:
            if not isinstance(outcomes[url], OrderReceipt):
                outcomes[url] = str(error)
        await asyncio.sleep(_RESEND_INTERVAL_S)


def _find_withheld_confirmation(
    order: Cancellation | Drill,
    outcomes: dict[str, OrderReceipt | str],
    verify: Callable[[Certificate], None],
) -> Alert | None:
    for outcome in outcomes.values():
        certificate = outcome.withheld if isinstance(outcome, OrderReceipt) else None
        if certificate is not None and _confirms_order(certificate.alert, order):
            with contextlib.suppress(VerificationError):
                verify(certificate)
                return certificate.alert
    return None


def _describe_failure(
    order: Cancellation | Drill, outcomes: dict[str, OrderReceipt | str], timeout_s: float
) -> str:
    receipts = [outcome for outcome in outcomes.values() if isinstance(outcome, OrderReceipt)]
    if not receipts:
        errors = "; ".join(f"{url}: {outcome}" for url, outcome in outcomes.items())
        return f"no gateway accepted the order ({errors})"
    if not any(receipt.can_warn for receipt in receipts):
        return "the gateways report that the network cannot warn; check the console, and try again"
    if isinstance(order, Cancellation) and not any(receipt.is_event_known for receipt in receipts):
        return "no recent event has this ID"
    return (
        f"the committee did not sign the order within {timeout_s:g} s: it has no majority, "
        "or no longer holds the event; check the console before sending the order again"
    )


def _confirms_order(alert: Alert, order: Cancellation | Drill) -> bool:
    if order.event_id not in (alert.event_id, *alert.linked_event_ids):
        return False
    return alert.drill if isinstance(order, Drill) else alert.status == "cancelled"
