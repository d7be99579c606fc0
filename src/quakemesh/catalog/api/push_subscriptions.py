"""Durable storage of the residents' Web Push subscriptions, for gateways, which validate the content."""

import functools
import time
from collections.abc import Awaitable, Callable
from typing import Annotated

import msgspec
import sqlalchemy as sa
from aiohttp import web
from aiohttp.typedefs import Handler
from nacl.exceptions import CryptoError

from quakemesh.catalog import push_changes
from quakemesh.catalog.api.parameters import Parameters, parse_parameters
from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.operators import require_gateway
from quakemesh.catalog.schema import push_subscriptions
from quakemesh.errors import VerificationError
from quakemesh.protocol.token_encryption import (
    AUTHORIZATION_PREFIX,
    MEMBER_AUTHORIZATION_PREFIX,
    verify_authorization,
    verify_member_authorization,
)

_PATH = "/v1/push-subscriptions"
_ITEM_PATH = _PATH + "/{id:[0-9a-f]{32}}"
_CURSOR = r"{cursor:\d{1,18}-[0-9a-f]+}"
_DATA_BYTES_MAX = 4096
_PAGE_SIZE = 1000
# IDs are hashes, so limiting each of the 4,096 prefixes bounds the table without counting all its rows.
_PREFIX_LENGTH = 3
_PREFIX_ROW_COUNT_MAX = 5_000_000 // 16**_PREFIX_LENGTH

routes = web.RouteTableDef()


_Row = tuple[
    Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")],
    Annotated[str, msgspec.Meta(max_length=_DATA_BYTES_MAX)],
]
_Rows = Annotated[list[_Row], msgspec.Meta(max_length=_PAGE_SIZE)]


class _PageParameters(Parameters, frozen=True):
    after: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{0,32}\Z")] = ""


def _authenticate_gateway(handler: Callable[[web.Request, bytes], Awaitable[web.Response]]) -> Handler:
    """Pass the body to `handler`. Gateways encrypt the exchange; scripts send a bearer token."""

    @functools.wraps(handler)
    async def handle_request(request: web.Request) -> web.Response:
        authorization = request.headers.get("Authorization", "")
        if not authorization.startswith((AUTHORIZATION_PREFIX, MEMBER_AUTHORIZATION_PREFIX)):
            require_gateway(request)
            return await handler(request, await request.read())
        catalog, claim = request.app[CATALOG], (request.method, request.path_qs, time.time(), authorization)
        try:
            if authorization.startswith(MEMBER_AUTHORIZATION_PREFIX):
                box = verify_member_authorization(catalog.roster, catalog.keys, *claim)
            else:
                box = verify_authorization(catalog.config.gateway_token, *claim)
            body = box.decrypt(await request.read()) if request.method == "PUT" else b""
        except (VerificationError, CryptoError) as error:
            raise web.HTTPUnauthorized(headers={"WWW-Authenticate": "Bearer"}, text=str(error)) from error
        response = await handler(request, body)
        if isinstance(response.body, bytes):
            response.body, response.content_type = (
                bytes(box.encrypt(response.body)),
                "application/octet-stream",
            )
        return response

    return handle_request


@routes.get(_PATH)
@_authenticate_gateway
async def list_subscriptions(request: web.Request, _body: bytes) -> web.Response:
    after, table = parse_parameters(request, _PageParameters).after, push_subscriptions
    statement = sa.select(table).where(table.c.id > after).order_by(table.c.id).limit(_PAGE_SIZE)
    cursor, rows = await request.app[CATALOG].read(
        lambda connection: (push_changes.read_cursor(connection), connection.execute(statement).all())
    )
    return web.json_response([tuple(row) for row in rows], headers={"Change-Cursor": cursor})


@routes.get(f"{_PATH}/changes/{_CURSOR}")
@_authenticate_gateway
async def list_changes(request: web.Request, _body: bytes) -> web.Response:
    catalog, cursor = request.app[CATALOG], request.match_info["cursor"]
    if (changes := await catalog.read(push_changes.read_changes, cursor)) is None:
        headers = {"Lost-History": "true"} if await catalog.read(push_changes.is_lost, cursor) else {}
        raise web.HTTPGone(headers=headers, text="the cursor is unknown; download the subscriptions again")
    return web.json_response(changes)


