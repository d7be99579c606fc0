"""Serves the roster, and what the operator needs to sign. The version and the epoch changes are public."""

import asyncio
import time
from functools import lru_cache

import msgspec
from aiohttp import web

from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.event_store import find_event, select_certificates, select_epoch_changes
from quakemesh.errors import VerificationError
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.orders import (
    ORDERS_PATH,
    OrderReceipt,
    SignedOrder,
    find_current_certificate,
    verify_order,
)
from quakemesh.protocol.roster_transfer import (
    ROSTER_EPOCHS_PATH,
    ROSTER_PATH,
    ROSTER_VERSION_PATH,
    DeltaEncoder,
)

routes = web.RouteTableDef()

_EPOCH_PAGE_SIZE = 1000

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
    if (after := request.query.get("after")) is None:
        changes = await catalog.read(select_epoch_changes, catalog.roster.initial_epoch.number)
    elif after.isdecimal() and len(after) <= 16:
        changes = await catalog.read(select_epoch_changes, int(after), int(after) + _EPOCH_PAGE_SIZE)
    else:
        raise web.HTTPBadRequest(text="after: expected an epoch number")
    return web.Response(body=msgspec.msgpack.encode(changes))


@routes.post(ORDERS_PATH)
async def post_order_request(request: web.Request) -> web.Response:
    """Give the operator the current version of an event that is too old for the gateways."""
    catalog = request.app[CATALOG]
    try:
        signed_order = decode_untrusted(await request.read(), SignedOrder, "body")
        verify_order(catalog.roster.current_key, signed_order, time.time())
    except VerificationError as error:
        raise web.HTTPForbidden(text=f"invalid order: {error}") from error
    event = await catalog.read(find_event, event_id := signed_order.order.event_id)
    certificates = [] if event is None else await catalog.read(select_certificates, event)
    # Any four members can upload an emergency certificate that links the event to another.
    certificates = [item for item in certificates if not item.epoch.emergency] or certificates
    receipt = OrderReceipt(time.time(), False, find_current_certificate(certificates, event_id))
    return web.json_response(msgspec.to_builtins(receipt))
