"""The FDSN event web service, version 1.2. It never returns a drill."""

from fnmatch import fnmatchcase

import sqlalchemy as sa
from aiohttp import web

from quakemesh.catalog.api.fdsn_errors import build_no_data_response
from quakemesh.catalog.api.fdsn_parameters import ALIASES, QueryParameters
from quakemesh.catalog.api.fdsn_routes import build_service_routes
from quakemesh.catalog.api.geojson import build_geojson_response
from quakemesh.catalog.api.parameters import parse_parameters
from quakemesh.catalog.context import CATALOG, Catalog
from quakemesh.catalog.event_store import (
    EVENT_PAGE_SIZE_MAX,
    EventQuery,
    find_event,
    select_certificates,
    select_events,
)
from quakemesh.catalog.events import Event
from quakemesh.catalog.operators import get_bearer_token, require_operator
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.catalog.quakeml import AGENCY_ID, MAGNITUDE_TYPE, EventDetail, encode_quakeml, get_event_type
from quakemesh.formats.timestamps import format_time

_BASE_PATH = "/fdsnws/event/1/"
_ALL_ORIGINS_EVENT_COUNT_MAX = 200
_TEXT_HEADER = (
    "#EventID|Time|Latitude|Longitude|Depth/km|Author|Catalog|Contributor|ContributorID"
    "|MagType|Magnitude|MagAuthor|EventLocationName|EventType\n"
)


routes = build_service_routes(_BASE_PATH, [QueryParameters], ["catalogs", "contributors"])


@routes.get(_BASE_PATH + "{name:catalog|contributor}s")
async def list_agencies(request: web.Request) -> web.Response:
    tag = request.match_info["name"].capitalize()
    return web.Response(text=f"<{tag}s><{tag}>{AGENCY_ID}</{tag}></{tag}s>", content_type="application/xml")


@routes.get(_BASE_PATH + "query")
async def query_events(request: web.Request) -> web.Response:
    catalog, parameters = request.app[CATALOG], parse_parameters(request, QueryParameters, ALIASES)
    if is_operator := parameters.includearrivals or bool(get_bearer_token(request)):
        await require_operator(request)
    if parameters.includearrivals and parameters.eventid is None:
        raise web.HTTPBadRequest(text="includearrivals needs eventid")
    if parameters.updatedafter is not None:
        # An uncommitted change has an earlier time than this request, so the client's next would miss it.
        await catalog.wait_for_writers()
    events = await catalog.read(_select_matching_events, parameters, is_operator)
    if not events:
        return build_no_data_response(parameters.nodata)
    if parameters.format == "text":
        return web.Response(text=_TEXT_HEADER + "".join(map(_format_text_row, events)))
    if parameters.format == "geojson":
        return build_geojson_response(request, events)
    body = await catalog.read(_encode_events, catalog, events, parameters)
    return web.Response(body=body, content_type="application/xml")


def _select_matching_events(
    connection: sa.Connection, parameters: QueryParameters, is_operator: bool
) -> list[Event]:
    """FDSN cannot mark an event of shadow mode, so only an operator gets those."""

    def is_visible(event: Event) -> bool:
        return is_operator or not event.is_shadow_mode

    if parameters.eventid is not None:
        event = find_event(connection, parameters.eventid)
        return [] if event is None or event.alert.drill or not is_visible(event) else [event]
    is_own_magnitude = parameters.magnitudetype.lower() in (MAGNITUDE_TYPE.lower(), "all", "preferred")
    if not is_own_magnitude or {parameters.catalog, parameters.contributor} != {AGENCY_ID}:
        return []
    has_all_origins = parameters.includeallorigins or parameters.includeallmagnitudes
    count_max = _ALL_ORIGINS_EVENT_COUNT_MAX if has_all_origins else EVENT_PAGE_SIZE_MAX
    query = EventQuery(
        {
            "origin_time": (parameters.starttime, parameters.endtime),
            "updated_time": (parameters.updatedafter, None),
            "latitude": (parameters.minlatitude, parameters.maxlatitude),
            "depth_km": (parameters.mindepth, parameters.maxdepth),
            "magnitude": (parameters.minmagnitude, parameters.maxmagnitude),
        },
        include_drills=False,
        predicate=lambda event: is_visible(event) and _is_match(event, parameters),
        order_by="magnitude" if parameters.orderby.startswith("magnitude") else "origin_time",
        descending=not parameters.orderby.endswith("-asc"),
        offset=parameters.offset - 1,
        limit=min(parameters.limit or count_max + 1, count_max + 1),
    )
    events = select_events(connection, query)
    if len(events) > count_max:
        message = f"more than {count_max} events match; narrow the query or use limit and offset"
        raise web.HTTPRequestEntityTooLarge(count_max, len(events), text=message)
    return events


def _is_match(event: Event, parameters: QueryParameters) -> bool:
    """Apply the conditions that are not a range of one column."""
    latitude, longitude = round(event.solution.latitude, 4), round(event.solution.longitude, 4)
    event_types = (parameters.eventtype or "earthquake").lower().split(",")
    return parameters.contains_position(latitude, longitude) and any(
        fnmatchcase(get_event_type(event), pattern.strip()) for pattern in event_types
    )


def _encode_events(
    connection: sa.Connection, catalog: Catalog, events: list[Event], parameters: QueryParameters
) -> bytes:
    details = []
    for event in events:
        certificates, picks = [], []
        if parameters.includeallorigins or parameters.includeallmagnitudes:
            certificates = select_certificates(connection, event)
        if parameters.includearrivals:
            picks = select_picks(connection, PickQuery(event_id=event.event_id, limit=None))
        details.append(
            EventDetail(event, [item.alert for item in certificates], [item.pick for item in picks])
        )
    return encode_quakeml(details, catalog.get_node_id)


def _format_text_row(event: Event) -> str:
    solution = event.solution
    return (
        f"{event.event_id}|{format_time(solution.origin_time).removesuffix('Z')}"
        f"|{solution.latitude:.4f}|{solution.longitude:.4f}|{solution.depth_km:.1f}"
        f"|{AGENCY_ID}|{AGENCY_ID}|{AGENCY_ID}|{event.event_id}"
        f"|{MAGNITUDE_TYPE}|{solution.magnitude:.2f}|{AGENCY_ID}||{get_event_type(event)}\n"
    )
