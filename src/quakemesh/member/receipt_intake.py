"""`POST /v1/receipts`, at a gateway and at the catalog. Each passes one bounded batch a second on."""

from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from quakemesh.member.request_batcher import RequestBatcher
from quakemesh.protocol.delivery_receipts import ReceiptResponse, ResidentReceipt

BATCH_INTERVAL_S = 1.0

_HEADERS = {"Access-Control-Allow-Origin": "*"}

StoreReceipts = Callable[[list[ResidentReceipt]], Awaitable[frozenset[str] | None]]
"""Returns the IDs of the unknown events, or None if it has stored nothing."""


class ReceiptIntake:
    """A request is answered only after the catalog's commit, so the death of a gateway loses no receipt."""

    def __init__(self, store_receipts: StoreReceipts, batch_size_max: int) -> None:
        self._batcher = RequestBatcher(store_receipts, batch_size_max)

    async def post_receipts(self, request: web.Request) -> web.Response:
        try:
            receipts = msgspec.json.decode(await request.read(), type=list[ResidentReceipt])
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            raise web.HTTPBadRequest(text=f"invalid receipts: {error}", headers=_HEADERS) from error
        if (unknown_ids := await self._batcher.add_items(receipts, BATCH_INTERVAL_S)) is None:
            raise web.HTTPServiceUnavailable(
                text="the receipts are not stored; send them again later", headers=_HEADERS
            )
        response = ReceiptResponse(unknown_ids & {receipt.event_id for receipt in receipts})
        return web.json_response(body=msgspec.json.encode(response), headers=_HEADERS)
