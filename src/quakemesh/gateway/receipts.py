"""Passes residents' receipts on to the catalog, but not while any alert is live."""

import contextlib
from functools import partial

import msgspec
from aiohttp import web

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.feed import FeedState
from quakemesh.gateway.shaking_maps import list_map_sources
from quakemesh.http.client import send_request
from quakemesh.member.receipt_intake import ReceiptIntake
from quakemesh.protocol.delivery_receipts import RECEIPTS_PATH, ReceiptResponse, ResidentReceipt

RECEIPT_DELAY_S = 35.0
"""A device sends its receipt after one to three times this delay, when the alert has expired."""

_BATCH_SIZE_MAX = 100
_HEADERS = {"Access-Control-Allow-Origin": "*", "Cache-Control": "no-store"}


def add_receipt_routes(application: web.Application, config: GatewayConfig, state: FeedState) -> None:
    def require_idle() -> None:
        if state.has_live_alert():
            raise web.HTTPServiceUnavailable(
                text="an alert is live; send the receipt later", headers=_HEADERS
            )

    async def get_time(_request: web.Request) -> web.Response:
        """A device converts its own clock with this time, so only a confirmed one is given."""
        require_idle()
        if not state.can_warn:
            raise web.HTTPServiceUnavailable(
                text="the gateway cannot warn, and its time may be wrong", headers=_HEADERS
            )
        return web.json_response({"time": round(state.get_time(), 3)}, headers=_HEADERS)

    async def post_receipts(request: web.Request) -> web.Response:
        require_idle()
        return await intake.post_receipts(request)

    async def forward_receipts(receipts: list[ResidentReceipt]) -> frozenset[str] | None:
        for base_url in base_urls:
            if state.has_live_alert():
                break
            post = partial(send_request, base_url.rstrip("/") + RECEIPTS_PATH, msgspec.json.encode(receipts))
            with contextlib.suppress(OSError, msgspec.DecodeError):
                body = await run_in_daemon_thread(post)
                return msgspec.json.decode(body, type=ReceiptResponse).unknown_event_ids
        return None

    intake = ReceiptIntake(forward_receipts, _BATCH_SIZE_MAX)
    if base_urls := list_map_sources(config):
        application.add_routes([web.get(RECEIPTS_PATH, get_time), web.post(RECEIPTS_PATH, post_receipts)])