@routes.put(f"{_PATH}/copies/{_CURSOR}")
@_authenticate_gateway
async def put_copies(request: web.Request, body: bytes) -> web.Response:
    """Take back what a sender held at a cursor that this database has lost."""
    try:
        rows = msgspec.json.decode(body, type=_Rows)
    except (ValueError, RecursionError) as error:
        raise web.HTTPBadRequest(text=f"expected a JSON list of IDs and their data: {error}") from error
    await request.app[CATALOG].write(_restore_subscriptions, request.match_info["cursor"], dict(rows))
    return web.Response(status=204)


@routes.put(_ITEM_PATH)
@_authenticate_gateway
async def put_subscription(request: web.Request, body: bytes) -> web.Response:
    if len(body) > _DATA_BYTES_MAX:
        raise web.HTTPRequestEntityTooLarge(_DATA_BYTES_MAX, len(body))
    try:
        data = body.decode()
        msgspec.json.decode(data)
    except (ValueError, RecursionError) as error:
        raise web.HTTPBadRequest(text=f"the body is not JSON: {error}") from error
    await request.app[CATALOG].write(_upsert_subscription, request.match_info["id"], data)
    return web.Response(status=204)


@routes.delete(_ITEM_PATH)
@_authenticate_gateway
async def delete_subscription(request: web.Request, _body: bytes) -> web.Response:
    await request.app[CATALOG].write(_delete_subscription, request.match_info["id"])
    return web.Response(status=204)


def _delete_subscription(connection: sa.Connection, subscription_id: str) -> None:
    if connection.execute(push_subscriptions.delete().filter_by(id=subscription_id)).rowcount:
        push_changes.record_changes(connection, [subscription_id])


def _restore_subscriptions(connection: sa.Connection, cursor: str, copies: dict[str, str]) -> None:
    """A copy is newer than its row, unless that has changed since the loss."""
    statement = sa.select(push_subscriptions).where(push_subscriptions.c.id.in_(list(copies)))
    stored = {row.id: row.data for row in connection.execute(statement)}
    later_ids = push_changes.list_later_ids(connection, cursor, list(copies))
    changed_ids = [key for key, data in copies.items() if stored.get(key) != data and key not in later_ids]
    prefixes = {key[:_PREFIX_LENGTH] for key in changed_ids}
    later_prefixes = push_changes.list_later_prefixes(connection, cursor, prefixes)
    full_prefixes = {item for item in prefixes if _count_rows(connection, item) >= _PREFIX_ROW_COUNT_MAX}
    rows = [
        (key, copies[key])
        for key in changed_ids
        if key[:_PREFIX_LENGTH] not in (later_prefixes if key in stored else full_prefixes)
    ]
    insert_rows(connection, push_subscriptions, ("id", "data"), rows, replace=True)
    # A sender holds whole prefixes. One change for each keeps an older copy from replacing its equal rows.
    equal_ids = {key[:_PREFIX_LENGTH]: key for key, data in copies.items() if stored.get(key) == data}
    push_changes.record_changes(connection, [*(key for key, _ in rows), *equal_ids.values()], cursor)


def _count_rows(connection: sa.Connection, prefix: str, excluded_id: str = "") -> int:
    column = push_subscriptions.c.id
    statement = sa.select(sa.func.count()).where(column.between(prefix, prefix + "g"), column != excluded_id)
    return connection.execute(statement).scalar_one()


def _upsert_subscription(connection: sa.Connection, subscription_id: str, data: str) -> None:
    if _count_rows(connection, subscription_id[:_PREFIX_LENGTH], subscription_id) >= _PREFIX_ROW_COUNT_MAX:
        raise web.HTTPInsufficientStorage(text="the table of push subscriptions is full")
    insert_rows(connection, push_subscriptions, ("id", "data"), [(subscription_id, data)], replace=True)
    push_changes.record_changes(connection, [subscription_id])
