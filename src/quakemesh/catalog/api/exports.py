"""GET /v1/events/ID/replay.zip, for operators only: it holds the members' positions."""

import asyncio
import shutil
import tempfile
from pathlib import Path

from aiohttp import web

from quakemesh.catalog.api.events import EventParameters
from quakemesh.catalog.api.parameters import parse_parameters
from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.event_export import EventRecords, select_event_records, write_event_files
from quakemesh.catalog.operators import require_operator
from quakemesh.errors import InputError

routes = web.RouteTableDef()


@routes.get("/v1/events/{event_id}/replay.zip")
async def export_event(request: web.Request) -> web.Response:
    await require_operator(request)
    catalog, event_id = request.app[CATALOG], parse_parameters(request, EventParameters).event_id
    try:
        records = await catalog.read(select_event_records, catalog.roster, event_id)
    except InputError as error:
        raise web.HTTPNotFound(text=str(error)) from error
    body = await asyncio.to_thread(_encode_zip, records)
    return web.Response(body=body, content_type="application/zip", headers={"Cache-Control": "no-store"})


def _encode_zip(records: EventRecords) -> bytes:
    with tempfile.TemporaryDirectory() as directory:
        (content_directory := Path(directory, "event")).mkdir()
        write_event_files(records, content_directory)
        return Path(shutil.make_archive(str(content_directory), "zip", content_directory)).read_bytes()
