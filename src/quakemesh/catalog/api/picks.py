"""GET /v1/picks, for operators only: pick times show when a household is active and where it is."""

import dataclasses
from typing import Annotated

import msgspec
from aiohttp import web

from quakemesh.catalog.api.events import require_event
from quakemesh.catalog.api.parameters import Parameters, Timestamp, parse_parameters
from quakemesh.catalog.context import CATALOG, Catalog
from quakemesh.catalog.operators import require_operator
from quakemesh.catalog.pick_export import (
    build_pick_columns,
    build_update_columns,
    encode_csv_rows,
    encode_pick_columns,
)
from quakemesh.catalog.pick_store import PICK_PAGE_SIZE_MAX, PickQuery, select_picks
from quakemesh.formats.picks_csv import PICK_COLUMNS, PICK_COLUMNS_WITH_UPDATES
from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.picks import SafeInteger

_UPDATE_PAGE_SIZE = 500  # A page is formatted on the event loop, and a pick has about eight rows.

routes = web.RouteTableDef()


class _FilterParameters(Parameters, frozen=True):
    start_time: Timestamp | None = None
    end_time: Timestamp | None = None
    node_id: str | None = None
    event_id: EventId | None = None
    conflicting: bool = False
    after_revocation: bool | None = None


class _FileParameters(_FilterParameters, frozen=True):
    include_updates: bool = False


class _PageParameters(_FilterParameters, frozen=True):
    after: SafeInteger = 0
    limit: Annotated[int, msgspec.Meta(ge=1, le=PICK_PAGE_SIZE_MAX)] = 1000


@routes.get("/v1/picks")
async def list_picks(request: web.Request) -> web.Response:
    await require_operator(request)
    catalog, parameters = request.app[CATALOG], parse_parameters(request, _PageParameters)
    query = await _build_query(catalog, parameters, parameters.after, parameters.limit)
    picks = await catalog.read(select_picks, query)
    rows = zip(*build_pick_columns(picks, catalog.get_node_id), strict=True)
    records = [dict(zip(PICK_COLUMNS, row, strict=True)) for row in rows]
    next_after = picks[-1].pick_id if len(picks) == query.limit else None
    return web.json_response(body=msgspec.json.encode({"picks": records, "next_after": next_after}))


@routes.get("/v1/picks.csv", allow_head=False)
async def export_picks(request: web.Request) -> web.StreamResponse:
    """Stream every matching pick as a picks file, which `quakemesh replay` reads."""
    await require_operator(request)
    catalog, parameters = request.app[CATALOG], parse_parameters(request, _FileParameters)
    header, build_columns, page_size = (
        (PICK_COLUMNS_WITH_UPDATES, build_update_columns, _UPDATE_PAGE_SIZE)
        if parameters.include_updates
        else (PICK_COLUMNS, build_pick_columns, PICK_PAGE_SIZE_MAX)
    )
    query = await _build_query(catalog, parameters, 0, page_size)
    response = web.StreamResponse(headers={"Content-Type": "text/csv; charset=utf-8"})
    await response.prepare(request)
    await response.write(encode_csv_rows([header]))
    while picks := await catalog.read(select_picks, query):
        try:
            await require_operator(request)
            columns = build_columns(picks, catalog.get_node_id)
        except web.HTTPError:
            # The status has been sent, so only a broken connection can show that the file is incomplete.
            if request.transport is not None:
                request.transport.abort()
            break
        await response.write(encode_pick_columns(*columns))
        query = dataclasses.replace(query, after=picks[-1].pick_id)
    return response


async def _build_query(catalog: Catalog, parameters: _FilterParameters, after: int, limit: int) -> PickQuery:
    node_id, event_id = parameters.node_id, parameters.event_id
    node_index = None if node_id is None else catalog.roster.find_index_by_id(node_id)
    if node_id is not None and node_index is None:
        raise web.HTTPNotFound(text=f"node_id {node_id!r} is not in the roster")
    if event_id is not None:
        if parameters.conflicting:
            raise web.HTTPBadRequest(text="event_id cannot be combined with conflicting")
        await require_event(catalog, event_id)
    start_time_ms, end_time_ms = (
        None if bound is None else round(bound * 1000)
        for bound in (parameters.start_time, parameters.end_time)
    )
    return PickQuery(
        after,
        start_time_ms,
        end_time_ms,
        node_index,
        event_id,
        limit,
        parameters.conflicting,
        parameters.after_revocation,
    )
