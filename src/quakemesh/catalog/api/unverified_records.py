"""GET /v1/unverified-records, for operators only."""

from typing import Annotated

import msgspec
from aiohttp import web

from quakemesh.catalog.api.parameters import Parameters, parse_parameters
from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.operators import require_operator
from quakemesh.catalog.unverified_store import RECORD_KINDS, select_unverified_records
from quakemesh.formats.timestamps import format_time
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.picks import SafeInteger

routes = web.RouteTableDef()


class _PageParameters(Parameters, frozen=True):
    offset: SafeInteger = 0
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 100


@routes.get("/v1/unverified-records")
async def list_unverified_records(request: web.Request) -> web.Response:
    await require_operator(request)
    catalog, page = request.app[CATALOG], parse_parameters(request, _PageParameters)
    records = [
        {
            "node_id": catalog.get_node_id(item.node_index) if item.node_index >= 0 else None,
            "received_time": format_time(item.received_time_ms / 1000),
            "kind": RECORD_KINDS[type(item.record)],
            "event_id": item.record.alert.event_id if isinstance(item.record, Certificate) else None,
            "reason": item.reason,
            "record": item.record,
        }
        for item in await catalog.read(select_unverified_records, page.offset, page.limit)
    ]
    next_offset = page.offset + page.limit if len(records) == page.limit else None
    return web.json_response(body=msgspec.json.encode({"records": records, "next_offset": next_offset}))
