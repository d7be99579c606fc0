"""Distributes the roster. Its version and the committee's history hold no position, and are public."""

import asyncio
from functools import lru_cache

import msgspec
from aiohttp import web

from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.event_store import select_epoch_changes
from quakemesh.errors import VerificationError
from quakemesh.protocol.roster_transfer import (
    ROSTER_EPOCHS_PATH,
    ROSTER_PATH,
    ROSTER_VERSION_PATH,
    DeltaEncoder,
)

routes = web.RouteTableDef()

_get_encoder = lru_cache(maxsize=1)(DeltaEncoder)


@routes.get(ROSTER_VERSION_PATH)
async def get_roster_version(request: web.Request) -> web.Response:
    return web.json_response(request.app[CATALOG].roster.version)


@routes.post(ROSTER_PATH)
async def post_roster_request(request: web.Request) -> web.Response:
    body = await request.read()
    catalog = request.app[CATALOG]
    try:
        return web.Response(
            body=await asyncio.to_thread(lambda: _get_encoder(catalog.roster).encode_delta(body))
        )
    except VerificationError as error:
        raise web.HTTPForbidden(text=str(error)) from error


@routes.get(ROSTER_EPOCHS_PATH)
async def list_epoch_changes(request: web.Request) -> web.Response:
    catalog = request.app[CATALOG]
    changes = await catalog.read(select_epoch_changes, catalog.roster.initial_epoch.number)
    return web.Response(body=msgspec.msgpack.encode(changes))
