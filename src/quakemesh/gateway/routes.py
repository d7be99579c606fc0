"""The gateway's short requests. None of them returns a member's position or address."""

import contextlib
import time
from collections import deque
from collections.abc import Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Gauge, generate_latest

from quakemesh.errors import VerificationError
from quakemesh.gateway import api
from quakemesh.gateway.alarm_tests import AlarmTestGate, add_ntfy_test_route
from quakemesh.gateway.bulk_writes import BulkPacer
from quakemesh.gateway.cap import add_cap_routes
from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.feed import FeedState, KeysUpdate, SubmitOrder
from quakemesh.gateway.pacing import Pacer
from quakemesh.gateway.page import add_page_routes
from quakemesh.gateway.push.refusals import RefusalMonitor
from quakemesh.gateway.push.routes import add_push_routes
from quakemesh.gateway.receipts import add_receipt_routes
from quakemesh.gateway.shaking_maps import add_shaking_routes
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.delivery_receipts import RECEIPTS_PATH
from quakemesh.protocol.explanations import SignedExplanation, verify_explanation
from quakemesh.protocol.orders import (
    ORDERS_PATH,
    OrderReceipt,
    SignedOrder,
    find_current_certificate,
    verify_order,
)

_REQUEST_BODY_BYTES_MAX = 4096
_LONG_BODY_BYTES_MAX = 32 * 1024  # An explanation in 16 languages, or a chained gateway's receipts.
_CHUNK_BYTES = 32 * 1024
_REFRESH_DELAY_S = 60.0
"""A subscriber that can verify alerts meanwhile yields to the downloads that begin up to this much later."""
_RECENT_ORDER_COUNT = 64
_MSGPACK_TYPE = "application/vnd.msgpack"


def build_application(
    config: GatewayConfig,
    state: FeedState,
    count_streams: Callable[[], int],
    pacer: Pacer,
    bulk_pacer: BulkPacer,
    submit_order: SubmitOrder,
) -> web.Application:
    handlers = _Handlers(
        state, count_streams, pacer, bulk_pacer, submit_order, is_mesh_member=config.mesh is not None
    )
    application = web.Application(
        middlewares=[_close_after_response, _allow_long_body], client_max_size=_REQUEST_BODY_BYTES_MAX
    )
    application.add_routes(
        [
            web.get("/health", handlers.get_health),
            web.get("/metrics", handlers.get_metrics),
            web.get(api.KEYS_PATH, handlers.get_keys, allow_head=False),
            web.get(api.EPOCHS_PATH, handlers.get_epochs),
            web.post(ORDERS_PATH, handlers.post_order),
            web.post(api.EXPLANATION_PATH, handlers.post_explanation),
        ]
    )
    add_cap_routes(application, state)
    add_shaking_routes(application, config, state.warnings)
    add_receipt_routes(application, config, state)
    add_page_routes(application, config, state)
    test_gate = AlarmTestGate(state)
    if config.push is not None:
        add_push_routes(application, config.push, RefusalMonitor(config.push, state, submit_order), test_gate)
    if config.ntfy_areas is not None:
        add_ntfy_test_route(application, config.ntfy_areas, test_gate, config.worker_count or 1)
    return application


