"""Validates and logs the drills and cancellations of the operator."""

import asyncio
import difflib
import time
from collections.abc import Sequence
from secrets import randbits

import msgspec

from quakemesh.administration.network import Network
from quakemesh.administration.order_submission import Order, OrderResult, OrderSubmission
from quakemesh.errors import InputError, VerificationError
from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.certificates import verify_solution
from quakemesh.protocol.event_ids import build_event_id
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.site_drills import SITE_COUNT_MAX
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.alarm_rule import forecast_source_area
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.network_extent import NetworkExtent
from quakemesh.seismology.types import FloatArray, Solution
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY


def build_drill(latitude: float, longitude: float, depth_km: float, magnitude: float) -> Order:
    now = time.time()
    solution = Solution(now, latitude, longitude, depth_km, magnitude, 0.0, 0.0, 0.0, site_count=0)
    try:
        verify_solution(solution)
    except VerificationError as error:
        raise InputError(str(error)) from error
    return Order(build_event_id(now, randbits(32)), solution)


def build_site_drill(
    roster: Roster, typed_site_ids: Sequence[str], depth_km: float, magnitude: float
) -> Order:
    """The public catalog lists its epicenter, so that is the network's center and not a site's position."""
    known_ids = {roster.get_member(index).station.site_id for index in roster.sensor_indexes}
    site_ids = tuple(dict.fromkeys(site_id.strip() for site_id in typed_site_ids))
    for site_id in site_ids:
        if site_id not in known_ids:
            matches = difflib.get_close_matches(site_id.lower(), known_ids, n=1)
            advice = f"did you mean {matches[0]!r}?" if matches else "see `quakemesh network list`"
            raise InputError(f"the published roster has no active node at site {site_id!r}; {advice}")
    if len(site_ids) > SITE_COUNT_MAX:
        raise InputError(f"the drill has {len(site_ids)} sites; expected at most {SITE_COUNT_MAX} at a time")
    extent = NetworkExtent.from_positions(*_get_sensor_positions(roster))
    drill = build_drill(
        round(float(extent.latitude), 1), round(float(extent.longitude), 1), depth_km, magnitude
    )
    return drill._replace(site_ids=site_ids)


def can_sound_siren(roster: Roster, solution: Solution) -> bool:
    """Return whether the node nearest to the epicenter would sound with the default threshold."""
    latitude, longitude = _get_sensor_positions(roster)
    index = compute_distance_km(solution.latitude, solution.longitude, latitude, longitude).argmin()
    return bool(
        compute_area_intensity(forecast_source_area(solution), latitude[index], longitude[index])
        >= DEFAULT_ALARM_INTENSITY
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


def build_cancellation(event_id: str) -> Order:
    return Order(parse_event_id(event_id))


def parse_event_id(event_id: str) -> str:
    try:
        return str(msgspec.convert(event_id.strip().lower(), EventId))
    except msgspec.ValidationError as error:
        raise InputError(f"event_id is {event_id!r}; expected up to 16 letters and digits") from error


async def execute_order(
    network: Network, order: Order, gateway_urls: Sequence[str], timeout_s: float
) -> OrderResult:
    key, catalog_url = network.read_signing_key(), network.settings.catalog_url
    submission = OrderSubmission(key, network.read_roster(), order, gateway_urls, catalog_url)
    description = f"order {'cancellation' if order.solution is None else 'drill'} {order.event_id}"
    description += f" at {', '.join(order.site_ids)}" if order.site_ids else ""
    log_task = asyncio.create_task(asyncio.to_thread(network.log_urgent_action, description))
    try:
        return await submission.execute(timeout_s)
    finally:
        await log_task
