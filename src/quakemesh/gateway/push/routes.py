"""Lets a browser register and remove its subscription. Knowing the endpoint is the authorization."""

import itertools
import logging
from collections.abc import Awaitable, Iterator

import aiohttp
import msgspec
from aiohttp import web
from cachetools import TTLCache

from quakemesh.gateway.api import PUSH_PATH, Area
from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.outputs.output import describe_error
from quakemesh.gateway.push.subscriptions import (
    Endpoint,
    PushSubscription,
    SubscriptionStore,
    find_push_service,
)
from quakemesh.gateway.texts import validate_language

_logger = logging.getLogger(__name__)

ADDRESS_REQUEST_COUNT_MAX = 60
_RATE_WINDOW_S = 60
_ADDRESS_COUNT_MAX = 10_000


class _Removal(msgspec.Struct):
    endpoint: Endpoint


def add_push_routes(application: web.Application, config: PushConfig) -> None:
    store = SubscriptionStore(config)
    request_counters: TTLCache[str | None, Iterator[int]] = TTLCache(_ADDRESS_COUNT_MAX, _RATE_WINDOW_S)

    def parse_change(method: str, body: bytes) -> Awaitable[None]:
        if method == "DELETE":
            return store.delete_subscription(msgspec.json.decode(body, type=_Removal).endpoint)
        subscription = msgspec.json.decode(body, type=PushSubscription)
        find_push_service(config, subscription.endpoint)
        validate_language(subscription.language)
        subscription.encrypt_payload(b"key check")
        area = Area.from_position(*subscription.area)
        return store.save_subscription(msgspec.structs.replace(subscription, area=area.center))

    async def change_subscription(request: web.Request) -> web.Response:
        if next(request_counters.setdefault(request.remote, itertools.count())) >= ADDRESS_REQUEST_COUNT_MAX:
            raise web.HTTPTooManyRequests(text=f"the limit is {ADDRESS_REQUEST_COUNT_MAX} requests a minute")
        try:
            change = parse_change(request.method, await request.read())
        except (msgspec.DecodeError, ValueError) as error:
            raise web.HTTPBadRequest(text=f"invalid subscription: {error}") from error
        try:
            await change
        except (aiohttp.ClientError, TimeoutError) as error:
            _logger.warning("cannot store a push subscription in the catalog: %s", describe_error(error))
            raise web.HTTPServiceUnavailable(text="the subscription store is unavailable") from error
        return web.Response(status=web.HTTPNoContent.status_code)

    application.add_routes(
        [web.put(PUSH_PATH, change_subscription), web.delete(PUSH_PATH, change_subscription)]
    )