@web.middleware
async def _close_after_response(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Disable keep-alive: the listener recognizes a stream only as a connection's first request."""
    try:
        response = await handler(request)
    except web.HTTPException as error:
        response = web.Response(status=error.status, body=error.body, headers=error.headers)
    response.force_close()
    return response


@web.middleware
async def _allow_long_body(request: web.Request, handler: Handler) -> web.StreamResponse:
    if request.path in (api.EXPLANATION_PATH, RECEIPTS_PATH):
        request = request.clone(client_max_size=_LONG_BODY_BYTES_MAX)
    return await handler(request)


class _Handlers:
    def __init__(
        self,
        state: FeedState,
        count_streams: Callable[[], int],
        pacer: Pacer,
        bulk_pacer: BulkPacer,
        submit_order: SubmitOrder,
        is_mesh_member: bool,
    ) -> None:
        self._state = state
        self._count_streams = count_streams
        self._pacer = pacer
        self._bulk_pacer = bulk_pacer
        self._submit_order = submit_order
        self._is_mesh_member = is_mesh_member
        self._recent_orders: deque[SignedOrder] = deque(maxlen=_RECENT_ORDER_COUNT)

    async def get_health(self, _request: web.Request) -> web.Response:
        return web.json_response(
            {
                "can_warn": self._can_warn_everyone(),
                "shadow_mode": self._state.status.is_shadow_mode,
                "network_key": self._state.network_key,
                "roster_version": self._state.roster_version,
                "epoch_number": self._state.epoch_number,
                "stream_count": self._count_streams(),
                "is_draining": self._state.drain is not None,
                "down_partners": sorted(self._state.partners.down_urls if self._state.partners else ()),
                "silent_test": msgspec.to_builtins(self._state.silent_test),
                "output_problems": {name: item.problem for name, item in self._state.output_problems.items()},
            }
        )

    async def get_metrics(self, _request: web.Request) -> web.Response:
        registry, test = CollectorRegistry(), self._state.silent_test
        success_time = (test.success_time if test else None) or 0
        for name, description, value in (
            ("can_warn", "1 while the source can warn and push is loaded.", self._can_warn_everyone()),
            ("output_problems", "Outputs that have a problem.", len(self._state.output_problems)),
            ("streams", "Open alert streams on all workers.", self._count_streams()),
            ("path_wait_seconds", "How long one worker has waited for its path.", self._pacer.wait_s),
            ("roster_version", "The version of the roster in use.", self._state.roster_version),
            ("silent_test_success_timestamp_seconds", "When the silent test last passed.", success_time),
        ):
            Gauge(f"quakemesh_gateway_{name}", description, registry=registry).set(value)
        return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def get_keys(self, request: web.Request) -> web.StreamResponse:
        keys = self._require_keys()
        response = web.StreamResponse()
        response.content_type = _MSGPACK_TYPE
        response.content_length = len(keys.signed_directory)
        response.force_close()
        start_time = time.monotonic() + _REFRESH_DELAY_S * ("refresh" in request.query)
        # In chunks, so that a slow reader holds one chunk in memory and not the whole directory.
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            for offset in range(0, len(keys.signed_directory), _CHUNK_BYTES):
                if request.transport is None or request.transport.is_closing():
                    break
                descriptor = request.transport.get_extra_info("socket").fileno()
                size = min(_CHUNK_BYTES, len(keys.signed_directory) - offset)
                await self._bulk_pacer.wait_for_turn(descriptor, size, start_time)
                await response.write(keys.signed_directory[offset : offset + size])
        return response

    async def get_epochs(self, request: web.Request) -> web.Response:
        try:
            after = int(request.query.get("after", "0"))
        except ValueError:
            raise web.HTTPBadRequest(text="after: expected an epoch number") from None
        branches = self._state.rival_changes if "rivals" in request.query else self._state.epoch_changes
        changes = [change for change in branches if change.successor.number > after]
        body = msgspec.msgpack.encode(changes[: api.EPOCH_PAGE_SIZE])
        return web.Response(body=body, content_type=_MSGPACK_TYPE)

    async def post_order(self, request: web.Request) -> web.Response:
        """The order's signature is the authentication."""
        if not self._is_mesh_member:
            raise web.HTTPConflict(text="this gateway is not a mesh member; send the order to its upstream")
        try:
            order = decode_untrusted(await request.read(), SignedOrder, "body")
            verify_order(self._require_keys().current_key, order, time.time())
        except VerificationError as error:
            raise web.HTTPBadRequest(text=f"invalid order: {error}") from error
        # Anyone can repeat an order while it is valid. Repeats must not load the mesh.
        if order.order.certificate and order not in self._recent_orders:
            self._recent_orders.append(order)
            self._submit_order(order)
        receipt = self._build_receipt(order.order.event_id)
        return web.json_response(msgspec.to_builtins(receipt), status=web.HTTPAccepted.status_code)

    async def post_explanation(self, request: web.Request) -> web.Response:
        try:
            explanation = decode_untrusted(await request.read(), SignedExplanation, "body")
            verify_explanation(self._require_keys().current_key, explanation, self._state.get_time())
        except VerificationError as error:
            raise web.HTTPBadRequest(text=f"invalid explanation: {error}") from error
        event_id = explanation.explanation.event_id
        if not (explanation.explanation.is_notice or self._is_event_known(event_id)):
            raise web.HTTPNotFound(text=f"no recent event has the ID {event_id}")
        self._submit_order(explanation)
        return web.Response(status=web.HTTPAccepted.status_code)

    def _can_warn_everyone(self) -> bool:
        return self._state.can_warn and all(item.is_ready for item in self._state.output_problems.values())

    def _build_receipt(self, event_id: str) -> OrderReceipt:
        state = self._state
        warnings = (*state.warnings, *state.shadow_warnings)
        certificates = (version.certificate for warning in warnings for version in warning.versions)
        return OrderReceipt(
            state.get_time(), state.can_warn, find_current_certificate(certificates, event_id)
        )

    def _is_event_known(self, event_id: str) -> bool:
        return self._state.warnings.get_state(event_id) is not None

    def _require_keys(self) -> KeysUpdate:
        if self._state.keys is None:
            raise web.HTTPServiceUnavailable(text="the gateway has no key directory yet")
        return self._state.keys
