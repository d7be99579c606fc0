"""The gateway's short requests. None of them returns a member's position or address."""

import contextlib
from collections.abc import Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from quakemesh.gateway.api import EPOCH_PAGE_SIZE, EPOCHS_PATH, KEYS_PATH, NETWORK_KEY_HEADER
from quakemesh.gateway.feed import FeedState

_REQUEST_BODY_BYTES_MAX = 8 * 1024
_CHUNK_BYTES = 64 * 1024
_MSGPACK_TYPE = "application/vnd.msgpack"


@web.middleware
async def _close_after_response(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Disable keep-alive: the listener recognizes a stream only as a connection's first request."""
    try:
        response = await handler(request)
    except web.HTTPException as error:
        response = web.Response(status=error.status, body=error.body, headers=error.headers)
    response.force_close()
    return response


def build_application(state: FeedState, count_streams: Callable[[], int]) -> web.Application:
    async def get_health(_request: web.Request) -> web.Response:
        return web.json_response(
            {
                "can_warn": state.can_warn,
                "roster_version": state.roster_version,
                "epoch_number": state.epoch_number,
                "worker_subscriber_count": count_streams(),
            }
        )

    async def get_keys(request: web.Request) -> web.StreamResponse:
        keys = state.keys
        if keys is None:
            raise web.HTTPServiceUnavailable(text="the gateway has no key directory yet")
        response = web.StreamResponse(headers={NETWORK_KEY_HEADER: keys.network_key.hex()})
        response.content_type = _MSGPACK_TYPE
        response.content_length = len(keys.signed_directory)
        response.force_close()
        # In chunks, so that a slow reader holds one chunk in memory and not the whole directory.
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            for offset in range(0, len(keys.signed_directory), _CHUNK_BYTES):
                await response.write(keys.signed_directory[offset : offset + _CHUNK_BYTES])
        return response

    async def get_epochs(request: web.Request) -> web.Response:
        try:
            after = int(request.query.get("after", "0"))
        except ValueError:
            raise web.HTTPBadRequest(text="after: expected an epoch number") from None
        changes = [change for change in state.epoch_changes if change.successor.number > after]
        return web.Response(
            body=msgspec.msgpack.encode(changes[:EPOCH_PAGE_SIZE]), content_type=_MSGPACK_TYPE
        )

    application = web.Application(
        middlewares=[_close_after_response], client_max_size=_REQUEST_BODY_BYTES_MAX
    )
    application.add_routes(
        [
            web.get("/health", get_health),
            web.get(KEYS_PATH, get_keys, allow_head=False),
            web.get(EPOCHS_PATH, get_epochs),
        ]
    )
    return application
