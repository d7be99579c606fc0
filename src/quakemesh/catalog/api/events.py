"""GET /v1/events: public, but only an operator gets the evidence."""

from typing import Annotated

import msgspec
from aiohttp import web

from quakemesh.catalog.api.parameters import Parameters, Timestamp, parse_parameters
from quakemesh.catalog.context import CATALOG, Catalog
from quakemesh.catalog.event_store import (
    EVENT_PAGE_SIZE_MAX,
    EventQuery,
    find_event,
    select_certificates,
    select_events,
)
from quakemesh.catalog.events import Event, build_event_record, build_version_record
from quakemesh.catalog.operators import get_bearer_token, require_operator
from quakemesh.catalog.pick_store import count_event_picks
from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.picks import SafeInteger
from quakemesh.protocol.roster import Roster

routes = web.RouteTableDef()


class _ListParameters(Parameters, frozen=True):
    start_time: Timestamp | None = None
    end_time: Timestamp | None = None
    include_merged: bool = False
    include_drills: bool = False
    include_provisional: bool = False
    offset: SafeInteger = 0
    limit: Annotated[int, msgspec.Meta(ge=1, le=EVENT_PAGE_SIZE_MAX)] = 100


class EventParameters(Parameters, frozen=True):
    event_id: EventId


@routes.get("/v1/events")
async def list_events(request: web.Request) -> web.Response:
    catalog, parameters = request.app[CATALOG], parse_parameters(request, _ListParameters)
    query = EventQuery(
        {"origin_time": (parameters.start_time, parameters.end_time)},
        include_merged=parameters.include_merged,
        include_drills=parameters.include_drills,
        include_provisional=parameters.include_provisional,
        offset=parameters.offset,
        limit=parameters.limit,
    )
    events = await catalog.read(select_events, query)
    roster = await _authorize_evidence(request)
    records = [build_event_record(event, roster) for event in events]
    next_offset = query.offset + query.limit if len(events) == query.limit else None
    return web.json_response({"events": records, "next_offset": next_offset})


@routes.get("/v1/events/{event_id}")
async def get_event(request: web.Request) -> web.Response:
    catalog = request.app[CATALOG]
    event = await require_event(catalog, parse_parameters(request, EventParameters).event_id)
    certificates = await catalog.read(select_certificates, event)
    roster = await _authorize_evidence(request)
    record = build_event_record(event, roster)
    record["versions"] = [build_version_record(item, roster) for item in certificates]
    record["pick_count"] = await catalog.read(count_event_picks, event.event_id)
    return web.json_response(record)


async def require_event(catalog: Catalog, event_id: str) -> Event:
    """Return the surviving event for `event_id`, or raise HTTP 404."""
    event = await catalog.read(find_event, event_id)
    if event is None:
        raise web.HTTPNotFound(text=f"event_id {event_id!r} is not in the catalog")
    return event


async def _authorize_evidence(request: web.Request) -> Roster | None:
    """Return the `roster` with which a record has evidence, unless `request` is anonymous."""
    if not get_bearer_token(request):
        return None
    await require_operator(request)
    return request.app[CATALOG].roster
